//! When to tell the user that the job is quiet because it is redoing work whose output has been printed.

use std::time::{Duration, Instant};

const FIRST_AFTER: Duration = Duration::from_secs(1);
const GAP_MAX: Duration = Duration::from_secs(60);

/// The gaps between notices double, up to a minute.
pub(super) struct RedoNotice {
    quiet_since: Instant,
    gap: Duration,
    lines_left: usize,
}

impl RedoNotice {
    pub(super) fn new(now: Instant) -> Self {
        Self { quiet_since: now, gap: FIRST_AFTER, lines_left: 0 }
    }

    pub(super) fn handle_output(&mut self, now: Instant) {
        self.quiet_since = now;
    }

    /// Returns the number of lines to announce, if a notice is due.
    pub(super) fn poll(&mut self, now: Instant, count_lines_left: impl FnOnce() -> usize) -> Option<usize> {
        if now - self.quiet_since < self.gap {
            return None;
        }
        let before = std::mem::replace(&mut self.lines_left, count_lines_left());
        // The lost work may have printed lines that never come again, such as a backtrace.
        let is_stale = self.gap == GAP_MAX && before == self.lines_left;
        (self.quiet_since, self.gap) = (now, GAP_MAX.min(self.gap * 2));
        Some(self.lines_left).filter(|&lines| lines > 0 && !is_stale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_never_come_again_are_not_announced_for_ever() {
        let start = Instant::now();
        let mut notice = RedoNotice::new(start);
        let is_due = |&second: &u64| notice.poll(start + Duration::from_secs(second), || 5).is_some();
        assert_eq!(Vec::from_iter((0..1000).filter(is_due)), [1, 3, 7, 15, 31, 63]);
    }
}
