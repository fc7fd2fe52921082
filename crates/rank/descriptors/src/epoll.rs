//! `epoll`: the descriptors that it watches, and whether their edge-triggered events have been delivered.

use crate::error::{CaptureError, Unsupported};
use crate::kernel::{borrow, call, fdinfo, field, poll_now};
use libc::{EPOLL_CTL_ADD, EPOLL_CTL_DEL, EPOLLET, EPOLLHUP};
use rustix::event::PollFlags;
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use std::collections::BTreeSet;
use std::io;

#[derive(Debug, Default)]
pub(crate) struct Epoll(Vec<Watch>);

#[derive(Debug)]
struct Watch {
    number: RawFd,
    events: u32,
    data: u64,
    /// It is edge-triggered and its descriptor is ready, but the program has already been told so.
    was_delivered: bool,
}

impl Epoll {
    /// `is_as_ready_after_restore` tells which descriptors come back exactly as ready as they are now.
    pub(crate) fn capture(
        fd: BorrowedFd,
        is_as_ready_after_restore: impl Fn(RawFd) -> bool,
    ) -> Result<Self, CaptureError> {
        let refuse = |resource, cure| Err(Unsupported::descriptor(fd, resource, cure).into());
        let has_events = poll_now(fd, PollFlags::IN)?.contains(PollFlags::IN);
        let (mut watches, mut numbers, mut ready) = (Vec::new(), BTreeSet::new(), Vec::new());
        for line in fdinfo(fd)?.lines().filter(|line| line.starts_with("tfd:")) {
            let (number, events) = (field(line, "tfd:", 10)? as RawFd, field(line, "events:", 16)? as u32);
            let watch = Watch { number, events, data: field(line, "data:", 16)?, was_delivered: false };
            if !numbers.insert(number) || !watch.is_of_its_number(fd)? {
                let resource = "an epoll that watches a descriptor which has been closed or replaced";
                return refuse(resource, "remove a descriptor from the epoll before closing it");
            }
            // The kernel adds this event to every new watch, and takes it only from one that has fired its one shot.
            if events & EPOLLHUP as u32 == 0 {
                return refuse("an epoll with a one-shot watch that has fired", "rearm or remove the watch");
            }
            if !poll_now(borrow(number), PollFlags::from_bits_truncate(events as u16))?.is_empty() {
                ready.push(watches.len());
            }
            watches.push(watch);
        }
        // The kernel shows only whether any event waits, and not which.
        for &index in &ready {
            let watch = &mut watches[index];
            if watch.events & EPOLLET as u32 == 0 || (has_events && ready.len() == 1) {
                continue;
            }
            if has_events || !is_as_ready_after_restore(watch.number) {
                let resource = "an edge-triggered epoll whose events might be repeated";
                return refuse(resource, "watch without EPOLLET");
            }
            watch.was_delivered = true;
        }
        Ok(Self(watches))
    }

    /// Call it once every descriptor has its old number. `fd` is a new epoll.
    pub(crate) fn watch_again(&self, fd: BorrowedFd) -> io::Result<()> {
        let (delivered, others): (Vec<_>, Vec<_>) = self.0.iter().partition(|watch| watch.was_delivered);
        for watch in delivered {
            // Adding a ready descriptor makes an event, which is taken here so that the program does not get it.
            watch.control(fd, EPOLL_CTL_ADD)?;
            let mut event = libc::epoll_event { events: 0, u64: 0 };
            // SAFETY: the kernel writes at most one event.
            unsafe { call(libc::SYS_epoll_wait, [fd.as_raw_fd() as usize, &raw mut event as usize, 1, 0]) }?;
        }
        others.into_iter().try_for_each(|watch| match watch.control(fd, EPOLL_CTL_ADD) {
            // Another process that shares the epoll has been quicker.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result,
        })
    }
}

impl Watch {
    /// A watch lasts as long as any duplicate of its descriptor, so its number may mean something else by now.
    /// Adding that number again fails with `EEXIST` only if it does not.
    fn is_of_its_number(&self, epoll: BorrowedFd) -> io::Result<bool> {
        match self.control(epoll, EPOLL_CTL_ADD) {
            Ok(()) => self.control(epoll, EPOLL_CTL_DEL).map(|()| false),
            Err(error) => Ok(error.kind() == io::ErrorKind::AlreadyExists),
        }
    }

    fn control(&self, epoll: BorrowedFd, operation: i32) -> io::Result<()> {
        let event = libc::epoll_event { events: self.events, u64: self.data };
        let arguments =
            [epoll.as_raw_fd() as usize, operation as usize, self.number as usize, &raw const event as usize];
        // SAFETY: the kernel only reads the event.
        unsafe { call(libc::SYS_epoll_ctl, arguments) }.map(drop)
    }
}
