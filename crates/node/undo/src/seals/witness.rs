//! Opens and locks the files that hold the seals. A process keeps those of a few files that it is writing open.
//!
//! Making and removing an inode costs as much as the job's own call, and far more on an ext4 without a journal. So the witness
//! of a new file is a link to a *pad*, which has an attribute for each of many files. Changing one of those takes longer, so a
//! file that grows gets a witness of its own. So does one that is mapped, since the agent watches that witness.

use super::{ATTRIBUTE, Act, InHand, Seal, attribute, path, take_with};
use crate::disk;
use crate::identity::{FileId, Status};
use crate::recorder::output::{Kept, Output};
use crate::records::random;
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd};
use rustix::fs::{AtFlags, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Programs count on their limit of descriptors.
const KEPT_MAX: usize = 4;
/// So many seals fit into the one block that a file on ext4 has for its attributes.
const PAD_SEALS: usize = 44;
/// A pad is known by this length. Any other witness is shorter.
const PAD_BYTES: u64 = 2;
pub(super) const PAD_PREFIX: &str = "pad.";
const OPEN: OFlags = OFlags::RDWR.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
const MODE: Mode = Mode::RUSR.union(Mode::WUSR);

#[derive(Clone, Default)]
pub(crate) struct Witnesses(Arc<Mutex<Shelf>>);

#[derive(Default)]
struct Shelf {
    /// Other than those that are in use, so that no two threads share a lock.
    kept: BTreeMap<FileId, Kept>,
    /// With its path from the journal's directory, and how many seals it has had.
    pad: Option<(Kept, PathBuf, usize)>,
}

fn attribute_on_pad(file: FileId) -> String {
    format!("user.{file}")
}

impl Witnesses {
    fn shelf(&self) -> MutexGuard<'_, Shelf> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn forget(&self, file: FileId) {
        self.shelf().kept.remove(&file);
    }

    pub(crate) fn clear(&self) {
        *self.shelf() = Shelf::default();
    }

    /// For a file that the process has just made. If this fails, it gets a witness of its own.
    pub(crate) fn put_on_pad(&self, output: &Output, file: FileId) -> io::Result<()> {
        let (home, (path, inside)) = (output.home()?, paths(output, file));
        let make = || {
            let name = inside.with_file_name(format!("{PAD_PREFIX}{:x}", random()?));
            let create = || rustix::fs::openat(home, &name, OPEN | OFlags::CREATE | OFlags::EXCL, MODE);
            let pad = create()
                .or_else(|_| disk::make_directory(disk::parent(&path)).and_then(|()| Ok(create()?)))?;
            rustix::fs::fchmod(&pad, MODE).and_then(|()| rustix::fs::ftruncate(&pad, PAD_BYTES))?;
            io::Result::Ok((output.writer.keep(pad)?, name, 0))
        };
        let known = self.shelf().pad.take().filter(|it| it.2 < PAD_SEALS);
        let (pad, name, count) = known.map_or_else(make, Ok)?;
        let put = || {
            rustix::fs::fsetxattr(
                pad.as_fd(),
                attribute_on_pad(file),
                &Seal::none().encode(),
                XattrFlags::CREATE,
            )?;
            disk::is_first(rustix::fs::linkat(home, &name, home, &inside, AtFlags::empty()))
        };
        put().inspect_err(|_| _ = rustix::fs::unlinkat(home, &name, AtFlags::empty()))?;
        self.shelf().pad = Some((pad, name, count + 1));
        Ok(())
    }

    /// As [`take`](super::take), for a process of the job, which may be `writing` the file.
    pub(crate) fn take<'a>(
        &self,
        output: &Output,
        (file, fd): (FileId, BorrowedFd<'a>),
        (act, is_writing, lifted_before): (Act, bool, Epoch),
    ) -> io::Result<Option<InHand<'a>>> {
        let (at, how) = ((&output.journal, &output.records), (act, lifted_before));
        let kept = self.shelf().kept.remove(&file);
        if let Some(mut witness) = kept.map(|it| Witness::new(it, file, Some(self))) {
            let is_alone = witness.try_lock(libc::F_WRLCK)?;
            match witness.seal()? {
                Some(old) => return take_with((witness, is_alone.then_some(old)), at, fd, how).map(Some),
                None => witness.keep_no_more(),
            }
        }
        if !Status::glance(fd)?.is_regular() {
            return Ok(None);
        }
        let (path, inside) = paths(output, file);
        let flags = if act == Act::Remove { OPEN } else { OPEN | OFlags::CREATE };
        let mut witness = match rustix::fs::openat(output.home()?, inside, flags, MODE) {
            Ok(opened) if is_writing && self.shelf().kept.len() < KEPT_MAX => {
                Witness::new(output.writer.keep(opened)?, file, Some(self))
            }
            Ok(opened) => Witness::new(Box::new(opened), file, None),
            Err(_) => match Witness::open(&path, file, act)? {
                Some(witness) => witness,
                None => return Ok(None),
            },
        };
        let old = witness.try_alone()?;
        take_with((witness, old), at, fd, how).map(Some)
    }
}

