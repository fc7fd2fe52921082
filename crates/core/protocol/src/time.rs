//! Time as an argument, and the few durations that the group's behaviour hangs on.
//!
//! [`crate::Timeouts`] has those that the user may lengthen, and tests how all of them relate.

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
/// How long a node may be silent, by default. A freeze of 3 s must pass unpunished, and a death be known within 5 s.
pub const SILENCE: Duration = Duration::from_millis(4300);
/// How long ranks may go on changing shared files after their incarnation was last seen in the ledger.
pub const LEASE: Duration = Duration::from_secs(3);
/// How long the ledger must have been answering before silence is blamed on the other side.
pub const STEADY: Duration = Duration::from_millis(1200);
/// Allows for clocks that run up to 5% apart during a lease.
pub(crate) const LEASE_MARGIN: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 20);
/// A node that was not called for this long was frozen or starved, and cannot say who else was silent.
pub(crate) const STALL: Duration = HEARTBEAT.saturating_mul(4);
/// A node that has heard no heartbeat for this long searches for another parent.
pub(crate) const STALE_AFTER: Duration = Duration::from_millis(900);
/// And after this long, it asks the ledger who the coordinator is.
pub(crate) const LOOK_AFTER: Duration = Duration::from_secs(1);
/// How recently a node must have been heard not to be late, and for its copies to count towards a commit.
pub(crate) const FRESH: Duration = HEARTBEAT.saturating_mul(6);
/// How long children stay with a parent that has no new heartbeat: time for an election, and for the first level to
/// find its winner.
pub(crate) const LOYALTY: Duration = Duration::from_secs(8);
/// How often the coordinator reads the ledger, to renew the lease.
pub(crate) const READ_EVERY: Duration = Duration::from_millis(300);
/// A write with no answer after this long is treated as timed out, so that the lease does not lapse behind it.
pub(crate) const WRITE_PATIENCE: Duration = Duration::from_secs(1);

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
