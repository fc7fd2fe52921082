//! Notes at a cut what the program has open. The notes are plain memory, so the image carries them.

use super::disguise::Inode;
use super::locks::Held;
use super::mappings::View;
use super::state::{State, journal_fd, page};
use super::turn::Standstill;
use super::{foreign, glimpses, known, survey};
use crate::identity::FileId;
use crate::page::{Note, Orphans};
use crate::places::Domain;
use cutline_descriptors::{self as descriptors, Unsupported};
use cutline_guest::Shield;
use cutline_guest::private::Fd;
use cutline_protocol::Epoch;
use rustix::fd::{AsRawFd, RawFd};
use rustix::fs::{OFlags, SealFlags};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

const STANDSTILL_PATIENCE_NS: u64 = 200_000_000;

/// The rank cannot cut at the moment.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Busy {
    #[error("it has a child process, and cannot be saved until it has waited for that to end")]
    Child,
    #[error("it is in the middle of a long file operation")]
    Operation,
    #[error("it is waiting for a name server")]
    NameLookup,
}

#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error(transparent)]
    Busy(#[from] Busy),
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
    #[error("cannot note its open files: {0}")]
    Io(#[from] io::Error),
}

impl CaptureError {
    /// Nothing has been cut, and in a moment it may work.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Busy(_))
    }

    pub fn is_unsupported(&self) -> bool {
        matches!(self, Self::Unsupported(_))
    }
}

impl From<rustix::io::Errno> for CaptureError {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}

impl From<descriptors::CaptureError> for CaptureError {
    fn from(error: descriptors::CaptureError) -> Self {
        match error {
            descriptors::CaptureError::Unsupported(resource) => resource.into(),
            descriptors::CaptureError::NameLookup => Busy::NameLookup.into(),
            descriptors::CaptureError::Io(error) => error.into(),
        }
    }
}

/// How to make a file again that has no name and cannot come back under one in the journal.
pub(super) enum Draft {
    /// It was made with `O_TMPFILE` in this directory, and so may yet be given a name.
    Tmpfile(PathBuf),
    Memfd {
        name: PathBuf,
        seals: SealFlags,
    },
}

/// Where a restored rank finds a file.
#[derive(Clone, Debug)]
pub(super) enum Whereabouts {
    Named(PathBuf),
    Orphan(Domain, FileId),
}

#[derive(Debug)]
pub(super) enum Object {
    Standard(usize),
    /// It shares its offset and flags with an earlier descriptor.
    Duplicate(RawFd),
    File {
        whereabouts: Whereabouts,
        offset: u64,
        shown: Inode,
        locks: Vec<Held>,
    },
    /// A pipe or the like, which is in `Captured::non_files`.
    NonFile,
}

#[derive(Debug)]
pub(super) struct Descriptor {
    pub number: RawFd,
    pub flags: OFlags,
    pub closes_on_exec: bool,
    pub object: Object,
}

#[derive(Default)]
pub(super) struct Captured {
    pub descriptors: Vec<Descriptor>,
    pub non_files: descriptors::Saved,
    pub views: Vec<(View, Whereabouts)>,
    pub working_folder: Option<Whereabouts>,
    /// In its place, the former path of a working directory that has been deleted.
    pub deleted_working_directory: Option<PathBuf>,
    pub umask: u32,
    /// Every name that a restore will look for, and the epoch that the cut ended.
    pub names: Vec<(FileId, PathBuf)>,
    pub previous_epoch: Epoch,
    /// For the agent to read them through.
    pub orphans: BTreeMap<FileId, (Domain, Fd)>,
    /// The orphans that have to be made anew, each with its mode.
    pub drafts: BTreeMap<FileId, (Draft, u32)>,
}

impl Captured {
    pub(super) fn whereabouts(&mut self) -> impl Iterator<Item = &mut Whereabouts> {
        let opened = self.descriptors.iter_mut().filter_map(|it| match &mut it.object {
            Object::File { whereabouts, .. } => Some(whereabouts),
            _ => None,
        });
        opened.chain(self.views.iter_mut().map(|(_, it)| it)).chain(&mut self.working_folder)
    }
}

/// While this exists, no thread is in a file operation.
pub struct Hold {
    _standstill: Standstill,
}

pub fn hold() -> Result<Hold, Busy> {
    let _shield = Shield::raise();
    if foreign::has_descendants() {
        foreign::KEEPER_WAITS.store(true, SeqCst);
        return Err(Busy::Child);
    }
    Standstill::reach(STANDSTILL_PATIENCE_NS).map(|_standstill| Hold { _standstill }).ok_or(Busy::Operation)
}

impl Drop for Hold {
    fn drop(&mut self) {
        foreign::KEEPER_WAITS.store(false, SeqCst);
    }
}

impl Hold {
    /// Cuts, with all other threads frozen. Returns the mappings that the image must leave out.
    /// After an error, nothing has been cut.
    pub fn capture(&mut self, epoch: Epoch) -> Result<Vec<Range<usize>>, CaptureError> {
        let _shield = Shield::raise();
        if foreign::has_descendants() {
            return Err(Busy::Child.into());
        }
        let mut state = State::lock();
        let captured = survey::take(&mut state, epoch)?;
        super::open_files::announce(&state, &captured, epoch)?;
        let files =
            captured.orphans.iter().map(|(file, (domain, fd))| (*domain, *file, fd.as_raw_fd())).collect();
        Note::Orphans.write(
            journal_fd(),
            &Orphans { epoch, process: rustix::process::getpid().as_raw_pid(), files },
        )?;
        let leave_out = captured
            .views
            .iter()
            .filter(|(it, _)| it.is_shared)
            .map(|(it, _)| it.addresses.clone())
            .collect();
        state.captured = captured;
        state.own_disk.forget_removed();
        state.scribes.iter_mut().flatten().for_each(|scribe| scribe.end_epoch());
        known::forget_all();
        glimpses::forget_children();
        page().epoch.store(epoch.0, SeqCst);
        state.patiently(|state| state.check_views_unshared(epoch));
        state.patiently(State::fence_views);
        Ok(leave_out)
    }
}
