//! Stops the program from changing more pages than there is memory to hold twice.
//!
//! It still runs for a moment in each period, while there is room for that. So it goes on evenly behind the writer,
//! which sees where it writes, and frees those pages first.

use crate::cut::FREEZE_PATIENCE;
use cutline_guest::background::sleep;
use cutline_image::{Brake, Breaths, Frozen};
use std::time::{Duration, Instant};

/// A thread changes less than a megabyte in this time.
const BREATH: Duration = Duration::from_micros(500);

pub(crate) struct Hold {
    /// First, so that no timer outlasts the thaw.
    breaths: Breaths,
    frozen: Frozen,
    pub(crate) since: Instant,
}

impl Hold {
    pub(crate) fn new(frozen: Frozen, since: Instant) -> Self {
        Self { breaths: Breaths::default(), frozen, since }
    }

    /// All ranks of a machine do so at the same instants. If a thread will not stop again, the hold is over.
    pub(crate) fn breathe(self) -> Option<Self> {
        let Self { mut breaths, frozen, since } = self;
        sleep(Brake::until_next_period());
        let frozen = breaths.allow(frozen, BREATH, FREEZE_PATIENCE).ok()?;
        Some(Self { breaths, frozen, since })
    }

    pub(crate) fn into_frozen(self) -> Frozen {
        self.frozen
    }
}
