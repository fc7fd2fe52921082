//! Which blocks' files a disk holds, as its journal notes, so that it survives the agent.
//!
//! Names say all that has to be right, because a disk without a free block can still take a name.

use super::inventory::{Inventory, List, Tenure};
use super::stay::{Notice, Stay, block_in, notes_of};
use crate::identity::{Status, is_direct};
use crate::journal::mend::remove;
use crate::journal::{Journal, create_private, numbered, sync, unless_absent};
use crate::places::{Domain, Layout};
use cutline_protocol::{Block, Epoch, Incarnation};
use std::collections::BTreeSet;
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

/// Whether `notes` has a list of what `block` has made.
pub(super) fn has_hosted(notes: &Journal, block: Block) -> bool {
    numbered(&notes.folder, "hosts").iter().flatten().any(|(_, mark)| block_in(mark) == Some(block))
}

/// The lowest block that runs in this working folder, on whichever node.
pub(super) fn first_lodger(layout: &Layout, incarnation: Incarnation) -> Option<Block> {
    let marks = numbered(&layout.journal(Domain::Working)?.folder, "hosts").ok()?;
    marks.iter().filter(|(number, _)| *number == incarnation.0).filter_map(|(_, mark)| block_in(mark)).min()
}

/// Before a block's files are put on a disk: removes what it made when it was here before, and has deleted and
/// forgotten since. Returns those paths.
pub(super) fn clear_for(
    layout: &Layout,
    domain: Domain,
    block: Block,
    inventory: &Inventory,
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<BTreeSet<PathBuf>> {
    if !notes_of(layout, domain).any(|notes| has_hosted(&notes, block)) {
        return Ok(BTreeSet::new());
    }
    let (left, present): (Vec<_>, _) =
        Stay::all(layout, domain)?.into_iter().partition(|it| it.block == block);
    let mut stale = Stay::leftovers(&left, &present);
    stale.retain(|path| !inventory.carries(path));
    remove_all(stale.iter(), permit).map(|()| stale)
}

fn remove_all<'a>(
    paths: impl DoubleEndedIterator<Item = &'a PathBuf>,
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut folders = BTreeSet::new();
    for path in paths.rev().filter(|path| Status::at(path).is_ok() && is_direct(path)) {
        permit().and_then(|()| remove(path))?;
        folders.extend(path.parent());
    }
    folders.into_iter().try_for_each(sync)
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
        let list = inventory.list();
        let places =
            [Domain::Working, Domain::Local].map(|it| notes_of(layout, it).map(move |notes| (it, notes)));
        for (domain, notes) in places.into_iter().flatten() {
            let list: List = list.iter().filter(|(it, ..)| *it == domain).cloned().collect();
            // Most jobs have nothing on other disks, and need no notes about them.
            if domain == Domain::Local && list.is_empty() && !has_hosted(&notes, block) {
                continue;
            }
            notes.life(incarnation).begin()?;
            if let Some(home) = inventory.home().filter(|_| domain == Domain::Working) {
                create_private(&notes.folder.join(format!("home.{home}.{block}")))?;
            }
            self.write_list(
                &notes.folder.join(format!("hosts.{incarnation}.{block}.{}", self.signature)),
                &(inventory.vantage.clone(), list),
            )?;
            // Only a block's newest mark is ever read.
            for (number, older) in numbered(&notes.folder, "hosts")? {
                if number < incarnation.0 && block_in(&older) == Some(block) {
                    let _ = fs::remove_file(older);
                }
            }
        }
        Ok(())
    }

    /// After the rewinding: removes from the working folder what was made by blocks that have run elsewhere since,
    /// so that no block which comes here finds it.
    pub(super) fn clear_stale(
        &self,
        layout: &Layout,
        epoch: Epoch,
        permit: &dyn Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(journal) = layout.journal(Domain::Working) else { return Ok(()) };
        // Listed once: on a shared disk there is a mark for every block of the job, and every node looks.
        let held = numbered(&journal.folder, "holds")?.into_iter().filter(|(number, _)| *number == epoch.0);
        let held: BTreeSet<Block> = held.filter_map(|(_, mark)| block_in(&mark)).collect();
        let is_stale = |block| !held.contains(&block);
        if !numbered(&journal.folder, "hosts")?.iter().filter_map(|(_, mark)| block_in(mark)).any(is_stale) {
            return Ok(());
        }
        for Stay { mark, vantage, paths, .. } in
            clear_working_folder(layout, |stay| is_stale(stay.block), permit)?
        {
            // The names are free for others now.
            let rest: List =
                paths.iter().map(|(path, tenure)| (Domain::Working, path.into(), *tenure)).collect();
            permit()?;
            unless_absent(fs::remove_file(&mark))?;
            if !rest.is_empty() {
                self.write_list(&mark, &(vantage, rest))?;
            }
        }
        Ok(())
    }

    /// At the end: removes the stale copies of what blocks made in the working folder before they moved to another
    /// disk. A node that shares this disk and took a block over has left a newer mark, so its files are safe.
    pub(super) fn clear_out(&self, layout: &Layout, hosted: &[Block]) -> io::Result<()> {
        let has_moved = |stay: &Stay| self.has_signed(&stay.mark) && !hosted.contains(&stay.block);
        clear_working_folder(layout, has_moved, &|| Ok(())).map(drop)
    }

    fn write_list(&self, mark: &Path, notice: &Notice) -> io::Result<()> {
        let bytes = postcard::to_stdvec(notice).map_err(io::Error::other)?;
        if fs::read(mark).is_ok_and(|known| known == bytes) {
            return Ok(());
        }
        let draft =
            mark.with_file_name(format!("draft.{}.{}", block_in(mark).unwrap_or_default(), self.signature));
        let replace = || {
            let mut file = create_private(&draft)?;
            file.set_len(0).and_then(|()| file.write_all(&bytes)).and_then(|()| file.sync_data())?;
            fs::rename(&draft, mark)
        };
        // On a full disk the old list stays, or the bare name. Some files may then be left over; that is all.
        replace().or_else(|_| create_private(mark).map(drop))?;
        sync(mark.parent().unwrap_or(mark))
    }

    fn has_signed(&self, mark: &Path) -> bool {
        mark.extension().is_some_and(|by| *by == *self.signature)
    }
}

/// Elsewhere on the disk, what looks like a stale copy may be the real file, seen through a folder that machines
/// share. Returns the stays that have ended, with only those paths and the inputs that they changed.
fn clear_working_folder(
    layout: &Layout,
    has_left: impl Fn(&Stay) -> bool,
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<Vec<Stay>> {
    let (mut left, present): (Vec<_>, _) =
        Stay::all(layout, Domain::Working)?.into_iter().partition(has_left);
    // A journal is renamed before it is removed. So if it is still there, no mark was missed.
    let journal = layout.journal(Domain::Working).filter(|journal| journal.folder.exists());
    let Some(folder) = journal.as_ref().and_then(|it| it.folder.parent()) else { return Ok(Vec::new()) };
    remove_all(Stay::leftovers(&left, &present).iter().filter(|path| path.starts_with(folder)), permit)?;
    left.iter_mut().for_each(|stay| {
        stay.paths.retain(|path, tenure| !path.starts_with(folder) || *tenure != Tenure::Own)
    });
    Ok(left)
}
