//! Why the files cannot be rolled back. No message offers a way on that could end in a wrong file.

use cutline_protocol::Epoch;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum RollbackError {
    #[error(
        "{0} was edited in place from outside the job, so the bytes that it had at the snapshot may be gone; it has \
         been left as it is; if the job can do without those bytes, as with a log that was rotated, add --exclude {0} to go \
         on with what is left of it, and otherwise start again with --fresh"
    )]
    Edited(PathBuf),
    #[error(
        "{0} is part of the snapshot but was removed from outside the job; if it was only moved, move it back and \
         run again; if the job can do without it, add --exclude {0}; and otherwise start again with --fresh"
    )]
    Missing(PathBuf),
    #[error(
        "{0} was removed from outside the job while the job was making it again, and no snapshot has its start; start \
         again with --fresh, and let scripts take only what `cutline files --settled` lists"
    )]
    Vanished(PathBuf),
    #[error(
        "the directory {0} was removed from outside the job, which would make it again without the files that it had at \
         the snapshot, so a script might pack it again over its own archive; put it back, or make it, and run again"
    )]
    Emptied(PathBuf),
    #[error(
        "{0} had other names (hard links) when the job removed it, and they cannot be found; start again with --fresh"
    )]
    HardLinks(PathBuf),
    #[error(
        "{0} has been replaced by a directory of another user (uid {1}); put the job's own back and run again, and \
         otherwise start again with --fresh"
    )]
    Replaced(PathBuf, u32),
    #[error(
        "{0} has no room for a copy of bytes that the rollback would remove, and that are not known to be the job's; \
         make room there, or stop the job and name another place with --kept-files"
    )]
    NoRoom(PathBuf),
    #[error(
        "{0} cannot be read, so the rollback can neither tell the job's bytes in it from other people's nor keep a copy; \
         it has been left as it is, and the last commit is intact; have its owner let you read it, and run again"
    )]
    Unreadable(PathBuf),
    #[error(
        "{0} has the inode number of a directory that the job has deleted, and holds files that the job has not made; \
         its file system has nothing else by which a rollback could tell the two apart; move it away, and run again"
    )]
    NumberReused(PathBuf),
    #[error("the undo journal is damaged or forged ({0}); start again with --fresh")]
    Damaged(String),
    #[error(
        "the undo journal {0} was deleted, wholly or in part, or is not where this run looks for it; put it back \
         and run as before, or start again with --fresh"
    )]
    Lost(PathBuf),
    #[error(
        "the undo journal's log of what a rank had read in the lost work was deleted or damaged; put it back, or if no input has \
         been changed since the snapshot, remove the directory {0}, and run again"
    )]
    ReadsLost(PathBuf),
    #[error(
        "the undo journal is on an ext4 that has no journal of its own, and the job had not ended when that was last \
         mounted; after a power cut, a change to a file may then have lost its undo record. If the disk was unmounted \
         cleanly, remove {0} and run again; otherwise start again with --fresh, after `tune2fs -O has_journal`"
    )]
    Unordered(PathBuf),
    #[error("{0}")]
    Taken(crate::TakenFiles),
    #[error(
        "{path} was made again after a loss, and no copy of it can be kept in {directory}: {cause}; the last commit is \
         intact; make room there or name another place with --kept-files, and run again"
    )]
    CannotKeep { path: PathBuf, directory: PathBuf, cause: io::Error },
    #[error(
        "snapshot {wanted} is older than the job's files, whose undo journal begins at snapshot {floor}; if --dir or the \
         archive has come from a backup, put back the newest, and otherwise start again with --fresh"
    )]
    TooFar { wanted: Epoch, floor: Epoch },
    #[error(
        "{0} was open for writing, and a lost machine may still send its cached writes; the file needs a new inode \
         against that, but has other names (hard links) that cannot be found or are in another user's directory; \
         find them with `find -samefile`, put copies in their place, and run again"
    )]
    NotFenced(PathBuf),
    #[error(
        "another run of this job has taken over its files and the undo journal {0}; resume that one instead"
    )]
    Overtaken(PathBuf),
    /// A call of an earlier incarnation may still be in flight. The text says whose, and what would end the wait.
    #[error("{0}")]
    Awaits(String),
    #[error("a later restore has taken over")]
    Superseded,
    #[error("cannot roll back {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
}

impl RollbackError {
    /// Whether trying again is useless until a person has looked.
    pub fn needs_attention(&self) -> bool {
        !matches!(self, Self::Superseded | Self::Io { .. })
    }

    /// Puts the name of a journal in the place of the descriptor through which it was read.
    pub(crate) fn naming(self, journal: &crate::Journal) -> Self {
        let (from, to) = (journal.entrance(), &journal.directory);
        match self {
            Self::Io { path, source } => {
                Self::Io { path: crate::identity::moved(&path, &from, to).unwrap_or(path), source }
            }
            Self::Damaged(what) => {
                Self::Damaged(what.replace(&*from.to_string_lossy(), &to.to_string_lossy()))
            }
            other => other,
        }
    }

    /// For `map_err`, on a call about `path`.
    pub fn at<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        |source| match source.into() {
            source if source.kind() == io::ErrorKind::InvalidData => Self::Damaged(source.to_string()),
            source => match source.get_ref().and_then(|it| it.downcast_ref()) {
                Some(Self::Replaced(path, owner)) => Self::Replaced(path.clone(), *owner),
                Some(Self::ReadsLost(path)) => Self::ReadsLost(path.clone()),
                Some(Self::NoRoom(path)) => Self::NoRoom(path.clone()),
                Some(Self::NumberReused(path)) => Self::NumberReused(path.clone()),
                Some(Self::Unreadable(path)) => Self::Unreadable(path.clone()),
                _ => Self::Io { path: path.into(), source },
            },
        }
    }
}
