//! Moves directories back, and makes and removes names. Every step leaves things where a later attempt finds them.

use super::notice::Notice;
use super::tails::Tails;
use crate::RollbackError;
use crate::attributes::{Attributes, create_private, grant_to_owner};
use crate::disk;
use crate::identity::FileId;
use crate::numbers::Renumbering;
use crate::parallel;
use crate::past::{Past, Successors};
use crate::record::{Entry, Location, Name, Original, Record};
use crate::records::Records;
use crate::taken::claims::Claims;
use crate::tree::{Occupant, Tree};
use crate::watch::Watch;
use rustix::fd::AsFd;
use rustix::fs::FileType;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Mutex;

pub(super) type Permit<'a> = &'a (dyn Fn() -> Result<(), RollbackError> + Sync);

/// The job's directories, on their way from how they are to how they were.
pub(super) struct Names<'a> {
    pub past: Past,
    pub tree: Tree,
    /// Where each directory of the snapshot belongs.
    wanted: BTreeMap<FileId, Location>,
    /// What this rollback records for later ones.
    pub own: Records,
    pub watch: Watch,
    pub permit: Permit<'a>,
    pub notices: Vec<Notice>,
    /// The directories in which a name has changed.
    pub changed: BTreeSet<FileId>,
    /// The names that had files of the lost work when the rollback began, and the paths of those that have gone since.
    pub expected: BTreeSet<Name>,
    pub missed: BTreeSet<PathBuf>,
    /// The lost work's claims to names, each of which is withdrawn once the rollback has taken the name away.
    pub claims: Claims,
    /// Nothing is to be changed or recorded.
    pub is_rehearsal: bool,
    /// Once the files have been judged.
    pub tails: Option<Tails>,
}

impl<'a> Names<'a> {
    pub(super) fn find(past: Past, own: Records, watch: Watch, permit: Permit<'a>) -> io::Result<Self> {
        Self::look(past, own, watch, permit, false)
    }

    pub(super) fn look(
        past: Past,
        own: Records,
        watch: Watch,
        permit: Permit<'a>,
        is_rehearsal: bool,
    ) -> io::Result<Self> {
        let unmoved =
            |(_, at): &(&FileId, &Location)| !matches!(at, Location::In(name) if past.entry(name).is_some());
        let mut wanted =
            BTreeMap::from_iter(past.locations.iter().filter(unmoved).map(|(id, at)| (*id, at.clone())));
        for (name, entry) in past.all_names() {
            if let Entry::Directory(id) = entry {
                wanted.insert(id, Location::In(name));
            }
        }
        let tree = Tree::find(&past, !is_rehearsal)?;
        let mut names = Self {
            past,
            tree,
            wanted,
            own,
            watch,
            permit,
            notices: Vec::new(),
            changed: BTreeSet::new(),
            expected: BTreeSet::new(),
            missed: BTreeSet::new(),
            claims: Claims::default(),
            is_rehearsal,
            tails: None,
        };
        let unrooted = Vec::from_iter(names.wanted.keys().copied().filter(|id| names.depth(*id).is_none()));
        unrooted.iter().for_each(|id| drop(names.wanted.remove(id)));
        for (id, place) in &names.tree.places {
            if names.wanted.get(id).is_some_and(|it| it != place) {
                crate::recorder::reused::check_moved(&names.past, *id, &names.tree.path(*id))?;
            }
        }
        names.adopt_replacements()?;
        Ok(names)
    }

    /// In the snapshot's tree. None for a directory that was not in it.
    fn depth(&self, mut id: FileId) -> Option<usize> {
        for depth in 0..=self.wanted.len() {
            match self.wanted.get(&id)? {
                Location::Root(_) => return Some(depth),
                Location::In(name) => id = name.directory,
            }
        }
        None
    }

    fn top_down(&self) -> Vec<(FileId, Location)> {
        let mut all = Vec::from_iter(self.wanted.clone());
        all.sort_by_cached_key(|(id, _)| self.depth(*id));
        all
    }

    pub(super) fn is_wanted(&self, directory: FileId) -> bool {
        self.wanted.contains_key(&directory)
    }

    /// A directory of the snapshot if it has been found, or else the one in which the rollback begins to make it again.
    pub(super) fn nearest_found(&self, directory: FileId) -> Option<FileId> {
        match self.wanted.get(&directory)? {
            _ if self.tree.has(directory) => Some(directory),
            Location::In(name) => self.nearest_found(name.directory),
            Location::Root(_) => None,
        }
    }

