//! Waits that end at a point in time, which the program names by its clock and the kernel needs by its own.
//!
//! The C library is handed a translation that lies in the thread's own storage, and reads it again each time
//! that it goes back to sleep. So a thread that is restored in the middle of a wait only has to translate anew.

use super::clocks::{self, from_ns, is_valid, to_ns};
use super::{handlers, ids, original};
use cutline_guest::CriticalSection;
use cutline_guest::detour::{Arguments, syscall};
use libc::{CLOCK_MONOTONIC, CLOCK_REALTIME, c_long, clockid_t, itimerspec, sigevent, timespec};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

struct Deadline {
    as_given: Cell<(clockid_t, i64)>,
    translated: Cell<timespec>,
}

cutline_guest::per_thread!(unsafe fn deadline() -> &Deadline = "cutline_deadline");

/// The clock of each POSIX timer, by the kernel's id for it.
static TIMER_CLOCKS: Mutex<BTreeMap<i32, clockid_t>> = Mutex::new(BTreeMap::new());

/// Never zero, which would disarm a timer.
pub(super) fn by_machine(clock: clockid_t, time_ns: i64) -> timespec {
    from_ns(time_ns.saturating_sub(clocks::translate(clock).1).max(1))
}

pub(crate) fn translate_anew() {
    let _shield = CriticalSection::raise();
    let (clock, time_ns) = deadline().as_given.get();
    deadline().translated.set(by_machine(clock, time_ns));
}

/// # Safety
/// `time` must be null or valid.
unsafe fn until<T>(clock: clockid_t, time: *const timespec, wait: impl FnOnce(*const timespec) -> T) -> T {
    // SAFETY: the caller's promise. What is wrong with a time is for the original to say.
    let Some(time_ns) = unsafe { time.as_ref() }.filter(|time| is_valid(time)).map(to_ns) else {
        return wait(time);
    };
    // This may be a signal handler that has interrupted another wait.
    let outer = deadline().as_given.replace((clock, time_ns));
    translate_anew();
    let result = wait(deadline().translated.as_ptr());
    deadline().as_given.set(outer);
    translate_anew();
    result
}

/// For waits that fail with `EINTR`: they go on unless one of the program's handlers has run.
unsafe fn until_unless_handled<T: Copy + Into<i64>>(
    clock: clockid_t,
    time: *const timespec,
    wait: impl Fn(*const timespec) -> T,
) -> T {
    // SAFETY: the caller's promise; and each thread has its own `errno`.
    unsafe {
        let (handled, errno) = (handlers::count(), libc::__errno_location());
        let errno_before = *errno;
        loop {
            let result = until(clock, time, &wait);
            if result.into() != -1 || *errno != libc::EINTR || !handlers::should_wait_again(handled) {
                return result;
            }
            *errno = errno_before;
        }
    }
}

/// `futex` with `FUTEX_WAIT_BITSET`, whose timeout is a deadline.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn futex_wait(number: c_long, arguments: Arguments) -> isize {
    let [word, operation, value, time, e, f] = arguments;
    // SAFETY: the caller's promise.
    unsafe {
        // The second is the C library, passing on what one of the functions below has translated.
        if time == 0 || time == deadline().translated.as_ptr() as usize {
            return syscall(number, arguments);
        }
        let is_real_time = operation as i32 & libc::FUTEX_CLOCK_REALTIME != 0;
        let (clock, handled) =
            (if is_real_time { CLOCK_REALTIME } else { CLOCK_MONOTONIC }, handlers::count());
        loop {
            let wait = |time| syscall(number, [word, operation, value, time as usize, e, f]);
            let result = until(clock, time as _, wait);
            if result != -libc::EINTR as isize || !handlers::should_wait_again(handled) {
                return result;
            }
        }
    }
}

/// Each wait comes as a pair: one by the time of day, and one by any clock.
macro_rules! waits {
    ($($how:ident: $timed:ident, $clocked:ident($($argument:ident),+);)+) => {$(
        /// # Safety
        /// As for the C library's.
        pub unsafe extern "C" fn $timed($($argument: usize,)+ time: *const timespec) -> i32 {
            // SAFETY: the program's own call.
            unsafe { $how(CLOCK_REALTIME, time, |time| original!($timed($($argument,)+ time) -> i32)) }
        }
        waits!(@clocked $how: $clocked($($argument),+));
    )+};
    (@clocked $how:ident: $name:ident($($argument:ident),+)) => {
        /// # Safety
        /// As for the C library's.
        pub unsafe extern "C" fn $name($($argument: usize,)+ clock: clockid_t, time: *const timespec) -> i32 {
            // SAFETY: the program's own call.
            unsafe { $how(clock, time, |time| original!($name($($argument,)+ clock, time) -> i32)) }
        }
    };
}

