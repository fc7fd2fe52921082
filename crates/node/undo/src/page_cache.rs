//! Keeps cutline's own reads of the job's files clear of the page cache of an NFS or FUSE client.
//!
//! While any of its processes has a file open for writing, an NFS client keeps the pages that it has cached, whatever other
//! clients have written since. And a write to part of a cached page sends all of that page. So a read through the cache
//! may get stale bytes, and may make the program's next write put them back. It also leaves pages behind, which go stale
//! where the program's own first read would have asked the server. So cutline reads past the cache, or drops what it has read.

use crate::identity::FileSystem;
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{Advice, OFlags};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;

/// Makes reads through `fd` go to the server, after this client's pending writes. Neither needs any alignment for that.
/// Returns the flags that it had, if it has changed them.
pub fn bypass(fd: impl AsFd) -> io::Result<Option<OFlags>> {
    if !FileSystem::keeps_stale_pages(fd.as_fd())? {
        return Ok(None);
    }
    let flags = rustix::fs::fcntl_getfl(&fd)?;
    match rustix::fs::fcntl_setfl(&fd, flags | OFlags::DIRECT) {
        Err(rustix::io::Errno::INVAL) => Ok(None),
        result => Ok(result.map(|()| Some(flags))?),
    }
}

/// A descriptor whose reads bypass the cache until this is dropped.
pub struct Uncached<F: AsFd> {
    fd: F,
    flags_before: Option<OFlags>,
}

impl<F: AsFd> Uncached<F> {
    pub fn new(fd: F) -> io::Result<Self> {
        Ok(Self { flags_before: bypass(&fd)?, fd })
    }
}

impl<F: AsFd> AsFd for Uncached<F> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

impl<F: AsFd> Drop for Uncached<F> {
    fn drop(&mut self) {
        // If this fails, later reads are only slower.
        let _ = self.flags_before.map(|flags| rustix::fs::fcntl_setfl(&self.fd, flags));
    }
}

/// Drops the clean pages that hold any of `range`, whoever has read them.
pub fn evict(fd: impl AsFd, range: Range<u64>) -> io::Result<()> {
    if !range.is_empty() && FileSystem::keeps_stale_pages(fd.as_fd())? {
        const PAGE_BYTES: u64 = 4096;
        let (start, end) = (range.start / PAGE_BYTES * PAGE_BYTES, range.end.next_multiple_of(PAGE_BYTES));
        rustix::fs::fadvise(fd, start, NonZeroU64::new(end - start), Advice::DontNeed)?;
    }
    Ok(())
}
