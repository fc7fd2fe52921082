//! Stops a rollback whose lost work another program has taken files from, and lists the files that are made again.

use super::names::Names;
use super::notice::Notice;
use super::ownership::Ownership;
use crate::RollbackError;
use crate::identity::{Inode, hash_path};
use crate::journal::Journal;
use crate::parallel;
use crate::past::Past;
use crate::receipts::{Account, log};
use crate::record::{Entry, Name};
use crate::records::Records;
use crate::taken::claims::Claims;
use crate::taken::{Output, Redone, Survey, TakenFiles, awaited};
use crate::tree::Tree;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{
    self,
    ErrorKind::{NotFound, PermissionDenied, StaleNetworkFileHandle},
};
use std::path::PathBuf;

/// Comes before the rollback writes down any finding, since those would be out of date when the user resumes.
pub(super) fn check_first(journal: &Journal, epochs: &[Records]) -> Result<(), RollbackError> {
    let survey = || {
        if !journal.stops_if_taken {
            return Ok(BTreeSet::new());
        }
        let past = Past::read(journal, epochs.to_vec(), &["name", "location", "inode"])?;
        let tree = super::deletion::find(&past)?;
        let survey = Survey::of_lost_work(journal, &past, &tree)?;
        Ok(&survey.taken() | &drained(journal, (&past, &tree), &survey, &Ownership::read(journal, &past)?)?)
    };
    // A missing record could be an excuse, and has a message of its own.
    check(journal, &survey().map_err(RollbackError::at::<io::Error>(&journal.directory))?)
        .or_else(|taken| super::check_complete(journal, epochs).and(Err(taken)))
}

/// The names from which another program has taken the bytes, and left the file.
fn drained(
    journal: &Journal,
    (past, tree): (&Past, &Tree),
    survey: &Survey,
    ownership: &Ownership,
) -> io::Result<BTreeSet<PathBuf>> {
    let files = survey.0.values().filter_map(|it| it.occupant);
    let mut receipts = BTreeMap::from_iter(files.map(|it| (it, Account::default())));
    log::read_into(&mut receipts, &past.epochs, &past.successors)?;
    let (repaired, synced) = (Claims::being_repaired(past)?, crate::synced::notes(journal, past)?);
    let is_drained = |&(name, output): &(&Name, &Output)| {
        let path = tree.hidden.get(name).map_or(&output.path, |it| &it.0);
        if output.occupant.is_some_and(|it| repaired.contains(&it)) {
            return Ok(false);
        }
        for file in output.files.iter().chain(output.occupant.iter().filter(|it| !output.files.contains(it)))
        {
            if ownership.was_drained(*file, path)? {
                return Ok(true);
            }
        }
        let Some(file) = output.occupant else { return Ok(false) };
        let is_short = || {
            let lacks_synced = match (synced.get(&file), Inode::open(path)) {
                (Some(note), Ok(Some(inode))) if inode.id == file => {
                    ownership.power_cut_ns_of(path, inode.status()?)?.is_some()
                        && note.is_gone_from(&inode)?
                }
                _ => false,
            };
            io::Result::Ok(lacks_synced || ownership.was_cut_short(file, path, &receipts[&file])?)
        };
        match is_short() {
            // The job has made it unreadable, or it has just gone, which the rollback will find.
            Err(error) if matches!(error.kind(), PermissionDenied | NotFound | StaleNetworkFileHandle) => {
                Ok(false)
            }
            is_short => is_short,
        }
    };
    let outputs = Vec::from_iter(survey.0.iter().filter(|it| !it.1.is_restored));
    let all = outputs.iter().zip(parallel::map(&outputs, is_drained)?);
    Ok(all.filter(|(_, is_drained)| *is_drained).map(|((_, it), _)| it.path.clone()).collect())
}

/// Fails if a taken file has been `found` or noted earlier, unless the user has accepted that.
pub(super) fn check(journal: &Journal, found: &BTreeSet<PathBuf>) -> Result<(), RollbackError> {
    let failed = RollbackError::at::<io::Error>(&journal.directory);
    if !journal.stops_if_taken {
        return journal.forget_taken().map_err(failed);
    }
    let taken = found | &journal.noted_as_taken().map_err(failed)?;
    if taken.is_empty() { Ok(()) } else { Err(RollbackError::Taken(TakenFiles(taken))) }
}

/// Comes last before the rollback changes anything, when the watch has its marks.
pub(super) fn list_lost_work(
    journal: &Journal,
    names: &mut Names,
    ownership: &Ownership,
) -> Result<(), RollbackError> {
    let failed = RollbackError::at::<io::Error>(&journal.directory);
    let survey = Survey::of_lost_work(journal, &names.past, &names.tree).map_err(&failed)?;
    let before = journal.read_redone().map_err(&failed)?;
    let (mut list, marked) = (before.clone(), names.watch.marked().map_err(&failed)?);
    for output in survey.0.values().filter(|it| it.occupant.is_some() || !it.is_emptied) {
        let is_written = |file| ownership.has_written(file);
        let needs_copy =
            ownership.has_lost_power() || output.files.iter().copied().chain(output.occupant).any(is_written);
        for path in BTreeSet::from([&output.path, &output.first_path]) {
            // A watch ends when the job first removes or replaces the file.
            let changes = ownership.count_name_changes(path);
            let unwatched = if changes <= 1 && marked.contains(&hash_path(path)) { 0 } else { changes + 1 };
            let redone = list.entry(path.into()).or_default();
            *redone = Redone {
                needs_copy: redone.needs_copy || needs_copy,
                unwatched_files: redone.unwatched_files.max(unwatched),
                ..Redone::default()
            };
        }
    }
    (names.permit)()?;
    if list != before {
        journal.write_redone(&list).map_err(&failed)?;
    }
    if journal.stops_if_taken {
        note_missed(
            journal,
            &(&survey.taken()
                | &drained(journal, (&names.past, &names.tree), &survey, ownership).map_err(&failed)?),
        )?;
    }
    let mut taken = survey.taken();
    if let Some(first) = taken.pop_first().filter(|_| !taken.is_empty()) {
        names.notices.push(Notice::TakenBefore(first, taken.len()));
    }
    // The rollback itself moves directories and older files before it comes to their names.
    let is_new_file = |name| {
        names
            .tree
            .occupants
            .get(name)
            .is_some_and(|it| !it.status.is_directory() && names.past.original(it.id).is_none())
    };
    let expected = survey.0.iter().filter(|(name, it)| !it.is_emptied && is_new_file(*name));
    names.expected = expected.map(|(name, _)| name.clone()).collect();
    let is_old = |directory| names.is_wanted(directory);
    awaited::list(&names.own, &survey, |name| names.past.entry(name) == Some(Entry::Absent), is_old)
        .map_err(&failed)?;
    names.claims = Claims::begin(journal, &names.past, &names.tree).map_err(failed)?;
    Ok(())
}

/// For files that have gone since [`check_first`]. The rollback has begun, so it ends before the job stops.
pub(super) fn note_missed(journal: &Journal, paths: &BTreeSet<PathBuf>) -> Result<(), RollbackError> {
    let mut paths = paths.iter().filter(|_| journal.stops_if_taken);
    paths.try_for_each(|path| journal.note_taken(path)).map_err(RollbackError::at(&journal.directory))
}
