//! Lets a wait that our code makes in the kernel's place fail with `EINTR` when the kernel's would.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

crate::per_thread!(unsafe fn this_thread() -> &AtomicU32 = "cutline_interruptions");

/// This thread is about to run one of the program's handlers that lacks `SA_RESTART`.
pub fn note() {
    this_thread().fetch_add(1, SeqCst);
}

/// Changes with each [`note`].
pub fn count() -> u32 {
    this_thread().load(SeqCst)
}
