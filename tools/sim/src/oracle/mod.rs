//! Holds everything that happens against the promises.
//!
//! The oracle decides nothing by the protocol's own reasoning. It sees what is really on each disk, which
//! words each program has really sent and received, and what a run without faults writes.

mod events;
mod messages;
mod violation;

pub(crate) use messages::{check_cut, check_delivery};
pub use violation::Violation;

use crate::disk::{Content, Disk};
use crate::program::Pattern;
use crate::shared_file::SharedFile;
use crate::{Machine, Setup};
use cutline_protocol::{
    Block, Commit, Ending, Epoch, Event, Incarnation, Launch, PieceName, Rank, Record, RunFailure,
};
use events::Announcements;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

#[derive(Clone, Hash)]
pub(crate) struct Oracle {
    nodes: u32,
    replicas: u32,
    may_pack: bool,
    may_give_up: bool,
    pattern: Pattern,
    /// Every piece that may still matter, with the machines that synced it and did not delete it of their
    /// own accord. What a fault has destroyed since is not the protocol's doing.
    synced: BTreeMap<PieceName, (Rc<Content>, BTreeSet<Machine>)>,
    committed: BTreeSet<Epoch>,
    /// The newest commit at the moment when each incarnation was given its hosts.
    starting_points: BTreeMap<Incarnation, Epoch>,
    /// The user has asked to go back to this commit. Until the ledger says so, the newest is as sacred as ever.
    pub(crate) wanted_retreat: Option<Epoch>,
    /// The newest incarnation that has touched the shared file.
    file_owner: Incarnation,
    /// The codes that the job could rightly end with, other than 0.
    earned_codes: BTreeSet<i32>,
    setbacks: u32,
    exit_code: Option<i32>,
    announcements: Announcements,
    /// Faults beyond what cutline survives. It must then stop in doubt.
    pub(crate) are_all_copies_lost: bool,
    pub(super) may_deadlock: bool,
    pub(crate) was_signalled: bool,
    pub(crate) was_hindered: bool,
    pub(crate) was_spoilt: bool,
    pub(crate) has_lost_fabric: bool,
    pub(crate) is_ledger_behind: bool,
}

impl Oracle {
    pub(crate) fn new(setup: &Setup, pattern: Pattern) -> Self {
        Self {
            nodes: setup.nodes,
            replicas: if setup.stores_in_archive { 1 } else { setup.replicas },
            may_pack: setup.pack,
            may_give_up: setup.wait.is_some(),
            pattern,
            synced: BTreeMap::new(),
            committed: BTreeSet::new(),
            starting_points: BTreeMap::new(),
            wanted_retreat: None,
            file_owner: Incarnation(0),
            earned_codes: BTreeSet::new(),
            setbacks: 0,
            exit_code: None,
            announcements: Announcements::new(setup.ranks, Epoch(0)),
            are_all_copies_lost: false,
            may_deadlock: false,
            was_signalled: false,
            was_hindered: false,
            was_spoilt: false,
            has_lost_fabric: false,
            is_ledger_behind: false,
        }
    }

    pub(crate) fn newest_commit(&self) -> Epoch {
        self.committed.last().copied().unwrap_or_default()
    }

    pub(crate) fn see_stored(&mut self, machine: Machine, content: &Rc<Content>) {
        self.synced
            .entry(content.name)
            .or_insert_with(|| (content.clone(), BTreeSet::new()))
            .1
            .insert(machine);
    }

    pub(crate) fn see_collected(&mut self, machine: Machine, name: PieceName) -> Result<(), Violation> {
        self.synced.entry(name).and_modify(|(_, machines)| _ = machines.remove(&machine));
        ensure(name.snapshot != self.newest_commit(), || Violation::CommitCollected { machine, name })
    }

    /// Once a machine's loss has been announced, a commit has no excuse for counting what it no longer has.
    pub(crate) fn see_loss(&mut self, machine: Machine, disk: &Disk) {
        let gone = self.synced.iter_mut().filter(|(name, _)| !disk.pieces.contains_key(name));
        gone.for_each(|(_, (_, machines))| _ = machines.remove(&machine));
    }

