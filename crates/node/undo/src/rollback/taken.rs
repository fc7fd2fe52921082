//! Stops a rollback whose lost work another program has taken files from, and lists the files that are made again.

use super::names::Names;
use super::notice::Notice;
use super::ownership::Ownership;
use crate::RollbackError;
use crate::disk::{open_unseen, parent};
use crate::identity::Inode;
use crate::journal::Journal;
use crate::past::Past;
use crate::receipts::{Account, Bytes, log};
use crate::record::Entry;
use crate::records::Records;
use crate::synced::Evidence;
use crate::taken::claims::Claims;
use crate::taken::{Redone, Survey, TakenFiles, awaited};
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
    let (repaired, synced) = (Claims::of_repairs(past)?, Evidence::read(journal, past)?);
    let synced_receipts = std::sync::LazyLock::new(|| synced.receipts(past).map_err(std::sync::Arc::new));
    let aliases = |file| past.aliases.get(&file).into_iter().flatten().copied().chain([file]);
    let is_repaired = |file| aliases(file).any(|it| repaired.least_bytes(it).is_some());
    // A successor gets a name only when it is whole.
    let least_bytes =
        |file| repaired.least_bytes(file).or(past.original(file).map(|it| it.attributes.size_bytes.min(1)));
    let found = crate::parallel::look(&survey.0, |(name, output)| {
        let path = tree.hidden.get(name).map_or(&output.path, |it| &it.0);
        if output.is_restored || output.occupant.is_some_and(is_repaired) {
            let is_short =
                |it: Inode| it.status().is_ok_and(|now| Some(now.size_bytes()) < least_bytes(it.id));
            // The survey knows of a file that has gone, and the job may have closed its directory.
            return Ok(Inode::open(path).ok().flatten().is_some_and(is_short));
        }
        for file in output.files.iter().chain(output.occupant.iter().filter(|it| !output.files.contains(it)))
        {
            if synced.taken.contains(file) || ownership.was_drained(*file, path)? {
                return Ok(true);
            }
        }
        let Some(file) = output.occupant else { return Ok(false) };
        let is_short = || match (synced.notes.get(&file), Inode::open(path)) {
            (Some(note), Ok(Some(inode)))
                if inode.id == file && ownership.power_cut_ns_of(path, inode.status()?)?.is_some() =>
            {
                let accounts =
                    (*synced_receipts).as_ref().map_err(|it| io::Error::new(it.kind(), it.clone()))?;
                let reader = open_unseen(&inode.magic_link())?;
                let mut bytes = Bytes::of(&reader, inode.status()?.size_bytes());
                Ok(note.is_gone_from(&inode)? || accounts[&file].was_cut_short(&mut bytes, false)?)
            }
            _ => ownership.was_cut_short(file, path, &receipts[&file]),
        };
        match is_short() {
            // The job has made it unreadable, or it has just gone, which the rollback will find.
            Err(error) if matches!(error.kind(), PermissionDenied | NotFound | StaleNetworkFileHandle) => {
                Ok(false)
            }
            is_short => is_short,
        }
    })?;
    Ok(survey.0.values().zip(found).filter(|it| it.1).map(|it| it.0.path.clone()).collect())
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
    let mut list = before.clone();
    for output in survey.0.values().filter(|it| it.occupant.is_some() || !it.is_emptied) {
        let is_written = |file| {
            ownership.was_changed(file)
                && !ownership.is_unwritten(file)
                && ownership.held_open(file).is_none()
        };
        let needs_copy =
            ownership.has_lost_power() || output.files.iter().copied().chain(output.occupant).any(is_written);
        for path in BTreeSet::from([&output.path, &output.first_path]) {
            // A watch ends when the job first removes or replaces the file.
            let changes = ownership.count_name_changes(path);
            let unwatched = if changes <= 1 && names.watch.has_mark(path) { 0 } else { changes + 1 };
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
    let mut counts = BTreeMap::<PathBuf, usize>::new();
    survey.taken().iter().for_each(|path| *counts.entry(parent(path).into()).or_default() += 1);
    names
        .notices
        .extend(counts.into_iter().filter(|it| it.1 > 1).map(|(it, count)| Notice::TakenBefore(it, count)));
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
