//! What the user asked for. It is the same on every node, because the command is.

use crate::{Block, Epoch, Rank, RankLayout, Record, Secret, Time};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

// What is off by default here is explained at its option, in crates/cli/cli/src/arguments.rs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub shape: Shape,
    /// How many ranks each of the command's programs has.
    pub ranks_by_program: Vec<u32>,
    /// See [`Record::working_directory`].
    pub working_directory: Option<String>,
    /// The [`Record::moves`] of the job that the command has found, which may be one that it replaces.
    pub moves: Option<crate::moves::Moves>,
    /// This machine's, to hold against [`Record::directories`]. Empty if it knows its job in another way.
    pub directories: crate::Directories,
    pub spares: u32,
    /// Those of the spares that were meant to work, but that a job from the archive has no blocks for.
    pub surplus: u32,
    pub replicas: u32,
    pub interval: Interval,
    /// The most that the automatic interval should make one machine write in a day.
    pub daily_write_bytes: Option<u64>,
    /// How long to wait for enough machines; `None` is for ever.
    pub wait: Option<Duration>,
    /// How long a rank or a disk may hang before it counts as failed.
    pub rank_timeout: Duration,
    /// How long every rank may wait for a message in vain before the job counts as stalled.
    pub stall_timeout: Duration,
    /// With no spare left, put a lost block on a survivor that has the memory for it.
    pub pack: bool,
    /// Resume a job that ended with a failure of its own.
    pub retry: bool,
    /// Replace a job that is in the ledger and not running. A ledger on the nodes' own disks needs no such
    /// help: it is discarded with them.
    pub replace: bool,
    pub rerun: crate::Rerun,
    /// How many commits to keep, the newest included.
    pub keep: u32,
    /// Go back to this kept commit.
    pub from: Option<Epoch>,
    /// Go back to older commits, one after the other, if a crash repeats.
    pub steps_back: bool,
    pub retention: crate::Retention,
    /// What the archive's marks add to that job's [`crate::wait::Stalls::vouched`].
    pub vouched: (crate::JobId, Epoch),
    pub has_archive: bool,
    /// `--store archive`: hosts write their pieces straight there, and no node keeps a copy.
    #[serde(default)]
    pub stores_in_archive: bool,
    /// The archive's record of the job, for an empty ledger to go on from; or why it must not.
    pub heritage: Option<Result<Record, String>>,
    /// The job goes on from the newest commit of its heritage, which is on the machines' disks and not in the archive.
    #[serde(default)]
    pub resumes_from_disks: bool,
    /// The next run will not open this ledger, so a commit is announced only after [`crate::Node::handle_mark`].
    #[serde(default)]
    pub awaits_marks: bool,
    /// If those disks turn out to lack a piece of it, the job goes back to the archive's commit.
    #[serde(default)]
    pub falls_back_on_archive: bool,
    /// The newest commit that the command has found a trace of. If a ledger is founded on an older one, that is said.
    #[serde(default)]
    pub newest_known: Epoch,
    /// The archive's newest claim when this command started.
    pub last_claim: crate::Claim,
    /// The secret of the job that this node would found.
    pub new_secret: Secret,
    /// See [`Record::operator_key`].
    pub operator_key: Secret,
    /// The Unix time at which this node's clock read zero. A coordinator's heartbeats overrule it.
    pub unix_origin: Duration,
    pub timeouts: crate::Timeouts,
}

/// What a snapshot can only be resumed as.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    /// The programs with their arguments and rank counts, as the user would write them.
    pub command: String,
    pub ranks: u32,
    /// One for each working node.
    pub blocks: u32,
    /// It began on one machine, so every file counts as shared and none travels with a block.
    pub shares_all_files: bool,
    /// Empty if the ranks are dealt evenly.
    #[serde(default)]
    pub layout: RankLayout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interval {
    Auto,
    Every(Duration),
    Off,
}

impl Settings {
    /// See [`Self::from`]. `None` once the job has gone back there.
    pub(crate) fn wanted_retreat(&self, record: &Record) -> Option<Epoch> {
        self.from.filter(|&snapshot| !record.has_gone_back_to(snapshot))
    }

    /// With fewer live nodes, nothing can commit.
    pub(crate) fn nodes_for_commit(&self) -> usize {
        if self.stores_in_archive { 1 } else { self.replicas as usize }
    }

    pub(crate) fn unix_ms(&self, now: Time) -> u64 {
        (self.unix_origin + now.0).as_millis() as u64
    }
}

impl Shape {
    pub fn all_blocks(&self) -> impl Iterator<Item = Block> + use<> {
        (0..self.blocks).map(Block)
    }

    pub fn ranks_of(&self, block: Block) -> impl Iterator<Item = Rank> + use<> {
        self.rank_range(block).map(Rank)
    }

    /// For the user. The commands of `--beside` are saved as ranks are, under the numbers that follow the last rank's.
    pub fn name_of(&self, rank: Rank) -> String {
        match rank.0.checked_sub(self.ranks) {
            Some(index) => format!("command {} of --beside", index + 1),
            None => format!("rank {rank}"),
        }
    }

    /// The size of the largest block that has any of these ranks.
    pub fn largest_block_of(&self, ranks: Range<u32>) -> u32 {
        if self.layout.is_empty() {
            return self.ranks.div_ceil(self.blocks);
        }
        let blocks = self.all_blocks().map(|block| self.rank_range(block));
        blocks
            .filter(|it| it.start < ranks.end && ranks.start < it.end)
            .map(|it| it.end - it.start)
            .max()
            .unwrap_or(0)
    }

    /// Any node may come to run it.
    pub fn largest_block(&self) -> u32 {
        self.largest_block_of(0..self.ranks)
    }

    pub(crate) fn is_sound(&self) -> bool {
        let Self { ranks, blocks, layout, .. } = self;
        *blocks > 0
            && (layout.is_empty()
                || layout.is_sound() && (layout.nodes(), layout.ranks()) == (*blocks, *ranks))
    }

    /// Without a layout, ranks are dealt in even blocks, the first ones taking the remainder.
    pub fn rank_range(&self, block: Block) -> Range<u32> {
        if !self.layout.is_empty() {
            return self.layout.rank_range(block.0);
        }
        let first = |block: u32| block * (self.ranks / self.blocks) + block.min(self.ranks % self.blocks);
        first(block.0)..first(block.0 + 1)
    }
}

impl std::fmt::Display for Shape {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "`{}` on {} working nodes", self.command, self.blocks)?;
        if self.layout.is_empty() { Ok(()) } else { write!(f, " with --layout {}", self.layout) }
    }
}
