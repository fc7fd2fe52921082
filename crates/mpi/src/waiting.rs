//! Decides when a rank that finds nothing to do may go to sleep.
//!
//! An MPI polls us in the same way from `MPI_Wait` and from `MPI_Test`, but a program that tests between
//! slices of work must never be put to sleep. So a thread sleeps only when it is known to be inside one
//! blocking call, and that call has polled in vain many times in a row. By then the MPI has also started
//! whatever it had queued above us, such as the next round of a nonblocking collective.

use crate::this_rank;
use cutline_guest::per_thread;
use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Open MPI runs some of its work on every eighth poll only.
const FRUITLESS_POLLS_MIN: u32 = 16;

/// An MPI holds its lock while it polls, so a sleeper would shut out the other threads that use it.
static THREADS_SEEN: AtomicU32 = AtomicU32::new(0);

/// How many waits have begun to drag, and how often they have polled since.
static WAITS: AtomicU32 = AtomicU32::new(0);
static STUCK_POLLS: AtomicU32 = AtomicU32::new(0);

struct Thread {
    is_seen: Cell<bool>,
    is_blocked: Cell<bool>,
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
    let result = call();
    thread.is_blocked.set(was_blocked);
    result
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
        note_stuck(polls == FRUITLESS_POLLS_MIN + 1);
    }
    this_rank().endpoint.idle(is_stuck && THREADS_SEEN.load(Relaxed) == 1);
    polls
}

/// Without a locked instruction. Threads may overwrite each other's counts, which are only looked at for change.
#[inline]
fn note_stuck(is_new: bool) {
    let count = if is_new { &WAITS } else { &STUCK_POLLS };
    count.store(count.load(Relaxed).wrapping_add(1), Relaxed);
}

/// Tells, from a look now and then, for how long the program has been in one blocking call that has found nothing.
#[derive(Default)]
pub struct WaitTimer {
    /// When the counts were last looked at, and what they were.
    last: Option<(Instant, u32, u32)>,
    /// The wait was under way at this look.
    since: Option<Instant>,
    waited: Duration,
}

impl WaitTimer {
    /// Never more than the truth: a poll after a look proves only that the wait has lasted until that look.
    pub fn look(&mut self) -> Duration {
        /// A waiting thread polls many times in this long, even on a busy machine.
        const LOOK_EVERY: Duration = Duration::from_millis(500);
        let (now, waits, polls) = (Instant::now(), WAITS.load(Relaxed), STUCK_POLLS.load(Relaxed));
        if let Some((then, waits_then, polls_then)) = self.last {
            // While one thread waits, another may be at work.
            let is_same_wait = waits == waits_then && THREADS_SEEN.load(Relaxed) == 1;
            if is_same_wait && now - then < LOOK_EVERY {
                return self.waited;
            }
            self.since = (is_same_wait && polls != polls_then).then(|| self.since.unwrap_or(then));
            self.waited = self.since.map_or(Duration::ZERO, |since| then - since);
        }
        self.last = Some((now, waits, polls));
        self.waited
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
