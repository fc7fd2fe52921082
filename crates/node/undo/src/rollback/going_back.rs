//! Questions about a rollback that come before the job gives up its newer commits.

use crate::RollbackError;
use crate::journal::Journal;
use crate::past::Past;
use crate::reads::{name_at, steps_to};
use crate::record::{Entry, Key};
use cutline_protocol::Epoch;
use std::io;
use std::path::{Path, PathBuf};

/// Fails if another program has taken files that the job has made since `target`. No rank may be running.
///
/// It changes none of the job's files. It may complete the records of calls in which a process has died, as the next
/// rollback would do, to whichever snapshot.
pub fn check_taken_since(journal: &Journal, target: Epoch) -> Result<(), RollbackError> {
    let epochs = journal.epochs_from(target).map_err(RollbackError::at(&journal.directory))?;
    super::taken::check_first(&journal.clone().stopping_if_taken(true), &epochs)
}

impl Journal {
    /// Whether a rollback to `target` has begun to change the files, and has not ended.
    pub fn has_unfinished_rollback(&self, target: Epoch) -> io::Result<bool> {
        crate::taken::claims::have_any_begun(&self.epochs_from(target)?)
    }

    /// Where the names led that the job has changed since the cut of `target`, if they were directories or symbolic links.
    pub fn former_ways(&self, target: Epoch) -> io::Result<Vec<PathBuf>> {
        let past = Past::read(self, self.epochs_from(target)?, &["name", "location", "inode"])?;
        let tree = super::deletion::find(&past)?;
        let moved = past.all_names().filter_map(|(name, entry)| match entry {
            Entry::Directory(id) if tree.has(id) => Some(tree.path(id)),
            Entry::File(id) if tree.has(name.directory) => {
                Some(tree.path(name.directory).join(&**past.original(id)?.attributes.target.as_ref()?))
            }
            _ => None,
        });
        Ok(moved.collect())
    }

    /// Whether the job may have made, removed or renamed something on the way to `path` since the cut of `target`.
    pub fn has_changed_way_since(&self, target: Epoch, path: &Path) -> io::Result<bool> {
        let names = Vec::from_iter(steps_to(path).iter().filter_map(|step| name_at(step)));
        for records in self.epochs_from(target)? {
            for name in &names {
                records.refresh(&Key::of_name(name, "name"))?;
                if records.entry(name)?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
