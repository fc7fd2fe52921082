//! What has happened to a job, for people to read. It lives in the ledger, so it outlives coordinators.

use crate::{EndedJob, Epoch, NodeName, Period, Rank, Trends};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const ENTRIES_KEPT: usize = 100;
/// The upper ends of the classes in which pauses are counted. A last class takes the rest.
pub const PAUSE_CLASSES_MS: [u64; 10] = [2, 5, 10, 20, 30, 50, 75, 100, 200, 500];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    pub founded_unix_ms: u64,
    pub commits: u64,
    pub aborts: u64,
    pub restores: u64,
    /// Over the job's whole life: work that was done again, time without ranks, and longest pauses.
    pub redone_ms: u64,
    pub down_ms: u64,
    pub paused_us: u64,
    /// That part of `down_ms` in which no `cutline run` was there, as when the job waits in a queue.
    pub between_runs_ms: u64,
    /// How many commits had their longest pause in each class.
    pub pauses: [u64; PAUSE_CLASSES_MS.len() + 1],
    /// When the work that is not saved yet began.
    pub unsaved_since_unix_ms: u64,
    /// When the job was last seen to run.
    pub seen_unix_ms: u64,
    /// The newest ones, oldest first.
    pub attempts: VecDeque<Attempt>,
    pub outages: VecDeque<Outage>,
    pub last_stop: Option<Stop>,
    /// From the founding until the first ranks ran.
    pub startup_ms: u64,
    pub trends: Trends,
    /// The last few jobs that ended on these machines, or in this archive, before this one was founded.
    pub earlier_jobs: Vec<EndedJob>,
}

/// What the ledger knows of a job's past, which a machine that has lost its disks does not.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Precedent {
    /// Ranks have surely run. They may have even if not.
    pub has_run: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempt {
    pub snapshot: Epoch,
    pub started_unix_ms: u64,
    pub duration_ms: u64,
    /// The figures of a commit, or the reason for an abort.
    pub outcome: Result<SnapshotStats, String>,
    /// The node whose piece was the last to be durable.
    pub slowest_node: Option<NodeName>,
}

/// From the end of one incarnation until the ranks run again, however many tries that takes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outage {
    pub began_unix_ms: u64,
    pub ended_unix_ms: Option<u64>,
    pub redone_ms: u64,
    pub reason: String,
    /// See [`History::between_runs_ms`].
    pub between_runs_ms: u64,
}

/// Why a `cutline run` ended, other than with the job's success.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stop {
    pub unix_ms: u64,
    pub reason: String,
    /// Ranks have run since.
    pub is_resumed: bool,
}

impl Stop {
    /// The reason of a run that could not give one. Its time is then when it was last seen.
    pub const UNHEARD: &str = "some time after this it was killed or interrupted, or lost its machines";
}

/// What saving cost, for one rank, one block or the whole group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotStats {
    pub pause_us_max: u64,
    pub slowest_rank: Rank,
    /// The first cut and the last, each by its own machine's clock.
    pub cuts_unix_us: Option<(u64, u64)>,
    pub state_bytes: u64,
    pub channel_bytes: u64,
    pub toll: SnapshotCost,
}

/// The cost assumed, for each byte of a rank, where none could be measured.
const PRIOR_COST_S_PER_BYTE: f64 = 0.7e-9;

/// What a snapshot took from the ranks and the disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotCost {
    /// Compute, summed over the ranks that could be timed. Noise can make it negative.
    pub lost_ms: i64,
    pub ranks_timed: u32,
    /// By the host that wrote most, since the snapshot before.
    pub written_bytes_max: u64,
}

impl SnapshotCost {
    fn plus(self, other: Self) -> Self {
        Self {
            lost_ms: self.lost_ms.saturating_add(other.lost_ms),
            ranks_timed: self.ranks_timed.saturating_add(other.ranks_timed),
            written_bytes_max: self.written_bytes_max.max(other.written_bytes_max),
        }
    }

    /// By the average rank.
    pub fn lost_seconds(self) -> Option<f64> {
        (self.ranks_timed > 0).then(|| self.lost_ms as f64 / 1e3 / f64::from(self.ranks_timed))
    }
}

