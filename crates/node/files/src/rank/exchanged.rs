//! A restored rank opens its files again by name, and whoever can write to their directories may have exchanged them.
//!
//! A file's identity does not outlast a rollback or a move to another machine. But the saved path is the kernel's own,
//! and had no link in it, and the file's owner is the same as before or this user.

use super::process::settings;
use cutline_private::{Anchor, Links, check_owner, check_way};
use cutline_undo::attributes::Rights;
use cutline_undo::identity::{FileId, Status};
use rustix::fd::{AsFd, OwnedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::io;
use std::path::Path;

/// How a rank holds on to a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Handle {
    Descriptor(RawFd),
    Mapping(FileId),
    WorkingDirectory,
}

/// Passes on what opening `path` has given, unless that was not the rank's file. Nothing has been written yet.
pub(super) fn check(
    opened: io::Result<OwnedFd>,
    path: &Path,
    writes: bool,
    then: Option<&Rights>,
) -> io::Result<OwnedFd> {
    let check = |file: &OwnedFd| {
        // Also the way to a file without a name.
        if path.starts_with("/proc") {
            return Ok(());
        }
        check_way(file, path, if writes { Links::Fixed } else { Links::Own })?;
        let now = Status::glance(file.as_fd())?;
        // Each machine's copy of an input may be anybody's, and so may a directory that the user has named.
        let is_named = || settings().layout.directories.iter().any(|it| *it.path == *path);
        let matters = (writes && now.is_regular()) || (now.is_directory() && !is_named());
        match then.filter(|then| matters && then.owner != now.owner()) {
            Some(_) => check_owner(now.owner(), path),
            None => Ok(()),
        }
    };
    match &opened {
        Ok(file) => check(file)?,
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => check(&open_path(path)?)?,
        Err(_) => {}
    }
    opened
}

pub(super) fn enter(directory: &Path, then: Option<&Rights>) -> io::Result<()> {
    Ok(rustix::process::fchdir(check(open_path(directory), directory, true, then)?)?)
}

/// Creates the file unless something has its name. Other ranks may be doing the same.
pub(super) fn create(path: &Path, then: Option<&Rights>) -> io::Result<()> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mode = Mode::from_raw_mode(then.map_or(0o600, |it| it.mode & 0o666));
    match Status::at(path).is_ok() {
        true => Ok(()),
        false => match rustix::fs::open(&*Anchor::direct(path)?, flags, mode) {
            Ok(_) | Err(Errno::EXIST) => Ok(()),
            Err(errno) => Err(errno.into()),
        },
    }
}

/// For changing a file's mode.
pub(super) fn open_directly(path: &Path) -> rustix::io::Result<OwnedFd> {
    let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let is_direct = path.starts_with("/proc") || check_way(&file, path, Links::Fixed).is_ok();
    if is_direct { Ok(file) } else { Err(Errno::ACCESS) }
}

fn open_path(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}
