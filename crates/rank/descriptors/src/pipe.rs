//! A pipe whose ends are both in this rank, or whose other end is closed everywhere.

use crate::error::{CaptureError, Unsupported};
use crate::kernel::{poll_now, proc_link};
use rustix::event::PollFlags;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use rustix::pipe::{PipeFlags, SpliceFlags};
use std::fs::File;
use std::io::{self, Read, Write};

#[derive(Debug)]
pub(crate) struct Pipe {
    capacity_bytes: usize,
    unread: Vec<u8>,
    /// Each time that the pipe is open, with its access mode. There are more than two if it was opened by `/proc`.
    ends: Vec<(RawFd, OFlags)>,
}

impl Pipe {
    /// What one end shows by itself.
    pub(crate) fn vet(fd: BorrowedFd) -> Result<(), CaptureError> {
        if rustix::fs::fcntl_getfl(fd)?.contains(OFlags::DIRECT) {
            return Err(Unsupported::descriptor(fd, "a pipe of packets", "make it without O_DIRECT").into());
        }
        Ok(())
    }

    /// `fds` are all that lead to the pipe, and at least one.
    pub(crate) fn capture(fds: &[BorrowedFd]) -> Result<Self, CaptureError> {
        let (mut ends, mut reader, mut has_writer) = (Vec::new(), None, false);
        for &fd in fds {
            Self::vet(fd)?;
            let access = rustix::fs::fcntl_getfl(fd)? & (OFlags::RWMODE | OFlags::PATH);
            reader = reader.or([OFlags::RDONLY, OFlags::RDWR].contains(&access).then_some(fd));
            has_writer |= access.intersects(OFlags::RWMODE);
            ends.push((fd.as_raw_fd(), access));
        }
        let any = fds[0];
        if !(reader.is_some() && has_writer) && poll_now(any, PollFlags::empty())?.is_empty() {
            return Err(
                Unsupported::descriptor(any, "a pipe to another process", "use a file instead").into()
            );
        }
        let capacity_bytes = rustix::pipe::fcntl_getpipe_size(any)?;
        let mut unread = vec![0; reader.map_or(Ok(0), rustix::io::ioctl_fionread)? as usize];
        if let Some(reader) = reader.filter(|_| !unread.is_empty()) {
            let (copy, into_copy) = new_pipe(capacity_bytes)?;
            rustix::pipe::tee(reader, into_copy, unread.len(), SpliceFlags::NONBLOCK)?;
            File::from(copy).read_exact(&mut unread)?;
        }
        Ok(Self { capacity_bytes, unread, ends })
    }

    pub(crate) fn recreate(&self) -> io::Result<Vec<(RawFd, OwnedFd)>> {
        let (reader, writer) = new_pipe(self.capacity_bytes)?;
        File::from(writer.try_clone()?).write_all(&self.unread)?;
        let path = proc_link(reader.as_fd());
        let mut unused = vec![(OFlags::RDONLY, &reader), (OFlags::WRONLY, &writer)];
        let mut end = |access| match unused.iter().position(|(own, _)| *own == access) {
            Some(index) => unused.remove(index).1.try_clone(),
            None => Ok(rustix::fs::open(&path, access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?),
        };
        self.ends.iter().map(|&(number, access)| Ok((number, end(access)?))).collect()
    }
}

fn new_pipe(capacity_bytes: usize) -> io::Result<(OwnedFd, OwnedFd)> {
    let (reader, writer) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    // A user past the kernel's allowance for pipes gets only small ones, as in a plain run. That is no reason to
    // lose the job; if the unread bytes do not fit, writing them fails.
    let _ = rustix::pipe::fcntl_setpipe_size(&writer, capacity_bytes);
    Ok((reader, writer))
}
