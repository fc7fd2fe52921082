//! Deletes a file so that an NFS server refuses the request if it comes after a rollback.
//!
//! A client that was cut off sends its unanswered requests when it returns. `REMOVE` names only the job's directory and
//! the entry, and would take whatever file the restored job has put there. So the file leaves by a `RENAME` into the
//! incarnation's *gate*, a directory that the next rollback removes before it looks at anything. From then on the
//! server knows that request's file handle to be stale.

use crate::disk::{make_directory, unless_absent};
use crate::identity::{Inode, Status};
use crate::journal::{Journal, remove_tree};
use cutline_protocol::Incarnation;
use rustix::fd::{BorrowedFd, OwnedFd};
use rustix::fs::{AtFlags, renameat, unlinkat};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

const GATE: &str = "gate";
const EXIT_PREFIX: &str = ".cutline.deleted.";

pub struct Gate {
    directory: OwnedFd,
    /// The name that the file has on its way, in the gate and then in its own directory. It has to be recorded.
    pub exit: PathBuf,
}

impl Gate {
    /// For deleting in `directory`. None where that needs no gate, or cannot have one. No two threads that use one gate
    /// at once may give the same `user`.
    pub(crate) fn open(
        incarnation_directory: &Path,
        directory: &Inode<BorrowedFd>,
        user: impl std::fmt::Display,
    ) -> io::Result<Option<Self>> {
        let device = directory.glance.inode().0;
        if !directory.file_system.resends_requests() || Status::at(incarnation_directory)?.inode().0 != device
        {
            return Ok(None);
        }
        let path = incarnation_directory.join(GATE);
        match make_directory(&path) {
            // Deleting is what makes room.
            Err(error) if matches!(error.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT)) => {
                return Ok(None);
            }
            made => made?,
        }
        let gate = Inode::open(&path)?.ok_or(io::ErrorKind::NotFound)?;
        Ok(Some(Self { directory: gate.fd, exit: format!("{EXIT_PREFIX}{user}").into() }))
    }

    /// Whether a file of this name is on its way out.
    pub fn is_exit(name: &OsStr) -> bool {
        name.as_encoded_bytes().starts_with(EXIT_PREFIX.as_bytes())
    }

    /// As `unlinkat`. The name goes in one request, as it would there.
    pub fn unlink(&self, directory: BorrowedFd, name: &Path) -> rustix::io::Result<()> {
        let (gate, exit) = (&self.directory, &self.exit);
        match renameat(directory, name, gate, exit) {
            // The gate is full or under another quota, or the name is one that only `unlink` knows the error for.
            Err(errno) if ![Errno::STALE, Errno::NOENT, Errno::INTR].contains(&errno) => {
                return unlinkat(directory, name, AtFlags::empty());
            }
            moved => moved?,
        }
        // A client keeps a deleted file that is open, under a name of its own. In the gate, that would keep the gate.
        let last = if renameat(gate, exit, directory, exit).is_ok() {
            directory
        } else {
            rustix::fd::AsFd::as_fd(gate)
        };
        match unlinkat(last, exit, AtFlags::empty()) {
            // Somebody has just put a directory in the file's place.
            Err(Errno::ISDIR) => renameat(last, exit, directory, name).and(Err(Errno::ISDIR)),
            // A request that the client had to repeat finds its own work done.
            Err(Errno::NOENT) => Ok(()),
            result => result,
        }
    }
}

impl Journal {
    /// What is in these gates was being deleted, and has its records.
    pub(crate) fn remove_gates_before(&self, incarnation: Incarnation) -> io::Result<()> {
        for ([number, _], directory) in self.numbered("incarnation")? {
            // A network client is to forget that it has found no gate there.
            if number < incarnation.0 && unless_absent(Status::fresh(&directory))?.is_some() {
                remove_tree(&directory.join(GATE))?;
            }
        }
        Ok(())
    }
}
