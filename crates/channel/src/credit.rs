//! How much a peer may send before anybody has asked for it.
//!
//! Credit comes back when a message is matched, so a slow receiver holds one window for each peer. But
//! programs do send a flood and only then the message that the receiver is waiting for. So a receiver that
//! keeps waiting while a starved sender's messages lie untouched stretches the credit, ever more reluctantly.

use crate::frame::Label;
use std::time::{Duration, Instant};

pub(crate) const WINDOW_BYTES: u64 = 512 << 10;

/// Roughly what it takes to remember a message that nobody has asked for.
const BOOKKEEPING_BYTES: u64 = 192;

/// A program that stays away for longer than this was computing, not waiting.
const WAITING_GAP_MAX: Duration = Duration::from_millis(50);

pub(crate) fn cost(label: Label) -> u64 {
    BOOKKEEPING_BYTES + if label.is_eager() { label.len as u64 } else { 0 }
}

/// The receiver's account of one sender. All three counts are totals since the job began.
pub(crate) struct Account {
    arrived: u64,
    matched: u64,
    limit: u64,
    stall: Option<Stall>,
}

/// How long the program has waited since it found the sender starved, and what it had matched by then.
#[derive(Clone, Copy)]
struct Stall {
    waited: Duration,
    looked: Instant,
    matched: u64,
    matched_by_rank: u64,
}

/// Sums over all the accounts of a rank.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    arrived: u64,
    matched: u64,
}

impl Account {
    pub(crate) fn new() -> Self {
        Self { arrived: 0, matched: 0, limit: WINDOW_BYTES, stall: None }
    }

    pub(crate) fn is_starved(&self) -> bool {
        self.arrived >= self.limit
    }

    pub(crate) fn handle_arrived(&mut self, label: Label, totals: &mut Totals) {
        self.arrived += cost(label);
        totals.arrived += cost(label);
    }

    /// Returns a new limit when it has moved far enough to be worth a frame.
    pub(crate) fn handle_matched(&mut self, label: Label, totals: &mut Totals) -> Option<u64> {
        self.matched += cost(label);
        totals.matched += cost(label);
        let due = self.matched + WINDOW_BYTES;
        (due >= self.limit + WINDOW_BYTES / 4).then(|| self.raise(due))
    }

    /// The program is waiting for something, and this sender is starved. Returns a new limit if it is time.
    pub(crate) fn handle_waiting(&mut self, now: Instant, totals: Totals) -> Option<u64> {
        let fresh = Stall {
            waited: Duration::ZERO,
            looked: now,
            matched: self.matched,
            matched_by_rank: totals.matched,
        };
        let mut stall = self.stall.filter(|stall| stall.matched == self.matched).unwrap_or(fresh);
        stall.waited += now.duration_since(std::mem::replace(&mut stall.looked, now)).min(WAITING_GAP_MAX);
        self.stall = Some(stall);
        // A rank that is getting on with other peers is less likely to be stuck.
        let doubt = if stall.matched_by_rank == totals.matched { 1 } else { 16 };
        let held_bytes = self.arrived - self.matched;
        (stall.waited >= patience(totals.arrived - totals.matched) * doubt)
            .then(|| self.raise(self.arrived + held_bytes.max(WINDOW_BYTES)))
    }

    fn raise(&mut self, limit: u64) -> u64 {
        (self.limit, self.stall) = (limit, None);
        limit
    }
}

/// A millisecond for each MiB held, and from 16 MiB on the square of that: memory then grows only with
/// the root of the longest wait.
fn patience(held_bytes: u64) -> Duration {
    Duration::from_micros((held_bytes >> 10).saturating_mul((held_bytes >> 24).max(1)))
}
