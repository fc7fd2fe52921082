//! Why the files cannot be rolled back. No message offers a way on that could end in a wrong file.

use cutline_protocol::{Epoch, OUTSIDER_CURE};
use std::io;
use std::path::{Path, PathBuf};

/// A variant that has a cure is worded in [`Self::explain`].
#[derive(Debug, thiserror::Error)]
#[error("{}", self.cause_and_hint())]
pub enum RollbackError {
    Edited(PathBuf),
    /// `--if-taken redo` cannot undo the edits of these.
    StillEdited(crate::TakenFiles),
    Missing(PathBuf),
    Vanished(PathBuf),
    Emptied(PathBuf),
    HardLinks(PathBuf),
    Replaced(PathBuf, u32),
    NoRoom(PathBuf),
    Unreadable(PathBuf),
    /// The rollback has cut this log back just as another program appended to it.
    LineLost(PathBuf),
    NumberReused(PathBuf),
    Damaged(String),
    Lost(PathBuf),
    ReadsLost(PathBuf),
    Unordered(PathBuf),
    #[error("{0}")]
    Taken(crate::TakenFiles),
    CannotKeep {
        path: PathBuf,
        directory: PathBuf,
        cause: io::Error,
    },
    TooFar {
        wanted: Epoch,
        floor: Epoch,
    },
    NotFenced(PathBuf),
    Overtaken(PathBuf),
    /// The journal in `directory` was written in `origin`, and its records name the files there.
    Copied {
        directory: PathBuf,
        origin: PathBuf,
    },
    /// A call of an earlier incarnation may still be in flight. The text says whose, and what would end the wait.
    #[error("{0}")]
    Awaits(String),
    #[error("a later restore has taken over")]
    Superseded,
    #[error("cannot roll back {path}: {source}")]
    Io {
        path: PathBuf,
        source: io::Error,
    },
}

impl RollbackError {
    /// What is wrong, without the hint, which is meant for a job that has no other snapshot to go on from.
    pub fn cause(&self) -> String {
        self.explain().map_or_else(|| self.to_string(), |(cause, _)| cause)
    }

    fn cause_and_hint(&self) -> String {
        let (cause, hint) = self.explain().unwrap_or_default();
        match self {
            Self::Edited(_)
            | Self::StillEdited(_)
            | Self::LineLost(_)
            | Self::Missing(_)
            | Self::Vanished(_)
            | Self::Emptied(_) => {
                format!("{cause}; {hint}; {OUTSIDER_CURE}")
            }
            _ => format!("{cause}; {hint}"),
        }
    }

