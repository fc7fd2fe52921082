//! Keeps the copies of one job out of each other's `$TMPDIR`.
//!
//! They all have the same process ids, so a name like `$TMPDIR/scratch.$$` would be one file for all of them. On several
//! machines each block has a directory of its own. On one, the real `$TMPDIR` belongs to the first copy that comes, until that is over.
//! Where a copy cannot be led to another directory, it claims single names instead: see [`name_claims`].

use super::Arrival;
use crate::agent::disturbed::{read_note, staying_temporaries};
use crate::agent::file_manager::FileManager;
use crate::agent::undo_log::Journal;
use crate::name_claims::{self, NameClaims, claim, is_lapsed};
use crate::places::{Domain, HIDDEN_PREFIX, Layout, Places};
use cutline_protocol::JobId;
use cutline_undo::identity::RawPath;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

impl Arrival {
    /// A file that the job has in a `$TMPDIR` which this command would have to share with the original, or with other copies.
    pub fn find_shared_temporary_file(&self) -> Option<&Path> {
        let (file, then) =
            (self.list.temporary_file.as_deref()?, self.list.temporary.as_ref()?.path.as_deref()?);
        let is_same = std::env::temp_dir().canonicalize().is_ok_and(|it| it == self.locate(then));
        let is_own = self.is_renamed() && !then.starts_with(&self.list.root);
        ((is_same && !is_own) || self.root.starts_with(then)).then_some(file)
    }
}

impl Places {
    /// For a resume. If another copy has the job's `$TMPDIR`, the job takes this command's. Returns the directory if that is no cure.
    pub fn claim_temporary(&self) -> io::Result<Option<PathBuf>> {
        let job = self.moved_job().unwrap_or(self.job);
        let layout = Layout::find(self);
        let (Some(journal), Some(temporary)) = (layout.journal(Domain::Shared), &layout.real_temporary)
        else {
            return Ok(None);
        };
        let Some(path) = temporary.path.as_deref().filter(|it| it.is_dir()) else { return Ok(None) };
        // A job that has not been moved only respects the claims of its copies.
        let is_alone = self.moved_job().is_none() && !claim_in(path, job).exists();
        if is_alone || claim(&claim_in(path, job), &journal.directory)? {
            return Ok(None);
        }
        temporary.after_move(&self.working_folder, Path::to_owned, false).note(&journal, self.job)?;
        let other = Layout::find(self).real_temporary.and_then(|it| it.path);
        let is_cured = other.map(|it| claim(&claim_in(&it, job), &journal.directory)).transpose()?;
        Ok((is_cured != Some(true)).then(|| path.into()))
    }

    /// Removes the claim of a copy that is over.
    pub fn tidy_claim(&self) {
        let link = self.temporary.as_ref().map(|it| claim_in(it, self.moved_job().unwrap_or(self.job)));
        // One that stays keeps nobody out.
        let _ = link.filter(|it| is_lapsed(it)).map(std::fs::remove_file);
        self.temporary.iter().for_each(|it| name_claims::tidy(it, self.moved_job().unwrap_or(self.job)));
    }

    fn moved_job(&self) -> Option<JobId> {
        self.moves.as_ref().filter(|it| it.present().name == self.job).map(|it| it.job)
    }
}

impl FileManager {
    /// The directories that the ranks may know as `$TMPDIR`, and that every copy of the job would use too.
    pub(super) fn common_temporaries(&self, shared: &Journal) -> io::Result<Vec<RawPath>> {
        let all = [read_note(&common_note(shared))?, staying_temporaries(shared)?].concat();
        Ok(BTreeSet::from_iter(all.into_iter().chain(self.given_common_temporary())).into_iter().collect())
    }

    fn given_common_temporary(&self) -> Option<RawPath> {
        let path = self.places.working_folder.join(self.places.temporary.as_ref()?).canonicalize().ok()?;
        self.layout.is_shared_directory(&path).then(|| (&path).into())
    }

    pub(in crate::agent) fn name_claims(&self) -> io::Result<NameClaims> {
        let Some(shared) = self.layout.journal(Domain::Shared) else { return Ok(NameClaims::default()) };
        let job = self.places.moved_job().unwrap_or(self.places.job);
        // A job that has not been moved only respects the claims of its copies.
        let has_claims = |it: RawPath| name_claims::directory_in(&it, job).exists();
        let has_copies = self.moves().is_some() || self.given_common_temporary().is_some_and(has_claims);
        let temporaries = if has_copies { self.common_temporaries(&shared)? } else { Vec::new() };
        Ok(NameClaims { job, journal: (&shared.directory).into(), temporaries })
    }
}

/// Has those that the job had before its last move.
pub(super) fn common_note(shared: &Journal) -> PathBuf {
    shared.directory.join("disk/common-temporaries.0.0")
}

/// A link to the journal of the copy that has the directory.
fn claim_in(directory: &Path, job: JobId) -> PathBuf {
    directory.join(format!("{HIDDEN_PREFIX}copy-of-{job}"))
}
