//! Who else wants this core, judging by how long our latest yields took.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::time::Duration;

/// A yield that takes longer than this has let somebody else run.
const LONELY_YIELD: Duration = Duration::from_micros(3);
/// One that takes longer than this has cost us somebody's whole time slice.
const COSTLY_YIELD: Duration = Duration::from_millis(2);
/// Of the last eight.
const COSTLY_YIELDS_MAX: u32 = 2;
/// After so many waits we try again whether the hogs have gone.
const WAITS_AMONG_HOGS: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Company {
    /// Spinning is free, and fastest.
    Nobody,
    /// They give the core back soon, so yielding is the cheapest way to take turns.
    Waiters,
    /// They keep the core once they have it, but a sleeper that is woken usually goes ahead of them.
    Hogs,
}

/// These are only hints, so threads may overwrite each other's.
#[derive(Default)]
pub(crate) struct Crowd {
    /// A bit for each of the last eight yields.
    shared: AtomicU8,
    costly: AtomicU8,
    waits_among_hogs: AtomicU32,
}

impl Crowd {
    #[inline]
    pub(crate) fn company(&self) -> Company {
        match (self.waits_among_hogs.load(Relaxed), self.shared.load(Relaxed) & 0b1111) {
            (1.., _) => Company::Hogs,
            (0, 1..) => Company::Waiters,
            (0, 0) => Company::Nobody,
        }
    }

    pub(crate) fn handle_yield(&self, taken: Duration) {
        let shift_in =
            |bits: &AtomicU8, bit: bool| bits.store(bits.load(Relaxed) << 1 | u8::from(bit), Relaxed);
        shift_in(&self.shared, taken > LONELY_YIELD);
        shift_in(&self.costly, taken > COSTLY_YIELD);
        if taken > COSTLY_YIELD && self.costly.load(Relaxed).count_ones() > COSTLY_YIELDS_MAX {
            self.waits_among_hogs.store(WAITS_AMONG_HOGS, Relaxed);
        } else {
            self.handle_wait();
        }
    }

    pub(crate) fn handle_wait(&self) {
        self.waits_among_hogs.store(self.waits_among_hogs.load(Relaxed).saturating_sub(1), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_yield_is_not_a_hog_and_hogs_are_forgotten() {
        let crowd = Crowd::default();
        let after = |yields, micros| {
            (0..yields).for_each(|_| crowd.handle_yield(Duration::from_micros(micros)));
            crowd.company()
        };
        assert_eq!(after(1, 4000), Company::Waiters);
        assert_eq!(after(8, 1), Company::Nobody);
        assert_eq!(after(3, 4000), Company::Hogs);
        assert_eq!(after(WAITS_AMONG_HOGS, 50), Company::Waiters);
    }
}
