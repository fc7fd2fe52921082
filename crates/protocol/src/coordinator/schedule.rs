//! When to take the next snapshot.

use crate::{Interval, Record, Settings, Time};
use std::time::Duration;

/// A commit is promised at least this often.
const INTERVAL_MAX: Duration = Duration::from_secs(600);
const AUTO_INTERVAL_MIN: Duration = Duration::from_secs(5);
/// The failure rate assumed until the job's own failures say otherwise.
const PRIOR_TIME_BETWEEN_FAILURES_S: f64 = 6.0 * 3600.0;
/// Compute lost to page faults after a clone, for each byte of a rank that rewrites all of its memory.
const COST_S_PER_BYTE: f64 = 0.7e-9;
const COST_S_MIN: f64 = 0.1;
const RETRY_FIRST: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub(super) struct Schedule {
    /// The start of the last snapshot that committed, or of the ranks.
    saved_at: Time,
    opened_at: Time,
    aborts_in_a_row: u32,
    retry_at: Time,
    warned_at: Time,
}

impl Schedule {
    pub(super) fn new(now: Time) -> Self {
        Self { saved_at: now, opened_at: now, aborts_in_a_row: 0, retry_at: now, warned_at: now }
    }

    pub(super) fn handle_start(&mut self, now: Time) {
        *self = Self::new(now);
    }

    pub(super) fn handle_outcome(&mut self, now: Time, is_commit: bool) {
        if is_commit {
            (self.saved_at, self.warned_at, self.aborts_in_a_row) = (self.opened_at, now, 0);
        } else {
            self.retry_at = now + RETRY_MAX.min(RETRY_FIRST * (1 << self.aborts_in_a_row.min(10)));
            self.aborts_in_a_row += 1;
        }
    }

    /// True if a snapshot is to be opened now.
    pub(super) fn poll_due(
        &mut self,
        now: Time,
        settings: &Settings,
        record: &Record,
        is_wished: bool,
    ) -> bool {
        let interval = interval(now, settings, record);
        let retry_at = self.retry_at.min(self.opened_at + interval.unwrap_or(RETRY_MAX));
        let is_due = now >= retry_at
            && (is_wished || interval.is_some_and(|interval| now - self.saved_at >= interval));
        if is_due {
            self.opened_at = now;
        }
        is_due
    }

    pub(super) fn poll_warning(&mut self, now: Time, settings: &Settings, record: &Record) -> Option<String> {
        let patience = (interval(now, settings, record)? * 2).max(Duration::from_secs(2));
        (now - self.warned_at > patience).then(|| {
            self.warned_at = now;
            let last_abort =
                record.history.attempts.back().and_then(|attempt| attempt.outcome.as_ref().err());
            format!(
                "the last commit is older than twice the interval: a failure now would lose {} s of work{}",
                (now - self.saved_at).as_secs(),
                last_abort.map_or(String::new(), |reason| format!(" (the last snapshot aborted: {reason})"))
            )
        })
    }
}

fn interval(now: Time, settings: &Settings, record: &Record) -> Option<Duration> {
    match settings.interval {
        Interval::Off => None,
        Interval::Every(interval) => Some(interval),
        Interval::Auto => Some(youngs_interval(settings.unix_ms(now), record)),
    }
}

/// Young's rule: goodput is best at the square root of 2 x cost x time between failures.
fn youngs_interval(now_unix_ms: u64, record: &Record) -> Duration {
    let history = &record.history;
    let age_s = now_unix_ms.saturating_sub(history.founded_unix_ms) as f64 / 1e3;
    // The prior counts as one failure, and is dropped as soon as the job has seen two of its own.
    let between_failures_s = match history.restores {
        seen @ 0..2 => (age_s + PRIOR_TIME_BETWEEN_FAILURES_S) / (seen + 1) as f64,
        seen => age_s / seen as f64,
    };
    let cost_s = record.commit.as_ref().map_or(0.0, |commit| {
        let rank_bytes = commit.figures.state_bytes as f64 / f64::from(record.shape.ranks);
        rank_bytes * COST_S_PER_BYTE + commit.figures.pause_us_max as f64 / 1e6
    });
    let best = Duration::from_secs_f64((2.0 * cost_s.max(COST_S_MIN) * between_failures_s).sqrt());
    // Leave room for the commit to take longer than the last did.
    best.clamp(AUTO_INTERVAL_MIN, INTERVAL_MAX * 9 / 10)
}
