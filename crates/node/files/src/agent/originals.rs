//! What one of a machine's own directories held, before the job, at each path that the job has changed.
//!
//! The undo journal reaches back only to the last commit. With this list a disk that a block has left is put back as
//! it was before the job began, so the next block finds nothing of the last. For most paths the list says only that
//! nothing was there. An input that the job overwrites or removes is copied, once.

use super::chunks::{Digest, for_each_chunk};
use super::disk::Disk;
use super::manifest::{Item, Items, stays_inside};
use super::placing::{Permit, Placer};
use super::room::keep_room;
use super::tree::Tree;
use super::undo_log::{Entry, create_private, numbered, parent, sync_path, unless_absent};
use cutline_private::OFlags;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::identity::{FileId, Inode, RawPath};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// `draft.INCARNATION` is to replace the list. Each incarnation has its own, since a frozen node may have an older one open.
const DRAFT: &str = "draft";

/// Changed only under [`Disk::lock`].
pub(super) struct Originals {
    directory: PathBuf,
    by_path: BTreeMap<RawPath, Original>,
    is_saved: bool,
}

#[derive(Serialize, Deserialize)]
struct Original {
    item: Item,
    file: Option<FileId>,
    /// The blocks that have changed the path, each with the snapshot since which it has had nothing there, if any.
    users: BTreeMap<Block, Option<Epoch>>,
    /// Of what the job had there when it was last saved.
    saved: Option<Digest>,
}

