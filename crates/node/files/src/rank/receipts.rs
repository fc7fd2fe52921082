//! Finds the bytes that a call is about to write, so that its receipt can be logged first.

use super::known::Subject;
use super::readers;
use cutline_guest::detour::syscall;
use cutline_guest::pointers::is_readable;
use cutline_undo::Changing;
use cutline_undo::identity::FileSystem;
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{FileType, OFlags};
use std::io;

/// Runs `work` on the file `fd`. The caller holds the recorder.
pub(super) fn changing<T>(subject: Subject, fd: BorrowedFd, work: impl FnOnce(Changing) -> T) -> T {
    let reader = || -> io::Result<Box<dyn AsFd + '_>> {
        let flags = rustix::fs::fcntl_getfl(fd)?;
        let can_read = flags.contains(OFlags::RDWR) && !flags.contains(OFlags::DIRECT);
        // A page that our read left in a client's cache would hide, or later undo, what another machine writes to it.
        let can_read = can_read && !(subject.is_remote && FileSystem::behind(fd)?.kind().keeps_stale_pages);
        if can_read { Ok(Box::new(fd)) } else { readers::lend(subject.file, fd) }
    };
    work(Changing {
        file: subject.file,
        fd,
        is_remote: subject.is_remote,
        is_only_thread: super::operation::is_the_only_one(),
        reader: &reader,
    })
}

/// The first `len` bytes of the program's `memory`. None if the kernel cannot read them all, and will say so to the program.
pub(super) fn readable(memory: &[libc::iovec], mut len: usize) -> Option<Vec<&[u8]>> {
    let mut parts = Vec::with_capacity(memory.len());
    for vector in memory {
        let (start, part_len) = (vector.iov_base as usize, vector.iov_len.min(len));
        if part_len > 0 {
            (has_read_all(start, part_len) || is_readable(start, part_len)).then_some(())?;
            // SAFETY: the kernel has just read from each page, and the program keeps them for the length of its call.
            parts.push(unsafe { std::slice::from_raw_parts(start as *const u8, part_len) });
            len -= part_len;
        }
    }
    (len == 0).then_some(parts)
}

/// Asks about many pages in one call. False also if the kernel is older than Linux 5.14.
fn has_read_all(start: usize, len: usize) -> bool {
    const PAGE_BYTES: usize = 4096;
    let (first, end) = (start / PAGE_BYTES * PAGE_BYTES, start.saturating_add(len));
    // SAFETY: this advice only makes the pages present, as the write is about to.
    let populate =
        || unsafe { syscall(libc::SYS_madvise, [first, end - first, libc::MADV_POPULATE_READ as usize]) };
    len > 2 * PAGE_BYTES && populate() == 0
}

/// What a copy in the kernel is about to take from `source`, if that is a file, with its time of change. None for a pipe.
pub(super) fn read_ahead(source: BorrowedFd, offset: u64, len: usize) -> Option<(Vec<u8>, (i64, u64))> {
    let status = rustix::fs::fstat(source).ok()?;
    (FileType::from_raw_mode(status.st_mode) == FileType::RegularFile).then_some(())?;
    let mut bytes = vec![0; (status.st_size as u64).saturating_sub(offset).min(len as u64) as usize];
    cutline_undo::disk::read_or_zeros(source, &mut bytes, offset)
        .ok()
        .map(|()| (bytes, (status.st_ctime, status.st_ctime_nsec)))
}
