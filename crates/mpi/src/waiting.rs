//! Decides when a rank that finds nothing to do may go to sleep.
//!
//! An MPI polls us in the same way from `MPI_Wait` and from `MPI_Test`, but a program that tests between
//! slices of work must never be put to sleep. So a thread sleeps only when it is known to be inside one
//! blocking call, and that call has polled in vain many times in a row. By then the MPI has also started
//! whatever it had queued above us, such as the next round of a nonblocking collective.

use crate::this_rank;
use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Open MPI runs some of its work on every eighth poll only.
const FRUITLESS_POLLS_MIN: u32 = 64;

/// An MPI holds its lock while it polls, so a sleeper would shut out the other threads that use it.
static THREADS_SEEN: AtomicU32 = AtomicU32::new(0);

struct Thread {
    seen: Cell<bool>,
    /// `None` outside blocking calls.
    fruitless_polls: Cell<Option<u32>>,
}

thread_local! {
    static THREAD: Thread = const { Thread { seen: Cell::new(false), fruitless_polls: Cell::new(None) } };
}

#[inline]
fn with_thread<T>(work: impl FnOnce(&Cell<Option<u32>>) -> T) -> T {
    THREAD.with(|thread| {
        if !thread.seen.replace(true) {
            THREADS_SEEN.fetch_add(1, Relaxed);
        }
        work(&thread.fruitless_polls)
    })
}

/// Runs a call that has nothing better to do than to wait for other ranks.
#[inline]
pub(crate) fn blocking<T>(call: impl FnOnce() -> T) -> T {
    with_thread(|polls| {
        let outer = polls.replace(Some(0));
        let result = call();
        polls.set(outer.and(Some(0)));
        result
    })
}

#[inline]
pub(crate) fn found_something() {
    with_thread(|polls| polls.set(polls.get().and(Some(0))));
}

#[inline]
pub(crate) fn found_nothing() {
    let is_stuck = with_thread(|polls| {
        polls.set(polls.get().map(|count| count.saturating_add(1)));
        polls.get() > Some(FRUITLESS_POLLS_MIN)
    });
    this_rank().endpoint.idle(is_stuck && THREADS_SEEN.load(Relaxed) == 1);
}
