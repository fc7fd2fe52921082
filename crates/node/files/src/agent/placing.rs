//! Makes some paths in a directory as a list of items says, whatever is there now. It can be interrupted and repeated.
//!
//! Any name may have changed its kind, a directory for a symbolic link for one, and a path that leads through such a
//! link is some other file's. So what is in the way is removed first, from the inside out, and nothing is done through
//! a link.

use super::chunks::for_each_chunk;
use super::disk::Disk;
use super::file_edits::{is_direct, open_to_mend};
use super::holes::Holes;
use super::manifest::{Item, Items, Listing};
use super::undo_log::{
    Labels, Shape, make_empty, open_to_shape, parent, put_back, redate, remove, reshape, sync_path, unlocking,
};
use crate::places::Directory;
use cutline_private::Anchor;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::disk::is_directory;
use cutline_undo::holes::data_in;
use cutline_undo::identity::{Inode, Status};
use cutline_undo::numbers::Renumbering;
use rustix::fs::FileType;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Waits until this node may change files, and fails if it never will again.
pub(super) type Permit<'a> = &'a dyn Fn() -> io::Result<()>;

pub(super) struct Placer<'a> {
    root: &'a Path,
    permit: Permit<'a>,
    /// These get their modes and times last, since they may be read-only, and filling one changes its time.
    directories: Vec<(PathBuf, Shape, Labels)>,
    unsynced: BTreeSet<PathBuf>,
    /// The one that the items are from. A missing directory that is not among its parents is made for its owner alone.
    pub listing: Option<&'a Listing>,
}

impl<'a> Placer<'a> {
    /// Removes what is of another kind than `items` say, and the files that `must_go` picks.
    pub(super) fn begin(
        root: &'a Path,
        items: &Items,
        must_go: impl Fn(&Path, Status) -> bool,
        permit: Permit<'a>,
    ) -> io::Result<Self> {
        let mut placer =
            Self { root, permit, directories: Vec::new(), unsynced: BTreeSet::new(), listing: None };
        for (name, item) in items.iter().rev() {
            let path = root.join(&**name);
            let Some(present) = present_at(&path) else { continue };
            let can_stay = match item {
                Item::Absent => false,
                Item::Other(shape, _) => present.kind() == FileType::from_raw_mode(shape.mode),
                Item::File(shape, _) => {
                    present.is_regular()
                        && !must_go(name, present)
                        && shape.check_owner(present, &path).is_ok()
                }
                Item::Symlink(target, _) => fs::read_link(&path).is_ok_and(|it| it == **target),
                Item::HardLink(first) => placer.is_same(first, present),
            };
            if !can_stay {
                permit().and_then(|()| remove(&path)).map_err(about(&path))?;
                placer.unsynced.insert(parent(&path).into());
            }
        }
        Ok(placer)
    }

    /// To be called for the items in their order. A file's bytes come from `source`.
    pub(super) fn place(&mut self, name: &Path, item: &Item, source: &mut impl Read) -> io::Result<()> {
        let path = &self.root.join(name);
        let placed = (self.permit)().and_then(|()| match item {
            Item::Absent => Ok(()),
            Item::Other(shape, labels) => {
                self.directories.push((path.clone(), *shape, labels.clone()));
                self.make(path, |at| make_empty(at, shape.mode))?;
                shape.check_owner(Status::at(path)?, path)
            }
            Item::File(shape, labels) => {
                self.make(path, |at| make_empty(at, shape.mode))?;
                let holes = self.listing.map_or(Holes::NONE, |it| it.holes_of(name));
                fill(path, (*shape, holes), labels, source, self.permit).and_then(|()| sync_path(path))
            }
            Item::Symlink(target, modified) => {
                self.make(path, |at| std::os::unix::fs::symlink(&**target, at))?;
                redate(path, *modified);
                Ok(())
            }
            Item::HardLink(first) => {
                let first = self.root.join(&**first);
                self.make(path, |at| fs::hard_link(&*Anchor::direct(&first)?, at))
            }
        });
        placed.map_err(about(path))
    }

    /// All is durable on return.
    pub(super) fn finish(mut self) -> io::Result<()> {
        self.directories.sort_by(|a, b| a.0.cmp(&b.0));
        for (path, shape, labels) in self.directories.iter().rev() {
            (self.permit)()?;
            open_to_shape(path, *shape).and_then(|it| reshape(&it, *shape, labels)).map_err(about(path))?;
            self.unsynced.extend(is_directory(path).then(|| path.clone()));
        }
        self.unsynced.iter().filter(|path| is_directory(path)).try_for_each(|path| sync_path(path))
    }

    fn is_same(&self, name: &Path, file: Status) -> bool {
        present_at(&self.root.join(name)).is_some_and(|it| it.inode() == file.inode())
    }

