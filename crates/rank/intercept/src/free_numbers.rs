//! Keeps the program's calls on free descriptor numbers away from what our threads have open: see [`fd_owner`].

use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::{fd_owner, private};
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
        SYS_fcntl if !matches!(arguments[1] as c_int, F_DUPFD | F_DUPFD_CLOEXEC) => {}
        SYS_dup2 | SYS_dup3 | SYS_fcntl => fd_owner::note_given(result as c_int),
        SYS_open | SYS_openat | SYS_creat | SYS_dup | SYS_accept | SYS_socket | SYS_accept4
        | SYS_eventfd2 | SYS_epoll_create1 | SYS_memfd_create | SYS_timerfd_create => {
            note_lowest_free(result as c_int)
        }
        SYS_pipe | SYS_pipe2 | SYS_socketpair => {
            let ends = arguments[if number == SYS_socketpair { 3 } else { 0 }] as *const [c_int; 2];
            // SAFETY: the kernel has just written them.
            unsafe { ends.read_unaligned() }.into_iter().for_each(note_lowest_free);
        }
        _ => {}
    }
}

#[inline]
fn note_lowest_free(fd: c_int) {
    fd_owner::note_given(fd);
    private::note_lowest_free(fd);
}

/// Runs `replace`, a `dup2` or `dup3` onto `target`, which would otherwise replace a descriptor that we go on to use and
/// close. `None`, with nothing done, if `target` is the program's, or cannot be had.
pub(crate) fn onto_unclaimed(target: c_int, replace: impl FnOnce() -> isize) -> Option<isize> {
    while fd_owner::is_unclaimed(target) {
        if fd_owner::borrowing_numbers(|| take(target as usize))? {
            let result = replace();
            // SAFETY: that is still the `eventfd`.
            (result < 0).then(|| unsafe { syscall(SYS_close, [target as usize]) });
            return Some(result);
        }
    }
    None
}

/// Puts an `eventfd`, which a snapshot can hold, under the number `target` if that is free.
fn take(target: usize) -> Option<bool> {
    // SAFETY: the calls take no pointers, and close only what they have opened.
    unsafe {
        let mut holder = usize::try_from(syscall(SYS_eventfd2, [0, EFD_CLOEXEC as usize])).ok()?;
        if holder != target {
            let copy = syscall(SYS_fcntl, [holder, F_DUPFD_CLOEXEC as usize, target]);
            syscall(SYS_close, [holder]);
            holder = usize::try_from(copy).ok()?;
        }
        (holder != target).then(|| syscall(SYS_close, [holder]));
        Some(holder == target)
    }
}
