//! The names and the files that the job has itself changed since some work was lost.
//!
//! Commits and rollbacks drop the records that show this. `lost/7.3/handled` keeps what those records said.

use super::{Lost, Own, hash_at, name_at, name_hash};
use crate::codec::{decode, encode};
use crate::disk::{self, is_first, open_or_create, unless_absent, write_all_at};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Entry, Key, KeyHash, Name};
use crate::records::{Records, random};
use crate::taken::turns::{State, Story};
use cutline_protocol::{Epoch, Incarnation};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::path::Path;

#[derive(Default, Serialize, Deserialize)]
pub struct Handled {
    names: BTreeSet<KeyHash>,
    /// Not those that it has made.
    files: BTreeSet<FileId>,
    /// What the last rollback has left under each name that no later work has changed before a cut.
    left: BTreeMap<KeyHash, Entry>,
    /// What the last call of such later work has left under the others.
    called: BTreeMap<KeyHash, State>,
    /// Those that have the names, oldest first. A rollback that rebuilds one gives it another identity.
    directories: Vec<FileId>,
}

#[derive(Clone, Copy)]
pub(super) enum Left {
    ByCall(State),
    ByRollback(Option<FileId>),
}

/// The [`Handled`] of some lost work, read again whenever a commit has added to it.
pub struct HandledNames<'a> {
    lost: &'a Lost,
    /// The identity of the stored list, its contents, and the present identity of each of its directories.
    known: RefCell<(Option<FileId>, Handled, Vec<FileId>)>,
}

impl HandledNames<'_> {
    pub(super) fn left_at(&self, name: &Name) -> io::Result<Option<Left>> {
        let (lost, mut known) = (self.lost.records(), self.known.borrow_mut());
        unless_absent(Status::fresh(&lost.directory))?;
        let version = Inode::open(&lost.directory.join("handled"))?.map(|it| it.id);
        let present = |id| self.lost.present_id(id);
        if known.0 != version {
            let handled = Handled::read(&lost)?;
            let directories = handled.directories.iter().map(|it| present(*it)).collect::<io::Result<_>>()?;
            *known = (version, handled, directories);
        }
        let (_, handled, directories) = &*known;
        for (directory, _) in
            handled.directories.iter().zip(directories).rev().filter(|it| *it.1 == name.directory)
        {
            let then = Name { directory: *directory, ..name.clone() };
            return Ok(Some(match handled.called.get(&name_hash(&then)) {
                Some(State::Filled(Some(file))) => Left::ByCall(State::Filled(Some(present(*file)?))),
                Some(state) => Left::ByCall(*state),
                None if !handled.left.contains_key(&name_hash(&then)) => continue,
                None => Left::ByRollback(handled.left_at(&then).map(present).transpose()?),
            }));
        }
        Ok(None)
    }

    /// As of the last question about a name.
    pub fn has_file(&self, file: FileId) -> bool {
        let known = self.known.borrow();
        known.1.has_file(file) || known.2.contains(&file)
    }

    pub(super) fn has_directory(&self, directory: FileId) -> bool {
        self.known.borrow().2.contains(&directory)
    }

    pub(super) fn has_name(&self, name: &Name) -> bool {
        self.known.borrow().1.names.contains(&name_hash(name))
    }

    pub fn has_name_in(&self, directory: FileId, name: &OsStr) -> io::Result<bool> {
        Ok(self.left_at(&Name { directory, name: name.into() })?.is_some())
    }
}

impl Handled {
    pub fn has_name(&self, path: &Path) -> bool {
        !self.names.is_empty() && hash_at(path).is_some_and(|it| self.names.contains(&it))
    }

    pub fn has_file(&self, file: FileId) -> bool {
        self.files.contains(&file)
    }

    pub fn has_names_in(&self, directory: FileId) -> bool {
        self.directories.contains(&directory)
    }

    /// Whether what is `found` at `path` is of another kind than what a rollback has left there, or the job has emptied it since.
    pub fn differs_from_rollback(&self, path: &Path, found: Option<Status>) -> bool {
        let name = hash_at(path);
        if name.and_then(|it| self.called.get(&it)) == Some(&State::Unclaimed) {
            return found.is_some();
        }
        name.and_then(|it| self.left.get(&it)).is_some_and(|left| match left {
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
            called: BTreeMap::new(),
            directories: past.names.keys().copied().collect(),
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
        let is_known = |name| {
            all.names.contains(name)
                && (all.left.get(name), all.called.get(name)) == (self.left.get(name), self.called.get(name))
        };
        if self.names.iter().all(is_known) && self.files.is_subset(&all.files) {
            return Ok(());
        }
        all.names.extend(&self.names);
        all.files.extend(&self.files);
        // A call that has failed leaves a record, and the name as it was. So does one that takes over a kept directory.
        all.left.retain(|name, it| {
            !self.called.contains_key(name) && (*it != Entry::Absent || !self.names.contains(name))
        });
        all.left.extend(&self.left);
        all.called.retain(|name, _| !self.left.contains_key(name));
        all.called.extend(&self.called);
        all.directories.retain(|it| self.directories.binary_search(it).is_err());
        all.directories.extend(&self.directories);
        let draft = lost.directory.join(format!("handled.{:x}", random()?));
        let file = open_or_create(&draft)?;
        write_all_at(&file, &encode(&lost.key, &lost.place("handled"), &all), 0)?;
        rustix::fs::fdatasync(file)?;
        std::fs::rename(draft, lost.directory.join("handled"))?;
        disk::sync(&lost.directory)
    }

    /// Comes before the commit of `epoch`, which waits for all ranks. So the first does it for all.
    pub(super) fn hold(journal: &Journal, lost: &Records, epoch: Epoch) -> io::Result<()> {
        if !is_first(rustix::fs::symlink("held", lost.directory.join(format!("held.{epoch}.handled"))))? {
            return Ok(());
        }
        // The redone work begins at the snapshot, which may be older than the epoch of this log.
        let mut epochs = journal.epochs_from(Epoch(0))?;
        epochs.retain(|it| it.incarnation > lost.incarnation);
        let past = Past::read(journal, epochs, &Own::KINDS)?;
        let stories = Story::all(&past)?;
        let called =
            stories.iter().filter_map(|(name, it)| Some((name_hash(name), it.last_state()?))).collect();
        Self { left: BTreeMap::new(), called, ..Self::of_past(&past) }.add_to(lost)?;
        disk::sync(&lost.directory)
    }
}

impl Lost {
    pub fn handled(&self) -> HandledNames<'_> {
        HandledNames { lost: self, known: RefCell::default() }
    }

    /// Keeps [`Self::handled`] complete through the commit of `epoch`.
    pub fn hold_handled(&self, epoch: Epoch) -> io::Result<()> {
        Handled::hold(&self.journal, &self.records(), epoch)
    }
}

impl Journal {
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
