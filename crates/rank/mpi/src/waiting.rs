//! Decides when a rank that finds nothing to do may go to sleep.
//!
//! An MPI polls us in the same way from `MPI_Wait` and from `MPI_Test`, but a program that tests between
//! slices of work must never be put to sleep. So a thread sleeps only when it is known to be inside one
//! blocking call, and that call has polled in vain many times in a row. By then the MPI has also started
//! whatever it had queued above us, such as the next round of a nonblocking collective.

use crate::this_rank;
use crate::vain_polls::{self, CallName};
use cutline_channel::Patience;
use cutline_guest::{gaps, per_thread};
use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Open MPI runs some of its work on every eighth poll only.
const FRUITLESS_POLLS_MIN: u32 = 16;

const PATIENT_POLLS: u32 = 2;

/// An MPI holds its lock while it polls, so a sleeper would shut out the other threads that use it.
static THREADS_SEEN: AtomicU32 = AtomicU32::new(0);

struct Thread {
    is_seen: Cell<bool>,
    /// The outermost blocking call that it is in.
    call: Cell<Option<CallName>>,
    fruitless_polls: Cell<u32>,
    /// Its last poll found something, so its next is only how the MPI finds the end of the queue.
    is_emptying_queue: Cell<bool>,
}

// SAFETY: all zeros are a valid `Thread`, and no reference to one leaves the function that took it.
per_thread!(unsafe fn this_thread() -> &Thread = "cutline_mpi_thread");

/// Runs a call that has nothing better to do than to wait for other ranks.
#[inline]
pub(crate) fn blocking<T>(name: CallName, call: impl FnOnce() -> T) -> T {
    let thread = this_thread();
    let outer = thread.call.get();
    thread.call.set(outer.or(Some(name)));
    count_polls(|_| 0);
    vain_polls::reset();
    outer.is_none().then(|| gaps::note_call(true));
    let result = call();
    outer.is_none().then(|| gaps::note_call(false));
    vain_polls::reset();
    thread.call.set(outer);
    result
}

#[inline]
pub(crate) fn found_something() {
    count_polls(|_| 0);
    this_thread().is_emptying_queue.set(true);
}

/// Most answers come within a few microseconds, and are seen sooner by a poll that stays at the rings.
#[inline]
pub(crate) fn patience() -> Patience {
    let thread = this_thread();
    let is_new_wait = thread.call.get().is_some() && thread.fruitless_polls.get() < PATIENT_POLLS;
    if is_new_wait && THREADS_SEEN.load(Relaxed) == 1 { Patience::Brief } else { Patience::None }
}

/// Spins, yields or sleeps. Returns how many polls in a row have now found nothing.
#[inline]
pub(crate) fn found_nothing() -> u32 {
    if this_thread().is_emptying_queue.replace(false) { 0 } else { rest() }
}

#[inline(never)]
fn rest() -> u32 {
    let polls = count_polls(|polls| polls.saturating_add(1));
    let call = this_thread().call.get();
    vain_polls::count(call);
    let is_stuck = call.is_some() && polls > FRUITLESS_POLLS_MIN;
    this_rank().endpoint.idle(is_stuck && THREADS_SEEN.load(Relaxed) == 1);
    polls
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
