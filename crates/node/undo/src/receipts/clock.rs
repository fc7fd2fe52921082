//! Relates a machine's clock to its file server's, so that the receipts of several machines can be put in order.
//!
//! The server stamps a file at some moment between two readings of the machine's own clock. That bounds the difference.

use super::log::now_ns;
use crate::identity::Status;
use rustix::fd::BorrowedFd;
use rustix::fs::{Timespec, Timestamps, UTIME_NOW};
use serde::{Deserialize, Serialize};
use std::io;

const SECOND_NS: u64 = 1_000_000_000;
/// A server stamps files by a clock that ticks at least 64 times a second (Windows; Linux has 100 or more).
const TICK_NS: u64 = SECOND_NS / 64;
/// Each of two clocks may be steered by 500 parts in a million.
const DRIFT_DIVISOR: u64 = 1000;
/// By then the drift can be as much as a tick, so the clocks are compared again.
const RENEWAL_NS: u64 = TICK_NS * DRIFT_DIVISOR;

/// The default is for a local disk, where there is only one clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Offset {
    pub machine: u32,
    /// The server's clock is ahead by at least this, and by at most `doubt_ns` more.
    pub least_ns: i64,
    pub doubt_ns: u64,
}

/// The server has given a file `stamp_ns` between the machine's `asked_ns` and `answered_ns`.
#[derive(Clone, Copy)]
pub(crate) struct Comparison {
    machine: u32,
    asked_ns: u64,
    stamp_ns: u64,
    answered_ns: u64,
}

impl Comparison {
    /// For a `file` that has been made or touched since `asked_ns`.
    pub(crate) fn of(file: BorrowedFd, machine: u32, asked_ns: u64) -> io::Result<Self> {
        Ok(Self { machine, asked_ns, stamp_ns: Status::cached(file)?.changed_ns(), answered_ns: now_ns() })
    }

    pub(super) fn renewed(self, file: BorrowedFd) -> io::Result<Self> {
        let (asked_ns, now) = (now_ns(), Timespec { tv_sec: 0, tv_nsec: UTIME_NOW });
        if asked_ns.abs_diff(self.answered_ns) < RENEWAL_NS {
            return Ok(self);
        }
        rustix::fs::futimens(file, &Timestamps { last_access: now, last_modification: now })?;
        Self::of(file, self.machine, asked_ns)
    }

    pub(super) fn offset_at(self, at_ns: u64) -> Offset {
        let drift_ns = at_ns.abs_diff(self.asked_ns) / DRIFT_DIVISOR;
        // Some file systems keep whole seconds.
        let tick_ns = TICK_NS + if self.stamp_ns.is_multiple_of(SECOND_NS) { SECOND_NS } else { 0 };
        Offset {
            machine: self.machine,
            least_ns: self.stamp_ns.wrapping_sub(self.answered_ns + drift_ns) as i64,
            doubt_ns: self.answered_ns.abs_diff(self.asked_ns) + tick_ns + 2 * drift_ns,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bounds_hold_whatever_the_difference_and_the_servers_tick() {
        for ahead_ns in [-90_000_000_000, -3_000_000, 0, 7_654_321_000] {
            for (tick_ns, delay_ns) in [(1, 0), (10_000_000, 5000), (SECOND_NS, 70)] {
                let asked_ns = 1_000_999_123_456_u64;
                let stamp_ns = (asked_ns + delay_ns).strict_add_signed(ahead_ns) / tick_ns * tick_ns;
                let it = Comparison { machine: 1, asked_ns, stamp_ns, answered_ns: asked_ns + 5000 };
                let Offset { least_ns, doubt_ns, .. } = it.offset_at(asked_ns);
                assert!((least_ns..=least_ns + doubt_ns as i64).contains(&ahead_ns));
            }
        }
    }
}
