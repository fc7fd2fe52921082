//! Notices another program's directory that has been given the inode number of one that the job has deleted.
//!
//! A deleted file is pinned so that this cannot happen, but a directory can have no second link.

use super::output::{Due, Output};
use crate::RollbackError;
use crate::disk::entries;
use crate::identity::FileId;
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Key, Location, Name, Record};
use cutline_protocol::Epoch;
use std::io;
use std::path::Path;

/// Fails if the records know `directory` under a name that the job has changed, and the job has not given it `name`.
/// A rollback would look for the job's changes in the wrong place.
pub(super) fn check(journal: &Journal, directory: FileId, name: &Name) -> io::Result<()> {
    const WHY: &str = "its directory has the inode number of another that the job has made, renamed or deleted since the last \
         commit, and its file system (FUSE, SMB or an unknown kind) has nothing else by which a rollback could tell the two \
         apart; make that directory before the job starts, or name it with --exclude";
    let epochs = journal.epochs_from(Epoch(0))?;
    let is_changed = |name: &Name| {
        epochs.iter().try_fold(false, |found, records| {
            records.refresh(&Key::of_name(name, "name"))?;
            io::Result::Ok(found || records.entry(name)?.is_some())
        })
    };
    for records in &epochs {
        if let Some(Record::Location(_, Location::In(former), _)) =
            records.read(&Key::of_file(directory, "location"))?
            && former != *name
            && is_changed(&former)?
            && !is_changed(name)?
            // Those from before the last commit may be half removed. The floor is raised first, so it is read last.
            && records.epoch >= journal.floor()?
        {
            return Err(io::Error::new(io::ErrorKind::Unsupported, WHY));
        }
    }
    Ok(())
}

fn deletion_key(directory: FileId) -> Key {
    Key::of_file(directory, "deleted")
}

/// Comes before a call that would delete `directory`. False if an earlier call may have deleted one with its number.
pub(super) fn note_deletion(output: &mut Output, directory: FileId) -> io::Result<bool> {
    let key = deletion_key(directory);
    let is_first = output.records.create(&key, &())?;
    output.sync_entry(&key, Due::BeforeChange);
    output.settle().map(|()| is_first)
}

/// Comes after the first such call, if it has failed.
pub(super) fn take_deletion_back(output: &Output, directory: FileId) -> io::Result<()> {
    output.check_lease().and_then(|()| output.records.remove(&deletion_key(directory))).map(drop)
}

/// For a rollback that would move the directory at `path` back. Fails if the job may have deleted the one with its
/// number, and this one holds something that is not the job's.
pub(crate) fn check_moved(past: &Past, directory: FileId, path: &Path) -> io::Result<()> {
    let mut notes = past.epochs.iter().map(|it| it.read::<()>(&deletion_key(directory)));
    if notes.find_map(Result::transpose).transpose()?.is_none() {
        return Ok(());
    }
    for entry in entries(path)?.iter().filter(|it| !it.name().starts_with(".cutline.")) {
        if past.entry(&Name { directory, name: entry.path.file_name().unwrap_or_default().into() }).is_none()
        {
            return Err(io::Error::other(RollbackError::NumberReused(path.into())));
        }
    }
    Ok(())
}

/// Fails if the root `directory` at `path` has the identity of another disk's, as two copies of one image have.
pub(super) fn check_no_twin(
    records: &crate::Records,
    directory: &crate::identity::Inode<rustix::fd::BorrowedFd>,
    path: &std::path::Path,
) -> io::Result<()> {
    let key = crate::record::Key::of_file(directory.id, "location");
    let is_local = !directory.file_system.is_remote();
    let Some(Record::Location(_, Location::Root(other), _)) =
        is_local.then(|| records.read(&key)).transpose()?.flatten()
    else {
        return Ok(());
    };
    let is_twin =
        |it: crate::identity::Inode| it.id == directory.id && it.glance.inode() != directory.glance.inode();
    if !crate::identity::Inode::open(&other).ok().flatten().is_some_and(is_twin) {
        return Ok(());
    }
    let cause = format!(
        "{} and {} are copies of one disk, whose files cannot be told apart; give one a new UUID with `tune2fs -U random`",
        path.display(),
        other.display()
    );
    Err(io::Error::new(io::ErrorKind::Unsupported, cause))
}
