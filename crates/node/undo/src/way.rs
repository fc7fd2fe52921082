//! How a path in a journal is reached.
//!
//! The journal may lie where a colleague can exchange it, so a change checks its directory first, which takes five calls.
//! Whoever makes many changes checks the directory above them once, holds it open, and then makes one call for each.

use crate::disk::{is_first, parent, unless_absent};
use crate::identity::{Status, read_link};
use cutline_private::Anchor;
use rustix::fd::{AsFd, BorrowedFd, OwnedFd};
use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

type Kept = Box<dyn AsFd + Send + Sync>;

/// The default holds no directory.
#[derive(Clone, Default)]
pub(crate) struct Way(Option<Arc<(PathBuf, Kept)>>);

impl fmt::Debug for Way {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.as_ref().map(|it| &it.0).fmt(formatter)
    }
}

impl Way {
    /// `keep` takes the descriptor.
    pub(crate) fn holding(
        directory: &Path,
        keep: impl FnOnce(OwnedFd) -> io::Result<Kept>,
    ) -> io::Result<Self> {
        let fd = Anchor::private(&directory.join("any"))?.parts().0.try_clone_to_owned()?;
        Ok(Self(Some(Arc::new((directory.into(), keep(fd)?)))))
    }

    /// For the length of one call of a rank's, or for the agent.
    pub(crate) fn briefly_holding(directory: &Path) -> io::Result<Self> {
        Self::holding(directory, |fd| Ok(Box::new(fd)))
    }

    fn inside<'a>(&'a self, path: &'a Path) -> Option<(BorrowedFd<'a>, &'a Path)> {
        let (top, fd) = &**self.0.as_ref()?;
        let rest =
            path.as_os_str().as_bytes().strip_prefix(top.as_os_str().as_bytes())?.strip_prefix(b"/")?;
        Some((fd.as_fd(), OsStr::from_bytes(rest).as_ref()))
    }

    pub(crate) fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        let (from, path) = self.inside(path).unwrap_or((CWD, path));
        read_link(from, path)
    }

    pub(crate) fn status(&self, path: &Path) -> io::Result<Status> {
        let (from, path) = self.inside(path).unwrap_or((CWD, path));
        Status::within(from, path)
    }

    /// Gives `call` a directory that only this user can write to, and what leads from there to `path`.
    pub(crate) fn change<T, E: Into<io::Error>>(
        &self,
        path: &Path,
        call: impl FnOnce(BorrowedFd, &Path) -> Result<T, E>,
    ) -> io::Result<T> {
        if let Some((from, path)) = self.inside(path) {
            return call(from, path).map_err(Into::into);
        }
        let anchor = Anchor::private(path)?;
        let (from, name) = anchor.parts();
        call(from, name).map_err(Into::into)
    }

    /// False if nothing was there.
    pub(crate) fn remove(&self, path: &Path) -> io::Result<bool> {
        let removed = self.change(path, |from, path| rustix::fs::unlinkat(from, path, AtFlags::empty()));
        Ok(unless_absent(removed)?.is_some())
    }

    /// Within one directory.
    pub(crate) fn rename(&self, path: &Path, name: &OsStr) -> io::Result<()> {
        self.change(path, |from, path| rustix::fs::renameat(from, path, from, path.with_file_name(name)))
    }

    /// Runs `make`, which creates `path`. Of the directories above, so many `levels` are made if they are missing.
    pub(crate) fn with_parents<T>(
        &self,
        path: &Path,
        levels: u8,
        make: &dyn Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        match make() {
            Err(error) if levels > 0 && matches!(error.raw_os_error(), Some(libc::ENOENT | libc::EACCES)) => {
                self.with_parents(parent(path), levels - 1, &|| self.make_directory(parent(path)))?;
                make()
            }
            result => result,
        }
    }

    /// Unless it is there. The umask is the program's, and may forbid anything.
    pub(crate) fn make_directory(&self, path: &Path) -> io::Result<()> {
        self.change(path, |from, path| {
            // Looking takes no lock on the parent, for which many ranks would queue.
            let status = match unless_absent(Status::within(from, path))? {
                Some(status) => status,
                None => is_first(rustix::fs::mkdirat(from, path, Mode::RWXU))
                    .and_then(|_| Status::within(from, path))?,
            };
            // Also if it was there: the process that made it may not have got this far yet.
            if status.mode() & 0o700 != 0o700 {
                rustix::fs::chmodat(from, path, Mode::RWXU, AtFlags::empty())?;
            }
            io::Result::Ok(())
        })
    }

    /// For reading and writing, whatever the umask is.
    pub(crate) fn open_or_create(&self, path: &Path) -> io::Result<OwnedFd> {
        let (flags, mode) = (OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        let fd = self.change(path, |from, path| {
            match rustix::fs::openat(from, path, flags | OFlags::CREATE, mode) {
                // Another process has just made it, on another client or under a strict umask.
                Err(Errno::EXIST | Errno::ACCESS) => rustix::fs::chmodat(from, path, mode, AtFlags::empty())
                    .and_then(|()| rustix::fs::openat(from, path, flags, mode)),
                opened => opened,
            }
        })?;
        if Status::glance(&fd)?.mode() & 0o600 != 0o600 {
            rustix::fs::fchmod(&fd, mode)?;
        }
        Ok(fd)
    }

    /// With `O_CREAT`, even a file that is there would wait for its directory's lock.
    pub(crate) fn open_existing(&self, path: &Path) -> io::Result<OwnedFd> {
        let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        self.change(path, |from, path| rustix::fs::openat(from, path, flags, Mode::empty()))
    }

    /// For a file that is nearly always there.
    pub(crate) fn reopen(&self, path: &Path) -> io::Result<OwnedFd> {
        self.open_existing(path).or_else(|_| self.open_or_create(path))
    }
}
