//! Holds one thread back at the end of its lease, between [`arm`] and [`disarm`].
//!
//! A thread that has checked its lease may be frozen before it makes its call. The kernel delivers this timer's signal
//! before the thread runs another instruction, and the handler waits for a new lease. Unlike the [`lease_stop`], this needs
//! no thread to put the timer off, and never fires in the program's own code.

use super::lease_stop::{self, Timer};
use super::park;
use crate::continuity::handlers::bit;
use crate::kernel::change_signal_mask;
use crate::process::actions::Action;
use cutline_guest::PARK_SIGNAL;
use rustix::thread::gettid;
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst, compiler_fence};

static DEADLINE_NS: OnceLock<fn() -> u64> = OnceLock::new();
/// Changes whenever the process loses its timers, by a fork or a restore.
static GENERATION: AtomicU64 = AtomicU64::new(1);

struct ThisThread {
    /// The timer that it keeps from one change to the next, and the generation in which that was made.
    kept: Cell<(i32, u64)>,
    is_armed: Cell<bool>,
    armed_id: Cell<i32>,
    was_blocked: Cell<bool>,
    /// What a child in its parent's memory has to put back.
    action_before: Cell<Action>,
}

cutline_guest::per_thread!(unsafe fn this_thread() -> &ThisThread = "cutline_lease_timer");

/// Until [`disarm`], the calling thread does not run after `deadline_ns`, which goes by `CLOCK_BOOTTIME` and is called
/// in signal handlers. Both are called behind one shield. `owns_memory` is false in a child of `vfork`.
///
/// False if the kernel has no timer left for this user.
pub fn arm(deadline_ns: fn() -> u64, owns_memory: bool) -> bool {
    DEADLINE_NS.get_or_init(|| deadline_ns);
    let Some(id) = (if owns_memory { kept_timer() } else { timer_for_one_change() }) else { return false };
    // It is blocked wherever a thread could not be parked, as on a small signal stack. The shield now sees to that.
    let mask = change_signal_mask(libc::SIG_UNBLOCK, bit(PARK_SIGNAL));
    this_thread().was_blocked.set(mask & bit(PARK_SIGNAL) != 0);
    this_thread().armed_id.set(id);
    this_thread().is_armed.set(true);
    compiler_fence(SeqCst);
    Timer::set_by_id(id, deadline_ns());
    true
}

/// Makes the calling thread's timer now, so that it has one whatever the user's other processes take later.
///
/// It also takes the process's first number for a timer. So none of the program's needs that number after a restore,
/// and the checkpointer may have it while it opens the files again.
pub fn reserve() -> bool {
    static RESERVED_IN: AtomicU64 = AtomicU64::new(0);
    let generation = GENERATION.load(SeqCst);
    RESERVED_IN.load(SeqCst) == generation
        || kept_timer().inspect(|_| RESERVED_IN.store(generation, SeqCst)).is_some()
}

pub fn disarm(owns_memory: bool) {
    if !this_thread().is_armed.replace(false) {
        return;
    }
    compiler_fence(SeqCst);
    let id = this_thread().armed_id.get();
    if owns_memory {
        Timer::stop_by_id(id)
    } else {
        drop(Timer(id))
    }
    if this_thread().was_blocked.get() {
        change_signal_mask(libc::SIG_BLOCK, bit(PARK_SIGNAL));
    }
    if !owns_memory {
        let _ = this_thread().action_before.get().set(PARK_SIGNAL);
    }
}

fn kept_timer() -> Option<i32> {
    let generation = GENERATION.load(SeqCst);
    if this_thread().kept.get().1 != generation {
        this_thread().kept.set((lease_stop::add_lease_timer(gettid().as_raw_pid())?, generation));
    }
    Some(this_thread().kept.get().0)
}

/// Such a child shares its parent's variables but not its timers, and `posix_spawn` blocks and ignores the signal in it.
fn timer_for_one_change() -> Option<i32> {
    let (timer, action) = (Timer::create(gettid().as_raw_pid()).ok()?, Action::of(PARK_SIGNAL).ok()?);
    park::install().ok()?;
    this_thread().action_before.set(action);
    Some(std::mem::ManuallyDrop::new(timer).0)
}

pub(super) fn forget_timers() {
    GENERATION.fetch_add(1, SeqCst);
}

/// For the handler of the timers' signal. A call that is merely slow finds its lease renewed, and goes on at once.
pub(super) fn sit_out() {
    if let Some(deadline_ns) = DEADLINE_NS.get().filter(|_| this_thread().is_armed.get()) {
        lease_stop::wait_while_passed(*deadline_ns);
        Timer::set_by_id(this_thread().armed_id.get(), deadline_ns());
    }
}
