//! Which threads have polled in vain since anything last happened in this rank. The checkpointer finds deadlocks by it.

use cutline_guest::detour::syscall;
use cutline_guest::per_thread;
use std::cell::Cell;
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI32, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};

/// The name of a blocking call, as a pointer that fits an atomic.
pub(crate) type CallName = &'static &'static str;

/// An MPI polls until it finds nothing, so the first few say nothing of a wait.
const POLLS_MIN: u32 = 3;

/// Threads beyond these share one. The thread that is hidden then counts as being at work.
static SLOTS: [Slot; 64] = [const { Slot::new() }; 64];
static SLOTS_TAKEN: AtomicUsize = AtomicUsize::new(0);
/// Thread ids change at each.
static RESTORES: AtomicU32 = AtomicU32::new(0);

#[repr(align(64))]
struct Slot {
    /// The channels' activity count in the upper half, and the polls since it got there in the lower.
    polls: AtomicU64,
    thread_id: AtomicI32,
    call: AtomicPtr<&'static str>,
}

impl Slot {
    const fn new() -> Self {
        Self { polls: AtomicU64::new(0), thread_id: AtomicI32::new(0), call: AtomicPtr::new(ptr::null_mut()) }
    }
}

struct Thread {
    activity: Cell<u32>,
    polls: Cell<u32>,
    slot: Cell<Option<&'static Slot>>,
    /// 0 until it is known, and the count of restores for which it holds.
    id: Cell<(i32, u32)>,
}

// SAFETY: all zeros are a valid `Thread`, and no reference to one leaves the function that took it.
per_thread!(unsafe fn this_thread() -> &Thread = "cutline_mpi_vain_polls");

/// A thread that has found nothing since the rank's last activity.
#[derive(Clone, Copy, Debug)]
pub struct Poller {
    /// The kernel's.
    pub thread_id: i32,
    /// It stays large once it is, but otherwise only its changes mean anything.
    pub polls: u32,
    /// The blocking call that it is still in, if any.
    pub call: Option<&'static str>,
}

/// `activity` is the present [`cutline_channel::activity`].
pub fn pollers(activity: u32) -> Vec<Poller> {
    let read = |slot: &Slot| {
        let both = slot.polls.load(Acquire);
        ((both >> 32) as u32 == activity && both as u32 >= POLLS_MIN).then(|| Poller {
            thread_id: slot.thread_id.load(Relaxed),
            polls: both as u32,
            // SAFETY: it is null or a `CallName`.
            call: unsafe { slot.call.load(Relaxed).as_ref() }.copied(),
        })
    };
    SLOTS.iter().take(SLOTS_TAKEN.load(Relaxed)).filter_map(read).collect()
}

pub fn forget_thread_ids() {
    RESTORES.fetch_add(1, Relaxed);
}

/// Runs a blocking call that is not the MPI's. `call` says after each poll whether that has found anything.
#[inline]
pub fn count_polls_of<T>(name: &'static &'static str, call: impl FnOnce(&dyn Fn(bool)) -> T) -> T {
    reset();
    let result = call(&|has_found| if has_found { reset() } else { count(Some(name)) });
    reset();
    result
}

/// This thread enters a blocking call, or leaves one.
#[inline]
pub(crate) fn reset() {
    let thread = this_thread();
    if thread.polls.replace(0) >= POLLS_MIN
        && let Some(slot) = thread.slot.get()
    {
        slot.polls.store(0, Release);
    }
}

#[inline]
pub(crate) fn count(call: Option<CallName>) {
    let (thread, activity) = (this_thread(), cutline_channel::activity());
    let is_same_wait = thread.activity.replace(activity) == activity;
    let polls = if is_same_wait { thread.polls.get().checked_add(1).unwrap_or(1 << 31) } else { 0 };
    thread.polls.set(polls);
    if polls >= POLLS_MIN {
        let slot =
            thread.slot.get().unwrap_or_else(|| &SLOTS[SLOTS_TAKEN.fetch_add(1, Relaxed) % SLOTS.len()]);
        thread.slot.set(Some(slot));
        slot.thread_id.store(own_id(), Relaxed);
        slot.call.store(call.map_or(ptr::null_mut(), |name| ptr::from_ref(name).cast_mut()), Relaxed);
        slot.polls.store(u64::from(activity) << 32 | u64::from(polls), Release);
    }
}

fn own_id() -> i32 {
    let (known, restores) = (&this_thread().id, RESTORES.load(Relaxed));
    if !matches!(known.get(), (1.., of) if of == restores) {
        // SAFETY: the call takes no argument and changes nothing.
        known.set((unsafe { syscall(libc::SYS_gettid, []) } as i32, restores));
    }
    known.get().0
}
