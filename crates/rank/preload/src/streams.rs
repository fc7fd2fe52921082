//! Where the rank's standard input, output and error stand.

use cutline_guest::private::{Fd, Mapping};
use cutline_protocol::rank::StreamCounters;
use rustix::fd::{AsFd, BorrowedFd};
use std::io;
use std::time::{Duration, Instant};

/// The agent's moves take microseconds, unless it has just lost its core.
const PATIENCE: Duration = Duration::from_millis(50);

pub(crate) struct Streams {
    counters: Mapping,
    /// Our own descriptors for the pipes, whatever the program does with 0, 1 and 2.
    pipes: [Fd; 3],
}

impl Streams {
    pub(crate) fn new(counters: Fd, pipes: [Fd; 3]) -> io::Result<Self> {
        Ok(Self { counters: Mapping::shared(counters, size_of::<StreamCounters>())?, pipes })
    }

    pub(crate) fn pipes(&self) -> [BorrowedFd<'_>; 3] {
        self.pipes.each_ref().map(AsFd::as_fd)
    }

    /// For a rank that has exited: a child that reads its output from a pipe, such as `tee`, must see the end.
    pub(crate) fn close_redirections(&self) {
        let standard = [rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr()];
        let redirects = [rustix::stdio::dup2_stdin, rustix::stdio::dup2_stdout, rustix::stdio::dup2_stderr];
        for ((fd, redirect), own) in standard.into_iter().zip(redirects).zip(self.pipes()) {
            if is_pipe(fd) {
                // Both descriptors are open, so this cannot fail.
                let _ = redirect(own);
            }
        }
    }

    /// How many bytes the program has read and written. Its threads must be parked.
    pub(crate) fn positions(&self) -> io::Result<[u64; 3]> {
        // SAFETY: the page is the agent's `StreamCounters`, which are atomics, and stays mapped with `self`.
        let counters = unsafe { &*self.counters.as_ptr().cast::<StreamCounters>() };
        let deadline = Instant::now() + PATIENCE;
        let mut positions = [0; 3];
        for (stream, position) in positions.iter_mut().enumerate() {
            let (moved, in_pipe) = loop {
                match counters.0[stream].sample(|| rustix::io::ioctl_fionread(&self.pipes[stream])) {
                    Some((moved, in_pipe)) => break (moved, in_pipe?),
                    None if Instant::now() > deadline => {
                        return Err(io::Error::other("its agent is stalled"));
                    }
                    None => rustix::thread::sched_yield(),
                }
            };
            *position = if stream == 0 { moved - in_pipe } else { moved + in_pipe };
        }
        Ok(positions)
    }
}

fn is_pipe(fd: BorrowedFd) -> bool {
    rustix::fs::fstat(fd).is_ok_and(|stat| stat.st_mode & libc::S_IFMT == libc::S_IFIFO)
}
