//! Which logs may have lost their end, in a power cut or with a client of a file server.
//!
//! A rank makes a mark before it leaves any note unsynced, and its agent removes that once the rank has stopped and the log
//! is synced. A rollback that finds marks, and cannot be sure that the cache has survived, records a *gap*.
//!
//! ```text
//! incarnation.3/unsynced/RANK.0.0        the rank's counts may be higher than its log says, within their limits
//! incarnation.3/unsynced/RANK.ID.PATHS   a burst: so many paths may each have had their limit raised once more
//! lost/7.3/00/….gap                      those marks, once the work has been rolled back to snapshot 7
//! lost/7.3/baselines/                    see `baselines`
//! ```

use super::baselines::Baseline;
use super::handled::{Handled, has_entry};
use super::{Entry, Kept};
use crate::disk::{self, entries, is_first, make_directory, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::{Journal, remove_tree};
use crate::new_names::NewNames;
use crate::record::{Key, Name};
use crate::records::Records;
use cutline_private::Anchor;
use cutline_protocol::{Epoch, Incarnation, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// One rank's logs in one journal.
pub struct RankLogs {
    pub journal: Journal,
    pub incarnation: Incarnation,
    pub rank: Rank,
}

/// The default stands for the counts alone.
#[derive(Clone, Copy, Default)]
pub struct Burst {
    pub id: u64,
    pub paths: u64,
}

impl RankLogs {
    fn mark_path(&self, Burst { id, paths }: Burst) -> PathBuf {
        self.journal.marks_directory(self.incarnation).join(format!("{}.{id}.{paths}", self.rank.0))
    }

    /// Durably.
    pub fn mark(&self, burst: Burst) -> io::Result<()> {
        let mark = self.mark_path(burst);
        make_directory(disk::parent(&mark))?;
        is_first(crate::link::mark(&*Anchor::private(&mark)?))?;
        disk::sync(disk::parent(&mark))
    }

    pub fn unmark(&self, burst: Burst) -> io::Result<()> {
        unless_absent(Anchor::private(&self.mark_path(burst)).and_then(|it| std::fs::remove_file(&*it)))
            .map(drop)
    }

    pub fn sync_marks(&self) -> io::Result<()> {
        disk::sync(&self.journal.marks_directory(self.incarnation))
    }

    /// Syncs the logs of the epochs from `first` to `last`. If it `vouches`, a second sync makes it durable that they are whole.
    pub fn sync(&self, (first, last): (Epoch, Epoch), vouches: bool) -> io::Result<()> {
        let epochs = match first == last {
            true => vec![self.journal.records(self.incarnation, last)],
            false => self.journal.epochs_from(first)?,
        };
        epochs
            .iter()
            .filter(|it| it.incarnation == self.incarnation)
            .try_for_each(|it| it.sync_reads(self.rank, vouches))
    }
}

#[derive(Serialize, Deserialize)]
struct Marks {
    /// For each rank, the paths of its bursts.
    paths: BTreeMap<u32, u64>,
    /// For each rank, how many entries its logs have counted and do not have.
    missing: BTreeMap<u32, u64>,
    epochs: Vec<Epoch>,
    /// When the snapshot was announced, by the journal's clock.
    cut_ns: u64,
}

fn marks_key() -> Key {
    Key::of_file(FileId(0), "gap")
}

/// A rank may have used paths in lost work of which its log has no note.
pub struct Gap {
    pub journal: Journal,
    pub incarnation: Incarnation,
    /// Not 0 if it was in a [`Burst`].
    pub paths: u64,
    /// How many entries its log lacks that may have been synced. A power cut during their sync leaves the same as damage.
    pub missing: u64,
    /// When the snapshot that it went back to was announced, by the journal's clock.
    cut_ns: u64,
    epochs: Vec<Epoch>,
    lost: Records,
}

impl Gap {
    /// One for each lost epoch that has any.
    pub fn baselines(&self, directory: &Path) -> io::Result<Vec<Baseline>> {
        let read = |epoch: &Epoch| self.lost.read_baseline(&self.lost.baseline_path(directory, *epoch));
        self.epochs.iter().filter_map(|it| read(it).transpose()).collect()
    }

    /// A directory's entries move both its times, and a rename of it only one.
    pub fn has_come_since_cut(&self, file: &Inode, status: Status) -> bool {
        let since_ns = match status.is_directory() && status.changed_ns() == status.modified_ns() {
            true => status.born_ns().unwrap_or(status.changed_ns()),
            false if status.is_regular() || status.is_directory() => {
                self.journal.changed_ns_without_pins(file, status)
            }
            // Nothing accounts for the pins of a symbolic link.
            false => status.born_ns().unwrap_or(status.modified_ns()),
        };
        since_ns >= self.cut_ns
    }

    /// For a regular file below a directory that the job has renamed.
    pub fn is_only_pinned_since_cut(&self, status: Status) -> bool {
        crate::times::shown_ns_at_any_path(&self.journal.entrance(), status)
            .is_some_and(|it| it < self.cut_ns)
    }

    /// A time ahead of the time of change has been set, and not left by a write.
    pub fn is_written_since_cut(&self, status: Status) -> bool {
        (self.cut_ns..=status.changed_ns()).contains(&status.modified_ns())
    }

    /// Unlike the time of change, no pin moves what this goes by.
    pub fn is_made_or_written_since_cut(&self, status: Status) -> bool {
        self.is_written_since_cut(status) || status.born_ns().is_some_and(|it| it >= self.cut_ns)
    }

    pub fn handled(&self) -> io::Result<Handled> {
        Handled::read(&self.lost)
    }

    /// Whether `path` is another directory or link than the rollback has left there, and the job has not touched that name
    /// since. `known` is from any time since the restore.
    pub fn is_exchanged(&self, path: &Path, known: &Handled) -> io::Result<bool> {
        let look = || {
            let (directory, name) = (Inode::open(&path.parent()?.join(".")).ok()??, path.file_name()?);
            let found = Inode::open_in(&directory.fd, name.as_ref()).ok()??;
            Some((Name { directory: directory.id, name: name.into() }, found))
        };
        let Some((name, found)) = look().filter(|it| !it.1.glance.is_regular()) else { return Ok(false) };
        let Some(mut left) = known.left_at(&name).filter(|it| *it != found.id) else { return Ok(false) };
        let mut seen = BTreeSet::new();
        while let Some(next) = self.lost.read(&super::rebuilt_key(left))?.filter(|it| seen.insert(*it)) {
            left = next;
        }
        // In this order, since a commit drops records only once the list has their names.
        Ok(self.journal.successor_of(left)? != found.id
            && !has_entry(&self.journal.epochs_from(Epoch(0))?, &name)?
            && self.handled()?.left_at(&name).is_some())
    }

    /// Keeps it for as long as snapshot `epoch` may be restored.
    pub fn hold(&self, epoch: Epoch) -> io::Result<()> {
        Handled::hold(&self.journal, &self.lost, epoch)
    }

    /// What the log does have, oldest first.
    pub fn entries(&self, rank: Rank) -> io::Result<Vec<Entry>> {
        let mut all = Vec::new();
        for lost in self.journal.all_lost()?.iter().filter(|it| it.incarnation == self.incarnation) {
            all.extend(lost.parse_reads(&lost.reads_path(rank))?);
        }
        all.retain(|it| !it.numbers.is_empty() && it.read.kept != Kept::Creation);
        Ok(all)
    }
}

/// See [`Marks::missing`].
fn missing_entries(epochs: &[&Records]) -> io::Result<BTreeMap<u32, u64>> {
    let mut missing = BTreeMap::new();
    for records in epochs {
        for log in records.logs()? {
            let Some(rank) = log.extension().and_then(|it| it.to_str()?.parse().ok()) else { continue };
            let counted = super::Tally::read(std::fs::File::open(&log)?)?.written.map_or(0, |it| it.entries);
            if let count @ 1.. = counted.saturating_sub(records.parse_reads(&log)?.len() as u64) {
                *missing.entry(rank).or_default() += count;
            }
        }
    }
    Ok(missing)
}

impl Journal {
    fn marks_directory(&self, incarnation: Incarnation) -> PathBuf {
        self.incarnation_directory(incarnation).join("unsynced")
    }

    /// Those that `rank` has had from incarnation `first` on.
    pub fn gaps(&self, rank: Rank, first: Incarnation) -> io::Result<Vec<Gap>> {
        let mut gaps = Vec::new();
        self.refresh_lost()?;
        for lost in self.all_lost()?.into_iter().filter(|it| it.incarnation >= first) {
            lost.refresh(&marks_key())?;
            let Some(Marks { paths, missing, epochs, cut_ns }) = lost.read(&marks_key())? else { continue };
            let (journal, incarnation) = (self.clone(), lost.incarnation);
            gaps.extend(paths.get(&rank.0).map(|&paths| Gap {
                journal,
                incarnation,
                paths,
                missing: missing.get(&rank.0).copied().unwrap_or(0),
                cut_ns,
                epochs,
                lost,
            }));
        }
        Ok(gaps)
    }

    /// Comes when the logs of `epochs` have been synced, and before they are rolled back to `target`.
    pub(super) fn keep_gaps(&self, epochs: &[Records], target: Epoch) -> io::Result<()> {
        for ([number, _], _) in self.numbered("incarnation")? {
            let (incarnation, mut paths) = (Incarnation(number), BTreeMap::new());
            let directory = self.marks_directory(incarnation);
            let epochs = Vec::from_iter(epochs.iter().filter(|it| it.incarnation == incarnation));
            let has_power = self.power_cut_ns(incarnation)?.is_none();
            let missing = if has_power { BTreeMap::new() } else { missing_entries(&epochs)? };
            let marks = unless_absent(
                Status::fresh(disk::parent(&directory)).and_then(|_| Status::fresh(&directory)),
            )?;
            if marks.is_none() && missing.is_empty() {
                continue;
            }
            missing.keys().for_each(|rank| _ = paths.entry(*rank).or_insert(0));
            for mark in entries(&directory)? {
                if let [rank, _, count] =
                    Vec::from_iter(mark.name().split('.').flat_map(str::parse::<u32>))[..]
                {
                    *paths.entry(rank).or_default() += u64::from(count);
                }
            }
            let may_have_lost_cache = self.is_remote()? || !has_power;
            // A disk that has been put back from a backup has other files throughout, and is compared as a spare's is.
            if !paths.is_empty() && may_have_lost_cache && NewNames::of(self).copied_ns()?.is_none() {
                self.record_gap(&self.records(incarnation, target), [paths, missing], &epochs)?;
            }
            remove_tree(&directory)?;
        }
        Ok(())
    }

    fn record_gap(
        &self,
        first: &Records,
        [paths, missing]: [BTreeMap<u32, u64>; 2],
        epochs: &[&Records],
    ) -> io::Result<()> {
        let lost = self.lost_records(first);
        let directories = [self.lost_directory(), lost.directory.clone(), lost.baselines_directory()];
        directories.iter().try_for_each(|it| make_directory(it))?;
        for records in epochs {
            let is_baseline = |it: &disk::Entry| it.name().ends_with(&format!(".{}", records.epoch));
            for baseline in entries(&records.baselines_directory())?.into_iter().filter(is_baseline) {
                is_first(rustix::fs::link(&baseline.path, lost.baselines_directory().join(baseline.name())))?;
            }
        }
        // The marker is made just before the cut. For a restored incarnation, the end of its rollback takes that place.
        let undone = self.entrance().join(format!("undone.{}.{}", first.incarnation, first.epoch));
        let made = unless_absent(Status::at(&undone).or_else(|_| Status::at(&first.marker())))?;
        let cut_ns = made.map_or(0, |it| it.born_ns().unwrap_or(it.modified_ns()));
        lost.create(
            &marks_key(),
            &Marks { paths, missing, epochs: epochs.iter().map(|it| it.epoch).collect(), cut_ns },
        )?;
        let changed = directories.into_iter().chain([self.directory.clone(), lost.shard(&marks_key())]);
        disk::sync_all(&BTreeSet::from_iter(changed), &mut Default::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_has_a_gap_only_if_it_is_marked_and_its_cache_may_be_lost() {
        for has_lost_power in [false, true] {
            let top = tempfile::tempdir().unwrap();
            let (journal, incarnation) =
                (Journal::at(&top.path().join("journal"), cutline_protocol::Secret([1; 32])), Incarnation(1));
            journal.begin(incarnation).unwrap();
            let logs = |rank| RankLogs { journal: journal.clone(), incarnation, rank: Rank(rank) };
            (0..3).for_each(|rank| logs(rank).mark(Burst::default()).unwrap());
            logs(1).mark(Burst { id: 1, paths: 16 }).unwrap();
            logs(2).unmark(Burst::default()).unwrap();
            if has_lost_power {
                std::fs::remove_file(journal.incarnation_directory(incarnation).join("cache")).unwrap();
            }
            // A rollback may be repeated.
            (0..2).for_each(|_| journal.keep_gaps(&[], Epoch(0)).unwrap());
            let paths =
                [0, 1, 2, 3].map(|it| journal.gaps(Rank(it), incarnation).unwrap().pop().map(|it| it.paths));
            assert_eq!(paths, if has_lost_power { [Some(0), Some(16), None, None] } else { [None; 4] });
        }
    }
}
