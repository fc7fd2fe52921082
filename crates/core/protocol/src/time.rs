//! Time as an argument, and the few durations that the group's behaviour hangs on.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::time::Duration;

/// How often a node must be ticked.
pub const TICK: Duration = Duration::from_millis(50);
/// A longer step of the clock between two calls may be the clock's own, as after a virtual machine's move.
/// No lease is lengthened, and no wait for one shortened, by time that was not seen passing.
pub(crate) const LEAP: Duration = TICK.saturating_mul(2);
/// How often the coordinator's heartbeat goes down the tree, and every status comes up.
pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// How long a node may be silent. A freeze of 3 s must pass unpunished, and a death be known within 5 s.
pub const SILENCE: Duration = Duration::from_millis(4300);
/// By then any coordinator has given a silent node up, and one that hears no heartbeat ends its own ranks.
pub(crate) const ABANDONED_AFTER: Duration = SILENCE.saturating_mul(3);
/// How long ranks may go on changing shared files after their incarnation was last seen in the ledger.
pub const LEASE: Duration = Duration::from_secs(3);
/// How long the ledger must have been answering before silence is blamed on the other side.
pub const STEADY: Duration = Duration::from_millis(1200);

/// How long something hangs before it is named, given how long it may before it has failed.
pub fn hang_notice(timeout: Duration) -> Duration {
    (timeout / 4).clamp(Duration::from_secs(1), Duration::from_secs(10))
}

/// A reading of one machine's monotonic clock. Readings of different machines are never compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub Duration);

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later))
    }
}

impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
