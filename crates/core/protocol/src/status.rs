//! What every agent reports, on every heartbeat: how things are.

use crate::after_commit::{CallId, CallState};
use crate::audit::Tally;
use crate::wait::{RankWait, Wait};
use crate::{
    Block, CopyId, Digest, Epoch, Incarnation, Knowledge, Member, NodeName, PieceName, Rank, SnapshotStats,
    Stamp,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Grows with every status of this life, so that one that took a detour is not believed over a newer.
    pub sequence: u64,
    /// The newest heartbeat heard. A node is alive while this moves, which proves both directions.
    pub heartbeat: Stamp,
    pub facts: Arc<NodeReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub member: Member,
    pub knowledge: Option<Knowledge>,
    /// In this life. If no node has, a new command is resuming the job.
    pub has_seen_job_run: bool,
    /// What its own directories say of earlier runs, until this one has a commit.
    pub earlier_runs: Vec<crate::EarlierRun>,
    /// The incarnation that `progress` and `blocks` speak of.
    pub incarnation: Incarnation,
    pub progress: Progress,
    pub blocks: Vec<BlockReport>,
    pub run_failure: Option<RunFailure>,
    /// What is durable and intact in its store now.
    pub holdings: Vec<(PieceName, Digest)>,
    /// False until it has looked.
    pub has_listed_holdings: bool,
    /// The group's own ledger has a member on it, and is not yet ready to lose that.
    pub has_vote: bool,
    /// Its parent in the tree does not answer it, though the heartbeat comes another way. So it may miss other nodes too.
    pub is_on_detour: bool,
    /// Its working directory, or one that `--local` names, is on its own disk.
    pub has_own_directories: bool,
    /// Its store has given something up for an error that may pass, so a piece that it lacks may come back.
    pub has_had_read_errors: bool,
    pub failed_copies: Vec<(CopyId, CopyFault)>,
    /// The channel addresses of nodes that its ranks have long been unable to reach.
    pub unreachable: Vec<String>,
    pub hang: Option<Hang>,
    pub rates: crate::Rates,
    pub user_requests: Vec<UserRequest>,
    /// How its share of the last order for the archive has ended.
    pub archived: Option<(Stamp, Result<(), crate::ArchiveFault>)>,
    /// The last snapshot for whose piece it has found no room in the archive, with `--store archive`.
    pub archive_full_at: Epoch,
    /// How its share of the last rehearsal has ended.
    pub rehearsed: Option<(Stamp, Result<(), crate::RehearsalFault>)>,
    /// The commit named by the last note that it wrote in the archive, as coordinator.
    pub noted: Option<Result<Epoch, crate::ArchiveFault>>,
    /// The id of the newest signal in that note.
    pub noted_signal: Option<u64>,
    /// The last call of `cutline after-commit` that it was given, in whichever incarnation.
    pub call: Option<(CallId, CallState)>,
    /// The most urgent that it has had.
    pub notice: Option<crate::after_commit::Notice>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    /// Ranks of an earlier incarnation may still be there.
    Stopping,
    Stopped,
    Rewound,
    /// It has heard of the ending, and has nothing more to print.
    Left,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockReport {
    pub block: Block,
    pub state: BlockState,
    /// In rank order, once loaded.
    pub pids: Vec<u32>,
    pub saving: Option<(Epoch, Saving)>,
    /// A snapshot whose piece the host has no room for. It hands the piece to one peer, and keeps no copy.
    pub relayed: Option<Epoch>,
    /// It has long waited for room for its files, and cannot be loaded without.
    pub lacks_room: bool,
    /// How many bytes its last piece has added to the store. About as many travel to a node that has the one before.
    pub new_bytes: u64,
    /// Why one of its ranks does not get ready for a snapshot.
    pub waiting: Option<Waiting>,
    /// A process or a connection of the program's that cannot be saved, and has kept a rank from its cut.
    pub hindrance: Option<Waiting>,
    /// In rank order, while all its ranks wait for messages or have exited.
    pub waits: Option<Vec<RankWait>>,
    /// The newest snapshot at whose cut they all did.
    pub wait_at_cut: Option<(Epoch, Wait)>,
    /// With `--output committed`: the newest commit whose whole lines have all been printed.
    pub printed: Epoch,
    /// Known while a restored block is loaded and not yet running.
    pub inputs: crate::InputCheck,
    /// Known once the block has finished.
    pub results: Results,
    /// The first of its calls of `cutline after-commit` that is not known to have been run.
    pub next_call: Option<CallId>,
    /// The commands of `--beside` belong to it.
    pub has_beside: bool,
    pub fate: RankFate,
}

/// What has become of the processes of a block's ranks. Unless all are kept, the job cannot be saved any more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RankFate {
    /// One that has exited stays as a process.
    #[default]
    Kept,
    /// They have exited, and have been let go for the sake of a child that may be waiting for that.
    Released,
    /// Some rank has called `MPI_Abort` with 0, so all are killed and count as having exited with that.
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub snapshot: Epoch,
    pub rank: Rank,
    pub reason: String,
}

