//! The instruments: ways to run a program, to disturb it and to watch it.

mod directory;
mod job;
mod load;
mod meter;
mod processes;
mod programs;
mod protected;
mod scratch;
pub(crate) mod stock;
mod trial;
pub(crate) mod turns;
pub(crate) mod yardsticks;

pub(crate) use job::{Finished, Job, now};
pub(crate) use load::Load;
pub(crate) use meter::Span;
pub(crate) use processes::{Process, cores};
pub(crate) use protected::Run;
pub(crate) use trial::{Plan, Snapshot, Trial, Victim};

use crate::options::{Options, Part};
use anyhow::{Context, Result, ensure};
use scratch::Scratch;
use std::cell::OnceCell;
use std::path::{Path, PathBuf};

/// What the figures share, so that nothing is built or run twice.
pub(crate) struct Rig<'a> {
    pub(crate) options: &'a Options,
    pub(crate) cutline: PathBuf,
    scratch: Scratch,
    traffic: OnceCell<Load>,
    trials: OnceCell<Vec<Trial>>,
    disks: OnceCell<Vec<yardsticks::Disk>>,
}

impl<'a> Rig<'a> {
    pub(crate) fn new(options: &'a Options) -> Result<Self> {
        let Options { ranks, nodes, dir, cutline, .. } = options;
        ensure!(*ranks >= usize::from(*nodes), "every node needs a rank; raise --ranks or lower --nodes");
        let cutline = match cutline {
            Some(other) => {
                other.canonicalize().with_context(|| format!("cannot find {}", other.display()))?
            }
            None => std::env::current_exe()?,
        };
        let scratch = Scratch::new(dir)?;
        eprintln!("working in {}", scratch.on_disk.path().display());
        let (traffic, trials, disks) = Default::default();
        Ok(Self { options, cutline, scratch, traffic, trials, disks })
    }

    pub(crate) fn scratch(&self) -> &Path {
        self.scratch.on_disk.path()
    }

    /// The traffic example, with a second's work in each step.
    pub(crate) fn traffic(&self) -> Result<&Load> {
        once(&self.traffic, || self.bare_traffic()?.calibrated())
    }

    /// That load through snapshots and a death, with every core at its disposal.
    pub(crate) fn trials(&self) -> Result<&[Trial]> {
        let wants = |part| self.options.parts().contains(&part);
        let death = (wants(Part::Recovery) || wants(Part::Goodput)).then_some(Victim::Ordinary);
        let plan = Plan { memory: wants(Part::Memory), death };
        Ok(once(&self.trials, || self.repeat(|| Trial::run(self, self.traffic()?, plan)))?)
    }

    /// The disk's own speed, with as many bytes as that load's snapshots have.
    pub(crate) fn disks(&self) -> Result<&[yardsticks::Disk]> {
        let state = self.options.state * self.options.ranks as u64;
        Ok(once(&self.disks, || self.repeat(|| yardsticks::disk(self.scratch(), state)))?)
    }

    pub(crate) fn repeat<T>(&self, mut measure: impl FnMut() -> Result<T>) -> Result<Vec<T>> {
        (0..self.options.repeats).map(|_| measure()).collect()
    }
}

fn once<T>(cell: &OnceCell<T>, make: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(made) => Ok(made),
        None => make().map(|made| cell.get_or_init(|| made)),
    }
}
