//! Empties a large file without copying it, by putting a new one in its place and keeping the old in the journal.
//!
//! That is the same to the program only if nobody else has the old file open. A lease proves it: the kernel grants
//! one only then, and holds up whoever opens the file meanwhile. Those find that it has gone, and open the new one.
//! No lease can tell of an `O_PATH` descriptor, so whoever gets one leaves a mark in the journals.

use super::calls::raw;
use super::names::{keep, note_birth, record_removal};
use super::place::Place;
use super::scribe::Urgency;
use super::state::{State, is_rank};
use super::turn::{self, Stall, Target};
use super::{foreign, known};
use crate::identity::{Medium, Status, hash_path, identify, kernel_name, magic_link};
use crate::journal::head::Head;
use crate::journal::record::{COPY_BYTES_MAX, Change, Remains};
use crate::journal::{create_private, read_or_zeros, unless_absent};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, Stat};
use rustix::io::FdFlags;
use std::ffi::{CStr, c_int};
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;

/// A smaller file is copied as quickly.
const BYTES_MIN: u64 = 1 << 20;
const F_SETSIG: c_int = 10;
/// In a life's folder, once the job has opened a regular file with `O_PATH`.
const PINNED: &str = "pinned";

/// Whether the file that has just been opened as `fd` was replaced while that went on.
pub(super) fn was_replaced(fd: RawFd, folder: RawFd, path: &CStr) -> bool {
    let Some(opened) = rustix::fs::fstat(known::borrow(fd)).ok().filter(is_large) else { return false };
    rustix::fs::statat(known::borrow(folder), path, AtFlags::empty())
        .is_ok_and(|it| it.st_ino != opened.st_ino)
        && Medium::of(known::borrow(fd)).is_ok_and(|it| it == Medium::Attached)
}

/// For a file that has just been opened as `fd`. False if it has to be emptied in the ordinary way.
pub(super) fn replace(fd: RawFd) -> bool {
    rustix::fs::fstat(known::borrow(fd)).is_ok_and(|it| is_large(&it))
        && turn::take(&[Target::Fd(fd)], || State::lock().replace(known::borrow(fd), 0)) == 1
}

/// Likewise for `ftruncate`, which is how Fortran rewrites a file: after the first record. The lease cannot tell
/// who else uses the program's own opening, so that has to be found out.
pub(super) fn shorten(fd: RawFd, len_bytes: u64) -> bool {
    let is_worth_it =
        |it: Stat| is_large(&it) && len_bytes <= (it.st_size as u64 - BYTES_MIN).min(COPY_BYTES_MAX);
    let replace = || {
        let mut state = State::lock();
        // From here on, another thread has to wait for the state to learn what `fd` is.
        known::forget(fd);
        let fd = known::borrow(fd);
        if !state.is_only_way_to_write(fd)? {
            return Ok(0);
        }
        let old = Status::glance(fd)?.inode();
        state.replace(fd, len_bytes).and_then(|is_done| {
            state.disguises.succeed(old, Status::glance(fd)?.inode());
            Ok(is_done)
        })
    };
    rustix::fs::fstat(known::borrow(fd)).is_ok_and(is_worth_it) && turn::take(&[Target::Fd(fd)], replace) == 1
}

fn is_large(stat: &Stat) -> bool {
    FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile && stat.st_size as u64 >= BYTES_MIN
}

impl State {
    /// For a descriptor that was opened with `O_PATH`. A replacement that was under way has ended when this returns.
    pub(super) fn note_pinning(&self, fd: BorrowedFd) -> io::Result<()> {
        if Status::glance(fd)?.kind() != FileType::RegularFile {
            return Ok(());
        }
        for life in self.scribes.iter().flatten().map(|scribe| &scribe.life) {
            let mark = life.folder.join(PINNED);
            if !mark.exists() {
                let _in_order = Head::in_order(life)?;
                create_private(&mark)?;
            }
        }
        Ok(())
    }

