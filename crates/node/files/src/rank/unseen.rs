//! A safety net for kernels that cannot trap the system calls which a program makes without the C library.
//!
//! If a descriptor that can only write has moved on to the end of its file since the last cut, and neither a write,
//! a seek nor a child accounts for that, the program has written by itself, and that write could not be undone.

use super::captured::{CAPTURED, Object};
use super::known::Subject;
use super::process::page;
use super::recorders::RECORDERS;
use cutline_undo::identity::Status;
use rustix::fd::{AsRawFd, BorrowedFd};
use rustix::fs::OFlags;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static HAS_SOUGHT: AtomicBool = AtomicBool::new(false);

pub(super) fn note_seek() {
    HAS_SOUGHT.store(true, SeqCst);
}

pub(super) fn handle_cut() {
    HAS_SOUGHT.store(false, SeqCst);
    page().has_had_child.store(false, SeqCst);
}

pub(super) fn was_written(
    fd: BorrowedFd,
    (status, flags): (Status, OFlags),
    subject: Subject,
    offset: u64,
) -> bool {
    let is_accounted_for = HAS_SOUGHT.load(SeqCst)
        || page().has_had_child.load(SeqCst)
        || RECORDERS
            .lock()
            .get(&subject.domain)
            .is_some_and(|it| it.has_written(subject.file, page().epoch()));
    if !flags.contains(OFlags::WRONLY) || subject.is_remote || is_accounted_for {
        return false;
    }
    let captured = CAPTURED.lock();
    let earlier = captured.as_ref().and_then(|it| it.descriptor(fd.as_raw_fd()));
    let has_moved = earlier.is_some_and(|it| {
        matches!(it.object, Object::File { offset: then, shown, .. } if then < offset && shown == status.inode())
    });
    has_moved && offset == status.size_bytes()
}
