//! What a rollback tells the user, when it has met somebody else's work.

use std::fmt;
use std::path::PathBuf;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// What was at `path` was not the job's own work, and is now at `now`.
    SetAside {
        path: PathBuf,
        now: PathBuf,
    },
    /// It had been moved or removed from outside the job.
    MadeAgain(PathBuf),
    /// Another process has the file open or locked, and keeps the old one.
    InUse(PathBuf),
    LinesKept(PathBuf),
    DirectoryKept(PathBuf),
    /// A file with several names cannot be given a new inode.
    NotFenced(PathBuf),
    /// The records that have been undone could not be removed from this journal, for this reason.
    NotTrimmed(PathBuf, String),
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::SetAside { path, .. }
        | Self::MadeAgain(path)
        | Self::InUse(path)
        | Self::LinesKept(path)
        | Self::DirectoryKept(path)
        | Self::NotFenced(path)
        | Self::NotTrimmed(path, _)) = self;
        write!(f, "{} ", path.display())?;
        match self {
            Self::SetAside { now, .. } => write!(
                f,
                "was written from outside the job after the snapshot; that version is now {}, and the job makes its own again",
                now.display()
            ),
            Self::MadeAgain(_) => f.write_str(
                "was moved, compressed or removed from outside the job after the snapshot; that copy is left alone, and \
                 the job makes its own again",
            ),
            Self::InUse(_) => f.write_str(
                "is open or locked in another process, which keeps the version that it has; the job goes on in a new one",
            ),
            Self::NotTrimmed(_, error) => write!(f, "still holds records that have been undone: {error}"),
            Self::LinesKept(_) => f.write_str("has been rolled back, except for what others have appended to it"),
            Self::DirectoryKept(_) => {
                f.write_str("was made after the snapshot, but stays because it holds files that are not the job's")
            }
            Self::NotFenced(_) => f.write_str(
                "has several names (hard links), so it was rolled back in place; reboot a machine that was cut off before \
                 it rejoins the network, or it may write its cache over this file",
            ),
        }
    }
}
