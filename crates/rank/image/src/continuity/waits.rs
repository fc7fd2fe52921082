//! The calls that any signal cuts short, `SA_RESTART` or not, and so would a cut.
//!
//! Each is made again, for the time that remains, unless one of the program's own handlers has run.
//!
//! # Safety
//! The arguments of each handler must be right for its call.

#![allow(clippy::missing_safety_doc, reason = "the module says it once")]

use super::clocks::{self, from_ns, is_valid, now_ns, to_ns};
use super::handlers;
use super::notice::{self, Life};
use cutline_guest::detour::Arguments;
use cutline_guest::{CriticalSection, PARK_SIGNAL};
use libc::{CLOCK_MONOTONIC, EINTR, EINVAL, c_long, clockid_t, timespec, timeval};
use std::cell::Cell;

const MILLISECOND_NS: i64 = 1_000_000;
const PTHREAD_CANCEL_ASYNCHRONOUS: i32 = 1;

unsafe extern "C" {
    fn pthread_setcanceltype(kind: i32, before: *mut i32) -> i32;
}

/// The time left of a timeout, by the program's clock, so that it outlasts a restore.
struct Countdown {
    clock: clockid_t,
    end_ns: i64,
    /// As given, until the first interruption.
    left: Option<timespec>,
}

impl Countdown {
    fn on(clock: clockid_t, timeout: Option<timespec>) -> Self {
        // Progress loops poll without waiting, and should not pay for a look at the clock.
        let waiting_ns = timeout.as_ref().map(to_ns).filter(|&ns| ns > 0);
        Self { clock, end_ns: waiting_ns.map_or(0, |ns| now_ns(clock).saturating_add(ns)), left: timeout }
    }

    fn of(timeout: Option<&timespec>) -> Self {
        Self::on(CLOCK_MONOTONIC, timeout.copied())
    }

    fn of_ms(timeout_ms: i32) -> Self {
        Self::on(CLOCK_MONOTONIC, (timeout_ms >= 0).then(|| from_ns(i64::from(timeout_ms) * MILLISECOND_NS)))
    }

    fn update(&mut self) {
        self.left = self.left.map(|_| from_ns((self.end_ns - now_ns(self.clock)).max(0)));
    }

    /// For the kernel, which may write to it.
    fn pointer(&mut self) -> usize {
        self.left.as_mut().map_or(0, |left| &raw mut *left as usize)
    }

    fn left_ms(&self) -> usize {
        self.left.map_or(usize::MAX, |left| (to_ns(&left) as usize).div_ceil(MILLISECOND_NS as usize))
    }

    /// # Safety
    /// `arguments` must be right for the call.
    unsafe fn wait<const N: usize>(
        &mut self,
        number: c_long,
        arguments: impl Fn(&mut Self) -> [usize; N],
    ) -> isize {
        let handled = handlers::count();
        loop {
            let arguments = arguments(self);
            // SAFETY: the caller's promise.
            let result = unsafe { cancellable(|| cutline_guest::taken::syscall(number, arguments)) };
            if result != -EINTR as isize {
                return result;
            }
            self.update();
            if !handlers::should_wait_again(handled) {
                return result;
            }
        }
    }
}

/// Makes `call` a cancellation point, in the way that the C library did before 2.41.
///
/// # Safety
/// Being cancelled unwinds the frames of `call` and of its callers, which must have nothing to drop.
pub unsafe fn cancellable<T>(call: impl FnOnce() -> T) -> T {
    if CriticalSection::is_raised() {
        return call();
    }
    let mut before = 0;
    // SAFETY: the caller's promise.
    unsafe { pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &mut before) };
    let result = call();
    // SAFETY: it only puts the type back.
    unsafe { pthread_setcanceltype(before, &mut before) };
    result
}

/// The program's set of signals, if it gives one, without those that must always get through.
unsafe fn without_ours(set: usize) -> Option<u64> {
    let ours = handlers::bit(PARK_SIGNAL) | crate::kernel::NEVER_BLOCKED;
    // SAFETY: the caller's promise that it is null or valid.
    (set != 0).then(|| unsafe { (set as *const u64).read_unaligned() } & !ours)
}

