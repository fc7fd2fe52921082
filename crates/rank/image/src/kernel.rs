//! Talks to the kernel without the C library, whose `errno` and locks are the program's.

use cutline_guest::detour::syscall;
use rustix::buffer::spare_capacity;
use rustix::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use rustix::io::{self, Errno};
use rustix::path::Arg;
use rustix::process::Pid;
use std::ffi::{CStr, c_long};

/// # Safety
/// The arguments must be right for the call.
pub(crate) unsafe fn call<const N: usize>(number: c_long, arguments: [usize; N]) -> io::Result<usize> {
    // A call that must not be repeated would be noted in thread-local storage, which the clone may have let go of.
    let is_repeatable = cutline_guest::fence::is_repeatable(number);
    let make = if is_repeatable { syscall } else { cutline_guest::detour::unfenced_syscall };
    // SAFETY: the caller's promise.
    match unsafe { make(number, arguments) } {
        error @ -4095..0 => Err(Errno::from_raw_os_error(-error as i32)),
        result => Ok(result as usize),
    }
}

/// Unlike an `OwnedFd`, closed without the C library.
pub(crate) struct File(RawFd);

impl AsFd for File {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: open until dropped.
        unsafe { BorrowedFd::borrow_raw(self.0) }
    }
}

impl Drop for File {
    fn drop(&mut self) {
        // SAFETY: nothing else owns the descriptor.
        unsafe { io::close(self.0) };
    }
}

pub(crate) fn open(path: &CStr) -> io::Result<File> {
    cutline_guest::fd_owner::open_briefly(path).map(own)
}

pub(crate) fn open_as(path: &CStr, flags: OFlags) -> io::Result<File> {
    rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty()).map(own)
}

pub(crate) fn own(fd: OwnedFd) -> File {
    File(fd.into_raw_fd())
}

pub(crate) fn read(path: &CStr) -> io::Result<Vec<u8>> {
    let (file, mut bytes) = (open(path)?, Vec::new());
    loop {
        bytes.reserve(16 << 10);
        if io::read(&file, spare_capacity(&mut bytes))? == 0 {
            return Ok(bytes);
        }
    }
}

pub(crate) fn read_about(thread: Pid, file: &str) -> io::Result<Vec<u8>> {
    format!("/proc/self/task/{}/{file}", thread.as_raw_pid()).into_with_c_str(read)
}

/// Reads a whole file without allocating.
pub(crate) fn read_into<'a>(path: &CStr, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
    let (file, mut filled) = (open(path)?, 0);
    while filled < buffer.len() {
        match io::read(&file, &mut buffer[filled..])? {
            0 => return Ok(&buffer[..filled]),
            count => filled += count,
        }
    }
    Err(Errno::FBIG)
}

/// A field of a `stat` file of `/proc`, numbered as in proc(5). The second, a name, may hold anything.
pub(crate) fn stat_field(stat: &[u8], number: usize) -> Option<&str> {
    let after_name = stat.rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(after_name).ok()?.split_ascii_whitespace().nth(number - 3)
}

/// `SIGSYS` reports a trapped system call. The kernel kills a thread that makes one with the signal blocked.
pub(crate) const NEVER_BLOCKED: u64 = 1 << (libc::SIGSYS - 1);

/// Returns the mask as it was. Unlike the C library's function, this can block the signal that parks.
pub(crate) fn change_signal_mask(how: i32, set: u64) -> u64 {
    let (set, mut before) = (if how == libc::SIG_UNBLOCK { set } else { set & !NEVER_BLOCKED }, 0);
    // SAFETY: the kernel reads one set and writes another.
    unsafe {
        syscall(
            libc::SYS_rt_sigprocmask,
            [how as usize, &raw const set as usize, &raw mut before as usize, 8],
        )
    };
    before
}

/// Ends a restore that cannot be finished, as the restorer would.
pub(crate) fn give_up(aim: &str, cause: impl std::fmt::Display) -> ! {
    let message = format!("cutline-restorer: cannot {aim}: {cause}\n");
    let _ = io::write(rustix::stdio::stderr(), message.as_bytes());
    exit(cutline_restorer::EXIT_UNRESTORABLE)
}

pub(crate) fn exit(code: i32) -> ! {
    loop {
        // SAFETY: ending the process touches no memory.
        unsafe { syscall(libc::SYS_exit_group, [code as usize]) };
    }
}
