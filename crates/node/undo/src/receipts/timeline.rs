//! Bounds a file's size at each moment, by the order in which several processes have changed it.
//!
//! Without that order, another program's append would pass for a write that a truncation had undone, or that was yet to come.
//! If one machine has made all the calls, its clock orders them. Otherwise the file server's does (see [`super::clock`]).

use super::Change;
use super::clock::Offset;
use super::log::At;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A moment by a machine's own clock, and a bound on it by the file server's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Time {
    machine: u32,
    own_ns: u64,
    server_ns: u64,
}

impl Time {
    const NEVER: Self = Self { machine: 0, own_ns: u64::MAX, server_ns: u64::MAX };

    fn earliest(own_ns: u64, Offset { machine, least_ns, .. }: Offset) -> Self {
        Self { machine, own_ns, server_ns: own_ns.saturating_add_signed(least_ns) }
    }

    fn latest(own_ns: u64, offset: Offset) -> Self {
        let earliest = Self::earliest(own_ns, offset);
        Self { server_ns: earliest.server_ns.saturating_add(offset.doubt_ns), ..earliest }
    }
}

#[derive(Clone, Copy, Debug)]
struct Call {
    began: Time,
    ended: Time,
    /// It leaves the file no longer than this, or than it was.
    reach_bytes: u64,
    is_truncation: bool,
    is_current: bool,
}

#[derive(Debug, Default)]
pub(super) struct Timeline {
    calls: Vec<Call>,
    /// When each size was found.
    looks: Vec<(Range<Time>, u64)>,
    /// Each process's last call, and its range.
    last: BTreeMap<u64, (usize, Range<u64>)>,
    /// The write of each process that has reached furthest, of those that have returned.
    furthest: BTreeMap<u64, Call>,
    /// From such a write until its process has found the file shorter.
    shortfalls: Vec<Range<Time>>,
    erasures: Vec<usize>,
    /// Each process's calls since it last sent its bytes to a file server.
    unsent: BTreeMap<u64, Vec<usize>>,
    machines: BTreeSet<u32>,
}

/// At one time, the most lenient order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Begin(usize),
    Look(usize),
    Truncated(usize),
}

impl Timeline {
    pub(super) fn add(
        &mut self,
        (is_current, writer): (bool, u64),
        At { at_ns, lead_ns, offset }: At,
        change: &Change,
        may_look: bool,
    ) {
        let last = self.last.get(&writer).cloned();
        let (earliest, latest) = (|ns| Time::earliest(ns, offset), |ns| Time::latest(ns, offset));
        let (began, range, reach_bytes, found_bytes) = match (change, last) {
            // It is logged after a call that has landed elsewhere than expected.
            (Change::Write { range, how, .. }, last) if how.found_bytes.is_none() => {
                (last.map_or(Time::default(), |it| self.calls[it.0].began), range.clone(), range.end, None)
            }
            (Change::Write { range, how, .. }, _) => {
                (earliest(at_ns), range.clone(), range.end, how.found_bytes)
            }
            (Change::Erase { range, found_bytes, .. }, last) => {
                // The zeros that account for the erased bytes are no write.
                if let Some((index, _)) =
                    last.filter(|it| it.1.start == range.start && it.1.end <= *found_bytes)
                {
                    self.end(index, latest(at_ns - 1));
                }
                (earliest(at_ns), range.clone(), u64::MAX, Some(*found_bytes))
            }
            (Change::Unknown(range), _) => return self.add_unknown(range.end),
            (Change::Baseline { .. }, _) => return self.add_unknown(u64::MAX),
            (Change::Made(made, _), Some((index, range))) if *made == range => {
                return self.calls[index].ended = latest(at_ns);
            }
            (Change::Sent, _) => {
                let sent = self.unsent.remove(&writer).into_iter().flatten();
                return sent.for_each(|index| self.end(index, latest(at_ns)));
            }
            (&Change::Resized { size_bytes, .. }, Some((index, range))) => {
                let (call, is_to_end) = (&mut self.calls[index], range.end == u64::MAX);
                (call.ended, call.is_truncation) = (latest(at_ns), is_to_end && size_bytes <= range.start);
                // Another process may have shortened what it had left.
                return call.reach_bytes = size_bytes.max(if is_to_end { range.start } else { range.end });
            }
            _ => return,
        };
        if let Some(found_bytes) = found_bytes.filter(|_| is_current) {
            let last = self
                .last
                .get(&writer)
                .map(|it| self.calls[it.0])
                .filter(|it| it.is_current && it.ended.own_ns <= at_ns);
            let is_write =
                self.last.get(&writer).is_some_and(|it| self.erasures.binary_search(&it.0).is_err());
            let furthest = self.furthest.remove(&writer).into_iter().chain(last.filter(|_| is_write));
            // Another job's rollback takes its own lines out of a log.
            let is_certain =
                found_bytes == 0 || !matches!(change, Change::Write { how, .. } if how.is_append);
            match furthest.max_by_key(|it| it.reach_bytes) {
                Some(it) if it.reach_bytes <= found_bytes => drop(self.furthest.insert(writer, it)),
                Some(it) if is_certain => self.shortfalls.push(it.began..latest(at_ns - 1)),
                _ => {}
            }
        }
        self.erasures.extend(matches!(change, Change::Erase { .. }).then_some(self.calls.len()));
        // The look comes before the call, which cannot explain it.
        self.looks.extend(
            found_bytes
                .filter(|_| is_current && may_look)
                .map(|it| (earliest(at_ns - lead_ns)..latest(at_ns - 1), it)),
        );
        self.last.insert(writer, (self.calls.len(), range));
        self.unsent.entry(writer).or_default().push(self.calls.len());
        self.machines.insert(offset.machine);
        self.calls.push(Call { began, ended: Time::NEVER, reach_bytes, is_truncation: false, is_current });
    }

