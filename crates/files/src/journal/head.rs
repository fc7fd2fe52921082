//! The one small file through which the processes that share a journal take turns.
//!
//! It holds the *published* epoch: the newest in which anybody has changed a file of the domain. It is
//! opened afresh for each use, and read after locking, because that is when a network client revalidates.

use super::Life;
use cutline_guest::detour::syscall;
use cutline_protocol::Epoch;
use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

/// Each is a lock on one byte.
#[derive(Clone, Copy)]
enum Latch {
    /// Held alone, to add to the log. Whoever holds it sees no change of a name half made.
    Order,
    /// Shared by the operations of ranks that expect a cut.
    Gate,
    /// Held alone, to rewind.
    Rewind,
}

/// Dropping it lets go of its locks.
pub(crate) struct Head(File);

impl Head {
    pub(crate) fn open(life: &Life) -> io::Result<Self> {
        File::options().read(true).write(true).open(life.head_path()).map(Self)
    }

    pub(crate) fn in_order(life: &Life) -> io::Result<Self> {
        Self::open(life)?.holding(Latch::Order, libc::F_WRLCK)
    }

    pub(crate) fn in_gate(life: &Life) -> io::Result<Self> {
        Self::open(life)?.holding(Latch::Gate, libc::F_RDLCK)
    }

    pub(crate) fn for_rewinding(life: &Life) -> io::Result<Self> {
        Self::open(life)?.holding(Latch::Rewind, libc::F_WRLCK)
    }

    pub(crate) fn gate_is_empty(&self) -> io::Result<bool> {
        let holder = self.control(libc::F_OFD_GETLK, libc::F_WRLCK, Latch::Gate as i64, 1)?;
        Ok(c_int::from(holder.l_type) == libc::F_UNLCK)
    }

    pub(crate) fn published(&self) -> io::Result<Epoch> {
        let mut bytes = [0; 8];
        self.0.read_at(&mut bytes, 0)?;
        Ok(Epoch(u64::from_le_bytes(bytes)))
    }

    /// Only while in order.
    pub(crate) fn publish(&self, epoch: Epoch) -> io::Result<()> {
        if self.published()? < epoch { self.0.write_all_at(&epoch.0.to_le_bytes(), 0) } else { Ok(()) }
    }

    fn holding(self, latch: Latch, kind: c_int) -> io::Result<Self> {
        self.control(libc::F_OFD_SETLKW, kind, latch as i64, 1)?;
        Ok(self)
    }

    fn control(&self, command: c_int, kind: c_int, l_start: i64, l_len: i64) -> io::Result<libc::flock> {
        let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
        loop {
            let arguments = [self.0.as_raw_fd() as usize, command as usize, &raw mut lock as usize];
            // SAFETY: these commands read and write one `flock`.
            match -unsafe { syscall(libc::SYS_fcntl, arguments) } as c_int {
                0 => return Ok(lock),
                libc::EINTR => {}
                errno => return Err(io::Error::from_raw_os_error(errno)),
            }
        }
    }
}

impl Drop for Head {
    /// Closing would not do: a child that another thread has just started shares the descriptor.
    fn drop(&mut self) {
        let _ = self.control(libc::F_OFD_SETLK, libc::F_UNLCK, 0, 0);
    }
}
