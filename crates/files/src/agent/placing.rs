//! Puts the files of a piece on a disk, whatever it has under those names: inputs, or stale copies.
//!
//! Any name may have changed its kind since, a folder for a symbolic link for one, and a path that leads through
//! such a link is some other file's. So nothing is done at a path until each of the job's names above it is a folder.

use super::inventory::Inventory;
use super::luggage::{Item, in_chunks};
use crate::identity::{Status, is_folder};
use crate::journal::mend::{
    Labels, make_empty, parent, put_back, redate, remove, reshape, set_labels, unlocking,
};
use crate::journal::record::Shape;
use crate::journal::sync;
use rustix::fs::FileType;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

pub(super) struct Placer<'a> {
    inventory: &'a Inventory,
    permit: &'a dyn Fn() -> io::Result<()>,
    vacant: Vec<PathBuf>,
    /// These get their shapes last, since they may be read-only, and filling one changes its time.
    folders: Vec<(PathBuf, Shape, Labels)>,
    unsynced: BTreeSet<PathBuf>,
}

impl<'a> Placer<'a> {
    pub(super) fn new(inventory: &'a Inventory, permit: &'a dyn Fn() -> io::Result<()>) -> Self {
        Self { inventory, permit, vacant: Vec::new(), folders: Vec::new(), unsynced: BTreeSet::new() }
    }

    /// A file's bytes come from `source`.
    pub(super) fn place(&mut self, path: &Path, item: Item, source: &mut impl Read) -> io::Result<()> {
        let placed = (self.permit)().and_then(|()| match item {
            Item::Nothing => {
                self.vacant.push(path.into());
                Ok(())
            }
            Item::Bare(shape, labels) => {
                self.folders.push((path.into(), shape, labels));
                self.make_way_to(path).and_then(|()| self.make(path, shape.mode))
            }
            Item::File(shape, labels) => {
                self.make_way_to(path)?;
                // Writing to a file that the job had only taken the place of would change it under its other names.
                if !self.inventory.is_original(path) && Status::at(path).is_ok_and(|it| it.links() > 1) {
                    self.clear(path)?;
                }
                self.make(path, shape.mode)?;
                self.fill(path, shape, &labels, source).and_then(|()| sync(path))
            }
            Item::SymbolicLink(target, modified_ns) => {
                self.make_way_to(path)?;
                self.replace(path, || std::os::unix::fs::symlink(&*target, path))
                    .map(|()| redate(path, modified_ns))
            }
            Item::HardLink(earlier) => {
                self.make_way_to(path)?;
                self.replace(path, || fs::hard_link(&*earlier, path))
            }
        });
        placed.map_err(about(path))
    }

    pub(super) fn fill(
        &self,
        path: &Path,
        shape: Shape,
        labels: &Labels,
        source: &mut impl Read,
    ) -> io::Result<()> {
        in_chunks(shape, |offset, chunk| {
            source.read_exact(chunk)?;
            (self.permit)()?;
            put_back(path, offset, chunk)
        })?;
        set_labels(path, labels).and_then(|()| reshape(path, shape))
    }

    pub(super) fn finish(mut self) -> io::Result<()> {
        for path in std::mem::take(&mut self.vacant) {
            self.clear(&path).map_err(about(&path))?;
        }
        for (path, shape, labels) in &self.folders {
            (self.permit)()?;
            set_labels(path, labels).and_then(|()| reshape(path, *shape)).map_err(about(path))?;
            self.unsynced.extend(is_folder(path).then(|| path.clone()));
        }
        self.unsynced.iter().try_for_each(|folder| sync(folder))
    }

    fn make_way_to(&mut self, path: &Path) -> io::Result<()> {
        for folder in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev() {
            if self.inventory.carries(folder) || !folder.exists() {
                self.make(folder, libc::S_IFDIR | 0o755)?;
            }
        }
        Ok(())
    }

    /// Keeps one that is of the right kind.
    fn make(&mut self, path: &Path, mode: u32) -> io::Result<()> {
        match Status::at(path) {
            Ok(present) if present.kind() == FileType::from_raw_mode(mode) => Ok(()),
            _ => self.replace(path, || make_empty(path, mode)),
        }
    }

    fn replace(&mut self, path: &Path, make: impl Fn() -> io::Result<()>) -> io::Result<()> {
        self.clear(path)?;
        self.unsynced.insert(parent(path).into());
        unlocking(&[parent(path)], make)
    }

    /// With all that the job knows of inside it.
    fn clear(&mut self, top: &Path) -> io::Result<()> {
        let is_reachable =
            |path: &Path| !path.ancestors().skip(1).any(|it| self.inventory.carries(it) && it.is_symlink());
        for path in self.inventory.carried_under(top).rev() {
            if Status::at(path).is_ok() && is_reachable(path) {
                (self.permit)().and_then(|()| remove(path))?;
                self.unsynced.insert(parent(path).into());
            }
        }
        Ok(())
    }
}

fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    |error| io::Error::new(error.kind(), format!("cannot bring {} to this machine: {error}", path.display()))
}
