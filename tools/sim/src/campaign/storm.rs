//! The first part of a run: faults that overlap, many of them timed to land on a step of the protocol.

use crate::disk::Disk;
use crate::{Group, Machine, Mood, Part, Room, Site, Violation, secs};
use Fault::*;
use cutline_protocol::{PieceName, SaveFault, Then};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerCut,
    PowerCutOfAll,
    EmptyDisk,
    OldDisk,
    Rot,
    FullDisk,
    SlowDisk,
    Freeze,
    Isolation,
    OneWayCut,
    PairwiseCut,
    Partition,
    Reset,
    Lag,
    ErraticLedger,
    LedgerOutage,
    RankKill,
    BusyRank,
    ClockJump,
    Replacement,
    Newcomer,
    NewAllocation,
    UserRequest,
    HungDisk,
    HungRank,
    HungFileServer,
    ShutDown,
    Limp,
    HungArchive,
    FullArchive,
    SpoiltPieces,
    BadMount,
    RefusedMarks,
}

pub(super) const PARTS: [Part; 3] = [Part::Processor, Part::Disk, Part::Link];

#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, PowerCutOfAll, EmptyDisk, OldDisk, Rot, FullDisk, SlowDisk, Freeze, Isolation, OneWayCut,
    PairwiseCut, Partition, Reset, Lag, ErraticLedger, LedgerOutage, RankKill, BusyRank, ClockJump,
    Replacement, Newcomer, NewAllocation, UserRequest,
];

impl Group {
    /// Returns the number of faults.
    pub(super) fn storm(&mut self) -> Result<u64, Violation> {
        // A run with only a few kinds of fault goes deeper into each than one with all of them would.
        let mut kinds: Vec<_> =
            (0..self.dice.usize(1..8)).map(|_| FAULTS[self.dice.usize(..FAULTS.len())]).collect();
        if super::has_hangs(self.setup.seed) {
            kinds.extend([HungDisk, HungDisk, HungRank, HungRank, HungFileServer, ShutDown]);
        }
        if super::has_limps(self.setup.seed) {
            kinds.extend([Limp; 6]);
        }
        if self.setup.stores_in_archive {
            kinds.extend([HungArchive, FullArchive, NewAllocation]);
        }
        if super::has_spoiling(self.setup.seed) {
            let other = if self.setup.stores_in_archive { BadMount } else { RefusedMarks };
            kinds.extend([SpoiltPieces, other, other]);
        }
        let mut old_disks = Vec::new();
        let faults = self.dice.u64(1..12);
        for _ in 0..faults {
            self.await_opening()?;
            let victim = match self.dice.u8(..3) {
                0 if self.record().is_some() => self.coordinator(),
                _ => Machine(self.dice.usize(..self.hardware.len())),
            };
            // The command discards what an earlier allocation has left on a disk.
            old_disks.retain(|(_, generation, _)| *generation == self.ledger.generation);
            old_disks.push((victim, self.ledger.generation, self.hardware[victim.0].disk.clone()));
            let fault = kinds[self.dice.usize(..kinds.len())];
            self.inflict(fault, victim, &old_disks);
        }
        let aftermath = self.some_ms(0..if super::has_limps(self.setup.seed) { 50_000 } else { 8000 });
        self.try_until(aftermath, |_| false)?;
        Ok(faults)
    }

    /// The next fault comes at any time, or right upon a write of the ledger or an announcement.
    fn await_opening(&mut self) -> Result<(), Violation> {
        let milestones =
            |group: &Self| group.record().map_or(0, |record| record.sequence) + group.events.len() as u64;
        let (wait, awaited) = match self.dice.u8(..4) {
            0 => (self.some_ms(0..200), u64::MAX),
            1 => (self.some_ms(0..6000), u64::MAX),
            _ => (secs(8), milestones(self) + self.dice.u64(1..12)),
        };
        self.try_until(wait, |group| milestones(group) >= awaited)?;
        let slip = if self.dice.bool() { Duration::ZERO } else { self.some_ms(0..150) };
        self.try_until(slip, |_| false).map(drop)
    }

