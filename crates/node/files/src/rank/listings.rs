//! Listings of directories, each read whole when it is begun and then handed out from memory.
//!
//! A place in a listing means nothing on another disk, nor always on the same one after a rollback. Memory is
//! in the image, so a restored rank goes on with the very listing that it had begun. The descriptor's offset
//! still says where it is, so seeking needs no help.

use super::conflicts::Target;
use super::kernel::{Arguments, borrow, raw};
use super::process::{Part, settings};
use super::{known, operation, own_disk, virtual_stat};
use cutline_guest::CriticalSection;
use cutline_undo::Journal;
use cutline_undo::identity::{FileId, Medium, kernel_name};
use rustix::fd::{AsRawFd, RawFd};
use rustix::fs::{Mode, OFlags, SeekFrom};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io;
use std::mem::offset_of;
use std::os::unix::ffi::OsStrExt;

const BATCH_BYTES: usize = 32 << 10;

/// The last that was begun through each descriptor.
pub(super) struct Listings(BTreeMap<RawFd, Listing>);

pub(super) static LISTINGS: Part<Listings> = Part::new(Listings(BTreeMap::new()));

struct Listing {
    /// None after a restore, which may have given it another identity.
    directory: Option<FileId>,
    /// As the kernel gave them, without cutline's own.
    entries: Vec<u8>,
    /// Where the entry that was last handed out begins.
    last: usize,
}

/// `getdents64`.
pub(super) fn read(arguments: Arguments) -> isize {
    let (fd, buffer, capacity) = (arguments[0] as RawFd, arguments[1] as *mut u8, arguments[2]);
    // SAFETY: the program passes a buffer of that capacity.
    let call = || unsafe { read_visible(fd, buffer, capacity) };
    if !known::may_be_file(fd) {
        let _shield = CriticalSection::raise();
        return call();
    }
    let start = Cell::new(None);
    let take_back =
        |_| start.get().is_some_and(|it| rustix::fs::seek(borrow(fd), SeekFrom::Start(it)).is_ok());
    operation::look(&[Target::Fd(fd)], take_back, || {
        let (Some(subject), Ok(offset)) = (known::subject(fd)?, rustix::fs::tell(borrow(fd))) else {
            return Ok(call());
        };
        start.set(Some(offset));
        if offset == 0 {
            own_disk::note_listing(fd)?;
            let listing = match read_apart(fd, subject) {
                Ok(entries) => {
                    let entries = super::input_replay::listing(fd, subject, entries)?;
                    Listing { directory: Some(subject.file), entries, last: 0 }
                }
                Err(error) => return Ok(error),
            };
            LISTINGS.lock().0.insert(fd, listing);
        }
        let mut listings = LISTINGS.lock();
        let listing = listings.0.get_mut(&fd).filter(|it| it.directory.is_none_or(|it| it == subject.file));
        let Some((start, listing)) = listing.and_then(|it| Some((it.find(offset)?, it))) else {
            return Ok(call());
        };
        // SAFETY: the program passes a buffer of that capacity.
        Ok(unsafe { listing.hand_out((start, offset), arguments) }?.unwrap_or_else(call))
    })
}

/// Likewise for a directory of `/proc`, behind a shield. The program sees what `show` makes of the kernel's entries.
pub(super) fn read_processes(arguments: Arguments, show: impl Fn(&[u8]) -> Vec<u8>) -> Option<isize> {
    let fd = arguments[0] as RawFd;
    let offset = rustix::fs::tell(borrow(fd)).ok()?;
    let begun = LISTINGS.lock().0.get(&fd).filter(|_| offset != 0).and_then(|it| it.find(offset));
    if begun.is_none() {
        let entries = match read_to_end(fd) {
            Ok(entries) => show(&entries),
            Err(error) => return Some(error),
        };
        LISTINGS.lock().0.insert(fd, Listing { directory: None, entries, last: 0 });
    }
    // SAFETY: the program passes a buffer of that capacity.
    unsafe { LISTINGS.lock().0.get_mut(&fd)?.hand_out((begun.unwrap_or(0), offset), arguments) }.ok()?
}

/// The kernel's next entries, without cutline's own files. The offset in each entry still leads to the next one shown.
///
/// # Safety
/// The kernel's answer at `buffer` must be the caller's to change.
unsafe fn read_visible(fd: RawFd, buffer: *mut u8, capacity: usize) -> isize {
    loop {
        let result = raw(libc::SYS_getdents64, [fd as usize, buffer as usize, capacity, 0, 0, 0]);
        // A model may ask `cutline files --settled`, which has to see the archive.
        if result <= 0 || virtual_stat::is_cutline() {
            return result;
        }
        // SAFETY: the kernel has just written that many bytes there.
        match drop_reserved(fd, unsafe { std::slice::from_raw_parts_mut(buffer, result as usize) }) {
            Ok(0) => {}
            Ok(len) => return len as isize,
            Err(error) => return -error.raw_os_error().unwrap_or(libc::EIO) as isize,
        }
    }
}

