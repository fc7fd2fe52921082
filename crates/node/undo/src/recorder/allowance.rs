//! Bounds the time that a process spends on requests that only improve what a file server knows of its writes.

use std::time::Duration;

/// A process waits for the file server for one part in so many of its time.
const SHARE: u32 = 100;
/// That is charged at least so much each time, which spares the server, and so much can be saved up.
const COST_MIN: Duration = Duration::from_secs(1);
const CREDIT: Duration = Duration::from_secs(10);

/// The time of day from which another such request may be made.
#[derive(Default)]
pub(super) struct Allowance(Duration);

pub(super) fn time_of_day() -> Duration {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

impl Allowance {
    pub(super) fn is_left(&self) -> bool {
        time_of_day() >= self.0
    }

    /// Comes after a wait that `began` at that time of day.
    pub(super) fn charge(&mut self, began: Duration) {
        let cost = (time_of_day().saturating_sub(began) * SHARE).max(COST_MIN);
        self.0 = self.0.max(began.saturating_sub(CREDIT)) + cost;
    }
}