impl SnapshotStats {
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        let slowest = if other.pause_us_max > self.pause_us_max { other } else { self };
        let cuts = [self.cuts_unix_us, other.cuts_unix_us].into_iter().flatten();
        Self {
            cuts_unix_us: cuts.reduce(|(first, last), (other_first, other_last)| {
                (first.min(other_first), last.max(other_last))
            }),
            state_bytes: self.state_bytes + other.state_bytes,
            channel_bytes: self.channel_bytes + other.channel_bytes,
            toll: self.toll.plus(other.toll),
            ..slowest
        }
    }

    pub fn pause_ms(self) -> f64 {
        self.pause_us_max as f64 / 1e3
    }

    /// The compute that the average one of so many ranks has lost. Ranks that could not be timed are judged by their
    /// size. Noise may hide a small cost, but not the pause.
    pub fn cost_ms(self, ranks: u32) -> f64 {
        let assumed = self.state_bytes as f64 / f64::from(ranks.max(1)) * PRIOR_COST_S_PER_BYTE;
        (self.toll.lost_seconds().unwrap_or(assumed) * 1e3).round().max(self.pause_ms())
    }

    /// Includes the error of the machines' clocks.
    pub fn skew_ms(self) -> f64 {
        self.cuts_unix_us.map_or(0, |(first, last)| last.saturating_sub(first)) as f64 / 1e3
    }
}

impl History {
    pub(crate) fn new(unix_ms: u64) -> Self {
        Self {
            founded_unix_ms: unix_ms,
            unsaved_since_unix_ms: unix_ms,
            seen_unix_ms: unix_ms,
            ..Self::default()
        }
    }

    pub fn precedent(&self) -> Precedent {
        Precedent { has_run: self.unsaved_since_unix_ms != self.founded_unix_ms }
    }

    pub fn newest_commit(&self) -> Option<(&Attempt, SnapshotStats)> {
        self.attempts.iter().rev().find_map(|attempt| Some((attempt, *attempt.outcome.as_ref().ok()?)))
    }

    pub fn add(&mut self, ranks: u32, attempt: Attempt) {
        let news =
            attempt.outcome.as_ref().map_or(Period { aborts: 1, ..Period::default() }, |figures| Period {
                commits: 1,
                duration_ms_max: attempt.duration_ms,
                pause_us_max: figures.pause_us_max,
                state_bytes_max: figures.state_bytes,
                cost_ms: figures.cost_ms(ranks) as i64,
                ..Period::default()
            });
        self.trends.add(attempt.started_unix_ms.saturating_sub(self.founded_unix_ms), news);
        match &attempt.outcome {
            Ok(figures) => {
                self.commits += 1;
                self.paused_us = self.paused_us.saturating_add(figures.pause_us_max);
                let class =
                    PAUSE_CLASSES_MS.partition_point(|&class_ms| class_ms * 1000 < figures.pause_us_max);
                self.pauses[class] = self.pauses[class].saturating_add(1);
                self.unsaved_since_unix_ms = attempt.started_unix_ms;
                self.seen_unix_ms = attempt.started_unix_ms.saturating_add(attempt.duration_ms);
            }
            Err(_) => self.aborts += 1,
        }
        push_bounded(&mut self.attempts, attempt);
    }

    /// That of a chain of jobs, in which `earlier` has ended before this one began. This one's own ends at `end_unix_ms`.
    /// Only its own attempts are listed, since each job numbers its snapshots anew.
    #[must_use]
    pub fn after(mut self, earlier: &Self, end_unix_ms: u64) -> Self {
        let age_ms = |unix_ms: u64| unix_ms.saturating_sub(earlier.founded_unix_ms);
        let gap = age_ms(earlier.seen_unix_ms)..age_ms(self.founded_unix_ms);
        let gap_ms = gap.end.saturating_sub(gap.start);
        let startup_ms = match self.precedent().has_run {
            true => self.startup_ms,
            false => end_unix_ms.saturating_sub(self.founded_unix_ms),
        };
        let mut trends = earlier.trends.clone();
        trends.reach(age_ms(end_unix_ms));
        trends.add_span(gap.clone(), |ms| Period { down_ms: ms, between_runs_ms: ms, ..Period::default() });
        for (index, period) in (0..).zip(self.trends.periods()) {
            trends.add(gap.end + index * self.trends.period_ms(), *period);
        }
        self.pauses.iter_mut().zip(earlier.pauses).for_each(|(own, more)| *own += more);
        Self {
            founded_unix_ms: earlier.founded_unix_ms,
            commits: self.commits + earlier.commits,
            aborts: self.aborts + earlier.aborts,
            restores: self.restores + earlier.restores,
            redone_ms: self.redone_ms + earlier.redone_ms,
            down_ms: self.down_ms + earlier.down_ms + gap_ms + startup_ms,
            paused_us: self.paused_us + earlier.paused_us,
            between_runs_ms: self.between_runs_ms + earlier.between_runs_ms + gap_ms,
            outages: earlier.outages.iter().cloned().chain(self.outages).collect(),
            startup_ms: earlier.startup_ms,
            trends,
            ..self
        }
    }

