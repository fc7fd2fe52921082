//! Memory whose contents the program has said it does not need for now.
//!
//! A cut may fall at any instruction, so scratch memory that was still in use would turn to zeros in the middle of
//! a sum, and only after a failure. It is therefore inaccessible for as long as it is left out: a program that
//! gets this wrong, or frees the memory first, crashes in its first run. It is also kept from the clone, so it
//! adds nothing to the pause and is not copied when it is next written.

use super::maps::{self, Region};
use crate::kernel::call;
use cutline_guest::CriticalSection;
use cutline_restorer::PAGE_BYTES;
use libc::{MADV_KEEPONFORK, MADV_WIPEONFORK, PROT_NONE, PROT_READ, PROT_WRITE, SYS_madvise, SYS_mprotect};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Whole pages, and no two overlap. Some may have been unmapped since, and their addresses used again.
static SCRATCH: Mutex<Vec<Range<usize>>> = Mutex::new(Vec::new());
static WAS_EVER_USED: AtomicBool = AtomicBool::new(false);

/// Leaves the pages that lie wholly within `bytes` out of every image, until they are [`keep`]t again. Only
/// private memory that is no file's can be left out; for any other this does nothing.
///
/// # Safety
/// The bytes are the caller's to read and write, and it does neither meanwhile.
pub unsafe fn leave_out(bytes: Range<usize>) {
    let pages = bytes.start.next_multiple_of(PAGE_BYTES)..page_start(bytes.end);
    if pages.is_empty() {
        return;
    }
    let _shield = CriticalSection::raise();
    let mut scratch = SCRATCH.lock().unwrap();
    WAS_EVER_USED.store(true, Relaxed);
    // SAFETY: the caller gives the pages up. The kernel takes this advice only for private, anonymous memory.
    unsafe {
        if change(SYS_madvise, &pages, MADV_WIPEONFORK) && change(SYS_mprotect, &pages, PROT_NONE) {
            remove(&mut scratch, &pages);
            scratch.push(pages);
        } else {
            change(SYS_madvise, &pages, MADV_KEEPONFORK);
        }
    }
}

/// Makes every one of `bytes` usable again. A page that was left out holds what it did, or zeros.
pub fn keep(bytes: Range<usize>) {
    let _shield = CriticalSection::raise();
    let mut scratch = SCRATCH.lock().unwrap();
    for pages in remove(&mut scratch, &(page_start(bytes.start)..bytes.end.next_multiple_of(PAGE_BYTES))) {
        // SAFETY: this undoes `leave_out`. If it fails, the first use of the pages says so.
        unsafe {
            change(SYS_madvise, &pages, MADV_KEEPONFORK);
            change(SYS_mprotect, &pages, PROT_READ | PROT_WRITE);
        }
    }
}

#[inline]
pub fn was_ever_used() -> bool {
    WAS_EVER_USED.load(Relaxed)
}

/// Whether any of `bytes` is left out now.
pub fn meets(bytes: Range<usize>) -> bool {
    let _shield = CriticalSection::raise();
    overlaps(&SCRATCH.lock().unwrap(), bytes).any(|part| !cutline_guest::pointers::is_readable(part.start, 1))
}

pub(crate) fn while_locked<T>(work: impl FnOnce() -> T) -> T {
    let _shield = CriticalSection::raise();
    let _scratch = SCRATCH.lock().unwrap();
    work()
}

/// What is to be left out of an image now. Pages that can be read are not the ones that we were given.
pub(super) fn among(maps: &[u8]) -> Vec<Range<usize>> {
    let scratch = SCRATCH.lock().unwrap();
    if scratch.is_empty() {
        return Vec::new();
    }
    let is_closed = |region: &Region| region.traits == 0 && !region.is_shared && region.file_offset.is_none();
    maps::regions(maps).filter(is_closed).flat_map(|region| overlaps(&scratch, region.range)).collect()
}

/// Returns the parts that were there.
fn remove(scratch: &mut Vec<Range<usize>>, pages: &Range<usize>) -> Vec<Range<usize>> {
    let removed = Vec::from_iter(overlaps(scratch, pages.clone()));
    *scratch = scratch.iter().flat_map(|range| maps::outside(range.clone(), &removed)).collect();
    removed
}

fn overlaps(ranges: &[Range<usize>], with: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let overlap = move |range: &Range<usize>| range.start.max(with.start)..range.end.min(with.end);
    ranges.iter().map(overlap).filter(|part| !part.is_empty())
}

fn page_start(address: usize) -> usize {
    address - address % PAGE_BYTES
}

/// Made without the C library, whose `madvise` would take the advice for the program's own.
unsafe fn change(system_call: libc::c_long, pages: &Range<usize>, how: i32) -> bool {
    // SAFETY: the caller vouches for the change.
    unsafe { call(system_call, [pages.start, pages.len(), how as usize]) }.is_ok()
}
