//! Finds another name of a file, which the kernel cannot tell.
//!
//! It is nearly always close by, so the search goes outwards from the known name, and gives up before long.

use crate::folder::{Entry, entries};
use crate::identity::{Medium, Status, kernel_name};
use crate::journal::record::Remains;
use crate::places::Layout;
use rustix::fd::BorrowedFd;
use rustix::fs::FileType;
use std::collections::VecDeque;
use std::io;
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

/// Whether an open file is known to have a name outside the journals.
pub(super) fn has_name(layout: &Layout, fd: BorrowedFd) -> io::Result<bool> {
    loop {
        let status = Status::of(fd)?;
        if status.links() == 0
            || status.kind() != FileType::RegularFile
            || Medium::of(fd)? != Medium::Attached
        {
            return Ok(false);
        }
        let has_name = status.links() as usize > links_in_journals(layout, status)?;
        // A commit may have removed some of those meanwhile.
        if Status::of(fd)?.links() == status.links() {
            return Ok(has_name);
        }
    }
}

fn links_in_journals(layout: &Layout, file: Status) -> io::Result<usize> {
    let mut count = 0;
    for (_, journal) in layout.journals() {
        let listings = journal.lives()?.into_iter().flat_map(|(_, life)| entries(&life.folder));
        count += listings.flatten().flatten().filter(|entry| names(entry, file)).count();
    }
    Ok(count)
}

fn names(entry: &Entry, file: Status) -> bool {
    entry.inode_number == file.inode().1 && Status::at(&entry.path).is_ok_and(|it| it.inode() == file.inode())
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
            for entry in listing.into_iter().flatten().flatten().filter(|entry| entry.path != searched) {
                entries_left = entries_left.checked_sub(1)?;
                if entry.is_folder() {
                    folders.push_back(entry.path);
                } else if names(&entry, status) {
                    return Some(entry.path);
                }
            }
        }
    }
    None
}
