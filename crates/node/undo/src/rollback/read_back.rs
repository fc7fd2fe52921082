//! Stops a rollback if another program has appended to a file that the lost work has both written and read.
//!
//! Redone work would find that program's record too early if the rollback kept it, and never if it set it aside. The sizes
//! that the lost work has seen cannot be replayed either, since the ranks need not come in the same order.

use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::identity::{FileId, Inode, RawPath};
use crate::journal::Journal;
use crate::receipts::appended::{self, ReadBack, find_foreign};
use crate::receipts::{Account, log};
use crate::record::Key;
use cutline_protocol::Incarnation;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// What is left to check once the files have been rolled back.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Findings {
    /// Files that others have appended to, and of which no read is noted. A restored rank may still have one open.
    unread: BTreeSet<RawPath>,
    watched: Vec<ReadBack>,
}

/// Also returns the files for which the job must stop. No rollback may have changed them yet. `has_all_writers` is false
/// for a machine's own disk: machines may share it unawares, and then each journal has only some of the receipts.
pub(super) fn examine(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    verdicts: &BTreeMap<FileId, Verdict>,
    has_all_writers: bool,
) -> io::Result<(BTreeSet<PathBuf>, Findings)> {
    let (mut stopping, mut findings, past) = (BTreeSet::new(), Findings::default(), &names.past);
    if !journal.stops_if_taken {
        return Ok((stopping, findings));
    }
    let (uses, has_receipts) = (journal.lost_uses(past)?, has_all_writers && !journal.is_remote()?);
    let mut paths = BTreeMap::from_iter(uses.iter().map(|(file, it)| (*file, it.path.to_path_buf())));
    let is_due = |file: FileId| uses.contains_key(&file) || ownership.was_changed(file);
    let occupants = names.tree.occupants.iter().filter(|(_, it)| it.status.is_regular() && is_due(it.id));
    paths.extend(occupants.map(|(name, it)| (it.id, names.tree.path_of(name))));
    // The rollback removes a new file, so no restored rank has that open.
    let size_at_cut = |file| past.original(file).filter(|_| !ownership.is_created(file));
    let size_at_cut = |file| size_at_cut(file).map(|it| it.attributes.size_bytes);
    paths.retain(|file, _| uses.contains_key(file) || size_at_cut(*file).is_some());
    let mut accounts = BTreeMap::from_iter(paths.keys().map(|it| (*it, Account::default())));
    if has_receipts {
        // Also the committed ones, since a write may straddle the cut.
        log::read_into(&mut accounts, &log::epochs(journal)?, &past.successors)?;
    }
    for (file, path) in paths {
        (names.permit)().map_err(io::Error::other)?;
        let used = uses.get(&file);
        let is_changed = ownership.was_changed(file) && !ownership.is_unwritten(file);
        let is_written = is_changed || used.is_some_and(|it| it.is_written && !ownership.is_unwritten(file));
        let inode = Inode::open(&path).ok().flatten().filter(|it| it.id == file && it.glance.is_regular());
        let (mut has_grown, mut from_bytes) = (false, size_at_cut(file));
        if let Some(inode) = &inode {
            let (now, account) = (inode.status()?, &accounts[&file]);
            let (is_beyond_doubt, has_lost_nothing) = ownership.trust(&path, now)?;
            let foreign = |from: Option<u64>| match from.filter(|_| has_receipts && has_lost_nothing) {
                Some(from) => find_foreign(inode, from, account),
                None => Ok(None),
            };
            has_grown = match verdicts.get(&file) {
                Some(Verdict::Shared { .. }) => is_written && is_beyond_doubt,
                _ if !is_changed => false,
                Some(Verdict::Foreign) if is_beyond_doubt && ownership.was_lengthened(file, now) => true,
                // An append may have landed elsewhere than its receipt says. A log's notes allow for that.
                None if ownership.is_log(file) => false,
                _ => foreign(from_bytes.or(account.is_of_new_file().then_some(0)))?.is_some(),
            };
            if !is_changed && !account.is_of_new_file() {
                let seen = foreign(used.and_then(|it| it.least_end_bytes))?;
                from_bytes = seen.or(from_bytes).or(Some(now.size_bytes()));
            }
            from_bytes = from_bytes.or((!ownership.is_created(file)).then_some(now.size_bytes()));
        }
        match used {
            Some(_) if has_grown => drop(stopping.insert(path)),
            None if has_grown => drop(findings.unread.insert(path.as_path().into())),
            Some(it) if has_receipts && it.has_seen_end => findings.watched.push(ReadBack {
                path: it.path.clone(),
                file: from_bytes.map_or(appended::NO_FILE, |_| file),
                from_bytes: from_bytes.unwrap_or(0),
                is_written,
            }),
            _ => {}
        }
    }
    Ok((stopping, findings))
}

impl Findings {
    pub(super) fn hand_over(&self, journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
        if !self.unread.is_empty() {
            journal.rollback_records(incarnation).create(&unread_key(), &self.unread)?;
        }
        if self.watched.is_empty() { Ok(()) } else { appended::list(journal, incarnation, 0, &self.watched) }
    }
}

fn unread_key() -> Key {
    Key::of_file(FileId(0), "unread")
}

impl Journal {
    /// For a rank of `incarnation` that has got `path` back for reading: whether it must stop, as later runs then do too.
    pub fn refuses_reader(&self, incarnation: Incarnation, path: &Path) -> io::Result<bool> {
        let unread = self.rollback_records(incarnation).read::<BTreeSet<RawPath>>(&unread_key())?;
        let is_refused = unread.is_some_and(|it| it.contains(path));
        if is_refused { self.note_taken(path).map(|()| true) } else { Ok(false) }
    }
}
