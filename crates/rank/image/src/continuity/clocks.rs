//! The program's clocks, which stand still while it is dead and go on from there on any machine.
//!
//! Each is the machine's clock plus an offset. The time of day is left alone, unless the new machine is
//! behind the old one.

use super::{ids, usage};
use crate::process::vdso;
use cutline_guest::detour::{Arguments, c_result, syscall};
use cutline_guest::{CriticalSection, identity};
use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME, clockid_t, timespec};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

pub(crate) const SECOND_NS: i64 = 1_000_000_000;
/// What a restore seems to take. A coarse clock lags by up to this, and must not fall behind its old self.
const TICK_NS: i64 = 10_000_000;
const CARRIED: [clockid_t; 4] = [CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME];
/// In the negative id of a processor-time clock, this bit says that the owner is a thread.
const OF_A_THREAD: clockid_t = 4;

static OFFSETS_NS: [AtomicI64; CARRIED.len()] = [const { AtomicI64::new(0) }; _];

pub(crate) struct Readings([i64; CARRIED.len()]);

impl Readings {
    pub(crate) fn note() -> Self {
        Self(CARRIED.map(now_ns))
    }

    pub(crate) fn put_back(&self) {
        for ((clock, then_ns), offset_ns) in CARRIED.into_iter().zip(self.0).zip(&OFFSETS_NS) {
            let ahead_ns = then_ns + TICK_NS - (now_ns(clock) - offset_ns.load(Relaxed));
            offset_ns.store(if clock == CLOCK_REALTIME { ahead_ns.max(0) } else { ahead_ns }, Relaxed);
        }
    }
}

/// False until the first restore.
pub(crate) fn any_is_offset() -> bool {
    OFFSETS_NS.iter().any(|offset_ns| offset_ns.load(Relaxed) != 0)
}

/// The kernel's id for the clock, and how far the program's is ahead of it. Both hold while a shield is up.
pub(crate) fn translate(clock: clockid_t) -> (clockid_t, i64) {
    let offset = |index: usize| (clock, OFFSETS_NS[index].load(Relaxed));
    let owned_by = |owner: i32| !owner << 3 | clock & 7;
    let owner = !(clock >> 3);
    match clock {
        CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_TAI => offset(0),
        CLOCK_MONOTONIC | libc::CLOCK_MONOTONIC_COARSE => offset(1),
        CLOCK_MONOTONIC_RAW => offset(2),
        CLOCK_BOOTTIME => offset(3),
        libc::CLOCK_PROCESS_CPUTIME_ID => (clock, usage::process_before().total_ns),
        libc::CLOCK_THREAD_CPUTIME_ID => (clock, usage::thread_before().total_ns),
        ..0 if clock & OF_A_THREAD != 0 => {
            let thread = ids::look_up(if owner == 0 { ids::gettid() } else { owner });
            (owned_by(thread.real), thread.spent_before.total_ns)
        }
        ..0 if owner == 0 || owner == identity::known_pid() => {
            (owned_by(0), usage::process_before().total_ns)
        }
        _ => (clock, 0),
    }
}

/// Saturates some 290 years out, which is as good as the "never" that such a time stands for.
pub(crate) fn to_ns(time: &timespec) -> i64 {
    time.tv_sec.saturating_mul(SECOND_NS).saturating_add(time.tv_nsec)
}

pub(crate) fn from_ns(ns: i64) -> timespec {
    timespec { tv_sec: ns.div_euclid(SECOND_NS), tv_nsec: ns.rem_euclid(SECOND_NS) }
}

pub(crate) fn is_valid(time: &timespec) -> bool {
    time.tv_sec >= 0 && (0..SECOND_NS).contains(&time.tv_nsec)
}

/// Zero for a clock that does not exist.
pub(crate) fn now_ns(clock: clockid_t) -> i64 {
    let mut time = from_ns(0);
    read(clock, &mut time);
    to_ns(&time)
}

/// The shield also keeps the thread from being parked inside the vDSO.
fn read(clock: clockid_t, time: &mut timespec) -> isize {
    let _shield = CriticalSection::raise();
    let (clock, offset_ns) = translate(clock);
    let result = vdso::clock_gettime(clock, time);
    if result == 0 && offset_ns != 0 {
        *time = from_ns(to_ns(time) + offset_ns);
    }
    result
}

/// `clock_gettime`, `clock_getres`, `gettimeofday` or `time`, made as a system call.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn ask(number: libc::c_long, [a, b, ..]: Arguments) -> isize {
    // SAFETY: the caller's promise that each pointer is null or valid.
    unsafe {
        match number {
            libc::SYS_clock_gettime => (b as *mut timespec)
                .as_mut()
                .map_or(-libc::EFAULT as isize, |time| read(a as clockid_t, time)),
            libc::SYS_gettimeofday => {
                gettimeofday((a as *mut libc::timeval).as_mut(), (b as *mut [i32; 2]).as_mut()) as isize
            }
            libc::SYS_time => time((a as *mut libc::time_t).as_mut()) as isize,
            _ => {
                let _shield = CriticalSection::raise();
                syscall(number, [translate(a as clockid_t).0 as usize, b])
            }
        }
    }
}

/// Replaces the C library's, which asks the vDSO and makes no system call.
pub extern "C" fn clock_gettime(clock: clockid_t, time: Option<&mut timespec>) -> i32 {
    c_result(time.map_or(-libc::EFAULT as isize, |time| read(clock, time))) as i32
}

/// For the waits of a C library that reads the clock itself, to compare it with a deadline that has been translated.
pub fn machine_clock_gettime(clock: clockid_t, time: Option<&mut timespec>) -> i32 {
    let _shield = CriticalSection::raise();
    c_result(time.map_or(-libc::EFAULT as isize, |time| vdso::clock_gettime(clock, time))) as i32
}

/// Interposed, like [`time`], because the C library hands out the vDSO's function in place of its own.
pub extern "C" fn gettimeofday(time: Option<&mut libc::timeval>, zone: Option<&mut [i32; 2]>) -> i32 {
    let now = from_ns(now_ns(CLOCK_REALTIME));
    if let Some(time) = time {
        *time = libc::timeval { tv_sec: now.tv_sec, tv_usec: now.tv_nsec / 1000 };
    }
    if let Some(zone) = zone {
        *zone = [0, 0];
    }
    0
}

pub extern "C" fn time(copy: Option<&mut libc::time_t>) -> libc::time_t {
    let seconds = now_ns(libc::CLOCK_REALTIME_COARSE) / SECOND_NS;
    if let Some(copy) = copy {
        *copy = seconds;
    }
    seconds
}