/// That of a file's witness, and the same from the journal's directory.
fn paths(output: &Output, file: FileId) -> (PathBuf, PathBuf) {
    let path = path(&output.journal, output.records.incarnation, file);
    let inside = path.strip_prefix(output.journal.entrance()).unwrap_or(&path).into();
    (path, inside)
}

/// It gives up its locks when it is dropped.
pub(super) struct Witness {
    fd: Option<Kept>,
    pub file: FileId,
    /// Known once the seal has been read.
    pub is_on_pad: bool,
    /// Where it is kept then.
    home: Option<Witnesses>,
}

impl AsFd for Witness {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_ref().expect("only dropping takes it").as_fd()
    }
}

impl Witness {
    fn new(fd: Kept, file: FileId, home: Option<&Witnesses>) -> Self {
        Self { fd: Some(fd), file, is_on_pad: false, home: home.cloned() }
    }

    pub(super) fn find(path: &Path, file: FileId) -> io::Result<Option<Self>> {
        Ok(disk::unless_absent(disk::open_existing(path))?.map(|it| Self::new(Box::new(it), file, None)))
    }

    /// It is made if need be, except for a file that is being removed.
    pub(super) fn open(path: &Path, file: FileId, act: Act) -> io::Result<Option<Self>> {
        let make_both = |_| disk::make_directory(disk::parent(path)).and_then(|()| disk::open_mark(path));
        match Self::find(path, file).ok().flatten() {
            None if act != Act::Remove => {
                Ok(Some(Self::new(Box::new(disk::open_mark(path).or_else(make_both)?), file, None)))
            }
            found => Ok(found),
        }
    }

    pub(super) fn keep_no_more(&mut self) {
        self.home = None;
    }

    /// Sets the lock on one of this file's two bytes. The second is for amending the seal.
    fn set_lock(&self, (command, kind): (libc::c_int, libc::c_int), byte: i64) -> rustix::io::Result<()> {
        let l_start = (self.file.0 >> 3 << 1) as i64 + byte;
        let lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        // SAFETY: this command reads one `flock`.
        match unsafe { libc::syscall(libc::SYS_fcntl, self.as_fd().as_raw_fd(), command, &raw const lock) } {
            0 => Ok(()),
            _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
        }
    }

    /// False if somebody else has the lock. Any earlier lock stays then.
    pub(super) fn try_lock(&self, kind: libc::c_int) -> io::Result<bool> {
        match self.set_lock((libc::F_OFD_SETLK, kind), 0) {
            Err(Errno::AGAIN | Errno::ACCESS) => Ok(false),
            locked => Ok(locked.map(|()| true)?),
        }
    }

    pub(super) fn wait_until_alone(&self) -> io::Result<()> {
        Ok(rustix::io::retry_on_intr(|| self.set_lock((libc::F_OFD_SETLKW, libc::F_WRLCK), 0))?)
    }

    /// For one who has a shared lock, and is going. Of several who go at once, at least one is the last.
    pub(super) fn is_last(&self) -> io::Result<bool> {
        Ok(self.try_lock(libc::F_WRLCK)?
            || (self.try_lock(libc::F_UNLCK)? && self.try_lock(libc::F_WRLCK)?))
    }

