//! `open`, taken apart: finding a file changes nothing, creating one and emptying one are each journalled.

use super::calls::{Arguments, blocking, raw};
use super::place::{Place, as_path, place};
use super::state::State;
use super::turn::{self, Stall, Target};
use super::{contents, emptying, known};
use rustix::fd::RawFd;
use rustix::fs::{AtFlags, FileType, OFlags};
use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

const LINKS_MAX: u32 = 40;

/// `openat`.
pub(super) fn open(arguments: Arguments, path: &CStr) -> isize {
    let (folder, flags) = (arguments[0] as RawFd, OFlags::from_bits_retain(arguments[2] as u32));
    let found = rustix::fs::statat(known::borrow(folder), path, AtFlags::empty());
    let kind = found.map(|it| FileType::from_raw_mode(it.st_mode));
    if matches!(kind, Ok(FileType::Fifo | FileType::CharacterDevice | FileType::BlockDevice)) {
        return blocking(libc::SYS_openat, arguments);
    }
    let flags = if flags.contains(OFlags::PATH) { flags - OFlags::CREATE - OFlags::TRUNC } else { flags };
    let open_with = |flags: OFlags| {
        raw(libc::SYS_openat, [arguments[0], arguments[1], flags.bits() as usize, arguments[3], 0, 0])
    };
    let mut is_new = false;
    let insists = flags.contains(OFlags::CREATE | OFlags::EXCL);
    let fd = turn::take(&[Target::Path(folder, path)], || {
        if !insists {
            let result = open_with(flags - OFlags::CREATE - OFlags::TRUNC);
            if result >= 0
                && kind == Ok(FileType::Directory)
                && flags.intersects(OFlags::CREATE | OFlags::TRUNC)
            {
                close(result);
                return Ok(-libc::EISDIR as isize);
            }
            if result >= 0 && flags.contains(OFlags::PATH) {
                State::lock().note_pinning(known::borrow(result as RawFd)).inspect_err(|_| close(result))?;
            }
            if result >= 0 && emptying::was_replaced(result as RawFd, folder, path) {
                close(result);
                return Err(Stall::Again);
            }
            if result != -libc::ENOENT as isize || !flags.contains(OFlags::CREATE) {
                return Ok(result);
            }
        }
        let result = open_new(folder, as_path(path), flags, arguments[3], || open_with(flags))?;
        is_new = result >= 0;
        let result = if is_new { lowest(result, flags) } else { result };
        if result == -libc::EEXIST as isize && !insists { Err(Stall::Again) } else { Ok(result) }
    });
    known::forget(fd as RawFd);
    if fd < 0 || is_new || !flags.contains(OFlags::TRUNC) {
        return fd;
    }
    if flags.intersects(OFlags::RWMODE) && emptying::replace(fd as RawFd) {
        return fd;
    }
    match contents::change(fd as RawFd, 0..u64::MAX, || empty(fd as RawFd)) {
        // Not everything that can be opened so has a length.
        error @ ..0 if error != -libc::EINVAL as isize => {
            close(fd);
            error
        }
        _ => fd,
    }
}

/// Through its name, if the descriptor is open only for reading.
fn empty(fd: RawFd) -> isize {
    if raw(libc::SYS_ftruncate, [fd as usize, 0, 0, 0, 0, 0]) == 0 {
        return 0;
    }
    let path = contents::pinned_path(known::borrow(fd));
    match raw(libc::SYS_truncate, [path.as_ptr() as usize, 0, 0, 0, 0, 0]) {
        // Unlike `open`, that leaves the time of an empty file alone.
        0 => raw(libc::SYS_utimensat, [fd as usize, 0, 0, 0, 0, 0]),
        error => error,
    }
}

fn close(fd: isize) {
    raw(libc::SYS_close, [fd as usize, 0, 0, 0, 0, 0]);
    known::forget(fd as RawFd);
}

/// A program may count on getting the lowest free number, which we were using while its file was made.
fn lowest(fd: isize, flags: OFlags) -> isize {
    let command = if flags.contains(OFlags::CLOEXEC) { libc::F_DUPFD_CLOEXEC } else { libc::F_DUPFD };
    let copy @ 0.. = raw(libc::SYS_fcntl, [fd as usize, command as usize, 0, 0, 0, 0]) else { return fd };
    // The file is new, so there is no lock that this could drop.
    raw(libc::SYS_close, [fd.max(copy) as usize, 0, 0, 0, 0, 0]);
    known::forget(fd as RawFd);
    fd.min(copy)
}

fn open_new(
    folder: RawFd,
    path: &Path,
    flags: OFlags,
    mode: usize,
    plain: impl Fn() -> isize,
) -> Result<isize, Stall> {
    if path.as_os_str().as_bytes().ends_with(b"/") {
        return Ok(plain());
    }
    let mut state = State::lock();
    let mut place = place!(&state, folder, path, plain);
    // A link to nothing has its target created. Another rank may have made the chain a loop just now.
    for hops in 0.. {
        let Some(target) = std::fs::read_link(&place.path).ok().filter(|_| !flags.contains(OFlags::EXCL))
        else {
            break;
        };
        if hops == LINKS_MAX {
            return Ok(-libc::ELOOP as isize);
        }
        place = place!(&state, libc::AT_FDCWD, &place.path.with_file_name(target), plain);
    }
    if place.domain.is_none() {
        return Ok(plain());
    }
    let resolved = CString::new(place.path.as_os_str().as_bytes())?;
    let flags = (flags | OFlags::EXCL).bits() as usize;
    let can_be_read = flags & libc::O_ACCMODE as usize == libc::O_RDWR as usize;
    state.create(&place, can_be_read, || {
        raw(libc::SYS_openat, [libc::AT_FDCWD as usize, resolved.as_ptr() as usize, flags, mode, 0, 0])
    })
}
