//! What an open file is called now.
//!
//! The kernel knows, unless the file has been given a second name and lost its first, or was renamed on another
//! machine. Such names are searched for before a cut, so that the pause need not. Nor does the pause ask a file
//! server whether a name still holds: that is asked just before it, and checked again at the seal.

use super::process::{Part, settings};
use super::{known, recorders};
use cutline_undo::disk::parent;
use cutline_undo::identity::{FileId, Inode, Status, kernel_name};
use cutline_undo::{fresh, search};
use rustix::fd::AsFd;
use rustix::fs::CWD;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

pub(super) static ALIASES: Part<BTreeMap<FileId, PathBuf>> = Part::new(BTreeMap::new());
/// The names that have been settled for the coming cut, by the file and the kernel's name for it. Only the checkpointer uses these.
pub(super) static CONFIRMED: Part<BTreeMap<(FileId, PathBuf), PathBuf>> = Part::new(BTreeMap::new());

pub(super) fn forget_confirmed() {
    CONFIRMED.lock().clear();
}

/// None if it has lost every name that this process knows. `known` is the kernel's.
pub(super) fn name_of(inode: &Inode<impl AsFd>, known: &Path) -> io::Result<Option<PathBuf>> {
    let known = (inode.id, known.to_owned());
    if let Some(name) = CONFIRMED.lock().get(&known) {
        return Ok(Some(name.clone()));
    }
    if let Some(name) =
        search::known_name_from(inode, known.1)?.filter(|name| settings().layout.owner(name).is_none())
    {
        return Ok(Some(name));
    }
    let Some(alias) = ALIASES.lock().get(&inode.id).cloned() else { return Ok(None) };
    Ok(search::leads_to(&alias, inode.glance)?.then_some(alias))
}

/// Searches for a name of an open file, if it has one that this process does not know.
pub(super) fn refresh(inode: &Inode<impl AsFd>) -> io::Result<()> {
    let known = kernel_name(inode.fd.as_fd())?;
    let Some(subject) = known::classify_named(inode, || Ok(&known))? else { return Ok(()) };
    if settings().layout.is_restored_nameless(&known) {
        return Ok(());
    }
    let Some(name) =
        name_of(inode, &known)?.map_or_else(|| search_name(inode, subject), |it| Ok(Some(it)))?
    else {
        return Ok(());
    };
    // A file that is being made again is guarded under one name alone, so a restore must not open it by another.
    let watched = match settings().watched.is_empty() || Status::cached(&inode.fd)?.links() < 2 {
        true => None,
        false => recorders::with(subject.domain, |it| it.watched_name(inode))?,
    };
    if subject.is_remote || watched.is_some() {
        let known = kernel_name(inode.fd.as_fd())?;
        // The program still runs, and may have renamed it since.
        if known == name || !search::leads_to(&known, inode.glance)? {
            CONFIRMED.lock().insert((inode.id, known), watched.unwrap_or(name));
        }
    }
    Ok(())
}

fn search_name(inode: &Inode<impl AsFd>, subject: known::Subject) -> io::Result<Option<PathBuf>> {
    let has_name = inode.status()?.links() > 0
        && (inode.glance.is_directory() || recorders::journal(subject.domain)?.count_names(inode)?.1 > 0);
    let found = if has_name { search::other_name(inode)? } else { None };
    ALIASES.lock().extend(found.clone().map(|name| (inode.id, name)));
    Ok(found)
}

/// Has a file server confirm the directories on the way to an open file, which another machine may have renamed. `asked`
/// are those that it has confirmed for this cut.
pub(super) fn ask_about_way(inode: &Inode<impl AsFd>, asked: &mut BTreeSet<PathBuf>) -> io::Result<()> {
    if inode.file_system.may_keep_old_names() {
        let name = kernel_name(inode.fd.as_fd())?;
        let can_move = |it: &&Path| !settings().layout.holds_journal(it);
        for directory in fresh::steps(parent(&name)).filter(can_move).filter(|it| asked.insert(it.into())) {
            fresh::ask_about(inode.file_system, CWD, directory);
        }
    }
    Ok(())
}
