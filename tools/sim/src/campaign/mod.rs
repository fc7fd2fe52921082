//! Runs in which the group, the job and the faults are all drawn from one seed.
//!
//! Each run has a storm and then a calm. In the storm nothing need progress, but no promise may break. In
//! the calm every machine is back, and the job must reach the right answer by itself.

mod calm;
mod going_back;
mod siege;
mod storm;

use crate::{Setup, Violation, millis};
use cutline_protocol::{Event, Interval};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

/// Seeds from this one on have hung ranks and disks as well. The others keep the stories that they had before.
pub const WITH_HANGS: u64 = 1_000_000_000;

/// From this one on, they also have slow processors, disks and links, and jobs that last long enough to be moved.
pub const WITH_LIMPS: u64 = 2_000_000_000;

/// From this one on, the storm has no slow parts, and is followed by going back, and by faults that last.
pub const WITH_SIEGE: u64 = 3_000_000_000;

/// From this one on, all those kinds come again with `--store archive`, and with an archive that hangs or is full.
pub const IN_ARCHIVE: u64 = 4_000_000_000;

/// From this one on, all those come again in a Slurm step, or with mounts that fail on one machine. Pieces get spoilt too.
pub const WITH_SPOILING: u64 = 8_000_000_000;

fn has_spoiling(seed: u64) -> bool {
    seed >= WITH_SPOILING
}

fn is_in_archive(seed: u64) -> bool {
    seed % WITH_SPOILING >= IN_ARCHIVE
}

fn has_hangs(seed: u64) -> bool {
    seed % IN_ARCHIVE >= WITH_HANGS
}

fn has_limps(seed: u64) -> bool {
    (WITH_LIMPS..WITH_SIEGE).contains(&(seed % IN_ARCHIVE))
}

fn has_siege(seed: u64) -> bool {
    seed % IN_ARCHIVE >= WITH_SIEGE
}

/// What a run went through, to show that the seeds reach what they are meant to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tale {
    pub faults: u64,
    pub commits: u64,
    pub aborts: u64,
    pub restores: u64,
    pub elections: u64,
    /// Nodes that were given up for a hang.
    pub given_up: u64,
    /// Nodes that were replaced for being slow.
    pub left_behind: u64,
    /// How often the job has gone back to an older commit.
    pub retreats: u64,
    pub recorded_words: u64,
    pub virtual_us: u64,
}

impl std::ops::AddAssign for Tale {
    fn add_assign(&mut self, other: Self) {
        self.faults += other.faults;
        self.commits += other.commits;
        self.aborts += other.aborts;
        self.restores += other.restores;
        self.given_up += other.given_up;
        self.left_behind += other.left_behind;
        self.retreats += other.retreats;
        self.elections += other.elections;
        self.recorded_words += other.recorded_words;
        self.virtual_us += other.virtual_us;
    }
}

pub fn run(seed: u64, is_traced: bool) -> Result<Tale, Violation> {
    let mut group = draw_setup(seed, is_traced).start();
    note!(group, "{:?}", group.setup);
    let faults = if has_siege(seed) {
        group.step_limit = group.setup.steps / 2;
        let faults = group.storm()?;
        group.recover()?;
        faults + group.go_back_over_damage()? + group.siege()?
    } else {
        group.storm()?
    };
    group.calm()?;
    let mut tale = Tale { faults, virtual_us: group.now.as_micros() as u64, ..Tale::default() };
    tale.retreats = group.record().map_or(0, |record| record.retreats.count.into());
    for (_, event) in &group.events {
        match event {
            Event::SnapshotCommitted { channel_bytes, .. } => {
                (tale.commits, tale.recorded_words) = (tale.commits + 1, tale.recorded_words + channel_bytes);
            }
            Event::SnapshotAborted { .. } => tale.aborts += 1,
            Event::RestoreFinished { .. } => tale.restores += 1,
            Event::CoordinatorElected { .. } => tale.elections += 1,
            Event::Warning { message } if message.contains("counts as failed") => tale.given_up += 1,
            Event::Warning { message } if message.contains("is too slow: ") => tale.left_behind += 1,
            _ => {}
        }
    }
    Ok(tale)
}

fn draw_setup(seed: u64, is_traced: bool) -> Setup {
    let mut dice = fastrand::Rng::with_seed(!seed);
    // Now and then, a group so large that its tree has inner nodes, or that newcomers are sent on.
    let nodes = match dice.u8(..200) {
        0 => dice.u32(36..48),
        1..4 => dice.u32(18..24),
        _ => dice.u32(1..=4),
    };
    let spares = dice.u32(u32::from(nodes == 1)..=2);
    Setup {
        seed,
        is_traced,
        ranks: dice.u32(nodes.max(2)..=nodes * 2),
        replicas: if nodes + spares > 3 && dice.u8(..4) == 0 { 3 } else { 2 },
        interval: Interval::Every(millis(dice.u64(200..2500))),
        pack: dice.u8(..4) == 0,
        keep: dice.u32(1..=2),
        has_archive: dice.u8(..4) <= u8::from(has_siege(seed)) || seed >= IN_ARCHIVE,
        stores_in_archive: is_in_archive(seed),
        awaits_marks: has_spoiling(seed) && !is_in_archive(seed),
        machines_per_rack: dice.usize(1..=2),
        sees_deaths: dice.u8(..3) == 0,
        steps: dice.u32(8..70) * if has_limps(seed) { 4 } else { 1 },
        skew: millis([1, 50, 400, 1500][dice.usize(..4)]),
        tears_writes: dice.u8(..4) == 0,
        // So that a hang is as often shorter as longer.
        rank_timeout: millis(3000),
        ..Setup::of(nodes, spares)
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
