//! Tells at which version of a file a descriptor was opened, if a program has inherited it through `exec`.
//!
//! That program knows only the present version. It is the right one unless the file has been edited while the descriptor was
//! open. Then redone work finds no open of the present version, and holds the reads against every open. So it only matters
//! if some process of the rank does open that version. That process looks for the older descriptors, and leaves a mark.

use super::super::kernel::{borrow, open_descriptors};
use super::super::known::Subject;
use super::super::process::page;
use super::owners::is_known_as_written;
use crate::read_counts::{Counter, ENDS};
use cutline_guest::{AGENT_FD, private};
use cutline_undo::identity::{FileId, Status, kernel_name};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io};

/// No open has found this time of modification.
const UNKNOWN_NS: u64 = u64::MAX;

/// It knows whether the rank has opened more than one version.
fn versions(fd: RawFd) -> io::Result<&'static Counter> {
    Ok(page().reads.counter(&kernel_name(borrow(fd))?.join(ENDS)))
}

/// Of the counter that has the time of the last version which has met an older descriptor.
fn mark(file: FileId) -> PathBuf {
    Path::new(&format!("\0outlived {file}")).join(ENDS)
}

/// Comes after an open that has found a version which is new to this process. `has_had_another` if that knows an earlier one.
/// Returns whether this process holds an older descriptor.
pub(super) fn has_older_descriptor(
    (fd, subject): (RawFd, Subject),
    status: Status,
    has_had_another: bool,
) -> io::Result<bool> {
    let has_changed = versions(fd)?.has_had_another(subject.file.0 ^ status.modified_ns());
    let may_be_shared = has_changed && page().tree.has_branched.load(SeqCst);
    if !(has_had_another || may_be_shared) || is_known_as_written(fd, subject)? {
        return Ok(false);
    }
    let is_older = |it: &BorrowedFd| {
        it.as_raw_fd() != fd
            && !private::is_ours(it.as_raw_fd())
            && Status::glance(it).is_ok_and(|it| it.inode() == status.inode())
    };
    let is_held_here = open_descriptors()?.iter().any(is_older);
    if is_held_here || (may_be_shared && is_held_by_another_process(status)?) {
        let mark = Some(page().reads.counter(&mark(subject.file))).filter(|it| it.is_own());
        mark.inspect(|it| it.count.store(status.modified_ns(), SeqCst));
    }
    Ok(is_held_here)
}

/// The processes of a rank have one socket to their agent. Any of them may end or close the file meanwhile.
fn is_held_by_another_process(file: Status) -> io::Result<bool> {
    let socket_of = |process: &Path| process.join(format!("fd/{AGENT_FD}")).read_link().ok();
    let own = Path::new("/proc").join(fs::read_link("/proc/self")?);
    let socket = socket_of("/proc/thread-self".as_ref());
    let is_it = |fd: &PathBuf| {
        let opened = rustix::fs::open(fd, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        opened.is_ok_and(|it| Status::glance(&it).is_ok_and(|it| it.inode() == file.inode()))
    };
    let is_other = |it: &PathBuf| *it != own && socket_of(it) == socket;
    let processes = numbered_in("/proc".as_ref())?.into_iter().filter(is_other);
    Ok(processes.flat_map(|it| numbered_in(&it.join("fd")).unwrap_or_default()).any(|it| is_it(&it)))
}

fn numbered_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let is_numbered = |it: &PathBuf| it.file_name().and_then(|it| it.to_str()?.parse::<u32>().ok()).is_some();
    Ok(cutline_undo::disk::entries(directory)?.into_iter().map(|it| it.path).filter(is_numbered).collect())
}

/// For a descriptor that this process has not opened, and whose file has this `status` now.
pub(super) fn opened_ns(fd: RawFd, file: FileId, status: Status) -> io::Result<u64> {
    let (reads, mark) = (&page().reads, mark(file));
    let is_unknown = match reads.has_counter(&mark) {
        true => reads.count(&mark) == status.modified_ns(),
        // A full table has had no room for the mark.
        false => !versions(fd)?.is_own() || !reads.has_room_for(&mark),
    };
    Ok(if is_unknown { UNKNOWN_NS } else { status.modified_ns() })
}
