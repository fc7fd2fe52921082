//! What an open file is called now.
//!
//! The kernel knows, unless the file has been given a second name and lost its first, or was renamed on
//! another machine. The first is noted when it happens, and the second is learnt from the log.

use crate::identity::{FileId, Status, kernel_name, moved};
use crate::journal::Life;
use crate::journal::bookmark::Bookmark;
use crate::journal::head::Head;
use crate::journal::record::Change;
use crate::places::Layout;
use cutline_protocol::Epoch;
use rustix::fd::BorrowedFd;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

#[derive(Default)]
pub(super) struct Aliases {
    /// Names that the kernel may not know, or only remember wrongly.
    latest: BTreeMap<FileId, PathBuf>,
    /// For each log that is followed.
    bookmarks: BTreeMap<PathBuf, Bookmark>,
}

impl Aliases {
    pub(super) fn note(&mut self, file: FileId, path: PathBuf) {
        self.latest.insert(file, path);
    }

    pub(super) fn has_named(&self, file: FileId) -> bool {
        self.latest.contains_key(&file)
    }

    pub(super) fn retain(&mut self, is_open: impl Fn(FileId) -> bool) {
        self.latest.retain(|file, _| is_open(*file));
    }

    /// Takes in the renames from epoch `first` on. The caller holds the log in order, through `head`.
    pub(super) fn follow(&mut self, life: &Life, head: &Head, first: Epoch) -> io::Result<()> {
        let bookmark = self.bookmarks.entry(life.folder.clone()).or_insert(Bookmark::at_start_of(first));
        for record in bookmark.read_on(life, head)? {
            if let Change::Renamed { file, from, to, .. } = record.change {
                for path in self.latest.values_mut() {
                    *path = moved(path, &from, &to).unwrap_or_else(|| std::mem::take(path));
                }
                self.latest.insert(file, to.to_path_buf());
            }
        }
        Ok(())
    }

    /// For when [`Self::name_of`] knows none. None for an orphan.
    pub(super) fn search(
        &mut self,
        layout: &Layout,
        fd: BorrowedFd,
        file: FileId,
    ) -> io::Result<Option<PathBuf>> {
        Ok(super::twins::find_for(layout, fd)?.inspect(|twin| self.note(file, twin.clone())))
    }

    /// None if it has lost every name that this process knew.
    pub(super) fn name_of(
        &self,
        layout: &Layout,
        fd: BorrowedFd,
        file: FileId,
    ) -> io::Result<Option<PathBuf>> {
        let inode = Status::glance(fd)?.inode();
        let names_it = |path: &PathBuf| Status::at(path).is_ok_and(|status| status.inode() == inode);
        let mut candidates = self.latest.get(&file).cloned().into_iter().chain([kernel_name(fd)?]);
        Ok(candidates.find(|path| names_it(path) && !super::twins::is_stand_in(layout, path)))
    }
}