    /// The cause and the hint, if the user can do something about it.
    pub fn explain(&self) -> Option<(String, String)> {
        let about =
            |path: &Path, cause: &str, hint: &str| (format!("{} {cause}", path.display()), hint.into());
        Some(match self {
            Self::Edited(path) => about(
                path,
                "was edited in place from outside the job, so the bytes that it had at the snapshot may be gone",
                &format!(
                    "it has been left as it is; if the job can do without those bytes, as with a log that was \
                     rotated, add --exclude {} to go on with what is left of it, and otherwise start again with --fresh",
                    path.display()
                ),
            ),
            Self::StillEdited(files) => (
                format!(
                    "another program has written to files of which the undo journal has no copy, so --if-taken redo cannot \
                     undo that: {}",
                    files.names()
                ),
                "the last commit is intact; undo the edit in each file, or run `touch` on it to keep the edit, and run the \
                 same command again"
                    .into(),
            ),
            Self::Missing(path) => about(
                path,
                "is part of the snapshot but was removed from outside the job",
                &format!(
                    "if it was only moved, move it back and run again; if the job can do without it, add --exclude \
                     {}; and otherwise start again with --fresh",
                    path.display()
                ),
            ),
            Self::Vanished(path) => about(
                path,
                "was removed from outside the job while the job was making it again, and no snapshot has its start",
                "start again with --fresh",
            ),
            Self::Emptied(path) => (
                format!(
                    "the directory {} was removed from outside the job, which would make it again without the files \
                     that it had at the snapshot, so a script might pack it again over its own archive",
                    path.display()
                ),
                "put it back, or make it, and run again".into(),
            ),
            Self::HardLinks(path) => about(
                path,
                "had other names (hard links) when the job removed it, and they cannot be found",
                "start again with --fresh",
            ),
            Self::Replaced(path, owner) => about(
                path,
                &format!("has been replaced by a directory of another user (uid {owner})"),
                "put the job's own back and run again, and otherwise start again with --fresh",
            ),
            Self::NoRoom(path) => about(
                path,
                "has no room for a copy of bytes that the rollback would remove, and that are not known to be the job's",
                "make room there, or stop the job and name another place with --kept-files",
            ),
            Self::LineLost(path) => about(
                path,
                "may have lost a line that another program appended just as the job's own lines were being taken out",
                "the last commit is intact; add that line again if it matters, give that program a log of its own, and run \
                 the same command again",
            ),
            Self::Unreadable(path) => about(
                path,
                "cannot be read, so the rollback can neither tell the job's bytes in it from other people's nor keep a \
                 copy",
                "it has been left as it is, and the last commit is intact; have its owner let you read it, and run again",
            ),
            Self::NumberReused(path) => about(
                path,
                "has the inode number of a directory that the job has deleted, and holds files that the job has not made",
                "its file system has nothing else by which a rollback could tell the two apart; move it away, and run \
                 again",
            ),
            Self::Damaged(what) => {
                (format!("the undo journal is damaged or forged ({what})"), "start again with --fresh".into())
            }
            Self::Lost(path) => (
                format!(
                    "the undo journal {} was deleted, wholly or in part, or is not where this run looks for it",
                    path.display()
                ),
                "put it back and run as before, or start again with --fresh".into(),
            ),
            Self::ReadsLost(path) => (
                "the undo journal's log of what a rank had read in the lost work was deleted or damaged".into(),
                format!(
                    "put it back, or if no input has been changed since the snapshot, remove the directory {}, and \
                     run again",
                    path.display()
                ),
            ),
            Self::Unordered(mark) => (
                "the undo journal is on an ext4 that has no journal of its own, and the job had not ended when that \
                 was last mounted"
                    .into(),
                format!(
                    "after a power cut, a change to a file may then have lost its undo record. If the disk was \
                     unmounted cleanly, remove {} and run again; otherwise start again with --fresh, after `tune2fs \
                     -O has_journal`",
                    mark.display()
                ),
            ),
            Self::CannotKeep { path, directory, cause } => about(
                path,
                &format!(
                    "was made again after a loss, and no copy of it can be kept in {}: {cause}",
                    directory.display()
                ),
                "the last commit is intact; make room there or name another place with --kept-files, and run again",
            ),
            Self::TooFar { wanted, floor } => (
                format!(
                    "snapshot {wanted} is older than the job's files, whose undo journal begins at snapshot {floor}"
                ),
                "if --dir or the archive has come from a backup, put back the newest, and otherwise start again with \
                 --fresh"
                    .into(),
            ),
            Self::NotFenced(path) => about(
                path,
                "was open for writing, and a lost machine may still send its cached writes",
                "the file needs a new inode against that, but has other names (hard links) that cannot be found or \
                 are in another user's directory; find them with `find -samefile`, put copies in their place, and run \
                 again",
            ),
            Self::Overtaken(path) => (
                format!("another run of this job has taken over its files and the undo journal {}", path.display()),
                "resume that one instead".into(),
            ),
            Self::Copied { directory, origin } => about(
                directory,
                &format!(
                    "has been copied or moved from {}, and the job that is saved in it can only go on at that path",
                    origin.display()
                ),
                &format!(
                    "resume the job in {}, after putting this directory back there if need be, or start a new job \
                     here with --fresh; only a job that was suspended in a shared directory can be moved, \
                     and one on FUSE counts as shared only if the job began with --shared",
                    origin.display()
                ),
            ),
            _ => return None,
        })
    }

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
                Some(Self::LineLost(path)) => Self::LineLost(path.clone()),
                Some(Self::Unreadable(path)) => Self::Unreadable(path.clone()),
                _ => Self::Io { path: path.into(), source },
            },
        }
    }
}
