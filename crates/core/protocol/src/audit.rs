//! Checks that sent = received + recorded on every channel of the group, in constant space.
//!
//! Both ends of a channel hash (sender, receiver, bytes). Adding up hashes, where adding up the counts
//! themselves would not, keeps a loss on one channel from hiding a duplicate on another.

use crate::Rank;
use serde::{Deserialize, Serialize};
use std::iter::Sum;

/// What some set of ranks sent before their cuts, and what they received before their senders' markers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    sent: u128,
    received: u128,
}

impl Tally {
    pub fn sent(from: Rank, to: Rank, bytes: u64) -> Self {
        Self { sent: fingerprint(from, to, bytes), received: 0 }
    }

    pub fn received(from: Rank, to: Rank, bytes: u64) -> Self {
        Self { sent: 0, received: fingerprint(from, to, bytes) }
    }

    /// Meaningful once every rank is counted in. An imbalance means "not yet": a channel may still be on
    /// its way to a receiver that has never heard of it.
    pub fn balances(self) -> bool {
        self.sent == self.received
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |total, tally| Self {
            sent: total.sent.wrapping_add(tally.sent),
            received: total.received.wrapping_add(tally.received),
        })
    }
}

fn fingerprint(from: Rank, to: Rank, bytes: u64) -> u128 {
    // An unused channel may be known to one end only.
    if bytes == 0 {
        return 0;
    }
    let channel = u128::from(from.0) << 96 | u128::from(to.0) << 64 | u128::from(bytes);
    xxhash_rust::xxh3::xxh3_128(&channel.to_le_bytes())
}
