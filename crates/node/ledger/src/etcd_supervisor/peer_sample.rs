//! The few nodes that an etcd supervisor keeps calling, drawn at random and changed slowly.
//!
//! A first call to a machine is dear: a handshake, and on many networks a route that has to be set up. In a small
//! group that does not matter, and the circle changes every second. A thousand nodes must not all do that.

use super::cluster_view::Group;
use super::knowledge::Knowledge;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Enough for a rumour to reach everybody.
const CONFIDANTS: usize = 3;
const CANDIDATES: usize = 16;
const TERM_MIN: Duration = Duration::from_secs(1);
const TERM_EACH: Duration = Duration::from_millis(20);

pub(super) struct PeerSample {
    /// Those with whom rumours are traded, the oldest first.
    pub confidants: VecDeque<String>,
    /// Those among whom a member looks for a recruit.
    pub candidates: Vec<String>,
    term: Duration,
    renew_at: Instant,
}

impl PeerSample {
    pub(super) fn new(group: Group, now: Instant) -> Self {
        let spread = TERM_EACH * group.crowd();
        Self {
            confidants: VecDeque::new(),
            candidates: Vec::new(),
            term: spread.max(TERM_MIN),
            renew_at: now + spread.mul_f64(fastrand::f64()),
        }
    }

    pub(super) fn renew(&mut self, knowledge: &Knowledge, now: Instant) {
        let is_due = now >= self.renew_at;
        if is_due {
            self.renew_at = now + self.term;
            self.confidants.extend(knowledge.sample_addresses(1));
            self.confidants.drain(..self.confidants.len().saturating_sub(CONFIDANTS));
        }
        if is_due || self.candidates.len() < CANDIDATES {
            self.candidates = knowledge.sample_addresses(CANDIDATES);
        }
    }
}
