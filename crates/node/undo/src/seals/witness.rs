//! Opens and locks the empty files that hold the seals. A process keeps those of a few files that it is writing open.

use super::{Act, InHand, Seal, path, take_with};
use crate::disk;
use crate::identity::{FileId, Status};
use crate::recorder::output::{Kept, Output};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use rustix::fs::{FlockOperation, Mode, OFlags};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Programs count on their limit of descriptors.
const KEPT_MAX: usize = 4;

/// The witnesses that a process keeps, other than those that are in use. So no two threads share a lock.
#[derive(Clone, Default)]
pub(crate) struct Witnesses(Arc<Mutex<BTreeMap<FileId, Kept>>>);

impl Witnesses {
    fn all(&self) -> MutexGuard<'_, BTreeMap<FileId, Kept>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn forget(&self, file: FileId) {
        self.all().remove(&file);
    }

    pub(crate) fn clear(&self) {
        self.all().clear();
    }

    /// As [`take`](super::take), for a process of the job, which may be `writing` the file.
    pub(crate) fn take<'a>(
        &self,
        output: &Output,
        (file, fd): (FileId, BorrowedFd<'a>),
        (act, is_writing): (Act, bool),
    ) -> io::Result<Option<InHand<'a>>> {
        let kept =
            self.all().remove(&file).map(|it| Witness { fd: Some(it), home: Some((file, self.clone())) });
        if let Some(mut witness) = kept {
            let is_locked = witness.try_lock(FlockOperation::NonBlockingLockExclusive)?;
            if witness.is_there()? {
                return take_with((is_locked, witness), &output.records, (file, fd), act).map(Some);
            }
            witness.keep_no_more();
        }
        if !Status::glance(fd)?.is_regular() {
            return Ok(None);
        }
        let path = path(&output.journal, output.records.incarnation, file);
        let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let flags = if act == Act::Remove { flags } else { flags | OFlags::CREATE };
        let inside = path.strip_prefix(output.journal.entrance()).unwrap_or(&path);
        let witness = match rustix::fs::openat(output.home()?, inside, flags, Mode::RUSR | Mode::WUSR) {
            Ok(opened) if is_writing && self.all().len() < KEPT_MAX => {
                Witness { fd: Some(output.writer.keep(opened)?), home: Some((file, self.clone())) }
            }
            Ok(opened) => opened.into(),
            Err(_) => match Witness::open(&path, act)? {
                Some(witness) => witness,
                None => return Ok(None),
            },
        };
        take_with((witness.try_alone()?, witness), &output.records, (file, fd), act).map(Some)
    }
}

/// It gives up its locks when it is dropped.
pub(super) struct Witness {
    fd: Option<Kept>,
    /// Where it is kept then.
    home: Option<(FileId, Witnesses)>,
}

impl From<OwnedFd> for Witness {
    fn from(fd: OwnedFd) -> Self {
        Self { fd: Some(Box::new(fd)), home: None }
    }
}

impl AsFd for Witness {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_ref().expect("only dropping takes it").as_fd()
    }
}

impl Witness {
    /// It is made if need be, except for a file that is being removed.
    pub(super) fn open(path: &Path, act: Act) -> io::Result<Option<Self>> {
        let make_both = |_| disk::make_directory(disk::parent(path)).and_then(|()| disk::open_mark(path));
        match super::open(path).ok().flatten() {
            None if act == Act::Remove => Ok(None),
            found => Ok(Some(found.map_or_else(|| disk::open_mark(path).or_else(make_both), Ok)?.into())),
        }
    }

    pub(super) fn keep_no_more(&mut self) {
        self.home = None;
    }

    /// False if somebody else has the lock. Any earlier lock is gone then.
    pub(super) fn try_lock(&self, how: FlockOperation) -> io::Result<bool> {
        match rustix::fs::flock(self, how) {
            Err(Errno::WOULDBLOCK) => Ok(false),
            locked => Ok(locked.map(|()| true)?),
        }
    }

    /// False if a commit has removed it. One that has just been made gets what [`disk::open_mark`] would have given it.
    fn is_there(&self) -> io::Result<bool> {
        let status = Status::cached(self)?;
        if status.mode() & 0o600 != 0o600 {
            rustix::fs::fchmod(self, Mode::RUSR | Mode::WUSR)?;
        }
        // It serves without that.
        let _ = (status.size_bytes() == 0).then(|| rustix::fs::ftruncate(self, 1));
        Ok(status.links() > 0)
    }

    pub(super) fn try_alone(&self) -> io::Result<bool> {
        Ok(self.try_lock(FlockOperation::NonBlockingLockExclusive)? && self.is_there()?)
    }

    pub(super) fn seal(&self) -> io::Result<Option<Seal>> {
        Seal::read(self.as_fd())
    }

    /// Joins those who have the file in hand, and lets `amend` add to the seal. It fails with `Interrupted` while somebody
    /// has the lock alone, or amends the seal.
    pub(super) fn join(&self, amend: impl Fn(Seal) -> Seal) -> io::Result<Seal> {
        let is_locked = self.try_lock(FlockOperation::NonBlockingLockShared)? && self.is_there()?;
        let old = Some(self.seal()?.unwrap_or(Seal::none())).filter(|it| is_locked && !it.is_set);
        let old = old.ok_or(io::ErrorKind::Interrupted)?;
        if amend(old) == old {
            return Ok(old);
        }
        self.lock_for_amending(libc::F_WRLCK).map_err(|_| io::ErrorKind::Interrupted)?;
        let seal = self.seal().map(|it| amend(it.unwrap_or(Seal::none())));
        let written = seal.and_then(|it| it.write(self.as_fd()).map(|()| it));
        self.lock_for_amending(libc::F_UNLCK).and(written)
    }

    /// This kind of lock is independent of `flock`, and also keeps a process's threads apart.
    fn lock_for_amending(&self, kind: libc::c_int) -> io::Result<()> {
        let lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
        let fd = self.as_fd().as_raw_fd();
        // SAFETY: this command reads one `flock`.
        let result = unsafe { libc::syscall(libc::SYS_fcntl, fd, libc::F_OFD_SETLK, &raw const lock) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

impl Drop for Witness {
    /// Closing is not enough, since a child that another thread has forked meanwhile has the descriptor too.
    fn drop(&mut self) {
        let _ = rustix::fs::flock(&*self, FlockOperation::Unlock);
        if let Some(((file, witnesses), fd)) = self.home.take().zip(self.fd.take()) {
            witnesses.all().insert(file, fd);
        }
    }
}