    /// Where a name of the snapshot will be.
    pub(super) fn final_path(&self, name: &Name) -> PathBuf {
        match &self.wanted[&name.directory] {
            Location::Root(path) => path.join(&*name.name),
            Location::In(above) => self.final_path(above).join(&*name.name),
        }
    }

    /// The directories of the snapshot that are gone, and not by the job's doing.
    pub(super) fn removed_directories(&self) -> Vec<(FileId, PathBuf)> {
        let removed = self.top_down().into_iter().filter(|(id, _)| !self.tree.has(*id));
        let path = |at: Location| match at {
            Location::In(name) if self.past.entry(&name).is_none() => Some(self.final_path(&name)),
            _ => None,
        };
        removed.filter_map(|(id, at)| Some((id, path(at)?))).collect()
    }

    /// A directory that no record knows, in the place of one that is gone, takes over from it.
    fn adopt_replacements(&mut self) -> io::Result<()> {
        for (id, location) in self.top_down() {
            let Location::In(name) = &location else { continue };
            let is_unknown =
                |it: &&Occupant| it.status.is_directory() && !self.past.locations.contains_key(&it.id);
            if let Some(occupant) =
                self.tree.occupants.get(name).filter(is_unknown).filter(|_| !self.tree.has(id))
            {
                // Another user's would get the job's files, and would supply its inputs.
                let (owner, path) = (occupant.status.owner(), self.tree.path_of(name));
                if self.past.rights.get(&id).is_none_or(|then| then.owner != owner)
                    && cutline_private::check_owner(owner, &path).is_err()
                {
                    return Err(io::Error::other(RollbackError::Replaced(path, owner)));
                }
                if !self.is_rehearsal {
                    Successors::record(&self.own, id, occupant.id)?;
                }
                self.tree.stand_ins.insert(id, occupant.id);
                self.tree.explore(&self.past, id, location)?;
            }
        }
        Ok(())
    }

    /// Comes before any change in a directory that has been found.
    pub(super) fn open_up(&mut self, directory: FileId) -> Result<(), RollbackError> {
        (self.permit)()?;
        let path = self.tree.path(directory);
        if self.changed.insert(directory) && !self.past.originals.contains_key(&directory) {
            let inode = self.tree.open(directory).map_err(RollbackError::at(&path))?;
            let status = inode.status().map_err(RollbackError::at(&path))?;
            let original = Some(Original {
                attributes: Attributes::read(inode.fd.as_fd(), status).map_err(RollbackError::at(&path))?,
                changed_ns: self.watch.journal.shown_changed_ns(&inode, status),
                number: status.inode().1,
                born_ns: status.born_ns(),
                name_count: 1,
                home: None,
            });
            self.add_records(&[Record::Inode(directory, original.clone())])?;
            self.past.originals.insert(directory, original);
            grant_to_owner(&inode).map_err(RollbackError::at(&path))?;
        }
        Ok(())
    }

    /// As if the job had made them, so that they are undone with the rest.
    fn add_records(&self, all: &[Record]) -> Result<(), RollbackError> {
        let records = self.past.epochs.last().expect("there is something to undo");
        let add = || {
            parallel::change(all, |record| records.create(&record.key(), record))?;
            let shards = BTreeSet::from_iter(all.iter().map(|it| records.shard(&it.key())));
            disk::sync_all(&shards, &mut Default::default()).and_then(|()| disk::sync(&records.directory))
        };
        add().map_err(RollbackError::at(&records.directory))
    }

    /// A free name in `directory`, which a later attempt will look at too, and which is removed at the end.
    pub(super) fn temporary(
        &mut self,
        directory: FileId,
        purpose: &str,
        file: FileId,
    ) -> Result<Name, RollbackError> {
        let name = self.temporary_name(directory, purpose, file);
        self.add_temporaries(std::slice::from_ref(&name)).map(|()| name)
    }

    pub(super) fn temporary_name(&self, directory: FileId, purpose: &str, file: FileId) -> Name {
        Name { directory, name: (&format!(".cutline.{purpose}.{}.{file}", self.own.incarnation)).into() }
    }

    /// Comes before those names are used.
    pub(super) fn add_temporaries(&mut self, all: &[Name]) -> Result<(), RollbackError> {
        if all.is_empty() {
            return Ok(());
        }
        all.iter().try_for_each(|name| self.open_up(name.directory))?;
        self.add_records(&Vec::from_iter(all.iter().map(|it| Record::Name(it.clone(), Entry::Absent))))?;
        for name in all {
            self.past.names.entry(name.directory).or_default().insert(name.name.clone(), Entry::Absent);
        }
        Ok(())
    }

