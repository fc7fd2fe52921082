//! Descriptors with which to read a file's old bytes, however the program has opened it.
//!
//! Closing any descriptor for a file drops the process's `fcntl` locks on it. So for a file that the program locks, ours
//! is opened before the first lock and stays until the program closes one itself. It stays for a mapped file too, since
//! the program may close its own.

use super::kernel::borrow;
use super::process::{Part, owns_memory};
use cutline_guest::private::Fd;
use cutline_undo::identity::{FileId, magic_link};
use cutline_undo::page_cache::Uncached;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

#[derive(Clone, Copy)]
pub(super) enum Reason {
    Locked,
    Mapped,
}

pub(super) struct Reader {
    fd: Fd,
    /// By [`Reason`].
    is_needed: [bool; 2],
}

pub(super) static READERS: Part<BTreeMap<FileId, Reader>> = Part::new(BTreeMap::new());

fn open(fd: BorrowedFd) -> io::Result<OwnedFd> {
    let reader = rustix::fs::open(magic_link(fd), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
    cutline_undo::disk::hide_reads(&reader);
    Ok(reader)
}

pub(super) fn keep(file: FileId, fd: BorrowedFd, reason: Reason) -> io::Result<()> {
    let mut readers = READERS.lock();
    let reader = match readers.entry(file) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(new) => new.insert(Reader { fd: Fd::adopt(open(fd)?)?, is_needed: [false; 2] }),
    };
    reader.is_needed[reason as usize] = true;
    Ok(())
}

pub(super) fn release(file: FileId, reason: Reason) {
    if matches!(reason, Reason::Mapped) {
        super::input_replay::check_unmapped(file);
    }
    if let Entry::Occupied(mut reader) = READERS.lock().entry(file) {
        reader.get_mut().is_needed[reason as usize] = false;
        if reader.get().is_needed == [false; 2] {
            reader.remove();
        }
    }
}

pub(super) fn is_kept(file: FileId, reason: Reason) -> bool {
    READERS.lock().get(&file).is_some_and(|reader| reader.is_needed[reason as usize])
}

/// Valid until the file is released.
pub(super) fn kept(file: FileId) -> Option<BorrowedFd<'static>> {
    READERS.lock().get(&file).map(|reader| borrow(reader.fd.as_raw_fd()))
}

/// The one that is kept, or else a new one.
pub(super) fn lend(file: FileId, fd: BorrowedFd) -> io::Result<Box<dyn AsFd>> {
    Ok(match kept(file) {
        Some(reader) => Box::new(Uncached::new(reader)?),
        None => Box::new(Uncached::new(open(fd)?)?),
    })
}

/// Runs `read` on such a descriptor, while no other thread can take its first lock on the file or close the kept one.
pub(super) fn with<T>(
    file: FileId,
    fd: BorrowedFd,
    read: impl FnOnce(BorrowedFd) -> io::Result<T>,
) -> io::Result<T> {
    // A child in its parent's memory has no locks, and may have closed the kept one.
    let readers = owns_memory().then(|| READERS.lock());
    match readers.as_ref().and_then(|it| it.get(&file)) {
        Some(reader) => read(reader.fd.as_fd()),
        None => read(open(fd)?.as_fd()),
    }
}
