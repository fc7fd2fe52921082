//! Notices another program's directory that has been given the inode number of one that the job has deleted.
//!
//! A deleted file is pinned so that this cannot happen, but a directory can have no second link.

use crate::identity::FileId;
use crate::journal::Journal;
use crate::record::{Key, Location, Name, Record};
use cutline_protocol::Epoch;
use std::io;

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
        {
            return Err(io::Error::new(io::ErrorKind::Unsupported, WHY));
        }
    }
    Ok(())
}
