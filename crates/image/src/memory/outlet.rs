//! The clone's end of the pipe. The clone spends its life here, so this is also where it minds the memory.

use super::headroom::{Headroom, Pressure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::BorrowedFd;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{self, Errno, IoSlice};

const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
/// How long a program is held for a writer that gets nowhere.
const STALL_MAX: Timespec = Timespec { tv_sec: 10, tv_nsec: 0 };

pub(super) struct Outlet<'a> {
    pipe: BorrowedFd<'a>,
    headroom: Headroom,
    looked_at: Timespec,
    moved_at: Timespec,
}

impl<'a> Outlet<'a> {
    pub(super) fn new(pipe: BorrowedFd<'a>, headroom: Headroom) -> io::Result<Self> {
        fcntl_setfl(pipe, OFlags::NONBLOCK)?;
        Ok(Self { pipe, headroom, looked_at: now(), moved_at: now() })
    }

    pub(super) fn write(&mut self, mut slices: &mut [IoSlice]) -> io::Result<()> {
        while !slices.is_empty() {
            match io::writev(self.pipe, slices) {
                Ok(count) => {
                    IoSlice::advance_slices(&mut slices, count);
                    self.moved_at = now();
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

    pub(super) fn idle(&mut self) -> io::Result<()> {
        let _ = rustix::thread::nanosleep(&LOOK_EVERY);
        self.mind_memory()
    }

    /// The keeper holds the program long before this gives up, unless it is itself held up by a disk.
    fn mind_memory(&mut self) -> io::Result<()> {
        if now() - self.looked_at < LOOK_EVERY {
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

/// Straight from the kernel: the clone may have let go of whatever a faster way would use.
fn now() -> Timespec {
    let mut time = Timespec::default();
    // SAFETY: the kernel fills in a `timespec`.
    let _ = unsafe {
        crate::kernel::call(libc::SYS_clock_gettime, [libc::CLOCK_MONOTONIC as usize, &raw mut time as usize])
    };
    time
}
