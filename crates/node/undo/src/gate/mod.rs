//! Fences an incarnation without a clock: a rollback begins only when none of its calls can be in flight.
//!
//! Each incarnation has a *gate* in each journal, which is a directory. A thread marks the gate before it changes a
//! file, and the mark counts only if the gate is still open. The next rollback first closes the gate, and waits for the
//! marks to go (see `closing`). There are two kinds of mark:
//!
//! - A read lock on one byte of the directory, which only this kernel sees. The byte says which thread holds it.
//! - A [`Ticket`], which is a name in the directory, for a file server. Its clients send a request again for
//!   as long as it has no answer, even after the caller's death, and only the server can order that with a rollback.
//!
//! A gate that has gone with its journal is closed too, so nothing is changed after the job's end either.

mod closing;
mod machine;
#[cfg(test)]
mod tests;
mod ticket;

use crate::disk::{is_first, make_directory, unless_absent};
use crate::identity::{FileSystem, Inode, Status};
use crate::journal::Journal;
pub use closing::{Closing, Holder};
use cutline_private::Anchor;
use cutline_protocol::Incarnation;
pub use machine::{Caller, Machine, Role};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use rustix::fs::{Mode, OFlags};
use std::io;
use std::path::{Path, PathBuf};
pub use ticket::{Change, Ticket};

/// The link that leads to the gate, whose own name goes on with a dot and a random number.
const LINK: &str = "gate";
/// A mark in the gate, since tidying takes empty directories away.
const KEEPER: &str = "in-use";
/// Marks a gate that is being closed. It cannot be removed yet, since a later attempt has to find its locks.
const CLOSING: Mode = Mode::SVTX;
/// The bytes from here on mark no call, but a process that may hold file locks of the program's.
const LOCK_HOLDERS: i64 = 1 << 57;

#[derive(Debug, thiserror::Error)]
#[error("its undo journal has been removed, or taken over by a later restore")]
pub struct Closed;

