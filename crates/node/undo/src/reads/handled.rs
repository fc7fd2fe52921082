//! The names and the files that the job has itself changed since some work was lost.
//!
//! Commits and rollbacks drop the records that show this. Where redone work has no note of one path to go by, but a whole
//! listing or a baseline, `lost/7.3/handled` keeps what those records said.

use super::{Lost, Own, hash_at, name_at, name_hash, steps_to};
use crate::codec::{decode, encode};
use crate::disk::{self, is_first, open_or_create, unless_absent, write_all_at};
use crate::identity::{FileId, Inode, RawPath, Status};
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Entry, Key, KeyHash, Name};
use crate::records::{Records, random};
use crate::taken::events::{Event, PLACED};
use cutline_protocol::{Epoch, Incarnation};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

const INCOMPLETE: &str = "handled-incomplete";
/// The paths to which agents have brought files since.
const BROUGHT: &str = "brought";

#[derive(Default, Serialize, Deserialize)]
pub struct Handled {
    names: BTreeSet<KeyHash>,
    /// Not those that it has made.
    files: BTreeSet<FileId>,
    /// What the last rollback has left under each name that no later work has changed before a cut.
    left: BTreeMap<KeyHash, Entry>,
    /// The names that redone work has changed before a cut, and the files that it has written.
    committed: (BTreeSet<KeyHash>, BTreeSet<FileId>),
    /// See [`made_in`].
    made: BTreeSet<FileId>,
    /// What the last call of the incarnation `filled_in` has put under each name, where that is known.
    filled: BTreeMap<KeyHash, FileId>,
    filled_in: Incarnation,
}

/// Directories that the job has made, with some files. It has put them under a name, and had not found them under any.
pub(super) fn made_in(past: &Past) -> io::Result<BTreeSet<FileId>> {
    let mut made = BTreeSet::new();
    for records in &past.epochs {
        for (_, event) in records.all::<(Name, Event)>(&[PLACED])? {
            if let Event::Placed(Some(file)) = event {
                made.insert(past.successors.of(file, records.incarnation));
            }
        }
    }
    for (_, entry) in past.all_names() {
        if let Entry::File(found) | Entry::Directory(found) = entry {
            made.remove(&found);
        }
    }
    Ok(made)
}

impl Handled {
    pub fn has_name(&self, path: &Path) -> bool {
        !self.names.is_empty() && hash_at(path).is_some_and(|it| self.names.contains(&it))
    }

    pub fn has_entry(&self, name: &Name) -> bool {
        self.names.contains(&name_hash(name))
    }

    pub fn has_committed_entry(&self, name: &Name) -> bool {
        self.committed.0.contains(&name_hash(name))
    }

    pub fn has_commits(&self) -> bool {
        !self.committed.0.is_empty()
    }

    pub fn has_committed_write(&self, file: FileId) -> bool {
        self.committed.1.contains(&file)
    }

    pub fn has_made(&self, directory: FileId) -> bool {
        self.made.contains(&directory)
    }

    pub fn has_file(&self, file: FileId) -> bool {
        self.files.contains(&file)
    }

    /// Whether what is `found` at `path` is of another kind than what a rollback has left there.
    pub fn differs_from_rollback(&self, path: &Path, found: Option<Status>) -> bool {
        hash_at(path).and_then(|it| self.left.get(&it)).is_some_and(|left| match left {
            Entry::Absent => found.is_some(),
            Entry::File(_) => found.is_none_or(|it| it.is_directory()),
            Entry::Directory(_) => found.is_none_or(|it| !it.is_directory()),
        })
    }

    /// What a rollback has left under `name`, if that was anything.
    pub(super) fn left_at(&self, name: &Name) -> Option<FileId> {
        match self.left.get(&name_hash(name))? {
            Entry::Absent => None,
            Entry::File(id) | Entry::Directory(id) => Some(*id),
        }
    }

    /// For `epochs` that are about to be rolled back.
    pub(super) fn of(journal: &Journal, epochs: Vec<Records>) -> io::Result<Self> {
        Past::read(journal, epochs, &Own::KINDS).map(|it| Self::of_past(&it))
    }

