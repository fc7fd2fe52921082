//! Which older snapshots the archive keeps.
//!
//! Age is counted in the work that a snapshot holds. So neither a week in the queue nor a day of redone work thins them.

use crate::{Commit, Epoch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

const HOUR_MS: u64 = 3_600_000;

/// As in restic: the newest `last`, and the newest of each of the last so many hours, days and weeks that have one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub last: u32,
    pub hourly: u32,
    pub daily: u32,
    pub weekly: u32,
    /// Output stays unsettled for at least this long, so that no script can keep the job from going back that far.
    pub settle_after: Duration,
}

impl Retention {
    /// Beside the newest, which every rule counts.
    pub fn older_max(&self) -> u32 {
        let by_rules = [self.last, self.hourly, self.daily, self.weekly].map(|count| count.saturating_sub(1));
        by_rules.into_iter().fold(if self.settle_after.is_zero() { 0 } else { 2 }, u32::saturating_add)
    }

    /// Those to keep of `commits`, which come oldest first, and the one that holds settling back. That is the
    /// beginning, if none is old enough.
    pub(crate) fn select(&self, commits: &[&Commit]) -> (BTreeSet<Epoch>, Option<Epoch>) {
        let mut kept =
            BTreeSet::from_iter(commits.iter().rev().take(self.last.max(1) as usize).map(|it| it.snapshot));
        for (count, hours) in [(self.hourly, 1), (self.daily, 24), (self.weekly, 7 * 24)] {
            let periods =
                commits.chunk_by(|a, b| a.work_ms / (hours * HOUR_MS) == b.work_ms / (hours * HOUR_MS));
            kept.extend(periods.rev().take(count as usize).filter_map(<[_]>::last).map(|it| it.snapshot));
        }
        let Some(newest) = commits.last().filter(|_| !self.settle_after.is_zero()) else {
            return (kept, None);
        };
        let is_old = |it: &&Commit| {
            Duration::from_millis(newest.work_ms.saturating_sub(it.work_ms)) >= self.settle_after
        };
        // The next one stays too, or none would ever grow old enough to take its place.
        let old = commits.iter().rposition(is_old);
        kept.extend(commits[old.unwrap_or(0)..].iter().take(2).map(|it| it.snapshot));
        (kept, Some(old.map_or(Epoch(0), |old| commits[old].snapshot)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Archives a snapshot every ten minutes for three weeks. `check` gets the ages in minutes of the kept and of the held.
    fn three_weeks(retention: Retention, check: impl Fn(u64, Vec<u64>, Option<u64>)) {
        let mut commits = Vec::new();
        for minute in (10..21 * 24 * 60).step_by(10) {
            let (snapshot, work_ms) = (Epoch(minute), minute * 60_000);
            commits.push(Commit {
                snapshot,
                work_ms,
                pieces: Vec::new(),
                figures: Default::default(),
                announced: true,
            });
            let (kept, held) = retention.select(&Vec::from_iter(&commits));
            commits.retain(|it| kept.contains(&it.snapshot));
            assert!(commits.len() as u32 <= retention.older_max() + 1);
            check(minute, kept.iter().map(|it| minute - it.0).collect(), held.map(|it| minute - it.0));
        }
    }

    #[test]
    fn snapshots_grow_sparser_with_age() {
        three_weeks(
            Retention { last: 2, hourly: 3, daily: 4, ..Retention::default() },
            |minute, ages, held| {
                let has_one_in =
                    |range: std::ops::RangeInclusive<u64>| ages.iter().any(|age| range.contains(age));
                let is_spread =
                    [0..=0, 10..=10, 60..=120, 1440..=2880, 2880..=4320].map(has_one_in) == [true; 5];
                assert!(
                    held.is_none() && (minute < 4320 || is_spread && ages[0] <= 4320),
                    "{minute}: {ages:?}"
                );
            },
        );
    }

    #[test]
    fn settling_is_held_back_for_the_time_given_and_at_most_twice_that() {
        let retention =
            Retention { last: 1, settle_after: Duration::from_secs(6 * 3600), ..Retention::default() };
        three_weeks(retention, |minute, ages, held| {
            let held = held.unwrap();
            assert!(if minute <= 360 {
                held == minute
            } else {
                ages.contains(&held) && (360..=720).contains(&held)
            });
        });
    }
}
