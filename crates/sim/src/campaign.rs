//! Runs in which the group, the job and the faults are all drawn from one seed.
//!
//! Each run has a storm and then a calm. In the storm nothing need progress, but no promise may break. In
//! the calm every machine is back, and the job must reach the right answer by itself.

use crate::disk::Disk;
use crate::{Group, Machine, Mood, Setup, Site, Violation, millis, secs};
use cutline_protocol::{Ending, Event, Interval, PieceName, Then};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

/// How long the job may take to finish once the faults have stopped.
const CALM: Duration = secs(180);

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
    Newcomer,
    Wish,
}

const FAULTS: [Fault; 20] = {
    use Fault::*;
    [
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
        Newcomer,
        Wish,
    ]
};

/// What a run went through, to show that the seeds reach what they are meant to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tale {
    pub faults: u64,
    pub commits: u64,
    pub aborts: u64,
    pub restores: u64,
    pub elections: u64,
    pub recorded_words: u64,
    pub virtual_us: u64,
}

impl std::ops::AddAssign for Tale {
    fn add_assign(&mut self, other: Self) {
        self.faults += other.faults;
        self.commits += other.commits;
        self.aborts += other.aborts;
        self.restores += other.restores;
        self.elections += other.elections;
        self.recorded_words += other.recorded_words;
        self.virtual_us += other.virtual_us;
    }
}

pub fn run(seed: u64, is_traced: bool) -> Result<Tale, Violation> {
    let mut group = draw_setup(seed, is_traced).start();
    note!(group, "{:?}", group.setup);
    let faults = group.storm()?;
    group.calm()?;
    let mut tale = Tale { faults, virtual_us: group.now.as_micros() as u64, ..Tale::default() };
    for (_, event) in &group.events {
        match event {
            Event::SnapshotCommitted { channel_bytes, .. } => {
                (tale.commits, tale.recorded_words) = (tale.commits + 1, tale.recorded_words + channel_bytes);
            }
            Event::SnapshotAborted { .. } => tale.aborts += 1,
            Event::RestoreFinished { .. } => tale.restores += 1,
            Event::CoordinatorElected { .. } => tale.elections += 1,
            _ => {}
        }
    }
    Ok(tale)
}

fn draw_setup(seed: u64, is_traced: bool) -> Setup {
    let mut dice = fastrand::Rng::with_seed(!seed);
    // Now and then, a group large enough for the tree to have inner nodes.
    let nodes = if dice.u8(..50) == 0 { dice.u32(18..24) } else { dice.u32(1..=4) };
    let spares = dice.u32(u32::from(nodes == 1)..=2);
    Setup {
        seed,
        is_traced,
        ranks: dice.u32(nodes.max(2)..=nodes * 2),
        replicas: if nodes + spares > 3 && dice.u8(..4) == 0 { 3 } else { 2 },
        interval: Interval::Every(millis(dice.u64(200..2500))),
        pack: dice.u8(..4) == 0,
        machines_per_rack: dice.usize(1..=2),
        sees_deaths: dice.u8(..3) == 0,
        steps: dice.u32(8..70),
        skew: millis([1, 50, 400, 1500][dice.usize(..4)]),
        ..Setup::of(nodes, spares)
    }
}