    /// The ranks stopped when they were last seen to run.
    pub fn begin_outage(&mut self, reason: &str) {
        if self.outages.back().is_none_or(|outage| outage.ended_unix_ms.is_some()) {
            let redone_ms = self.seen_unix_ms.saturating_sub(self.unsaved_since_unix_ms);
            self.redone_ms = self.redone_ms.saturating_add(redone_ms);
            let outage = Outage {
                began_unix_ms: self.seen_unix_ms,
                ended_unix_ms: None,
                redone_ms,
                reason: reason.into(),
                between_runs_ms: 0,
            };
            push_bounded(&mut self.outages, outage);
        }
    }

    /// Work that had been committed is given up too.
    pub(crate) fn handle_retreat(&mut self, work_ms: u64) {
        self.redone_ms = self.redone_ms.saturating_add(work_ms);
        self.outages
            .back_mut()
            .into_iter()
            .for_each(|it| it.redone_ms = it.redone_ms.saturating_add(work_ms));
    }

    pub(crate) fn handle_stop(&mut self, unix_ms: u64, reason: String) {
        self.last_stop = Some(Stop { unix_ms, reason, is_resumed: false });
    }

    /// Call it before [`Self::handle_running`], if the ranks are the first of a command that began at that time.
    pub fn handle_new_command(&mut self, unix_ms: u64) {
        let Some(outage) = self.outages.back_mut().filter(|outage| outage.ended_unix_ms.is_none()) else {
            return;
        };
        outage.between_runs_ms = unix_ms.saturating_sub(outage.began_unix_ms);
        self.between_runs_ms = self.between_runs_ms.saturating_add(outage.between_runs_ms);
        let unheard =
            || Stop { unix_ms: outage.began_unix_ms, reason: Stop::UNHEARD.into(), is_resumed: true };
        let stop = self.last_stop.take().filter(|stop| !stop.is_resumed).unwrap_or_else(unheard);
        self.last_stop = Some(Stop { is_resumed: true, ..stop });
    }

    pub fn handle_running(&mut self, unix_ms: u64) {
        let age_ms = |unix_ms: u64| unix_ms.saturating_sub(self.founded_unix_ms);
        if let Some(outage) = self.outages.back_mut().filter(|outage| outage.ended_unix_ms.is_none()) {
            outage.ended_unix_ms = Some(unix_ms);
            self.down_ms = self.down_ms.saturating_add(unix_ms.saturating_sub(outage.began_unix_ms));
            let (began_ms, none) = (age_ms(outage.began_unix_ms), Period::default());
            let (lost_from_ms, command_ms) =
                (began_ms.saturating_sub(outage.redone_ms), began_ms.saturating_add(outage.between_runs_ms));
            self.trends.add_span(lost_from_ms..began_ms, |redone_ms| Period { redone_ms, ..none });
            self.trends.add_span(began_ms..command_ms, |between_runs_ms| Period { between_runs_ms, ..none });
            self.trends.add_span(began_ms..age_ms(unix_ms), |down_ms| Period { down_ms, ..none });
        } else if self.unsaved_since_unix_ms == self.founded_unix_ms {
            self.startup_ms = age_ms(unix_ms);
            self.trends.add_span(0..self.startup_ms, |down_ms| Period { down_ms, ..Period::default() });
        }
        (self.unsaved_since_unix_ms, self.seen_unix_ms) = (unix_ms, unix_ms);
    }
}

fn push_bounded<T>(entries: &mut VecDeque<T>, entry: T) {
    if entries.len() == ENTRIES_KEPT {
        entries.pop_front();
    }
    entries.push_back(entry);
}
