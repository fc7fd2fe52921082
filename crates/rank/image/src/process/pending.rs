//! Signals that have been sent and not yet delivered.
//!
//! The only way to read one is to take it, so they are all taken, copied and queued again.

use crate::continuity::handlers::bit;
use crate::kernel::{self, call};
use cutline_guest::PARK_SIGNAL;
use libc::siginfo_t;
use rustix::process::{Pid, getpid};
use rustix::thread::gettid;

const FIRST_REAL_TIME_SIGNAL: i32 = 32;

/// The program's signals that wait for this thread in particular.
pub(crate) fn waiting_for(thread: Pid) -> u64 {
    let read = || {
        let status = kernel::read_about(thread, "status").ok()?;
        let set = status.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"SigPnd:"))?;
        u64::from_str_radix(str::from_utf8(set).ok()?.trim(), 16).ok()
    };
    read().unwrap_or(0) & !bit(PARK_SIGNAL)
}

/// The kernel serves a thread's own queue before the process's.
pub(crate) fn take_for_this_thread() -> Vec<siginfo_t> {
    std::iter::from_fn(|| take(waiting_for(gettid()))).collect()
}

/// Adds the process's signals to `taken`, and returns true if there were any new ones.
pub(super) fn take_for_the_process(taken: &mut Vec<siginfo_t>) -> bool {
    let count_before = taken.len();
    // An ordinary signal is pending at most once, however fast a timer sends it.
    let ordinary =
        |info: &siginfo_t| if info.si_signo < FIRST_REAL_TIME_SIGNAL { bit(info.si_signo) } else { 0 };
    while let Some(info) = take(!taken.iter().map(ordinary).fold(bit(PARK_SIGNAL), |all, one| all | one)) {
        taken.push(info);
    }
    taken.len() > count_before
}

fn take(set: u64) -> Option<siginfo_t> {
    // SAFETY: all zeros are a valid `siginfo_t`, which the kernel fills in.
    unsafe {
        let (mut info, no_time): (siginfo_t, _) = (std::mem::zeroed(), [0_i64; 2]);
        let arguments = [&raw const set as usize, &raw mut info as usize, no_time.as_ptr() as usize, 8];
        call(libc::SYS_rt_sigtimedwait, arguments).ok().map(|_| info)
    }
}

pub(crate) fn queue_for_this_thread(info: &siginfo_t) {
    let (process, thread) = (getpid().as_raw_pid() as usize, gettid().as_raw_pid() as usize);
    let arguments = [process, thread, info.si_signo as usize, &raw const *info as usize];
    // SAFETY: the kernel only reads `info`.
    let _ = unsafe { call(libc::SYS_rt_tgsigqueueinfo, arguments) };
}

pub(super) fn queue_for_the_process(info: &siginfo_t) {
    // Any thread's id names the process, but only under its own may a thread speak in the kernel's name.
    let arguments = [gettid().as_raw_pid() as usize, info.si_signo as usize, &raw const *info as usize];
    // SAFETY: the kernel only reads `info`.
    let _ = unsafe { call(libc::SYS_rt_sigqueueinfo, arguments) };
}
