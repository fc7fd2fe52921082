//! Which blocks' files a disk holds, as its journal notes, so that it survives the agent.
//!
//! Names say all that has to be right, because a disk without a free block can still take a name.

use super::inventory::{Inventory, List};
use crate::journal::mend::remove;
use crate::journal::{Journal, create_private, numbered, sync};
use crate::places::{Domain, Layout};
use cutline_protocol::{Block, Epoch, Incarnation};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// One node, among any others that use the same disk.
pub(super) struct Tenant {
    pub signature: String,
}

/// Whether rewinding to `epoch` gives the disk the files of `block`, or with None those of any.
pub(super) fn holds(journal: &Journal, epoch: Epoch, block: Option<Block>) -> bool {
    let is_wanted = |path: &Path| block.is_none_or(|block| block_in(path) == Some(block));
    numbered(&journal.folder, "holds")
        .iter()
        .flatten()
        .any(|(number, path)| *number == epoch.0 && is_wanted(path))
}

/// Whether `block`, or with None any block, has ever run under this journal.
pub(super) fn knows(journal: &Journal, block: Option<Block>) -> bool {
    let marks = numbered(&journal.folder, "knows");
    marks.iter().flatten().any(|(number, _)| block.is_none_or(|block| *number == u64::from(block.0)))
}

pub(super) fn mark_known(journal: &Journal, block: Block) -> io::Result<()> {
    if knows(journal, Some(block)) {
        return Ok(());
    }
    create_private(&journal.folder.join(format!("knows.{block}")))?;
    sync(&journal.folder)
}

fn block_in(mark: &Path) -> Option<Block> {
    mark.file_name()?.to_str()?.split('.').nth(2)?.parse().ok().map(Block)
}

impl Tenant {
    pub(super) fn mark_held(&self, journal: &Journal, block: Block, epoch: Epoch) -> io::Result<()> {
        create_private(&journal.folder.join(format!("holds.{epoch}.{block}.{}", self.signature)))?;
        sync(&journal.folder)
    }

    /// Another block's files may have the same names as those that this node held before.
    pub(super) fn unmark_all(&self, journal: &Journal) -> io::Result<()> {
        let marks = numbered(&journal.folder, "holds")?.into_iter().map(|(_, path)| path);
        marks.filter(|path| self.has_signed(path)).try_for_each(fs::remove_file)
    }

    /// Notes that `block` runs here, and what it has made so far.
    pub(super) fn mark_hosted(
        &self,
        layout: &Layout,
        incarnation: Incarnation,
        block: Block,
        inventory: &Inventory,
    ) -> io::Result<()> {
        let Some(journal) = layout.journal(Domain::Working) else { return Ok(()) };
        let name = |kind| journal.folder.join(format!("{kind}.{incarnation}.{block}.{}", self.signature));
        let (mark, draft) = (name("hosts"), name("draft"));
        let list = postcard::to_stdvec(&inventory.list()).map_err(io::Error::other)?;
        if fs::read(&mark).is_ok_and(|known| known == list) {
            return Ok(());
        }
        let replace = || {
            let mut file = create_private(&draft)?;
            file.set_len(0).and_then(|()| file.write_all(&list)).and_then(|()| file.sync_data())?;
            fs::rename(&draft, &mark)
        };
        // On a full disk the old list stays, or the bare name. Some files may then be left over; that is all.
        replace().or_else(|_| create_private(&mark).map(drop))?;
        sync(&journal.folder)?;
        // Only a block's newest mark is ever read.
        for (number, older) in numbered(&journal.folder, "hosts")? {
            if number < incarnation.0 && block_in(&older) == Some(block) {
                let _ = fs::remove_file(older);
            }
        }
        Ok(())
    }

    /// Removes the stale copies of what blocks made in the working folder before they moved to another disk.
    /// A node that shares this disk and took a block over has left a newer mark, so its files are safe.
    pub(super) fn clear_out(&self, layout: &Layout, hosted: &[Block]) -> io::Result<()> {
        let Some(journal) = layout.journal(Domain::Working) else { return Ok(()) };
        let marks = numbered(&journal.folder, "hosts")?.into_iter();
        let newest: BTreeMap<_, _> = marks.filter_map(|mark| Some((block_in(&mark.1)?, mark))).collect();
        let (mut stale, mut in_use) = (BTreeSet::<PathBuf>::new(), BTreeSet::new());
        for (block, (incarnation, mark)) in newest {
            let list: List = postcard::from_bytes(&fs::read(&mark)?).unwrap_or_default();
            let mut inventory = Inventory::from_list(list, |domain| domain);
            inventory.catch_up(layout, Incarnation(incarnation), block, Epoch(u64::MAX))?;
            let has_moved = self.has_signed(&mark) && !hosted.contains(&block);
            for (_, path, is_own) in inventory.list() {
                if has_moved && is_own { &mut stale } else { &mut in_use }.insert(path.to_path_buf());
            }
        }
        // A journal is renamed before it is removed. So if it is still there, no mark was missed.
        let working_folder = journal.folder.parent().filter(|_| journal.folder.exists());
        let stale = stale.iter().rev().filter(|path| working_folder.is_some_and(|it| path.starts_with(it)));
        stale.filter(|path| !in_use.contains(*path)).try_for_each(|path| remove(path))
    }

    fn has_signed(&self, mark: &Path) -> bool {
        mark.extension().is_some_and(|by| *by == *self.signature)
    }
}