    pub(super) fn occupant(&self, name: &Name) -> Result<Option<Occupant>, RollbackError> {
        let path = self.tree.path_of(name);
        Occupant::at(&path).map_err(RollbackError::at(&path))
    }

    /// Likewise for a name that is about to be cleared.
    pub(super) fn expected_occupant(&mut self, name: &Name) -> Result<Option<Occupant>, RollbackError> {
        let occupant = self.occupant(name)?;
        let surveyed = self.tree.occupants.get(name).map(|it| it.id);
        if self.expected.remove(name) && occupant.is_none_or(|it| Some(it.id) != surveyed) {
            let path = self.tree.path_of(name);
            self.claims.note_taken(name, &path).map_err(RollbackError::at(&path))?;
            self.missed.insert(path);
        }
        Ok(occupant)
    }

    fn rename(&mut self, from: &Name, to: &Name) -> Result<(), RollbackError> {
        self.open_up(from.directory).and_then(|()| self.open_up(to.directory))?;
        let target = self.tree.path_of(to);
        super::deletion::rename(self, from, to).map_err(RollbackError::at(&target))?;
        if let Some(place) =
            self.tree.places.values_mut().find(|it| matches!(it, Location::In(at) if at == from))
        {
            *place = Location::In(to.clone());
        }
        Ok(())
    }

    /// Frees a name. What is there is deleted if `is_own` says so, and is otherwise given a name beside it.
    pub(super) fn clear(
        &mut self,
        name: &Name,
        is_own: impl Fn(Occupant) -> bool,
    ) -> Result<(), RollbackError> {
        let Some(occupant) = self.occupant(name)? else { return Ok(()) };
        let is_recorded = self.past.entry(name).is_some();
        if occupant.status.is_directory() && (is_recorded || self.tree.has(occupant.id)) {
            let temporary = self.temporary(name.directory, "moved", occupant.id)?;
            return self.rename(name, &temporary);
        }
        if self.is_deleted(name, occupant, is_own) {
            return self.open_up(name.directory).and_then(|()| self.delete(name, occupant.id));
        }
        self.set_aside(name)
    }

    /// Whether to [`clear`](Self::clear) the name is only to [`delete`](Self::delete) what is there.
    pub(super) fn is_deleted(
        &self,
        name: &Name,
        occupant: Occupant,
        is_own: impl Fn(Occupant) -> bool,
    ) -> bool {
        let is_cache = || occupant.status.is_regular() && disk::is_python_cache(&self.tree.path_of(name));
        // The job has changed nothing at a name that has no record, so a link or a pipe there is somebody else's.
        !occupant.status.is_directory()
            && (self.past.entry(name).is_some() || occupant.status.is_regular())
            && (is_own(occupant) || is_cache())
    }

    /// In a directory that has been [opened up](Self::open_up).
    pub(super) fn delete(&self, name: &Name, file: FileId) -> Result<(), RollbackError> {
        (self.permit)()?;
        let path = self.tree.path_of(name);
        super::deletion::delete(self, name, file).map(drop).map_err(RollbackError::at(&path))
    }

    /// The job's listings leave it out from now on.
    pub(super) fn aside_name(&self, name: &Name) -> Result<Name, RollbackError> {
        let (aside, journal) =
            (crate::Journal::aside_name(&name.name, self.own.incarnation), &self.watch.journal);
        journal.note_aside(aside.as_ref()).map_err(RollbackError::at(&journal.directory))?;
        Ok(Name { directory: name.directory, name: (&aside).into() })
    }

    fn set_aside(&mut self, name: &Name) -> Result<(), RollbackError> {
        let aside = self.aside_name(name)?;
        self.rename(name, &aside)?;
        self.notices.push(Notice::SetAside { path: self.tree.path_of(name), now: self.tree.path_of(&aside) });
        Ok(())
    }

    /// The present paths of the directories that the snapshot has elsewhere, or not at all.
    pub(super) fn misplaced(&self) -> Vec<PathBuf> {
        let places = self.tree.places.iter().filter(|(id, now)| self.wanted.get(id) != Some(now));
        places.map(|(id, _)| self.tree.path(*id)).collect()
    }

