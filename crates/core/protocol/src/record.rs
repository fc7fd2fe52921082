//! The one value in the ledger.
//!
//! The term, the incarnation and the newest commit change by one compare-and-swap of this record. So a
//! commit cannot land after a restore has begun, and nothing lands from a coordinator that was replaced.

use crate::{
    AgentInstance, Block, Digest, Epoch, Features, History, Incarnation, JobId, NodeName, PieceName, Secret,
    Shape, SnapshotStats, Term,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Counts the writes, from 1.
    pub sequence: u64,
    pub job: JobId,
    pub secret: Secret,
    pub shape: Shape,
    /// Where the job runs, and so where its snapshots' files are. `None` on machines' own disks, where each has its own.
    pub working_directory: Option<String>,
    /// What its first machines' directories have in common. `None` until it has had enough machines to tell.
    pub directories: Option<crate::Directories>,
    pub known_paths: crate::KnownPaths,
    /// The unfinished job that this one was started in place of, with `--fresh`.
    pub discarded: Option<JobId>,
    /// The job was founded by a machine that may merely have been late for the last one. So its first start takes a
    /// majority of the machines, as founding the group's own ledger does.
    pub needs_majority: bool,
    pub term: Term,
    pub coordinator: Host,
    pub coordinator_address: String,
    /// Derived from this run's key. With it, whoever can read the archive can reach the nodes from a login node.
    pub operator_key: Secret,
    pub incarnation: Incarnation,
    /// Where each block runs or, while `halted`, where it ran last. Empty before the first start.
    pub hosts: Vec<Host>,
    /// This incarnation has not been given its hosts yet.
    pub halted: bool,
    /// A restore was announced as started, and not yet as finished.
    pub is_restoring: bool,
    /// Hosts of earlier incarnations whose ranks may still be running.
    pub suspects: Vec<AgentInstance>,
    /// No snapshot was ever given a higher number.
    pub last_snapshot: Epoch,
    /// That snapshot was started, and has neither committed nor aborted.
    pub is_snapshot_open: bool,
    pub commit: Option<Commit>,
    /// Earlier commits that are kept, oldest first. Their lost copies are not replaced.
    pub older: Vec<Commit>,
    pub retreats: Retreats,
    /// `None` if the job has no archive.
    pub archive: Option<Archived>,
    /// How often the job has been resumed from its archive with a new ledger.
    pub allocation: u32,
    /// By which this ledger's run owns the archive.
    pub claim: Claim,
    /// The [`Record::position`] of the note that this run went on from. If there is a later one, another run has been at work.
    pub resumed_from: Option<(Term, u64)>,
    /// Restores since the newest commit which the job's own processes caused.
    pub setbacks: Setbacks,
    pub stalls: crate::wait::Stalls,
    /// One entry for each such node, oldest first.
    pub slow_nodes: Vec<crate::SlowNode>,
    /// The job was suspended, and this is the last record until it is resumed.
    pub is_suspended: bool,
    /// The sequence of the last such record in this ledger that the job has been resumed from, or 0.
    #[serde(default)]
    pub resumed_after: u64,
    /// The job was refused before its first commit, and this is the last record until it is started again.
    pub is_refused: bool,
    /// The job's own exit code, once it has one.
    pub exit_code: Option<i32>,
    pub left_files: crate::LeftFiles,
    /// Empty once there is a commit.
    #[serde(default)]
    pub first_inputs: BTreeMap<Block, crate::FirstInputs>,
    /// When the hosts were chosen, no node had seen the job run. So the user has given the command again.
    pub is_new_command: bool,
    pub history: History,
    pub signals: crate::signals::Notes,
    /// What `--from` has named before [`Retreats::asked`].
    pub asked_earlier: Vec<Epoch>,
    /// The last call of `cutline after-commit` that has been run. So have all before it.
    pub last_call: Option<crate::after_commit::CallId>,
    /// None unless the job has been moved or copied.
    pub moves: Option<crate::moves::Moves>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Host {
    pub name: NodeName,
    pub life: AgentInstance,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub snapshot: Epoch,
    /// One for each block.
    pub pieces: Vec<Piece>,
    pub figures: SnapshotStats,
    /// For how long the ranks have run to get this far, lost work apart.
    pub work_ms: u64,
    pub announced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    pub digest: Digest,
    /// Where it was last known to be. A copy is counted only on a live node's own word; this says whom to
    /// ask for when there is none.
    pub holders: Vec<NodeName>,
    /// Nodes that had it when they were lost.
    pub former_holders: Vec<NodeName>,
    pub needs: Features,
    pub state_bytes: u64,
}

/// One run's turn at an archive. Each takes the number after the last, and only one can have a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub number: u32,
    pub owner: u64,
}

impl Claim {
    pub(crate) fn next(self, owner: AgentInstance) -> Self {
        Self { number: self.number.saturating_add(1), owner: owner.nonce }
    }