    fn inflict(&mut self, fault: Fault, victim: Machine, old_disks: &[(Machine, u32, Disk)]) {
        // As often shorter than the silence that is tolerated as longer.
        let lasts = if self.dice.bool() { self.some_ms(0..4000) } else { self.some_ms(4000..16000) };
        let cuts_before = self.network.cuts.clone();
        match fault {
            Kill => self.kill(victim),
            PowerCut => self.cut_power(victim),
            PowerCutOfAll => {
                self.cut_all_power();
                if self.dice.bool() {
                    self.swap_disk_if_survivable(victim, Disk::default());
                }
                for machine in self.machines() {
                    let outage = self.some_ms(0..3000);
                    self.after(outage, move |group| group.start(machine));
                }
            }
            EmptyDisk => self.swap_disk_if_survivable(victim, Disk::default()),
            OldDisk => {
                let (.., disk) = old_disks.iter().find(|(of, ..)| *of == victim).expect("one was just kept");
                self.swap_disk_if_survivable(victim, disk.clone());
            }
            Rot => {
                let pieces = self.hardware[victim.0].disk.holdings();
                if let Some((name, _)) =
                    self.dice.choice(pieces).filter(|(name, _)| self.can_spare(victim, *name))
                {
                    self.rot(victim, name);
                }
            }
            FullDisk => self.set_disk_full(victim, true),
            SlowDisk => self.slow_disk(victim, lasts),
            // It outlasts the other faults, and its machine's restarts.
            Limp => {
                let part = PARTS[self.dice.usize(..PARTS.len())];
                let times = if part == Part::Processor {
                    self.dice.u32(2..10)
                } else {
                    10u32.pow(self.dice.u32(1..5))
                };
                self.slow_down(victim, part, times);
                return self.after(lasts * 15, move |group| group.slow_down(victim, part, 1));
            }
            SpoiltPieces => {
                // One may follow another, on a machine that has no spare.
                self.oracle.was_spoilt = true;
                let fault = self.dice.choice([SaveFault::Delay, SaveFault::Machine, SaveFault::Other]);
                self.spoil_pieces(victim, fault);
            }
            BadMount => {
                self.oracle.was_spoilt = true;
                self.break_mount(victim);
            }
            RefusedMarks => self.refuse_marks(true),
            HungArchive => self.set_archive_hung(true),
            FullArchive => {
                let some = Room::For(self.dice.usize(..=3) * self.setup.nodes as usize);
                let room = if self.dice.bool() { some } else { Room::NotEvenForNotes };
                self.set_room_in_archive(room);
            }
            HungDisk => self.hang_disk(victim),
            HungRank => self.hang_a_rank(victim),
            HungFileServer => self.set_shared_files_hung(true),
            ShutDown => self.user_request(victim, Then::ShutDown),
            Freeze => self.freeze(victim),
            Isolation => self.isolate(victim),
            OneWayCut if self.dice.bool() => self.deafen(victim),
            OneWayCut => self.mute(victim),
            PairwiseCut => {
                let other = self.dice.choice(self.others(victim)).expect("there is always the ledger");
                self.block(victim, other);
                if self.dice.bool() {
                    self.block(other, victim);
                }
            }
            Partition => self.partition(victim),
            Reset => self.reset(victim),
            Lag => self.lag(victim, lasts / 4),
            ErraticLedger => self.set_ledger(Mood::Erratic),
            LedgerOutage => self.set_ledger(Mood::Down),
            RankKill => self.signal_a_rank(victim, 9),
            BusyRank => self.keep_a_rank_busy(victim),
            ClockJump => self.jump_clock(victim, lasts),
            Replacement if self.can_lose_disk(victim) => {
                self.destroy(victim);
                self.hardware[victim.0].is_scrapped = true;
                self.after(lasts, |group| _ = group.add_machine());
            }
            Replacement | Newcomer => _ = self.add_machine(),
            NewAllocation if self.archive.note.is_some() && !self.has_ended() => {
                self.move_to_new_allocation()
            }
            NewAllocation | UserRequest => {
                let drained = Machine(self.dice.usize(..self.hardware.len())).to_string();
                let then =
                    self.dice.choice([Then::Continue, Then::Suspend, Then::Prune, Then::Drain(drained)]);
                self.user_request(victim, then.expect("there are some"));
            }
        }
        let cuts: Vec<_> = self.network.cuts.difference(&cuts_before).copied().collect();
        self.after(lasts, move |group| {
            note!(group, "the {fault:?} of {victim} is over");
            group.network.cuts.retain(|cut| !cuts.contains(cut));
            group.mend(victim);
            match fault {
                HungFileServer => group.set_shared_files_hung(false),
                RefusedMarks => group.refuse_marks(false),
                HungArchive => group.set_archive_hung(false),
                FullArchive => group.set_room_in_archive(Room::Ample),
                _ => {}
            }
            if matches!(fault, ErraticLedger | LedgerOutage) {
                group.ledger.mood = Mood::Prompt;
            }
        });
    }

    pub(super) fn break_mount(&mut self, machine: Machine) {
        if self.dice.bool() { self.hang_mount(machine) } else { self.make_mount_read_only(machine) }
    }

    fn partition(&mut self, victim: Machine) {
        let (mut near, far): (Vec<Site>, Vec<Site>) =
            self.others(victim).into_iter().partition(|_| self.dice.bool());
        near.push(victim.into());
        for (&near, &far) in near.iter().flat_map(|near| far.iter().map(move |far| (near, far))) {
            self.block(near, far);
            self.block(far, near);
        }
    }

    fn swap_disk_if_survivable(&mut self, victim: Machine, disk: Disk) {
        if self.can_lose_disk(victim) && !self.hardware[victim.0].is_scrapped {
            self.swap_disk(victim, disk);
        }
    }

    fn can_lose_disk(&self, victim: Machine) -> bool {
        self.hardware[victim.0].disk.pieces.keys().all(|&name| self.can_spare(victim, name))
    }

    /// No promise survives the loss of every copy of a piece that is committed, or that may be about to be.
    fn can_spare(&self, victim: Machine, name: PieceName) -> bool {
        name.snapshot < self.committed()
            || self.machines().any(|other| other != victim && self.hardware[other.0].disk.has_intact(name))
    }

    pub(super) fn mend(&mut self, machine: Machine) {
        self.network.lags.remove(&machine);
        self.end_hangs(machine);
        self.mend_mount(machine);
        let hardware = &mut self.hardware[machine.0];
        (hardware.is_disk_full, hardware.disk_delay) = (false, Duration::ZERO);
        if hardware.ending.is_none() {
            self.start(machine);
        }
        self.thaw(machine);
        self.scrub(machine);
    }
}
