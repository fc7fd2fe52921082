//! How long writes wait for the disk, as far as looks at them can tell.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A disk that has had no write for so long has no queue.
const MEMORY: Duration = Duration::from_millis(128);

/// A write counts with its age at the last look that did not find it ended. So rare looks never make a disk seem slow.
pub(crate) struct Latency {
    /// When each write that is under way began, by its number.
    began: BTreeMap<u64, Instant>,
    looked_at: Option<Instant>,
    /// In which the past fades, and when a write last added to it.
    mean: Option<(Duration, Instant)>,
}

impl Latency {
    pub(crate) const fn new() -> Self {
        Self { began: BTreeMap::new(), looked_at: None, mean: None }
    }

    pub(crate) fn begin(&mut self, number: u64, now: Instant) {
        self.mean = self.mean.filter(|_| !self.at_least(now).is_zero());
        self.began.insert(number, now);
    }

    pub(crate) fn look(&mut self, ended: impl Iterator<Item = u64>, now: Instant) {
        let before = self.looked_at.replace(now);
        for began in ended.filter_map(|number| self.began.remove(&number)) {
            let age = before.map_or(Duration::ZERO, |before| before.saturating_duration_since(began));
            self.mean = Some(((self.mean.map_or(Duration::ZERO, |it| it.0) * 7 + age) / 8, now));
        }
    }

    pub(crate) fn forget(&mut self, number: u64) {
        self.began.remove(&number);
    }

    pub(crate) fn at_least(&self, now: Instant) -> Duration {
        self.mean
            .filter(|(_, at)| !self.began.is_empty() || now - *at < MEMORY)
            .map_or(Duration::ZERO, |it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_that_was_seen_waiting_makes_a_disk_slow_and_not_for_ever() {
        const GAP: Duration = Duration::from_millis(100);
        for looks in [1, 4] {
            let (mut latency, mut now) = (Latency::new(), Instant::now());
            for number in 0..60 {
                latency.begin(number, now);
                for look in 1..=looks {
                    now += GAP;
                    latency.look((look == looks).then_some(number).into_iter(), now);
                }
            }
            assert!(latency.at_least(now).abs_diff(GAP * (looks - 1)) < GAP / 100);
            latency.begin(60, now + MEMORY);
            assert_eq!(latency.at_least(now + MEMORY), Duration::ZERO);
        }
    }
}
