//! One of a machine's own directories, as it was at a cut.

use super::holes::Holes;
use super::manifest::Shown;
use super::undo_log::{Contents, Entry, View};
use crate::places::{Directory, Layout};
use cutline_protocol::{Epoch, Incarnation};
use cutline_undo::identity::FileId;
use rustix::fs::FileType;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// Its paths are relative to the directory, which may lie elsewhere on the next machine.
pub(super) struct Tree<'a> {
    layout: &'a Layout,
    root: &'a Path,
    view: View,
    is_directory: BTreeMap<PathBuf, bool>,
}

impl<'a> Tree<'a> {
    pub(super) fn at(
        layout: &'a Layout,
        directory: &'a Directory,
        incarnation: Incarnation,
        cut: Epoch,
    ) -> Self {
        let view = View::at(&directory.journal(), incarnation, cut);
        Self { layout, root: &directory.path, view, is_directory: [(PathBuf::new(), true)].into() }
    }

    /// A path that leads through a symbolic link is some other file's, so there it finds nothing.
    pub(super) fn look_up(&mut self, path: &Path) -> io::Result<Entry> {
        self.look_up_shown(path).map(|(entry, _)| entry)
    }

    pub(super) fn look_up_shown(&mut self, path: &Path) -> io::Result<(Entry, Option<(FileId, Shown)>)> {
        match path.parent() {
            Some(parent) if !self.is_directory(parent)? => Ok((Entry::Absent, None)),
            _ => self.view.look_up_shown(&self.root.join(path)),
        }
    }

    pub(super) fn exists(&mut self, path: &Path) -> io::Result<bool> {
        Ok(!matches!(self.look_up(path)?, Entry::Absent))
    }

    pub(super) fn holes(&self, contents: &Contents) -> io::Result<Holes> {
        self.view.holes(contents)
    }

    pub(super) fn read(&mut self, contents: &Contents, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.view.read(contents, offset, buffer)
    }

    /// All that lay below any of `tops`, except what is excluded.
    pub(super) fn below(&mut self, tops: &BTreeSet<PathBuf>) -> io::Result<BTreeSet<PathBuf>> {
        let (mut found, mut pending) = (BTreeSet::new(), Vec::from_iter(tops.iter().cloned()));
        while let Some(top) = pending.pop() {
            if !self.is_directory(&top)? {
                continue;
            }
            for path in self.view.list(&self.root.join(&top))?.into_iter().map(|name| top.join(name)) {
                // The job may have put files of its own beside Python's.
                if path.ends_with(cutline_undo::disk::PYTHON_CACHE) {
                    pending.push(path);
                } else if !tops.contains(&path)
                    && !found.contains(&path)
                    && !self.layout.excludes(&self.root.join(&path))
                    && self.exists(&path)?
                {
                    found.insert(path.clone());
                    pending.push(path);
                }
            }
        }
        Ok(found)
    }

    fn is_directory(&mut self, path: &Path) -> io::Result<bool> {
        if let Some(known) = self.is_directory.get(path) {
            return Ok(*known);
        }
        let is_one = matches!(
            self.look_up(path)?,
            Entry::Other(shape, _) if FileType::from_raw_mode(shape.mode) == FileType::Directory
        );
        self.is_directory.insert(path.into(), is_one);
        Ok(is_one)
    }
}
