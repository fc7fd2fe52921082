//! What an open file is called now.
//!
//! The kernel knows, unless the file has been given a second name and lost its first, or was renamed on another
//! machine. Such names are searched for before a cut, so that the pause need not.

use super::process::{Part, settings};
use super::{known, recorders};
use cutline_undo::identity::{FileId, Inode, kernel_name};
use cutline_undo::search;
use rustix::fd::AsFd;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

pub(super) static ALIASES: Part<BTreeMap<FileId, PathBuf>> = Part::new(BTreeMap::new());

/// None if it has lost every name that this process knows.
pub(super) fn name_of(inode: &Inode<impl AsFd>) -> io::Result<Option<PathBuf>> {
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
    if is_restored_nameless || name_of(inode)?.is_some() || inode.status()?.links() == 0 {
        return Ok(());
    }
    if inode.glance.is_directory() || recorders::journal(subject.domain)?.count_names(inode)?.1 > 0 {
        let found = search::other_name(inode)?;
        ALIASES.lock().extend(found.map(|name| (inode.id, name)));
    }
    Ok(())
}
