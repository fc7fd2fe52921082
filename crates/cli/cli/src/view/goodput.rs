//! Where a job's time has gone, and how its snapshots have fared over its life.

use crate::job::Job;
use crate::units;
use cutline_protocol::{Period, Trends};
use serde::Serialize;
use std::fmt;
use std::time::Duration;

/// The parts add up to the job's age.
#[derive(Serialize)]
pub(super) struct TimeSpent {
    pub(super) work_ms: u64,
    pub(super) snapshots_ms: u64,
    pub(super) redone_ms: u64,
    /// Starting, restoring, and waiting for machines.
    pub(super) down_ms: u64,
    /// With no `cutline run`, as in a queue. The job held no machines then, so this is left out of the goodput.
    pub(super) between_runs_ms: u64,
}

impl TimeSpent {
    pub(super) fn of(job: &Job) -> Self {
        let (history, end_ms) = (&job.record.history, job.end_unix_ms());
        let age_ms = end_ms.saturating_sub(history.founded_unix_ms);
        let outage = history.outages.back().filter(|it| it.ended_unix_ms.is_none());
        let open_ms = outage.map_or(0, |it| end_ms.saturating_sub(it.began_unix_ms));
        // The history tells the wait from the restore only once the ranks run again.
        let is_between_runs = history.last_stop.as_ref().is_some_and(|stop| !stop.is_resumed);
        let between_runs_ms =
            history.between_runs_ms.saturating_add(if is_between_runs { open_ms } else { 0 });
        let idle_ms = match history.precedent().has_run {
            true => history.down_ms.saturating_add(open_ms).saturating_add(history.startup_ms).min(age_ms),
            false => age_ms,
        };
        let redone_ms = history.redone_ms.min(age_ms - idle_ms);
        let cost_ms = Period::sum(history.trends.periods()).cost_ms.max(0) as u64;
        let snapshots_ms = cost_ms.max(history.paused_us / 1000).min(age_ms - idle_ms - redone_ms);
        Self {
            work_ms: age_ms - idle_ms - redone_ms - snapshots_ms,
            snapshots_ms,
            redone_ms,
            down_ms: idle_ms.saturating_sub(between_runs_ms),
            between_runs_ms,
        }
    }

    /// For how long the job has held its machines.
    pub(super) fn held_ms(&self) -> u64 {
        self.work_ms + self.snapshots_ms + self.redone_ms + self.down_ms
    }

    pub(super) fn share(&self, ms: u64) -> f64 {
        ms as f64 / self.held_ms().max(1) as f64
    }
}

impl fmt::Display for TimeSpent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [work, snapshots, redone, down] =
            [self.work_ms, self.snapshots_ms, self.redone_ms, self.down_ms].map(|ms| 100.0 * self.share(ms));
        let held = span(self.held_ms());
        write!(f, "{work:.1}% of {held}; snapshots {snapshots:.1}%, redone {redone:.1}%, down {down:.1}%")?;
        if self.between_runs_ms > 0 { write!(f, "; queued {}", span(self.between_runs_ms)) } else { Ok(()) }
    }
}

pub(super) fn span(ms: u64) -> String {
    units::span(Duration::from_millis(ms))
}

/// The job's trends, up to its end.
pub(super) fn trends(job: &Job) -> Trends {
    let mut trends = job.record.history.trends.clone();
    trends.reach(job.end_unix_ms().saturating_sub(job.record.history.founded_unix_ms));
    trends
}

/// One figure of the commits.
pub(super) struct Measure {
    pub(super) name: &'static str,
    pub(super) title: &'static str,
    value: fn(&Period) -> u64,
    pub(super) show: fn(u64) -> String,
}

pub(super) const MEASURES: [Measure; 4] = [
    Measure { name: "size", title: "Size, largest", value: |it| it.state_bytes_max, show: units::bytes },
    Measure { name: "time", title: "Time to commit, longest", value: |it| it.duration_ms_max, show: span },
    Measure {
        name: "pause",
        title: "Pause, longest",
        value: |it| it.pause_us_max,
        show: |us| format!("{:.1} ms", us as f64 / 1e3),
    },
    Measure {
        name: "cost",
        title: "Computing lost, mean",
        value: |it| it.cost_ms.max(0) as u64 / it.commits,
        show: span,
    },
];

impl Measure {
    /// `None` for a period with no commit.
    pub(super) fn of(&self, period: &Period) -> Option<u64> {
        (period.commits > 0).then(|| (self.value)(period))
    }
}
