//! How fast a machine finds itself. The coordinator holds these against its peers'.

use crate::Rank;
use serde::{Deserialize, Serialize};

/// A part is `None` until it has been measured, and where it cannot be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rates {
    pub processor: Option<Rate>,
    pub disk: Option<Rate>,
    /// To the best of several peers, so that one slow peer does not show here.
    pub link: Option<Rate>,
    /// Of the rank that waits least for others.
    pub load: Option<Load>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    /// Nodes on one computer may share the hardware, and then have the same number here.
    pub device: u64,
    /// Bytes, or steps of a fixed calculation.
    pub per_second: u64,
    /// The device had more work than it could do, so this is its limit. Otherwise it can do at least this.
    pub is_saturated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub rank: Rank,
    /// The share of its time in which it did not wait for a message.
    pub busy_percent: u8,
}

/// Smaller changes of a share are not passed on.
pub const PERCENT_STEP: u8 = 5;

impl Rates {
    /// Whether the two would be judged alike. A status travels whole when any of it changes, so noise must not change it.
    pub(crate) fn resemble(&self, other: &Self) -> bool {
        let rates = |ours: Option<Rate>, theirs: Option<Rate>, tolerance: f64| match ours.zip(theirs) {
            Some((a, b)) => {
                (a.device, a.is_saturated) == (b.device, b.is_saturated)
                    && a.per_second.max(b.per_second) as f64
                        <= a.per_second.min(b.per_second) as f64 * tolerance
            }
            None => ours == theirs,
        };
        let loads = match self.load.zip(other.load) {
            Some((a, b)) => a.busy_percent.abs_diff(b.busy_percent) < PERCENT_STEP,
            None => self.load == other.load,
        };
        loads
            && rates(self.processor, other.processor, 1.15)
            && rates(self.disk, other.disk, 2.0)
            && rates(self.link, other.link, 2.0)
    }
}
