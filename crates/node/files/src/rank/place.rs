//! Turns the path that a program gives into an open directory and a name in it.
//!
//! The call is then made through that directory. So it changes the very name that has been recorded, whatever other
//! ranks rename meanwhile.

use super::kernel::borrow;
use super::known::domain_of;
use super::process::settings;
use crate::places::Domain;
use cutline_undo::disk::is_python_cache;
use cutline_undo::fresh;
use cutline_undo::identity::{Inode, Status, kernel_name, moved};
use rustix::fd::{AsFd, BorrowedFd, RawFd};
use rustix::fs::{Access, AtFlags, Mode, OFlags};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// A name in a directory, whether or not anything is there.
pub(super) struct Place {
    pub directory: Inode,
    pub name: PathBuf,
    /// The name with the slashes that the program has put after it, which the kernel has to see.
    pub spelling: PathBuf,
    /// Absolute, with no link in it before the last part.
    pub path: PathBuf,
    pub domain: Option<Domain>,
}

pub(super) enum Found {
    Place(Box<Place>),
    /// A path such as `..` or `/`, which no call can create or remove.
    Unchangeable,
    /// The program's own error, as its call would have given it.
    Error(Errno),
}

/// Whether the error in looking up a path is the path's fault, and not the disk's or ours.
pub(super) fn is_programs_error(errno: Errno) -> bool {
    [Errno::NOENT, Errno::NOTDIR, Errno::ACCESS, Errno::LOOP, Errno::NAMETOOLONG, Errno::BADF]
        .contains(&errno)
}

/// The inner error is the program's.
///
/// A client may have a directory in its cache that another machine has removed and made anew. The kernel would look the
/// path up again when the server refuses the call, but cannot do that for a call that is made through a descriptor.
fn open_directory(from: BorrowedFd, path: &Path) -> io::Result<Result<Inode, Errno>> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let open = || match rustix::fs::openat(from, path, flags, Mode::empty()) {
        Err(errno) if is_programs_error(errno) => Ok(Err(errno)),
        opened => Inode::new(opened?).map(Ok),
    };
    match open()? {
        Ok(found) if found.file_system.may_keep_old_names() && fresh::is_deleted(found.fd.as_fd()) => {
            fresh::steps(path).for_each(|it| fresh::forget_name(from, it));
            open()
        }
        found => Ok(found),
    }
}

impl Place {
    pub(super) fn find(from: RawFd, path: &Path) -> io::Result<Found> {
        let bytes = path.as_os_str().as_bytes();
        let end = bytes.iter().rposition(|byte| *byte != b'/').map_or(0, |last| last + 1);
        let start = bytes[..end].iter().rposition(|byte| *byte == b'/').map_or(0, |slash| slash + 1);
        let [above, name, spelling] =
            [&bytes[..start], &bytes[start..end], &bytes[start..]].map(OsStr::from_bytes);
        if ["", ".", ".."].map(OsStr::new).contains(&name) {
            return Ok(Found::Unchangeable);
        }
        let directory =
            match open_directory(borrow(from), if start == 0 { ".".as_ref() } else { above.as_ref() })? {
                Ok(directory) => directory,
                Err(errno) => return Ok(Found::Error(errno)),
            };
        // Any other client has just checked the directory's names, when it was asked about the directory.
        if directory.file_system.is_remote() && !directory.file_system.kind().has_fresh_status {
            fresh::forget_name(&directory.fd, name.as_ref());
        }
        let path = kernel_name(directory.fd.as_fd())?.join(name);
        let layout = &settings().layout;
        // Below a deleted directory, wherever a restore has put it, the kernel gives the error of a plain run.
        if layout.reserved().protects_name(&path)
            && !is_restored_nameless(&path)
            && directory.status()?.links() > 0
        {
            return Ok(Found::Error(Errno::ACCESS));
        }
        let domain = domain_of(&path, directory.file_system.medium());
        let domain = domain.filter(|_| layout.owner(&path).is_none());
        Ok(Found::Place(Box::new(Self {
            directory,
            name: name.into(),
            spelling: spelling.into(),
            path,
            domain,
        })))
    }

    /// For a removal. Python makes its caches again by itself, but a program that removes one expects to find it. On a
    /// machine's own disk a cache is lost with the machine in any case.
    pub(super) fn with_pythons_cache(self) -> Self {
        let (layout, medium) = (&settings().layout, self.directory.file_system.medium());
        let is_cache = is_python_cache(&self.path)
            && !layout.excludes_by_option(&self.path)
            && layout.owner(&self.path).is_none();
        let cache = is_cache.then(|| layout.domain(&self.path, medium)).filter(|it| *it != Domain::Local);
        Self { domain: self.domain.or(cache), ..self }
    }

    /// The journal that a change of this name needs. None also if the change is going to be refused.
    pub(super) fn changeable_domain(&self) -> io::Result<Option<Domain>> {
        let access = Access::WRITE_OK | Access::EXEC_OK;
        match self.domain.map(|_| rustix::fs::accessat(&self.directory.fd, c".", access, AtFlags::empty())) {
            None | Some(Err(Errno::ACCESS | Errno::ROFS | Errno::PERM | Errno::NOENT)) => Ok(None),
            Some(allowed) => Ok(allowed.map(|()| self.domain)?),
        }
    }

    /// What is there. A network client's cache is trusted only if it says what the caller `expects`.
    pub(super) fn occupant(&self, expects_one: bool) -> io::Result<Option<Inode>> {
        let look = || Inode::open_in(&self.directory.fd, &self.name);
        match look()? {
            found if found.is_some() == expects_one || !self.directory.file_system.is_remote() => Ok(found),
            _ => {
                fresh::ask_about(self.directory.file_system, &self.directory.fd, &self.name);
                look()
            }
        }
    }

    pub(super) fn device(&self) -> u64 {
        self.directory.glance.inode().0
    }
}

/// Evaluates to the place, or returns what the call comes to without the journal.
macro_rules! place {
    ($from:expr, $path:expr, $call:expr) => {
        match $crate::rank::place::Place::find($from, $path)? {
            $crate::rank::place::Found::Place(place) => *place,
            $crate::rank::place::Found::Unchangeable => return Ok($call()),
            $crate::rank::place::Found::Error(errno) => return Ok(-errno.raw_os_error() as isize),
        }
    };
}

pub(super) use place;

/// Whether `fd` is one of cutline's own files. What has no link is the job's, wherever a restore has made it.
pub(super) fn is_reserved(fd: BorrowedFd) -> io::Result<bool> {
    let path = kernel_name(fd)?;
    let is_linked = || !Status::cached(fd).is_ok_and(|it| it.links() == 0);
    Ok(settings().layout.reserved().contains(&path) && !is_restored_nameless(&path) && is_linked())
}

/// A deleted file or directory that a restore has put in the journal is still the job's.
fn is_restored_nameless(path: &Path) -> bool {
    settings().layout.journals().any(|(_, journal)| journal.holds_nameless_at(path))
}

/// The absolute form of a path, some of whose directories may not exist.
pub(super) fn absolute(from: RawFd, path: &Path) -> io::Result<PathBuf> {
    for top in path.ancestors() {
        if let Found::Place(place) = Place::find(from, top)? {
            return Ok(moved(path, top, &place.path).unwrap_or(place.path));
        }
    }
    Ok(path.into())
}