    fn is_only_way_to_write(&self, fd: BorrowedFd) -> io::Result<bool> {
        let (file, inode) = (identify(fd)?, Status::glance(fd)?.inode());
        let is_it = |open: &&BorrowedFd| Status::glance(open).is_ok_and(|it| it.inode() == inode);
        Ok(rustix::fs::fcntl_getfl(fd)?.intersects(OFlags::RWMODE)
            && is_rank()
            && turn::is_the_only_one()
            && !foreign::has_descendants()
            && !self.locked.contains(&file)
            && !self.mapped.contains_key(&file)
            && known::open_descriptors()?.iter().filter(is_it).count() == 1)
    }

    /// 1 if `fd` is now a new file that begins with the same `kept_bytes`, and 0 if nothing has been done.
    fn replace(&mut self, fd: BorrowedFd, kept_bytes: u64) -> Result<isize, Stall> {
        let Some(subject) = known::classify(self, fd)?.filter(|it| !it.is_remote) else { return Ok(0) };
        let Ok(Some(place)) = Place::find(self, libc::AT_FDCWD, &kernel_name(fd)?) else { return Ok(0) };
        if place.domain != Some(subject.domain) || rustix::fs::listxattr_query(magic_link(fd)) != Ok(0) {
            return Ok(0);
        }
        let stamp = self.scribe(subject.domain)?.stamp(hash_path(&place.path));
        let mut pen = self.scribes[subject.domain.index()].as_mut().expect("just checked").pen()?;
        // There is nothing to copy of a file that was empty at the cut, and no telling who has a pinned one.
        if pen.first_size(subject.file) == Some(0) || pen.life().folder.join(PINNED).exists() {
            return Ok(0);
        }
        // Only now, because whoever held the log might have been held up by the lease.
        let lease = Lease::take(fd);
        let is_alone = |(file, status): &(_, Status)| *file == subject.file && status.links() == 1;
        let Some((file, status)) = place.occupant().filter(|it| is_alone(it) && lease.is_whole()) else {
            return Ok(0);
        };
        let new = pen.life().folder.join("blank");
        let Ok(successor) = make_successor(&new, fd, kept_bytes) else { return Ok(0) };
        if !keep(&place.path, &pen.kept_path(file))? {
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
        drop(lease);
        take_number(&successor, fd)?;
        place.make_durable(&pen);
        if let Some((file, status)) = place.occupant() {
            note_birth(pen, &place, file, status);
            self.scribe(subject.domain)?.stamp(file.0).around(|| ());
        }
        Ok(1)
    }
}

/// Opened as `old` is, and at the same offset.
fn make_successor(path: &Path, old: BorrowedFd, kept_bytes: u64) -> io::Result<File> {
    let (like, mut head) = (rustix::fs::fstat(old)?, vec![0; kept_bytes as usize]);
    // The lease has set that flag.
    let flags =
        (rustix::fs::fcntl_getfl(old)? - OFlags::ASYNC) | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    unless_absent(fs::remove_file(path))?;
    let mut file = File::from(rustix::fs::open(path, flags, Mode::RUSR)?);
    if kept_bytes > 0 {
        read_or_zeros(old, &mut head, 0)?;
    }
    file.write_all(&head)?;
    file.seek(SeekFrom::Start(rustix::fs::tell(old)?))?;
    std::os::unix::fs::fchown(&file, Some(like.st_uid), Some(like.st_gid))?;
    rustix::fs::fchmod(&file, Mode::from_raw_mode(like.st_mode))?;
    if rustix::fs::listxattr_query(path)? == 0 { Ok(file) } else { Err(io::ErrorKind::Unsupported.into()) }
}

fn take_number(successor: &File, old: BorrowedFd) -> io::Result<()> {
    let closes_on_exec = rustix::io::fcntl_getfd(old)?.contains(FdFlags::CLOEXEC);
    let flags = if closes_on_exec { libc::O_CLOEXEC } else { 0 };
    let result = raw(
        libc::SYS_dup3,
        [successor.as_raw_fd() as usize, old.as_raw_fd() as usize, flags as usize, 0, 0, 0],
    );
    known::forget(old.as_raw_fd());
    if result < 0 { Err(io::Error::from_raw_os_error(-result as i32)) } else { Ok(()) }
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
