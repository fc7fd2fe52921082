//! The hashes of files that are too large for a rank to hash, which agents take in the background.
//!
//! ```text
//! hashes/FILE.SIZE.TIME     a link to HASH.CHANGED.MODE.LINKS: the hash, and the rest of the version that it was taken of
//! hashes/FILE.SIZE.TIME.3   some agent of incarnation 3 is taking it
//! ```

use super::Version;
use crate::disk::{self, entries, is_first, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::{Journal, remove_tree};
use cutline_protocol::Incarnation;
use rustix::fd::AsFd;
use rustix::fs::Mode;
use std::io;
use std::path::PathBuf;

const HASHES_MAX: usize = 4096;

impl Journal {
    fn hash_path(&self, file: FileId, size_bytes: u64, modified_ns: u64) -> PathBuf {
        self.directory.join(format!("hashes/{file}.{size_bytes}.{modified_ns}"))
    }

    /// Leaves the hash of all of `file` for redone work, so that a `touch` of it is not taken for an edit.
    pub fn note_hash(
        &self,
        file: &Inode<impl AsFd>,
        size_bytes: u64,
        modified_ns: u64,
        hash: u128,
    ) -> io::Result<()> {
        let path = self.hash_path(file.id, size_bytes, modified_ns);
        // Not the journal too, which may just have been removed for good.
        is_first(rustix::fs::mkdir(disk::parent(&path), Mode::RWXU))?;
        let mut all = entries(disk::parent(&path))?;
        all.retain(|it| cutline_private::is_numbered(&it.path));
        if all.len() >= HASHES_MAX {
            all.sort_by_cached_key(|it| Status::at(&it.path).map_or(0, |it| it.modified_ns()));
            all.iter().take(HASHES_MAX / 2).try_for_each(|it| remove_tree(&it.path))?;
        }
        let Version { changed_ns, mode, links, .. } = Version::of(file.id, file.status()?);
        is_first(crate::link::make(format!("{hash}.{changed_ns}.{mode}.{links}"), path)).map(drop)
    }

    /// Whether the caller is the first of `incarnation` to offer to take that hash.
    pub fn claim_hash(
        &self,
        file: FileId,
        (size_bytes, modified_ns): (u64, u64),
        incarnation: Incarnation,
    ) -> io::Result<bool> {
        let path = self.hash_path(file, size_bytes, modified_ns);
        is_first(rustix::fs::mkdir(disk::parent(&path), Mode::RWXU))?;
        is_first(crate::link::mark(path.with_added_extension(incarnation.to_string())))
    }

    fn noted_numbers(&self, file: FileId, size_bytes: u64, modified_ns: u64) -> io::Result<Vec<u128>> {
        let noted = unless_absent(crate::link::read(self.hash_path(file, size_bytes, modified_ns)))?;
        Ok(noted.unwrap_or_default().to_string_lossy().split('.').map_while(|it| it.parse().ok()).collect())
    }

    pub fn noted_hash(&self, file: FileId, size_bytes: u64, modified_ns: u64) -> io::Result<Option<u128>> {
        Ok(self.noted_numbers(file, size_bytes, modified_ns)?.first().copied())
    }

    /// What had become of the version `then` when it was hashed. None if it has not been.
    pub(super) fn hashed_version(&self, then: Version) -> io::Result<Option<Version>> {
        Ok(match self.noted_numbers(then.file, then.size_bytes, then.modified_ns)?[..] {
            [] => None,
            [_, changed_ns, mode, links] => Some(Version {
                changed_ns: changed_ns as u64,
                mode: mode as u32,
                links: links as u32,
                ..then
            }),
            _ => Some(then),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::Read;
    use super::*;
    use cutline_protocol::Secret;
    use std::fs::File;
    use xxhash_rust::xxh3::xxh3_128;

    /// B98 and B1952. Each change comes between the read and the hash.
    #[test]
    fn a_hash_vouches_for_an_earlier_read_unless_the_file_may_have_been_edited_in_between() {
        for (change, is_same) in [
            ("true", true),
            ("chmod a-w in", true),
            ("rm staged", true),
            ("echo 2 >in; touch -r old in", false),
        ] {
            let top = tempfile::tempdir().unwrap();
            let shell = |script: &str| {
                let mut command = std::process::Command::new("sh");
                assert!(command.args(["-ec", script]).current_dir(&top).status().unwrap().success());
            };
            shell(
                "echo 1 >staged; ln staged in; cp -p in old
                touch before; until touch after; [ after -nt before ]; do :; done",
            );
            let (journal, path) =
                (Journal::at(&top.path().join("journal"), Secret([1; 32])), top.path().join("in"));
            journal.begin(Incarnation(1)).unwrap();
            let file = Inode::new(File::open(&path).unwrap()).unwrap();
            let read = Read::of_file(&path, &path, file.id, file.status().unwrap());
            shell(change);
            let hash = xxh3_128(&std::fs::read(&path).unwrap());
            journal.note_hash(&file, read.size_bytes, read.modified_ns, hash).unwrap();
            assert_eq!(
                read.is_same_as(file.fd.as_fd(), &journal, &|| Ok(false)).unwrap(),
                is_same,
                "{change}"
            );
        }
    }
}
