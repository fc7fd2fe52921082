//! What a rank may do on its machine's own disks.
//!
//! Outside the directories that travel ([`Domain::Local`]) a named file would be lost with the machine, so writing
//! there is refused. The exception is a file that is made only to be unlinked, as `tmpfile`, `mkstemp`, `shm_open`
//! and `sem_open` make them. The agent refuses such a file later if it turns out to keep its name.
//!
//! Inside those directories, a rank that shares its disk with a block from another machine lists the paths that it
//! uses. The agent compares the list with what the other block has changed, before anything is committed.

use super::hooks;
use super::known;
use super::state::{State, journal_fd, page};
use crate::identity::kernel_name;
use crate::page::Use;
use crate::places::{Domain, refusal_of_write};
use rustix::fd::RawFd;
use std::collections::BTreeSet;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

#[derive(Default)]
pub(super) struct OwnDisk {
    /// The names that this process has made in [`Domain::Local`] since the last cut, and is expected to remove.
    temporary: BTreeSet<PathBuf>,
    /// What the agent has been told already.
    listed: BTreeSet<Use>,
}

impl OwnDisk {
    /// Call this before a name is made. It does not return if that is refused.
    pub(super) fn allow_creation(&mut self, domain: Domain, path: &Path, may_be_temporary: bool) {
        match domain {
            Domain::Local if may_be_temporary => drop(self.temporary.insert(path.into())),
            Domain::Local => (hooks().refuse)(&refusal_of_write(path)),
            Domain::Shared | Domain::Directory(_) => {}
        }
    }

    /// Call this before what the kernel calls `path` is changed, removed or renamed.
    pub(super) fn allow_change(&self, domain: Domain, path: &Path) {
        if domain == Domain::Local && !self.is_temporary(path) {
            (hooks().refuse)(&refusal_of_write(path));
        }
    }

    pub(super) fn is_temporary(&self, path: &Path) -> bool {
        self.temporary.contains(path) || path.as_os_str().as_bytes().ends_with(b" (deleted)")
    }

    /// At a cut. A name that is still there may be removed later, and the others are forgotten.
    pub(super) fn forget_removed(&mut self) {
        self.temporary.retain(|path| path.symlink_metadata().is_ok());
    }

    pub(super) fn note(&mut self, used: Use) -> io::Result<()> {
        if !self.listed.contains(&used) {
            used.append(page(), journal_fd())?;
            self.listed.insert(used);
        }
        Ok(())
    }
}

/// Call this before an operation that names `paths`, if the page asks for it. The state must not be locked.
pub(super) fn note_paths(mut paths: impl Iterator<Item = PathBuf>) -> io::Result<()> {
    paths.try_for_each(|path| State::lock().own_disk.note(Use::Path((&path).into())))
}

/// Call this before a directory is listed. The state must not be locked.
pub(super) fn note_listing(directory: RawFd) -> io::Result<()> {
    if !page().lists_uses.load(SeqCst) {
        return Ok(());
    }
    State::lock().own_disk.note(Use::Listing((&kernel_name(known::borrow(directory))?).into()))
}
