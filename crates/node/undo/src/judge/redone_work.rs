//! Guards the files of lost work while it is redone. A commit drops the records by which a change would show, so each cut
//! hands on which file was at each path, and what had been done to it that the job has not met yet.

use super::looks::{Look, Noted};
use super::rule::{Changes, Evidence};
use crate::attributes::Labels;
use crate::disk::parent;
use crate::identity::{FileId, Inode, RawPath, Status};
use crate::journal::Journal;
use crate::reads::name_at;
use crate::reads::observed::Used;
use crate::receipts::{Account, log};
use crate::record::Key;
use crate::records::Records;
use crate::seals::{self, Act, Found, Seal};
use crate::watch::{LINGER_SNAPSHOTS, Lease, Listed, ReadBack, Taken, Watch, at_cut, create_durably};
use cutline_protocol::{Epoch, Incarnation};
use rustix::fd::AsFd;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A change that only notes prove must be found so often, with this pause. The job may be rewriting a note, or have written
/// between the look and the reading of the notes.
const LOOKS: (u32, Duration) = (3, Duration::from_millis(100));

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Left {
    /// `FileId(0)` stands for none.
    file: FileId,
    changes: Changes,
    /// None if the job may have been changing the file.
    look: Option<Look>,
    /// At the cut, if it has no seal.
    size_bytes: Option<u64>,
    labels: Option<Labels>,
}

type AllLeft = BTreeMap<RawPath, Left>;

fn key() -> Key {
    Key::of_file(FileId(0), "guarded-as")
}

