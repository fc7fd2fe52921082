//! Decides when a rank that finds nothing to do may go to sleep.
//!
//! An MPI polls us in the same way from `MPI_Wait` and from `MPI_Test`, but a program that tests between
//! slices of work must never be put to sleep. So a thread sleeps only when it is known to be inside one
//! blocking call, and that call has polled in vain many times in a row. By then the MPI has also started
//! whatever it had queued above us, such as the next round of a nonblocking collective.

use crate::this_rank;
use cutline_guest::detour::syscall;
use cutline_guest::per_thread;
use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Open MPI runs some of its work on every eighth poll only.
const FRUITLESS_POLLS_MIN: u32 = 16;

/// An MPI holds its lock while it polls, so a sleeper would shut out the other threads that use it.
static THREADS_SEEN: AtomicU32 = AtomicU32::new(0);
/// How many of them are in a blocking call. It is only kept once there are several.
static THREADS_BLOCKED: AtomicU32 = AtomicU32::new(0);

/// How many waits have begun to drag, and how often they have polled since.
static WAITS: AtomicU32 = AtomicU32::new(0);
static STUCK_POLLS: AtomicU32 = AtomicU32::new(0);
/// Likewise for the polls outside a blocking call, as in a loop of `MPI_Test`.
static TESTS: AtomicU32 = AtomicU32::new(0);

struct Thread {
    is_seen: Cell<bool>,
    is_blocked: Cell<bool>,
    /// Among `THREADS_BLOCKED`.
    is_counted: Cell<bool>,
    fruitless_polls: Cell<u32>,
}

// SAFETY: all zeros are a valid `Thread`, and no reference to one leaves the function that took it.
per_thread!(unsafe fn this_thread() -> &Thread = "cutline_mpi_thread");

/// Runs a call that has nothing better to do than to wait for other ranks.
#[inline]
pub(crate) fn blocking<T>(call: impl FnOnce() -> T) -> T {
    let thread = this_thread();
    let was_blocked = thread.is_blocked.replace(true);
    found_something();
    count_as_blocked();
    let result = call();
    thread.is_blocked.set(was_blocked);
    if !was_blocked && thread.is_counted.replace(false) {
        THREADS_BLOCKED.fetch_sub(1, Relaxed);
        WAITS.fetch_add(1, Relaxed);
    }
    result
}

/// Open MPI lets one of the waiting threads poll for all, so the others have to be counted as they come.
#[inline]
fn count_as_blocked() {
    if THREADS_SEEN.load(Relaxed) > 1 && !this_thread().is_counted.replace(true) {
        THREADS_BLOCKED.fetch_add(1, Relaxed);
    }
}

/// While one thread waits, another may be at work.
fn do_all_threads_wait() -> bool {
    [1, THREADS_BLOCKED.load(Relaxed)].contains(&THREADS_SEEN.load(Relaxed))
}

#[inline]
pub(crate) fn found_something() {
    count_polls(|_| 0);
}

/// Spins, yields or sleeps. Returns how many polls in a row have now found nothing.
#[inline]
pub(crate) fn found_nothing() -> u32 {
    let polls = count_polls(|polls| polls.saturating_add(1));
    let is_stuck = this_thread().is_blocked.get() && polls > FRUITLESS_POLLS_MIN;
    if is_stuck {
        count_as_blocked();
    }
    if polls > FRUITLESS_POLLS_MIN {
        count(if polls == FRUITLESS_POLLS_MIN + 1 {
            &WAITS
        } else if is_stuck {
            &STUCK_POLLS
        } else {
            &TESTS
        });
    }
    this_rank().endpoint.idle(is_stuck && THREADS_SEEN.load(Relaxed) == 1);
    polls
}

/// Without a locked instruction. Threads may overwrite each other's counts, which are only looked at for change.
#[inline]
fn count(count: &AtomicU32) {
    count.store(count.load(Relaxed).wrapping_add(1), Relaxed);
}

/// Tells, from a look now and then, for how long the program has been in one blocking call that has found nothing, or has
/// done nothing but test in vain.
#[derive(Default)]
pub struct WaitTimer {
    last: Option<Look>,
    /// The wait was under way at this look.
    since: Option<Instant>,
    waited: Duration,
}

#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    waits: u32,
    stuck_polls: u32,
    tests: u32,
    /// The processor time that the program's threads have spent outside the kernel.
    spent: Duration,
}

impl WaitTimer {
    /// Never more than the truth: a poll after a look proves only that the wait has lasted until that look.
    pub fn look(&mut self) -> Duration {
        /// A waiting thread polls many times in this long, even on a busy machine.
        const LOOK_EVERY: Duration = Duration::from_millis(500);
        let is_same_wait = |then: &Look| then.waits == WAITS.load(Relaxed) && do_all_threads_wait();
        if self.last.is_some_and(|then| is_same_wait(&then) && then.at.elapsed() < LOOK_EVERY) {
            return self.waited;
        }
        let now = Look::take();
        if let Some(then) = self.last.replace(now) {
            let is_waiting = now.stuck_polls != then.stuck_polls || now.has_only_tested_since(&then);
            self.since = (is_same_wait(&then) && is_waiting).then(|| self.since.unwrap_or(then.at));
            self.waited = self.since.map_or(Duration::ZERO, |since| then.at - since);
        }
        self.waited
    }
}

impl Look {
    /// For the keeper, whose own time is left out.
    fn take() -> Self {
        let spent = |who| {
            // SAFETY: zeros are a valid `rusage`, and the kernel fills in one.
            let time = unsafe {
                let mut usage: libc::rusage = std::mem::zeroed();
                syscall(libc::SYS_getrusage, [who as usize, &raw mut usage as usize]);
                usage.ru_utime
            };
            Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000)
        };
        let [waits, stuck_polls, tests] = [&WAITS, &STUCK_POLLS, &TESTS].map(|it| it.load(Relaxed));
        let spent = spent(libc::RUSAGE_SELF).saturating_sub(spent(libc::RUSAGE_THREAD));
        Self { at: Instant::now(), waits, stuck_polls, tests, spent }
    }

    /// A program that tests between slices of work has spent time on those. One that spins has spent no more on a test than
    /// the MPI needs, and one that naps in between has hardly run at all.
    fn has_only_tested_since(&self, then: &Self) -> bool {
        const SPIN: Duration = Duration::from_micros(1);
        const NAP: Duration = Duration::from_micros(200);
        /// The kernel samples, so one turn that has cost nothing may be booked as a whole tick.
        const TICK: Duration = Duration::from_millis(10);
        let (tests, spent) = (self.tests.wrapping_sub(then.tests), self.spent.saturating_sub(then.spent));
        let has_napped = spent < (self.at - then.at) / 10 && spent <= NAP * tests + TICK;
        tests > 0 && (spent < SPIN * tests || has_napped)
    }
}

#[inline]
fn count_polls(change: impl FnOnce(u32) -> u32) -> u32 {
    let thread = this_thread();
    if !thread.is_seen.replace(true) {
        THREADS_SEEN.fetch_add(1, Relaxed);
    }
    thread.fruitless_polls.update(change);
    thread.fruitless_polls.get()
}