/// Something on a node that has made no progress for [`crate::time::hang_notice`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hang {
    pub kind: HangKind,
    pub rank: Option<Rank>,
    pub reason: String,
    /// A shared directory that does not answer this node, and may be the cause.
    pub place: Option<String>,
    /// It has outlasted [`crate::Settings::rank_timeout`], and the node can do nothing about it.
    pub is_overdue: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HangKind {
    /// A rank, or the writer of its image. The node itself kills that in the end.
    Stopped,
    /// The disk under the node's store.
    Disk,
    /// A process is stuck in the kernel for some other reason, and may be beyond killing.
    Stuck,
    /// One of the [`crate::Witnesses`] gets no answer from a file system of the job's.
    Shared,
}

/// Where the files are that a block leaves behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Results {
    /// No one machine could take any with it.
    #[default]
    Shared,
    /// On its host's own disks.
    Own,
    /// Likewise, having been brought there from another machine.
    Moved,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlockState {
    Loading,
    Loaded,
    Running,
    /// Every rank has exited with 0, and a child can still write to their output. Jobs without `--beside` skip this state.
    AwaitsChildren,
    /// Every rank has exited with 0, and a command of `--beside` runs on. Blocks without one skip this state.
    RanksEnded,
    /// Every rank has exited with 0, but the last output must wait until all blocks have: it is uncommitted, or
    /// a child is still to write it. Other blocks skip this state.
    Exited,
    /// Every rank has exited with 0, its files are synced and its output is printed.
    Finished,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Saving {
    Prepared,
    /// Every rank has cut, and has had a marker on every channel that it knows of.
    Counted(Tally),
    Saved(Digest, SnapshotStats),
    Failed(SaveFault, String),
}

/// Why a snapshot has failed, as far as the cure depends on that. Of several, the first here counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SaveFault {
    /// A disk is full or slow. That only delays snapshots, for however long.
    Delay,
    /// This node's disk, or its mount of a file system, has failed.
    Machine,
    /// Something else, most likely in the program.
    Other,
    /// It only follows from what has happened to another rank.
    Peer,
}

impl SaveFault {
    pub fn of(error: &(dyn std::error::Error + 'static)) -> Self {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        let mut kinds = crate::causes(error).filter_map(|it| it.downcast_ref().map(std::io::Error::kind));
        match kinds.any(|kind| matches!(kind, StorageFull | QuotaExceeded)) {
            true => Self::Delay,
            false if crate::is_machine_trouble(error) => Self::Machine,
            false => Self::Other,
        }
    }
}

/// Something that this incarnation cannot go on from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RunFailure {
    /// A rank's own exit with a code other than 0, or its call of `MPI_Abort`.
    Exited(Rank, i32),
    Signalled(Rank, i32),
    /// The ranks were lost through no fault of the program's; a restore should cure it.
    Interrupted(String),
    /// A [transient](crate::ErrorClass::Transient) error on this node. The job is restored, and the next time elsewhere.
    NodeFailed(String),
    /// Likewise: the fabric brings it nothing from the node of this rank. The fault may be at either end.
    Unheard(Rank, String),
    Unsupported(String),
    InDoubt(String),
    /// This node must not run ranks, because of what is on its disks. Another machine may do.
    Unusable(String),
    /// Likewise, because its copy of an input is not the one that the ranks had. Without a spare, the job stops.
    StaleInput(String),
    /// An undo journal is not where this node looks for it. Another machine may see it.
    NoJournal(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyFault {
    /// The fetching node cannot store it.
    Disk(String),
    /// The other node, or the way to it, failed.
    Source(String),
}

/// A user's request: a commit newer than `after`, and then perhaps something more.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserRequest {
    pub after: Epoch,
    pub then: Then,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Then {
    Continue,
    Suspend,
    Drain(NodeName),
    /// Drop the older commits.
    Prune,
    /// Give up going back to commits that are kept only as history, or for fear of a deadlock. Needs no new commit.
    Vouch,
    /// The machine that wishes this is being shut down. If most are, that is a batch system's notice, and suspends the job.
    ShutDown,
    /// Note a signal for the ranks. Needs no commit.
    Signal(crate::signals::Signal),
}

impl RunFailure {
    /// Whether it may follow from another rank's end.
    pub(crate) fn is_the_programs(&self) -> bool {
        const SIGKILL: i32 = 9;
        matches!(self, Self::Exited(..)) || matches!(self, Self::Signalled(_, signal) if *signal != SIGKILL)
    }
}

impl NodeReport {
    pub fn is_hang_overdue(&self) -> bool {
        self.hang.as_ref().is_some_and(|hang| hang.is_overdue)
    }

    /// The node wants the job to stop, and was away while it did so and was resumed. That wish has been granted, and is
    /// none for the run of `record`.
    pub(crate) fn has_missed_its_suspension(&self, record: &crate::Record) -> bool {
        let is_earlier = |known: Knowledge| {
            known.job == record.job
                && (known.allocation, known.sequence) <= (record.allocation, record.resumed_after)
        };
        self.knowledge.is_some_and(is_earlier)
            && self
                .user_requests
                .iter()
                .any(|user_request| matches!(user_request.then, Then::Suspend | Then::ShutDown))
    }

    pub fn block(&self, block: Block) -> Option<&BlockReport> {
        self.blocks.iter().find(|facts| facts.block == block)
    }
}
