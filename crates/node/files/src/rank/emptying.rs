//! Empties a large file without copying it, by putting a new one in its place and keeping the old one pinned.
//!
//! That is the same to the program only if nobody else has the old file open. A lease proves it: the kernel grants
//! one only then, and holds up whoever opens the file meanwhile. Those find that it has gone, and open the new one.
//! No lease can tell of an `O_PATH` descriptor, so whoever gets one leaves a mark in the journal.

use super::conflicts::Target;
use super::kernel::{borrow, is_writable, open_descriptors, raw};
use super::operation::{self, Stall, Standstill, leased};
use super::outcome::record_outcome;
use super::place::{Found, Place};
use super::process::{has_descendants, is_rank, settings};
use super::{contents, known, locks, readers, recorders, virtual_stat};
use cutline_undo::disk::{read_or_zeros, unless_absent};
use cutline_undo::identity::{Inode, Medium, Status, kernel_name, magic_link};
use cutline_undo::{COPY_BYTES_MAX, Intent, Recorder};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Stat};
use rustix::io::FdFlags;
use std::ffi::{CStr, c_int};
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

/// A smaller file is copied as quickly.
const BYTES_MIN: u64 = 1 << 20;
const F_SETSIG: c_int = 10;

/// Whether the file that has just been opened as `fd` was replaced while that went on.
pub(super) fn was_replaced(fd: RawFd, from: RawFd, path: &CStr) -> bool {
    let Some(opened) = rustix::fs::fstat(borrow(fd)).ok().filter(is_large) else { return false };
    rustix::fs::statat(borrow(from), path, AtFlags::empty()).is_ok_and(|it| it.st_ino != opened.st_ino)
        && Medium::of(borrow(fd)).is_ok_and(|it| it == Medium::Attached)
}

/// Whether an `open` that must not block may have failed on the lease of a process that is replacing the file.
/// `before` has the inode and the size of what the name led to before that call.
pub(super) fn may_have_held_up(before: Option<(u64, u64)>, from: RawFd, path: &CStr) -> bool {
    let now = rustix::fs::statat(borrow(from), path, AtFlags::empty()).ok();
    before.is_some_and(|(_, size)| size >= BYTES_MIN)
        || now.is_some_and(|it| is_large(&it))
        || before.map(|(inode, _)| inode) != now.map(|it| it.st_ino)
}

/// For a file that has just been opened as `fd`. False if it has to be emptied in the ordinary way.
pub(super) fn replace(fd: RawFd) -> bool {
    rustix::fs::fstat(borrow(fd)).is_ok_and(|it| is_large(&it))
        && operation::change(&[Target::Fd(fd)], || swap(borrow(fd), 0)) == 1
}

/// Likewise for `ftruncate`, which is how Fortran rewrites a file: after the first record. The lease cannot tell
/// who else uses the program's own opening, so that has to be found out.
pub(super) fn shorten(fd: RawFd, len_bytes: u64) -> bool {
    let is_worth_it =
        |it: Stat| is_large(&it) && len_bytes <= (it.st_size as u64 - BYTES_MIN).min(COPY_BYTES_MAX);
    let replace = || {
        let (Some(_alone), fd) = (Standstill::for_others(), borrow(fd)) else { return Ok(0) };
        let old = Status::glance(fd)?.inode();
        let is_it = |open: &&BorrowedFd| Status::glance(open).is_ok_and(|it| it.inode() == old);
        if !is_writable(fd)
            || !is_rank()
            || has_descendants()
            || open_descriptors()?.iter().filter(is_it).count() > 1
        {
            return Ok(0);
        }
        let is_done = swap(fd, len_bytes)?;
        virtual_stat::succeed(old, Status::glance(fd)?.inode());
        Ok(is_done)
    };
    rustix::fs::fstat(borrow(fd)).is_ok_and(is_worth_it) && operation::change(&[Target::Fd(fd)], replace) == 1
}

fn is_large(stat: &Stat) -> bool {
    FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile && stat.st_size as u64 >= BYTES_MIN
}

fn in_journal(domain: crate::places::Domain, name: &str) -> io::Result<PathBuf> {
    Ok(recorders::journal(domain)?.incarnation_directory(settings().incarnation).join(name))
}

