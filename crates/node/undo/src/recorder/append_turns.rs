//! The job's processes take turns to append to a file, so that each knows where its bytes have landed.
//!
//! The lock is on one byte of another file, since the log's own locks are for its users. It belongs to the process, so a
//! child does not inherit it, and a death ends it. Threads take turns by holding the recorder.
//!
//! On a local disk that file is in the journal. A file server's lock would cost two requests a line, so there it is one
//! that a rank shares with its descendants. Only those can share a descriptor, and so move one another's offset.

use super::Recorder;
use crate::identity::FileId;
use rustix::fd::{AsRawFd, BorrowedFd};
use std::io;

impl Recorder {
    /// It fails with `Interrupted` while another process has its turn. `family` is the file to lock instead of the journal's.
    pub fn begin_append_turn(&mut self, file: FileId, family: Option<BorrowedFd>) -> io::Result<()> {
        self.set_append_lock(file, family, libc::F_WRLCK)
    }

    /// Comes when the append has been noted.
    pub fn end_append_turn(&mut self, file: FileId, family: Option<BorrowedFd>) -> io::Result<()> {
        self.set_append_lock(file, family, libc::F_UNLCK)
    }

    fn set_append_lock(&mut self, file: FileId, family: Option<BorrowedFd>, kind: i32) -> io::Result<()> {
        let output = &mut self.output;
        let locks = match (family, &mut self.receipts.append_locks) {
            (Some(family), _) => family,
            (None, Some(locks)) => (**locks).as_fd(),
            (None, none) => {
                output.mark()?;
                let directory = output.journal.incarnation_directory(output.records.incarnation);
                (**none
                    .insert(output.writer.keep(output.journal.way.reopen(&directory.join("append-locks"))?)?))
                .as_fd()
            }
        };
        // The first bytes are for the file's owner.
        let l_start = (1 << 32) + (file.0 >> 2) as i64;
        let lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        // SAFETY: this command reads one `flock`.
        if unsafe { libc::syscall(libc::SYS_fcntl, locks.as_raw_fd(), libc::F_SETLK, &raw const lock) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        Err(if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) {
            io::ErrorKind::Interrupted.into()
        } else {
            error
        })
    }
}
