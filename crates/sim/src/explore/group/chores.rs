//! A machine's ranks and disk. Whatever takes time on a real one is a chore here, done at any later moment.

use super::Move;
use super::known::Known;
use super::wiring::{Input, Memo};
use super::world::{Act, World};
use crate::disk::Content;
use crate::explore::fingerprint;
use crate::program::Program;
use crate::rank::{Frame, RankProcess};
use crate::{Machine, Violation};
use cutline_protocol::{
    Block, BlockNews, BlockState, CopyFault, CopyOrder, Digest, Direction, Epoch, Figures, Incarnation, Keep,
    Knowledge, Launch, Mishap, PieceName, Rank, Report, Saving, Step, Task, Time,
};
use std::collections::BTreeMap;
use std::rc::Rc;

#[derive(Clone, Default, Hash)]
pub(super) struct Works {
    pieces: BTreeMap<PieceName, Rc<Content>>,
    pub(super) remembered: Option<Knowledge>,
    keep: Option<Known<Keep>>,
    lease: Option<(Incarnation, Time)>,
    chores: Vec<Chore>,
    crew: Option<Crew>,
    reports: Vec<Known<Report>>,
}

#[derive(Clone, Hash)]
enum Chore {
    Stop(Incarnation),
    Rewind { incarnation: Incarnation, snapshot: Epoch, shared: bool },
    Load(Known<Launch>),
    Cut(Rank, Epoch),
    Write(Rc<Content>),
    Fetch(Known<CopyOrder>, Machine),
}

/// A machine has one block at most.
#[derive(Clone, Hash)]
struct Crew {
    incarnation: Incarnation,
    block: Block,
    ranks: BTreeMap<Rank, Rc<RankProcess>>,
    is_running: bool,
    has_lost_a_rank: bool,
    has_finished: bool,
    /// The snapshot that is being cut, and what was last reported of it.
    draft: Option<(Epoch, Option<Known<Saving>>)>,
}

impl Works {
    pub(super) fn after_power_cut(&self) -> Self {
        Self { pieces: self.pieces.clone(), remembered: self.remembered, ..Self::default() }
    }

    pub(super) fn has_ranks(&self) -> bool {
        self.crew.as_ref().is_some_and(|crew| !crew.has_lost_a_rank)
    }

    pub(super) fn has_lost_a_rank(&self) -> bool {
        self.crew.as_ref().is_some_and(|crew| crew.has_lost_a_rank)
    }

    fn holds_lease(&self, incarnation: Incarnation, now: Time) -> bool {
        self.lease.is_some_and(|(of, until)| of == incarnation && now < until)
    }

    fn wants(&self, piece: PieceName) -> bool {
        self.keep.as_ref().is_some_and(|keep| keep.includes(piece))
    }

    fn report(&mut self, report: Report) {
        self.reports.push(Known::new(report));
    }

    fn report_block(&mut self, news: BlockNews) {
        let report = self.crew.as_ref().map(|crew| Report::Block(crew.incarnation, crew.block, news));
        self.reports.extend(report.map(Known::new));
    }

    fn report_holdings(&mut self) {
        self.report(Report::Holdings(self.pieces.values().map(|piece| (piece.name, piece.digest)).collect()));
    }

    fn ranks(&mut self) -> impl Iterator<Item = &mut RankProcess> {
        self.crew.iter_mut().flat_map(|crew| crew.ranks.values_mut().map(Rc::make_mut))
    }

    fn rank(&mut self, rank: Rank) -> Option<&mut RankProcess> {
        self.crew.as_mut()?.ranks.get_mut(&rank).map(Rc::make_mut)
    }

