//! Following a cluster by its events.

use crate::{Cluster, Event, patiently};
use std::path::PathBuf;

impl Cluster {
    pub fn events(&self) -> Vec<Event> {
        let read = |file| Event::parse_all(&self.sandbox.read(file));
        let mut events: Vec<_> = self.event_files.iter().flat_map(read).collect();
        if self.event_files.len() > 1 {
            events.sort_by_cached_key(|event| event["time"].as_f64().map(f64::to_bits));
        }
        events
    }

    pub fn all(&self, kind: &str) -> Vec<Event> {
        self.events().into_iter().filter(|event| event.is(kind)).collect()
    }

    /// The machine that an event's `node` is.
    #[track_caller]
    pub fn machine_in(&self, event: &Event) -> usize {
        let up = self.newest("node_up", |up| up.node() == event.node());
        (0..).find(|&machine| PathBuf::from(up.text("store")).starts_with(self.disk(machine))).unwrap()
    }

    #[track_caller]
    pub fn coordinator(&self) -> usize {
        self.machine_in(&self.newest("coordinator_elected", |_| true))
    }

    #[track_caller]
    pub fn machine_of(&self, rank: usize) -> usize {
        self.machine_in(&self.newest("rank_started", |event| event["rank"] == rank))
    }

    /// Waits for the first, since a rank's output and files may be there before the event that announces it.
    #[track_caller]
    fn newest(&self, kind: &str, wanted: impl Fn(&Event) -> bool) -> Event {
        patiently(kind, || self.all(kind).into_iter().rfind(&wanted))
    }

    /// A machine that has ranks and is not the coordinator.
    #[track_caller]
    pub fn worker(&self) -> usize {
        (0..).map(|rank| self.machine_of(rank)).find(|&machine| machine != self.coordinator()).unwrap()
    }

    pub fn skip_to_now(&mut self) {
        self.passed = self.events().len();
    }

    /// Waits for the first event of this kind after the one last waited for, or after the last signal.
    #[track_caller]
    pub fn next(&mut self, kind: &str) -> Event {
        let (index, event) = self.wait_for(kind, |cluster| {
            cluster.events().into_iter().enumerate().skip(cluster.passed).find(|(_, event)| event.is(kind))
        });
        self.passed = index + 1;
        event
    }

    /// Waits for the commit of a snapshot that has not started yet.
    #[track_caller]
    pub fn fresh_commit(&mut self) -> Event {
        self.skip_to_now();
        self.next("snapshot_started");
        self.next("snapshot_committed")
    }

    /// Waits for the next restore, and asserts that it lost nothing that had been reported committed.
    #[track_caller]
    pub fn is_restored(&mut self) {
        let restored = self.next("restore_finished");
        let before = self.events().into_iter().take(self.passed);
        let reported =
            before.filter(|event| event.is("snapshot_committed")).map(|event| event.snapshot()).max();
        assert_eq!(restored.snapshot(), reported.flatten(), "the restore was not from the newest commit");
    }

    #[track_caller]
    pub fn wait_until(&mut self, what: &str, mut holds: impl FnMut(&Self) -> bool) {
        self.wait_for(what, |cluster| holds(cluster).then_some(()));
    }

    #[track_caller]
    pub(super) fn wait_for<T>(&mut self, what: &str, mut probe: impl FnMut(&Self) -> Option<T>) -> T {
        patiently(what, || {
            let had_ended = self.commands.values_mut().all(|command| command.try_wait().unwrap().is_some());
            let answer = probe(self);
            assert!(answer.is_some() || !had_ended, "the job ended while the test waited for {what}");
            answer
        })
    }
}
