//! The names that the search before a cut has found, for the open files that need no special care.
//!
//! Asking the kernel for a name and judging it is half of what a file costs in the pause. For these it is enough to see
//! that the name still leads to the file, and that no link has come into the way to its directory.

use super::known::Subject;
use super::process::Part;
use cutline_undo::disk::parent;
use cutline_undo::identity::{Inode, kernel_name};
use cutline_undo::search;
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

/// From the search until the cut.
pub(super) static PLAIN_NAMES: Part<PlainNames> = Part::new(PlainNames::new());

pub(super) struct PlainNames {
    by_descriptor: BTreeMap<RawFd, Plain>,
    /// Each with a number of its own.
    directories: BTreeMap<PathBuf, usize>,
    /// By those numbers: the kernel has shown it under its path in this pause.
    is_in_place: Vec<bool>,
}

/// A regular file of the job's on this machine's own disk, which the kernel knows by the name that a restore is to use.
struct Plain {
    name: PathBuf,
    subject: Subject,
    directory: usize,
}

impl PlainNames {
    pub(super) const fn new() -> Self {
        Self { by_descriptor: BTreeMap::new(), directories: BTreeMap::new(), is_in_place: Vec::new() }
    }

    pub(super) fn add(&mut self, fd: RawFd, name: PathBuf, subject: Subject) {
        let count = self.directories.len();
        let directory = *self.directories.entry(parent(&name).into()).or_insert(count);
        self.is_in_place.resize(self.directories.len(), false);
        self.by_descriptor.insert(fd, Plain { name, subject, directory });
    }

    pub(super) fn has(&self, fd: BorrowedFd) -> bool {
        self.by_descriptor.contains_key(&fd.as_raw_fd())
    }

    /// In the pause. None if anything has changed.
    pub(super) fn take(&mut self, file: &Inode<BorrowedFd>) -> io::Result<Option<(PathBuf, Subject)>> {
        let found = self.by_descriptor.remove(&file.fd.as_raw_fd()).filter(|it| it.subject.file == file.id);
        let Some(Plain { name, subject, directory }) = found else { return Ok(None) };
        let is_in_place = &mut self.is_in_place[directory];
        *is_in_place = *is_in_place || kernel_name(file.fd)? == name;
        Ok((*is_in_place && search::leads_to(&name, file.glance)?).then_some((name, subject)))
    }
}