/// Whether the job has made, removed or renamed any name on the way.
fn has_changed_way(epochs: &[Records], path: &Path, is_remote: bool) -> io::Result<bool> {
    for name in path.ancestors().filter_map(name_at) {
        for records in epochs {
            is_remote.then(|| records.refresh(&Key::of_name(&name, "name"))).transpose()?;
            if records.entry(&name)?.is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// `look` has come before these records, of the epochs since a cut, are read.
fn size_at_cut(after: &[Records], file: FileId, look: Look) -> io::Result<u64> {
    for records in after {
        records.refresh(&Key::of_file(file, "inode"))?;
        if let Some(original) = records.original(file)? {
            return Ok(original.map_or(0, |it| it.attributes.size_bytes));
        }
    }
    Ok(look.size_bytes())
}

/// What is at a guarded path.
struct Present {
    file: FileId,
    look: Option<Look>,
    /// As it was after the look.
    seal: Option<Seal>,
    was_in_hand: bool,
}

struct Guard<'a> {
    journal: &'a Journal,
    incarnation: Incarnation,
    is_remote: bool,
    /// See [`Journal::unread_from`].
    unread: Option<Epoch>,
}

impl<'a> Guard<'a> {
    fn of(watch: &'a Watch) -> io::Result<Self> {
        Ok(Self {
            journal: &watch.journal,
            incarnation: watch.incarnation,
            is_remote: watch.journal.is_remote()?,
            unread: None,
        })
    }

    fn left_at(&self, incarnation: Incarnation, cut: Epoch) -> io::Result<AllLeft> {
        let records = at_cut(&self.journal.rollback_records(incarnation), cut);
        records.refresh(&key()).and_then(|()| Ok(records.read(&key())?.unwrap_or_default()))
    }

    fn hand_on(&self, cut: Epoch, all: &AllLeft) -> io::Result<()> {
        create_durably(&at_cut(&self.journal.rollback_records(self.incarnation), cut), &key(), all)
    }

    /// It fails if the job has closed a directory on the way.
    fn open(&self, path: &Path) -> io::Result<Option<Inode>> {
        // A client of a file server may remember what the names have led to.
        let directories = Vec::from_iter(path.ancestors().skip(1).filter(|_| self.is_remote));
        directories.iter().rev().for_each(|it| drop(Status::fresh(it)));
        Inode::open(path)
    }

    /// Records it if the seal is broken, and keeps the commit of `epoch` from removing the seal.
    fn examine(
        &self,
        file: &Inode,
        (listed, then): (&Listed, Option<&Left>),
        epoch: Epoch,
    ) -> io::Result<Present> {
        let (records, has_seal) =
            (self.journal.records(self.incarnation, epoch), !self.is_remote && !file.file_system.is_remote());
        let hold = || {
            seals::take((self.journal, &records), (file.id, file.fd.as_fd()), Act::Guard)
                .map(|it| it.is_some_and(|it| !it.is_first))
        };
        let was_in_hand = match has_seal.then(hold).transpose() {
            // Then the job has done both.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => true,
            held => held? == Some(true),
        };
        let read_seal = || has_seal.then(|| seals::read(self.journal, self.incarnation, file.id)).transpose();
        let is_changing =
            was_in_hand || read_seal()?.flatten().is_some_and(|it| it.is_mapped || it.changed_before > epoch);
        let earlier = then.filter(|it| it.file == file.id).and_then(|it| it.look);
        let look =
            (listed.is_output && !is_changing).then(|| Look::of(file, earlier, listed.is_used)).flatten();
        Ok(Present { file: file.id, look, seal: read_seal()?.flatten(), was_in_hand })
    }

    /// Whether a file that the job may have open has another size at the cut, although the job has only stored to it.
    fn is_resized(&self, file: FileId, sizes: Option<(u64, u64)>) -> io::Result<bool> {
        if sizes.is_none_or(|(then, now)| now == then) {
            return Ok(false);
        }
        let (mut accounts, mut epochs) =
            (BTreeMap::from([(file, Account::default())]), log::epochs(self.journal)?);
        epochs.retain(|it| self.unread.is_none_or(|unread| it.epoch < unread));
        log::read_into(&mut accounts, &epochs, &Default::default())?;
        Ok(!accounts[&file].may_be_resized(0))
    }

    /// Returns the path for which the run must stop, or else what the snapshot `cut` hands on. The work has begun at `first`.
    fn judge(
        &self,
        (paths, restored): (&ReadBack, Epoch),
        (first, cut): (Epoch, Option<Epoch>),
        lease: Lease,
    ) -> io::Result<Result<AllLeft, RawPath>> {
        let (earlier, mut present) = (self.left_at(self.incarnation, first)?, Vec::new());
        // A record or a note is there before its change, so the looks come first.
        for (path, listed) in paths {
            let Ok(file) = self.open(path) else { continue };
            let examine = |it| {
                lease().and_then(|()| self.examine(&it, (listed, earlier.get(path)), cut.unwrap_or(first)))
            };
            present.push((path, listed, file.map(examine).transpose()?));
        }
        let epochs = self.journal.epochs_from(first)?;
        let after = &epochs[epochs.partition_point(|it| cut.is_none_or(|cut| it.epoch < cut))..];
        let is_unsealed = |it: &Present| it.look.is_some() && it.seal.is_none();
        let needs_notes = present.iter().filter_map(|it| it.2.as_ref()).any(is_unsealed);
        let read = if self.unread.is_some() {
            [&epochs[..epochs.len() - after.len()], &[]]
        } else {
            [&epochs[..], after]
        };
        let [noted, noted_after] = read.map(|it| Noted::read(if needs_notes { it } else { &[] }));
        let (noted, noted_after, no_notes) = (noted?, noted_after?, Noted::default());
        let (broken, mut used, mut next) = (seals::found_broken(&epochs, Epoch(0))?, None, AllLeft::new());

        // The job may have renamed it since.
        let by_file = BTreeMap::from_iter(earlier.values().map(|it| (it.file, it)));
        for (path, listed, now) in present {
            let (then, file) = (earlier.get(path), now.as_ref().map_or(FileId(0), |it| it.file));
            let mut found =
                Found { changes: then.map_or(Changes::default(), |it| it.changes), is_written_over: false };
            found.changes.name |=
                then.is_some_and(|it| it.file != file) && !has_changed_way(&epochs, path, self.is_remote)?;
            let is_changed_earlier = found.changes.has_any();
            for it in then.map(|it| it.file).into_iter().chain([file]).filter_map(|it| broken.get(&it)) {
                found.changes |= it.changes;
                found.is_written_over |= it.is_written_over;
            }
            let same = then.filter(|it| it.file == file).or_else(|| by_file.get(&file).copied());
            let (then_look, mut look) = (same.and_then(|it| it.look), None);
            let (mut size_bytes, mut labels) = (None, None);
            match now {
                Some(Present { seal: Some(seal), look: now, was_in_hand, .. }) => {
                    let is_at_rest =
                        |since: Epoch| !was_in_hand && !seal.is_mapped && seal.changed_before <= since;
                    found.changes.bytes |= is_at_rest(first)
                        && now.zip(then_look).is_some_and(|it| it.0.has_other_bytes_than(it.1));
                    found.is_written_over |= is_changed_earlier && seal.changed_before > first;
                    look = now.filter(|_| cut.is_some_and(is_at_rest));
                }
                Some(Present { seal: None, look: Some(now), .. }) => {
                    let (noted, size) =
                        (noted.get(&file).unwrap_or(&no_notes), size_at_cut(after, file, now)?);
                    let now = if self.unread.is_some() { now.with_size(size) } else { now };
                    found.changes |= noted.changes((then_look, same.and_then(|it| it.labels)), now);
                    labels = noted.lasting_labels(now);
                    size_bytes = Some(size);
                    let size_then = same.and_then(|it| it.size_bytes);
                    found.changes.bytes |= self.is_resized(file, size_then.zip(size_bytes))?;
                    look = Some(now).filter(|it| !noted_after.contains_key(&file) && noted.vouches_for(*it));
                }
                _ => {}
            }
            if found.changes.has_any() {
                let used = match &mut used {
                    Some(used) => used,
                    none => none.insert(Used::between(self.journal, first, self.unread)?),
                };
                let evidence = Evidence {
                    changes: found.changes,
                    is_output: listed.is_output,
                    is_log: listed.is_log,
                    // Until the first cut, no rank has said what it has open.
                    is_used: (first == restored && listed.is_output && (listed.is_used || listed.was_open))
                        || listed.is_open
                        || used.has(path, listed.is_log),
                    is_listed: used.has(parent(path), false),
                    // After a power cut nobody knows when the job has caught up, and a log must be free to be rotated some day.
                    is_written_over: found.is_written_over && first.0 < restored.0 + LINGER_SNAPSHOTS,
                    is_undone: false,
                    lacks_notes: listed.may_lack_uses,
                };
                if evidence.stops_the_run() {
                    return Ok(Err(path.clone()));
                }
            }
            let is_settled =
                || file != FileId(0) && matches!(has_changed_way(after, path, self.is_remote), Ok(false));
            if found.changes.has_any() || is_settled() {
                next.insert(path.clone(), Left { file, changes: found.changes, look, size_bytes, labels });
            }
        }
        Ok(Ok(next))
    }
}

/// Comes at the end of a rollback to `target`, which has `restored` those paths.
pub(crate) fn begin(watch: &Watch, target: Epoch, restored: &BTreeSet<PathBuf>) -> io::Result<()> {
    let (paths, mut all) = (watch.guarded_from(target)?, AllLeft::new());
    if paths.is_empty() {
        return Ok(());
    }
    let (guard, journal) = (Guard::of(watch)?, &watch.journal);
    let last = journal.last_restored()?;
    let (earlier, broken) =
        (guard.left_at(last, target)?, seals::found_broken(&journal.epochs_from(target)?, target)?);
    // It may have been restored under another name.
    let restored = BTreeSet::from_iter(restored.iter().filter_map(|it| Some(Inode::open(it).ok()??.id)));
    for (path, listed) in paths {
        let now = guard.open(&path).ok().flatten();
        let then = earlier.get(&path).filter(|_| now.as_ref().is_none_or(|it| !restored.contains(&it.id)));
        let mut left = then.copied();
        if let Some(now) = now {
            let look = guard.examine(&now, (&listed, then), target)?.look;
            let left = left.get_or_insert(Left {
                file: now.id,
                changes: Changes::default(),
                look,
                size_bytes: look.map(Look::size_bytes),
                labels: look.map(|it| it.labels),
            });
            // An earlier rollback has guarded it, and the work since then has left it alone.
            if then.is_some() && !guard.is_remote {
                left.changes |= broken.get(&now.id).map_or(Changes::default(), |it| it.changes);
                let seal = seals::read(journal, last, now.id)?;
                left.changes |= seal.map_or(Ok(Changes::default()), |it| it.changes_of(&now, true))?;
            }
        }
        all.extend(left.map(|it| (path, it)));
    }
    // An agent may have brought files since the rollback.
    at_cut(&journal.rollback_records(watch.incarnation), target).remove(&key())?;
    guard.hand_on(target, &all)
}

/// Comes when all ranks have cut for `cut`, or have ended. It fails with [`Taken`] if the run must stop.
pub(crate) fn check(watch: &Watch, cut: Option<Epoch>, lease: Lease) -> io::Result<()> {
    let (journal, mut looks) = (&watch.journal, 0);
    loop {
        let floor = journal.floor()?;
        let paths = watch.guarded_from(floor)?;
        if paths.is_empty() {
            return Ok(());
        }
        let restored = watch.guarded_since()?;
        let unread = cut.filter(|_| looks + 1 < LOOKS.0).map_or(Ok(None), |cut| journal.unread_from(cut))?;
        let guard = Guard { unread, ..Guard::of(watch)? };
        let verdict = guard.judge((&paths, restored), (floor.max(restored), cut), lease)?;
        looks += 1;
        let is_sure = looks >= LOOKS.0
            || verdict.as_ref().is_ok_and(|all| all.values().all(|it| !it.changes.has_any()));
        match (verdict, cut) {
            // A commit has been removing the records.
            _ if journal.floor()? != floor => looks = 0,
            _ if !is_sure => std::thread::sleep(LOOKS.1),
            (Err(path), _) => {
                lease().and_then(|()| journal.note_taken(&path))?;
                return Err(io::Error::other(Taken(path.to_path_buf())));
            }
            (Ok(next), Some(cut)) => {
                lease().and_then(|()| guard.hand_on(cut, &next))?;
                return watch.forget_cuts_before(floor);
            }
            (Ok(_), None) => return Ok(()),
        }
    }
}
