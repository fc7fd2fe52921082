//! Timers, and the signals that wait for the process. One turns into the other, so they are noted together.

use super::pending;
use crate::CaptureError;
use crate::kernel::{self, call};
use crate::threads::park;
use libc::{ITIMER_PROF, ITIMER_REAL, ITIMER_VIRTUAL, SIGEV_NONE, SIGEV_SIGNAL, SIGEV_THREAD_ID, siginfo_t};
use rustix::io::{self, Errno};
use std::time::{Duration, Instant};

const INTERVAL_TIMERS: [i32; 3] = [ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF];
/// How the kernel lists `CLOCK_PROCESS_CPUTIME_ID`.
const PROCESS_CLOCK: i32 = -6;
/// Beyond this a timer fires faster than it can be read, and one signal more or less means nothing.
const READINGS_MAX: usize = 8;

/// A period and the time left: an `itimerval` or an `itimerspec`.
type Setting = [i64; 4];

pub(crate) struct Timers {
    interval: [Setting; 3],
    posix: Vec<PosixTimer>,
    pending: Vec<siginfo_t>,
}

struct PosixTimer {
    id: i32,
    clock: i32,
    signal: i32,
    value: usize,
    notify: i32,
    /// The id that the program knows the target thread by.
    thread: i32,
    setting: Setting,
}

impl Timers {
    /// `is_by_program` says that the calling thread is one of the program's.
    pub(crate) fn note(is_by_program: bool) -> Result<Self, CaptureError> {
        let mut timers = Self { interval: [[0; 4]; 3], posix: posix_timers()?, pending: Vec::new() };
        // The checkpointer's own, such as a `SIGPIPE`, are not the program's.
        let own = pending::take_for_this_thread();
        // Read until none has fired meanwhile, or its signal would come twice.
        for _ in 0..READINGS_MAX {
            timers.read();
            // A timer reads as zero in its last microsecond. After that it has either fired, or reads as due.
            if timers.interval[ITIMER_REAL as usize] == [0; 4] {
                let since = Instant::now();
                while since.elapsed() < Duration::from_micros(1) {}
                timers.read();
            }
            if !pending::take_for_the_process(&mut timers.pending) {
                break;
            }
        }
        timers.pending.iter().for_each(pending::queue_for_the_process);
        own.iter().filter(|_| is_by_program).for_each(pending::queue_for_this_thread);
        crate::continuity::notice::leave_out_of(&mut timers.pending);
        Ok(timers)
    }

    fn read(&mut self) {
        let interval = INTERVAL_TIMERS.into_iter().zip(&mut self.interval);
        let interval = interval.map(|(which, setting)| (libc::SYS_getitimer, which, setting));
        let posix =
            self.posix.iter_mut().map(|timer| (libc::SYS_timer_gettime, timer.id, &mut timer.setting));
        for (number, id, setting) in interval.chain(posix) {
            // SAFETY: the kernel fills in a setting.
            let _ = unsafe { call(number, [id as usize, setting.as_mut_ptr() as usize]) };
        }
        // Once due, this one stands at zero until its signal is taken. Setting it to zero would switch it off.
        if let [seconds, micros, 0, 0] = self.interval[ITIMER_REAL as usize] {
            self.interval[ITIMER_REAL as usize] = [seconds, micros, seconds, micros];
        }
    }

    /// Called just before the thaw, so that no timer counts the wait for the other ranks.
    pub(crate) fn put_back(&self) -> io::Result<()> {
        self.pending.iter().for_each(pending::queue_for_the_process);
        for (which, setting) in INTERVAL_TIMERS.into_iter().zip(&self.interval) {
            // SAFETY: the kernel reads the setting.
            unsafe { call(libc::SYS_setitimer, [which as usize, setting.as_ptr() as usize])? };
        }
        self.posix.iter().try_for_each(PosixTimer::put_back)
    }
}

/// In order of id.
fn posix_timers() -> Result<Vec<PosixTimer>, CaptureError> {
    let listing = match kernel::read(c"/proc/self/timers") {
        Err(Errno::NOENT) => Vec::new(),
        listing => listing.map_err(std::io::Error::from)?,
    };
    let listing = String::from_utf8_lossy(&listing);
    let unsupported = || CaptureError::Unsupported("a timer on the processor time of one thread".into());
    let parse =
        |entry| PosixTimer::parse(entry).filter(|timer| timer.clock >= 0 || timer.clock == PROCESS_CLOCK);
    let mut timers = listing
        .split("\nID:")
        .filter(|entry| !entry.is_empty())
        .map(parse)
        .collect::<Option<Vec<_>>>()
        .ok_or_else(unsupported)?;
    // Those are ours, for the lease.
    timers.retain(|timer| timer.signal != cutline_guest::PARK_SIGNAL);
    timers.sort_by_key(|timer| timer.id);
    Ok(timers)
}

impl PosixTimer {
    /// From "ID: 1 signal: 14/00000000000000ff notify: signal/tid.123 ClockID: 1".
    fn parse(entry: &str) -> Option<Self> {
        let words =
            entry.split([' ', '\n', '/', '.']).filter(|word| !word.is_empty() && !word.ends_with(':'));
        let [id, signal, value, how, target_kind, target, clock] = words.collect::<Vec<_>>()[..] else {
            return None;
        };
        let target: i32 = target.parse().ok()?;
        let thread =
            park::parked().find(|thread| thread.id.as_raw_pid() == target).map(|thread| thread.known_id);
        let notify = match (how, target_kind, thread) {
            ("none", ..) | (_, "tid", None) => SIGEV_NONE,
            (_, "tid", _) => SIGEV_THREAD_ID,
            _ => SIGEV_SIGNAL,
        };
        Some(Self {
            id: id.parse().ok()?,
            clock: clock.parse().ok()?,
            signal: signal.parse().ok()?,
            value: usize::from_str_radix(value, 16).ok()?,
            notify,
            thread: thread.unwrap_or(0),
            setting: [0; 4],
        })
    }

    /// The kernel numbers a process's timers in turn, so making and deleting them leads to the wanted id.
    fn put_back(&self) -> io::Result<()> {
        // SAFETY: all zeros are a valid `sigevent`; the kernel reads it and the setting, and writes an id.
        unsafe {
            let (mut event, mut id): (libc::sigevent, i32) = (std::mem::zeroed(), 0);
            (event.sigev_signo, event.sigev_notify) = (self.signal, self.notify);
            event.sigev_value.sival_ptr = self.value as _;
            event.sigev_notify_thread_id = crate::continuity::ids::look_up(self.thread).real;
            loop {
                call(
                    libc::SYS_timer_create,
                    [self.clock as usize, &raw const event as usize, &raw mut id as usize],
                )?;
                if id >= self.id {
                    break;
                }
                call(libc::SYS_timer_delete, [id as usize])?;
            }
            call(libc::SYS_timer_settime, [self.id as usize, 0, self.setting.as_ptr() as usize]).map(drop)
        }
    }
}
