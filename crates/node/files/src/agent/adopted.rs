//! The paths that travel with a block only because they changed while a command of `after-commit` was running.
//!
//! Nothing tells the command's work from another program's, so such a path may be an input that is delivered to every machine.
//! A snapshot therefore never replaces what has been put there since. That file stays, and is an input that differs.

use super::carried::Carried;
use super::disk::Disk;
use super::error::DiskError;
use super::file_manager::FileManager;
use super::manifest::{Item, Listing};
use super::moving::hash_of;
use super::originals::Originals;
use super::placing::{fill, present_at};
use super::tree::Tree;
use super::undo_log::{parent, sync_path};
use crate::places::Directory;
use cutline_protocol::{Block, Epoch};
use cutline_undo::identity::{RawPath, Status};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Adopted {
    /// When the last command began during which the path has changed.
    pub since_ns: u64,
    /// What it held before the first one, and what the block has left on the disks that it has come from.
    pub outdated: Vec<Version>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Version {
    pub mode: u32,
    pub size_bytes: u64,
    pub modified_ns: u64,
    /// Of a file's bytes, or of a link's target.
    pub hash: Option<u128>,
}

impl Version {
    fn is_at(&self, path: &Path, now: Status) -> bool {
        let hash = || if now.is_regular() { hash_of(path, None).ok() } else { hash_of_link(path) };
        let is_alike = || self.hash.map_or(self.modified_ns == now.modified_ns(), |it| Some(it) == hash());
        FileType::from_raw_mode(self.mode) == now.kind()
            && (now.is_directory() || (self.size_bytes == now.size_bytes() && is_alike()))
    }
}

pub(super) fn hash_of_link(path: &Path) -> Option<u128> {
    Some(xxh3_128(path.read_link().ok()?.as_os_str().as_encoded_bytes()))
}

/// A path at which this machine keeps its own file, and where the snapshot's has been put, if that has one.
#[derive(Clone)]
pub struct Contested {
    pub path: PathBuf,
    pub set_aside: Option<PathBuf>,
}

impl Carried {
    /// For a block that has come with `listing`.
    pub(super) fn note_left_versions(&mut self, listing: &Listing) {
        for (name, adopted) in self.adopted.iter_mut().filter(|(name, _)| listing.inputs.contains(*name)) {
            if let Some(Item::File(shape, _)) = listing.items.get(name) {
                let (mode, size_bytes, modified_ns) = (shape.mode, shape.size_bytes, shape.modified.as_ns());
                adopted.outdated.push(Version { mode, size_bytes, modified_ns, hash: None });
            }
        }
    }
}

impl FileManager {
    /// Those that a block has met when it was loaded.
    pub fn contested(&self, block: Block) -> Vec<Contested> {
        self.roster().blocks.get(&block).map(|it| it.contested.clone()).unwrap_or_default()
    }

    /// The names at which something has been put on this disk that may be newer than the item, and the directories that
    /// would have to go with it. Every restore of the snapshot with which the block has come finds the same.
    pub(super) fn find_rivals(
        &self,
        (directory, holds): (&Directory, bool),
        listing: &Listing,
        (block, epoch): (Block, Epoch),
    ) -> io::Result<BTreeSet<RawPath>> {
        let (disk, mut rivals) = (Disk::of(&directory.journal()), BTreeSet::new());
        if listing.adopted.is_empty() || (holds && !disk.has_arrived(epoch, block)?) {
            return Ok(rivals);
        }
        let (originals, commanded) = (Originals::read(&disk)?, self.commanded(directory, block)?);
        for (name, adopted) in
            listing.adopted.iter().filter(|it| !originals.has(it.0) && !commanded.has(it.0))
        {
            let path = directory.path.join(&**name);
            let is_rival = |now: Status| {
                !(now.is_directory() && matches!(listing.items.get(name), Some(Item::Other(..))))
                    && now.changed_ns() >= adopted.since_ns
                    && !adopted.outdated.iter().any(|it| it.is_at(&path, now))
            };
            if present_at(&path).is_some_and(is_rival) {
                let gone = name.ancestors().filter(|it| listing.items.get(*it) == Some(&Item::Absent));
                rivals.extend(gone.chain([&**name]).map(RawPath::from));
            }
        }
        Ok(rivals)
    }

    /// Compares a rival with its item, whose bytes come from `source`. None if they are the same.
    pub(super) fn contest(
        &self,
        directory: &Directory,
        (listing, name): (&Listing, &RawPath),
        source: &mut impl Read,
    ) -> io::Result<Option<Contested>> {
        let (path, incarnation) = (directory.path.join(&**name), self.roster().incarnation);
        let place =
            self.places.own_folder.join(format!("set-aside/command.{:016x}", super::temporary::random()));
        let kept = place.join(&**name);
        let set_aside = match &listing.items[name] {
            Item::File(shape, labels) => {
                cutline_private::directory(parent(&kept), cutline_private::Missing::Create)?;
                cutline_private::create_file(&kept)?;
                fill(&kept, (*shape, listing.holes_of(name)), labels, source, &|| self.permit(incarnation))?;
                let is_alike = present_at(&path)
                    .is_some_and(|it| it.is_regular() && it.size_bytes() == shape.size_bytes);
                if is_alike && hash_of(&kept, None)? == hash_of(&path, None)? {
                    return fs::remove_dir_all(place).map(|()| None);
                }
                sync_path(&kept).and_then(|()| sync_path(parent(&kept)))?;
                Some(kept)
            }
            Item::Symlink(target, _) if path.read_link().is_ok_and(|it| it == **target) => return Ok(None),
            _ => None,
        };
        // Other items are made from this one, or inside it.
        let depends = |(other, item): (&RawPath, &Item)| match item {
            Item::HardLink(first) => first == name,
            _ => other.parent() == Some(name) && *item != Item::Absent,
        };
        if listing.items.iter().any(depends) {
            return Err(DiskError::Contested(path).into());
        }
        Ok(Some(Contested { path, set_aside }))
    }

    /// Counts the rivals that were the same as their items among those that the block has placed.
    pub(super) fn note_equal_rivals(
        &self,
        directory: &Directory,
        block: Block,
        names: &BTreeSet<RawPath>,
    ) -> io::Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        let (mut originals, incarnation) =
            (Originals::read(&Disk::of(&directory.journal()))?, self.roster().incarnation);
        originals.add(block, names, &mut Tree::at(&self.layout, directory, incarnation, Epoch(u64::MAX)))?;
        originals.save(&|| self.permit(incarnation))
    }
}