    /// A machine that is shut down leaves the job to the others, and may never be seen again. Those that have `left`
    /// before it count for nothing either.
    pub(crate) fn see_departure(&self, machine: Machine, left: &[Machine]) -> Result<(), Violation> {
        let pieces = self.synced.iter().filter(|(name, _)| name.snapshot == self.newest_commit());
        pieces.filter(|(_, (_, holders))| holders.contains(&machine)).try_for_each(|(&name, (_, holders))| {
            let is_kept = holders.iter().any(|holder| *holder != machine && !left.contains(holder));
            ensure(is_kept, || Violation::LeftWithLastCopy { machine, name })
        })
    }

    /// Call it before [`Self::see_write`]. A piece `is_intact` if some disk or the archive really has it.
    pub(crate) fn check_retreat(
        &self,
        record: &Record,
        is_intact: impl Fn(PieceName) -> bool,
    ) -> Result<(), Violation> {
        let snapshot = record.restore_point();
        let names = (0..self.nodes).map(|block| PieceName { snapshot, block: Block(block) });
        let mut needed =
            names.take_while(|_| self.wanted_retreat == Some(snapshot) && record.commit.is_some());
        needed.try_for_each(|name| ensure(is_intact(name), || Violation::WentBackToNothing { name }))
    }

    /// Call it before [`Self::see_exit`]. Only a lost piece, or the user's own word, is a reason not to go back.
    pub(crate) fn check_refusal(
        &self,
        ending: &Ending,
        is_intact: impl Fn(PieceName) -> bool,
    ) -> Result<(), Violation> {
        let (Some(snapshot), Ending::InDoubt(reason)) = (self.wanted_retreat, ending) else { return Ok(()) };
        let is_whole = || (0..self.nodes).all(|block| is_intact(PieceName { snapshot, block: Block(block) }));
        let is_needless = is_refusal_to_go_back(reason) && !reason.contains("has vouched") && is_whole();
        ensure(!is_needless, || Violation::GaveUp(ending.clone()))
    }

    /// The user has given up all work after this commit.
    pub(crate) fn see_retreat(&mut self, snapshot: Epoch) {
        self.committed.retain(|commit| *commit <= snapshot);
        self.synced.clear();
        self.announcements = Announcements::new(self.pattern.ranks, snapshot);
    }

    pub(crate) fn see_run_failure(&mut self, run_failure: &RunFailure) {
        self.setbacks += 1;
        match *run_failure {
            RunFailure::Exited(_, code) => _ = self.earned_codes.insert(code),
            RunFailure::Signalled(_, signal) if self.setbacks > 1 => {
                _ = self.earned_codes.insert(128 + signal)
            }
            _ => {}
        }
    }

    pub(crate) fn see_write(&mut self, record: &Record) -> Result<(), Violation> {
        if let Some(snapshot) = self.wanted_retreat.take_if(|wanted| *wanted == record.restore_point()) {
            self.see_retreat(snapshot);
        }
        let (snapshot, newest) = (record.restore_point(), self.newest_commit());
        ensure(snapshot >= newest || self.is_ledger_behind, || Violation::CommitUndone { newest })?;
        if let Some(commit) = record.commit.as_ref().filter(|_| snapshot > newest) {
            self.check_commit(commit)?;
            self.committed.insert(snapshot);
            self.synced.retain(|name, _| name.snapshot >= snapshot);
        }
        if !record.halted && !self.starting_points.contains_key(&record.incarnation) {
            self.starting_points.insert(record.incarnation, snapshot);
            let machines = record.hosts.iter().map(|host| &host.name).collect::<BTreeSet<_>>().len();
            ensure(machines == self.nodes as usize || self.may_pack, || Violation::TooFewMachines {
                machines,
            })?;
        }
        self.exit_code = record.exit_code;
        Ok(())
    }

