//! Every silence after which a node acts as if another were gone. They all follow from one setting.
//!
//! Leases do not. They are what keeps a wrong suspicion harmless, so they are the same on every node, whatever its
//! command says. Their constants are in [`crate::time`], and the tests here hold all of them against each other.

use crate::time::SILENCE;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeouts {
    /// Added to each of them.
    slack: Duration,
}

impl Timeouts {
    /// A shorter failure timeout would gain nothing, since a restore has to wait for the old leases to end.
    pub const FAILURE_MIN: Duration = SILENCE;
    /// With a longer one, a single death could cost more than the longest automatic interval.
    pub const FAILURE_MAX: Duration = Duration::from_secs(600);

    /// `None` outside those bounds.
    pub fn with_failure(failure: Duration) -> Option<Self> {
        (Self::FAILURE_MIN..=Self::FAILURE_MAX).contains(&failure).then(|| Self { slack: failure - SILENCE })
    }

    /// For a machine so overloaded that nodes starve.
    #[must_use]
    pub fn stretched(self, by: Duration) -> Self {
        Self { slack: self.slack + by }
    }

    /// How much longer than by default they are. Other waits for a node are that much longer too.
    pub fn slack(self) -> Duration {
        self.slack
    }

    /// The coordinator gives a silent node up, and a node stands against a silent coordinator.
    pub fn failure(self) -> Duration {
        SILENCE + self.slack
    }

    /// Likewise in a large group, soon after some node has only just come back in time.
    pub(crate) fn failure_after_near_miss(self) -> Duration {
        SILENCE * 3 / 2 + self.slack
    }

    /// Any election is over by then. A coordinator that has not reached the ledger for so long steps down.
    pub fn election(self) -> Duration {
        SILENCE * 2 + self.slack
    }

    /// Ranks that have called a peer in vain for so long are cut off from it, and it has not merely died.
    pub fn unreachable(self) -> Duration {
        Duration::from_secs(10) + self.slack
    }

    /// By then any coordinator has given a silent node up, and one that hears no heartbeat ends its own ranks.
    pub fn abandonment(self) -> Duration {
        SILENCE * 3 + self.slack
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::*;

    /// The longest freeze that must pass without a rollback.
    const FREEZE: Duration = Duration::from_secs(3);

    macro_rules! less {
        ($($shorter:expr, $longer:expr => $why:literal;)*) => {$(
            assert!($shorter < $longer, "{} < {}, or else {}", stringify!($shorter), stringify!($longer), $why);
        )*};
    }

    #[test]
    fn the_constants_keep_their_order() {
        less! {
            TICK, LEAP => "every tick would pass for a leap of the clock";
            LEAP, STALL => "a stall would not stretch the wait for leases";
            HEARTBEAT + TICK, STALE_AFTER => "a node would search for a parent between two heartbeats";
            STALE_AFTER, LOOK_AFTER => "the ledger would be asked before the tree has tried to mend";
            STALE_AFTER + HEARTBEAT, FRESH => "a node that changes its parent would count as late";
            READ_EVERY * 2, STEADY => "one lost read would break the contact with the ledger";
            READ_EVERY + WRITE_PATIENCE * 2, LEASE => "the lease would lapse behind one slow write";
            LEASE + LEASE_MARGIN, SILENCE => "a restore after a silent death would wait for leases";
            FREEZE + FRESH, SILENCE => "a short freeze would cost a rollback";
            SILENCE + HEARTBEAT + TICK, Duration::from_secs(5) => "a death would not be known within 5 s";
            LOOK_AFTER + STEADY, SILENCE => "an election would wait for its first reads";
            SILENCE + STEADY, LOYALTY => "the whole tree would search before a coordinator is elected";
        }
    }

    #[test]
    fn so_do_the_timeouts_whatever_the_user_and_the_load_make_them() {
        let chosen = [Timeouts::FAILURE_MIN, Duration::from_secs(30), Timeouts::FAILURE_MAX];
        for (failure, load) in chosen.into_iter().flat_map(|it| [(it, 0), (it, 400)]) {
            let it = Timeouts::with_failure(failure).unwrap().stretched(Duration::from_secs(load));
            assert_eq!(it.failure(), failure + Duration::from_secs(load));
            less! {
                it.failure(), it.failure_after_near_miss() => "a near miss would shorten the patience";
                it.failure() + STEADY + WRITE_PATIENCE, it.election() => "a job in an election would pass for deserted";
                it.failure_after_near_miss(), it.unreachable() => "a dead node's peers would be moved instead";
                it.election(), it.abandonment() => "a change of coordinator would end the ranks";
            }
        }
        assert_eq!(Timeouts::with_failure(SILENCE), Some(Timeouts::default()));
        assert_eq!([LEASE, Duration::MAX].map(Timeouts::with_failure), [None; 2]);
    }
}