    /// Whether the holder of this claim must stop, if `newest` is the archive's.
    pub fn is_ousted_by(self, newest: Self) -> bool {
        newest != self && newest.number >= self.number
    }
}

/// The times that the job has gone back to an older commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retreats {
    pub count: u32,
    pub last: Epoch,
    /// The last that `--from` has named.
    pub asked: Epoch,
    /// After `--step-back`, a crash is taken for the same one until a commit has this [`Commit::work_ms`].
    pub cured_at_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Archived {
    /// The newest commit whose pieces are all in the archive.
    pub commit: Option<Commit>,
    /// The one that the archive itself is known to name, which may be the one before.
    pub noted: Epoch,
    /// The oldest that this note offers.
    pub oldest_noted: Option<Epoch>,
    /// Earlier ones that stay there, oldest first: by the [`crate::Retention`], or because the newest may hold a deadlock.
    pub older: Vec<Commit>,
    /// Nothing after this snapshot is settled, whether or not it is still kept.
    pub held: Option<Epoch>,
}

impl Archived {
    /// Those whose pieces are there, oldest first.
    pub fn commits(&self) -> impl Iterator<Item = &Commit> {
        self.older.iter().chain(&self.commit)
    }

    pub fn holds(&self, snapshot: Epoch) -> bool {
        self.commits().any(|commit| commit.snapshot == snapshot)
    }

