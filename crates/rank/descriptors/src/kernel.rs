//! Asks the kernel about a descriptor, without consuming anything that waits in it.

use rustix::event::{PollFd, PollFlags};
use rustix::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use rustix::time::Timespec;
use std::io;
use std::path::PathBuf;

/// A path that opens the same object as `fd`, and that links to the kernel's name for it.
pub(crate) fn proc_link(fd: BorrowedFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", fd.as_raw_fd()).into()
}

pub(crate) fn fdinfo(fd: BorrowedFd) -> io::Result<String> {
    std::fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", fd.as_raw_fd()))
}

/// The number that follows `label` in the text of an `fdinfo` file.
pub(crate) fn field(fdinfo: &str, label: &str, radix: u32) -> io::Result<u64> {
    let word = fdinfo.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next());
    word.and_then(|word| u64::from_str_radix(word, radix).ok())
        .ok_or_else(|| io::Error::other(format!("this kernel's fdinfo has no {label}")))
}

/// Those of `events` that have occurred, and any error or hang-up.
pub(crate) fn poll_now(fd: BorrowedFd, events: PollFlags) -> io::Result<PollFlags> {
    let mut polled = [PollFd::from_borrowed_fd(fd, events)];
    rustix::io::retry_on_intr(|| rustix::event::poll(&mut polled, Some(&Timespec::default())))?;
    Ok(polled[0].revents())
}

/// For the calls that `rustix` lacks.
///
/// # Safety
/// The arguments must be right for the call.
pub(crate) unsafe fn call<const N: usize>(number: libc::c_long, arguments: [usize; N]) -> io::Result<usize> {
    // SAFETY: the caller's promise.
    match unsafe { cutline_guest::detour::syscall(number, arguments) } {
        error @ ..0 => Err(io::Error::from_raw_os_error(-error as i32)),
        result => Ok(result as usize),
    }
}

/// # Safety
/// As for [`call`], and the call must return a new descriptor.
pub(crate) unsafe fn create<const N: usize>(
    number: libc::c_long,
    arguments: [usize; N],
) -> io::Result<OwnedFd> {
    // SAFETY: the caller's promise.
    unsafe { call(number, arguments).map(|fd| OwnedFd::from_raw_fd(fd as RawFd)) }
}

pub(crate) fn borrow(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: it is only passed to the kernel, which checks it, and no thread of the program is running.
    unsafe { BorrowedFd::borrow_raw(number) }
}
