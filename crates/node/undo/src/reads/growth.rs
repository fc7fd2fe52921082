//! Finds what another program has appended to a file that the job both writes and reads to its end.
//!
//! The sizes that lost work has seen of such a file cannot be replayed, since the ranks need not come in the same order.
//! But the job logs a receipt before each write, so bytes that have none are somebody else's. That holds only while no
//! receipt can be missing, and so neither after a power cut nor on a file server.

use super::{Entry, Kept, Own, own_key};
use crate::disk::{self, read_or_zeros};
use crate::identity::{FileId, Inode, RawPath};
use crate::journal::Journal;
use crate::past::{Past, Successors};
use crate::receipts::{Account, log};
use cutline_protocol::{Epoch, Incarnation, Rank};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

const WINDOW_BYTES: u64 = 1 << 20;

/// A file whose end lost work has seen.
pub struct SeenEnd {
    pub file: FileId,
    /// The snapshot after which that work was done.
    pub epoch: Epoch,
    /// Whether that work has written it.
    pub is_written: bool,
    /// Its size at that snapshot, or else at the first sighting.
    pub size_bytes: u64,
    /// The rollback has found other people's bytes beyond that.
    pub had_grown: bool,
}

/// A regular file, and the part of it that is to be checked.
pub struct Growth {
    pub file: Inode,
    /// None if the file is only to be checked if the job has created it.
    pub from_bytes: Option<u64>,
    pub size_bytes: u64,
}

impl Growth {
    pub fn at(path: &Path) -> io::Result<Option<Self>> {
        let file = Inode::open(path).ok().flatten().filter(|it| it.glance.is_regular());
        file.map(|file| Ok(Self { size_bytes: file.status()?.size_bytes(), from_bytes: None, file }))
            .transpose()
    }

    /// The first byte without a receipt, if there are more than the job's appends account for.
    fn find_foreign(&self, account: &Account) -> io::Result<Option<u64>> {
        let from_bytes = if account.is_of_new_file() { self.from_bytes.or(Some(0)) } else { self.from_bytes };
        let Some(from_bytes) = from_bytes.filter(|it| *it < self.size_bytes && !account.is_empty()) else {
            return Ok(None);
        };
        let file = match disk::open_unseen(&self.file.magic_link()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
            file => file?,
        };
        let (mut unwritten, mut found_bytes) = (disk::data_ranges(&file, self.size_bytes)?, 0);
        let (written, appended_bytes) = account.written_beyond(from_bytes);
        written
            .into_iter()
            .chain((from_bytes > 0).then_some(0..from_bytes))
            .for_each(|it| unwritten.remove(it));
        let mut first = None;
        for range in unwritten {
            for start in range.clone().step_by(WINDOW_BYTES as usize) {
                let mut bytes = vec![0; (range.end - start).min(WINDOW_BYTES) as usize];
                read_or_zeros(&file, &mut bytes, start)?;
                first = first.or(bytes.iter().position(|it| *it != 0).map(|it| start + it as u64));
                found_bytes += bytes.iter().filter(|it| **it != 0).count() as u64;
            }
        }
        Ok(first.filter(|_| found_bytes > appended_bytes))
    }
}

impl Own {
    /// For work that is about to be rolled back.
    pub(super) fn note_growth(&mut self, journal: &Journal, past: &Past) -> io::Result<()> {
        let (mut paths, mut has_all_receipts) = (BTreeMap::new(), true);
        for records in &past.epochs {
            has_all_receipts &= journal.power_cut_ns(records.incarnation)?.is_none();
            for log in records.logs()? {
                for Entry { read, .. } in records.parse_reads(&log)? {
                    let at_cut = past.original(read.file).map(|it| it.attributes.size_bytes);
                    if read.kept == Kept::End && (at_cut.is_some() || self.has_written(read.file)) {
                        self.cut_bytes.insert(read.file, at_cut.unwrap_or(0));
                        let least = &mut paths.entry(read.file).or_insert((read.real, at_cut)).1;
                        *least = least.map(|it| it.min(read.size_bytes));
                    }
                }
            }
        }
        let mut all = Vec::new();
        for (file, (path, from_bytes)) in paths.iter().filter(|_| has_all_receipts) {
            let from_bytes = *from_bytes;
            all.extend(
                Growth::at(path)?.filter(|it| it.file.id == *file).map(|it| Growth { from_bytes, ..it }),
            );
        }
        self.grown_by_others.extend(journal.grown_by_others(&all)?);
        Ok(())
    }
}

impl Journal {
    /// Those of `all` that the job writes, and that have bytes which it cannot have written.
    pub fn grown_by_others(&self, all: &[Growth]) -> io::Result<Vec<FileId>> {
        let all = Vec::from_iter(all.iter().filter(|it| it.from_bytes.unwrap_or(0) < it.size_bytes));
        if all.is_empty() || self.is_remote()? {
            return Ok(Vec::new());
        }
        let (mut found, mut open) = (Vec::new(), Vec::from_iter(all.into_iter().map(|it| (it, None))));
        // The job may be writing meanwhile. So a byte counts only if the receipts were read after it.
        while !open.is_empty() {
            let mut accounts = BTreeMap::from_iter(open.iter().map(|it| (it.0.file.id, Account::default())));
            log::read_into(&mut accounts, &log::epochs(self)?, &Successors::default())?;
            for (growth, last) in std::mem::take(&mut open) {
                match growth.find_foreign(&accounts[&growth.file.id])? {
                    None => {}
                    first if first == last => found.push(growth.file.id),
                    first => open.push((growth, first)),
                }
            }
        }
        Ok(found)
    }

    /// By path. Each lost work's log that has a sighting which `is_to_come` is kept for a restore of snapshot `held`.
    pub fn seen_ends(
        &self,
        rank: Rank,
        held: Epoch,
        is_to_come: impl Fn(&Entry) -> bool,
    ) -> io::Result<BTreeMap<RawPath, SeenEnd>> {
        let mut all = BTreeMap::<RawPath, SeenEnd>::new();
        for records in self.all_lost()? {
            let mut entries = records.parse_reads(&records.reads_path(rank))?;
            entries.retain(|it| it.read.kept == Kept::End);
            let Some(own) =
                (!entries.is_empty()).then(|| records.read::<Own>(&own_key())).transpose()?.flatten()
            else {
                continue;
            };
            if held > records.epoch
                && entries.iter().any(|it| own.has_written(it.read.file) && is_to_come(it))
            {
                super::hold(&records.directory, held)?;
            }
            for entry in entries {
                let (file, epoch) = (entry.read.file, records.epoch);
                let size_bytes = own.cut_bytes.get(&file).copied().unwrap_or(entry.read.size_bytes);
                let had_grown = own.grown_by_others.contains(&file);
                let first =
                    || SeenEnd { file, is_written: own.has_written(file), epoch, size_bytes, had_grown };
                all.entry(entry.read.real.clone()).or_insert_with(first).had_grown |= had_grown;
            }
        }
        Ok(all)
    }

    /// The size of `file` before the oldest change by `incarnation` that still has its record.
    pub fn size_before(&self, incarnation: Incarnation, file: FileId) -> io::Result<Option<u64>> {
        for records in self.epochs_from(Epoch(0))?.iter().filter(|it| it.incarnation == incarnation) {
            if let Some(original) = records.original(file)? {
                return Ok(original.map(|it| it.attributes.size_bytes));
            }
        }
        Ok(None)
    }
}
