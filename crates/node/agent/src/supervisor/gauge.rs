//! Measures what each snapshot costs a block, for `--interval auto` to weigh.
//!
//! A program does not say how far it has got, but the kernel knows how long it ran in user mode. Pauses, page
//! faults and waiting for a core all take from that. So the compute lost is the time that the snapshot took, less
//! the time in which a rank had run as much before it. Spinning for a delayed peer goes unseen.
//!
//! The machine works on its peers' copies until the commit, long after its own piece is saved. So each piece is
//! reported with the cost of the whole snapshot before it, if there was one.

use cutline_protocol::SnapshotCost;
use std::fs;
use std::time::Instant;

/// Below this the main thread leaves the work to others, and says nothing about it.
const BUSY_SHARE_MIN: f64 = 0.2;
/// User time is counted in ticks, so a shorter rest gives no usable pace.
const REST_SECONDS_MIN: f64 = 0.5;

pub(super) struct Gauge {
    pids: Vec<u32>,
    rested_since: Reading,
    saving_since: Option<Reading>,
    is_saved: bool,
    last: Option<SnapshotCost>,
    /// By this agent, for its own pieces and its peers', when it last saved one.
    written_bytes: u64,
}

struct Reading {
    at: Instant,
    /// Of each rank's main thread.
    user_seconds: Vec<f64>,
}

impl Gauge {
    pub(super) fn start(pids: Vec<u32>) -> Self {
        Self {
            rested_since: Reading::now(&pids),
            saving_since: None,
            is_saved: false,
            last: None,
            written_bytes: written_bytes().unwrap_or(0),
            pids,
        }
    }

    pub(super) fn handle_prepare(&mut self) {
        self.saving_since = Some(Reading::now(&self.pids));
    }

    pub(super) fn handle_saved(&mut self) -> SnapshotCost {
        self.is_saved = true;
        let toll = self.last.or_else(|| self.toll_until(&Reading::now(&self.pids))).unwrap_or_default();
        let before = std::mem::replace(&mut self.written_bytes, written_bytes().unwrap_or(0));
        SnapshotCost { written_bytes_max: self.written_bytes.saturating_sub(before), ..toll }
    }

    pub(super) fn handle_close(&mut self) {
        let end = Reading::now(&self.pids);
        if std::mem::take(&mut self.is_saved) {
            self.last = self.toll_until(&end);
        }
        (self.rested_since, self.saving_since) = (end, None);
    }

    fn toll_until(&self, end: &Reading) -> Option<SnapshotCost> {
        Some(toll(&self.rested_since, self.saving_since.as_ref()?, end))
    }
}

fn toll(before: &Reading, start: &Reading, end: &Reading) -> SnapshotCost {
    let (rest, saving) = ((start.at - before.at).as_secs_f64(), (end.at - start.at).as_secs_f64());
    let lost_seconds = |rank: usize| {
        let [before, start, end] = [before, start, end].map(|reading| reading.user_seconds[rank]);
        let share = (start - before) / rest;
        (rest >= REST_SECONDS_MIN && share >= BUSY_SHARE_MIN && end >= start)
            .then(|| saving - (end - start) / share)
    };
    let losses: Vec<f64> = (0..end.user_seconds.len()).filter_map(lost_seconds).collect();
    SnapshotCost {
        lost_ms: (losses.iter().sum::<f64>() * 1e3).round() as i64,
        ranks_timed: losses.len() as u32,
        ..SnapshotCost::default()
    }
}

impl Reading {
    fn now(pids: &[u32]) -> Self {
        let user_seconds = pids.iter().map(|&pid| user_seconds(pid).unwrap_or(0.0)).collect();
        Self { at: Instant::now(), user_seconds }
    }
}

/// The user time is the twelfth field after the name, which may itself hold spaces and brackets.
fn user_seconds(pid: u32) -> Option<f64> {
    let stat = fs::read(format!("/proc/{pid}/task/{pid}/stat")).ok()?;
    let ticks: f64 =
        String::from_utf8_lossy(&stat).rsplit(')').next()?.split_whitespace().nth(11)?.parse().ok()?;
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}

fn written_bytes() -> Option<u64> {
    let counts = fs::read_to_string("/proc/self/io").ok()?;
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn each_rank_is_held_against_its_own_pace_and_an_idle_one_is_left_out() {
        let origin = Instant::now();
        let reading = |second, user_seconds: [f64; 3]| Reading {
            at: origin + Duration::from_secs(second),
            user_seconds: user_seconds.into(),
        };
        let before = reading(0, [0.0; 3]);
        let (start, end) = (reading(10, [10.0, 5.0, 0.1]), reading(14, [13.0, 6.0, 0.1]));
        assert_eq!(
            toll(&before, &start, &end),
            SnapshotCost { lost_ms: 3000, ranks_timed: 2, written_bytes_max: 0 }
        );
    }
}
