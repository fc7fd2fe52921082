//! How long a silence must last before it is taken for a death. In a large group that depends on the others.
//!
//! Machines die one at a time. When many are late at once, the likelier cause is this coordinator, the network or
//! a node above them in the tree: that is a *turmoil*. And where one machine has stalled and come back, another
//! of a thousand will soon stall for longer.

use crate::crowd::Crowd;
use crate::time::SILENCE;
use crate::{Time, Timeouts};
use std::time::Duration;

/// More that are late at once make a turmoil. Fewer than the children of one node.
const LATE_MAX: usize = 8;
/// How long after a turmoil the last of the late may still come.
const AFTERMATH: Duration = Duration::from_secs(2);
const NEAR_MISS_REMEMBERED: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Patience {
    turmoil_until: Time,
    wary_until: Time,
    crowd: Crowd,
}

impl Patience {
    pub(super) fn is_in_turmoil(self, now: Time) -> bool {
        now < self.turmoil_until
    }

    /// A member has been heard again after so long.
    pub(super) fn handle_return(&mut self, now: Time, silence: Duration) {
        if silence > SILENCE / 2 && !self.crowd.is_empty() && !self.is_in_turmoil(now) {
            self.wary_until = now + NEAR_MISS_REMEMBERED;
        }
    }

    /// Returns how long a member may have been silent, given how many are `late`.
    pub(super) fn review(&mut self, now: Time, crowd: Crowd, late: usize, timeouts: Timeouts) -> Duration {
        self.crowd = crowd;
        if late > LATE_MAX && !crowd.is_empty() {
            self.turmoil_until = now + AFTERMATH;
        }
        if self.is_in_turmoil(now) {
            timeouts.abandonment()
        } else if now < self.wary_until {
            timeouts.failure_after_near_miss()
        } else {
            timeouts.failure()
        }
    }
}
