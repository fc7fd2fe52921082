//! Why the files cannot be put back, and what a person can do about it.

use cutline_protocol::Epoch;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum RewindError {
    #[error(
        "{path} was edited from outside the job after the job last wrote to it, and rolling it back would \
         destroy that; keep a copy, delete {stamps} to allow the rollback, and run again"
    )]
    Edited { path: PathBuf, stamps: PathBuf },
    #[error("{0} is part of the snapshot but was removed from outside the job; put it back, and run again")]
    Missing(PathBuf),
    #[error(
        "the undo log {0} is damaged, so the job's files cannot be rolled back; start again with --fresh"
    )]
    Damaged(PathBuf),
    #[error(
        "the undo journal {journal} was deleted, wholly or in part, or is not where this run looks for it; \
         put it back and run as before, start again with --fresh, or, to go on without undoing what the job \
         did to its files after the snapshot, run `mkdir -p {waiver}`"
    )]
    Lost { journal: PathBuf, waiver: PathBuf },
    #[error(
        "{path} had other names (hard links) when the job took it away, and they cannot be put right; start \
         again with --fresh, or, to go on with them as they are, run `mkdir -p {waiver}`"
    )]
    Parted { path: PathBuf, waiver: PathBuf },
    #[error("files cannot go back to snapshot {wanted}: the undo log begins at snapshot {floor}")]
    TooFar { wanted: Epoch, floor: Epoch },
    #[error("a later restore has taken over")]
    Superseded,
    #[error("cannot roll back {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
}

impl RewindError {
    /// Whether trying again is useless until a person has looked.
    pub fn needs_attention(&self) -> bool {
        !matches!(self, Self::Superseded | Self::Io { .. })
    }

    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        |source| Self::Io { path: path.into(), source }
    }
}
