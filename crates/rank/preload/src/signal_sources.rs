//! Whether a signal is yet to come from a timer or a child. Its handler could bring a waiting rank on.

use crate::other_threads::read;
use cutline_guest::PARK_SIGNAL;
use cutline_guest::detour::syscall;
use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions, waitid};

pub(crate) fn exist() -> bool {
    [libc::ITIMER_REAL, libc::ITIMER_VIRTUAL, libc::ITIMER_PROF].into_iter().any(is_set)
        || has_posix_timer()
        || has_child()
}

fn is_set(which: i32) -> bool {
    let mut period_and_time_left = [0_i64; 4];
    // SAFETY: the kernel fills in an `itimerval`, which is of this size.
    unsafe { syscall(libc::SYS_getitimer, [which as usize, period_and_time_left.as_mut_ptr() as usize]) };
    period_and_time_left != [0; 4]
}

/// The timers with our own signal are for the lease.
fn has_posix_timer() -> bool {
    let is_the_programs = |line: &str| {
        let signal = line.strip_prefix("signal: ").and_then(|it| it.split('/').next());
        signal.is_some_and(|it| it.parse() != Ok(PARK_SIGNAL))
    };
    read("/proc/self/timers").is_none_or(|timers| timers.lines().any(is_the_programs))
}

/// A clone that saves a snapshot ends with no signal, so this call does not see it.
fn has_child() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    !matches!(waitid(WaitId::All, options), Err(Errno::CHILD))
}