    fn end(&mut self, index: usize, time: Time) {
        if self.calls[index].ended == Time::NEVER {
            self.calls[index].ended = time;
        }
    }

    fn add_unknown(&mut self, reach_bytes: u64) {
        let (began, ended) = (Time::default(), Time::NEVER);
        self.calls.push(Call { began, ended, reach_bytes, is_truncation: false, is_current: false });
    }

    /// By the clock that orders all the calls.
    fn ns(&self, time: Time) -> u64 {
        if self.machines.len() > 1 { time.server_ns } else { time.own_ns }
    }

    fn may_precede(&self, first: Time, second: Time) -> bool {
        match first.machine == second.machine {
            true => first.own_ns <= second.own_ns,
            false => first.server_ns <= second.server_ns,
        }
    }

    /// Whether a process has found less than it had written, with no truncation of the job's that can have come between.
    pub(super) fn was_cut_short(&self) -> bool {
        let is_between = |gap: &Range<Time>, it: Call| {
            self.may_precede(it.began, gap.end) && self.may_precede(gap.start, it.ended)
        };
        self.shortfalls.iter().any(|gap| !self.erasures.iter().any(|it| is_between(gap, self.calls[*it])))
    }

    /// The sizes that were found while the file could not have been that long, give or take `slack_bytes`, and how long it can be now.
    pub(super) fn excess(&self, start_bytes: u64, slack_bytes: u64) -> (BTreeSet<u64>, u64) {
        let looks = self.looks.iter().enumerate();
        let mut events = Vec::from_iter(looks.map(|(index, it)| (self.ns(it.0.end), Event::Look(index))));
        for (index, call) in self.calls.iter().enumerate() {
            events.push((self.ns(call.began), Event::Begin(index)));
            events.extend(call.is_truncation.then(|| (self.ns(call.ended), Event::Truncated(index))));
        }
        events.sort_unstable();
        let (mut floor, mut ceiling) = (start_bytes, start_bytes);
        // Each call that no truncation has undone, with the ceiling before it.
        let (mut effective, mut excess) = (Vec::<(Call, u64)>::new(), BTreeSet::new());
        let mut lowered = Vec::<(u64, u64)>::new();
        for (at_ns, event) in events {
            match event {
                Event::Begin(index) => {
                    effective.push((self.calls[index], ceiling));
                    ceiling = ceiling.max(self.calls[index].reach_bytes);
                }
                Event::Look(index) => {
                    let (Range { start, end }, size) = self.looks[index];
                    let meanwhile = lowered.iter().rev().take_while(|it| it.0 >= self.ns(start));
                    // Its own machine's clock may show that these have come later.
                    let close =
                        &effective[effective.partition_point(|it| self.ns(it.0.began) < self.ns(start))..];
                    let earlier = close.iter().filter(|it| self.may_precede(it.0.began, end));
                    let is_possible = std::iter::once(close.first().map_or(ceiling, |it| it.1))
                        .chain(meanwhile.map(|it| it.1))
                        .chain(earlier.map(|it| it.0.reach_bytes))
                        .any(|it| size <= it.saturating_add(slack_bytes));
                    excess.extend((!is_possible).then_some(size));
                }
                Event::Truncated(index) => {
                    let cut = self.calls[index];
                    lowered.push((at_ns, ceiling));
                    floor = if cut.is_current { 0 } else { floor };
                    effective.retain(|it| self.may_precede(cut.began, it.0.ended));
                    ceiling = floor.max(cut.reach_bytes);
                    for (call, before) in &mut effective {
                        (*before, ceiling) = (ceiling, ceiling.max(call.reach_bytes));
                    }
                }
            }
        }
        (excess, ceiling.saturating_add(slack_bytes))
    }
}
