//! Checks the node's lease so that the answer stays true, even for a thread that is frozen right after the check.

use super::kernel::nap_ns;
use super::process::{hooks, lease_end_ns, owns_memory, page, warn};
use crate::page::now_ns;
use rustix::time::ClockId;
use std::cell::Cell;

struct ThisThread {
    scopes: Cell<u32>,
    /// When its timer first fires, or 0 if that is not armed.
    armed_for_ns: Cell<u64>,
    owns_memory: Cell<bool>,
}

cutline_guest::per_thread!(unsafe fn this_thread() -> &ThisThread = "cutline_lease_scope");

/// A stretch behind a shield in which files may be changed. Scopes nest.
pub(super) struct Scope(());

impl Scope {
    pub(super) fn enter() -> Self {
        this_thread().scopes.update(|count| count + 1);
        Self(())
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        let thread = this_thread();
        thread.scopes.update(|count| count - 1);
        if thread.scopes.get() > 0 {
            return;
        }
        super::gates::leave_all();
        if thread.armed_for_ns.replace(0) != 0 {
            (hooks().disarm_lease_timer)(thread.owns_memory.get());
        }
    }
}

/// Whether the node has a lease. If so, this thread runs only while it has one, until the outermost [`Scope`] ends.
pub(super) fn hold() -> bool {
    let (thread, is_leased) = (this_thread(), page().is_leased());
    if is_leased && thread.scopes.get() > 0 && thread.armed_for_ns.get() == 0 {
        thread.armed_for_ns.set(lease_end_ns().max(1));
        thread.owns_memory.set(owns_memory());
        // If the lease has ended since the check, the timer fires at once.
        let arm = || (hooks().arm_lease_timer)(lease_end_ns, thread.owns_memory.get());
        if !arm() {
            await_timer(arm);
        }
    }
    is_leased
}

/// Nothing is changed without a timer. The user's other processes may give one back, but the program itself may be
/// holding them all, so the wait has an end.
fn await_timer(arm: impl Fn() -> bool) {
    const NAP_NS: u64 = 10_000_000;
    const NAPS: u32 = 6000;
    const WHY: &str =
        "cannot change a file safely without a timer, and you have none left; raise `ulimit -i`";
    warn(Some(format!("waits, because it {WHY}")));
    for _ in 0..NAPS {
        nap_ns(NAP_NS);
        if arm() {
            return warn(None);
        }
    }
    (hooks().doubt)(WHY);
}

/// Whether the timer's signal may have interrupted a call.
pub(super) fn has_timer_fired() -> bool {
    (1..=now_ns(ClockId::Boottime)).contains(&this_thread().armed_for_ns.get())
}
