//! A `timerfd` goes by the program's clock, and is set so that a cut can tell whether it is on.
//!
//! The kernel shows no time left for a timer that is off, for one that has fired its only tick, and for one that is due
//! and whose interrupt is late. So the first is marked by [`TIMER_IS_OFF`], and the second gets a period of centuries,
//! which leaves it that much time. The program is shown neither.

use super::clocks::{self, from_ns, is_valid, to_ns};
use super::deadlines::by_machine;
use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::{CriticalSection, TIMER_IS_OFF};
use libc::{c_long, clockid_t, itimerspec};
use rustix::io::Errno;
use rustix::path::Arg;

const CENTURIES_NS: i64 = 7_000_000_000_000_000_001;
/// A timer that has fired has more than this left. One that is set to more gets no period.
const FARTHEST_NS: i64 = CENTURIES_NS / 2;

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn set_time(number: c_long, [fd, flags, new, old, ..]: Arguments) -> isize {
    let (_shield, mut flags) = (CriticalSection::raise(), flags as i32);
    // SAFETY: the caller's promise that it is null or valid.
    let mut new = unsafe { (new as *const itimerspec).as_ref() }.copied();
    let are_flags_valid = flags & !(libc::TFD_TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET) == 0;
    match new.as_mut().filter(|it| is_valid(&it.it_value) && is_valid(&it.it_interval) && are_flags_valid) {
        Some(new) if to_ns(&new.it_value) == 0 => flags = TIMER_IS_OFF,
        Some(new) => {
            if flags & libc::TFD_TIMER_ABSTIME == 0 {
                flags = 0;
            } else if clocks::any_is_offset() {
                match clock_of(fd as i32) {
                    Ok(Some(clock)) => new.it_value = by_machine(clock, to_ns(&new.it_value)),
                    // It is no timer, or not open, and the kernel will say so.
                    Ok(None) | Err(Errno::NOENT) => {}
                    Err(errno) => return -errno.raw_os_error() as isize,
                }
            }
            if to_ns(&new.it_interval) == 0 && to_ns(&new.it_value) < FARTHEST_NS {
                new.it_interval = from_ns(CENTURIES_NS);
            }
        }
        None => {}
    }
    let new = new.as_ref().map_or(0, |new| &raw const *new as usize);
    // SAFETY: the program's own call.
    unsafe { hide_period(syscall(number, [fd, flags as usize, new, old]), old) }
}

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn get_time(number: c_long, [fd, setting, ..]: Arguments) -> isize {
    // SAFETY: the program's own call.
    unsafe { hide_period(syscall(number, [fd, setting]), setting) }
}

/// # Safety
/// If `result` is zero, `setting` must be null or have been filled in by the kernel.
unsafe fn hide_period(result: isize, setting: usize) -> isize {
    if result == 0
        // SAFETY: the caller's promise.
        && let Some(setting) = unsafe { (setting as *mut itimerspec).as_mut() }
        && to_ns(&setting.it_interval) == CENTURIES_NS
    {
        setting.it_interval = from_ns(0);
        if to_ns(&setting.it_value) > FARTHEST_NS {
            setting.it_value = from_ns(0);
        }
    }
    result
}

fn clock_of(fd: i32) -> Result<Option<clockid_t>, Errno> {
    let fdinfo = format!("/proc/thread-self/fdinfo/{fd}").into_with_c_str(crate::kernel::read)?;
    Ok(String::from_utf8_lossy(&fdinfo)
        .lines()
        .find_map(|line| line.strip_prefix("clockid:")?.trim().parse().ok()))
}
