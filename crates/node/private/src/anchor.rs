//! Names that stay in their directory, and files that were reached by no stranger's link.

use crate::walk::{self, Links};
use crate::{Missing, Untrusted, check};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use rustix::fs::{CWD, Mode, OFlags, fstat, open, openat, readlinkat};
use rustix::io::Errno;
use std::io;
use std::ops::Deref;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const DESCRIPTORS: &str = "/proc/thread-self/fd";

/// A path that leads through an open directory, so that nothing which is renamed or linked above it can redirect a
/// call. The last name is as open to change as the directory is, so use calls that do not follow a link there.
pub struct Anchor {
    directory: OwnedFd,
    path: PathBuf,
}

impl Anchor {
    pub fn new(directory: OwnedFd, name: &Path) -> Self {
        Self { path: path_of(directory.as_fd()).join(name), directory }
    }

    /// For a call that takes a directory and a name, which spares the kernel the way through `/proc`.
    pub fn parts(&self) -> (BorrowedFd<'_>, &Path) {
        (self.directory.as_fd(), self.path.file_name().unwrap_or_default().as_ref())
    }

    /// In whichever directory `path` leads to now. The caller checks that it holds the right file.
    pub fn unchecked(path: &Path) -> io::Result<Self> {
        let name = path.file_name().ok_or(Errno::ISDIR)?;
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = match crate::pin::above(parent(path)) {
            Some((pin, rest)) => {
                let top = open(&pin.path, flags, Mode::empty())?;
                pin.check(&top)?;
                if rest == Path::new("") { top } else { openat(top, rest, flags, Mode::empty())? }
            }
            None => open(parent(path), flags, Mode::empty())?,
        };
        Ok(Self::new(directory, name.as_ref()))
    }

    /// In a directory to which no link leads that another user could have put there.
    pub fn direct(path: &Path) -> io::Result<Self> {
        let anchor = Self::unchecked(path)?;
        check_way(&anchor.directory, parent(path), Links::Fixed).map(|()| anchor)
    }

    /// In a directory that [`directory`](crate::directory) accepts. In the usual case this asks no file server.
    pub fn private(path: &Path) -> io::Result<Self> {
        let anchor = Self::unchecked(path)?;
        // Whoever holds a directory open has checked the way to it.
        let is_direct = path.starts_with(DESCRIPTORS) || is_called(anchor.directory.as_fd(), parent(path));
        if is_direct && check::is_plainly_private(&anchor.directory)? {
            return Ok(anchor);
        }
        let directory = check::require_private(&walk::resolve(parent(path), Missing::Fail)?, parent(path))?;
        Ok(Self::new(directory, path.file_name().unwrap_or_default().as_ref()))
    }
}

impl Deref for Anchor {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// Removes a file, or a directory with all that is in it, and never through another user's link above it.
pub fn remove_all(path: &Path) -> io::Result<()> {
    let anchor = Anchor::unchecked(path)?;
    check_way(&anchor.directory, parent(path), Links::Own)?;
    if anchor.is_dir() { std::fs::remove_dir_all(&*anchor) } else { std::fs::remove_file(&*anchor) }
}

/// Fails unless `file`, which has just been opened as `path`, is what that leads to through `links` alone.
pub fn check_way(file: impl AsFd, path: &Path, links: Links) -> io::Result<()> {
    if is_called(file.as_fd(), path) {
        return Ok(());
    }
    let (opened, found) = (fstat(file)?, fstat(walk::resolve_file(path, links)?)?);
    match (opened.st_dev, opened.st_ino) == (found.st_dev, found.st_ino) {
        true => Ok(()),
        false => Err(Untrusted::Exchanged { path: path.into() }.into()),
    }
}

/// The kernel's name for a file has no link in it.
fn is_called(file: BorrowedFd, path: &Path) -> bool {
    readlinkat(CWD, path_of(file), Vec::new())
        .is_ok_and(|name| name.as_bytes() == path.as_os_str().as_bytes())
}

fn path_of(file: BorrowedFd) -> PathBuf {
    format!("{DESCRIPTORS}/{}", file.as_raw_fd()).into()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."))
}
