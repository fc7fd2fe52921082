//! The job's processes take turns to append to a local file, so that each knows where its bytes have landed.
//!
//! The lock is on one byte of a file in the journal, since the log's own locks are for its users. It belongs to the
//! process, so a child does not inherit it, and a death ends it. Threads take turns by holding the recorder.

use super::Recorder;
use crate::disk::open_mark;
use crate::identity::FileId;
use rustix::fd::{AsFd, AsRawFd};
use std::io;

impl Recorder {
    /// It fails with `Interrupted` while another process has its turn.
    pub fn begin_append_turn(&mut self, file: FileId) -> io::Result<()> {
        self.set_append_lock(file, libc::F_WRLCK)
    }

    /// Comes when the append has been noted.
    pub fn end_append_turn(&mut self, file: FileId) -> io::Result<()> {
        self.set_append_lock(file, libc::F_UNLCK)
    }

    fn set_append_lock(&mut self, file: FileId, kind: i32) -> io::Result<()> {
        let output = &mut self.output;
        let locks = match &mut self.receipts.append_locks {
            Some(locks) => locks,
            none => {
                output.mark()?;
                let directory = output.journal.incarnation_directory(output.records.incarnation);
                none.insert(output.writer.keep(open_mark(&directory.join("append-locks"))?)?)
            }
        };
        let l_start = (file.0 >> 2) as i64;
        let lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        // SAFETY: this command reads one `flock`.
        if unsafe {
            libc::syscall(libc::SYS_fcntl, locks.as_fd().as_raw_fd(), libc::F_SETLK, &raw const lock)
        } == 0
        {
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