/// Moves the other entries to the front, with the inode numbers that `stat` shows, and returns their length.
fn drop_reserved(fd: RawFd, entries: &mut [u8]) -> io::Result<usize> {
    let (reserved, mut start, mut kept) = (settings().layout.reserved(), 0, 0);
    let directory =
        virtual_stat::may_show_others().then(|| cutline_undo::identity::Status::glance(borrow(fd)));
    let device = directory.transpose()?.map(|it| it.inode().0);
    while start < entries.len() {
        let len = entry_len(&entries[start..]);
        let name = entries[start + offset_of!(libc::dirent64, d_name)..].split(|byte| *byte == 0).next();
        let name = OsStr::from_bytes(name.unwrap_or_default());
        let is_reserved = reserved.may_hide(name) && reserved.hides(&kernel_name(borrow(fd))?.join(name))?;
        if !(is_reserved || is_aside(name)?) {
            entries.copy_within(start..start + len, kept);
            if let (Some(device), Some(number)) = (device, entries[kept..].first_chunk_mut()) {
                *number = virtual_stat::shown((device, u64::from_ne_bytes(*number))).1.to_ne_bytes();
            }
            kept += len;
        }
        start += len;
    }
    Ok(kept)
}

/// Whether a restore has left a file of this name for the user.
pub(super) fn is_aside(name: &OsStr) -> io::Result<bool> {
    let mut journals =
        Journal::may_have_aside(name).then(|| settings().layout.journals()).into_iter().flatten();
    journals.try_fold(false, |is, (_, journal)| Ok(is || journal.is_aside(name.as_ref())?))
}

pub(super) fn entry_len(entry: &[u8]) -> usize {
    let len = entry[offset_of!(libc::dirent64, d_reclen)..].first_chunk();
    u16::from_ne_bytes(*len.expect("the kernel gives whole entries")).into()
}

pub(super) fn read_to_end(fd: RawFd) -> Result<Vec<u8>, isize> {
    let mut entries = Vec::new();
    loop {
        let len = entries.len();
        entries.resize(len + BATCH_BYTES, 0);
        // SAFETY: that many bytes have just been added.
        let result = unsafe { read_visible(fd, entries[len..].as_mut_ptr(), BATCH_BYTES) };
        entries.truncate(len + result.max(0) as usize);
        match result {
            0 => return Ok(entries),
            1.. => {}
            _ if result == -libc::EINTR as isize => {}
            error => {
                let _ = rustix::fs::seek(borrow(fd), SeekFrom::Start(0));
                return Err(error);
            }
        }
    }
}

/// Likewise, through a descriptor of our own where a client would otherwise keep the listing. That of MooseFS answers the
/// process's looks from it until the directory is closed, even about a name that the process has changed since.
fn read_apart(fd: RawFd, subject: known::Subject) -> Result<Vec<u8>, isize> {
    let may_keep = subject.is_remote && Medium::of(borrow(fd)).is_ok_and(|it| it == Medium::Unknown);
    let is_readable = || rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|it| !it.contains(OFlags::PATH));
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let own =
        (may_keep && is_readable()).then(|| rustix::fs::openat(borrow(fd), c".", flags, Mode::empty()).ok());
    read_to_end(own.as_ref().and_then(Option::as_ref).map_or(fd, AsRawFd::as_raw_fd))
}

impl Listings {
    pub(super) fn handle_restore(&mut self) {
        self.0.values_mut().for_each(|listing| listing.directory = None);
    }
}

impl Listing {
    /// Answers `getdents64` with the entries from `start` on, for a descriptor at `offset`. `None` leaves it to the kernel.
    ///
    /// # Safety
    /// The buffer must have that capacity.
    unsafe fn hand_out(
        &mut self,
        (start, offset): (usize, u64),
        [fd, buffer, capacity, ..]: Arguments,
    ) -> io::Result<Option<isize>> {
        let (fd, capacity) = (borrow(fd as RawFd), capacity as u32 as usize);
        let last = self.starts_from(start).take_while(|at| self.end_of(*at) - start <= capacity).last();
        match rustix::fs::seek(fd, SeekFrom::Start(last.map_or(offset, |it| self.offset_after(it)))) {
            // A deleted directory has lost its offsets, and the kernel ends its listing.
            Err(_) if rustix::fs::fstat(fd)?.st_nlink == 0 => return Ok(None),
            moved => moved?,
        };
        let Some(last) = last else {
            return Ok(Some(if start == self.entries.len() { 0 } else { -libc::EINVAL as isize }));
        };
        self.last = last;
        let batch = &self.entries[start..self.end_of(last)];
        // SAFETY: the caller's promise.
        unsafe { (buffer as *mut u8).copy_from_nonoverlapping(batch.as_ptr(), batch.len()) };
        Ok(Some(batch.len() as isize))
    }

    /// Where the entries go on for a descriptor that stands at `offset`.
    fn find(&self, offset: u64) -> Option<usize> {
        let mut candidates = self.starts_from(self.last).chain(self.starts_from(0));
        match offset {
            0 => Some(0),
            _ => candidates.find(|at| self.offset_after(*at) == offset).map(|at| self.end_of(at)),
        }
    }

    fn starts_from(&self, first: usize) -> impl Iterator<Item = usize> {
        let within = |at: usize| (at < self.entries.len()).then_some(at);
        std::iter::successors(within(first), move |at| within(self.end_of(*at)))
    }

    fn end_of(&self, at: usize) -> usize {
        at + entry_len(&self.entries[at..])
    }

    fn offset_after(&self, at: usize) -> u64 {
        u64::from_ne_bytes(self.field(at + offset_of!(libc::dirent64, d_off)))
    }

    fn field<const BYTES: usize>(&self, at: usize) -> [u8; BYTES] {
        *self.entries[at..].first_chunk().expect("the kernel gives whole entries")
    }
}
