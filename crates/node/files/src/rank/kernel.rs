//! Makes the program's system calls, and other small things that every part of the rank's side needs.

use cutline_guest::delays;
use cutline_guest::detour::syscall;
use cutline_undo::identity::magic_link;
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{Dir, Mode, OFlags};
use rustix::time::Timespec;
use std::ffi::{CStr, CString, OsStr, c_int, c_long};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

pub(super) type Arguments = [usize; 6];

/// Makes the program's call as it stands. This crate passes on only what its entry point was promised.
pub(super) fn raw(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: the arguments are the program's, or point to what the caller holds for the length of the call.
    delays::excuse(|| unsafe { syscall(number, arguments) })
}

/// Makes a call that may wait for ever, and so is one at which `pthread_cancel` must work.
pub(super) fn blocking(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: as in `raw`.
    cancellable(|| delays::excuse(|| unsafe { cutline_guest::taken::syscall(number, arguments) }))
}

pub(super) fn cancellable<T: Copy>(call: impl Fn() -> T + Copy) -> T {
    unsafe extern "C" {
        fn pthread_setcanceltype(kind: c_int, old: *mut c_int) -> c_int;
    }
    const ASYNCHRONOUS: c_int = 1;
    let mut old = 0;
    // SAFETY: this is what the C library's own wrappers do. No frame of ours above has anything to drop.
    unsafe { pthread_setcanceltype(ASYNCHRONOUS, &mut old) };
    let result = call();
    // SAFETY: it puts back the type that the first call has stored.
    unsafe { pthread_setcanceltype(old, &mut old) };
    result
}

/// The result of a call as the program gets it: 0, or a negated error number.
pub(super) fn outcome(result: rustix::io::Result<()>) -> isize {
    result.map_or_else(|errno| -errno.raw_os_error() as isize, |()| 0)
}

pub(super) fn borrow(fd: RawFd) -> BorrowedFd<'static> {
    // SAFETY: it is only passed to the kernel, which checks it. Negative numbers become one never open.
    unsafe { BorrowedFd::borrow_raw(if fd < 0 && fd != libc::AT_FDCWD { RawFd::MAX } else { fd }) }
}

pub(super) fn as_path(path: &CStr) -> &Path {
    Path::new(OsStr::from_bytes(path.to_bytes()))
}

/// A path that leads to the same file as `fd`.
pub(super) fn path_to(fd: BorrowedFd) -> CString {
    CString::new(magic_link(fd).into_os_string().into_encoded_bytes()).unwrap_or_default()
}

pub(super) fn is_writable(fd: BorrowedFd) -> bool {
    rustix::fs::fcntl_getfl(fd).is_ok_and(|flags| flags.intersects(OFlags::RWMODE))
}

/// In rising order, ours included.
pub(super) fn open_descriptors() -> io::Result<Vec<BorrowedFd<'static>>> {
    let directory =
        rustix::fs::open(c"/proc/thread-self/fd", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let (listing, mut numbers) = (directory.as_raw_fd(), Vec::new());
    for entry in Dir::new(directory)? {
        numbers.extend(entry?.file_name().to_str().ok().and_then(|name| name.parse::<RawFd>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers.into_iter().filter(|number| *number != listing).map(borrow).collect())
}

pub(super) fn nap_ns(duration_ns: u64) {
    if duration_ns > 0 {
        // A signal may end it early, and every caller looks again afterwards.
        let _ = rustix::thread::nanosleep(&Timespec { tv_sec: 0, tv_nsec: duration_ns as i64 });
    }
}
