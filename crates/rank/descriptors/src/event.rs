//! `eventfd` and `signalfd`. The signals that wait to be read belong to the process, and the image has them.

use crate::kernel::{create, fdinfo, field};
use rustix::event::EventfdFlags;
use rustix::fd::{BorrowedFd, OwnedFd};
use std::io;

#[derive(Debug)]
pub(crate) struct EventFd {
    count: u64,
    is_semaphore: bool,
}

impl EventFd {
    pub(crate) fn capture(fd: BorrowedFd) -> io::Result<Self> {
        let fdinfo = fdinfo(fd)?;
        let count = field(&fdinfo, "eventfd-count:", 16)?;
        let is_semaphore = match field(&fdinfo, "eventfd-semaphore:", 10) {
            Ok(flag) => flag == 1,
            // Kernels before 6.5 lack the field.
            Err(_) => reads_one_at_a_time(fd, count)?,
        };
        Ok(Self { count, is_semaphore })
    }

    pub(crate) fn recreate(&self) -> io::Result<OwnedFd> {
        let flags = if self.is_semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() };
        let fd = rustix::event::eventfd(0, flags)?;
        rustix::io::write(&fd, &self.count.to_ne_bytes())?;
        Ok(fd)
    }
}

/// Raises the count to at least two, reads once, and puts the count back. Nobody else is running.
fn reads_one_at_a_time(fd: BorrowedFd, count: u64) -> io::Result<bool> {
    let add = |amount: u64| rustix::io::write(fd, &amount.to_ne_bytes());
    let take = || {
        let mut bytes = [0; 8];
        rustix::io::read(fd, &mut bytes).map(|_| u64::from_ne_bytes(bytes))
    };
    let mut now = count.max(2);
    add(now - count)?;
    let first = take()?;
    now -= first;
    while now > count {
        now -= take()?;
    }
    if now < count {
        add(count - now)?;
    }
    Ok(first == 1)
}

#[derive(Debug)]
pub(crate) struct SignalFd {
    mask: u64,
}

impl SignalFd {
    pub(crate) fn capture(fd: BorrowedFd) -> io::Result<Self> {
        Ok(Self { mask: field(&fdinfo(fd)?, "sigmask:", 16)? })
    }

    pub(crate) fn recreate(&self) -> io::Result<OwnedFd> {
        // SAFETY: the kernel reads the mask, and returns a new descriptor.
        unsafe {
            create(libc::SYS_signalfd4, [usize::MAX, &raw const self.mask as usize, size_of::<u64>(), 0])
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fd::AsFd;

    #[test]
    fn a_semaphore_is_recognised_without_the_kernels_help_and_keeps_its_count() {
        for (is_semaphore, count) in
            [true, false].into_iter().flat_map(|it| [0, 1, 7].map(|count| (it, count)))
        {
            let fd = EventFd { count, is_semaphore }.recreate().unwrap();
            assert_eq!(reads_one_at_a_time(fd.as_fd(), count).unwrap(), is_semaphore);
            assert_eq!(EventFd::capture(fd.as_fd()).unwrap().count, count);
        }
    }
}