impl Closed {
    pub fn is_behind(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|it| it.is::<Self>())
    }

    /// For the error of a call on the gate or in it.
    fn if_gone(error: impl Into<io::Error>) -> io::Error {
        use io::ErrorKind::{NotFound, StaleNetworkFileHandle};
        match error.into() {
            error if matches!(error.kind(), NotFound | StaleNetworkFileHandle) => io::Error::other(Self),
            error => error,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Gate<F = OwnedFd> {
    /// A process of the job must have only one for each gate: closing any drops all its locks there.
    pub fd: F,
    pub file_system: FileSystem,
}

impl<F: AsFd> Gate<F> {
    /// Whether a lock on it stays in this kernel, and so can be taken for every call. Ceph and GPFS, for two, would ask
    /// their servers. Their own files are fenced without a lock, so it is taken there only for a file on a local disk.
    pub fn has_local_locks(&self) -> bool {
        self.file_system.kind().has_local_directory_locks
    }

    /// Fails if a rollback has begun. With a `holder` of a lock, none begins on this machine while that thread may make
    /// a call, until it has [left](Self::leave).
    pub fn enter(&self, holder: Option<Caller>) -> io::Result<()> {
        holder.map_or(Ok(()), |it| self.lock(it, libc::F_RDLCK))?;
        // A rollback sets the mode and then looks for locks. So at least one of us sees the other. Lustre and GPFS take
        // the mode from every client's cache before they change it, so there this sees other machines' rollbacks too.
        let status = if self.file_system.accepts_stale_writes() { Status::cached } else { Status::of };
        Self::check(status(&self.fd)).inspect_err(|_| self.leave(holder))
    }

    pub fn leave(&self, holder: Option<Caller>) {
        // It cannot fail, since it splits no lock.
        let _ = holder.map(|it| self.lock(it, libc::F_UNLCK));
    }

    /// Has the next rollback on this machine end the calling process, which would keep its file locks if it were frozen.
    pub fn mark_lock_holder(&self, machine: &Machine) -> io::Result<()> {
        if !self.has_local_locks() {
            return Ok(());
        }
        let byte = LOCK_HOLDERS + Caller::this_thread(machine, Role::Job).byte();
        control_lock(self.fd.as_fd(), libc::F_SETLK, libc::F_RDLCK, byte..byte + 1).map(drop)
    }

    fn lock(&self, caller: Caller, kind: i32) -> io::Result<()> {
        // The agent's threads each open the gate for themselves. The job's share a descriptor, also with its children.
        let command = if caller.role == Role::Agent { libc::F_OFD_SETLK } else { libc::F_SETLK };
        control_lock(self.fd.as_fd(), command, kind, caller.byte()..caller.byte() + 1).map(drop)
    }

    /// Asks the file server. If this succeeds, the next rollback will find all that had reached the server before.
    pub fn confirm_open(&self, machine: &Machine, role: Role) -> io::Result<()> {
        Self::check(Status::of(&self.fd))?;
        if self.file_system.has_fresh_status() {
            return Ok(());
        }
        self.take_ticket(machine, role, Change::Nothing)?.map_or(Ok(()), |it| self.return_ticket(it))
    }

    fn check(status: io::Result<Status>) -> io::Result<()> {
        let status = status.map_err(Closed::if_gone)?;
        let is_open = status.links() > 0 && status.mode() & CLOSING.bits() == 0;
        if is_open { Ok(()) } else { Err(io::Error::other(Closed)) }
    }
}

fn control_lock(
    fd: BorrowedFd,
    command: i32,
    kind: i32,
    bytes: std::ops::Range<i64>,
) -> io::Result<libc::flock> {
    let (l_start, l_len) = (bytes.start, bytes.end - bytes.start);
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
    // SAFETY: the commands for locks read one `flock`, and may write it.
    let result = unsafe { libc::syscall(libc::SYS_fcntl, fd.as_raw_fd(), command, &raw mut lock) };
    if result == 0 { Ok(lock) } else { Err(io::Error::last_os_error()) }
}

impl Journal {
    /// The error has [`Closed`] behind it if there is none.
    pub fn gate(&self, incarnation: Incarnation) -> io::Result<Gate> {
        self.through_gate_link(incarnation, |link| open(&Anchor::private(link)?))
    }

    /// Somebody may have deleted that link.
    fn through_gate_link<T>(
        &self,
        incarnation: Incarnation,
        open: impl Fn(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let link = self.gate_link(incarnation);
        let by_spare = |error| match crate::link::read(crate::link::spare_of(&link)) {
            Ok(name) => open(&link.with_file_name(name)),
            Err(_) => Err(error),
        };
        open(&link).or_else(by_spare).map_err(Closed::if_gone)
    }

    pub(crate) fn gate_link(&self, incarnation: Incarnation) -> PathBuf {
        self.incarnation_directory(incarnation).join(LINK)
    }

    /// Does nothing if there is one, or if a later incarnation has begun. However long the caller is frozen on the way,
    /// no gate opens after a later rollback: that has either been seen here, or has removed the directory.
    pub(crate) fn create_gate(&self, incarnation: Incarnation) -> io::Result<()> {
        let link = self.gate_link(incarnation);
        if unless_absent(Status::at(&link))?.is_some() {
            return Ok(());
        }
        let name = format!("{LINK}.{:016x}", crate::records::random()?);
        let directory = link.with_file_name(&name);
        make_directory(&directory)?;
        unless_absent(
            Anchor::private(&directory.join(KEEPER)).and_then(|it| is_first(crate::link::mark(&*it))),
        )?;
        if !self.is_past(incarnation)? {
            is_first(crate::link::make_lasting(&name, &*Anchor::private(&link)?))?;
        }
        // Only the link tells who was first. A client that has had to repeat its request may find its own.
        if std::fs::read_link(&link).ok().is_none_or(|it| it != *name) {
            crate::journal::remove_tree(&directory)?;
        }
        Ok(())
    }

    /// Whether a later incarnation has begun here.
    pub fn is_past(&self, incarnation: Incarnation) -> io::Result<bool> {
        // A network client is to forget its listing.
        unless_absent(Status::fresh(&self.entrance().join(".")))?;
        Ok(self.numbered("incarnation")?.iter().any(|([number, _], _)| *number > incarnation.0))
    }
}

pub(crate) fn is_gate(name: &str) -> bool {
    name.strip_prefix(LINK).is_some_and(|rest| rest.starts_with('.'))
}

fn open(path: &Path) -> io::Result<Gate> {
    let Inode { fd, file_system, .. } =
        Inode::new(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)?;
    Ok(Gate { fd, file_system })
}