    /// Keeps what is there, which [`begin`](Self::begin) has found to be of the right kind.
    fn make(&mut self, path: &Path, make: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        if Status::at(parent(path)).is_err() {
            self.make_directory(parent(path))?;
        }
        if !is_direct(path) {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        if Status::at(path).is_ok() {
            return Ok(());
        }
        self.unsynced.insert(parent(path).into());
        unlocking(&[parent(path)], || make(&Anchor::direct(path)?))
    }

    /// For one that the block did not make itself, and that this machine lacks.
    fn make_directory(&mut self, path: &Path) -> io::Result<()> {
        let known = path.strip_prefix(self.root).ok().and_then(|name| self.listing?.parents.get(name));
        self.directories.extend(known.map(|(shape, labels)| (path.into(), *shape, labels.clone())));
        self.make(path, |at| make_empty(at, FileType::Directory.as_raw_mode()))
    }
}

/// Has the program shown the `placed` items of `listing`, and their directories, with the times of change and the inode
/// numbers that they had. `directory` is locked.
pub(super) fn show_as_saved(
    directory: &Directory,
    listing: &Listing,
    placed: &Items,
    (incarnation, block, epoch): (Incarnation, Block, Epoch),
) -> io::Result<()> {
    if placed.is_empty() {
        return Ok(());
    }
    let journal = directory.journal();
    let (disk, mut numbers) = (Disk::of(&journal), Renumbering::begin(&journal)?);
    let are_numbers_free = are_numbers_free(&disk, &listing.peers, (incarnation, block, epoch))?;
    for name in BTreeSet::from_iter(placed.keys().flat_map(|it| it.ancestors())) {
        // The job may have closed the directory.
        let (Some(then), Ok(Some(now))) = (listing.shown.get(name), Inode::open(&directory.path.join(name)))
        else {
            continue;
        };
        let status = now.status()?;
        journal.show_changed_ns(status, then.changed_ns)?;
        numbers.give_birth(status, then.born_ns);
        if are_numbers_free {
            numbers.give(&now, then.number)?;
        }
    }
    numbers.finish()
}

/// The files of a block from another disk may have had the same numbers.
pub(super) fn are_numbers_free(
    disk: &Disk,
    peers: &BTreeSet<Block>,
    (incarnation, block, epoch): (Incarnation, Block, Epoch),
) -> io::Result<bool> {
    let others = &disk.running(incarnation)? | &disk.held(epoch)?;
    Ok(others.iter().all(|it| *it == block || peers.contains(it)))
}

/// What is at `path`, unless a symbolic link lies on the way to it.
pub(super) fn present_at(path: &Path) -> Option<Status> {
    Status::at(path).ok().filter(|_| is_direct(path))
}

/// Writes only what differs. So holes stay holes, and two nodes that share a disk may both fill one file.
pub(super) fn fill(
    path: &Path,
    (shape, holes): (Shape, &Holes),
    labels: &Labels,
    source: &mut impl Read,
    permit: Permit,
) -> io::Result<()> {
    let file = open_to_shape(path, shape)?;
    for_each_chunk(shape.size_bytes, holes, |offset, chunk| {
        source.read_exact(chunk)?;
        permit()?;
        runs_of_like_pages(chunk).try_for_each(|run| put_back(&file, offset + run.start as u64, &chunk[run]))
    })?;
    // What was at the path before may have data there.
    for hole in holes.ranges() {
        for data in data_in(&open_to_mend(&file)?, hole.clone())? {
            for_each_chunk(data.end - data.start, Holes::NONE, |offset, zeros| {
                permit().and_then(|()| put_back(&file, data.start + offset, zeros))
            })?;
        }
    }
    reshape(&file, shape, labels)
}

/// Splits `bytes` wherever pages of zeros meet other pages, so that a hole next to data is not written with it.
fn runs_of_like_pages(bytes: &[u8]) -> impl Iterator<Item = Range<usize>> {
    const PAGE_BYTES: usize = 4096;
    let mut start = 0;
    std::iter::from_fn(move || {
        let mut are_zeros =
            bytes[start..].chunks(PAGE_BYTES).map(|page| page == &[0; PAGE_BYTES][..page.len()]);
        let first = are_zeros.next()?;
        let pages = 1 + are_zeros.take_while(|it| *it == first).count();
        let run = start..bytes.len().min(start + pages * PAGE_BYTES);
        start = run.end;
        Some(run)
    })
}

#[derive(Debug, thiserror::Error)]
#[error("cannot put {path} in place: {source}")]
struct NotPlaced {
    path: PathBuf,
    source: io::Error,
}

fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    |source| io::Error::new(source.kind(), NotPlaced { path: path.into(), source })
}
