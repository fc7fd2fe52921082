//! What one machine holds and has yet to do: its disk, its ranks, and its reports to its node.

use super::known::Known;
use super::world::Act;
use crate::Machine;
use crate::disk::Content;
use crate::explore::fingerprint;
use crate::rank::RankProcess;
use cutline_protocol::{
    Block, BlockNews, BlockState, CopyOrder, Digest, Direction, Epoch, Incarnation, Keep, Knowledge, Launch,
    PieceName, Rank, Report, Saving, Step, Time,
};
use std::collections::BTreeMap;
use std::rc::Rc;

#[derive(Clone, Default, Hash)]
pub(super) struct Works {
    pub(super) pieces: BTreeMap<PieceName, Rc<Content>>,
    pub(super) remembered: Option<Knowledge>,
    pub(super) keep: Option<Known<Keep>>,
    pub(super) lease: Option<(Incarnation, Time)>,
    pub(super) chores: Vec<Chore>,
    pub(super) supervisor: Option<Supervisor>,
    pub(super) reports: Vec<Known<Report>>,
}

#[derive(Clone, Hash)]
pub(super) enum Chore {
    Stop(Incarnation),
    Rewind { incarnation: Incarnation, snapshot: Epoch, shared: bool },
    Load(Known<Launch>),
    Cut(Rank, Epoch),
    Write(Rc<Content>),
    Fetch(Known<CopyOrder>, Machine),
}

/// A machine has one block at most.
#[derive(Clone, Hash)]
pub(super) struct Supervisor {
    pub(super) incarnation: Incarnation,
    pub(super) block: Block,
    pub(super) ranks: BTreeMap<Rank, Rc<RankProcess>>,
    pub(super) is_running: bool,
    pub(super) has_lost_a_rank: bool,
    pub(super) has_finished: bool,
    /// The snapshot that is being cut, and what was last reported of it.
    pub(super) draft: Option<(Epoch, Option<Known<Saving>>)>,
}

impl Works {
    pub(super) fn after_power_cut(&self) -> Self {
        Self { pieces: self.pieces.clone(), remembered: self.remembered, ..Self::default() }
    }

    pub(super) fn has_ranks(&self) -> bool {
        self.supervisor.as_ref().is_some_and(|supervisor| !supervisor.has_lost_a_rank)
    }

    pub(super) fn has_lost_a_rank(&self) -> bool {
        self.supervisor.as_ref().is_some_and(|supervisor| supervisor.has_lost_a_rank)
    }

    pub(super) fn holds_lease(&self, incarnation: Incarnation, now: Time) -> bool {
        self.lease.is_some_and(|(of, until)| of == incarnation && now < until)
    }

    pub(super) fn wants(&self, piece: PieceName) -> bool {
        self.keep.as_ref().is_some_and(|keep| keep.includes(piece))
    }

    pub(super) fn report(&mut self, report: Report) {
        self.reports.push(Known::new(report));
    }

    pub(super) fn report_block(&mut self, news: BlockNews) {
        let report = self
            .supervisor
            .as_ref()
            .map(|supervisor| Report::Block(supervisor.incarnation, supervisor.block, news));
        self.reports.extend(report.map(Known::new));
    }

    pub(super) fn report_holdings(&mut self) {
        self.report(Report::Holdings(self.pieces.values().map(|piece| (piece.name, piece.digest)).collect()));
    }

    fn ranks(&mut self) -> impl Iterator<Item = &mut RankProcess> {
        self.supervisor.iter_mut().flat_map(|supervisor| supervisor.ranks.values_mut().map(Rc::make_mut))
    }

    pub(super) fn rank(&mut self, rank: Rank) -> Option<&mut RankProcess> {
        self.supervisor.as_mut()?.ranks.get_mut(&rank).map(Rc::make_mut)
    }

    pub(super) fn direct(&mut self, direction: Direction) -> Option<()> {
        let supervisor = self.supervisor.as_mut()?;
        match direction {
            Direction::Run => {
                supervisor.is_running = true;
                self.report_block(BlockNews::State(BlockState::Running));
            }
            Direction::Snapshot(epoch, Step::Prepare) => {
                supervisor.draft = Some((epoch, None));
                self.ranks().for_each(|rank| rank.prepare(epoch));
            }
            Direction::Snapshot(epoch, Step::Cut) => {
                self.chores.extend(supervisor.ranks.keys().map(|&rank| Chore::Cut(rank, epoch)));
            }
            Direction::Snapshot(snapshot, Step::Seal) => {
                supervisor.draft.take().filter(|_| !supervisor.has_lost_a_rank)?;
                let name = PieceName { snapshot, block: supervisor.block };
                let ranks: Vec<_> = self.ranks().map(|rank| rank.close(snapshot)).collect::<Option<_>>()?;
                let mut digest = Digest::default();
                digest.0[..8].copy_from_slice(&fingerprint(&(name, &ranks)).to_le_bytes());
                self.chores.push(Chore::Write(Rc::new(Content { name, digest, ranks })));
            }
            // Simulated ranks print nothing, and never hold back.
            Direction::PrintRest
            | Direction::EndRanks(_)
            | Direction::EndBeside
            | Direction::ForgetCalls(_)
            | Direction::Hurry
            | Direction::Signal(_) => {}
            Direction::Close(epoch) => {
                supervisor.draft = None;
                self.ranks().for_each(|rank| drop(rank.close(epoch)));
                self.chores.retain(|chore| !matches!(chore, Chore::Cut(..) | Chore::Write(_)));
            }
        }
        Some(())
    }

    pub(super) fn report_progress(&mut self, act: Act) -> Option<()> {
        let supervisor = self.supervisor.as_mut().filter(|supervisor| !supervisor.has_lost_a_rank)?;
        let are_finished =
            supervisor.is_running && supervisor.ranks.values().all(|rank| rank.memory.program.is_finished());
        if act == Act::Finale && are_finished && !std::mem::replace(&mut supervisor.has_finished, true) {
            self.report_block(BlockNews::State(BlockState::Finished));
            return None;
        }
        let (epoch, reported) = supervisor.draft.as_mut()?;
        let tallies = Vec::from_iter(supervisor.ranks.values_mut().map(|rank| Rc::make_mut(rank).tally()));
        let saving = tallies.into_iter().sum::<Option<_>>().map_or(Saving::Prepared, Saving::Counted);
        if reported.as_deref() != Some(&saving) {
            *reported = Some(Known::new(saving.clone()));
            let news = BlockNews::Saving(*epoch, saving);
            self.report_block(news);
        }
        Some(())
    }
}
