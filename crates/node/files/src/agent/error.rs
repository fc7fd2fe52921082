//! Why a block cannot go on with the files on this machine's own disks.

use crate::RollbackError;
use crate::places::refusal_of_write;
use cutline_protocol::{Block, RunFailure};
use std::error::Error;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error(
        "{directory} may hold files from an earlier part of the run, and cannot be cleaned: {cause}; to use this \
         machine again, replace that directory by a new one with the job's inputs, and repeat the command there"
    )]
    Unclean { directory: PathBuf, cause: Box<dyn Error + Send + Sync> },
    #[error(
        "another user has taken the name {path}, which the ranks' $TMPDIR needs: {cause}; to use this machine again, \
         have that removed, and repeat the command there"
    )]
    Taken { path: PathBuf, cause: io::Error },
    /// The same as `Unclean`, in a directory that several nodes have turned out to share.
    #[error("cannot put the job's files back: {0}")]
    SharedAndUnclean(Arc<RollbackError>),
    #[error(
        "block {block} has files in {directory}, which on this machine is shared, not writable or not named by \
         --local; run the same command in the same kind of directory on every machine"
    )]
    NoDirectory { block: Block, directory: String },
    #[error(
        "blocks {} and {} each had a {path} of their own, and are now on one machine; run again with a machine \
         for each and without --pack, or give the path to --exclude",
        blocks[0], blocks[1]
    )]
    Collision { blocks: [Block; 2], path: PathBuf },
    #[error(
        "block {block} has looked at {path}, which a block from another machine has made, changed or removed on this \
         one; run again with a machine for each block and without --pack"
    )]
    Seen { block: Block, path: PathBuf },
    #[error(
        "blocks {} and {} began in the same {directory}, and now each has a directory of its own under that name, so \
         they would not see each other's files; run again on machines that all share it",
        blocks[0], blocks[1]
    )]
    Parted { blocks: [Block; 2], directory: PathBuf },
    #[error(
        "blocks {} and {} began in separate directories, and now run on two nodes that share {directory}; run again \
         with one node on each machine",
        blocks[0], blocks[1]
    )]
    Joined { blocks: [Block; 2], directory: PathBuf },
    #[error(
        "the job has changed its input {0}, which on this machine has other names (hard links), and cutline cannot \
         tell whether those should change too; start again with --fresh and a plain copy of the file"
    )]
    LinkedInput(PathBuf),
    #[error(
        "{0} has changed during a command of `cutline after-commit`, and this machine has since been given another \
         file of that name; move that one away, and run the same command again"
    )]
    Contested(PathBuf),
    #[error(
        "the job has been moved from {0}, and that name no longer leads to it; rename whatever has it now, \
         and resume"
    )]
    OldName(PathBuf),
    /// The restore takes back what the job has done by that name, and then stops at the name.
    #[error("the job's old name {0} has been taken from it")]
    OldNameLost(PathBuf),
    #[error("a rank of block {block} {}", refusal_of_write(path))]
    Outside { block: Block, path: PathBuf },
}

impl DiskError {
    /// What a node reports for `error`, if one of these is behind it.
    pub fn run_failure_behind(error: &io::Error) -> Option<RunFailure> {
        error.get_ref()?.downcast_ref::<Self>().map(Self::run_failure)
    }

    pub fn run_failure(&self) -> RunFailure {
        match self {
            Self::Unclean { .. } | Self::Taken { .. } | Self::NoDirectory { .. } => {
                RunFailure::Unusable(self.to_string())
            }
            Self::Contested(_) => RunFailure::StaleInput(self.to_string()),
            Self::OldNameLost(_) => RunFailure::Interrupted(self.to_string()),
            Self::Outside { .. } => RunFailure::Unsupported(self.to_string()),
            Self::SharedAndUnclean(cause) if !cause.needs_attention() => {
                RunFailure::NodeFailed(self.to_string())
            }
            Self::SharedAndUnclean(_)
            | Self::Collision { .. }
            | Self::Seen { .. }
            | Self::Parted { .. }
            | Self::Joined { .. }
            | Self::OldName(_)
            | Self::LinkedInput(_) => RunFailure::InDoubt(self.to_string()),
        }
    }
}

impl From<DiskError> for io::Error {
    fn from(error: DiskError) -> Self {
        Self::other(error)
    }
}

/// What went wrong in a directory that the job can do without. The error's own advice, to start again, would be wrong.
pub(super) fn without_advice(error: &RollbackError) -> String {
    match error {
        RollbackError::Lost(_) => "its undo journal was deleted, wholly or in part".into(),
        RollbackError::Damaged(_) => "its undo journal is damaged".into(),
        RollbackError::Unordered(_) => {
            "it is on an ext4 without a journal of its own, where a power cut may have taken undo records"
                .into()
        }
        RollbackError::Edited(path)
        | RollbackError::Missing(path)
        | RollbackError::HardLinks(path)
        | RollbackError::Emptied(path)
        | RollbackError::Vanished(path) => {
            format!("{} is not as the job left it", path.display())
        }
        error => error.to_string(),
    }
}
