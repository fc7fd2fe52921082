//! Watches the names of files that somebody was reading when a rollback replaced or removed them.
//!
//! `gzip` deletes the name when it has done, whatever is there by then. A model that opens its history file for each
//! record would go on in an empty one. So the job is restored once more if it finds that such a name has vanished.

use crate::disk::{is_first, make_directory, unless_absent};
use crate::identity::hash_path;
use crate::journal::Journal;
use cutline_protocol::Incarnation;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// A directory with one mark for each watched name, which says whether the job has a file there.
pub struct Watch(PathBuf);

impl Watch {
    pub(crate) fn of(journal: &Journal, incarnation: Incarnation) -> Self {
        Self(journal.incarnation_directory(incarnation).join("watched"))
    }

    pub(crate) fn unless_empty(self) -> io::Result<Option<Self>> {
        Ok(unless_absent(fs::symlink_metadata(&self.0))?.map(|_| self))
    }

    fn mark(&self, path: &Path, is_there: bool) -> PathBuf {
        self.0.join(format!("{:x}.{}", hash_path(path), if is_there { "there" } else { "awaited" }))
    }

    pub(crate) fn add(&self, path: &Path, is_there: bool) -> io::Result<()> {
        make_directory(&self.0)?;
        is_first(rustix::fs::symlink("watched", self.mark(path, is_there))).map(drop)
    }

    /// Comes before the job creates a file at `path`. It fails if the job `would_continue` one that should be there.
    pub fn check_creation(&self, path: &Path, would_continue: bool) -> io::Result<()> {
        let is_awaited = unless_absent(fs::rename(self.mark(path, false), self.mark(path, true)))?.is_some();
        if !is_awaited
            && would_continue
            && unless_absent(fs::symlink_metadata(self.mark(path, true)))?.is_some()
        {
            return Err(io::Error::other("another program has removed it while the job was making it again"));
        }
        Ok(())
    }

    /// Comes before the job itself removes or renames `path`.
    pub fn end(&self, path: &Path) -> io::Result<()> {
        unless_absent(fs::remove_file(self.mark(path, true))).map(drop)
    }
}
