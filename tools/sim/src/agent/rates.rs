//! Machines that limp, and what their agents would measure.

use crate::group::Pid;
use crate::{Group, Machine};
use cutline_protocol::{Block, Load, Rank, Rate, Rates, Report};
use std::time::Duration;

/// What can be slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Processor,
    Disk,
    Link,
}

const HEALTHY_PER_SECOND: u64 = 1 << 30;
/// About what a healthy disk or link takes for a piece.
const PIECE_TIME: Duration = Duration::from_millis(100);

/// How many times longer than it should a machine takes, less one. By [`Part`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Drag([u32; 3]);

/// The program gives one rank so many times the work of the others, wherever it runs.
#[derive(Clone, Copy)]
pub(crate) struct Imbalance {
    rank: Rank,
    times: u32,
    /// It does so by starting helpers, which look like somebody else's load.
    starves_itself: bool,
}

impl Group {
    /// With 1, it is well again.
    pub fn slow_down(&mut self, machine: Machine, part: Part, times: u32) {
        note!(self, "FAULT   {machine}'s {part:?} takes {times} times as long");
        self.hardware[machine.0].drag.0[part as usize] = times - 1;
        self.is_measuring = true;
    }

    pub fn overload(&mut self, rank: Rank, times: u32, starves_itself: bool) {
        note!(self, "rank {rank} has {times} times the work");
        self.imbalance = Some(Imbalance { rank, times, starves_itself });
        self.is_measuring = true;
    }

    pub fn enlarge(&mut self, block: Block, times: u32) {
        note!(self, "block {block} has {times} times the state");
        self.large_block = Some((block, times));
    }

    pub(super) fn size_of(&self, block: Block) -> u32 {
        self.large_block.filter(|(large, _)| *large == block).map_or(1, |(_, times)| times)
    }

    /// How much longer than another this block's piece takes to be copied.
    pub(super) fn extra_copying_time(&self, block: Block) -> Duration {
        PIECE_TIME * (self.size_of(block) - 1)
    }

    pub(crate) fn times(&self, machine: Machine, part: Part) -> u32 {
        self.hardware[machine.0].drag.0[part as usize] + 1
    }

    /// Does `job` once a piece has passed through all these parts, at whatever speed they have meanwhile.
    pub(crate) fn after_passing(
        &mut self,
        pid: Pid,
        parts: Vec<(Machine, Part)>,
        done: f64,
        job: impl FnOnce(&mut Self) + 'static,
    ) {
        match parts.iter().map(|&(machine, part)| self.times(machine, part)).max() {
            Some(times @ 2..) if done < 1.0 => self.later(pid, PIECE_TIME, move |group| {
                group.after_passing(pid, parts, done + 1.0 / f64::from(times), job)
            }),
            _ => job(self),
        }
    }

    /// How many times as long as usual this rank takes for a step.
    pub(crate) fn step_times(&self, machine: Machine, rank: Rank) -> u32 {
        let work = self.imbalance.filter(|it| it.rank == rank).map_or(1, |it| it.times);
        work * self.times(machine, Part::Processor)
    }

    /// The rank that takes longest on this machine, and how long.
    fn slowest_on(&self, machine: Machine) -> Option<(u32, Rank)> {
        let ranks = self.process_on(machine)?.agent.supervisor.as_ref()?.ranks.keys();
        ranks.map(|&rank| (self.step_times(machine, rank), rank)).max()
    }

    pub(crate) fn measure(&mut self, pid: Pid) {
        if !self.is_measuring {
            return;
        }
        let machine = self.machine_of(pid);
        let rate = |times: u32, is_saturated| {
            Some(Rate {
                device: machine.0 as u64,
                per_second: HEALTHY_PER_SECOND / u64::from(times),
                is_saturated,
            })
        };
        let throughput = |times| rate(times, times > 1);
        let slowest = self.slowest_on(machine);
        let starved =
            self.imbalance.filter(|it| it.starves_itself && slowest.is_some_and(|(_, rank)| rank == it.rank));
        let limping =
            self.machines().filter(|&it| self.imbalance.is_some() || self.times(it, Part::Processor) > 1);
        let pace = limping.filter_map(|it| self.slowest_on(it)).max().map_or(1, |(times, _)| times);
        let rates = Rates {
            processor: rate(
                self.times(machine, Part::Processor) * starved.map_or(1, |it| it.times),
                slowest.is_some(),
            ),
            disk: throughput(self.times(machine, Part::Disk)),
            link: throughput(self.times(machine, Part::Link)),
            load: slowest.map(|(times, rank)| Load { rank, busy_percent: (100 * times / pace) as u8 }),
        };
        if std::mem::replace(&mut self.process(pid).agent.rates, rates) != rates {
            self.report(pid, Report::Rates(rates));
        }
    }
}