    /// Parents first, so that no directory is ever moved into itself.
    pub(super) fn place_directories(
        &mut self,
        is_own: impl Fn(Occupant) -> bool,
    ) -> Result<(), RollbackError> {
        for (id, location) in self.top_down() {
            match (self.tree.places.get(&id).cloned(), &location) {
                (Some(Location::Root(_)), _) => {}
                (Some(present), _) if present == location => {}
                (_, Location::Root(path)) => return Err(RollbackError::Missing(path.to_path_buf())),
                (Some(Location::In(present)), Location::In(name)) => {
                    self.clear(name, &is_own)?;
                    self.open_up(id)?;
                    self.rename(&present, name)?;
                }
                (None, Location::In(name)) => {
                    self.clear(name, &is_own)?;
                    self.open_up(name.directory)?;
                    let path = self.tree.path_of(name);
                    self.remake_directory(id, name).map_err(RollbackError::at(&path))?;
                    self.notices.extend(self.past.entry(name).is_none().then_some(Notice::MadeAgain(path)));
                    self.tree.places.insert(id, location);
                    self.changed.insert(id);
                }
            }
        }
        Ok(())
    }

    fn remake_directory(&mut self, id: FileId, name: &Name) -> io::Result<()> {
        let path = &self.tree.path_of(name);
        let made = create_private(&self.tree.anchor(name)?, FileType::Directory)?;
        // One that has an original gets its attributes last.
        if let (None, Some(rights)) = (self.past.original(id), self.past.rights.get(&id)) {
            rights.give_to(&made, None)?;
        }
        self.tree.stand_ins.insert(id, made.id);
        // The record must not outlive the directory: a later attempt would look for that, and make another.
        disk::sync(disk::parent(path)).and_then(|()| Successors::record(&self.own, id, made.id))
    }

    /// Removes the directories that were not in the snapshot, the deepest first. One with somebody else's files stays.
    pub(super) fn remove_new_directories(
        &mut self,
        names: Vec<Name>,
        is_last: bool,
    ) -> Result<(), RollbackError> {
        let depth = |name: &Name| self.tree.path_of(name).components().count();
        let mut names = Vec::from_iter(names.into_iter().map(|it| (std::cmp::Reverse(depth(&it)), it)));
        names.sort_by_key(|it| it.0);
        let mut kept = Vec::<PathBuf>::new();
        for level in names.chunk_by(|one, other| one.0 == other.0) {
            level.iter().try_for_each(|(_, name)| self.open_up(name.directory))?;
            let outcomes = parallel::change(level, |(_, name)| {
                let (id, path) = (self.occupant(name)?.map(|it| it.id), self.tree.path_of(name));
                (self.permit)()?;
                let is_removed =
                    super::deletion::remove_directory(self, name, id).map_err(RollbackError::at(&path))?;
                Ok::<_, RollbackError>((id, path, is_removed))
            })?;
            for ((_, name), (id, path, is_removed)) in level.iter().zip(outcomes) {
                if is_removed {
                    id.inspect(|id| drop(self.tree.places.remove(id)));
                } else if !is_last {
                    continue;
                } else if is_temporary(name) {
                    self.set_aside(name)?;
                } else {
                    let mark = |id| disk::is_first(crate::link::mark(self.own.kept_directory_mark(id)));
                    id.map(mark).transpose().map_err(RollbackError::at(&path))?;
                    self.notices.extend(
                        kept.iter()
                            .all(|it| !it.starts_with(&path))
                            .then(|| Notice::DirectoryKept(path.clone())),
                    );
                    kept.push(path);
                }
            }
        }
        Ok(())
    }

    /// The deepest first, since a directory's mode may close it.
    pub(super) fn restore_directory_attributes(
        &self,
        numbers: &Mutex<Renumbering>,
    ) -> Result<(), RollbackError> {
        let found = self
            .tree
            .places
            .keys()
            .filter_map(|id| Some((self.tree.path(*id), (*id, self.past.original(*id)?))));
        for (path, (id, original)) in BTreeMap::from_iter(found).into_iter().rev() {
            (self.permit)()?;
            self.tree
                .open(id)
                .and_then(|it| {
                    original.attributes.apply(&it)?;
                    super::show_as_before((&self.watch.journal, numbers), (id, original), &it)
                })
                .map_err(RollbackError::at(&path))?;
        }
        Ok(())
    }
}

pub(super) fn is_temporary(name: &Name) -> bool {
    name.name.to_string_lossy().starts_with(".cutline.")
}
