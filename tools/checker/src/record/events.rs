//! The events of all machines, as one story.
//!
//! Each machine's own order is kept, whatever its clock says. Between machines, one coordinator's whole time in
//! office comes before the next one's, so only elections are compared by the clock.

use super::{Machine, text, whole_lines};
use serde::Deserialize;
use std::collections::BTreeMap;

/// Every field that the interface promises is required here.
#[derive(Debug, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[expect(dead_code, reason = "some fields only have to be there")]
pub(crate) enum Kind {
    NodeUp {
        node: String,
        pid: u32,
        store: String,
    },
    NodeLost {
        node: String,
    },
    CoordinatorElected {
        node: String,
    },
    RankStarted {
        rank: u32,
        node: String,
        pid: u32,
    },
    SnapshotStarted {
        snapshot: u64,
    },
    SnapshotCommitted {
        snapshot: u64,
        pause_ms_max: f64,
        state_bytes: u64,
        channel_bytes: u64,
    },
    SnapshotAborted {
        snapshot: u64,
        reason: String,
    },
    RestoreRefused {
        reason: String,
    },
    RestoreStarted {
        snapshot: Option<u64>,
    },
    RestoreFinished {
        snapshot: Option<u64>,
    },
    RedundancyRestored {
        snapshot: u64,
    },
    JobFinished {
        exit_code: i32,
    },
    #[serde(other)]
    Other,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Event {
    pub time: f64,
    #[serde(flatten)]
    pub kind: Kind,
}

#[derive(Default)]
pub(crate) struct Timeline {
    /// Without what a coordinator said after its successor's election: it may have been frozen in mid-sentence.
    pub events: Vec<Event>,
    pub malformed: Vec<String>,
    /// By snapshot, when that was first announced, by anybody.
    pub started: BTreeMap<u64, f64>,
    pub committed: BTreeMap<u64, f64>,
}

impl Timeline {
    pub(super) fn read(machines: &[Machine], skew_s: f64) -> Self {
        let mut timeline = Self::default();
        let mut terms: Vec<_> = machines.iter().flat_map(|machine| timeline.terms_of(machine)).collect();
        terms.sort_by(|a, b| a[0].time.total_cmp(&b[0].time));
        let ends: Vec<f64> = terms.iter().skip(1).map(|term| term[0].time + skew_s).collect();
        for (term, end) in terms.into_iter().zip(ends.into_iter().chain([f64::MAX])) {
            let counts = |event: &Event| event.time <= end || matches!(event.kind, Kind::JobFinished { .. });
            timeline.events.extend(term.into_iter().filter(counts));
        }
        timeline
    }

    fn terms_of(&mut self, machine: &Machine) -> Vec<Vec<Event>> {
        let mut terms: Vec<Vec<Event>> = Vec::new();
        for line in whole_lines(&text(&machine.folder.join("events"))) {
            match serde_json::from_str::<Event>(line) {
                Ok(event) => {
                    self.note_time(&event);
                    terms.extend(matches!(event.kind, Kind::CoordinatorElected { .. }).then(Vec::new));
                    // Before its first election, a machine only says what it is waiting for.
                    terms.last_mut().into_iter().zip([event]).for_each(|(term, event)| term.push(event));
                }
                Err(error) => self.malformed.push(format!("{}: {error} in {line}", machine.name)),
            }
        }
        terms
    }

    fn note_time(&mut self, event: &Event) {
        let (times, snapshot) = match event.kind {
            Kind::SnapshotStarted { snapshot } => (&mut self.started, snapshot),
            Kind::SnapshotCommitted { snapshot, .. } => (&mut self.committed, snapshot),
            _ => return,
        };
        times.entry(snapshot).and_modify(|time| *time = time.min(event.time)).or_insert(event.time);
    }

    /// When each restore started, and from what.
    pub(crate) fn restores(&self) -> impl Iterator<Item = (f64, Option<u64>)> {
        self.events.iter().filter_map(|event| match event.kind {
            Kind::RestoreStarted { snapshot } => Some((event.time, snapshot)),
            _ => None,
        })
    }

    /// The nodes that ran ranks at this time, as far as it had been announced.
    pub(crate) fn hosts_at(&self, time: f64) -> Vec<&str> {
        let mut hosts = BTreeMap::new();
        for event in self.events.iter().filter(|event| event.time <= time) {
            match &event.kind {
                Kind::RankStarted { rank, node, .. } => _ = hosts.insert(rank, node.as_str()),
                Kind::RestoreStarted { .. } => hosts.clear(),
                _ => {}
            }
        }
        let mut nodes: Vec<_> = hosts.into_values().collect();
        nodes.sort();
        nodes.dedup();
        nodes
    }
}
