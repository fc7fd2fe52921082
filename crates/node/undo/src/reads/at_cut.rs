//! Finds the notes whose answers a rank may have outdated before it came to its own cut.
//!
//! Such a change is a part of the snapshot, so the commit drops its record. Once all ranks have cut, and before that commit, each
//! compares the notes that it has made meanwhile with the disk. Only those that the job's earlier work may have outdated stay in
//! doubt, by a [`Kept::Outdated`] in the same log.

use super::handled::has_entry;
use super::{Entry, Kept, Read, name_at, steps_to};
use crate::disk::{self, unless_absent};
use crate::identity::{FileId, RawPath};
use crate::journal::Journal;
use crate::record::{Key, Name};
use crate::records::Records;
use cutline_protocol::{Epoch, Incarnation, Rank};
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

/// The job's work before one snapshot, as far as it still has records.
pub struct EarlierWork(Vec<Records>);

impl EarlierWork {
    pub fn has_file(&self, file: FileId) -> io::Result<bool> {
        for records in &self.0 {
            records.refresh(&Key::of_file(file, "inode"))?;
            if records.has_record_of(file)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn has_any_entry(&self, names: impl IntoIterator<Item = Name>) -> io::Result<bool> {
        names.into_iter().try_fold(false, |any, name| Ok(any || has_entry(&self.0, &name)?))
    }

    pub fn has_changed_way(&self, path: &Path) -> io::Result<bool> {
        self.has_any_entry(steps_to(path).iter().filter_map(|it| name_at(it)))
    }
}

impl Journal {
    /// None if the job has changed nothing.
    pub fn work_before(&self, incarnation: Incarnation, epoch: Epoch) -> io::Result<Option<EarlierWork>> {
        let mut all = self.epochs_from(Epoch(0))?;
        all.retain(|it| it.incarnation == incarnation && it.epoch < epoch && it.is_marked().unwrap_or(true));
        Ok((!all.is_empty()).then_some(EarlierWork(all)))
    }
}

impl Records {
    /// The notes that `rank` has made while others may not have cut, each with its copy if it is a listing.
    pub fn reads_during_cut(&self, rank: Rank) -> io::Result<Vec<(Read, Vec<u8>)>> {
        let (path, mut all) = (self.reads_path(rank), Vec::new());
        let Some(log) = unless_absent(std::fs::File::open(&path))? else { return Ok(all) };
        for Entry { read, copy_offset, .. } in self.parse_reads(&path)? {
            if read.is_during_cut {
                let mut copy = vec![0; if read.kept == Kept::Listing { read.size_bytes as usize } else { 0 }];
                disk::read_or_zeros(&log, &mut copy, copy_offset)?;
                all.push((read, copy));
            }
        }
        Ok(all)
    }
}

/// Leaves [`Read::is_during_cut`] only on those `entries` of one log that are still in doubt.
pub(super) fn settle(entries: &mut Vec<Entry>) {
    let outdated = entries.extract_if(.., |it| it.read.kept == Kept::Outdated);
    let outdated: BTreeSet<(RawPath, u64)> = outdated.map(|it| (it.read.path, it.read.first)).collect();
    for Entry { read, .. } in entries.iter_mut().filter(|it| it.read.is_during_cut) {
        read.is_during_cut = outdated.contains(&(read.path.clone(), read.first));
    }
}
