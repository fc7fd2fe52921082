//! The node's clock. It runs on through a suspend, so that a lease cannot be slept through.

use cutline_protocol::Time;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, SystemTime};

pub(crate) fn now() -> Time {
    let reading = clock_gettime(ClockId::Boottime);
    Time(Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32))
}

/// The rest between two looks that come once in a `period`, on all machines at once. Nodes in a crowd keep out of step.
pub(crate) fn until_look(period: Duration) -> Duration {
    if crate::crowd::is_crowded() { period } else { cutline_guest::background::until_look(period) }
}

/// The Unix time at which [`now`] read zero.
pub(crate) fn unix_origin() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(now().0)
}
