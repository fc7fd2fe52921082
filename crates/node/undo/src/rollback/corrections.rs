//! Stops the run if another program has edited a file of the lost work in place, and the job reads that file back.
//!
//! A rollback takes the edit out with the lost work's bytes, and the program need not make it again. If the lost work has not
//! read the file, the rollback goes on, and the redone work stops when it does.

use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::disk::open_unseen;
use crate::identity::{FileId, Inode, RawPath, Status};
use crate::journal::Journal;
use crate::reads::Kept;
use crate::receipts::{Account, Bytes, log};
use crate::record::{Entry, Key, Name};
use cutline_protocol::Incarnation;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// Returns the edited files that the lost work has read or looked at, and the others.
pub(super) fn find(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    verdicts: &BTreeMap<FileId, Verdict>,
) -> io::Result<(BTreeSet<PathBuf>, BTreeSet<RawPath>)> {
    let (past, is_remote) = (&names.past, journal.is_remote()?);
    let is_written = |file| ownership.was_changed(file) && !ownership.is_unwritten(file);
    let seen = journal.versions_seen(&past.epochs, is_written)?;
    let present = names.tree.occupants.iter().filter(|(_, it)| it.status.is_regular() && is_written(it.id));
    let present = Vec::from_iter(present.map(|(name, it)| (names.tree.path_of(name), *it)));
    let may_compare =
        |file, path: &Path, now| io::Result::Ok(!is_remote && ownership.has_all_receipts(file, path, now)?);
    // The stamps of a file that was left open tell nothing, but its receipts do.
    let open =
        present.iter().map(|it| it.1.id).filter(|it| ownership.was_left_open(*it) && !ownership.is_log(*it));
    let mut receipts = BTreeMap::from_iter(open.map(|it| (it, Account::default())));
    log::read_into(&mut receipts, &past.epochs, &past.successors)?;

    let (mut stopping, mut unread) = (BTreeSet::new(), BTreeSet::new());
    for (path, it) in present {
        (names.permit)().map_err(io::Error::other)?;
        let is_edited = match receipts.get(&it.id) {
            _ if verdicts.get(&it.id) == Some(&Verdict::Foreign) => true,
            Some(account) => {
                may_compare(it.id, &path, Some(it.status))? && is_overwritten(it.id, &path, account)?
            }
            None => false,
        };
        let now = (it.status.size_bytes(), it.status.modified_ns());
        let mut notes = seen.get(&it.id).into_iter().flatten();
        if is_edited && notes.any(|it| it.kept != Kept::Presence || (it.size_bytes, it.modified_ns) == now) {
            stopping.insert(path);
        } else if is_edited {
            unread.insert(path.as_path().into());
        }
    }
    // The file may have gone since, or the edit may have.
    for (file, notes) in &seen {
        if let Some(read) = notes.iter().find(|it| ownership.was_written_while_closed(*file, it))
            && may_compare(*file, &read.real, Status::at(&read.real).ok())?
        {
            stopping.insert(read.real.to_path_buf());
        }
    }
    stopping.extend(consumed_deliveries(names, ownership));
    Ok((stopping, unread))
}

/// Other programs' files that the job has taken from a directory which it had made. The rollback has no place to put those back.
fn consumed_deliveries(names: &Names, ownership: &Ownership) -> Vec<PathBuf> {
    let is_delivery = |(name, entry): &(Name, Entry)| {
        matches!(entry, Entry::File(file) if !ownership.was_changed(*file))
            && !names.is_wanted(name.directory)
            && !crate::search::is_placeholder(&name.name)
    };
    let path_of = |(name, _): (Name, Entry)| {
        let known = ownership.touched.iter().find(|it| it.ends_with(&*name.name));
        known.cloned().unwrap_or_else(|| name.name.to_path_buf())
    };
    names.past.all_names().filter(is_delivery).map(path_of).collect()
}

fn is_overwritten(file: FileId, path: &Path, account: &Account) -> io::Result<bool> {
    let inode = Inode::expect(path, file).ok().filter(|it| !it.file_system.is_remote());
    // The job has made it unreadable, or it has just gone, which the rollback will find.
    let Some(reader) = inode.and_then(|it| open_unseen(&it.magic_link()).ok()) else { return Ok(false) };
    account.was_overwritten(&mut Bytes::of(&reader, Status::of(&reader)?.size_bytes()))
}

fn key() -> Key {
    Key::of_file(FileId(0), "corrected")
}

/// Lists the `unread` ones for the ranks of `incarnation`, with those of the last rollback.
pub(super) fn list(
    journal: &Journal,
    incarnation: Incarnation,
    mut unread: BTreeSet<RawPath>,
) -> io::Result<()> {
    unread.extend(journal.lost_corrections(log::last_restored(journal)?)?);
    if unread.is_empty() || !journal.stops_if_taken {
        return Ok(());
    }
    let records = journal.rollback_records(incarnation);
    records.create(&key(), &unread)?;
    crate::disk::sync(&records.shard(&key()))
}

impl Journal {
    /// The paths at which a rollback has taken out another program's edit, so that `incarnation` must not read there.
    pub fn lost_corrections(&self, incarnation: Incarnation) -> io::Result<BTreeSet<RawPath>> {
        let records = self.rollback_records(incarnation);
        records.refresh(&key())?;
        Ok(records.read(&key())?.unwrap_or_default())
    }
}
