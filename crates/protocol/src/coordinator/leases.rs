//! How long ranks may go on changing shared files, and so when the files may be rewound.
//!
//! A lease covers a whole incarnation, and is handed down the tree without ever growing. No rank, however
//! cut off, can therefore hold one that ends later than the last that a coordinator granted.

use crate::Time;
use crate::time::{LEAP, LEASE, SILENCE};
use std::time::Duration;

/// Allows for clocks that run up to 5% apart.
const MARGIN: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 20);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Leases {
    /// The end of all that were ever granted, and of those of incarnations that have been fenced.
    end_at: Time,
    fenced_end_at: Time,
    watched_at: Time,
}

impl Leases {
    /// On taking office. Whatever a predecessor granted rests on a read of the ledger from before now.
    pub(super) fn inherit(now: Time) -> Self {
        Self { end_at: now + LEASE, fenced_end_at: now + LEASE, watched_at: now }
    }

    /// Only time that was seen passing counts.
    pub(super) fn handle_time(&mut self, now: Time) {
        let before = std::mem::replace(&mut self.watched_at, now);
        if now - before > LEAP {
            let running =
                [&mut self.end_at, &mut self.fenced_end_at].into_iter().filter(|end| **end + MARGIN > before);
            running.for_each(|end| *end = *end + (now - before));
        }
    }

    /// Returns the end of a new lease. It comes no later than the quietest host would be given up, so a
    /// restore after a silent death has nothing left to wait for.
    pub(super) fn grant(&mut self, vouched_at: Time, hosts_heard_at: Option<Time>) -> Time {
        let until = vouched_at + LEASE;
        let until = hosts_heard_at.map_or(until, |heard_at| until.min(heard_at + SILENCE));
        self.end_at = self.end_at.max(until);
        until
    }

    /// The incarnation gets no more.
    pub(super) fn handle_fence(&mut self) {
        self.fenced_end_at = self.end_at;
    }

    pub(super) fn are_outwaited(self, now: Time) -> bool {
        now >= self.fenced_end_at + MARGIN
    }
}