    fn of_past(past: &Past) -> Self {
        let files = past.originals.iter().filter(|(_, it)| it.is_some()).map(|(file, _)| *file);
        Self {
            names: past.all_names().map(|(name, _)| name_hash(&name)).collect(),
            files: files.collect(),
            left: past.all_names().map(|(name, entry)| (name_hash(&name), entry)).collect(),
            ..Self::default()
        }
    }

    pub(super) fn read(lost: &Records) -> io::Result<Self> {
        unless_absent(Status::fresh(&lost.directory))?;
        let bytes = unless_absent(std::fs::read(lost.directory.join("handled")))?;
        bytes.map_or(Ok(Self::default()), |it| decode(&lost.key, &lost.place("handled"), &it))
    }

    /// Durably.
    pub(super) fn add_to(&self, lost: &Records) -> io::Result<()> {
        let mut all = Self::read(lost)?;
        if all.filled_in != self.filled_in {
            (all.filled, all.filled_in) = (BTreeMap::new(), self.filled_in);
        }
        let is_known = |name| {
            all.names.contains(name)
                && (all.left.get(name), all.filled.get(name)) == (self.left.get(name), self.filled.get(name))
        };
        if self.names.iter().all(is_known)
            && self.files.is_subset(&all.files)
            && self.committed.0.is_subset(&all.committed.0)
            && self.committed.1.is_subset(&all.committed.1)
        {
            return Ok(());
        }
        all.names.extend(&self.names);
        all.files.extend(&self.files);
        all.left.retain(|name, _| !self.names.contains(name));
        all.left.extend(&self.left);
        all.made.extend(&self.made);
        all.committed.0.extend(&self.committed.0);
        all.committed.1.extend(&self.committed.1);
        all.filled.retain(|name, _| !self.names.contains(name));
        all.filled.extend(&self.filled);
        all.write(lost)
    }

    /// Likewise for a log without a gap, which only needs to know where the rollback leaves the directories.
    pub(super) fn add_directories_to(&self, lost: &Records) -> io::Result<()> {
        let mut all = Self::read(lost)?;
        let before = all.left.clone();
        all.left.extend(&self.left);
        all.left.retain(|_, it| matches!(it, Entry::Directory(_)));
        if all.left == before { Ok(()) } else { all.write(lost) }
    }

    fn write(&self, lost: &Records) -> io::Result<()> {
        replace(lost, "handled", self)
    }

    /// Comes before the commit of `epoch`, which waits for all ranks. So the first does it for all.
    pub(super) fn hold(journal: &Journal, lost: &Records, epoch: Epoch) -> io::Result<()> {
        if !is_first(crate::link::mark(lost.directory.join(format!("held.{epoch}.handled"))))? {
            return Ok(());
        }
        // The last commit may just be removing the epochs below its floor, which an earlier call has taken in.
        let found = loop {
            let floor = journal.floor()?;
            let found = Self::since(journal, (lost, floor), epoch);
            if journal.floor()? == floor {
                break found?;
            }
        };
        found.add_to(lost)?;
        disk::sync(&lost.directory)
    }

    /// What the work after the `lost` one has done from `floor` on, for the commit of `epoch`.
    fn since(journal: &Journal, (lost, floor): (&Records, Epoch), epoch: Epoch) -> io::Result<Self> {
        // The redone work begins at the snapshot, which may be older than the epoch of this log.
        let mut epochs = journal.epochs_from(floor)?;
        epochs.retain(|it| it.incarnation > lost.incarnation);
        let past = Past::read(journal, epochs, &Own::KINDS)?;
        let filled_in = past.epochs.last().map_or(Incarnation(0), |it| it.incarnation);
        let filled = journal.work(filled_in, floor..Epoch(u64::MAX))?.fillings()?;
        let filled = filled.into_iter().map(|(name, file)| (name_hash(&name), file)).collect();
        let Own { names, files, .. } = Own::before(journal, filled_in, epoch)?;
        let committed = (names, files.into_keys().collect());
        Ok(Self {
            committed,
            left: BTreeMap::new(),
            made: made_in(&past)?,
            filled,
            filled_in,
            ..Self::of_past(&past)
        })
    }
}

