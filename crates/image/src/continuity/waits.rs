//! The calls that any signal cuts short, `SA_RESTART` or not, and so would a cut.
//!
//! Each is made again, for the time that remains, unless one of the program's own handlers has run.

use super::clocks::{self, from_ns, is_valid, now_ns, to_ns};
use super::{detours, handlers};
use cutline_guest::detour::{DetourError, c_result, syscall};
use cutline_guest::{PARK_SIGNAL, Shield};
use libc::{CLOCK_MONOTONIC, EINTR, EINVAL, c_long, clockid_t, timespec, timeval};

const MILLISECOND_NS: i64 = 1_000_000;
const PTHREAD_CANCEL_ASYNCHRONOUS: i32 = 1;

/// The first word of a `sigset_t`, which is all that the kernel reads.
type Mask<'a> = Option<&'a u64>;

unsafe extern "C" {
    fn pthread_setcanceltype(kind: i32, before: *mut i32) -> i32;
}

pub(super) fn install() -> Result<(), DetourError> {
    detours!(clock_nanosleep, poll, ppoll, select, pselect, epoll_wait, epoll_pwait)?;
    detours!(pause, sigsuspend, sigtimedwait)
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
            // SAFETY: the caller's promise.
            let result = unsafe { cancellable(number, arguments(self)) };
            if result != -EINTR as isize {
                return result;
            }
            self.left = self.left.map(|_| from_ns((self.end_ns - now_ns(self.clock)).max(0)));
            // Our own code must hear of a cut, so that it can lower its shield.
            if handlers::count() != handled || Shield::is_raised() {
                return result;
            }
        }
    }
}

/// Keeps the call a cancellation point, in the way that the C library does.
unsafe fn cancellable<const N: usize>(number: c_long, arguments: [usize; N]) -> isize {
    // SAFETY: the caller's call. Being cancelled unwinds frames that have nothing to drop.
    unsafe {
        if Shield::is_raised() {
            return syscall(number, arguments);
        }
        let mut before = 0;
        pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &mut before);
        let result = syscall(number, arguments);
        pthread_setcanceltype(before, &mut before);
        result
    }
}

/// `sigfillset` leaves our signal out, but `memset` does not.
fn without_ours(mask: Mask) -> Option<u64> {
    mask.map(|mask| mask & !handlers::bit(PARK_SIGNAL))
}

fn address_of(mask: &Option<u64>) -> usize {
    mask.as_ref().map_or(0, |mask| &raw const *mask as usize)
}

/// Also behind `sleep`, `usleep` and `nanosleep`.
unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: i32,
    request: *const timespec,
    left: *mut timespec,
) -> i32 {
    // SAFETY: null or valid, as for the original. It may be the same as `left`, so it is copied.
    let Some(&request) = (unsafe { request.as_ref() }) else { return libc::EFAULT };
    if !is_valid(&request) || clock == libc::CLOCK_THREAD_CPUTIME_ID {
        return EINVAL;
    }
    let is_absolute = flags & libc::TIMER_ABSTIME != 0;
    let mut countdown = if is_absolute {
        let end_ns = to_ns(&request);
        Countdown { clock, end_ns, left: Some(from_ns((end_ns - now_ns(clock)).max(0))) }
    } else {
        Countdown::on(if clock == libc::CLOCK_REALTIME { CLOCK_MONOTONIC } else { clock }, Some(request))
    };
    // SAFETY: the kernel reads the countdown, and `left` is null or valid.
    unsafe {
        let arguments = |time: &mut Countdown| [clocks::translate(clock).0 as usize, 0, time.pointer()];
        let error = -countdown.wait(libc::SYS_clock_nanosleep, arguments) as i32;
        if let (EINTR, false, Some(left), Some(time)) = (error, is_absolute, left.as_mut(), countdown.left) {
            *left = time;
        }
        error
    }
}

unsafe extern "C" fn poll(fds: usize, count: usize, timeout_ms: i32) -> i32 {
    // SAFETY: the program's own call.
    c_result(unsafe {
        Countdown::of_ms(timeout_ms).wait(libc::SYS_poll, |time| [fds, count, time.left_ms()])
    }) as i32
}

