//! The logs of receipts. Each process appends to its own, and nothing is ever rewritten.
//!
//! ```text
//! receipts.7.3/BLOCK/WRITER        one process's receipts of epoch 7 in incarnation 3
//! incarnation.3/baseline.7         the files that are made again, as they were at snapshot 7 (see `baseline`)
//! incarnation.3/receipts-from.7    the logs before epoch 7 are gone, or going
//! ```
//!
//! They lie beside the epoch's records, because they outlast those by one commit.

use super::{Account, Receipt};
use crate::codec::{decode, encode};
use crate::disk::{self, entries, is_first, make_directory, open_or_create, unless_absent, write_all_at};
use crate::identity::{FileId, Status};
use crate::journal::{Journal, remove_tree};
use crate::parallel;
use crate::past::Successors;
use crate::records::Records;
use crate::remembered::Remembered;
use cutline_protocol::{Block, Epoch, Incarnation, Secret};
use rustix::fd::{AsFd, AsRawFd, OwnedFd};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Zeros after the last receipt. They hold the room in which a write is declared made or unknown on a full disk.
const RESERVE_BYTES: usize = 128;
const READ_BYTES: usize = 64 << 10;
/// So much of an epoch's logs is read at once and kept, which takes about three times as much memory.
const REMEMBERED_BYTES_MAX: u64 = 16 << 20;

pub(crate) struct Log {
    file: Box<dyn AsFd + Send>,
    key: Secret,
    /// Signed with each receipt, so that none can be replayed in another epoch.
    place: String,
    len_bytes: u64,
}

impl Log {
    pub(crate) fn new(file: Box<dyn AsFd + Send>, records: &Records) -> Self {
        Self { file, key: records.key, place: records.place("receipt"), len_bytes: 0 }
    }

    /// `length: u32 | receipt`
    pub(crate) fn append(&mut self, receipt: &Receipt, keeps_reserve: bool) -> io::Result<()> {
        let body = encode(&self.key, &self.place, receipt);
        let reserve = &[0; RESERVE_BYTES][..if keeps_reserve { RESERVE_BYTES } else { 0 }];
        let frame = [&(body.len() as u32).to_le_bytes()[..], &body, reserve].concat();
        write_all_at(self.file.as_fd(), &frame, self.len_bytes)?;
        self.len_bytes += 4 + body.len() as u64;
        Ok(())
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        Ok(rustix::fs::fdatasync(self.file.as_fd())?)
    }
}

/// Hands `take` the receipts in the log at `path`, up to the first that is not whole.
pub(super) fn read_log(records: &Records, path: &Path, mut take: impl FnMut(Receipt)) -> io::Result<()> {
    let Some(file) = unless_absent(Status::fresh(path).and_then(|_| File::open(path)))? else {
        return Ok(());
    };
    let (mut file, place, mut body) =
        (BufReader::with_capacity(READ_BYTES, file), records.place("receipt"), Vec::new());
    let mut read = |len_bytes: u64, body: &mut Vec<u8>| {
        body.clear();
        unless_absent((&mut file).take(len_bytes).read_to_end(body)).map(|it| it == Some(len_bytes as usize))
    };
    while read(4, &mut body)?
        && read(u32::from_le_bytes(body[..].try_into().expect("it has four")).into(), &mut body)?
        && let Ok(receipt) = decode(&records.key, &place, &body)
    {
        take(receipt);
    }
    Ok(())
}

impl Records {
    pub(crate) fn receipts_directory(&self) -> PathBuf {
        self.directory.with_file_name(format!("receipts.{}.{}", self.epoch, self.incarnation))
    }

    pub(crate) fn create_receipts(&self, block: Block, writer: u64) -> io::Result<OwnedFd> {
        self.create_among_receipts(block, &format!("{writer:x}"))
    }

    pub(crate) fn create_among_receipts(&self, block: Block, name: &str) -> io::Result<OwnedFd> {
        let directory = self.receipts_directory().join(block.0.to_string());
        let open = || open_or_create(&directory.join(name));
        open().or_else(|_| {
            make_directory(&self.receipts_directory())?;
            make_directory(&directory).and_then(|()| open())
        })
    }
}

/// A network client may remember the directory from before other machines added to it.
pub(crate) fn fresh_entries(directory: &Path) -> io::Result<Vec<disk::Entry>> {
    unless_absent(Status::fresh(directory)).and_then(|_| entries(directory))
}

/// The epochs that have receipts and have not been undone, oldest first.
pub(crate) fn epochs(journal: &Journal) -> io::Result<Vec<Records>> {
    unless_absent(Status::fresh(&journal.directory))?;
    Ok(journal.partition(journal.listed("receipts")?)?.0)
}

/// Adds the receipts of `epochs` to those of `accounts` that they speak of, and makes these ready for use.
pub(crate) fn read_into(
    accounts: &mut BTreeMap<FileId, Account>,
    epochs: &[Records],
    successors: &Successors,
) -> io::Result<()> {
    for records in if accounts.is_empty() { &[] } else { epochs } {
        for_each(records, |writer, Receipt { file, change }| {
            if let Some(account) = accounts.get_mut(&successors.of(*file, records.incarnation))
                && records.epoch >= account.first_epoch
            {
                account.add_logged((writer, records.epoch), change.clone());
            }
        })?;
    }
    accounts.values_mut().for_each(Account::sort);
    Ok(())
}

