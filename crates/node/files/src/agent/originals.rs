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
use super::undo_log::{Entry, create_private, parent, sync_path, unless_absent};
use cutline_private::OFlags;
use cutline_protocol::{Block, Epoch};
use cutline_undo::identity::{FileId, Inode, RawPath};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const DRAFT: &str = "list.new";
/// How the name of the draft begins while a node writes it.
const TAKEN_DRAFT: &str = "list.by.";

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
    ) -> io::Result<()> {
        for path in paths {
            if !self.has(path) {
                let original = self.copy(path, before)?;
                self.by_path.insert(path.clone(), original);
            }
            let users = &mut self.by_path.get_mut(path).expect("it has just been added").users;
            self.is_saved &= users.insert(block, None) == Some(None);
        }
        Ok(())
    }

    /// Likewise for paths at which there was nothing, though the journal has no record of that.
    pub(super) fn add_absent<'a>(&mut self, block: Block, paths: impl Iterator<Item = &'a RawPath>) {
        for path in paths {
            self.by_path.entry(path.clone()).or_insert_with(|| {
                self.is_saved = false;
                Original { item: Item::Absent, file: None, users: [(block, None)].into(), saved: None }
            });
        }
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

    /// Of the file or the symbolic link that was at `path` before the job.
    pub(super) fn digest_if_of_size(&self, path: &Path, size_bytes: u64) -> io::Result<Option<Digest>> {
        match self.by_path.get(path).map(|it| &it.item) {
            Some(Item::File(shape, _)) if shape.size_bytes == size_bytes => unless_absent(
                cutline_private::file(&self.copy_path(path), OFlags::RDONLY).and_then(Digest::of_file),
            ),
            Some(Item::Symlink(target, _)) if target.as_os_str().len() as u64 == size_bytes => {
                Ok(Some(Digest::of_link(target)))
            }
            _ => Ok(None),
        }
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
        self.save(permit)?;
        let mut files = items.iter().filter(|(_, item)| matches!(item, Item::File(..)));
        files.try_for_each(|(path, _)| fs::remove_file(self.copy_path(path)))
    }

    pub(super) fn save(&mut self, permit: Permit) -> io::Result<()> {
        permit()?;
        if self.is_saved {
            return Ok(());
        }
        let body = postcard::to_stdvec(&self.by_path).map_err(io::Error::other)?;
        let used_bytes = 8 + body.len() as u64;
        cutline_private::directory(&self.directory, cutline_private::Missing::Create)?;
        let spare = self.directory.join(DRAFT);
        let own = self.directory.join(format!("{TAKEN_DRAFT}{:016x}", super::temporary::random()));
        unless_absent(fs::rename(&spare, &own))?;
        self.publish(&own, body, permit).inspect_err(|_| _ = fs::rename(&own, &spare))?;
        sync_path(&self.directory).and_then(|()| sync_path(parent(&self.directory)))?;
        self.is_saved = true;
        // At once, while the blocks of the last list are still free.
        let _ = self.open_draft().map(|draft| keep_room(&draft, used_bytes));
        Ok(())
    }

    /// A node may be frozen in here, and go on after a later one has saved. By then its `draft` has lost its name.
    fn publish(&self, draft: &Path, mut body: Vec<u8>, permit: Permit) -> io::Result<()> {
        let file = create_private(draft)?;
        let others = cutline_undo::disk::entries(&self.directory)?;
        permit()?;
        let is_anothers =
            |name: &OsStr| name.as_bytes().starts_with(TAKEN_DRAFT.as_bytes()) && !draft.ends_with(name);
        for other in others.iter().filter(|it| it.path.file_name().is_some_and(is_anothers)) {
            unless_absent(fs::remove_file(&other.path))?;
        }
        // Emptying the draft would give up its room.
        body.resize(body.len().max((file.metadata()?.len() as usize).saturating_sub(8)), 0);
        file.write_all_at(&[&xxh3_64(&body).to_le_bytes()[..], &body].concat(), 0)
            .and_then(|()| file.sync_data())?;
        // The copies must have their names before a list speaks of them.
        sync_path(&self.directory)?;
        fs::rename(draft, self.directory.join("list"))
    }

    /// For when the disk is likely to have room: before the ranks start, and after a commit.
    pub(super) fn make_room(&self) {
        // Not the journal too, which may just have been removed for good.
        let _ = cutline_undo::disk::make_directory(&self.directory);
        let used_bytes = postcard::to_stdvec(&self.by_path).map_or(0, |it| it.len() as u64);
        let _ = self.open_draft().map(|draft| keep_room(&draft, used_bytes));
    }

    fn open_draft(&self) -> io::Result<fs::File> {
        create_private(&self.directory.join(DRAFT))
    }

    fn copy(&self, path: &Path, before: &mut Tree) -> io::Result<Original> {
        let entry = before.look_up(path)?;
        let mut original =
            Original { item: Item::from(&entry), file: None, users: BTreeMap::new(), saved: None };
        if let Entry::File(contents) = &entry {
            let copy = cutline_private::create_file(&self.copy_path(path))?;
            for_each_chunk(contents.shape.size_bytes, &before.holes(contents)?, |offset, chunk| {
                before.read(contents, offset, chunk)?;
                if chunk.iter().any(|byte| *byte != 0) { copy.write_all_at(chunk, offset) } else { Ok(()) }
            })?;
            copy.set_len(contents.shape.size_bytes).and_then(|()| copy.sync_data())?;
            original.file = Some(contents.id);
        }
        Ok(original)
    }

    fn copy_path(&self, path: &Path) -> PathBuf {
        self.directory.join(format!("{:032x}", xxh3_128(path.as_os_str().as_bytes())))
    }
}

/// `checksum: u64 | list | zeros`
fn decode(bytes: &[u8]) -> Option<BTreeMap<RawPath, Original>> {
    let (_, body) =
        bytes.split_first_chunk().filter(|(sum, body)| u64::from_le_bytes(**sum) == xxh3_64(body))?;
    let list: BTreeMap<RawPath, Original> = postcard::from_bytes(body).ok()?;
    list.keys().all(|path| stays_inside(path)).then_some(list)
}

#[cfg(test)]
mod frozen_writer {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn a_node_that_thaws_while_it_saves_leaves_a_later_list_alone() {
        let top = tempfile::tempdir().unwrap();
        let directory = top.path().join("originals");
        let list = |name: &str| {
            let original = Original { item: Item::Absent, file: None, users: BTreeMap::new(), saved: None };
            let by_path = [((&PathBuf::from(name)).into(), original)].into();
            Originals { directory: directory.clone(), by_path, is_saved: false }
        };
        let permits = Cell::new(0);
        let freeze_at_the_second = || match permits.replace(permits.get() + 1) {
            1 => list("later").save(&|| Ok(())),
            _ => Ok(()),
        };
        let outcome = list("earlier").save(&freeze_at_the_second);
        let found = decode(&fs::read(directory.join("list")).unwrap()).unwrap();
        assert!(found.contains_key(Path::new("later")) && outcome.is_err());
    }
}