impl Originals {
    pub(super) fn read(disk: &Disk) -> io::Result<Self> {
        let directory = disk.path.join("originals");
        let by_path = match unless_absent(cutline_private::read_file(&directory.join("list")))? {
            Some(bytes) => decode(&bytes).ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, format!("{} is damaged", directory.display()))
            })?,
            None => BTreeMap::new(),
        };
        Ok(Self { directory, by_path, is_saved: true })
    }

    /// For changing the list. Older drafts are removed first, so that a node which thaws cannot put one in its place.
    pub(super) fn take_over(disk: &Disk, incarnation: Incarnation) -> io::Result<Self> {
        let directory = disk.path.join("originals");
        let is_taken_over = draft_path(&directory, incarnation).exists();
        let mut older = if is_taken_over { Vec::new() } else { numbered(&directory, DRAFT)? };
        older.retain(|it| it.0 < incarnation.0);
        older.iter().try_for_each(|it| unless_absent(fs::remove_file(&it.1)).map(drop))?;
        let originals = Self::read(disk)?;
        if !older.is_empty() {
            originals.make_room(incarnation);
        }
        Ok(originals)
    }

    pub(super) fn has(&self, path: &Path) -> bool {
        self.by_path.contains_key(path)
    }

    pub(super) fn paths(&self) -> impl Iterator<Item = &Path> {
        self.by_path.keys().map(|path| &**path)
    }

    pub(super) fn users(&self) -> BTreeSet<Block> {
        self.by_path.values().flat_map(|original| original.users.keys().copied()).collect()
    }

    /// Notes that `block` uses `paths`. `before` shows those that are new to the list as they were before the job.
    pub(super) fn add(
        &mut self,
        block: Block,
        paths: &BTreeSet<RawPath>,
        before: &mut Tree,
        lease: (Incarnation, Permit),
    ) -> io::Result<()> {
        for path in paths {
            if !self.has(path) {
                let original = self.copy(path, before, lease)?;
                self.by_path.insert(path.clone(), original);
            }
            let users = &mut self.by_path.get_mut(path).expect("it has just been added").users;
            self.is_saved &= users.insert(block, None) == Some(None);
        }
        Ok(())
    }

    pub(super) fn note_digests<'a>(&mut self, digests: impl Iterator<Item = (&'a RawPath, Digest)>) {
        for (path, digest) in digests {
            if let Some(original) = self.by_path.get_mut(path) {
                self.is_saved &= original.saved.replace(digest) == Some(digest);
            }
        }
    }

    pub(super) fn saved_digest(&self, path: &Path) -> Option<Digest> {
        self.by_path.get(path)?.saved
    }

    /// Notes that at `epoch` the block has nothing but `paths`. What it had made and removed before `floor` is
    /// forgotten, because no rollback can bring it back.
    pub(super) fn retain(&mut self, block: Block, paths: &BTreeSet<RawPath>, epoch: Epoch, floor: Epoch) {
        self.by_path.retain(|path, original| {
            if let Some(gone_since) = original.users.get_mut(&block)
                && original.item == Item::Absent
                && !paths.contains(path)
            {
                self.is_saved &= gone_since.is_some();
                if *gone_since.get_or_insert(epoch) <= floor {
                    original.users.remove(&block);
                    self.is_saved = false;
                }
            }
            !original.users.is_empty()
        });
    }

    /// Puts back all that only `blocks` have changed in `root`, and forgets them.
    pub(super) fn restore(
        &mut self,
        root: &Path,
        blocks: &BTreeSet<Block>,
        incarnation: Incarnation,
        permit: Permit,
    ) -> io::Result<()> {
        let theirs = self.by_path.iter().filter(|(_, it)| it.users.keys().all(|user| blocks.contains(user)));
        let items: Items = theirs.map(|(path, original)| (path.clone(), original.item.clone())).collect();
        // The very file is written in place, for the sake of its other names. Any other may have names of the job's.
        let is_another = |path: &Path, _| {
            self.by_path[path].file != Inode::open(&root.join(path)).ok().flatten().map(|it| it.id)
        };
        let mut placer = Placer::begin(root, &items, is_another, permit)?;
        for (path, item) in &items {
            match item {
                Item::File(..) => {
                    let mut copy = cutline_private::file(&self.copy_path(path), OFlags::RDONLY)?;
                    placer.place(path, item, &mut copy)?
                }
                _ => placer.place(path, item, &mut io::empty())?,
            }
        }
        placer.finish()?;
        self.by_path.retain(|_, original| {
            original.users.retain(|user, _| !blocks.contains(user));
            !original.users.is_empty()
        });
        self.is_saved = false;
        self.save(incarnation, permit)?;
        let mut files = items.iter().filter(|(_, item)| matches!(item, Item::File(..)));
        files.try_for_each(|(path, _)| fs::remove_file(self.copy_path(path)))
    }

    pub(super) fn save(&mut self, incarnation: Incarnation, permit: Permit) -> io::Result<()> {
        permit()?;
        if self.is_saved {
            return Ok(());
        }
        let mut body = postcard::to_stdvec(&self.by_path).map_err(io::Error::other)?;
        cutline_private::directory(&self.directory, cutline_private::Missing::Create)?;
        let (file, used_bytes) = (self.open_draft(incarnation)?, 8 + body.len() as u64);
        // Emptying the draft would give up its room.
        body.resize(body.len().max((file.metadata()?.len() as usize).saturating_sub(8)), 0);
        file.write_all_at(&[&xxh3_64(&body).to_le_bytes()[..], &body].concat(), 0)
            .and_then(|()| file.sync_data())?;
        // The copies must have their names before a list speaks of them.
        sync_path(&self.directory)?;
        // An incarnation that begins after this check finds the draft, and removes it.
        permit()?;
        fs::rename(draft_path(&self.directory, incarnation), self.directory.join("list"))?;
        sync_path(&self.directory).and_then(|()| sync_path(parent(&self.directory)))?;
        self.is_saved = true;
        // At once, while the blocks of the last list are still free.
        let _ = self.open_draft(incarnation).map(|draft| keep_room(&draft, used_bytes));
        Ok(())
    }

    /// For when the disk is likely to have room: before the ranks start, and after a commit.
    pub(super) fn make_room(&self, incarnation: Incarnation) {
        // Not the journal too, which may just have been removed for good.
        let _ = cutline_undo::disk::make_directory(&self.directory);
        let used_bytes = postcard::to_stdvec(&self.by_path).map_or(0, |it| it.len() as u64);
        let _ = self.open_draft(incarnation).map(|draft| keep_room(&draft, used_bytes));
    }

    fn open_draft(&self, incarnation: Incarnation) -> io::Result<fs::File> {
        create_private(&draft_path(&self.directory, incarnation))
    }

    fn copy(
        &self,
        path: &Path,
        before: &mut Tree,
        (incarnation, permit): (Incarnation, Permit),
    ) -> io::Result<Original> {
        let entry = before.look_up(path)?;
        let mut original =
            Original { item: Item::from(&entry), file: None, users: BTreeMap::new(), saved: None };
        if let Entry::File(contents) = &entry {
            // Like the list, so that a node which thaws cannot overwrite its successor's copy.
            let draft = self.directory.join(format!("{DRAFT}.{incarnation}.0"));
            let copy = cutline_private::create_file(&draft)?;
            for_each_chunk(contents.shape, |offset, chunk| {
                before.read(contents, offset, chunk)?;
                if chunk.iter().any(|byte| *byte != 0) { copy.write_all_at(chunk, offset) } else { Ok(()) }
            })?;
            copy.set_len(contents.shape.size_bytes).and_then(|()| copy.sync_data())?;
            permit().and_then(|()| fs::rename(draft, self.copy_path(path)))?;
            original.file = Some(contents.id);
        }
        Ok(original)
    }

    fn copy_path(&self, path: &Path) -> PathBuf {
        self.directory.join(format!("{:032x}", xxh3_128(path.as_os_str().as_bytes())))
    }
}

