//! Finds another name of a file, which the kernel cannot tell.
//!
//! It is nearly always close by, so the search goes outwards from the known name, and gives up before long.

use crate::identity::Status;
use crate::places::Layout;
use std::collections::VecDeque;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

const ENTRIES_MAX: usize = 20_000;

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
                } else if entry.ino() == inode.1 && Status::at(&path).is_ok_and(|it| it.inode() == inode) {
                    return Some(path);
                }
            }
        }
    }
    None
}
