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

pub(crate) fn buffer_by_line() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    let is_pipe = rustix::fs::fstat(rustix::stdio::stdout())
        .is_ok_and(|stat| stat.st_mode & libc::S_IFMT == libc::S_IFIFO);
    if is_pipe {
        // SAFETY: the C library has set up `stdout` before any constructor runs.
        unsafe { libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0) };
    }
}
