//! Refuses memory on explicit huge pages (hugetlbfs).
//!
//! When the program writes to such a page and the pool has none to copy it to, the kernel takes the page away from the
//! clone. Only `smaps` marks these regions, and reading it is too slow for every pause.

use super::maps::{self, Region};
use crate::{CaptureError, kernel};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Set when a clone has met such a region.
pub(super) static SUSPECTED: AtomicBool = AtomicBool::new(false);

pub(super) fn refuse_any(maps: &[u8], left_out: &[Range<usize>]) -> Result<(), CaptureError> {
    let status = kernel::read(c"/proc/thread-self/status").map_err(io::Error::from)?;
    let mut lines = status.split(|&byte| byte == b'\n');
    let has_pages = lines.any(|line| line.starts_with(b"HugetlbPages:") && !line.ends_with(b" 0 kB"));
    let is_named = || maps::regions(maps).any(|region| region.name.starts_with(b"/anon_hugepage"));
    if !(has_pages || SUSPECTED.swap(false, SeqCst) || is_named()) {
        return Ok(());
    }
    let smaps = kernel::read(c"/proc/thread-self/smaps").map_err(io::Error::from)?;
    find(&smaps, left_out).map_or(Ok(()), |Region { name, range, .. }| {
        Err(CaptureError::Unsupported(format!(
            "memory on explicit huge pages ({} at {:#x}, from MAP_HUGETLB, libhugetlbfs or glibc.malloc.hugetlb=2)",
            String::from_utf8_lossy(name),
            range.start
        )))
    })
}

pub(super) fn find<'a>(smaps: &'a [u8], left_out: &[Range<usize>]) -> Option<Region<'a>> {
    let is_saved = |region: &Region| maps::outside(region.range.clone(), left_out).next().is_some();
    maps::regions(smaps).find(|region| region.has_flag("ht") && is_saved(region))
}