impl Group {
    /// Returns the number of faults.
    fn storm(&mut self) -> Result<u64, Violation> {
        // A run with only a few kinds of fault goes deeper into each than one with all of them would.
        let kinds: Vec<_> =
            (0..self.dice.usize(1..8)).map(|_| FAULTS[self.dice.usize(..FAULTS.len())]).collect();
        let mut old_disks = Vec::new();
        let faults = self.dice.u64(1..12);
        for _ in 0..faults {
            self.await_opening()?;
            let victim = match self.dice.u8(..3) {
                0 if self.record().is_some() => self.coordinator(),
                _ => Machine(self.dice.usize(..self.hardware.len())),
            };
            old_disks.push((victim, self.hardware[victim.0].disk.clone()));
            let fault = kinds[self.dice.usize(..kinds.len())];
            self.inflict(fault, victim, &old_disks);
        }
        let aftermath = self.some_ms(0..8000);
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

    fn inflict(&mut self, fault: Fault, victim: Machine, old_disks: &[(Machine, Disk)]) {
        // As often shorter than the silence that is tolerated as longer.
        let lasts = if self.dice.bool() { self.some_ms(0..4000) } else { self.some_ms(4000..16000) };
        let cuts_before = self.network.cuts.clone();
        match fault {
            Fault::Kill => self.kill(victim),
            Fault::PowerCut => self.cut_power(victim),
            Fault::PowerCutOfAll => {
                self.cut_all_power();
                if self.dice.bool() {
                    self.swap_disk_if_survivable(victim, Disk::default());
                }
                for machine in self.machines() {
                    let outage = self.some_ms(0..3000);
                    self.after(outage, move |group| group.start(machine));
                }
            }
            Fault::EmptyDisk => self.swap_disk_if_survivable(victim, Disk::default()),
            Fault::OldDisk => {
                let (_, disk) = old_disks.iter().find(|(of, _)| *of == victim).expect("one was just kept");
                self.swap_disk_if_survivable(victim, disk.clone());
            }
            Fault::Rot => {
                let pieces = self.hardware[victim.0].disk.holdings();
                if let Some((name, _)) =
                    self.dice.choice(pieces).filter(|(name, _)| self.can_spare(victim, *name))
                {
                    self.rot(victim, name);
                }
            }
            Fault::FullDisk => self.set_disk_full(victim, true),
            Fault::SlowDisk => self.slow_disk(victim, lasts),
            Fault::Freeze => self.freeze(victim),
            Fault::Isolation => self.isolate(victim),
            Fault::OneWayCut if self.dice.bool() => self.deafen(victim),
            Fault::OneWayCut => self.mute(victim),
            Fault::PairwiseCut => {
                let other = self.dice.choice(self.others(victim)).expect("there is always the ledger");
                self.block(victim, other);
                if self.dice.bool() {
                    self.block(other, victim);
                }
            }
            Fault::Partition => self.partition(victim),
            Fault::Reset => self.reset(victim),
            Fault::Lag => self.lag(victim, lasts / 4),
            Fault::ErraticLedger => self.set_ledger(Mood::Erratic),
            Fault::LedgerOutage => self.set_ledger(Mood::Down),
            Fault::RankKill => self.signal_a_rank(victim, 9),
            Fault::Newcomer => _ = self.add_machine(),
            Fault::Wish => {
                let drained = Machine(self.dice.usize(..self.hardware.len())).to_string();
                let then = self.dice.choice([Then::Continue, Then::Suspend, Then::Drain(drained)]);
                self.wish(victim, then.expect("there are three"));
            }
        }
        let cuts: Vec<_> = self.network.cuts.difference(&cuts_before).copied().collect();
        self.after(lasts, move |group| {
            note!(group, "the {fault:?} of {victim} is over");
            group.network.cuts.retain(|cut| !cuts.contains(cut));
            group.mend(victim);
            if matches!(fault, Fault::ErraticLedger | Fault::LedgerOutage) {
                group.ledger.mood = Mood::Prompt;
            }
        });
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
        let pieces = self.hardware[victim.0].disk.holdings();
        if pieces.iter().all(|(name, _)| self.can_spare(victim, *name)) {
            self.swap_disk(victim, disk);
        }
    }

    /// No promise survives the loss of every copy of a piece that is committed, or that may be about to be.
    fn can_spare(&self, victim: Machine, name: PieceName) -> bool {
        name.snapshot < self.committed()
            || self.machines().any(|other| other != victim && self.hardware[other.0].disk.has_intact(name))
    }

    fn mend(&mut self, machine: Machine) {
        self.network.lags.remove(&machine);
        let hardware = &mut self.hardware[machine.0];
        (hardware.is_disk_full, hardware.disk_delay) = (false, Duration::ZERO);
        if hardware.ending.is_none() {
            self.start(machine);
        }
        self.thaw(machine);
        self.scrub(machine);
    }

    fn calm(&mut self) -> Result<(), Violation> {
        note!(self, "the calm begins");
        self.heal();
        self.ledger.mood = Mood::Prompt;
        self.machines().for_each(|machine| self.mend(machine));
        let deadline = self.now + CALM;
        let is_finished = |ending: &Option<Ending>| matches!(ending, Some(Ending::Finished(_)));
        while !self.hardware.iter().all(|hardware| is_finished(&hardware.ending)) {
            if self.now > deadline {
                let waiting =
                    self.machines().filter(|machine| !is_finished(&self.hardware[machine.0].ending));
                return Err(Violation::Stuck(format!(
                    "the job is not over on {:?}",
                    Vec::from_iter(waiting)
                )));
            }
            self.try_until(millis(500), |_| false)?;
            // A job that was suspended is resumed by its user.
            for machine in self.machines() {
                if !is_finished(&self.hardware[machine.0].ending) {
                    self.start(machine);
                }
            }
        }
        Ok(())
    }
}

/// Runs all these seeds on `threads` threads. Returns what they went through together, and those that failed.
pub fn run_many(seeds: Range<u64>, threads: usize) -> (Tale, Vec<(u64, Violation)>) {
    let (next, outcome) = (AtomicU64::new(seeds.start), Mutex::new((Tale::default(), Vec::new())));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            // The thread's name is all that a panic in the protocol says about where it happened.
            let one = thread::Builder::new().name(format!("seed {seed}")).spawn(move || run(seed, false));
            let result = one.expect("a thread can be started").join().unwrap_or(Err(Violation::Panic));
            let (total, failures) = &mut *outcome.lock().expect("nothing panics under this lock");
            match result {
                Ok(tale) => *total += tale,
                Err(violation) => failures.push((seed, violation)),
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    outcome.into_inner().expect("nothing panics under this lock")
}
