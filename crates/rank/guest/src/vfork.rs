//! Whether another process may be running in this memory, as a child does between `vfork` and `exec`.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static HAS_HAPPENED: AtomicBool = AtomicBool::new(false);

/// Comes before such a child is made.
pub fn announce() {
    HAS_HAPPENED.store(true, SeqCst);
}

/// Until then, no code needs to ask the kernel which process it is in.
#[inline]
pub fn has_happened() -> bool {
    HAS_HAPPENED.load(SeqCst)
}
