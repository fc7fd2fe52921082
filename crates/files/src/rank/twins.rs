//! Finds another name of a file, which the kernel cannot tell.
//!
//! It is nearly always close by, so the search goes outwards from the known name, and gives up before long.

use crate::folder::entries;
use crate::identity::{Medium, Status, kernel_name};
use crate::journal::record::Remains;
use crate::places::Layout;
use rustix::fd::BorrowedFd;
use rustix::fs::FileType;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const ENTRIES_MAX: usize = 20_000;

/// For a file that is copied because it is about to lose the name `path`. The copy alone would have no other.
pub(super) fn remains(layout: &Layout, path: &Path, status: Status) -> Remains {
    let twin = (status.links() > 1).then(|| find(layout, path, status)).flatten();
    twin.as_ref().map_or(Remains::Shape, |twin| Remains::Twin(twin.into()))
}

/// For an open file that has lost the name by which it was opened.
pub(super) fn find_for(layout: &Layout, fd: BorrowedFd) -> io::Result<Option<PathBuf>> {
    Ok(if has_name(layout, fd)? { find(layout, &kernel_name(fd)?, Status::of(fd)?) } else { None })
}

/// Whether an open file is known to have a name that is no stand-in.
pub(super) fn has_name(layout: &Layout, fd: BorrowedFd) -> io::Result<bool> {
    loop {
        let status = Status::of(fd)?;
        if status.links() == 0
            || status.kind() != FileType::RegularFile
            || Medium::of(fd)? == Medium::Synthetic
        {
            return Ok(false);
        }
        let has_name = outnumbers_stand_ins(layout, fd, status)?;
        // A commit may have removed some of those meanwhile.
        if Status::of(fd)?.links() == status.links() {
            return Ok(has_name);
        }
    }
}

/// Such names only keep a deleted file alive: ours, and those that a network client makes up.
pub(super) fn is_stand_in(layout: &Layout, path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    name.starts_with(b".nfs") || name.starts_with(b".fuse_hidden") || layout.owner(path).is_some()
}

/// A network client puts its stand-in where the name was.
fn outnumbers_stand_ins(layout: &Layout, fd: BorrowedFd, status: Status) -> io::Result<bool> {
    let (former, is_attached) = (kernel_name(fd)?, Medium::of(fd)? == Medium::Attached);
    let stands_in = |path: &PathBuf| is_stand_in(layout, path) && leads_to(path, status);
    if status.links() == 1 && stands_in(&former) {
        return Ok(false);
    }
    let mut folders = BTreeSet::from_iter(former.parent().filter(|_| !is_attached).map(PathBuf::from));
    for (_, journal) in layout.journals() {
        folders.extend(journal.lives()?.into_iter().map(|(_, life)| life.folder));
    }
    // The inode numbers in a network file system's listing may be made up.
    let listed = folders.iter().flat_map(|folder| entries(folder)).flatten().flatten();
    let candidates = listed.filter(|entry| !is_attached || entry.inode_number == status.inode().1);
    Ok(status.links() as usize > candidates.map(|entry| entry.path).filter(stands_in).count())
}

fn leads_to(path: &Path, file: Status) -> bool {
    Status::at(path).is_ok_and(|it| it.inode() == file.inode())
}

/// `path` is a name that the file has, or had.
fn find(layout: &Layout, path: &Path, status: Status) -> Option<PathBuf> {
    let (inode, mut entries_left) = (status.inode(), ENTRIES_MAX);
    let is_in_reach = |folder: &Path| {
        Status::at(folder).is_ok_and(|it| it.inode().0 == inode.0) && layout.owner(folder).is_none()
    };
    for (searched, top) in path.ancestors().zip(path.ancestors().skip(1)) {
        let mut folders = VecDeque::from([top.to_path_buf()]);
        while let Some(folder) = folders.pop_front() {
            let listing = is_in_reach(&folder).then(|| entries(&folder).ok()).flatten();
            for entry in listing.into_iter().flatten().flatten() {
                entries_left = entries_left.checked_sub(1)?;
                if entry.is_folder() {
                    folders.extend(Some(entry.path).filter(|it| it != searched));
                } else if entry.inode_number == inode.1
                    && entry.path != path
                    && leads_to(&entry.path, status)
                    && !is_stand_in(layout, &entry.path)
                {
                    return Some(entry.path);
                }
            }
        }
    }
    None
}
