//! Finds out whether another rank has got to something first, after its cut, while this one had not cut yet.

use super::kernel::{as_path, borrow};
use super::known::{self, Subject};
use super::locks;
use super::place::{absolute, is_programs_error};
use super::process::settings;
use cutline_protocol::Epoch;
use cutline_undo::identity::{FileId, Inode, kernel_name};
use cutline_undo::{Access, Name, Records};
use rustix::fd::{AsFd, RawFd};
use rustix::fs::{Mode, OFlags};
use std::cell::Cell;
use std::ffi::CStr;
use std::io;
use std::path::{Path, PathBuf};

/// What an operation touches.
#[derive(Clone, Copy)]
pub(super) enum Target<'a> {
    Fd(RawFd),
    /// Relative to an open directory.
    Path(RawFd, &'a CStr),
    /// The locks on some bytes of an open file.
    Lock(RawFd, u64, u64),
    /// A file that the operation has come upon, and that its path no longer leads to.
    Met(&'a Cell<Option<FileId>>),
}

impl Target<'_> {
    /// Its absolute names, without and with following a last link.
    pub(super) fn paths(self) -> io::Result<Vec<PathBuf>> {
        match self {
            Self::Fd(fd) | Self::Lock(fd, ..) => Ok(vec![kernel_name(borrow(fd))?]),
            Self::Met(_) => Ok(Vec::new()),
            Self::Path(from, path) => {
                let followed = self.open()?.map(|inode| kernel_name(inode.fd.as_fd())).transpose()?;
                Ok([absolute(from, as_path(path))?].into_iter().chain(followed).collect())
            }
        }
    }

    fn open(self) -> io::Result<Option<Inode>> {
        let Self::Path(from, path) = self else { return Ok(None) };
        match rustix::fs::openat(borrow(from), path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
            Err(errno) if is_programs_error(errno) => Ok(None),
            opened => Inode::new(opened?).map(Some),
        }
    }

    /// Whether a rank that has cut has claimed it in `records`.
    pub(super) fn is_claimed(self, records: &Records) -> io::Result<bool> {
        let is_claimed = |file: Option<FileId>| file.map_or(Ok(false), |file| records.is_file_claimed(file));
        match self {
            Self::Fd(fd) => is_claimed(known::subject(fd)?.map(|it| it.file)),
            Self::Met(file) => is_claimed(file.get()),
            Self::Lock(fd, start, end) => {
                locks::subject(fd)?.map_or(Ok(false), |Subject { file, .. }| {
                    Ok(records.claimant(file, Access::Lock, &(start..end), settings().rank)?.is_some())
                })
            }
            Self::Path(..) => {
                for path in self.paths()? {
                    if has_claimed_part(&path, records)? {
                        return Ok(true);
                    }
                }
                is_claimed(self.open()?.map(|inode| inode.id))
            }
        }
    }
}

fn has_claimed_part(path: &Path, records: &Records) -> io::Result<bool> {
    for (above, name) in path.ancestors().filter_map(|it| it.parent().zip(it.file_name())) {
        if let Some(directory) = Inode::open(above)?
            && records.is_name_claimed(&Name { directory: directory.id, name: name.into() })?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The journals' parts for `epoch` in which some rank has begun to change files.
pub(super) fn marked(epoch: Epoch) -> io::Result<Vec<Records>> {
    let mut marked = Vec::new();
    for (_, journal) in settings().layout.journals() {
        let records = journal.records(settings().incarnation, epoch);
        marked.extend(records.is_marked()?.then_some(records));
    }
    Ok(marked)
}

/// For messages.
pub(super) fn describe(targets: &[Target]) -> String {
    let name = targets.first().and_then(|target| target.paths().ok()?.into_iter().next());
    name.map_or("a file".into(), |path| path.display().to_string())
}
