//! Passes a snapshot's steps on to a machine's ranks, and makes a piece of what they save.

use super::Needs;
use super::ranks::Seat;
use crate::Group;
use crate::disk::Content;
use crate::group::Pid;
use crate::rank::{RankProcess, Saved};
use cutline_protocol::{
    BlockNews, Digest, Epoch, Incarnation, PieceName, SaveFault, Saving, SnapshotStats, Step, Waiting,
};
use std::rc::Rc;

/// What each simulated rank claims to weigh.
pub const RANK_BYTES: u64 = 1 << 30;

/// A block's share of the open snapshot.
pub(super) struct Draft {
    epoch: Epoch,
    reported: Option<Saving>,
    /// The disk is full, so the piece goes to the first peer that asks for it, and is not kept.
    is_relayed: bool,
    outlet: Option<(Rc<Content>, SnapshotStats)>,
}

impl Group {
    pub(super) fn take_step(&mut self, pid: Pid, epoch: Epoch, step: Step) {
        let is_relayed = !self.setup.stores_in_archive
            && self.hardware[self.machine_of(pid).0].is_disk_full
            && self.dice.u8(..4) > 0;
        let orders = self.process(pid).node.desired_state().map(|it| &it.orders);
        let is_relayed =
            is_relayed || orders.is_some_and(|it| it.relaying.iter().any(|life| life.pid as usize == pid.0));
        let Some(supervisor) = &mut self.process(pid).agent.supervisor else { return };
        let (incarnation, blocks) =
            (supervisor.incarnation, Vec::from_iter(supervisor.blocks.keys().copied()));
        match step {
            Step::Prepare => {
                let fresh = || Some(Draft { epoch, reported: None, is_relayed, outlet: None });
                supervisor.blocks.values_mut().for_each(|draft| *draft = fresh());
                for block in blocks.into_iter().filter(|_| is_relayed) {
                    self.report_block(pid, block, BlockNews::Relaying(epoch));
                }
                self.tell_ranks(pid, 2, epoch, RankProcess::prepare);
            }
            Step::Cut => self.tell_ranks(pid, self.setup.skew.as_millis() as u64, epoch, RankProcess::cut),
            Step::Seal => blocks
                .into_iter()
                .for_each(|block| self.seal(pid, incarnation, PieceName { snapshot: epoch, block })),
        }
    }

    pub(super) fn close_snapshot(&mut self, pid: Pid, epoch: Epoch) {
        for seat in self.seats(pid) {
            self.rank(seat).map(|process| process.close(epoch));
            self.send_markers(seat);
        }
        if let Some(supervisor) = &mut self.process(pid).agent.supervisor {
            supervisor.blocks.values_mut().for_each(|draft| *draft = None);
        }
    }

    /// Each rank acts after a delay of its own, if the snapshot is still open by then.
    fn tell_ranks(&mut self, pid: Pid, delay_ms_max: u64, epoch: Epoch, act: fn(&mut RankProcess, Epoch)) {
        for seat in self.seats(pid) {
            let delay = self.some_ms(0..delay_ms_max + 1);
            self.later_with(Needs::Ranks, pid, delay, move |group| {
                let name = PieceName { snapshot: epoch, block: group.block_of[seat.rank.0 as usize] };
                if group.draft(pid, seat.incarnation, name).is_some() {
                    group.rank(seat).into_iter().for_each(|process| act(process, epoch));
                    group.tend(seat);
                }
            });
        }
    }

    fn draft(&mut self, pid: Pid, incarnation: Incarnation, name: PieceName) -> Option<&mut Draft> {
        let draft = self.supervisor(pid, incarnation)?.blocks.get_mut(&name.block)?.as_mut();
        draft.filter(|draft| draft.epoch == name.snapshot)
    }

    /// Sends what a rank owes its peers, and reports how far that has brought its block.
    pub(super) fn tend(&mut self, seat: Seat) {
        self.send_markers(seat);
        let block = self.block_of[seat.rank.0 as usize];
        let ranks = self.shape.ranks_of(block);
        let Some(supervisor) = self.supervisor(seat.pid, seat.incarnation) else { return };
        let Some(Some(Draft { epoch, .. })) = supervisor.blocks.get(&block) else { return };
        let mut tallies = Vec::new();
        for rank in ranks {
            let Some(process) =
                supervisor.ranks.get_mut(&rank).filter(|process| process.is_prepared_for(*epoch))
            else {
                return;
            };
            tallies.push(process.tally());
        }
        let name = PieceName { snapshot: *epoch, block };
        let saving = tallies.into_iter().sum::<Option<_>>().map_or(Saving::Prepared, Saving::Counted);
        self.report_wait_at_cut(seat.pid, name);
        self.report_saving(seat.pid, seat.incarnation, name, saving);
    }