/// One process's receipts of one epoch.
enum Logged {
    Read(Vec<Receipt>),
    /// They would take too much memory, and are read anew each time.
    At(PathBuf),
}

/// Hands `take` each process's receipts of one epoch.
fn for_each(records: &Records, mut take: impl FnMut(u64, &Receipt)) -> io::Result<()> {
    let directory = records.receipts_directory();
    let all = Remembered::whole(records.remembered.as_deref(), &directory, || {
        let logs = parallel::map(&fresh_entries(&directory)?, |block| fresh_entries(&block.path))?;
        let logs =
            logs.iter().flatten().filter_map(|it| Some((u64::from_str_radix(it.name(), 16).ok()?, it)));
        let read_bytes = AtomicU64::new(0);
        parallel::map(&Vec::from_iter(logs), |(writer, log)| {
            let size_bytes = unless_absent(Status::at(&log.path))?.map_or(0, |it| it.size_bytes());
            let add = |bytes: u64| Some(bytes + size_bytes).filter(|it| *it <= REMEMBERED_BYTES_MAX);
            if read_bytes.fetch_update(Relaxed, Relaxed, add).is_err() {
                return Ok((*writer, Logged::At(log.path.clone())));
            }
            let mut receipts = Vec::new();
            read_log(records, &log.path, |it| receipts.push(it)).map(|()| (*writer, Logged::Read(receipts)))
        })
    })?;
    for (writer, logged) in all.iter() {
        match logged {
            Logged::Read(receipts) => receipts.iter().for_each(|it| take(*writer, it)),
            Logged::At(path) => read_log(records, path, |it| take(*writer, &it))?,
        }
    }
    Ok(())
}

/// The incarnation of the last rollback that was completed.
pub(super) fn last_restored(journal: &Journal) -> io::Result<Incarnation> {
    Ok(Incarnation(journal.numbered("undone")?.last().map_or(0, |([by, _], _)| *by)))
}

/// The entries of the incarnation's directory that are called `prefix` and a snapshot's number, the newest first.
pub(crate) fn numbered(
    journal: &Journal,
    incarnation: Incarnation,
    prefix: &str,
) -> io::Result<Vec<(Epoch, PathBuf)>> {
    let number = |it: disk::Entry| Some((Epoch(it.name().strip_prefix(prefix)?.parse().ok()?), it.path));
    let found = fresh_entries(&journal.incarnation_directory(incarnation))?.into_iter().filter_map(number);
    Ok(BTreeSet::from_iter(found).into_iter().rev().collect())
}

/// The snapshot from which `incarnation` still has all its receipts. None if it has lost none.
pub(super) fn trimmed_to(journal: &Journal, incarnation: Incarnation) -> io::Result<Option<Epoch>> {
    Ok(numbered(journal, incarnation, "receipts-from.")?.into_iter().map(|(epoch, _)| epoch).max())
}

/// Makes the receipts durable that `block` has logged during `epochs`. Call this on the block's own machine.
pub fn sync(
    journal: &Journal,
    incarnation: Incarnation,
    block: Block,
    epochs: Range<Epoch>,
) -> io::Result<()> {
    let mut paths = BTreeSet::new();
    for records in self::epochs(journal)? {
        let directory = records.receipts_directory().join(block.0.to_string());
        let is_due = records.incarnation == incarnation && epochs.contains(&records.epoch);
        let logs = if is_due { entries(&directory)? } else { Vec::new() };
        if !logs.is_empty() {
            logs.iter().for_each(|it| start_writing(&it.path));
            paths.extend(logs.into_iter().map(|it| it.path));
            paths.extend([directory, records.receipts_directory(), journal.directory.clone()]);
        }
    }
    disk::sync_all(&paths, &mut Default::default())
}

/// Each child process has a log. Once all are on their way to the disk, one commit of the file system serves them all.
pub(crate) fn start_writing(path: &Path) {
    if let Ok(file) = std::fs::File::open(path) {
        // SAFETY: the call takes only numbers.
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }
}

/// Comes when the journal's floor has moved over the `committed` epochs. Their receipts stay, and older ones go.
pub(crate) fn trim(journal: &Journal, committed: Range<Epoch>) -> io::Result<()> {
    let all = epochs(journal)?;
    let spent = Vec::from_iter(all.iter().filter(|it| it.epoch < committed.start));
    let incarnation = all.iter().map(|it| it.incarnation).fold(last_restored(journal)?, Ord::max);
    super::baseline::trim(journal, incarnation, committed.end)?;
    // While the job writes nothing, its last receipts stay true and do not grow.
    if spent.is_empty()
        || !all.iter().any(|it| committed.contains(&it.epoch))
        || super::made_again::lacks_baseline(journal, incarnation, committed.end)?
    {
        return Ok(());
    }
    // An older receipt without the newer one for the same bytes would pass for a sign of an edit.
    let (own, marks) =
        (journal.incarnation_directory(incarnation), numbered(journal, incarnation, "receipts-from.")?);
    is_first(crate::link::mark(own.join(format!("receipts-from.{}", committed.start))))?;
    disk::sync(&own)?;
    let marks = marks.into_iter().filter(|(epoch, _)| *epoch < committed.start).map(|(_, path)| path);
    let logs = spent.iter().map(|it| it.receipts_directory());
    marks.chain(logs).map(|path| remove_tree(&path)).fold(Ok(()), Result::and)
}
