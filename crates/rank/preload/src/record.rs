//! Passes recorded messages on to the agent, which has the disk, without ever waiting for it.

use cutline_guest::private::Fd;
use rustix::io::Errno;
use std::collections::VecDeque;
use std::io;

const CHUNK_BYTES_MAX: usize = 1 << 20;
/// A late marker or a slow disk should cost one snapshot, not the model's memory.
const BACKLOG_BYTES_MAX: usize = 256 << 20;

pub(crate) struct RecordPipe {
    pipe: Fd,
    backlog: VecDeque<u8>,
}

impl RecordPipe {
    pub(crate) fn new(pipe: Fd) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&pipe, true)?;
        Ok(Self { pipe, backlog: VecDeque::new() })
    }

    pub(crate) fn push(&mut self, recorded: &[u8]) {
        recorded.chunks(CHUNK_BYTES_MAX).for_each(|chunk| self.push_chunk(chunk));
    }

    pub(crate) fn end(&mut self) {
        self.push_chunk(&[]);
    }

    /// Writes what the pipe will take. Returns true if nothing is left.
    pub(crate) fn flush(&mut self) -> io::Result<bool> {
        while !self.backlog.is_empty() {
            match rustix::io::write(&self.pipe, self.backlog.as_slices().0) {
                Ok(written) => drop(self.backlog.drain(..written)),
                Err(Errno::AGAIN) if self.backlog.len() <= BACKLOG_BYTES_MAX => return Ok(false),
                Err(Errno::AGAIN) => {
                    return Err(io::Error::other("messages in flight came faster than the disk took them"));
                }
                Err(errno) => return Err(errno.into()),
            }
        }
        Ok(true)
    }

    fn push_chunk(&mut self, chunk: &[u8]) {
        self.backlog.extend((chunk.len() as u32).to_le_bytes());
        self.backlog.extend(chunk);
    }
}