    fn direct(&mut self, direction: Direction) -> Option<()> {
        let crew = self.crew.as_mut()?;
        match direction {
            Direction::Run => {
                crew.is_running = true;
                self.report_block(BlockNews::State(BlockState::Running));
            }
            Direction::Snapshot(epoch, Step::Prepare) => {
                crew.draft = Some((epoch, None));
                self.ranks().for_each(|rank| rank.prepare(epoch));
            }
            Direction::Snapshot(epoch, Step::Cut) => {
                self.chores.extend(crew.ranks.keys().map(|&rank| Chore::Cut(rank, epoch)));
            }
            Direction::Snapshot(snapshot, Step::Seal) => {
                crew.draft.take().filter(|_| !crew.has_lost_a_rank)?;
                let name = PieceName { snapshot, block: crew.block };
                let ranks: Vec<_> = self.ranks().map(|rank| rank.close(snapshot)).collect::<Option<_>>()?;
                let mut digest = Digest::default();
                digest.0[..8].copy_from_slice(&fingerprint(&(name, &ranks)).to_le_bytes());
                self.chores.push(Chore::Write(Rc::new(Content { name, digest, ranks })));
            }
            Direction::Close(epoch) => {
                crew.draft = None;
                self.ranks().for_each(|rank| drop(rank.close(epoch)));
                self.chores.retain(|chore| !matches!(chore, Chore::Cut(..) | Chore::Write(_)));
            }
        }
        Some(())
    }

    fn report_progress(&mut self, act: Act) -> Option<()> {
        let crew = self.crew.as_mut().filter(|crew| !crew.has_lost_a_rank)?;
        let are_finished =
            crew.is_running && crew.ranks.values().all(|rank| rank.memory.program.is_finished());
        if act == Act::Finale && are_finished && !std::mem::replace(&mut crew.has_finished, true) {
            self.report_block(BlockNews::State(BlockState::Finished));
            return None;
        }
        let (epoch, reported) = crew.draft.as_mut()?;
        let tallies = Vec::from_iter(crew.ranks.values_mut().map(|rank| Rc::make_mut(rank).tally()));
        let saving = tallies.into_iter().sum::<Option<_>>().map_or(Saving::Prepared, Saving::Counted);
        if reported.as_deref() != Some(&saving) {
            *reported = Some(Known::new(saving.clone()));
            let news = BlockNews::Saving(*epoch, saving);
            self.report_block(news);
        }
        Some(())
    }
}

impl World {
    fn works(&mut self, machine: Machine) -> &mut Works {
        &mut self.computer(machine).works
    }

    pub(super) fn work(&mut self, machine: Machine, task: &Task) -> Result<(), Violation> {
        let works = self.works(machine);
        match *task {
            Task::Join(_) => works.report_holdings(),
            Task::Stop(incarnation) => works.chores.push(Chore::Stop(incarnation)),
            Task::Lease(incarnation, until) => works.lease = Some((incarnation, until)),
            Task::Rewind { incarnation, snapshot, shared, .. } => {
                works.chores.push(Chore::Rewind { incarnation, snapshot, shared });
            }
            Task::Load(launch) => works.chores.push(Chore::Load(Known::new(launch))),
            Task::Direct(direction) => _ = works.direct(direction),
            Task::Fetch { order, ref address } => {
                works.chores.push(Chore::Fetch(Known::new(order), Machine::at(address)));
            }
            Task::Collect(ref keep) => {
                works.keep = Some(Known::new(keep.clone()));
                let unwanted = Vec::from_iter(works.pieces.extract_if(.., |&name, _| !keep.includes(name)));
                works.report_holdings();
                Rc::make_mut(&mut self.file).forget_before(keep.undo_from);
                unwanted.iter().try_for_each(|(name, _)| self.oracle().see_collected(machine, *name))?;
            }
            Task::Leave(..) => {
                works.crew = None;
                works.report(Report::Left);
            }
            // Ranks find each other by their incarnation, and there is no archive.
            Task::Route(..) | Task::Archive(..) | Task::Unarchive(..) => {}
        }
        Ok(())
    }

