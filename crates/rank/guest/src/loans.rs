//! Takes back the stacks that were lent to handlers which have jumped away.
//!
//! That the thread is seen elsewhere proves nothing, since the handler may have switched to another coroutine. But the
//! call that it has interrupted has its return address at one place on the program's stack, its *origin*. Once another
//! call has been made from that very place, the first can never return.

use crate::stack::give_back;
use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::SeqCst};

/// Coroutines that take turns on one stack, by copying it, do return to such a place. So this many loans are left alone.
const SPARED: isize = 1024;

/// An origin with the start of the lent stack, or zeros. Only the thread that runs at an origin changes its slot.
static LOANS: [(AtomicUsize, AtomicUsize); 256] = [const { (AtomicUsize::new(0), AtomicUsize::new(0)) }; _];
/// The loans that have lost their slots and have not been taken back.
static SUPERSEDED: AtomicIsize = AtomicIsize::new(0);

fn slot_of(origin: usize) -> Option<&'static (AtomicUsize, AtomicUsize)> {
    LOANS.iter().find(|it| it.0.load(SeqCst) == origin)
}

/// The stack at `start` is left to a handler. False if that has not been noted, and [`end`] must not follow.
pub(crate) fn begin(origin: usize, start: usize) -> bool {
    let claim = || {
        LOANS
            .iter()
            .find(|it| it.0.load(SeqCst) == 0 && it.0.compare_exchange(0, origin, SeqCst, SeqCst).is_ok())
    };
    let Some(slot) = (origin != 0).then(|| slot_of(origin).or_else(claim)).flatten() else { return false };
    match slot.1.swap(start, SeqCst) {
        0 => {}
        abandoned if SUPERSEDED.load(SeqCst) >= SPARED => give_back(abandoned),
        _ => _ = SUPERSEDED.fetch_add(1, SeqCst),
    }
    true
}

/// The handler has returned.
pub(crate) fn end(origin: usize, start: usize) {
    match slot_of(origin).filter(|it| it.1.compare_exchange(start, 0, SeqCst, SeqCst).is_ok()) {
        Some(slot) => slot.0.store(0, SeqCst),
        None => _ = SUPERSEDED.fetch_sub(1, SeqCst),
    }
}
