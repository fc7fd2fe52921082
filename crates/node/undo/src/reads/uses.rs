//! Which files lost work has read, also among those that the job writes, of which the ranks replay nothing.

use super::{Entry, Kept, Own, own_key};
use crate::identity::{FileId, RawPath};
use crate::journal::Journal;
use crate::past::Past;
use cutline_protocol::{Epoch, Rank};
use std::collections::BTreeMap;
use std::io;

pub(crate) struct Use {
    pub path: RawPath,
    pub has_seen_end: bool,
    /// The least size that the newest lost work has seen. What the job has added to an older one may have no receipts now.
    pub least_end_bytes: Option<u64>,
    /// By work that an earlier rollback has undone.
    pub is_written: bool,
}

impl Journal {
    /// In the work of `past`, and in earlier lost work that is still being redone.
    pub(crate) fn lost_uses(&self, past: &Past) -> io::Result<BTreeMap<FileId, Use>> {
        let (mut all, mut earlier) = (BTreeMap::new(), self.all_lost()?);
        earlier.retain(|it| {
            past.epochs.iter().all(|new| (new.incarnation, new.epoch) != (it.incarnation, it.epoch))
        });
        for (index, records) in past.epochs.iter().chain(&earlier).enumerate() {
            let own = records.read::<Own>(&own_key())?.unwrap_or_default();
            for log in records.logs()? {
                for Entry { read, .. } in records.parse_reads(&log)? {
                    if read.is_file() || read.kept == Kept::End {
                        let new = Use {
                            path: read.real,
                            has_seen_end: false,
                            least_end_bytes: None,
                            is_written: false,
                        };
                        let it = all.entry(past.successors.of(read.file, records.incarnation)).or_insert(new);
                        it.has_seen_end |= read.kept == Kept::End;
                        let end =
                            (read.kept == Kept::End && index < past.epochs.len()).then_some(read.size_bytes);
                        it.least_end_bytes = it.least_end_bytes.into_iter().chain(end).min();
                        it.is_written |= own.has_written(read.file);
                    }
                }
            }
        }
        Ok(all)
    }

    /// Keeps each log for snapshot `epoch` in which `rank` has a sighting of a written file's end that `is_due`.
    pub fn hold_own_ends(&self, rank: Rank, epoch: Epoch, is_due: impl Fn(&Entry) -> bool) -> io::Result<()> {
        for records in self.all_lost()?.iter().filter(|it| it.epoch < epoch) {
            let mut due = records.parse_reads(&records.reads_path(rank))?;
            due.retain(|it| it.read.kept == Kept::End && is_due(it));
            let own = if due.is_empty() { None } else { records.read::<Own>(&own_key())? };
            if own.is_some_and(|own| due.iter().any(|it| own.has_written(it.read.file))) {
                super::hold(&records.directory, epoch)?;
            }
        }
        Ok(())
    }
}
