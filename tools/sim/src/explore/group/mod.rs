//! Tries every order of events for three ranks on the production [`cutline_protocol::Node`] and `Cut`.
//!
//! A job that has committed once is asked for a second snapshot. From there on, every message, step of the ledger
//! and piece of a machine's work may come next, and so may a fault. Once the faults are spent and the ranks run
//! again, the job must, in one fixed order, commit once more and end as a plain run. The oracle watches all of it.
//!
//! The clocks agree, and move only while nothing else can happen; and while they move, heartbeats and reads of the
//! ledger go in a fixed order. Every order before a crash times every order after it would still be too many, so
//! either stretch may be held to a number of *detours* from a fixed order.

mod chores;
mod known;
mod ranks;
mod wiring;
mod works;
mod world;

use super::{RANKS, fingerprint};
use crate::{Machine, Setup, Violation, secs};
use cutline_protocol::{Incarnation, Interval, LinkId, Rank};
use std::collections::HashSet;
use std::time::Duration;
use wiring::Memo;
use world::World;

/// Longer than any silence that the protocol sits out.
const LULL: Duration = secs(20);
const LIFETIME: Duration = secs(300);

// Spares and timeouts are off by default, and widen the search: 67,694 states in 91 s for `--nodes 2 --spares
// 1 --after 0`, and 256,559 in 92 s for `--nodes 2 --timeouts 1 --after 0`. Turn them on after a change to
// placement or to the ledger's writes. `--before` and `--after` shorten a search by leaving orders out, so
// are off; give one if there is a crash, since the whole had passed 900,000 states on two machines and barely
// begun. See journal/exhaustive-search.md.
#[derive(Clone, Debug, clap::Args)]
pub struct Bounds {
    /// The machines that the three ranks are dealt to.
    #[arg(long, default_value_t = 3)]
    pub nodes: u32,
    #[arg(long, default_value_t = 0)]
    pub spares: u32,
    /// Chooses who sends how many words to whom.
    #[arg(long, default_value_t = 22)]
    pub traffic: u64,
    #[arg(long, default_value_t = 1)]
    pub crashes: u32,
    #[arg(long, value_delimiter = ',', default_value = "kill-rank,freeze,cut-power,destroy")]
    pub kinds: Vec<Crash>,
    /// How many writes of the ledger time out. Each has landed, or lands at any later moment, or never does.
    #[arg(long, default_value_t = 0)]
    pub timeouts: u32,
    /// Detours before the first crash; any number, if left out.
    #[arg(long)]
    pub before: Option<u32>,
    /// Likewise after each crash.
    #[arg(long)]
    pub after: Option<u32>,
}

/// A machine that is away comes back at any moment when nothing else can happen, or not before the restore is over.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Crash {
    KillRank,
    Freeze,
    CutPower,
    /// The disk goes too. This happens once at most, since two copies promise no more.
    Destroy,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub words: u64,
    /// Those with more than one way on.
    pub states: usize,
    /// The states from which the job was run to its end, by what it went on from.
    pub unrestored: u64,
    pub restored_from_first: u64,
    pub restored_from_later: u64,
    /// Restores that had messages to replay.
    pub replaying: u64,
    /// Writes that landed when their writer had given up, or was dead.
    pub late_writes: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Move {
    Hear(Machine, LinkId),
    /// The ledger carries out, or answers, the oldest open request of this machine.
    Serve(Machine),
    Answer(Machine),
    Chore(Machine, usize),
    SendWord(Machine, Rank),
    Deliver(Rank, Rank, Incarnation),
    TimeOut(Machine),
    LandLate(usize),
    Crash(Crash, Machine),
    ComeBack(Machine),
    /// Until there is something to do again.
    Wait,
}

/// What is left of the bounds.
#[derive(Clone, Copy, Hash)]
struct Allowance {
    crashes: u32,
    timeouts: u32,
    detours: Option<u32>,
    may_destroy: bool,
}

struct Search {
    bounds: Bounds,
    seen: HashSet<u64>,
    memo: Option<Memo>,
    path: Vec<Move>,
    coverage: Coverage,
}