    pub fn snapshot(&self) -> Epoch {
        self.commit.as_ref().map_or(Epoch(0), |commit| commit.snapshot)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Setbacks {
    pub crashes: u32,
    pub kills: u32,
}

impl Record {
    /// What all code takes for granted of a record. Ask it of any that comes from a disk.
    pub fn is_sound(&self) -> bool {
        let History { commits, aborts, restores, .. } = self.history;
        let counts =
            [self.sequence, self.term.0, self.incarnation.0, self.last_snapshot.0, commits, aborts, restores];
        let tries = [self.allocation, self.retreats.count, self.setbacks.crashes, self.setbacks.kills];
        let can_count_on = counts.iter().all(|&count| count < u64::MAX / 2)
            && tries.iter().all(|&count| count < u32::MAX / 2);
        can_count_on && self.fits_together()
    }

    pub(crate) fn fits_together(&self) -> bool {
        let blocks = self.shape.blocks as usize;
        let archived = self.archive.iter().flat_map(Archived::commits);
        let fits = |commit: &Commit| commit.pieces.len() == blocks && commit.snapshot <= self.last_snapshot;
        self.shape.is_sound()
            && (self.hosts.len() == blocks || self.hosts.is_empty() && self.halted)
            && archived.chain(&self.older).chain(&self.commit).all(fits)
    }

    /// Whether `--from` has taken the job back there. It may still stand in a script that is requeued.
    pub fn has_gone_back_to(&self, snapshot: Epoch) -> bool {
        snapshot == self.retreats.asked || self.asked_earlier.contains(&snapshot)
    }

    /// Its place among the archive's notes.
    pub fn position(&self) -> (Term, u64) {
        (self.term, self.sequence)
    }

    /// False if its run has said that it has stopped.
    pub fn may_be_running(&self) -> bool {
        !self.is_suspended && self.ended().is_none()
    }

    /// The snapshot that a restore would use; epoch 0, the beginning, before the first commit.
    pub fn restore_point(&self) -> Epoch {
        self.commit.as_ref().map_or(Epoch(0), |commit| commit.snapshot)
    }

    /// The newest commit lies in the archive alone, and the note there may not name it yet. It would be lost together with
    /// the ledger, so nobody is told of it, and nothing is built on it.
    pub fn is_commit_unnoted(&self) -> bool {
        let is_unnoted = |(commit, archive): (&Commit, &Archived)| {
            !commit.announced && archive.snapshot() == commit.snapshot && archive.noted != commit.snapshot
        };
        self.commit.as_ref().zip(self.archive.as_ref()).is_some_and(is_unnoted)
    }

    /// The newest commit that may be called saved. See [`Self::is_commit_unnoted`].
    pub fn saved_point(&self) -> Epoch {
        self.archive.as_ref().filter(|_| self.is_commit_unnoted()).map_or(self.restore_point(), |it| it.noted)
    }

    /// The oldest snapshot that a restore may still go back to: a kept one, or the archive's.
    ///
    /// One that is kept for fear of a deadlock does not count. The job may be waiting for a script, which would in turn
    /// wait for its files to be settled. Nor do the archive's older ones, unless they are held.
    pub fn oldest_restore_point(&self) -> Epoch {
        let fallback = self.stalls.fallback.map(|(snapshot, _)| snapshot);
        let older = self.older.iter().map(|it| it.snapshot).filter(|&it| Some(it) != fallback);
        self.archive
            .iter()
            .flat_map(|it| it.held.into_iter().chain([it.noted]))
            .chain(older)
            .fold(self.restore_point(), Epoch::min)
    }

    /// What came before this snapshot is final. [`crate::Then::Vouch`] brings it up to the oldest restore point.
    pub fn settled_point(&self) -> Epoch {
        self.oldest_kept().max(self.stalls.vouched.min(self.oldest_restore_point()))
    }

    /// The oldest snapshot that is stored anywhere, though later work may have been vouched for.
    pub fn oldest_kept(&self) -> Epoch {
        let noted = self.archive.iter().filter_map(|it| it.oldest_noted);
        self.all_kept().map(|it| it.snapshot).chain(noted).fold(self.oldest_restore_point(), Epoch::min)
    }

    pub fn committed_piece(&self, block: Block) -> Option<(PieceName, Digest)> {
        let commit = self.commit.as_ref()?;
        Some((PieceName { snapshot: commit.snapshot, block }, commit.pieces[block.0 as usize].digest))
    }

    /// Those of the older commits that only the nodes have.
    pub(crate) fn unarchived_older_pieces(&self) -> impl Iterator<Item = (PieceName, Digest)> {
        let commits =
            self.older.iter().filter(|it| self.archive.iter().all(|archive| !archive.holds(it.snapshot)));
        commits.flat_map(|commit| {
            let names = self.shape.all_blocks().map(|block| PieceName { snapshot: commit.snapshot, block });
            names.zip(commit.pieces.iter().map(|it| it.digest))
        })
    }

    /// Every commit that the job could be resumed from, oldest first.
    pub fn all_kept(&self) -> impl Iterator<Item = &Commit> {
        let archived = self.archive.iter().flat_map(Archived::commits);
        let by_number =
            archived.chain(&self.older).chain(&self.commit).map(|commit| (commit.snapshot, commit));
        BTreeMap::from_iter(by_number).into_values()
    }

    /// Those that the job can still go back to, oldest first: no script has been told that later work is final.
    pub fn all_offered(&self) -> impl Iterator<Item = &Commit> {
        self.all_kept().filter(|commit| commit.snapshot >= self.stalls.vouched)
    }

    /// Whether there is something for `cutline prune` to drop.
    pub fn has_older(&self) -> bool {
        !self.older.is_empty() || self.archive.as_ref().is_some_and(|archive| !archive.older.is_empty())
    }

    pub fn kept(&self, snapshot: Epoch) -> Option<&Commit> {
        self.all_kept().find(|commit| commit.snapshot == snapshot)
    }

    /// True if the newest commit can be had from the archive.
    pub fn is_archived(&self) -> bool {
        self.archive
            .as_ref()
            .is_some_and(|archive| archive.commit.is_some() && archive.snapshot() == self.restore_point())
    }

    /// Ends the incarnation. Its hosts are suspects until they are known to have stopped.
    pub(crate) fn halt(&mut self) {
        let suspects = self.hosts.iter().map(|host| host.life).chain(self.suspects.iter().copied());
        self.suspects = BTreeSet::from_iter(suspects).into_iter().collect();
        (self.incarnation, self.halted) = (self.incarnation.next(), true);
    }

    /// The blocks of this incarnation and their hosts; none while it is halted.
    pub fn placement(&self) -> impl Iterator<Item = (Block, &Host)> {
        self.shape.all_blocks().zip(&self.hosts).filter(|_| !self.halted)
    }

    pub fn knowledge(&self) -> Knowledge {
        Knowledge {
            job: self.job,
            allocation: self.allocation,
            sequence: self.sequence,
            retreats: self.retreats.count,
            restore_point: self.restore_point(),
        }
    }
}

/// How far a node has seen the ledger get. A ledger that is not as far has lost writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Knowledge {
    pub job: JobId,
    /// Each has a ledger of its own, which counts its writes from 1.
    pub allocation: u32,
    pub sequence: u64,
    pub retreats: u32,
    pub restore_point: Epoch,
}

impl Knowledge {
    pub fn is_ahead_of(self, record: &Record) -> bool {
        self.job == record.job && (self.sequence > record.sequence || self.knows_newer_commit(record))
    }

    pub(crate) fn knows_newer_commit(self, record: &Record) -> bool {
        (self.retreats, self.restore_point) > (record.retreats.count, record.restore_point())
    }
}

impl Commit {
    /// For one that is to be had only from the archive.
    pub(crate) fn forget_holders(&mut self) {
        self.pieces.iter_mut().for_each(|piece| (piece.holders, piece.former_holders) = Default::default());
    }
}

impl Piece {
    /// These nodes hold it now.
    pub(crate) fn move_to(&mut self, holders: Vec<NodeName>) {
        self.former_holders.append(&mut self.holders);
        self.former_holders.retain(|name| !holders.contains(name));
        self.holders = holders;
    }
}
