//! Finds another name of a file, which the kernel cannot tell.
//!
//! It is nearly always close by, so the search goes outwards from the known name, and gives up before long.

use crate::identity::{Medium, Status, kernel_name};
use crate::places::Layout;
use rustix::fd::BorrowedFd;
use rustix::fs::FileType;
use std::collections::VecDeque;
use std::fs::DirEntry;
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

const ENTRIES_MAX: usize = 20_000;

/// For an open file that has lost the name by which it was opened.
pub(super) fn find_for(layout: &Layout, fd: BorrowedFd) -> io::Result<Option<PathBuf>> {
    loop {
        let status = Status::of(fd)?;
        if status.links() == 0
            || status.kind() != FileType::RegularFile
            || Medium::of(fd)? != Medium::Attached
        {
            return Ok(None);
        }
        let has_name = status.links() as usize > links_in_journals(layout, status)?;
        // A commit may have removed some of those meanwhile.
        if Status::of(fd)?.links() == status.links() {
            let former = kernel_name(fd)?;
            return Ok(has_name.then(|| find(layout, &former, status)).flatten());
        }
    }
}

fn links_in_journals(layout: &Layout, file: Status) -> io::Result<usize> {
    let mut count = 0;
    for (_, journal) in layout.journals() {
        let entries = journal.lives()?.into_iter().flat_map(|(_, life)| std::fs::read_dir(life.folder));
        count += entries.flatten().flatten().filter(|entry| names(entry, file)).count();
    }
    Ok(count)
}

fn names(entry: &DirEntry, file: Status) -> bool {
    entry.ino() == file.inode().1 && Status::at(&entry.path()).is_ok_and(|it| it.inode() == file.inode())
}

/// `path` is a name that the file has, or had.
pub(super) fn find(layout: &Layout, path: &Path, status: Status) -> Option<PathBuf> {
    let (inode, mut entries_left) = (status.inode(), ENTRIES_MAX);
    let is_in_reach = |folder: &Path| {
        Status::at(folder).is_ok_and(|it| it.inode().0 == inode.0) && layout.owner(folder).is_none()
    };
    for (searched, top) in path.ancestors().zip(path.ancestors().skip(1)) {
        let mut folders = VecDeque::from([top.to_path_buf()]);
        while let Some(folder) = folders.pop_front() {
            let entries = is_in_reach(&folder).then(|| std::fs::read_dir(folder).ok()).flatten();
            for entry in entries.into_iter().flatten().flatten().filter(|entry| entry.path() != searched) {
                entries_left = entries_left.checked_sub(1)?;
                let path = entry.path();
                if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                    folders.push_back(path);
                } else if names(&entry, status) {
                    return Some(path);
                }
            }
        }
    }
    None
}