/// A failure comes with the moves that lead to it.
pub fn run(bounds: Bounds) -> Result<Coverage, (Violation, Vec<Move>)> {
    let setup = Setup {
        seed: bounds.traffic,
        ranks: RANKS as u32,
        steps: 2,
        interval: Interval::Off,
        ..Setup::of(bounds.nodes, bounds.spares)
    };
    let start = World::after_first_commit(setup).map_err(|violation| (violation, Vec::new()))?;
    let coverage = Coverage { words: start.job.pattern.total_words(), ..Coverage::default() };
    let Bounds { crashes, timeouts, before: detours, .. } = bounds;
    let memo = Some(Memo::default());
    let mut search = Search { bounds, seen: HashSet::new(), memo, path: Vec::new(), coverage };
    match search.visit(start, Allowance { crashes, timeouts, detours, may_destroy: true }) {
        Ok(()) => Ok(Coverage { states: search.seen.len(), ..search.coverage }),
        Err(violation) => Err((violation, search.path)),
    }
}

impl Search {
    fn visit(&mut self, world: World, left: Allowance) -> Result<(), Violation> {
        if world.now > LIFETIME {
            return Err(Violation::Stuck("the group goes round in circles"));
        }
        let moves = world.moves();
        let is_over = (moves.is_empty() && world.is_done()) || (left.crashes == 0 && world.is_restored());
        let mut choices = Vec::new();
        if !is_over {
            choices.extend(left.orders(&world, &moves));
        }
        choices.extend(self.faults(&world, left));
        // A state with one way on is not worth remembering, and can do without the memo's fingerprints too.
        let is_fork = choices.len() != 1 || is_over;
        if is_fork && !self.seen.insert(fingerprint(&(&world, left))) {
            return Ok(());
        }
        if is_over {
            self.conclude(world.clone())?;
        }
        let (is_anybody_away, count) = (world.absentees().next().is_some(), choices.len());
        for ((next, left), mut after) in choices.into_iter().zip(std::iter::repeat_n(world, count)) {
            self.path.push(next);
            self.coverage.late_writes += u64::from(matches!(next, Move::LandLate(_)));
            let memo = if is_fork { &mut self.memo } else { &mut None };
            if after.make(next, memo)? {
                self.visit(after, left)?;
            } else if !is_anybody_away {
                return Err(Violation::Stuck("nothing happens any more"));
            }
            self.path.pop();
        }
        Ok(())
    }

    fn faults(&self, world: &World, left: Allowance) -> Vec<(Move, Allowance)> {
        let mut faults = Vec::from_iter((0..world.strays.len()).map(|index| (Move::LandLate(index), left)));
        for (machine, computer) in world.machines().zip(&world.computers).filter(|(_, it)| it.is_awake()) {
            if left.timeouts > 0 && computer.is_writing() {
                faults.push((Move::TimeOut(machine), Allowance { timeouts: left.timeouts - 1, ..left }));
            }
            let Some(crashes) = left.crashes.checked_sub(1) else { continue };
            for &kind in &self.bounds.kinds {
                let may_destroy = left.may_destroy && kind != Crash::Destroy && crashes > 0;
                let is_possible = match kind {
                    Crash::KillRank => computer.works.has_ranks(),
                    Crash::Destroy => left.may_destroy,
                    Crash::Freeze | Crash::CutPower => true,
                };
                let left = Allowance { crashes, detours: self.bounds.after, may_destroy, ..left };
                faults.extend(is_possible.then_some((Move::Crash(kind, machine), left)));
            }
        }
        faults
    }

    fn conclude(&mut self, world: World) -> Result<(), Violation> {
        *match world.restored_from {
            None => &mut self.coverage.unrestored,
            Some(snapshot) if snapshot.0 == 1 => &mut self.coverage.restored_from_first,
            Some(_) => &mut self.coverage.restored_from_later,
        } += 1;
        self.coverage.replaying += u64::from(world.has_replayed);
        world.run_to_the_end()
    }
}

impl Allowance {
    /// The first of `moves` is the fixed order's.
    fn orders(self, world: &World, moves: &[Move]) -> Vec<(Move, Self)> {
        let Some((&first, others)) = moves.split_first() else {
            return world
                .absentees()
                .map(Move::ComeBack)
                .chain([Move::Wait])
                .map(|next| (next, self))
                .collect();
        };
        let astray = Self { detours: self.detours.map(|detours| detours.saturating_sub(1)), ..self };
        let detours = others.iter().filter(|_| self.detours != Some(0)).map(|&next| (next, astray));
        [(first, self)].into_iter().chain(detours).collect()
    }
}
