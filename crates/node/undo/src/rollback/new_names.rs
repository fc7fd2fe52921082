//! Takes away the names at which the snapshot has nothing.

use super::files;
use super::names::{self, Names};
use super::verdict::Verdict;
use crate::identity::FileId;
use crate::record::{Entry, Name};
use crate::tree::Occupant;
use crate::{RollbackError, parallel};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// A script may be about to move its version of a file to a name that the job is going to create again.
pub(super) fn await_new_names(names: &Names, verdicts: &BTreeMap<FileId, Verdict>) -> io::Result<()> {
    let stays = |it: &Occupant| {
        it.status.is_directory() || matches!(verdicts.get(&it.id), Some(Verdict::Shared { .. }))
    };
    let is_new = |(name, entry): &(Name, Entry)| {
        *entry == Entry::Absent
            && names.tree.has(name.directory)
            && !names.tree.occupants.get(name).is_some_and(stays)
    };
    let paths = names.past.all_names().filter(is_new).map(|(name, _)| names.tree.path_of(&name));
    let paths = Vec::from_iter(paths.filter(|it| names.watch.may_have_mark(it)));
    parallel::change(&paths, |it| names.watch.await_creation(it)).map(drop)
}

/// Clears the names at which the snapshot has nothing. The rollback's own temporary names stay until it `is_last`.
pub(super) fn remove_new_names(
    names: &mut Names,
    (verdicts, planned): (&BTreeMap<FileId, Verdict>, &BTreeSet<FileId>),
    is_own: impl Fn(Occupant) -> bool + Sync,
    is_last: bool,
) -> Result<(), RollbackError> {
    let is_due = |(name, entry): &(Name, Entry)| {
        let was_there = names.tree.occupants.contains_key(name);
        *entry == Entry::Absent
            && names.tree.has(name.directory)
            && if names::is_temporary(name) { is_last } else { was_there }
    };
    let (mut due, mut directories) =
        (Vec::from_iter(names.past.all_names().filter(is_due).map(|it| it.0)), Vec::new());
    if parallel::thread_count(due.len()) > 1 {
        let is_plain = |it: Occupant| !verdicts.contains_key(&it.id) && is_own(it);
        due = delete_at_once(names, due, is_plain)?;
    }
    for name in due {
        let Some(occupant) = names.expected_occupant(&name)? else { continue };
        match verdicts.get(&occupant.id).filter(|_| !planned.contains(&occupant.id)) {
            _ if occupant.status.is_directory() => directories.push(name),
            // A log that the job began, and that others have appended to, stays with their lines alone.
            Some(Verdict::Shared { .. }) if is_last => {}
            Some(verdict @ Verdict::Shared { .. }) => {
                let path = names.tree.path_of(&name);
                files::keep_theirs(names, occupant.id, &path, Some(&name), verdict)?;
            }
            _ => names.clear(&name, &is_own)?,
        }
    }
    names.remove_new_directories(directories, is_last)
}

/// Deletes the files that are simply the job's own and are still where they were found. Returns the names that need more care.
fn delete_at_once(
    names: &mut Names,
    due: Vec<Name>,
    is_own: impl Fn(Occupant) -> bool + Sync,
) -> Result<Vec<Name>, RollbackError> {
    let found = parallel::map(&due, |name| names.occupant(name))?;
    let (mut plain, mut rest, mut files) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (name, now) in due.into_iter().zip(found) {
        let is_expected = |now: &Occupant| {
            !names.expected.contains(&name)
                || names.tree.occupants.get(&name).is_some_and(|it| it.id == now.id)
        };
        // A file with several names loses one after the other.
        match now.filter(|it| is_expected(it) && names.is_deleted(&name, *it, &is_own) && files.insert(it.id))
        {
            Some(now) => plain.push((name, now.id)),
            None if now.is_none() && !names.expected.contains(&name) => {}
            None => rest.push(name),
        }
    }
    plain.iter().try_for_each(|(name, _)| names.open_up(name.directory))?;
    let delete = |(name, file): &(Name, FileId)| match names.occupant(name)?.is_some_and(|it| it.id == *file)
    {
        true => names.delete(name, *file).map(|()| true),
        false => Ok(false),
    };
    let outcomes = parallel::change(&plain, delete)?;
    for ((name, _), is_deleted) in plain.into_iter().zip(outcomes) {
        if is_deleted { _ = names.expected.remove(&name) } else { rest.push(name) }
    }
    Ok(rest)
}
