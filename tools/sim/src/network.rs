//! The network: who can reach whom, and ordered streams that retransmit as TCP does.

use crate::clock::Job;
use crate::group::Pid;
use crate::{Group, Machine, millis};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const RETRANSMIT_FIRST: Duration = millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Site {
    Machine(Machine),
    Ledger,
}

impl From<Machine> for Site {
    fn from(machine: Machine) -> Self {
        Self::Machine(machine)
    }
}

#[derive(Default)]
pub(crate) struct Network {
    /// Nothing passes from the first to the second.
    pub(crate) cuts: BTreeSet<(Site, Site)>,
    /// Up to this much is added to whatever a machine sends or receives.
    pub(crate) lags: BTreeMap<Machine, Duration>,
    /// For each pair that has called, the lower first: when their route is ready.
    pub(crate) routes: BTreeMap<(Machine, Machine), Duration>,
    streams: Vec<Stream>,
}

#[derive(Clone, Copy)]
pub(crate) struct StreamId(usize);

struct Stream {
    from: Pid,
    to: Pid,
    /// What the receiver is to do, and when at the earliest.
    in_flight: VecDeque<(Duration, Job)>,
    stuck_since: Option<Duration>,
}

impl Network {
    pub(crate) fn passes(&self, from: impl Into<Site>, to: impl Into<Site>) -> bool {
        !self.cuts.contains(&(from.into(), to.into()))
    }

    pub(crate) fn connects(&self, a: Machine, b: Machine) -> bool {
        self.passes(a, b) && self.passes(b, a)
    }

    pub(crate) fn open(&mut self, from: Pid, to: Pid) -> StreamId {
        self.streams.push(Stream { from, to, in_flight: VecDeque::new(), stuck_since: None });
        StreamId(self.streams.len() - 1)
    }

    pub(crate) fn stuck_since(&self, stream: StreamId) -> Option<Duration> {
        self.streams[stream.0].stuck_since
    }

    pub(crate) fn drop_in_flight(&mut self, stream: StreamId) {
        self.streams[stream.0].in_flight.clear();
    }
}

impl Group {
    pub(crate) fn latency(&mut self, from: Machine, to: Machine) -> Duration {
        let lag = self.network.lags.get(&from).max(self.network.lags.get(&to)).copied().unwrap_or_default();
        self.some_ms(0..1 + lag.as_millis() as u64)
    }

    /// Has the far end do `job`, after all that was sent before it.
    pub(crate) fn transmit(
        &mut self,
        id: StreamId,
        backlog: Duration,
        job: impl FnOnce(&mut Self) + 'static,
    ) {
        let Stream { from, to, .. } = self.network.streams[id.0];
        let delay = backlog + self.latency(self.machine_of(from), self.machine_of(to));
        let in_flight = &mut self.network.streams[id.0].in_flight;
        in_flight.push_back((self.now + delay, Box::new(job)));
        if in_flight.len() == 1 {
            self.after(delay, move |group| group.pump(id));
        }
    }

    fn pump(&mut self, id: StreamId) {
        let Stream { from, to, .. } = self.network.streams[id.0];
        let passes = self.network.passes(self.machine_of(from), self.machine_of(to));
        let (now, has_sender) = (self.now, self.processes[from.0].is_some());
        let stream = &mut self.network.streams[id.0];
        if stream.in_flight.is_empty() || !(passes || has_sender) {
            return stream.in_flight.clear();
        }
        if !passes {
            let stuck_for = now - *stream.stuck_since.get_or_insert(now);
            return self.after(stuck_for.min(millis(6200)) + RETRANSMIT_FIRST, move |group| group.pump(id));
        }
        stream.stuck_since = None;
        let (_, job) = stream.in_flight.pop_front().expect("it is not empty");
        if let Some(&(due, _)) = stream.in_flight.front() {
            self.after(due.saturating_sub(now), move |group| group.pump(id));
        }
        self.run_as(to, job);
    }
}
