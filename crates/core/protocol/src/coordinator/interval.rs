//! `--interval auto`. Goodput is best at the square root of 2 x cost x time between failures: Young's rule.
//! A cap on disk writes may lengthen that, but never beyond the promise of a commit every ten minutes.

use crate::goodput::Terms;
use crate::{History, SnapshotStats};
use std::time::Duration;

const DAY_S: f64 = 86_400.0;
/// The failure rate assumed until the job's own failures say otherwise.
const PRIOR_BETWEEN_FAILURES_S: f64 = 6.0 * 3600.0;
const COMMITS_WEIGHED: usize = 7;

pub(super) struct Auto<'a> {
    pub(super) history: &'a History,
    pub(super) ranks: u32,
    pub(super) now_unix_ms: u64,
    pub(super) daily_write_bytes: Option<u64>,
}

impl Auto<'_> {
    pub(super) fn interval(&self) -> Duration {
        Duration::from_secs_f64(self.interval_s())
    }

    /// Tells of a cap that cannot be kept. The first commit proves nothing, since it has to write everything.
    pub(super) fn conflict(&self) -> Option<String> {
        (self.daily_write_bytes.is_some() && self.history.commits > 1 && self.sparing_s() > self.interval_s()).then(|| {
            format!(
                "--max-daily-writes cannot be kept: this job needs a commit every {:.0} s, and so a machine \
                 writes {:.1} GB a day. To write less, at more risk, set a longer --interval instead",
                self.interval_s(),
                self.written_bytes() * DAY_S / self.interval_s() / 1e9
            )
        })
    }

    fn interval_s(&self) -> f64 {
        let terms =
            Terms { cost: self.cost_s(), between_failures: self.between_failures_s(), ..Terms::default() };
        // A job that waited for longer would seldom live to commit.
        let sparing = self.sparing_s().min(self.between_failures_s() / 2.0);
        terms.auto_interval(sparing)
    }

    /// The median, since a program's own changes of pace can pass for a cost.
    fn cost_s(&self) -> f64 {
        let cost = |figures: SnapshotStats| figures.cost_ms(self.ranks) / 1e3;
        let commits = self.history.attempts.iter().rev().filter_map(|attempt| attempt.outcome.as_ref().ok());
        let mut costs: Vec<f64> = commits.take(COMMITS_WEIGHED).copied().map(cost).collect();
        costs.sort_by(f64::total_cmp);
        costs.get(costs.len() / 2).copied().unwrap_or_default()
    }

    /// Time in a batch queue, or waiting for machines, says nothing about how often they fail.
    fn between_failures_s(&self) -> f64 {
        let History { founded_unix_ms, down_ms, restores, .. } = *self.history;
        let running_s = self.now_unix_ms.saturating_sub(founded_unix_ms).saturating_sub(down_ms) as f64 / 1e3;
        // The prior counts as one failure, and is dropped as soon as the job has seen two of its own.
        match restores {
            0..2 => (running_s + PRIOR_BETWEEN_FAILURES_S) / (restores + 1) as f64,
            _ => running_s / restores as f64,
        }
    }

    /// How long the cap takes to allow what the last commit wrote. Waiting so after each keeps the sum to it.
    fn sparing_s(&self) -> f64 {
        self.daily_write_bytes.map_or(0.0, |cap| self.written_bytes() * DAY_S / cap.max(1) as f64)
    }

    fn written_bytes(&self) -> f64 {
        self.history.newest_commit().map_or(0.0, |(_, figures)| figures.toll.written_bytes_max as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Attempt, Epoch, SnapshotCost};

    const RANKS: u32 = 8;
    const GB: u64 = 1_000_000_000;
    const HOUR_MS: u64 = 3_600_000;

    /// Ranks of 2 GB that each lost so many ms to a commit, on machines that wrote 32 GB for it.
    fn history(losses_ms: &[Option<i64>]) -> History {
        let mut history = History::new(0);
        for lost_ms in losses_ms {
            let (lost_ms, ranks_timed) = lost_ms.map_or((0, 0), |ms| (ms * i64::from(RANKS), RANKS));
            let toll = SnapshotCost { lost_ms, ranks_timed, written_bytes_max: 32 * GB };
            let outcome = Ok(SnapshotStats { state_bytes: 16 * GB, toll, ..SnapshotStats::default() });
            history.add(
                1,
                Attempt {
                    snapshot: Epoch(1),
                    started_unix_ms: 0,
                    duration_ms: 0,
                    outcome,
                    slowest_node: None,
                },
            );
        }
        history
    }

    fn auto(hours: u64, daily_write_bytes: Option<u64>, history: &History) -> Auto<'_> {
        Auto { history, ranks: RANKS, now_unix_ms: hours * HOUR_MS, daily_write_bytes }
    }

    fn seconds(hours: u64, cap: Option<u64>, history: &History) -> u64 {
        auto(hours, cap, history).interval().as_secs()
    }

    #[test]
    fn four_times_the_measured_cost_doubles_the_interval() {
        assert_eq!([500, 2000].map(|ms| seconds(0, None, &history(&[Some(ms)]))), [146, 293]);
    }

    #[test]
    fn one_wild_reading_changes_nothing() {
        for wild in [-9000, 90_000] {
            assert_eq!(seconds(0, None, &history(&[Some(500), Some(500), Some(wild)])), 146);
        }
    }

    #[test]
    fn a_commit_never_reports_less_than_its_pause() {
        let figures = history(&[Some(-9000)]).newest_commit().unwrap().1;
        assert_eq!(SnapshotStats { pause_us_max: 7000, ..figures }.cost_ms(RANKS), 7.0);
    }

    #[test]
    fn ranks_that_cannot_be_timed_are_judged_by_their_size() {
        assert_eq!(seconds(0, None, &history(&[None])), 245);
    }

    #[test]
    fn it_follows_the_failures_seen_while_running_and_not_while_queued() {
        let stormy = History { restores: 10, ..history(&[Some(500)]) };
        assert_eq!(seconds(6, None, &stormy), 46);
        assert_eq!(seconds(54, None, &History { down_ms: 48 * HOUR_MS, ..stormy }), 46);
    }

    #[test]
    fn a_cap_on_writes_lengthens_the_interval_and_never_shortens_it() {
        let history = history(&[Some(500), Some(500)]);
        assert_eq!([8000, 80_000].map(|cap| seconds(0, Some(cap * GB), &history)), [345, 146]);
        assert_eq!(auto(0, Some(8000 * GB), &history).conflict(), None);
    }

    #[test]
    fn p8_outranks_the_cap_and_the_user_is_told_what_it_takes() {
        let history = history(&[Some(500), Some(500)]);
        assert_eq!(seconds(0, Some(1000 * GB), &history), 540);
        assert!(auto(0, Some(1000 * GB), &history).conflict().unwrap().contains("5120.0 GB a day"));
    }

    #[test]
    fn the_cap_does_not_keep_a_job_from_committing_between_its_failures() {
        let stormy = History { restores: 12, ..history(&[Some(500), Some(500)]) };
        assert_eq!(seconds(1, Some(8000 * GB), &stormy), 150);
        assert!(auto(1, Some(8000 * GB), &stormy).conflict().is_some());
    }
}
