//! Other clients of a file server have the names and sizes from before a rollback in their caches.

use super::names::Names;
use crate::fresh::forget_name;
use crate::identity::{FileId, Inode, RawPath, Status};
use crate::journal::Journal;
use crate::record::Key;
use cutline_protocol::Incarnation;
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

/// `restored` are the files and directories that the rollback has changed.
pub(super) fn list_for_other_machines(
    journal: &Journal,
    names: &Names,
    restored: &BTreeSet<PathBuf>,
) -> io::Result<()> {
    if !journal.is_remote()? {
        return Ok(());
    }
    let mut paths = restored.clone();
    if caches_each_name(journal)? {
        let changed = names.past.all_names().filter(|(name, _)| names.is_wanted(name.directory));
        paths.extend(changed.map(|(name, _)| names.final_path(&name)));
    }
    names.own.create(&restored_key(), &Vec::from_iter(paths.iter().map(RawPath::from))).map(drop)
}

fn restored_key() -> Key {
    Key::of_file(FileId(0), "restored")
}

/// Any other client drops a directory's names when it finds that the directory has changed.
fn caches_each_name(journal: &Journal) -> io::Result<bool> {
    Ok(Inode::open(&journal.directory.join("."))?.is_some_and(|it| !it.file_system.has_fresh_status()))
}

/// Makes this machine forget what it has cached of the files that the rollback for `incarnation` has changed, and those
/// before it that the journal still knows of.
pub fn forget_cached(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let earlier = journal.numbered("incarnation")?.into_iter().map(|([number, _], _)| Incarnation(number));
    // A directory comes before what is in it.
    let mut paths = BTreeSet::new();
    for incarnation in earlier.filter(|it| *it < incarnation).chain([incarnation]) {
        let records = journal.rollback_records(incarnation);
        records.refresh(&restored_key())?;
        paths.extend(
            records.read::<Vec<RawPath>>(&restored_key())?.iter().flatten().map(|it| it.to_path_buf()),
        );
    }
    let must_ask_for_each = caches_each_name(journal)?;
    for path in paths {
        if must_ask_for_each {
            forget_name(rustix::fs::CWD, &path);
        }
        // The first look may only show the client that the inode it knew is gone.
        if let Err(error) = Status::fresh(&path).or_else(|_| Status::fresh(&path))
            && !is_out_of_reach(&error)
        {
            return Err(error);
        }
    }
    Ok(())
}

/// The job may have changed the way to it since.
fn is_out_of_reach(error: &io::Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    matches!(error.kind(), NotFound | NotADirectory | PermissionDenied)
}