fn draft_path(directory: &Path, incarnation: Incarnation) -> PathBuf {
    directory.join(format!("{DRAFT}.{incarnation}"))
}

/// `checksum: u64 | list | zeros`
fn decode(bytes: &[u8]) -> Option<BTreeMap<RawPath, Original>> {
    let (_, body) =
        bytes.split_first_chunk().filter(|(sum, body)| u64::from_le_bytes(**sum) == xxh3_64(body))?;
    let list: BTreeMap<RawPath, Original> = postcard::from_bytes(body).ok()?;
    list.keys().all(|path| stays_inside(path)).then_some(list)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    fn list(disk: &Disk, name: &str, incarnation: u64, permit: Permit) -> io::Result<()> {
        let mut originals = Originals::take_over(disk, Incarnation(incarnation))?;
        let original = Original { item: Item::Absent, file: None, users: BTreeMap::new(), saved: None };
        originals.by_path.insert(Path::new(name).into(), original);
        originals.is_saved = false;
        originals.save(Incarnation(incarnation), permit)
    }

    #[test]
    fn a_draft_that_a_frozen_node_has_open_never_becomes_its_successors_list() {
        let place = tempfile::tempdir().unwrap();
        let disk = Disk { path: place.path().into() };
        list(&disk, "first", 1, &|| Ok(())).unwrap();
        let stale = Originals::read(&disk).unwrap().open_draft(Incarnation(1)).unwrap();
        list(&disk, "newer", 2, &|| Ok(())).unwrap();
        keep_room(&stale, 1 << 20);
        assert!(Originals::read(&disk).unwrap().has("newer".as_ref()));
    }

    #[test]
    fn a_node_that_freezes_just_after_a_check_of_its_lease_does_not_replace_its_successors_list() {
        for last_valid in 1..=2 {
            let (place, checks) = (tempfile::tempdir().unwrap(), Cell::new(0));
            let disk = Disk { path: place.path().into() };
            let permit = || match checks.replace(checks.get() + 1) + 1 {
                check if check < last_valid => Ok(()),
                check if check == last_valid => list(&disk, "newer", 2, &|| Ok(())),
                _ => Err(io::ErrorKind::Interrupted.into()),
            };
            assert!(list(&disk, "stale", 1, &permit).is_err());
            assert!(Originals::read(&disk).unwrap().paths().eq([Path::new("newer")]));
        }
    }
}
