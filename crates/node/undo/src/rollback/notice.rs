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
    /// Another program has taken or edited a file that the job had made again. The job's version is at `copy`.
    TakenWhenFinished {
        path: PathBuf,
        copy: PathBuf,
    },
    /// Another program has taken this file and so many more, before a commit had them.
    TakenUnsettled(PathBuf, usize),
    /// Likewise for files that a commit has, while no script has asked which those are.
    TakenUnasked(PathBuf, usize),
    /// Somebody has moved the directory, which is made again for the job's latest files.
    DirectoryMoved {
        path: PathBuf,
        now: PathBuf,
    },
    /// The lost work had finished this file and so many more, or may have before a power cut. Nobody can see who reads them
    /// while they are made again.
    Unfinished(PathBuf, usize),
    /// Somebody had taken this file and so many more, perhaps to pack them together with earlier ones.
    TakenBefore(PathBuf, usize),
    /// The snapshot does not have this file and so many `more` as they were found, on a disk that is a copy of the job's.
    /// They have been moved to `now`, or into it.
    Unrecorded {
        path: PathBuf,
        more: usize,
        now: PathBuf,
    },
    LinesKept(PathBuf),
    /// This file has bytes that were taken out of another, and that may be somebody else's.
    TailKept(PathBuf),
    DirectoryKept(PathBuf),
    /// The end of a path that this lost machine was about to create.
    LateCreation(PathBuf, String),
    /// The records that have been undone could not be removed from this journal, for this reason.
    NotTrimmed(PathBuf, String),
    /// This directory for kept files.
    NoRoom(PathBuf),
}

fn and_more(count: usize) -> String {
    match count {
        0 => String::new(),
        1 => "and 1 more file ".into(),
        _ => format!("and {count} more files "),
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::SetAside { path, .. }
        | Self::MadeAgain(path)
        | Self::InUse(path)
        | Self::TakenWhenFinished { path, .. }
        | Self::TakenUnsettled(path, _)
        | Self::TakenUnasked(path, _)
        | Self::DirectoryMoved { path, .. }
        | Self::Unfinished(path, _)
        | Self::TakenBefore(path, _)
        | Self::Unrecorded { path, .. }
        | Self::LinesKept(path)
        | Self::TailKept(path)
        | Self::DirectoryKept(path)
        | Self::NoRoom(path)
        | Self::LateCreation(path, _)
        | Self::NotTrimmed(path, _)) = self;
        write!(f, "{} ", path.display())?;
        match self {
            Self::SetAside { now, .. } => write!(
                f,
                "was written from outside the job after the snapshot; that version is now {}, and the job makes its own again",
                now.display()
            ),
            Self::Unrecorded { more, now, .. } => write!(
                f,
                "{}did not match the snapshot, on a disk that was copied or restored from a backup; what was there is now in {}",
                and_more(*more),
                now.display()
            ),
            Self::MadeAgain(_) => f.write_str(
                "was moved, compressed or removed from outside the job after the snapshot; that copy is left alone, and \
                 the job makes its own again",
            ),
            Self::InUse(_) => f.write_str(
                "is open or locked in another process, which keeps the version that it has; the job goes on in a new one",
            ),
            Self::TakenWhenFinished { copy, .. } => write!(
                f,
                "was removed, replaced or edited by another program after the job had made it again; that program's copy is \
                 short if it was begun too early, so compare it with {}",
                copy.display()
            ),
            Self::TakenUnsettled(_, more) | Self::TakenUnasked(_, more) => write!(
                f,
                "{} removed or renamed by another program {}, the run stops with exit code 65; {}, or give --if-taken redo if \
                 they are safe to repeat",
                if *more == 0 { "was".into() } else { format!("and {more} more files were") },
                match self {
                    Self::TakenUnsettled(..) => "before being settled; if such work is lost",
                    _ => "that has not asked cutline; if a loss follows that before the next commit",
                },
                crate::TakenFiles::CURES
            ),
            Self::DirectoryMoved { now, .. } => write!(
                f,
                "was moved to {} from outside the job, which makes it again with only its latest files; do not let those \
                 replace the others",
                now.display()
            ),
            Self::Unfinished(_, more) => write!(
                f,
                "{}will be made again after this failure, so a copy that is made now may be incomplete; let scripts copy \
                 only what `cutline files --settled` lists",
                and_more(*more)
            ),
            Self::TakenBefore(_, more) => write!(
                f,
                "{}will be made again, although another program has already removed them; if it packs files into an \
                 archive, do not let it overwrite that archive",
                and_more(*more)
            ),
            Self::NotTrimmed(_, error) => write!(f, "still holds records that have been undone: {error}"),
            Self::NoRoom(_) => f.write_str(
                "has no room for a copy of a file that was made again; the job neither commits nor ends until you make room there",
            ),
            Self::LinesKept(_) => f.write_str("has been rolled back, except for what others have appended to it"),
            Self::TailKept(_) => f.write_str(
                "has bytes that the rollback has taken out of the file of that name, and that are not known to be the \
                 job's; look there if others write to that file too (it is removed if the job writes the same bytes again)",
            ),
            Self::DirectoryKept(_) => {
                f.write_str("was made after the snapshot, but stays because it holds files that are not the job's")
            }
            Self::LateCreation(_, machine) => write!(
                f,
                "was being created by {machine} when that was lost; reboot it before it reaches the file server again, \
                 or the name may appear once more if it is free by then"
            ),
        }
    }
}
