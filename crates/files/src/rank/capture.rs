//! Notes at a cut what the program has open. The notes are plain memory, so the image carries them.

use super::disguise::Inode;
use super::locks::Held;
use super::mappings::View;
use super::plumbing::{Conduit, Gadget};
use super::state::{State, journal_fd, page};
use super::turn::Standstill;
use super::{foreign, glimpses, known, lookout, survey};
use crate::identity::FileId;
use crate::page::{Note, Orphans};
use crate::places::Domain;
use cutline_guest::Shield;
use cutline_guest::private::Fd;
use cutline_protocol::Epoch;
use rustix::fd::{AsRawFd, RawFd};
use rustix::fs::OFlags;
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
    #[error("it has a socket open")]
    Socket,
}

#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error(transparent)]
    Busy(#[from] Busy),
    #[error("it has {0}, which no snapshot could restore")]
    Unsupported(String),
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

/// Where a restored rank finds a file.
#[derive(Clone, Debug)]
pub(super) enum Whereabouts {
    Named(PathBuf),
    Orphan(Domain, FileId),
    /// A folder or symbolic link that has been deleted. Only its mode is left.
    Ruin(Domain, FileId, u32),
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
    /// One end of the conduit that has this number.
    End(u64, usize),
    Gadget(Gadget),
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
    pub conduits: BTreeMap<u64, Conduit>,
    pub views: Vec<(View, Whereabouts)>,
    pub working_folder: Option<Whereabouts>,
    pub umask: u32,
    /// Every name that a restore will look for, and the epoch that the cut ended.
    pub names: Vec<(FileId, PathBuf)>,
    pub previous_epoch: Epoch,
    /// For the agent to read them through.
    pub orphans: BTreeMap<FileId, (Domain, Fd)>,
    /// The orphans that were made with `O_TMPFILE`, and so may yet be given a name, each with its folder and mode.
    pub drafts: BTreeMap<FileId, (PathBuf, u32)>,
    /// When each socket was first found in the way.
    pub sockets_seen_ns: BTreeMap<u64, u64>,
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
        lookout::vet_held(&mut state, [].into_iter())?;
        let captured = survey::take(&mut state, epoch)?;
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
        state.scribes.iter_mut().flatten().for_each(|scribe| scribe.end_epoch());
        known::forget_all();
        glimpses::forget_children();
        page().epoch.store(epoch.0, SeqCst);
        state.patiently(|state| state.check_views_unshared(epoch));
        state.patiently(State::fence_views);
        Ok(leave_out)
    }
}
