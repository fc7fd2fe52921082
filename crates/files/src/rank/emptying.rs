//! Empties a large file without copying it, by putting a new one in its place and keeping the old in the journal.
//!
//! That is the same to the program only if nobody else has the old file open. A lease proves it: the kernel grants
//! one only then, and holds up whoever opens the file meanwhile. Those find that it has gone, and open the new one.

use super::calls::raw;
use super::known;
use super::names::{Place, keep, note_birth, record_removal};
use super::scribe::Urgency;
use super::state::State;
use super::turn::{self, Stall, Target};
use crate::identity::{Medium, Status, hash_path, kernel_name, magic_link};
use crate::journal::record::{Change, Remains};
use crate::journal::unless_absent;
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{AtFlags, FileType, Mode, Stat};
use std::ffi::{CStr, c_int};
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// A smaller file is copied as quickly.
const BYTES_MIN: u64 = 1 << 20;
const F_SETSIG: c_int = 10;

/// Whether the file that has just been opened as `fd` was replaced while that went on.
pub(super) fn was_replaced(fd: RawFd, folder: RawFd, path: &CStr) -> bool {
    let Some(opened) = rustix::fs::fstat(known::borrow(fd)).ok().filter(is_large) else { return false };
    rustix::fs::statat(known::borrow(folder), path, AtFlags::empty())
        .is_ok_and(|it| it.st_ino != opened.st_ino)
        && Medium::of(known::borrow(fd)).is_ok_and(|it| it == Medium::Attached)
}

/// For a file that has just been opened as `fd`. If true, `fd` is the old file, and the new one is to be opened.
pub(super) fn replace(fd: RawFd) -> bool {
    rustix::fs::fstat(known::borrow(fd)).is_ok_and(|it| is_large(&it))
        && turn::take(&[Target::Fd(fd)], || State::lock().replace(known::borrow(fd))) == 1
}

fn is_large(stat: &Stat) -> bool {
    FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile && stat.st_size as u64 >= BYTES_MIN
}

impl State {
    /// 1 if it has been done, and 0 if the file has to be emptied in the ordinary way.
    fn replace(&mut self, fd: BorrowedFd) -> Result<isize, Stall> {
        let Some(subject) = known::classify(self, fd)?.filter(|it| !it.is_remote) else { return Ok(0) };
        let Ok(Some(place)) = Place::find(self, libc::AT_FDCWD, &kernel_name(fd)?) else { return Ok(0) };
        if place.domain != Some(subject.domain) || rustix::fs::listxattr_query(magic_link(fd)) != Ok(0) {
            return Ok(0);
        }
        let stamp = self.scribe(subject.domain)?.stamp(hash_path(&place.path));
        let mut pen = self.scribes[subject.domain as usize].as_mut().expect("just checked").pen()?;
        // There is nothing to copy of a file that was empty at the cut.
        if pen.first_size(subject.file) == Some(0) {
            return Ok(0);
        }
        // Only now, because whoever held the log might have been held up by the lease.
        let lease = Lease::take(fd);
        let is_alone = |(file, status): &(_, Status)| *file == subject.file && status.links() == 1;
        let Some((file, status)) = place.occupant().filter(|it| is_alone(it) && lease.is_whole()) else {
            return Ok(0);
        };
        let new = pen.life().folder.join("blank");
        if make_blank(&new, &rustix::fs::fstat(fd)?).is_err() || !keep(&place.path, &pen.kept_path(file))? {
            return Ok(0);
        }
        self.disguises.hide_link(status.inode(), pen.kept_path(file));
        pen.note_device(status.inode().0);
        record_removal(&mut pen, &place, file, status, Remains::Kept)?;
        pen.write(Change::Created { path: (&place.path).into() }, &[])?;
        let swap = || if lease.is_whole() && fs::rename(&new, &place.path).is_ok() { 0 } else { -1 };
        if pen.then(Urgency::BeforeChange, || stamp.on(swap))? != 0 {
            return Ok(0);
        }
        place.make_durable(&pen);
        if let Some((file, status)) = place.occupant() {
            note_birth(pen, &place, file, status);
            self.scribe(subject.domain)?.stamp(file.0).around(|| ());
        }
        Ok(1)
    }
}

fn make_blank(path: &Path, like: &Stat) -> io::Result<()> {
    unless_absent(fs::remove_file(path))?;
    let file = File::create_new(path)?;
    std::os::unix::fs::fchown(&file, Some(like.st_uid), Some(like.st_gid))?;
    rustix::fs::fchmod(&file, Mode::from_raw_mode(like.st_mode))?;
    if rustix::fs::listxattr_query(path)? == 0 { Ok(()) } else { Err(io::ErrorKind::Unsupported.into()) }
}

struct Lease<'a>(BorrowedFd<'a>);

impl<'a> Lease<'a> {
    fn take(fd: BorrowedFd<'a>) -> Self {
        let lease = Self(fd);
        // Until the kernel is told to signal nobody, it would use one that ends the process.
        lease.control(F_SETSIG, libc::SIGURG);
        lease.control(libc::F_SETLEASE, libc::F_WRLCK);
        lease.control(libc::F_SETOWN, 0);
        lease
    }

    /// False if it was refused, or somebody is waiting for it to end.
    fn is_whole(&self) -> bool {
        self.control(libc::F_GETLEASE, 0) == libc::F_WRLCK as isize
    }

    fn control(&self, command: c_int, argument: c_int) -> isize {
        raw(libc::SYS_fcntl, [self.0.as_raw_fd() as usize, command as usize, argument as usize, 0, 0, 0])
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.control(libc::F_SETLEASE, libc::F_UNLCK);
        self.control(F_SETSIG, 0);
    }
}