    pub(super) fn list_work(&self, machine: Machine, moves: &mut Vec<Move>) {
        let works = &self.computers[machine.0].works;
        let is_possible = |chore: &Chore| match chore {
            Chore::Rewind { incarnation, shared: true, .. } => {
                works.holds_lease(*incarnation, Time(self.now))
            }
            Chore::Fetch(order, source) => !works.wants(order.piece) || self.offer(*source, order).is_some(),
            _ => true,
        };
        let chores = works.chores.iter().enumerate().filter(|(_, chore)| is_possible(chore));
        moves.extend(chores.map(|(index, _)| Move::Chore(machine, index)));
        let Some(crew) = works.crew.as_ref().filter(|crew| crew.is_running) else { return };
        for (&rank, process) in &crew.ranks {
            if self.act != Act::Prelude && process.memory.program.next_addressee().is_some() {
                moves.push(Move::SendWord(machine, rank));
            }
        }
        let channels = self.frames.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).map(|frames| frames[0]);
        let ours = channels.filter(|((_, to), of, _)| *of == crew.incarnation && crew.ranks.contains_key(to));
        moves.extend(ours.map(|((from, to), of, _)| Move::Deliver(from, to, of)));
    }

    /// What a fetch would come to. `None` while it hangs, or follows a piece that is not written yet.
    fn offer(&self, source: Machine, order: &CopyOrder) -> Option<Option<Rc<Content>>> {
        let computer = Some(&self.computers[source.0]).filter(|computer| computer.is_awake())?;
        let content = computer.works.pieces.get(&order.piece).cloned();
        (content.is_some() || order.digest.is_some()).then_some(content)
    }

    pub(super) fn do_chore(&mut self, machine: Machine, index: usize) -> Result<(), Violation> {
        let works = self.works(machine);
        match works.chores.remove(index) {
            Chore::Stop(incarnation) => {
                works.crew.take_if(|crew| crew.incarnation <= incarnation);
                works.chores.retain(|chore| matches!(chore, Chore::Stop(_) | Chore::Fetch(..)));
                works.report(Report::Stopped(incarnation));
            }
            Chore::Rewind { incarnation, snapshot, shared } => {
                works.report(Report::Rewound(incarnation));
                if shared {
                    self.oracle().see_rewind(incarnation, snapshot)?;
                    Rc::make_mut(&mut self.file).rewind(snapshot);
                }
            }
            Chore::Load(launch) => self.load(machine, *launch)?,
            Chore::Cut(rank, epoch) => works.rank(rank).into_iter().for_each(|process| process.cut(epoch)),
            Chore::Write(content) => {
                let news = BlockNews::Saving(
                    content.name.snapshot,
                    Saving::Saved(content.digest, Figures::default()),
                );
                self.store(machine, content).report_block(news);
            }
            Chore::Fetch(order, source) => {
                let is_wanted = works.wants(order.piece);
                let outcome = match self.offer(source, &order).flatten().filter(|_| is_wanted) {
                    Some(content) => Ok(_ = self.store(machine, content)),
                    None => Err(CopyFault::Source("the piece is not there, or no longer wanted".into())),
                };
                self.works(machine).report(Report::Fetched(order.id, outcome));
            }
        }
        Ok(())
    }

    fn store(&mut self, machine: Machine, content: Rc<Content>) -> &mut Works {
        self.oracle().see_stored(machine, &content);
        let works = self.works(machine);
        works.pieces.insert(content.name, content);
        works.report_holdings();
        works
    }

    fn load(&mut self, machine: Machine, launch: Launch) -> Result<(), Violation> {
        self.oracle.see_launch(&launch)?;
        let Launch { incarnation, block, piece, epoch } = launch;
        let (ranks, pattern) = (self.job.setup.shape().ranks_of(block), self.job.pattern);
        let loaded: Vec<_> = match piece {
            None => ranks.map(|rank| RankProcess::launch(Program::new(pattern, rank), epoch)).collect(),
            Some((name, _)) => {
                let content = self.computers[machine.0].works.pieces.get(&name).cloned();
                let content =
                    content.ok_or(Violation::Stuck("a host was told to load a piece that it lacks"))?;
                self.has_replayed |= content.ranks.iter().any(|saved| !saved.record.is_empty());
                content
                    .ranks
                    .iter()
                    .map(|saved| RankProcess::restore(saved, epoch))
                    .collect::<Result<_, _>>()?
            }
        };
        let ranks: BTreeMap<_, _> =
            loaded.into_iter().map(|process| (process.memory.program.rank, Rc::new(process))).collect();
        let pids = ranks.keys().map(|rank| rank.0).collect();
        let works = self.works(machine);
        works.crew = Some(Crew {
            incarnation,
            block,
            ranks,
            is_running: false,
            has_lost_a_rank: false,
            has_finished: false,
            draft: None,
        });
        works.report_block(BlockNews::Loaded { pids });
        Ok(())
    }

    pub(super) fn kill_rank(&mut self, machine: Machine) {
        let works = self.works(machine);
        let crew = works.crew.as_mut().expect("it has ranks");
        let (incarnation, (rank, _)) = (crew.incarnation, crew.ranks.pop_last().expect("it has ranks"));
        crew.has_lost_a_rank = true;
        works.report(Report::Mishap(incarnation, Mishap::Signalled(rank, 9)));
    }

    pub(super) fn send_word(&mut self, machine: Machine, rank: Rank) {
        // A new channel begins with a marker.
        while let Some(sent @ (_, frame)) = self.works(machine).rank(rank).and_then(RankProcess::poll_data) {
            self.send_frame(machine, rank, sent);
            if let Frame::Data(_) = frame {
                return;
            }
        }
    }

    fn send_frame(&mut self, machine: Machine, from: Rank, (to, frame): (Rank, Frame)) {
        let incarnation = self.computers[machine.0].works.crew.as_ref().expect("it has ranks").incarnation;
        let place =
            self.frames.partition_point(|(channel, of, _)| (*channel, *of) <= ((from, to), incarnation));
        self.frames.insert(place, ((from, to), incarnation, frame));
    }

    fn home_of(&self, rank: Rank, incarnation: Incarnation) -> Option<Machine> {
        let hosts = |crew: &Crew| crew.incarnation == incarnation && crew.ranks.contains_key(&rank);
        self.machines().find(|machine| self.computers[machine.0].works.crew.as_ref().is_some_and(hosts))
    }

    pub(super) fn deliver(
        &mut self,
        from: Rank,
        to: Rank,
        incarnation: Incarnation,
    ) -> Result<(), Violation> {
        let place =
            self.frames.partition_point(|(channel, of, _)| (*channel, *of) < ((from, to), incarnation));
        let (.., frame) = self.frames.remove(place);
        let machine = self.home_of(to, incarnation).expect("the receiver is there");
        self.works(machine).rank(to).expect("the receiver is there").handle_frame(from, frame)
    }

    /// Frames for ranks that are gone would only tell equal states apart.
    pub(super) fn drop_dead_frames(&mut self) {
        let mut frames = std::mem::take(&mut self.frames);
        frames.retain(|&((_, to), of, _)| self.home_of(to, of).is_some());
        self.frames = frames;
    }

    /// All that need not be a move of its own. Computing touches nothing that the cut sees, and a marker or a report
    /// that is sent late is one that is long on its way.
    pub(super) fn tend_ranks(&mut self, machine: Machine, memo: &mut Option<Memo>) -> Result<(), Violation> {
        while self.computers[machine.0].is_awake() {
            self.compute(machine)?;
            let act = self.act;
            self.works(machine).report_progress(act);
            let reports = std::mem::take(&mut self.works(machine).reports);
            if reports.is_empty() {
                break;
            }
            reports.into_iter().try_for_each(|report| self.drive(machine, Input::Report(report), memo))?;
        }
        Ok(())
    }

    fn compute(&mut self, machine: Machine) -> Result<(), Violation> {
        let works = &self.computers[machine.0].works;
        let Some(crew) = works.crew.as_ref().filter(|crew| crew.is_running) else { return Ok(()) };
        let (incarnation, may_write) =
            (crew.incarnation, works.holds_lease(crew.incarnation, Time(self.now)));
        let is_busy = |process: &RankProcess| {
            process.owes_marker() || (may_write && process.memory.program.can_compute())
        };
        let busy = Vec::from_iter(crew.ranks.iter().filter(|(_, it)| is_busy(it)).map(|(&rank, _)| rank));
        if may_write {
            self.oracle().see_file_change(incarnation)?;
        }
        for rank in busy {
            while let Some(marker) = self.works(machine).rank(rank).and_then(RankProcess::poll_marker) {
                self.send_frame(machine, rank, marker);
            }
            while let Some(process) = self.works(machine).rank(rank)
                && may_write
                && process.memory.program.can_compute()
            {
                let (step, epoch) = (process.memory.program.step, process.epoch());
                let line = process.memory.program.compute();
                let lines_before = Rc::make_mut(&mut self.file).append(rank, epoch, line);
                self.oracle.see_append(rank, step, lines_before)?;
            }
        }
        Ok(())
    }
}