/// Durably.
fn replace(lost: &Records, name: &str, value: &impl Serialize) -> io::Result<()> {
    let draft = lost.directory.join(format!("{name}.{:x}", random()?));
    let file = open_or_create(&draft)?;
    write_all_at(&file, &encode(&lost.key, &lost.place(name), value), 0)?;
    rustix::fs::fdatasync(file)?;
    std::fs::rename(draft, lost.directory.join(name))?;
    disk::sync(&lost.directory)
}

fn brought(lost: &Records) -> io::Result<BTreeSet<RawPath>> {
    let bytes = unless_absent(std::fs::read(lost.directory.join(BROUGHT)))?;
    bytes.map_or(Ok(BTreeSet::new()), |it| decode(&lost.key, &lost.place(BROUGHT), &it))
}

impl Lost {
    /// See [`Journal::note_brought`].
    pub fn brought(&self) -> io::Result<BTreeSet<RawPath>> {
        brought(&self.records())
    }

    pub fn handled(&self) -> io::Result<Handled> {
        Handled::read(&self.records())
    }

    /// Keeps [`Self::handled`] complete through the commit of `epoch`.
    pub fn hold_handled(&self, epoch: Epoch) -> io::Result<()> {
        match Handled::hold(&self.journal, &self.records(), epoch) {
            // A short link takes no block, and the commit may be what makes room.
            Err(error)
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                self.records().set_mark(INCOMPLETE, true)
            }
            held => held,
        }
    }

    /// Whether some commit has had no room for that, or an agent has changed files without a record.
    pub fn is_handled_incomplete(&self) -> bool {
        self.records().has_mark(INCOMPLETE)
    }
}

impl Journal {
    /// Comes before an agent brings a block's files to this machine's own disk, or takes them away.
    pub fn note_unrecorded_changes(&self) -> io::Result<()> {
        // A commit may be removing an old one.
        self.all_lost()?.iter().try_for_each(|it| unless_absent(it.set_mark(INCOMPLETE, true)).map(drop))
    }

    /// Likewise where it changes nothing but these `paths`. The disk must be locked.
    pub fn note_brought(&self, paths: &BTreeSet<PathBuf>) -> io::Result<()> {
        let add_to = |lost: &Records| {
            let mut all = brought(lost)?;
            all.extend(paths.iter().map(|it| RawPath::from(it.as_path())));
            replace(lost, BROUGHT, &all)
        };
        // The mark takes no block of a full disk.
        let note = |lost| add_to(lost).or_else(|_| lost.set_mark(INCOMPLETE, true));
        self.all_lost()?.iter().try_for_each(note)
    }

    /// Whether `path` is another directory than the last call of `incarnation` has put there, or else the rollback. The `lost`
    /// log has what commits have kept of those calls. They keep what the rollback has left only while its use `is_due`.
    pub fn is_exchanged(
        &self,
        incarnation: Incarnation,
        path: &Path,
        (lost, is_due): (&Lost, bool),
    ) -> io::Result<bool> {
        loop {
            let floor = self.floor()?;
            let answer = self.is_exchanged_since((incarnation, floor), path, (lost, is_due));
            // Otherwise a commit has been removing those records meanwhile.
            if self.floor()? == floor {
                return answer;
            }
        }
    }

    /// Whether `changed_ns` is after the rollback of `incarnation`, and the job has surely neither made `directory` since nor
    /// changed a name in it. A file server's client may miss a record, and a commit drops some.
    pub fn is_unexplained(
        &self,
        incarnation: Incarnation,
        directory: FileId,
        changed_ns: u64,
    ) -> io::Result<bool> {
        let marks = self.numbered("undone")?.into_iter();
        let Some(([_, target], mark)) = marks.filter(|it| it.0[0] == incarnation.0).min() else {
            return Ok(false);
        };
        if unless_absent(Status::at(&mark))?.is_none_or(|it| changed_ns <= it.changed_ns())
            || self.is_remote()?
        {
            return Ok(false);
        }
        let is_explained = Past::read(self, self.epochs_from(Epoch(target))?, &Own::KINDS).and_then(|past| {
            // Only the first directory that the job has put under a name in an epoch is among those that it has `made_in` it.
            let is_made_later = || {
                let filled = self.work(incarnation, Epoch(target)..Epoch(u64::MAX))?.fillings()?;
                let was_found = past.all_names().any(|it| it.1 == Entry::Directory(directory));
                io::Result::Ok(!was_found && filled.iter().any(|it| it.1 == directory))
            };
            Ok(past.all_names().any(|it| it.0.directory == directory)
                || made_in(&past)?.contains(&directory)
                || is_made_later()?)
        });
        Ok(self.floor()? <= Epoch(target) && !is_explained?)
    }

