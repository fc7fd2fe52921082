//! Lets a forked child use our code, whatever other threads were doing with it.
//!
//! Every lock that a child may need is held across the system call, and across nothing else. `fork` first runs the
//! program's handlers, whose writes must be journalled, and takes the locks of stdio and `malloc`, whose holders
//! may be waiting for ours. So this runs around its innermost step.

use cutline_guest::{CriticalSection, fd_owner, fence, private};

pub(crate) fn install() {
    // SAFETY: the handler is sound in any forked child.
    unsafe { libc::pthread_atfork(None, None, Some(crate::stores::watch_forked_child)) };
}

/// `clone` makes the system call, and returns what that does.
pub(crate) fn around(clone: &dyn Fn() -> libc::pid_t) -> libc::pid_t {
    let _shield = CriticalSection::raise();
    // A child would inherit the fences, but could not tell when its parent has saved what lies behind them.
    fence::lift(0..usize::MAX);
    // In the order in which they are taken everywhere else.
    let innermost = || private::while_locked(|| crate::HEAP.while_locked(clone));
    let child = cutline_files::around_fork(|| cutline_image::fork::while_locked(innermost));
    if child == 0 {
        fd_owner::begin_in_child();
        crate::tree::member::begin_in_child();
        cutline_image::lease_stop::begin_in_child();
    }
    child
}
