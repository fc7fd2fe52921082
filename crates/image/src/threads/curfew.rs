//! Stops every thread at a given time, even if the process is frozen when that time comes.
//!
//! Each thread has a timer of its own. The kernel delivers its signal before the thread runs another
//! instruction, and the handler waits for the time to be put off. While the keeper does that, none ever fires.

use super::freeze::thread_ids;
use crate::kernel::call;
use cutline_guest::PARK_SIGNAL;
use rustix::thread::gettid;
use rustix::time::{ClockId, Timespec, clock_gettime};
use std::collections::BTreeMap;
use std::io;
use std::sync::OnceLock;

const SECOND_NS: u64 = 1_000_000_000;
/// A timer that has fired goes on doing so, in case the keeper is held up. Far less than any lease's margin.
const REPEAT_NS: u64 = 50_000_000;
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

static DEADLINE_NS: OnceLock<fn() -> u64> = OnceLock::new();

/// It belongs to one life of the process: a restored one has no timers, and needs a new curfew.
pub struct Curfew {
    /// For each thread, its timer and the time that it is set for.
    timers: BTreeMap<i32, (i32, u64)>,
}

impl Curfew {
    /// `deadline_ns` goes by `CLOCK_BOOTTIME`, and is called in signal handlers.
    pub fn new(deadline_ns: fn() -> u64) -> Self {
        DEADLINE_NS.get_or_init(|| deadline_ns);
        Self { timers: BTreeMap::new() }
    }

    /// For the keeper, again and again: takes in the threads that have begun and ended, and the latest deadline.
    pub fn renew(&mut self) -> io::Result<()> {
        let (threads, deadline_ns) = (thread_ids()?, DEADLINE_NS.wait()());
        let has_ended = |id: &i32, _: &mut _| threads.iter().all(|thread| thread.as_raw_pid() != *id);
        for (_, (timer, _)) in self.timers.extract_if(.., has_ended) {
            // SAFETY: the timer is ours.
            let _ = unsafe { call(libc::SYS_timer_delete, [timer as usize]) };
        }
        for thread in threads.into_iter().filter(|&thread| thread != gettid()).map(|it| it.as_raw_pid()) {
            // Setting a timer takes back its signal, so one that is due is left alone.
            let timer = match self.timers.get(&thread) {
                Some(&(_, set_ns)) if set_ns == deadline_ns || has_passed(deadline_ns) => continue,
                Some(&(timer, _)) => timer,
                None => match create(thread) {
                    // It has just ended.
                    Err(rustix::io::Errno::INVAL) => continue,
                    timer => timer?,
                },
            };
            self.timers.insert(thread, (timer, deadline_ns));
            let setting = [0, REPEAT_NS, deadline_ns / SECOND_NS, (deadline_ns % SECOND_NS).max(1)];
            let arguments = [timer as usize, libc::TIMER_ABSTIME as usize, setting.as_ptr() as usize];
            // SAFETY: the kernel reads an `itimerspec`.
            unsafe { call(libc::SYS_timer_settime, arguments)? };
        }
        Ok(())
    }
}

/// For the handler of the timers' signal.
pub(super) fn sit_out() {
    while DEADLINE_NS.get().is_some_and(|deadline_ns| has_passed(deadline_ns())) {
        let _ = rustix::thread::nanosleep(&NAP);
    }
}

fn has_passed(deadline_ns: u64) -> bool {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * SECOND_NS + now.tv_nsec as u64 >= deadline_ns
}

fn create(thread: i32) -> rustix::io::Result<i32> {
    // SAFETY: all zeros are a valid `sigevent`; the kernel reads it, and writes an id.
    unsafe {
        let (mut event, mut timer): (libc::sigevent, i32) = (std::mem::zeroed(), 0);
        (event.sigev_signo, event.sigev_notify) = (PARK_SIGNAL, libc::SIGEV_THREAD_ID);
        event.sigev_notify_thread_id = thread;
        let arguments = [libc::CLOCK_BOOTTIME as usize, &raw const event as usize, &raw mut timer as usize];
        call(libc::SYS_timer_create, arguments).map(|_| timer)
    }
}
