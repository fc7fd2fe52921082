//! Has a file server's client ask about a name, where it would answer from its cache.
//!
//! That is only for the effect on the cache. Whatever is wrong with the name, the next look at it says.

use crate::identity::{FileSystem, Status};
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{AtFlags, CWD, StatxFlags};
use std::path::Path;

/// The kernel asks the server about a name that is about to be made. None is, since a directory can have no second name.
/// An NFS client still believes that a name is free.
pub fn forget_name(from: impl AsFd, path: &Path) {
    let _ = rustix::fs::linkat(CWD, "/", from, path, AtFlags::empty());
}

/// For the last part of `path`, which lies on `file_system`, and whether or not anything is there.
pub fn ask_about(file_system: FileSystem, from: impl AsFd, path: &Path) {
    if !file_system.is_remote() {
        return;
    }
    // Most clients drop a directory's names when they find that it has changed.
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    let _ = rustix::fs::statx(&from, crate::disk::parent(path), flags, StatxFlags::BASIC_STATS);
    if !file_system.has_fresh_status() {
        forget_name(from, path);
    }
}

/// `path` and the directories that it names on the way, from the outermost on.
pub fn steps(path: &Path) -> impl Iterator<Item = &Path> {
    Vec::from_iter(path.ancestors().filter(|it| it.file_name().is_some())).into_iter().rev()
}

/// Whether the server has forgotten an open directory.
pub fn is_deleted(directory: BorrowedFd) -> bool {
    let is_gone = |error: std::io::Error| matches!(error.raw_os_error(), Some(libc::ESTALE | libc::ENOENT));
    Status::of(directory).map_or_else(is_gone, |it| it.links() == 0)
}
