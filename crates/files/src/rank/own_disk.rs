//! What a rank may do on its machine's own disks.
//!
//! Outside the directories that travel ([`Domain::Local`]) a named file would be lost with the machine, so writing
//! there is refused. The exception is a file that is made only to be unlinked, as `tmpfile`, `mkstemp`, `shm_open`
//! and `sem_open` make them. The agent refuses such a file later if it turns out to keep its name.
//!
//! Inside those directories, a rank that shares its disk with a block from another machine lists the paths that it
//! uses. The agent compares the list with what the other block has changed, before anything is committed.

use super::conflicts::Target;
use super::kernel::borrow;
use super::process::{Part, hooks, journal_fd, page, settings};
use crate::page::Use;
use crate::places::{Domain, refusal_of_write};
use cutline_undo::identity::kernel_name;
use rustix::fd::{BorrowedFd, RawFd};
use std::collections::BTreeSet;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

pub(super) static OWN_DISK: Part<OwnDisk> = Part::new(OwnDisk::new());

pub(super) struct OwnDisk {
    /// The names that this process has made in [`Domain::Local`] since the last cut, and is expected to remove.
    temporary: BTreeSet<PathBuf>,
    /// What the agent has been told already.
    listed: BTreeSet<Use>,
}

impl OwnDisk {
    pub(super) const fn new() -> Self {
        Self { temporary: BTreeSet::new(), listed: BTreeSet::new() }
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

/// Call this before a name is made. It does not return if that is refused.
pub(super) fn allow_creation(domain: Domain, path: &Path, may_be_temporary: bool) {
    match domain {
        Domain::Local if may_be_temporary => drop(OWN_DISK.lock().temporary.insert(path.into())),
        Domain::Local => (hooks().refuse)(&refusal_of_write(path)),
        Domain::Shared | Domain::Directory(_) => {}
    }
}

/// Call this before what the kernel calls `path` is changed, removed or renamed.
pub(super) fn allow_change(domain: Domain, path: &Path) {
    if domain == Domain::Local && !is_temporary(path) && settings().layout.owner(path).is_none() {
        (hooks().refuse)(&refusal_of_write(path));
    }
}

/// Likewise for an open file.
pub(super) fn allow_change_of(domain: Domain, fd: BorrowedFd) -> io::Result<()> {
    if domain == Domain::Local {
        allow_change(domain, &kernel_name(fd)?);
    }
    Ok(())
}

pub(super) fn is_temporary(path: &Path) -> bool {
    OWN_DISK.lock().temporary.contains(path) || path.as_os_str().as_bytes().ends_with(b" (deleted)")
}

/// Call this before an operation.
pub(super) fn note_paths(targets: &[Target]) -> io::Result<()> {
    let is_named = |target: &&Target| matches!(target, Target::Path(..)) && page().lists_uses.load(SeqCst);
    for target in targets.iter().filter(is_named) {
        target.paths()?.iter().try_for_each(|path| OWN_DISK.lock().note(Use::Path(path.into())))?;
    }
    Ok(())
}

/// Call this before a file is opened in a way that creates or empties it.
pub(super) fn note_overwriting(file: Target) {
    let _shield = cutline_guest::Shield::raise();
    if page().lists_uses.load(SeqCst) {
        for path in file.paths().unwrap_or_default() {
            // Without this entry the path only counts as used, which is the safe side.
            let _ = OWN_DISK.lock().note(Use::Overwritten((&path).into()));
        }
    }
}

/// Call this before a directory is listed.
pub(super) fn note_listing(directory: RawFd) -> io::Result<()> {
    if !page().lists_uses.load(SeqCst) {
        return Ok(());
    }
    OWN_DISK.lock().note(Use::Listing((&kernel_name(borrow(directory))?).into()))
}