waits! {
    until_unless_handled: sem_timedwait, sem_clockwait(semaphore);
    until: pthread_mutex_timedlock, pthread_mutex_clocklock(mutex);
    until: pthread_rwlock_timedrdlock, pthread_rwlock_clockrdlock(lock);
    until: pthread_rwlock_timedwrlock, pthread_rwlock_clockwrlock(lock);
    until: pthread_timedjoin_np, pthread_clockjoin_np(thread, result);
}
waits!(@clocked until: pthread_cond_clockwait(condition, mutex));

/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn pthread_cond_timedwait(
    condition: usize,
    mutex: usize,
    time: *const timespec,
) -> i32 {
    // SAFETY: the program's own call, by the clock that the condition was made with.
    unsafe {
        until(
            clock_of(condition),
            time,
            |time| original!(pthread_cond_timedwait(condition, mutex, time) -> i32),
        )
    }
}

/// There is no function for this, and the place of the flag has moved between releases of the C library.
/// So it is found in a sample: a fresh condition is all zeros but for that flag.
unsafe fn clock_of(condition: usize) -> clockid_t {
    // SAFETY: the sample is made by the book, and the C library reads the caller's word atomically too.
    unsafe {
        let (mut attributes, mut sample) = (std::mem::zeroed(), libc::PTHREAD_COND_INITIALIZER);
        libc::pthread_condattr_init(&mut attributes);
        libc::pthread_condattr_setclock(&mut attributes, CLOCK_MONOTONIC);
        libc::pthread_cond_init(&mut sample, &attributes);
        let mut words =
            std::mem::transmute::<libc::pthread_cond_t, [u32; 12]>(sample).into_iter().enumerate();
        let word = |index: usize| AtomicU32::from_ptr((condition as *mut u32).add(index)).load(Relaxed);
        if words.any(|(index, flag)| flag != 0 && word(index) & flag != 0) {
            CLOCK_MONOTONIC
        } else {
            CLOCK_REALTIME
        }
    }
}

fn timer_clocks(_: &CriticalSection) -> MutexGuard<'_, BTreeMap<i32, clockid_t>> {
    TIMER_CLOCKS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn while_locked<T>(work: impl FnOnce() -> T) -> T {
    let shield = CriticalSection::raise();
    let _clocks = timer_clocks(&shield);
    work()
}

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn timer_create(number: c_long, [clock, event, timer, ..]: Arguments) -> isize {
    let (shield, clock) = (CriticalSection::raise(), clock as clockid_t);
    if !crate::lease_timer::reserve() {
        return -libc::EAGAIN as isize;
    }
    // SAFETY: the caller's promise. The kernel has set the timer's id if the call succeeds.
    unsafe {
        let mut event = (event as *const sigevent).as_ref().copied();
        if let Some(event) = event.as_mut().filter(|event| event.sigev_notify == libc::SIGEV_THREAD_ID) {
            event.sigev_notify_thread_id = ids::look_up(event.sigev_notify_thread_id).real;
        }
        let event = event.as_ref().map_or(0, |event| &raw const *event as usize);
        let result = syscall(number, [clocks::translate(clock).0 as usize, event, timer]);
        if result == 0 {
            timer_clocks(&shield).insert(*(timer as *const i32), clock);
        }
        result
    }
}

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn timer_settime(number: c_long, [timer, flags, new, old, ..]: Arguments) -> isize {
    let shield = CriticalSection::raise();
    // SAFETY: the caller's promise that it is null or valid.
    let mut new = unsafe { (new as *const itimerspec).as_ref() }.copied();
    if let (Some(new), Some(&clock)) = (&mut new, timer_clocks(&shield).get(&(timer as i32)))
        && flags as i32 & libc::TIMER_ABSTIME != 0
        && is_valid(&new.it_value)
        && to_ns(&new.it_value) != 0
    {
        new.it_value = by_machine(clock, to_ns(&new.it_value));
    }
    // SAFETY: the program's own call.
    unsafe { syscall(number, [timer, flags, new.as_ref().map_or(0, |new| &raw const *new as usize), old]) }
}