    /// The seal, if the lock could be had alone and this is still the file's witness.
    pub(super) fn try_alone(&mut self) -> io::Result<Option<Seal>> {
        if self.try_lock(libc::F_WRLCK)? { self.seal() } else { Ok(None) }
    }

    fn attribute(&self) -> String {
        if self.is_on_pad { attribute_on_pad(self.file) } else { ATTRIBUTE.into() }
    }

    /// None if a commit has removed this witness, or the seal has moved to another. One that has just been made gets what
    /// [`disk::open_mark`] would have given it.
    pub(super) fn seal(&mut self) -> io::Result<Option<Seal>> {
        let status = Status::cached(&*self)?;
        if status.mode() & MODE.bits() != MODE.bits() {
            rustix::fs::fchmod(&*self, MODE)?;
        }
        // It serves without that.
        let _ = (status.size_bytes() == 0).then(|| rustix::fs::ftruncate(&*self, 1));
        self.is_on_pad = status.size_bytes() == PAD_BYTES;
        let seal = self.read()?.or((!self.is_on_pad).then(Seal::none));
        Ok(seal.filter(|_| status.links() > 0))
    }

    /// Comes after [`seal`](Self::seal).
    pub(super) fn read(&self) -> io::Result<Option<Seal>> {
        let mut bytes = [0; _];
        Ok((attribute::get(self.as_fd(), &self.attribute(), &mut bytes)? > 0).then(|| Seal::decode(bytes)))
    }

    pub(super) fn write(&self, seal: Seal) -> io::Result<()> {
        let flags = if self.is_on_pad { XattrFlags::REPLACE } else { XattrFlags::empty() };
        attribute::set(self.as_fd(), &self.attribute(), &seal.encode(), flags)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        attribute::sync(self.as_fd(), &self.attribute())
    }

    /// For one who is alone. The witness at `path` becomes one that has only this `seal`, which says that the file is in hand.
    pub(super) fn leave_pad(&mut self, path: &Path, seal: Seal) -> io::Result<()> {
        let draft = path.with_extension(format!("{:x}", random()?));
        let own = Self::new(Box::new(disk::open_mark(&draft)?), self.file, None);
        own.try_lock(libc::F_WRLCK).and_then(|_| own.write(seal))?;
        let draft = cutline_private::Anchor::private(&draft)?;
        std::fs::rename(&*draft, draft.with_file_name(self.file.to_string()))?;
        std::mem::replace(self, own).end();
        Ok(())
    }

    /// Comes once the witness has lost its name, and tells whoever has opened it before.
    pub(super) fn end(mut self) {
        self.keep_no_more();
        // If this fails, such a process seals the file once more in vain.
        let _ = self.is_on_pad.then(|| rustix::fs::fremovexattr(&self, self.attribute()));
    }

    /// Joins those who have the file in hand, and lets `amend` add to the seal. It fails with `Interrupted` while somebody
    /// has the lock alone, or amends the seal.
    pub(super) fn join(&mut self, amend: impl Fn(Seal) -> Seal) -> io::Result<Seal> {
        let old = if self.try_lock(libc::F_RDLCK)? { self.seal()? } else { None };
        let old = old.filter(|it| !it.is_set).ok_or(io::ErrorKind::Interrupted)?;
        if amend(old) == old {
            return Ok(old);
        }
        self.set_lock((libc::F_OFD_SETLK, libc::F_WRLCK), 1).map_err(|_| io::ErrorKind::Interrupted)?;
        let seal = self.read().map(|it| amend(it.unwrap_or(Seal::none())));
        let written = seal.and_then(|it| self.write(it).map(|()| it));
        self.set_lock((libc::F_OFD_SETLK, libc::F_UNLCK), 1)?;
        written
    }
}

impl Drop for Witness {
    /// Closing is not enough, since a child that another thread has forked meanwhile has the descriptor too.
    fn drop(&mut self) {
        let _ = self.try_lock(libc::F_UNLCK);
        if let Some((witnesses, fd)) = self.home.take().zip(self.fd.take()) {
            witnesses.shelf().kept.insert(self.file, fd);
        }
    }
}
