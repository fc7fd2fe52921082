//! Renames a directory or a link from one journal's files into another's, such as out of `$TMPDIR`.
//!
//! A journal cannot undo the move of a directory of which it knows only one end. So the move is made of calls that it can
//! undo, as if the program had made them, and a cut may fall between any two. Regular files are renamed, and keep their
//! inodes. The old name goes at once and the new one comes at once, since the work is done under hidden names.

use super::kernel::{Arguments, as_path};
use super::left_behind;
use super::process::hooks;
use cutline_guest::{CriticalSection, stack};
use libc::*;
use rustix::fd::RawFd;
use std::ffi::{CStr, CString, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// In place of the result of a rename that has done nothing, and is for [`rename`] to make. No system call returns this.
pub(super) const CROSSES: isize = -513;

/// Makes a call as the program's own.
pub(super) type Call = fn(c_long, Arguments) -> isize;
/// An error is a negated number.
type Outcome<T = ()> = Result<T, isize>;

/// The most that the kernel has for a file's extended attributes' names, for one value, or for a link's target.
const BUFFER_BYTES: usize = 64 << 10;

fn address(text: &CStr) -> usize {
    text.as_ptr() as usize
}

fn terminated(text: &OsStr) -> CString {
    CString::new(text.as_bytes()).expect("it is part of a terminated string")
}

/// Its descriptor counts as the program's, so a restore opens it again.
struct Directory {
    fd: usize,
    call: Call,
}

impl Drop for Directory {
    fn drop(&mut self) {
        (self.call)(SYS_close, [self.fd, 0, 0, 0, 0, 0]);
    }
}

impl Directory {
    fn open(call: Call, from: usize, path: &CStr, flags: c_int) -> Outcome<Self> {
        let fd = call(SYS_openat, [from, address(path), (flags | O_DIRECTORY | O_CLOEXEC) as usize, 0, 0, 0]);
        usize::try_from(fd).map(|fd| Self { fd, call }).map_err(|_| fd)
    }

    fn around(call: Call, (from, path): (RawFd, &CStr)) -> Outcome<Self> {
        let above = as_path(path).parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        Self::open(call, from as usize, &terminated(above.as_os_str()), O_PATH)
    }

    /// A call whose first argument is this directory.
    fn ask<const N: usize>(&self, number: c_long, rest: [usize; N]) -> Outcome<usize> {
        let mut arguments = [self.fd, 0, 0, 0, 0, 0];
        arguments[1..=N].copy_from_slice(&rest);
        let result = (self.call)(number, arguments);
        usize::try_from(result).map_err(|_| result)
    }

    fn names(&self, buffer: &mut [u8]) -> Outcome<Vec<CString>> {
        let mut names = Vec::new();
        while let len @ 1.. = self.ask(SYS_getdents64, [buffer.as_mut_ptr() as usize, buffer.len()])? {
            let mut rest = &buffer[..len];
            while !rest.is_empty() {
                let name = CStr::from_bytes_until_nul(&rest[std::mem::offset_of!(dirent64, d_name)..]);
                names.extend(name.ok().filter(|it| ![c".", c".."].contains(it)).map(CString::from));
                rest = &rest[super::listings::entry_len(rest)..];
            }
        }
        Ok(names)
    }

    /// Gives `name` the owners, the mode and the times of `status`.
    fn shape(&self, name: &CStr, status: &stat) -> Outcome {
        let (name, itself) = (address(name), AT_SYMLINK_NOFOLLOW as usize);
        // The user may not be in that group.
        let _ = self.ask(SYS_fchownat, [name, status.st_uid as usize, status.st_gid as usize, itself]);
        if status.st_mode & S_IFMT != S_IFLNK {
            self.ask(SYS_fchmodat, [name, (status.st_mode & !S_IFMT) as usize])?;
        }
        let times = [(status.st_atime, status.st_atime_nsec), (status.st_mtime, status.st_mtime_nsec)];
        let times = times.map(|(tv_sec, tv_nsec)| timespec { tv_sec, tv_nsec });
        self.ask(SYS_utimensat, [name, times.as_ptr() as usize, itself]).map(drop)
    }

    /// Those that the file system sets by itself may be refused.
    fn copy_attributes_to(&self, other: &Self, buffer: &mut [u8]) {
        let (start, capacity) = (buffer.as_mut_ptr() as usize, buffer.len());
        let names = buffer[..self.ask(SYS_flistxattr, [start, capacity]).unwrap_or(0)].to_vec();
        for name in names.split_inclusive(|byte| *byte == 0).map(|it| it.as_ptr() as usize) {
            let len = self.ask(SYS_fgetxattr, [name, start, capacity]);
            let _ = len.and_then(|len| other.ask(SYS_fsetxattr, [name, start, len]));
        }
    }
}

/// A directory that is being emptied into its successor.
struct Level {
    name: CString,
    status: stat,
    sides: [Directory; 2],
    pending: Vec<CString>,
}

/// Moves `name`, unless it is a directory. That is only begun.
fn step([from, to]: [&Directory; 2], name: CString, buffer: &mut [u8]) -> Outcome<Option<Level>> {
    // SAFETY: it is plain numbers.
    let (at, mut status) = (address(&name), unsafe { std::mem::zeroed::<stat>() });
    from.ask(SYS_newfstatat, [at, &raw mut status as usize, AT_SYMLINK_NOFOLLOW as usize])?;
    match status.st_mode & S_IFMT {
        S_IFREG => return from.ask(SYS_renameat2, [at, to.fd, at]).map(|_| None),
        S_IFDIR => {
            to.ask(SYS_mkdirat, [at, S_IRWXU as usize])?;
            if status.st_mode & S_IRWXU != S_IRWXU {
                from.ask(SYS_fchmodat, [at, S_IRWXU as usize])?;
            }
            let open = |it: &Directory| Directory::open(it.call, it.fd, &name, O_RDONLY | O_NOFOLLOW);
            let sides = [open(from)?, open(to)?];
            sides[0].copy_attributes_to(&sides[1], buffer);
            return Ok(Some(Level { pending: sides[0].names(buffer)?, name, status, sides }));
        }
        S_IFLNK => {
            let len = from.ask(SYS_readlinkat, [at, buffer.as_mut_ptr() as usize, buffer.len() - 1])?;
            buffer[len] = 0;
            if let error @ ..0 = (to.call)(SYS_symlinkat, [buffer.as_ptr() as usize, to.fd, at, 0, 0, 0]) {
                return Err(error);
            }
        }
        _ => _ = to.ask(SYS_mknodat, [at, status.st_mode as usize, status.st_rdev as usize])?,
    }
    to.shape(&name, &status)?;
    from.ask(SYS_unlinkat, [at]).map(|_| None)
}

/// Moves `name` with all that it holds. It does not call itself, since the stack may be small.
fn carry(tops: [&Directory; 2], name: &CStr) -> Outcome {
    let buffer = &mut vec![0; BUFFER_BYTES];
    let mut levels = Vec::from_iter(step(tops, name.into(), buffer)?);
    while let Some(mut level) = levels.pop() {
        if let Some(name) = level.pending.pop() {
            let inner = step(level.sides.each_ref(), name, buffer)?;
            levels.extend([level].into_iter().chain(inner));
        } else {
            let Level { name, status, sides, .. } = level;
            drop(sides);
            let [from, to] = levels.last().map_or(tops, |it| it.sides.each_ref());
            to.shape(&name, &status)?;
            from.ask(SYS_unlinkat, [address(&name), AT_REMOVEDIR as usize])?;
        }
    }
    Ok(())
}

pub(super) fn refuse(old: &CStr, hindrance: impl std::fmt::Display) {
    let _shield = CriticalSection::raise();
    (hooks().refuse)(&format!(
        "renames {} between two directories that are saved apart, and {hindrance}; start anew with --fresh, and with \
         --shared \"$TMPDIR\" on one machine, or else with a --local directory above both",
        old.to_string_lossy()
    ));
}

/// `renameat2`, with its flags.
#[cold]
pub(super) fn rename(call: Call, old: (RawFd, &CStr), new: (RawFd, &CStr), flags: usize) -> isize {
    let attempt = || {
        let (from, to) = (Directory::around(call, old)?, Directory::around(call, new)?);
        let name = as_path(old.1).file_name().ok_or(-EBUSY as isize)?;
        let shield = CriticalSection::raise();
        let hidden = stack::with_room(|| left_behind::hidden_name(old));
        drop(shield);
        // This fails as the whole rename would, and costs no move there and back.
        to.ask(SYS_faccessat, [address(c"."), (W_OK | X_OK) as usize])?;
        // SAFETY: it is plain numbers.
        let mut status = unsafe { std::mem::zeroed::<stat>() };
        let look =
            [new.0 as usize, address(new.1), &raw mut status as usize, AT_SYMLINK_NOFOLLOW as usize, 0, 0];
        // So does this, with which `mv` finds out that its target is a directory.
        if flags & RENAME_NOREPLACE as usize != 0 && call(SYS_newfstatat, look) == 0 {
            return Err(-EEXIST as isize);
        }
        let (name, at) = (terminated(name), address(&hidden));
        if let error @ ..0 = call(SYS_renameat2, [old.0 as usize, address(old.1), from.fd, at, 0, 0]) {
            return Err(error);
        }
        let stop = |error: &isize| {
            refuse(
                old.1,
                format_args!("that fails halfway: {}", std::io::Error::from_raw_os_error(-*error as i32)),
            );
        };
        carry([&from, &to], &hidden).inspect_err(stop)?;
        let moved = to.ask(SYS_renameat2, [at, new.0 as usize, address(new.1), flags]).or_else(|error| {
            let put_back = |()| from.ask(SYS_renameat2, [at, from.fd, address(&name)]);
            carry([&to, &from], &hidden).and_then(put_back).inspect_err(stop).and(Err(error))
        });
        left_behind::note(&hidden, if moved.is_ok() { new } else { old });
        moved
    };
    attempt().err().unwrap_or(0)
}
