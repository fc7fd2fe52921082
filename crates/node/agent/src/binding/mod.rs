//! Which processors each rank gets.
//!
//! They are chosen whenever a rank's process is made, so a restored rank is bound on the machine that it has now.

mod topology;

pub use topology::{Level, Processors, Topology};

use crate::Config;
use cutline_protocol::Rank;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex, Weak};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Binding {
    /// The user's own choice for each slot of a machine, which is repeated if need be. It overrides the rest.
    pub listed: Vec<Processors>,
    pub width: Width,
    /// What counts as a core: [`Level::Core`] or [`Level::Thread`].
    pub unit: Level,
    /// What a machine's ranks are spread over. Without it they take one core after the other.
    pub spread: Option<(Level, Order)>,
    /// A rank may use the whole of each such part in which it has a core.
    pub widened_to: Option<Level>,
    pub is_reported: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Width {
    Unbound,
    Cores(u32),
    /// An even share of the machine.
    Share,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    InTurn,
    /// This many neighbouring ranks go to each part.
    Runs(u32),
    /// As many as leave no part empty.
    EvenRuns,
}

impl Binding {
    /// For the rank in `slot` of a machine that is meant for `ranks`. Ranks share cores only once all are taken.
    pub fn processors(&self, topology: &Topology, slot: u32, ranks: u32) -> Option<Processors> {
        if let Some(at) = (slot as usize).checked_rem(self.listed.len()) {
            return topology.within(&self.listed[at]);
        }
        let (slot, ranks, cores) = (slot as usize, ranks.max(1) as usize, topology.count(self.unit) as usize);
        let threads = topology.count(Level::Thread) as usize;
        let (unit, width) = match self.width {
            Width::Unbound => return None,
            // Slurm counts hardware threads, so its users do too.
            Width::Cores(width @ 2..) if (cores + 1..=threads).contains(&(ranks * width as usize)) => {
                (Level::Thread, width as usize)
            }
            Width::Cores(width) => (self.unit, width as usize),
            Width::Share if ranks > cores => (Level::Thread, (threads / ranks).max(1)),
            Width::Share => (self.unit, cores / ranks),
        };
        let units = topology.groups(unit);
        let units_in = |part: &Processors| Vec::from_iter(units.iter().filter(|it| it.0.is_subset(&part.0)));
        let parts = self
            .spread
            .map(|(level, order)| (Vec::from_iter(topology.groups(level).iter().map(units_in)), order));
        let (parts, run) = match parts.filter(|(parts, _)| parts.iter().all(|part| part.len() >= width)) {
            Some((parts, Order::InTurn)) => (parts, 1),
            Some((parts, Order::Runs(run))) => (parts, run as usize),
            Some((parts, Order::EvenRuns)) => {
                let room = parts.iter().map(Vec::len).min()? / width;
                let run = ranks.div_ceil(parts.len()).min(room);
                (parts, run)
            }
            None => (vec![Vec::from_iter(&units)], 1),
        };
        let (turn, part) = (slot / run, parts.get((slot / run).checked_rem(parts.len())?)?);
        let place = turn / parts.len() * run + slot % run;
        let own =
            part.iter().cycle().skip((place * width).checked_rem(part.len())?).take(width.min(part.len()));
        let own = Processors(own.flat_map(|it| &it.0).copied().collect());
        let Some(level) = self.widened_to.filter(|level| *level > self.unit) else { return Some(own) };
        let touched = topology.groups(level).into_iter().filter(|it| !it.0.is_disjoint(&own.0));
        Some(Processors(touched.flat_map(|it| it.0).collect()))
    }
}

impl Config {
    pub(crate) fn binding_of(&self, rank: Rank) -> &Binding {
        let program = (rank.0 < self.settings.shape.ranks).then(|| self.program_of(rank).1);
        program.and_then(|it| it.binding.as_ref()).unwrap_or(&self.binding)
    }
}

/// The places of one node's ranks.
pub(crate) struct Slots {
    topology: Topology,
    taken: Mutex<Vec<Weak<Processors>>>,
}

impl Slots {
    pub(crate) fn new() -> Self {
        Self { topology: Topology::here(), taken: Mutex::default() }
    }

    /// The slot is free again once the result is dropped.
    pub(crate) fn take(&self, config: &Config, rank: Rank) -> Option<Arc<Processors>> {
        let (shape, binding) = (&config.settings.shape, config.binding_of(rank));
        // Nodes on loopback share one machine, and keep apart by going by the rank.
        if config.ip.is_loopback() {
            return binding.processors(&self.topology, rank.0, shape.ranks).map(Arc::new);
        }
        let mut taken = self.taken.lock().unwrap();
        let slot = taken.iter().position(|it| it.strong_count() == 0).unwrap_or_else(|| {
            taken.push(Weak::new());
            taken.len() - 1
        });
        let ranks = shape.largest_block_of(rank.0..rank.0 + 1);
        let processors = Arc::new(binding.processors(&self.topology, slot as u32, ranks)?);
        taken[slot] = Arc::downgrade(&processors);
        Some(processors)
    }
}