fn address_of(mask: &Option<u64>) -> usize {
    mask.as_ref().map_or(0, |mask| &raw const *mask as usize)
}

/// Waits with a timeout that is null or a `timespec`, and leaves in it the time that remains, as the kernel does.
unsafe fn wait_and_update<const N: usize>(
    number: c_long,
    timeout: usize,
    arguments: impl Fn(&mut Countdown) -> [usize; N],
) -> isize {
    // SAFETY: the caller's promise.
    unsafe {
        let timeout = (timeout as *mut timespec).as_mut();
        let mut countdown = Countdown::of(timeout.as_deref());
        let result = countdown.wait(number, arguments);
        // The kernel does not mind a timeout that cannot be written to, and the constant zero is the usual one.
        if let (Some(timeout), Some(left)) = (timeout, countdown.left)
            && to_ns(timeout) != to_ns(&left)
            && cutline_guest::pointers::is_writable(&raw const *timeout as usize, size_of::<timespec>())
        {
            *timeout = left;
        }
        result
    }
}

pub unsafe fn nanosleep(_: c_long, [request, left, ..]: Arguments) -> isize {
    // SAFETY: the same sleep.
    unsafe { clock_nanosleep(libc::SYS_clock_nanosleep, [CLOCK_MONOTONIC as usize, 0, request, left, 0, 0]) }
}

pub unsafe fn clock_nanosleep(number: c_long, [clock, flags, request, left, ..]: Arguments) -> isize {
    let (clock, is_absolute) = (clock as clockid_t, flags as i32 & libc::TIMER_ABSTIME != 0);
    // SAFETY: it is null or valid. It may be the same as `left`, so it is copied.
    let Some(&request) = (unsafe { (request as *const timespec).as_ref() }) else {
        return -libc::EFAULT as isize;
    };
    if !is_valid(&request) || clock == libc::CLOCK_THREAD_CPUTIME_ID {
        return -EINVAL as isize;
    }
    let mut countdown = if is_absolute {
        let end_ns = to_ns(&request);
        Countdown { clock, end_ns, left: Some(from_ns((end_ns - now_ns(clock)).max(0))) }
    } else {
        Countdown::on(if clock == libc::CLOCK_REALTIME { CLOCK_MONOTONIC } else { clock }, Some(request))
    };
    // SAFETY: the kernel reads the countdown, and `left` is written only where it can be.
    unsafe {
        let result = countdown.wait(number, |time| [clocks::translate(clock).0 as usize, 0, time.pointer()]);
        if let Some(time) = countdown.left.filter(|_| result == -EINTR as isize && !is_absolute && left != 0)
        {
            if !cutline_guest::pointers::is_writable(left, size_of::<timespec>()) {
                return -libc::EFAULT as isize;
            }
            (left as *mut timespec).write_unaligned(time);
        }
        result
    }
}

pub unsafe fn poll(number: c_long, [fds, count, timeout_ms, ..]: Arguments) -> isize {
    // SAFETY: the program's own call.
    unsafe { Countdown::of_ms(timeout_ms as i32).wait(number, |time| [fds, count, time.left_ms()]) }
}

pub unsafe fn ppoll(number: c_long, [fds, count, timeout, mask, mask_bytes, _]: Arguments) -> isize {
    // SAFETY: the program's own call.
    unsafe {
        let mask = without_ours(mask);
        wait_and_update(number, timeout, |time| [fds, count, time.pointer(), address_of(&mask), mask_bytes])
    }
}

