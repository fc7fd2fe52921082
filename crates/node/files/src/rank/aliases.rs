//! What an open file is called now.
//!
//! The kernel knows, unless the file has been given a second name and lost its first, or was renamed on another
//! machine. Such names are searched for before a cut, so that the pause need not. Nor does the pause ask a file
//! server whether a name still holds: that is asked just before it, and checked again at the seal.

use super::process::{Part, settings};
use super::{known, recorders};
use cutline_undo::identity::{FileId, Inode, kernel_name};
use cutline_undo::search;
use rustix::fd::AsFd;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

pub(super) static ALIASES: Part<BTreeMap<FileId, PathBuf>> = Part::new(BTreeMap::new());
/// The kernel's names that a file server has confirmed for the coming cut. Only the checkpointer uses these.
pub(super) static CONFIRMED: Part<BTreeSet<(FileId, PathBuf)>> = Part::new(BTreeSet::new());

pub(super) fn forget_confirmed() {
    CONFIRMED.lock().clear();
}

/// None if it has lost every name that this process knows.
pub(super) fn name_of(inode: &Inode<impl AsFd>) -> io::Result<Option<PathBuf>> {
    let known = (inode.id, kernel_name(inode.fd.as_fd())?);
    if CONFIRMED.lock().contains(&known) {
        return Ok(Some(known.1));
    }
    if let Some(name) = search::known_name(inode)?.filter(|name| settings().layout.owner(name).is_none()) {
        return Ok(Some(name));
    }
    let Some(alias) = ALIASES.lock().get(&inode.id).cloned() else { return Ok(None) };
    Ok(search::leads_to(&alias, inode.glance)?.then_some(alias))
}

/// Searches for a name of an open file, if it has one that this process does not know.
pub(super) fn refresh(inode: &Inode<impl AsFd>) -> io::Result<()> {
    let Some(subject) = known::classify(inode)? else { return Ok(()) };
    let is_restored_nameless = settings().layout.owner(&kernel_name(inode.fd.as_fd())?).is_some();
    if is_restored_nameless {
        return Ok(());
    }
    if let Some(name) = name_of(inode)? {
        CONFIRMED.lock().extend(subject.is_remote.then_some((inode.id, name)));
        return Ok(());
    }
    if inode.status()?.links() == 0 {
        return Ok(());
    }
    if inode.glance.is_directory() || recorders::journal(subject.domain)?.count_names(inode)?.1 > 0 {
        let found = search::other_name(inode)?;
        ALIASES.lock().extend(found.map(|name| (inode.id, name)));
    }
    Ok(())
}