    fn is_exchanged_since(
        &self,
        (incarnation, floor): (Incarnation, Epoch),
        path: &Path,
        (lost, is_due): (&Lost, bool),
    ) -> io::Result<bool> {
        let directory = path.parent().and_then(|it| Inode::open(&it.join(".")).ok()?);
        let Some((directory, last)) = directory.zip(path.file_name()) else { return Ok(false) };
        let name = Name { directory: directory.id, name: last.into() };
        let last_call = || self.work(incarnation, floor..Epoch(u64::MAX))?.last_call(&name);
        let (call, found) = (last_call()?, Inode::open_in(&directory.fd, &name.name)?);
        // In this order, since a commit drops records only once they are among the handled.
        let placed = match call {
            Some((_, placed)) => placed,
            None => {
                let handled = lost.handled()?;
                let left = handled.left_at(&name).filter(|_| is_due).map(|it| lost.successor_of(it));
                let filled =
                    handled.filled.get(&name_hash(&name)).filter(|_| handled.filled_in == incarnation);
                filled.copied().or(left.transpose()?)
            }
        };
        let is_another =
            found.zip(placed).is_some_and(|(it, placed)| it.glance.is_directory() && it.id != placed);
        Ok(is_another && last_call()? == call)
    }

    /// [`Self::has_record_of_name`] for any of the `paths`. Mostly the present `epoch` has the first, which is quick to find.
    pub fn has_record_of_any<'a>(
        &self,
        epoch: Epoch,
        incarnation: Incarnation,
        paths: impl Iterator<Item = &'a Path>,
    ) -> io::Result<bool> {
        let mut names = paths.filter_map(name_at).peekable();
        if names.peek().map(|it| self.records(incarnation, epoch).entry(it)).transpose()?.flatten().is_some()
        {
            return Ok(true);
        }
        let epochs = self.epochs_from(Epoch(0))?;
        names.map(|it| has_entry(&epochs, &it)).find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))
    }

    /// Likewise for one entry.
    pub fn has_record_of_entry(
        &self,
        epoch: Epoch,
        incarnation: Incarnation,
        name: &Name,
    ) -> io::Result<bool> {
        Ok(self.records(incarnation, epoch).entry(name)?.is_some()
            || has_entry(&self.epochs_from(Epoch(0))?, name)?)
    }

    /// Whether `path` goes through a symbolic link, and in one of the `epochs` the job has put another link or directory on its way.
    pub fn has_rerouted(&self, path: &Path, epochs: Range<Epoch>) -> io::Result<bool> {
        let steps = steps_to(path);
        if !steps.iter().any(|it| it.is_symlink()) {
            return Ok(false);
        }
        let all =
            Vec::from_iter(self.epochs_from(epochs.start)?.into_iter().filter(|it| it.epoch < epochs.end));
        for step in steps {
            let now = Inode::open(&step)?.filter(|it| !it.glance.is_regular());
            let Some((name, now)) = name_at(&step).zip(now) else { continue };
            for records in &all {
                records.refresh(&Key::of_name(&name, "name"))?;
                // A call that has failed leaves a record too.
                if records
                    .entry(&name)?
                    .is_some_and(|it| ![Entry::File(now.id), Entry::Directory(now.id)].contains(&it))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether any record that is still there says that the job has made, removed or renamed `path`.
    pub fn has_record_of_name(&self, path: &Path) -> io::Result<bool> {
        name_at(path).map_or(Ok(false), |name| has_entry(&self.epochs_from(Epoch(0))?, &name))
    }
}

pub(super) fn has_entry(epochs: &[Records], name: &Name) -> io::Result<bool> {
    for records in epochs {
        records.refresh(&Key::of_name(name, "name"))?;
        if records.entry(name)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