    fn check_commit(&self, commit: &Commit) -> Result<(), Violation> {
        let mut ranks = Vec::new();
        for block in 0..self.nodes {
            let name = PieceName { snapshot: commit.snapshot, block: Block(block) };
            let digest = commit.pieces.get(block as usize).map(|piece| piece.digest);
            let synced = self.synced.get(&name).filter(|(content, _)| Some(content.digest) == digest);
            let copies = synced.map_or(0, |(_, machines)| machines.len());
            ensure(copies >= self.replicas as usize, || Violation::TooFewCopies { name, copies })?;
            ranks.extend(synced.iter().flat_map(|(content, _)| &content.ranks));
        }
        check_cut(&ranks)
    }

    pub(crate) fn see_launch(&self, launch: &Launch) -> Result<(), Violation> {
        self.check_starting_point(
            launch.incarnation,
            launch.piece.map_or(Epoch(0), |(name, _)| name.snapshot),
        )
    }

    pub(crate) fn see_rewind(&mut self, incarnation: Incarnation, snapshot: Epoch) -> Result<(), Violation> {
        self.see_file_change(incarnation)?;
        let newest = self.newest_commit();
        ensure(snapshot == newest, || Violation::WrongSnapshot { used: snapshot, newest })
    }

    fn check_starting_point(&self, incarnation: Incarnation, used: Epoch) -> Result<(), Violation> {
        let newest =
            *self.starting_points.get(&incarnation).ok_or(Violation::UnknownIncarnation { incarnation })?;
        ensure(used == newest, || Violation::WrongSnapshot { used, newest })
    }

    pub(crate) fn see_append(&self, rank: Rank, step: u32, lines: usize) -> Result<(), Violation> {
        ensure(lines == step as usize, || Violation::FileOutOfStep { rank, step, lines })
    }

    pub(crate) fn see_file_change(&mut self, incarnation: Incarnation) -> Result<(), Violation> {
        self.file_owner = self.file_owner.max(incarnation);
        ensure(incarnation == self.file_owner, || Violation::Zombie { incarnation, owner: self.file_owner })
    }

    pub(crate) fn see_event(&mut self, event: &Event, file: &SharedFile) -> Result<(), Violation> {
        if let Event::JobFinished { exit_code } = event {
            self.check_end(*exit_code, file)?;
        }
        if self.is_ledger_behind {
            return Ok(());
        }
        let verdict = self.announcements.see(event, &self.committed);
        verdict.map_err(|rule| Violation::Event { event: format!("{event:?}"), rule })
    }

    pub(crate) fn see_exit(&self, ending: &Ending, file: &SharedFile) -> Result<(), Violation> {
        match ending {
            Ending::Finished(code) => self.check_end(*code, file),
            Ending::Suspended => Ok(()),
            Ending::TooFewMachines(_) if self.may_give_up => Ok(()),
            Ending::InDoubt(_) if self.are_all_copies_lost || self.is_ledger_behind => Ok(()),
            Ending::InDoubt(reason) if self.may_deadlock && reason.contains("deadlock") => Ok(()),
            Ending::InDoubt(reason) if self.wanted_retreat.is_some() && is_refusal_to_go_back(reason) => {
                Ok(())
            }
            Ending::InDoubt(reason) if self.was_signalled && reason.contains("before signal") => Ok(()),
            Ending::InDoubt(reason) if self.has_lost_fabric && reason.contains("fabric") => Ok(()),
            Ending::Unsupported(reason) if self.was_hindered && reason.contains("socket") => Ok(()),
            Ending::Unsupported(reason) if self.was_spoilt && reason.contains("spoilt") => Ok(()),
            Ending::Unsupported(_) if self.is_ledger_behind => Ok(()),
            _ => Err(Violation::GaveUp(ending.clone())),
        }
    }

    fn check_end(&self, code: i32, file: &SharedFile) -> Result<(), Violation> {
        let is_earned = code == 0 || self.earned_codes.contains(&code);
        ensure(is_earned && self.exit_code == Some(code), || Violation::WrongCode { code })?;
        ensure(code != 0 || file.is_plain_run_of(self.pattern), || Violation::WrongAnswer)
    }
}

fn ensure<E>(holds: bool, otherwise: impl FnOnce() -> E) -> Result<(), E> {
    if holds { Ok(()) } else { Err(otherwise()) }
}

fn is_refusal_to_go_back(reason: &str) -> bool {
    reason.starts_with("cannot go back") || reason.contains("leave --from out")
}
