//! Tells the agent of the program's [`gaps`], from a snapshot's start until its commit.

use crate::agent;
use cutline_guest::gaps;
use cutline_protocol::Epoch;
use cutline_protocol::rank::FromRank;
use std::time::{Duration, Instant};

/// The agent passes it on no more often.
const REPORT_EVERY: Duration = Duration::from_millis(100);

/// The open snapshot, what has been reported of it, and when.
#[derive(Default)]
pub(crate) struct PauseReporter(Option<(Epoch, Duration, Instant)>);

impl PauseReporter {
    pub(crate) fn begin(&mut self, epoch: Epoch) {
        gaps::begin();
        self.0 = Some((epoch, Duration::ZERO, Instant::now()));
    }

    /// Call it in every round.
    pub(crate) fn look(&mut self) {
        let Some((epoch, reported, at)) = self.0.as_mut().filter(|it| it.2.elapsed() >= REPORT_EVERY) else {
            return;
        };
        let sum = gaps::sum();
        if sum > *reported {
            (*reported, *at) = (sum, Instant::now());
            agent::tell(&FromRank::Paused(*epoch, sum.as_micros() as u64));
        }
    }

    pub(crate) fn end(&mut self) {
        gaps::end();
        self.0 = None;
    }
}