unsafe extern "C" fn ppoll(fds: usize, count: usize, timeout: Option<&timespec>, mask: Mask) -> i32 {
    let mask = without_ours(mask);
    let arguments = |time: &mut Countdown| [fds, count, time.pointer(), address_of(&mask), 8];
    // SAFETY: the program's own call.
    c_result(unsafe { Countdown::of(timeout).wait(libc::SYS_ppoll, arguments) }) as i32
}

unsafe extern "C" fn select(
    count: usize,
    read: usize,
    write: usize,
    except: usize,
    timeout: Option<&mut timeval>,
) -> i32 {
    if timeout.as_ref().is_some_and(|time| time.tv_sec < 0 || time.tv_usec < 0) {
        return c_result(-EINVAL as isize) as i32;
    }
    let ns = |time: &&mut timeval| {
        to_ns(&timespec { tv_sec: time.tv_sec, tv_nsec: time.tv_usec.saturating_mul(1000) })
    };
    let mut countdown = Countdown::on(CLOCK_MONOTONIC, timeout.as_ref().map(ns).map(from_ns));
    // SAFETY: the program's own call. The kernel leaves the sets alone when it is interrupted.
    let result =
        unsafe { countdown.wait(libc::SYS_pselect6, |time| [count, read, write, except, time.pointer()]) };
    if let (Some(timeout), Some(left)) = (timeout, countdown.left) {
        *timeout = timeval { tv_sec: left.tv_sec, tv_usec: left.tv_nsec / 1000 };
    }
    c_result(result) as i32
}

unsafe extern "C" fn pselect(
    count: usize,
    read: usize,
    write: usize,
    except: usize,
    timeout: Option<&timespec>,
    mask: Mask,
) -> i32 {
    let mask = without_ours(mask);
    let sized_mask = [address_of(&mask), 8];
    let arguments =
        |time: &mut Countdown| [count, read, write, except, time.pointer(), sized_mask.as_ptr() as usize];
    // SAFETY: the program's own call.
    c_result(unsafe { Countdown::of(timeout).wait(libc::SYS_pselect6, arguments) }) as i32
}

unsafe extern "C" fn epoll_wait(fd: usize, events: usize, count: usize, timeout_ms: i32) -> i32 {
    // SAFETY: without a mask, this is the same call.
    unsafe { epoll_pwait(fd, events, count, timeout_ms, None) }
}

unsafe extern "C" fn epoll_pwait(fd: usize, events: usize, count: usize, timeout_ms: i32, mask: Mask) -> i32 {
    let mask = without_ours(mask);
    let arguments = |time: &mut Countdown| [fd, events, count, time.left_ms(), address_of(&mask), 8];
    // SAFETY: the program's own call.
    c_result(unsafe { Countdown::of_ms(timeout_ms).wait(libc::SYS_epoll_pwait, arguments) }) as i32
}

extern "C" fn pause() -> i32 {
    // SAFETY: the call has no arguments.
    c_result(unsafe { Countdown::of(None).wait(libc::SYS_pause, |_| []) }) as i32
}

extern "C" fn sigsuspend(mask: Mask) -> i32 {
    let mask = without_ours(mask);
    // SAFETY: the kernel reads the mask.
    c_result(unsafe { Countdown::of(None).wait(libc::SYS_rt_sigsuspend, |_| [address_of(&mask), 8]) }) as i32
}

/// Also behind `sigwait` and `sigwaitinfo`.
extern "C" fn sigtimedwait(
    wanted: Mask,
    mut info: Option<&mut libc::siginfo_t>,
    timeout: Option<&timespec>,
) -> i32 {
    let (wanted, info_address) =
        (without_ours(wanted), info.as_mut().map_or(0, |info| &raw mut **info as usize));
    let arguments = |time: &mut Countdown| [address_of(&wanted), info_address, time.pointer(), 8];
    // SAFETY: the kernel reads the set and fills in the information.
    let result = unsafe { Countdown::of(timeout).wait(libc::SYS_rt_sigtimedwait, arguments) };
    if let Some(info) = info.filter(|_| result > 0) {
        super::notice::unmark(info);
        // The C library hides that `raise` is made of `tgkill`.
        if info.si_code == libc::SI_TKILL {
            info.si_code = libc::SI_USER;
        }
    }
    c_result(result) as i32
}
