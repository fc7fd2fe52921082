//! What a rollback to an older snapshot adds to the findings of the rollbacks before it.
//!
//! A file that was under its name at snapshot 9 is put back by a rollback to 9. Seen from snapshot 8, the same file may be
//! a delivery under a name that the job had emptied, which no rollback puts back. Redone work writes no log of its own,
//! so it is the log of the first loss that has to learn this. So it must that a file which was there at snapshot 9 is the job's own.

use super::{Own, hash_at, own_key, rebuilt_key};
use crate::disk;
use crate::identity::FileId;
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Key, Write};
use crate::records::Records;
use cutline_protocol::Epoch;
use std::collections::BTreeSet;
use std::io;

/// For the findings that take the place of those of a rollback to `target`.
fn key_before(target: Epoch) -> Key {
    Key::of_file(FileId(0), format_args!("own-before.{target}"))
}

impl Records {
    /// The findings for this lost work, as of the oldest snapshot that the job has gone back to.
    pub(super) fn own(&self) -> io::Result<Option<Own>> {
        let Some(mut own) = self.read::<Own>(&own_key())? else { return Ok(None) };
        while let Some(older) = self.read(&key_before(own.target))? {
            own = older;
        }
        Ok(Some(own))
    }

    /// The last file that rollbacks have put in the place of `file`, as far as they have noted it for this lost work.
    pub(super) fn last_rebuilt(&self, file: FileId) -> io::Result<FileId> {
        let (mut seen, mut last) = (BTreeSet::new(), file);
        while let Some(next) = self.read(&rebuilt_key(last))?.filter(|it| seen.insert(*it)) {
            last = next;
        }
        Ok(last)
    }
}

impl Own {
    /// What the job has done since the `older` snapshot is undone too, and so is no other program's doing.
    fn add_older(&mut self, older: &Self) {
        let presumed = Vec::from_iter(older.presumed.iter().filter(|it| !self.has_surely_written(**it)));
        self.presumed.retain(|it| !older.has_surely_written(*it));
        self.presumed.extend(presumed);
        older.files.iter().for_each(|(&file, &found_ns)| self.add_write(Write { file, found_ns }));
        self.first_writes.extend(&older.first_writes);
        older.left_ns.iter().for_each(|(file, left_ns)| _ = self.left_ns.entry(*file).or_insert(*left_ns));
        self.names.extend(&older.names);
        self.moved.extend(&older.moved);
        self.made.extend(&older.made);
        self.recorded.extend(&older.recorded);
        self.contested =
            self.contested.as_ref().zip(older.contested.as_ref()).map(|(one, other)| one | other);
        for (name, file) in &older.emptied {
            let known = self.emptied.entry(*name).or_default();
            *known = known.or(*file);
        }
        self.perhaps_waiting.extend(&older.perhaps_waiting);
    }
}

impl Journal {
    /// Comes before the rollback of `epochs` to `target` changes anything. Durably.
    pub(super) fn revise_findings(&self, epochs: &[Records], target: Epoch) -> io::Result<()> {
        let mut findings = None;
        for lost in self.all_lost()?.into_iter().filter(|it| it.epoch > target) {
            lost.refresh(&own_key())?;
            let Some(mut own) = lost.own()?.filter(|it| it.target > target) else { continue };
            let older = match &findings {
                Some(older) => older,
                None => {
                    findings.insert(Own::of(self, &Past::read(self, epochs.to_vec(), &Own::KINDS)?, true)?)
                }
            };
            for log in lost.logs()? {
                for read in lost.parse_reads(&log)?.into_iter().map(|it| it.read).filter(|it| it.is_file()) {
                    let file = lost.last_rebuilt(read.file)?;
                    // It has been put back, the redone work has not come to it, and now it has to make way.
                    let is_in_the_way = || {
                        own.has_moved_file(read.file)
                            && !older.has_recorded(file)
                            && hash_at(&read.path).is_some_and(|it| older.names.contains(&it))
                    };
                    if older.deliveries.contains(&file) || is_in_the_way() {
                        own.deliveries.insert(read.file);
                    }
                }
            }
            own.add_older(older);
            let key = key_before(std::mem::replace(&mut own.target, target));
            lost.create(&key, &own)?;
            disk::sync(&lost.shard(&key))?;
        }
        Ok(())
    }
}
