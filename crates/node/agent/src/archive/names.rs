//! Which names in an archive are cutline's.
//!
//! The directory may hold the user's files too. So a name counts only if it has, to the last character, a form that
//! cutline gives, and no tree is removed but one that is named after a job.

use super::{Archive, remove_subdirectory};
use cutline_private::with_retries;
use cutline_protocol::JobId;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// A listing is made again so often if the directory changes under it.
const LISTINGS_MAX: usize = 20;

/// What lies at the top.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Note,
    Unnoted,
    Ended,
    Signal,
    Claim,
    Store,
}

impl Kind {
    pub(crate) const fn prefix(self) -> &'static str {
        match self {
            Self::Note => "note-",
            Self::Unnoted => "unnoted-",
            Self::Ended => "unnoted_end-",
            Self::Signal => "unnoted_signal-",
            Self::Claim => "claim-",
            Self::Store => "block-",
        }
    }

    fn includes(self, path: &Path) -> bool {
        let name = path.file_name().and_then(|name| name.to_str()?.strip_prefix(self.prefix()));
        let Some(name) = name else { return false };
        let is_plain = |text: &str| text.parse::<i128>().is_ok_and(|it| it.to_string() == text);
        let is_padded = |text: &str| text.parse::<u64>().is_ok_and(|it| format!("{it:012}") == text);
        match self {
            Self::Note => match &Vec::from_iter(name.split('-'))[..] {
                [term, sequence, end @ ..] if matches!(end.len(), 0 | 3 | 4) => {
                    is_padded(term) && is_padded(sequence) && end.iter().all(|it| is_plain(it))
                }
                _ => false,
            },
            Self::Unnoted | Self::Claim => is_padded(name),
            Self::Ended => name.split_once('-').is_some_and(|(hash, code)| is_plain(hash) && is_plain(code)),
            Self::Signal => name.split('-').all(is_plain) && name.split('-').count() == 5,
            Self::Store => name.splitn(2, '.').all(is_plain),
        }
    }
}

/// The number, if the last part of `path` is what a job or a claim's owner is called.
pub(crate) fn number_in(path: &Path) -> Option<u64> {
    let name = path.file_name()?.to_str()?;
    u64::from_str_radix(name, 16).ok().filter(|number| format!("{number:016x}") == name)
}

impl Archive {
    /// In order.
    pub(crate) fn entries(&self, kind: Kind) -> io::Result<Vec<PathBuf>> {
        Ok(select(kind, list(&self.0)?))
    }

    /// In order.
    pub(super) fn notes(&self) -> io::Result<Vec<PathBuf>> {
        find_notes(|| {
            // Opening it makes a network file system ask its server.
            let stamp = || with_retries(|| File::open(&self.0)?.metadata()?.modified());
            let (before, paths) = (stamp()?, list(&self.0)?);
            Ok((paths, stamp()? != before))
        })
    }

    /// Removes what cutline has put here, and nothing else.
    pub fn discard(&self) -> io::Result<()> {
        let files = [
            self.notes()?,
            self.entries(Kind::Unnoted)?,
            self.entries(Kind::Ended)?,
            self.entries(Kind::Signal)?,
        ];
        files.concat().iter().try_for_each(fs::remove_file)?;
        let stores = self.entries(Kind::Store)?;
        for parent in stores.iter().chain(&[self.printed_marks(), self.runtimes()]) {
            let paths = match list(parent) {
                Err(none) if matches!(none.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    continue;
                }
                paths => paths?,
            };
            for job in paths.iter().filter(|path| path.is_dir()).filter_map(|path| number_in(path)) {
                with_retries(|| remove_subdirectory(parent, JobId(job)))?;
            }
        }
        self.entries(Kind::Claim)?
            .iter()
            .try_for_each(|claim| with_retries(|| cutline_private::remove_all(claim)))
    }
}

/// Each note has a new name, and the one before it is removed, so a listing that spans this can miss both. `list` also
/// says whether the directory has changed meanwhile. A run makes its claim before its first note.
fn find_notes(mut list: impl FnMut() -> io::Result<(Vec<PathBuf>, bool)>) -> io::Result<Vec<PathBuf>> {
    for _ in 0..LISTINGS_MAX {
        let (paths, has_changed) = list()?;
        let is_claimed = paths.iter().any(|path| Kind::Claim.includes(path));
        let notes = select(Kind::Note, paths);
        if !(notes.is_empty() && is_claimed && has_changed) {
            return Ok(notes);
        }
    }
    Err(io::Error::other("the archive changes faster than it can be listed"))
}

fn select(kind: Kind, mut paths: Vec<PathBuf>) -> Vec<PathBuf> {
    paths.retain(|path| kind.includes(path));
    paths.sort();
    paths
}

pub(super) fn list(directory: &Path) -> io::Result<Vec<PathBuf>> {
    with_retries(|| fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_users_files_are_neither_discarded_nor_taken_for_notes_or_claims() {
        let top = cutline_fuzz::scratch_folder();
        let archive = Archive(top.path().into());
        let theirs = [
            "block-means/1990.nc",
            "block-1/1990.nc",
            "block-1/0123456789abcdef",
            "block-diagram/0123456789abcdef/a",
            "printed/figure1.pdf",
            "printed/0123456789abcdef.d/a",
            "cutline-runtime/readme",
            "claim-forms/travel.pdf",
            "claim-2026/1",
            "note-to-self",
            "note-2026-10",
            "unnoted-1",
            "unnoted_end-of-year",
        ];
        let ours = [
            "block-1/00000000000000aa/1-1.piece",
            "block-1.2/00000000000000aa/1-1.piece",
            "printed/00000000000000aa/rank-0.out",
            "cutline-runtime/00000000000000aa/runtime.json",
            "claim-000000000001/0000000000000007",
            "note-000000000001-000000000009",
            "note-000000000001-000000000008-0-17-1",
            "unnoted-000000000004",
            "unnoted_end-77--1",
        ];
        let create = |name: &&str| _ = cutline_private::create_file(&archive.0.join(name)).unwrap();
        theirs.iter().for_each(create);
        assert!(archive.newest_note().unwrap().is_none() && archive.unnoted_commit().unwrap().is_none());
        assert_eq!(archive.newest_claim().unwrap(), Default::default());
        ours.iter().for_each(create);
        archive.discard().unwrap();
        let left = Vec::from_iter(theirs.into_iter().chain(ours).filter(|it| archive.0.join(it).exists()));
        assert_eq!(left, theirs);
    }

    #[test]
    fn a_listing_that_a_change_of_notes_has_overtaken_does_not_show_that_there_is_none() {
        let [claim, note] = ["claim-000000000001", "note-000000000001-000000000002"].map(PathBuf::from);
        let mut listings = [vec![claim.clone()], vec![claim.clone(), note.clone()]].into_iter();
        assert_eq!(find_notes(|| Ok((listings.next().unwrap(), true))).unwrap(), [note]);
        assert!(find_notes(|| Ok((vec![claim.clone()], true))).is_err());
        assert!(find_notes(|| Ok((vec![claim.clone()], false))).unwrap().is_empty());
    }
}
