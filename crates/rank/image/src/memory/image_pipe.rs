//! The clone's end of the pipe. The clone spends its life here, so this is also where it minds the memory.
//!
//! Whole stretches are *lent* to the pipe, not copied into it. The clone keeps such pages until the agent has read
//! them: older kernels would let the program write over a page that only a pipe still refers to.

use super::headroom::{Headroom, Pressure};
use crate::kernel::call;
use cutline_guest::background::Turns;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::BorrowedFd;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{self, Errno, IoSlice};
use rustix::mm::{Advice, madvise};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Duration;

const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
const READ_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000 };
/// How long a program is held for a writer that gets nowhere.
const STALL_MAX: Duration = Duration::from_secs(10);

pub(super) struct ImagePipe<'a> {
    pipe: BorrowedFd<'a>,
    pub(super) headroom: Headroom,
    looked_at: Duration,
    moved_at: Duration,
    pub(super) turns: Turns,
    sent_bytes: u64,
    /// Pages that the pipe may still refer to, and how much had been sent with the last of them.
    loan: Option<(Range<usize>, u64)>,
}

impl<'a> ImagePipe<'a> {
    pub(super) fn new(pipe: BorrowedFd<'a>, headroom: Headroom) -> io::Result<Self> {
        fcntl_setfl(pipe, OFlags::NONBLOCK)?;
        Ok(Self {
            pipe,
            headroom,
            turns: Turns::default(),
            looked_at: now(),
            moved_at: now(),
            sent_bytes: 0,
            loan: None,
        })
    }

    pub(super) fn write_chunk(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.put_chunk(bytes, &mut [], false)
    }

    /// Pages that it `lends` must stay as they are, and be given to [`Self::release_once_read`].
    pub(super) fn put_chunk(&mut self, head: &[u8], pages: &mut [IoSlice], lends: bool) -> io::Result<()> {
        self.turns.give_way();
        let length = (head.len() + pages.iter().map(|run| run.len()).sum::<usize>()) as u32;
        self.send(&mut [IoSlice::new(&length.to_le_bytes()), IoSlice::new(head)], false)?;
        self.send(pages, lends)
    }

    /// One stretch is kept back. No pipe holds a whole one, so there is seldom any wait for the one before.
    pub(super) fn release_once_read(&mut self, stretch: Range<usize>) -> io::Result<()> {
        self.settle_loan()?;
        self.loan = Some((stretch, self.sent_bytes));
        Ok(())
    }

    pub(super) fn settle_loan(&mut self) -> io::Result<()> {
        let Some((stretch, end_bytes)) = self.loan.take() else { return Ok(()) };
        while io::ioctl_fionread(self.pipe)? > self.sent_bytes - end_bytes {
            let mut pipe = [PollFd::new(&self.pipe, PollFlags::empty())];
            if poll(&mut pipe, Some(&READ_EVERY)) == Ok(1) {
                return Err(Errno::PIPE);
            }
            self.mind_memory()?;
        }
        release(stretch);
        Ok(())
    }

    fn send(&mut self, mut slices: &mut [IoSlice], lends: bool) -> io::Result<()> {
        while !slices.is_empty() {
            // A sandbox may forbid lending.
            let lent = lends.then(|| self.lend(slices)).filter(|it| matches!(it, Ok(_) | Err(Errno::AGAIN)));
            match lent.unwrap_or_else(|| io::writev(self.pipe, slices)) {
                Ok(count) => {
                    IoSlice::advance_slices(&mut slices, count);
                    (self.sent_bytes, self.moved_at) = (self.sent_bytes + count as u64, now());
                }
                Err(Errno::AGAIN | Errno::INTR) => {
                    let _ = poll(&mut [PollFd::new(&self.pipe, PollFlags::OUT)], Some(&LOOK_EVERY));
                }
                Err(error) => return Err(error),
            }
            self.mind_memory()?;
        }
        Ok(())
    }

    fn lend(&self, slices: &[IoSlice]) -> io::Result<usize> {
        let (pipe, flags) = (self.pipe.as_raw_fd() as usize, libc::SPLICE_F_NONBLOCK as usize);
        // SAFETY: an `IoSlice` is an `iovec`, and at this end of a pipe the kernel only reads.
        unsafe { call(libc::SYS_vmsplice, [pipe, slices.as_ptr() as usize, slices.len(), flags]) }
    }

    pub(super) fn idle(&mut self) -> io::Result<()> {
        let _ = rustix::thread::nanosleep(&LOOK_EVERY);
        self.mind_memory()
    }

    /// The checkpointer holds the program long before this gives up, unless it is itself held up by a disk.
    fn mind_memory(&mut self) -> io::Result<()> {
        if now() - self.looked_at < duration(LOOK_EVERY) {
            return Ok(());
        }
        self.looked_at = now();
        match self.headroom.pressure() {
            Pressure::Critical => Err(Errno::NOMEM),
            Pressure::High | Pressure::Rising if self.looked_at - self.moved_at > STALL_MAX => {
                Err(Errno::NOMEM)
            }
            _ => Ok(()),
        }
    }
}

/// Once the clone lets go of a page, the program can write to it without making a copy.
pub(super) fn release(pages: Range<usize>) {
    // SAFETY: the clone has no more use for these pages.
    let _ = unsafe { madvise(pages.start as _, pages.len(), Advice::LinuxDontNeed) };
}

/// Straight from the kernel: the clone may have let go of whatever a faster way would use.
pub(super) fn now() -> Duration {
    let mut time = Timespec::default();
    // SAFETY: the kernel fills in a `timespec`.
    let _ =
        unsafe { call(libc::SYS_clock_gettime, [libc::CLOCK_MONOTONIC as usize, &raw mut time as usize]) };
    duration(time)
}

fn duration(time: Timespec) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