pub unsafe fn select(_: c_long, [count, read, write, except, timeout, _]: Arguments) -> isize {
    // SAFETY: it is null or valid.
    let given = unsafe { (timeout as *const timeval).as_ref() }.copied();
    if given.is_some_and(|time| time.tv_sec < 0 || time.tv_usec < 0) {
        return -EINVAL as isize;
    }
    let ns =
        |time: timeval| to_ns(&timespec { tv_sec: time.tv_sec, tv_nsec: time.tv_usec.saturating_mul(1000) });
    let mut countdown = Countdown::on(CLOCK_MONOTONIC, given.map(ns).map(from_ns));
    // SAFETY: the program's own call. The kernel leaves the sets alone when it is interrupted.
    unsafe {
        let result = countdown.wait(libc::SYS_pselect6, |time| [count, read, write, except, time.pointer()]);
        if let Some(left) = countdown.left.filter(|left| Some(to_ns(left)) != given.map(ns))
            && cutline_guest::pointers::is_writable(timeout, size_of::<timeval>())
        {
            *(timeout as *mut timeval) = timeval { tv_sec: left.tv_sec, tv_usec: left.tv_nsec / 1000 };
        }
        result
    }
}

pub unsafe fn pselect(number: c_long, [count, read, write, except, timeout, sized_mask]: Arguments) -> isize {
    // SAFETY: the program's own call. Its last argument is null, or points to a mask's address and size.
    unsafe {
        let [mask, mask_bytes] = (sized_mask as *const [usize; 2]).as_ref().copied().unwrap_or([0, 8]);
        if mask != 0 && !cutline_guest::pointers::is_readable(mask, size_of::<u64>()) {
            return -libc::EFAULT as isize;
        }
        let mask = without_ours(mask);
        let sized_mask = [address_of(&mask), mask_bytes];
        let sized_mask = sized_mask.as_ptr() as usize;
        wait_and_update(number, timeout, |time| [count, read, write, except, time.pointer(), sized_mask])
    }
}

/// `epoll_wait`, `epoll_pwait` or `epoll_pwait2`.
pub unsafe fn epoll_wait(number: c_long, [fd, events, count, timeout, mask, mask_bytes]: Arguments) -> isize {
    // SAFETY: the program's own call.
    unsafe {
        let mask = without_ours(if number == libc::SYS_epoll_wait { 0 } else { mask });
        let arguments = |timeout| [fd, events, count, timeout, address_of(&mask), mask_bytes];
        if number == libc::SYS_epoll_pwait2 {
            Countdown::of((timeout as *const timespec).as_ref())
                .wait(number, |time| arguments(time.pointer()))
        } else {
            Countdown::of_ms(timeout as i32).wait(number, |time| arguments(time.left_ms()))
        }
    }
}

pub unsafe fn pause(number: c_long, _: Arguments) -> isize {
    // SAFETY: the call has no arguments.
    unsafe { Countdown::of(None).wait(number, |_| []) }
}

pub unsafe fn sigsuspend(number: c_long, [mask, mask_bytes, ..]: Arguments) -> isize {
    // SAFETY: the program's own call.
    unsafe {
        let mask = without_ours(mask);
        Countdown::of(None).wait(number, |_| [address_of(&mask), mask_bytes])
    }
}

pub unsafe fn sigtimedwait(number: c_long, [wanted, info, timeout, set_bytes, ..]: Arguments) -> isize {
    // SAFETY: the program's own call. After a success the kernel has filled in the information.
    unsafe {
        let (wanted, timeout) = (without_ours(wanted), (timeout as *const timespec).as_ref());
        let (mut countdown, mut own_info) = (Countdown::of(timeout), std::mem::zeroed::<libc::siginfo_t>());
        let (info, life) = (if info == 0 { &raw mut own_info } else { info as _ }, Cell::new(Life::now()));
        let result = loop {
            let result = countdown.wait(number, |time| {
                life.set(Life::now());
                [address_of(&wanted), info as usize, time.pointer(), set_bytes]
            });
            if result <= 0 || !notice::was_taken_for_the_job(&*info, life.get()) {
                break result;
            }
            countdown.update();
        };
        if result > 0 {
            notice::unmark(&mut *info, cutline_guest::taken::ids());
        }
        result
    }
}
