//! Finds the other names of files that need a new inode, because a lost machine may have writes to them in its cache.
//!
//! The records have only the names that the job has used. A file can be replaced only under all of its names, so the
//! rest are recorded here, as if the job had been about to change them.

use super::AtSnapshot;
use super::files::Plan;
use super::names::Names;
use super::ownership::Ownership;
use crate::disk::parent;
use crate::identity::{Inode, Status};
use crate::journal::Journal;
use crate::record::Name;
use crate::recorder::Recorder;
use crate::search;
use cutline_protocol::{Block, Rank};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

/// True if there are new records. A file whose names are not all found, or not all in the user's own directories,
/// gets none, and the rollback then stops with [`NotFenced`](crate::RollbackError::NotFenced).
pub(super) fn record(
    journal: &Journal,
    names: &Names,
    ownership: &Ownership,
    plans: &[Plan],
) -> io::Result<bool> {
    // By device and inode number: how many names each has, and those that have been found.
    let (mut sought, mut start) = (BTreeMap::<_, (usize, Vec<PathBuf>)>::new(), None);
    for plan in plans.iter().filter(|it| it.has_unknown_names() && ownership.was_left_open(it.id)) {
        let present = names.tree.occupants.iter().find(|(_, it)| it.id == plan.id);
        let present = present.map(|(name, _)| names.tree.path_of(name));
        // The job may have removed the only name that it has used.
        let mut ways =
            present.iter().cloned().chain(names.past.epochs.iter().flat_map(|it| it.pins(plan.id)));
        let file = ways.find_map(|it| Inode::expect(&it, plan.id).ok());
        if let Some(file) = file.filter(|it| it.file_system.accepts_stale_writes()) {
            sought.insert(file.glance.inode(), (journal.count_names(&file)?.1 as usize, Vec::new()));
            start.get_or_insert(present.unwrap_or_else(|| plan.path(names)));
        }
    }
    let (Some(start), sought) = (start, RefCell::new(sought)) else { return Ok(false) };
    // One search for all, since it may ask the server about thousands of entries.
    search::near(&start, |path, _| {
        let mut sought = sought.borrow_mut();
        let Some((_, found)) = Status::at(path).ok().and_then(|it| sought.get_mut(&it.inode())) else {
            return false;
        };
        found.push(path.into());
        sought.values().all(|(count, found)| found.len() >= *count)
    });

    (names.permit)().map_err(io::Error::other)?;
    let newest = names.past.epochs.last().expect("there is something to undo");
    let writer = Box::new(AtSnapshot(newest.epoch));
    let mut recorder = Recorder::new(journal.clone(), (newest.incarnation, Rank(0), Block(0)), writer)?;
    let user = Status::at(&journal.directory)?.owner();
    let is_ours = |path: &PathBuf| Status::at(parent(path)).is_ok_and(|it| it.owner() == user);
    let mut is_any_new = false;
    for (count, found) in sought.into_inner().into_values() {
        for path in found.iter().filter(|_| found.len() == count && found.iter().all(is_ours)) {
            let Some(directory) = Inode::open(parent(path))? else { continue };
            let name = Path::new(path.file_name().unwrap_or_default());
            if names.past.entry(&Name { directory: directory.id, name: name.into() }).is_none() {
                recorder.record_name(&directory, name)?;
                is_any_new = true;
            }
        }
    }
    Ok(is_any_new)
}
