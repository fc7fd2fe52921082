//! Finds what another program appends to a file that the job writes, while it redoes work that had read that file.
//!
//! The job logs a receipt before each write, so bytes that have none are somebody else's. That holds only while no receipt
//! can be missing. `journal/bug-982-open-input-grows.md` has the reasons.

use super::{Account, log};
use crate::disk::{self, read_or_zeros};
use crate::identity::{FileId, Inode, RawPath};
use crate::journal::Journal;
use crate::past::Successors;
use crate::record::Key;
use cutline_protocol::{Block, Epoch, Incarnation};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

const KIND: &str = "readback";
/// Whichever file comes in its place is judged anew.
pub(crate) const NO_FILE: FileId = FileId(0);
const WINDOW_BYTES: u64 = 1 << 20;

/// A file whose end lost work has seen.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReadBack {
    pub path: RawPath,
    pub file: FileId,
    /// The bytes before this have been judged.
    pub from_bytes: u64,
    /// The job is known to write it. Until then, the ranks hide what is appended.
    pub is_written: bool,
}

/// The first byte from `from_bytes` on that has no receipt, if there are more than the job's appends account for.
pub(crate) fn find_foreign(inode: &Inode, from_bytes: u64, account: &Account) -> io::Result<Option<u64>> {
    let size_bytes = inode.status()?.size_bytes();
    if size_bytes <= from_bytes {
        return Ok(None);
    }
    let file = match disk::open_unseen(&inode.magic_link()) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
        file => file?,
    };
    let (written, pending_bytes) = account.written_and_pending();
    let mut unwritten = disk::data_ranges(&file, size_bytes)?;
    written.into_iter().chain((from_bytes > 0).then_some(0..from_bytes)).for_each(|it| unwritten.remove(it));
    let (mut first, mut found_bytes) = (None, 0);
    for range in unwritten {
        for start in range.clone().step_by(WINDOW_BYTES as usize) {
            let mut bytes = vec![0; (range.end - start).min(WINDOW_BYTES) as usize];
            read_or_zeros(&file, &mut bytes, start)?;
            first = first.or(bytes.iter().position(|it| *it != 0).map(|it| start + it as u64));
            found_bytes += bytes.iter().filter(|it| **it != 0).count() as u64;
            if found_bytes > pending_bytes {
                return Ok(first);
            }
        }
    }
    Ok(None)
}

/// `all` replaces the lists with a lower `number`. The rollback's is 0, and a later one has its snapshot's.
pub(crate) fn list(
    journal: &Journal,
    incarnation: Incarnation,
    number: u64,
    all: &[ReadBack],
) -> io::Result<()> {
    let key = Key::of_file(FileId(number), KIND);
    journal.rollback_records(incarnation).create(&key, &(number, all.to_vec())).map(drop)
}

/// Comes when all ranks have cut for `cut`, or else at the end of `block`, when the last of `all` does the work. Returns
/// the files that others have appended to.
pub fn find_appended(
    journal: &Journal,
    (incarnation, cut): (Incarnation, Option<Epoch>),
    (block, all): (Block, &dyn Fn() -> io::Result<BTreeSet<Block>>),
    is_excluded: &dyn Fn(&Path) -> bool,
) -> io::Result<Vec<PathBuf>> {
    if !journal.stops_if_taken || incarnation <= Incarnation(1) || journal.all_lost()?.is_empty() {
        return Ok(Vec::new());
    }
    let lists = journal.rollback_records(incarnation).all::<(u64, Vec<ReadBack>)>(&[KIND])?;
    let Some((_, before)) = lists.into_iter().max_by_key(|it| it.0) else { return Ok(Vec::new()) };
    if cut.is_none() && !super::made_again::is_last_to_end(journal, incarnation, (block, all))? {
        return Ok(Vec::new());
    }
    let (mut all, mut open, mut found) = (before.clone(), Vec::new(), Vec::new());
    for (index, it) in all.iter_mut().enumerate().filter(|it| !is_excluded(&it.1.path)) {
        match crate::tree::Occupant::at(&it.path).ok().flatten().filter(|it| it.status.is_regular()) {
            // It may come back, longer, when the receipts for that have gone.
            None => it.file = NO_FILE,
            Some(now) if (now.id, now.status.size_bytes()) == (it.file, it.from_bytes) => {}
            Some(now) => open.push((index, now, None)),
        }
    }
    // The job may be writing meanwhile. So a byte counts only if the receipts were read after it.
    while !open.is_empty() {
        let mut accounts = BTreeMap::from_iter(open.iter().map(|it| (it.1.id, Account::default())));
        let mut epochs = log::epochs(journal)?;
        epochs.retain(|it| it.incarnation == incarnation);
        let (ended, running): (Vec<_>, Vec<_>) =
            epochs.into_iter().partition(|it| cut.is_none_or(|cut| it.epoch < cut));
        log::read_into(&mut accounts, &ended, &Successors::default())?;
        accounts.values_mut().for_each(Account::settle);
        log::read_into(&mut accounts, &running, &Successors::default())?;
        for (index, now, last) in std::mem::take(&mut open) {
            let (it, account, size_bytes) = (&mut all[index], &accounts[&now.id], now.status.size_bytes());
            if now.id != it.file && now.id != journal.successor_of(it.file)? {
                (it.from_bytes, it.is_written) =
                    (if account.is_of_new_file() { 0 } else { size_bytes }, false);
            }
            (it.file, it.is_written) = (now.id, it.is_written || !account.is_empty());
            let inode =
                Inode::open(&it.path).ok().flatten().filter(|inode| inode.id == now.id && it.is_written);
            let Some(inode) = inode else {
                it.file = if it.is_written { NO_FILE } else { it.file };
                continue;
            };
            match find_foreign(&inode, it.from_bytes, account)? {
                None => it.from_bytes = size_bytes,
                first if first == last => found.push(it.path.to_path_buf()),
                first => open.push((index, now, first)),
            }
        }
    }
    // A commit removes older receipts, so the next check has to begin here.
    if let Some(cut) = cut.filter(|_| all != before) {
        list(journal, incarnation, cut.0, &all)?;
    }
    Ok(found)
}
