//! What the last poll of a lane found. It lies outside the lock, so that the poll which only finds the end of the
//! queue need not take that.

use crate::activity;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const NOTHING: u64 = 0;
const SOMETHING: u64 = 1;

/// Only a hint, so threads may overwrite each other's. At worst one poll finds nothing, and the next one does.
#[derive(Default)]
pub(crate) struct LastPoll(AtomicU64);

impl LastPoll {
    #[inline]
    pub(crate) fn has_found(&self) -> bool {
        self.0.load(Relaxed) != NOTHING
    }

    /// It took the last completion, and nothing has happened since.
    #[inline]
    pub(crate) fn has_left_nothing(&self) -> bool {
        self.0.load(Relaxed) == the_last_one_now()
    }

    #[inline]
    pub(crate) fn note_find(&self, is_the_last: bool) {
        self.0.store(if is_the_last { the_last_one_now() } else { SOMETHING }, Relaxed);
    }

    #[inline]
    pub(crate) fn note_miss(&self) {
        self.0.store(NOTHING, Relaxed);
    }
}

#[inline]
fn the_last_one_now() -> u64 {
    1 << 32 | u64::from(activity())
}