    fn report_saving(&mut self, pid: Pid, incarnation: Incarnation, name: PieceName, saving: Saving) {
        let draft = self.draft(pid, incarnation, name);
        if draft.is_some_and(|draft| draft.reported.replace(saving.clone()).as_ref() != Some(&saving)) {
            self.report_block(pid, name.block, BlockNews::Saving(name.snapshot, saving));
        }
    }

    fn seal(&mut self, pid: Pid, incarnation: Incarnation, name: PieceName) {
        let ranks = self.shape.ranks_of(name.block);
        let saved = ranks.map(|rank| self.rank(Seat { pid, incarnation, rank })?.close(name.snapshot));
        let Some(ranks) = saved.collect::<Option<Vec<Saved>>>() else { return };
        let figures = SnapshotStats {
            pause_us_max: 1000,
            state_bytes: RANK_BYTES * ranks.len() as u64 * u64::from(self.size_of(name.block)),
            channel_bytes: ranks.iter().map(|saved| saved.record.len() as u64).sum(),
            ..SnapshotStats::default()
        };
        let mut digest = Digest::default();
        self.dice.fill(&mut digest.0);
        let content = Rc::new(Content { name, digest, ranks });
        if let Some(draft) = self.draft(pid, incarnation, name).filter(|draft| draft.is_relayed) {
            return draft.outlet = Some((content, figures));
        }
        let writing = self.writing_time(pid);
        let disk = vec![(self.machine_of(pid), crate::Part::Disk)];
        self.after_passing(pid, disk, 0.0, move |group| {
            group.later_with(group.store_needs(), pid, writing, move |group| {
                if group.draft(pid, incarnation, name).is_some() {
                    let machine = group.machine_of(pid);
                    let saving = match group.hardware[machine.0].save_fault {
                        Some(fault) => Saving::Failed(fault, "the piece is spoilt".into()),
                        None => match group.store_piece(pid, content) {
                            Ok(()) => Saving::Saved(digest, figures),
                            Err(full) => Saving::Failed(SaveFault::Delay, full),
                        },
                    };
                    if group.large_block.is_some() {
                        group.report_block(pid, name.block, BlockNews::NewBytes(figures.state_bytes));
                    }
                    group.report_saving(pid, incarnation, name, saving);
                }
            })
        });
    }

    pub(super) fn take_relayed(&mut self, pid: Pid, name: PieceName) -> Option<Rc<Content>> {
        let incarnation = self.process(pid).agent.supervisor.as_ref()?.incarnation;
        let (content, figures) = self.draft(pid, incarnation, name)?.outlet.take()?;
        self.report_saving(pid, incarnation, name, Saving::Saved(content.digest, figures));
        Some(content)
    }

    pub(crate) fn report_hindrance(&mut self, pid: Pid) -> Option<()> {
        let seat = self.seats(pid).pop()?;
        let block = self.block_of[seat.rank.0 as usize];
        let snapshot = self.supervisor(pid, seat.incarnation)?.blocks.get(&block)?.as_ref()?.epoch;
        let hindrance = Waiting { snapshot, rank: seat.rank, reason: "it has a socket open".into() };
        self.report_block(pid, block, BlockNews::Hindrance(hindrance));
        Some(())
    }

    /// One rank gives up the open snapshot, as it does when it stays busy for too long.
    pub(crate) fn miss_snapshot(&mut self, pid: Pid) -> Option<()> {
        let seat = self.seats(pid).pop()?;
        let block = self.block_of[seat.rank.0 as usize];
        let name = PieceName {
            snapshot: self.supervisor(pid, seat.incarnation)?.blocks.get(&block)?.as_ref()?.epoch,
            block,
        };
        self.rank(seat)?.close(name.snapshot);
        self.send_markers(seat);
        self.report_saving(
            pid,
            seat.incarnation,
            name,
            Saving::Failed(SaveFault::Other, "a rank was busy".into()),
        );
        self.supervisor(pid, seat.incarnation)?.blocks.insert(block, None);
        Some(())
    }

    /// True while this process is making the piece, so that a copy can follow it.
    pub(super) fn is_drafting(&mut self, pid: Pid, name: PieceName) -> bool {
        let blocks = self.process(pid).agent.supervisor.as_ref().map(|supervisor| &supervisor.blocks);
        let draft = blocks.and_then(|blocks| blocks.get(&name.block)?.as_ref());
        draft.is_some_and(|draft| {
            draft.epoch == name.snapshot
                && !matches!(draft.reported, Some(Saving::Saved(..) | Saving::Failed(..)))
        })
    }
}
