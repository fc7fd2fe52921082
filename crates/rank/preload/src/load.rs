//! Tells the agent how much of its time the program is at work, which shows who waits for whom.

use crate::{agent, endpoint};
use cutline_protocol::PERCENT_STEP;
use cutline_protocol::rank::FromRank;
use std::time::{Duration, Instant};

/// A little under two of the checkpointer's rests.
const WINDOW: Duration = Duration::from_millis(1900);

#[derive(Default)]
pub(crate) struct LoadObserver {
    /// The start of the window, and how long the program had waited by then.
    began: Option<(Instant, Duration)>,
    reported: Option<u8>,
}

impl LoadObserver {
    /// Call it in every round.
    pub(crate) fn look(&mut self, has_exited: bool) {
        let (now, waited) = (Instant::now(), endpoint().waited());
        let (began, waited_before) = *self.began.get_or_insert((now, waited));
        if now - began < WINDOW {
            return;
        }
        self.began = Some((now, waited));
        let idle = if has_exited { 1.0 } else { (waited - waited_before).div_duration_f64(now - began) };
        let percent = ((1.0 - idle) * 100.0).round() as u8;
        if self.reported.is_none_or(|last| last.abs_diff(percent) >= PERCENT_STEP) {
            self.reported = Some(percent);
            agent::tell(&FromRank::Busy(percent));
        }
    }
}
