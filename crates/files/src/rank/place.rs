//! Turns the path that a program gives into the one that a record needs.

use super::known::{self};
use super::scribe::Pen;
use super::state::State;
use super::turn::Stall;
use crate::identity::{FileId, Medium, RawPath, Status, kernel_name};
use crate::journal::mend::parent;
use crate::journal::sync;
use crate::places::Domain;
use rustix::fd::{AsFd, OwnedFd, RawFd};
use rustix::fs::{Access, Mode, OFlags};
use rustix::io::Errno;
use std::ffi::{CStr, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// A name in a folder, whether or not anything is there.
pub(super) struct Place {
    /// Absolute, with no link in it before the last part.
    pub path: PathBuf,
    pub medium: Medium,
    pub device: u64,
    pub domain: Option<Domain>,
    /// How the program spelt the folder: an open one, and the way from there.
    approach: (RawFd, PathBuf),
}

impl Place {
    /// None for a path such as `..`, or a bare name in a deleted folder, which no call can create or remove.
    pub(super) fn find(state: &State, folder: RawFd, path: &Path) -> Result<Option<Self>, Errno> {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(None) };
        let parent = if parent == Path::new("") { Path::new(".") } else { parent };
        let (approach, parent) = ((folder, parent.to_path_buf()), open_folder(folder, parent)?);
        let look = || {
            io::Result::Ok((
                kernel_name(parent.as_fd())?.join(name),
                Medium::of(&parent)?,
                Status::glance(&parent)?,
            ))
        };
        let (path, medium, status) =
            look().map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO))?;
        // The kernel's name for a deleted folder is no path.
        let is_marked = self::parent(&path).as_os_str().as_bytes().ends_with(b" (deleted)");
        if is_marked && Status::of(&parent).is_ok_and(|it| it.links() == 0) {
            // The call would look for the folder again, and might change, unrecorded, a new one of that name.
            return if approach.1 == Path::new(".") { Ok(None) } else { Err(Errno::NOENT) };
        }
        let device = status.inode().0;
        let domain = state.domain_of(&path, medium).filter(|_| state.settings.layout.owner(&path).is_none());
        Ok(Some(Self { path, medium, device, domain, approach }))
    }

    /// Until the log is held, another rank can move a folder on the way. The call would then change one name,
    /// and its record speak of another.
    pub(super) fn confirm(&self, _held: &Pen) -> Result<(), Stall> {
        match open_folder(self.approach.0, &self.approach.1) {
            Ok(folder) if Some(&*kernel_name(folder.as_fd())?) == self.path.parent() => Ok(()),
            Err(errno @ (Errno::MFILE | Errno::NFILE)) => Err(errno.into()),
            _ => Err(Stall::Again),
        }
    }

    /// For after a call that has changed this name. A file server has done that by the time it answers.
    pub(super) fn make_durable(&self, held: &Pen) {
        if self.medium == Medium::Attached && !held.orders_changes_on(self.device) {
            let _ = sync(self.path.parent().unwrap_or(&self.path));
        }
    }

    /// A folder that is not there has been moved this instant, and the call may find another in its stead.
    pub(super) fn may_write(&self) -> bool {
        matches!(
            rustix::fs::access(parent(&self.path), Access::WRITE_OK),
            Ok(()) | Err(Errno::NOENT | Errno::NOTDIR)
        )
    }

    pub(super) fn occupant(&self) -> Option<(FileId, Status)> {
        Status::at(&self.path).ok().map(|status| (status.id(self.medium, &self.path), status))
    }

    pub(super) fn raw(&self) -> RawPath {
        (&self.path).into()
    }
}

fn open_folder(from: RawFd, path: &Path) -> Result<OwnedFd, Errno> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    rustix::fs::openat(known::borrow(from), path, flags, Mode::empty())
}

/// Evaluates to the place, or returns what the call comes to without the journal.
macro_rules! place {
    ($state:expr, $folder:expr, $path:expr, $call:expr) => {
        match Place::find($state, $folder, $path) {
            Ok(Some(place)) => place,
            Ok(None) => return Ok($call()),
            Err(errno) => return Ok(-errno.raw_os_error() as isize),
        }
    };
}

pub(super) use place;

pub(super) fn as_path(path: &CStr) -> &Path {
    Path::new(OsStr::from_bytes(path.to_bytes()))
}

/// The absolute form of a path, some of whose folders may not exist.
pub(super) fn best_guess(folder: RawFd, path: &CStr) -> PathBuf {
    let (state, path) = (State::lock(), as_path(path));
    let resolve =
        |top: &Path| crate::identity::moved(path, top, &Place::find(&state, folder, top).ok()??.path);
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}
