//! Asks the kernel about single pages, without touching them.

use crate::kernel::{File, call};
use cutline_restorer::PAGE_BYTES;
use rustix::io::{self, Errno};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use zerocopy::IntoBytes;

/// A *stretch* is the aligned addresses that one huge page could cover.
pub(super) const STRETCH_BYTES: usize = 2 << 20;
pub(super) const STRETCH_PAGES: usize = STRETCH_BYTES / PAGE_BYTES;

pub(super) const IN_MEMORY: u64 = 1 << 63;
/// Either bit: in memory, or in swap.
pub(super) const TOUCHED: u64 = IN_MEMORY | 1 << 62;
/// It is still its file's, and not a private copy.
pub(super) const OF_A_FILE: u64 = 1 << 61;
/// No other process has it.
pub(super) const EXCLUSIVE: u64 = 1 << 56;

/// Nothing is there, and touching it is fatal. New C libraries put such a page under each thread's stack.
const GUARD: u64 = 1 << 58;

/// Whether the stretch at `start` is one huge page. Before Linux 6.7 the answer is always no.
pub(super) fn is_huge(pagemap: &File, start: usize) -> bool {
    const PAGEMAP_SCAN: usize = 0xc060_6610;
    const PAGE_IS_HUGE: usize = 1 << 6;
    let mut found = [0usize; 3];
    // A `pm_scan_arg` that asks for one `page_region` of that kind.
    let mut question = [
        96,
        0,
        start,
        start + PAGE_BYTES,
        0,
        &raw mut found as usize,
        1,
        0,
        0,
        PAGE_IS_HUGE,
        0,
        PAGE_IS_HUGE,
    ];
    let arguments = [pagemap.as_fd().as_raw_fd() as usize, PAGEMAP_SCAN, &raw mut question as usize];
    // SAFETY: the kernel writes only to those two.
    unsafe { call(libc::SYS_ioctl, arguments) == Ok(1) }
}

/// An entry for each of `pages`.
pub(super) fn look_up<'a>(
    pagemap: &File,
    pages: &Range<usize>,
    room: &'a mut [u64],
) -> io::Result<&'a [u64]> {
    let entries = &mut room[..pages.len() / PAGE_BYTES];
    let count = io::pread(pagemap, entries.as_mut_bytes(), (pages.start / PAGE_BYTES * 8) as u64)?;
    entries.iter_mut().filter(|entry| **entry & GUARD != 0).for_each(|entry| *entry = 0);
    if count < size_of_val(entries) { Err(Errno::IO) } else { Ok(entries) }
}
