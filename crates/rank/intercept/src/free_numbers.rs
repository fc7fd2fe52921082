//! Keeps the program's calls on free descriptor numbers away from what our threads have open: see [`fd_owner`].

use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::fd_owner;
use libc::*;

/// Whether the call fails with `EBADF` for the program, though the kernel might find a descriptor of ours.
#[inline]
#[allow(non_upper_case_globals, reason = "they are the kernel's names")]
pub(crate) fn is_on_closed(number: c_long, arguments: &Arguments) -> bool {
    let fd = arguments[0] as c_int;
    let is_closed =
        matches!(number, SYS_close | SYS_dup | SYS_dup2 | SYS_dup3 | SYS_fcntl) && fd_owner::is_unclaimed(fd);
    (number == SYS_close).then(|| fd_owner::note_closing(fd));
    is_closed
}

/// Notes the descriptors that a call has returned. One that is missed here only costs a wait.
///
/// # Safety
/// The call must have been made with these arguments.
#[inline]
#[allow(non_upper_case_globals, reason = "they are the kernel's names")]
pub(crate) unsafe fn note_result(number: c_long, arguments: &Arguments, result: isize) {
    match number {
        _ if result < 0 => {}
        SYS_fcntl if arguments[1] as c_int != F_DUPFD_CLOEXEC => {}
        SYS_open | SYS_openat | SYS_dup3 | SYS_fcntl | SYS_socket | SYS_accept4 | SYS_eventfd2
        | SYS_epoll_create1 | SYS_memfd_create | SYS_timerfd_create => fd_owner::note_given(result as c_int),
        SYS_pipe2 | SYS_socketpair => {
            let ends = arguments[if number == SYS_pipe2 { 0 } else { 3 }] as *const [c_int; 2];
            // SAFETY: the kernel has just written them.
            unsafe { ends.read_unaligned() }.into_iter().for_each(fd_owner::note_given);
        }
        _ => {}
    }
}

/// Runs `replace`, a `dup2` or `dup3` onto `target`, which would otherwise replace a descriptor that we go on to use and
/// close. `None`, with nothing done, if `target` is the program's, or cannot be had.
pub(crate) fn onto_unclaimed(target: c_int, replace: impl FnOnce() -> isize) -> Option<isize> {
    // SAFETY: the calls take no pointers, and close only what they have opened. A snapshot can hold an `eventfd`.
    unsafe {
        while fd_owner::is_unclaimed(target) {
            let mut holder = syscall(SYS_eventfd2, [0, EFD_CLOEXEC as usize]);
            if let Ok(first) = usize::try_from(holder)
                && holder != target as isize
            {
                holder = syscall(SYS_fcntl, [first, F_DUPFD_CLOEXEC as usize, target as usize]);
                syscall(SYS_close, [first]);
            }
            let holder = usize::try_from(holder).ok()?;
            if holder == target as usize {
                let result = replace();
                (result < 0).then(|| syscall(SYS_close, [holder]));
                return Some(result);
            }
            syscall(SYS_close, [holder]);
        }
    }
    None
}