/// For a descriptor that was opened with `O_PATH`.
pub(super) fn note_held_by_path(fd: BorrowedFd) -> io::Result<()> {
    let inode = Inode::new(fd)?;
    match known::classify(&inode)?.filter(|it| inode.glance.is_regular() && !it.is_remote) {
        Some(subject) => match cutline_undo::link::mark(in_journal(subject.domain, "held-by-path")?) {
            Ok(()) | Err(rustix::io::Errno::EXIST) => Ok(()),
            Err(errno) => Err(errno.into()),
        },
        None => Ok(()),
    }
}

/// 1 if `fd` is now a new file that begins with the same `kept_bytes`, and 0 if nothing has been changed.
fn swap(fd: BorrowedFd, kept_bytes: u64) -> Result<isize, Stall> {
    let old = Inode::new(fd)?;
    let Some(subject) = known::classify(&old)?.filter(|it| !it.is_remote) else { return Ok(0) };
    let Found::Place(place) = Place::find(libc::AT_FDCWD, &kernel_name(fd)?)? else { return Ok(0) };
    let is_plain = readers::kept(old.id).is_none()
        && locks::held_by(fd)?.is_empty()
        && rustix::fs::listxattr_query(magic_link(fd)) == Ok(0);
    if place.changeable_domain()? != Some(subject.domain) || !is_plain {
        return Ok(0);
    }
    recorders::with(subject.domain, |recorder: &mut Recorder| {
        // There is nothing to copy of a file that was empty at the cut.
        if contents::record(recorder, fd, subject)? == 0
            || recorder.hold_watched(&old)?.is_some()
            || !recorder.keep_alive(&old)?
        {
            return Ok(0);
        }
        let blank = in_journal(
            subject.domain,
            &format!("blank.{}.{}", old.id, rustix::process::getpid().as_raw_pid()),
        )?;
        let (journal, held) = (recorders::journal(subject.domain)?, blank.with_file_name("held-by-path"));
        recorder.record_name(&place.directory, &place.name)?;
        let lease = Lease::take(fd);
        let is_alone = || {
            let is_there = place.occupant(true)?.is_some_and(|it| it.id == old.id);
            io::Result::Ok(
                is_there
                    && journal.count_names(&old)?.1 == 1
                    && !cutline_undo::link::exists(&held)
                    && lease.is_whole(),
            )
        };
        let Some(Ok(successor)) = is_alone()?.then(|| make_successor(&blank, fd, kept_bytes)) else {
            return Ok(0);
        };
        let rename =
            || rustix::fs::renameat(CWD, &blank, &place.directory.fd, &place.name).map_or(-1, |()| 0);
        let is_append = rustix::fs::fcntl_getfl(fd)?.contains(OFlags::APPEND) && kept_bytes == 0;
        let mut turn = recorder.begin_turn((&place.directory, &place.name), Intent::Fill, None)?;
        let noted = Inode::new(successor.as_fd()).and_then(|it| {
            recorder.before_arrival(&place.directory, &mut turn, it.id)?;
            recorder.expect_created(it.id, it.fd, is_append)?;
            recorder.note_name(place.directory.id, &place.path, None, Some(old.id))
        });
        let attempt = || Ok::<_, Stall>(noted.is_ok() && is_alone()? && leased(rename)? == 0);
        let is_swapped = attempt();
        if !matches!(is_swapped, Ok(true)) {
            // The file that has stayed would pass for one that somebody has delivered.
            noted.map_or(Ok(()), |note| recorder.take_back(note))?;
            unless_absent(fs::remove_file(&blank))?;
            return is_swapped.map(|_| 0);
        }
        record_outcome(
            || place.path.display().to_string(),
            || recorder.end_turn(&place.directory, &mut turn, true),
        );
        drop(turn);
        drop(lease);
        // The swap has been made. If these notes fail, both files only count as open for longer.
        let _ = recorder.end_change(old.id, fd);
        take_number(&successor, fd)?;
        let _ = Inode::new(fd).and_then(|new| {
            recorder
                .note_created(new.id, fd, is_append)
                .and_then(|()| recorder.begin_change(new.id, fd, is_append))
        });
        Ok(1)
    })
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
    let (new, old) = (successor.as_fd().as_raw_fd(), old.as_raw_fd());
    let result = raw(libc::SYS_dup3, [new as usize, old as usize, flags as usize, 0, 0, 0]);
    known::forget(old);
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
