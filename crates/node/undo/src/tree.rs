//! Finds where the recorded directories are now.
//!
//! A directory is either where a record saw it, or the job has moved it, and then its new name has a record. So it is
//! enough to start at the roots and to try, in each directory that is found, the names that the records mention.

use crate::attributes::grant_to_owner;
use crate::disk::unless_absent;
use crate::fresh::forget_name;
use crate::identity::{FileId, Inode, Status};
use crate::parallel;
use crate::past::Past;
use crate::record::{Location, Name};
use cutline_private::Anchor;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

/// What is at a name now.
#[derive(Clone, Copy)]
pub(crate) struct Occupant {
    pub id: FileId,
    pub status: Status,
}

impl Occupant {
    pub(crate) fn at(path: &std::path::Path) -> io::Result<Option<Self>> {
        let Some(inode) = Inode::open(path)? else { return Ok(None) };
        match inode.status() {
            // A network client had the name cached, and has now learnt that it is gone.
            Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => Ok(None),
            status => Ok(Some(Self { id: inode.id, status: status? })),
        }
    }
}

#[derive(Default)]
pub(crate) struct Tree {
    /// Where each directory is, under the identity that the records give it.
    pub places: BTreeMap<FileId, Location>,
    /// What was at each name that was tried.
    pub occupants: BTreeMap<Name, Occupant>,
    /// The present identity of each directory that stands for another in `places`.
    pub stand_ins: BTreeMap<FileId, FileId>,
    /// The names that an interrupted rollback has taken away, each with where its file is now.
    pub hidden: BTreeMap<Name, (PathBuf, FileId)>,
    /// Whether directories that the job has closed to their owner are opened up. Only a rollback may do that.
    opens_up: bool,
}

impl Tree {
    pub(crate) fn find(past: &Past, opens_up: bool) -> io::Result<Self> {
        let mut tree = Self { opens_up, ..Self::default() };
        for (id, location) in &past.locations {
            if let Location::Root(path) = location
                && crate::disk::is_directory(path)
                && let Some(root) = Inode::open(path)?
            {
                tree.stand_ins.insert(*id, root.id);
                tree.explore(past, *id, location.clone())?;
            }
        }
        Ok(tree)
    }

    /// Takes it that `id` is at `location`, and finds what is below.
    pub(crate) fn explore(&mut self, past: &Past, id: FileId, location: Location) -> io::Result<()> {
        self.places.insert(id, location);
        let mut pending = vec![id];
        while let Some(directory) = pending.pop() {
            let path = self.path(directory);
            unless_absent(Status::fresh(&path))?;
            if self.opens_up && past.originals.contains_key(&directory) {
                grant_to_owner(&self.open(directory)?)?;
            }
            // Another machine has changed these, and this one's client may still have them as they were.
            if Inode::open(&path)?.is_some_and(|it| !it.file_system.has_fresh_status()) {
                past.names
                    .get(&directory)
                    .into_iter()
                    .flat_map(BTreeMap::keys)
                    .for_each(|it| forget_name(rustix::fs::CWD, &path.join(&**it)));
            }
            let changed = past.names.get(&directory).into_iter().flat_map(BTreeMap::keys);
            let names =
                BTreeSet::from_iter(changed.chain(past.subdirectories.get(&directory).into_iter().flatten()));
            let names = Vec::from_iter(names);
            for (name, occupant) in
                names.iter().zip(parallel::map(&names, |it| Occupant::at(&path.join(&***it)))?)
            {
                let Some(occupant) = occupant else { continue };
                let name = Name { directory, name: (*name).clone() };
                if past.locations.contains_key(&occupant.id) && !self.places.contains_key(&occupant.id) {
                    self.places.insert(occupant.id, Location::In(name.clone()));
                    pending.push(occupant.id);
                }
                self.occupants.insert(name, occupant);
            }
        }
        Ok(())
    }

    pub(crate) fn has(&self, directory: FileId) -> bool {
        self.places.contains_key(&directory)
    }

    /// Of a directory that has been found.
    pub(crate) fn path(&self, directory: FileId) -> PathBuf {
        match &self.places[&directory] {
            Location::Root(path) => path.to_path_buf(),
            Location::In(name) => self.path_of(name),
        }
    }

    /// Fails if its path no longer leads to the directory that was found.
    pub(crate) fn open(&self, directory: FileId) -> io::Result<Inode> {
        Inode::expect(&self.path(directory), *self.stand_ins.get(&directory).unwrap_or(&directory))
    }

    /// For changing a name. Whoever can write to a directory above it could make its path lead anywhere.
    pub(crate) fn anchor(&self, name: &Name) -> io::Result<Anchor> {
        Ok(Anchor::new(self.open(name.directory)?.fd, &name.name))
    }

    pub(crate) fn path_of(&self, name: &Name) -> PathBuf {
        self.path(name.directory).join(&*name.name)
    }
}
