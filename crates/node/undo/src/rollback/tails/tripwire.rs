//! Finds out whether a line has been lost between a rollback's last look at a log and the call that cuts it back.
//!
//! No lease keeps out a program that has the log open. But the kernel reports each write from this machine, so the reports can be
//! held against the lines that are accounted for.

use crate::RollbackError;
use crate::disk::{parent, read_or_zeros};
use crate::identity::{Status, magic_link};
use rustix::fd::{AsFd, OwnedFd};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::path::Path;

/// A colleague that has written more than this since is not held to a count.
const COUNTED_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct Tripwire<'a> {
    events: OwnedFd,
    watch: i32,
    path: &'a Path,
}

impl<'a> Tripwire<'a> {
    /// Comes just before the last look. None if the user has no watches left.
    pub(super) fn set(log: &File, path: &'a Path) -> Option<Self> {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        // The kernel merges a report with the last if they are alike. Those for the directory come between them.
        let _ = inotify::add_watch(&events, parent(path), WatchFlags::MODIFY);
        let watch = inotify::add_watch(&events, magic_link(log.as_fd()), WatchFlags::MODIFY).ok()?;
        Some(Self { events, watch, path })
    }

    /// Comes when the rollback has left the log with `size_bytes`. So many writes are `known`: its own, and those that its look has found.
    pub(crate) fn check(self, log: &File, size_bytes: u64, known: usize) -> io::Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        let writes = std::iter::from_fn(|| reader.next().ok().map(|it| it.wd()))
            .filter(|it| *it == self.watch)
            .count();
        let added_bytes = Status::of(log)?.size_bytes().saturating_sub(size_bytes);
        if writes <= known || added_bytes > COUNTED_BYTES_MAX {
            return Ok(());
        }
        let mut added = vec![0; added_bytes as usize];
        read_or_zeros(log, &mut added, size_bytes)?;
        match writes <= known + count_lines(&added) {
            true => Ok(()),
            false => Err(io::Error::other(RollbackError::LineLost(self.path.into()))),
        }
    }
}

pub(crate) fn count_lines(bytes: &[u8]) -> usize {
    bytes.split_inclusive(|it| *it == b'\n').count()
}
