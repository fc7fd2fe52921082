//! Memory that the program keeps from its children, with `MADV_DONTFORK` or `MADV_WIPEONFORK`.
//!
//! The clone needs it all the same, so the advice is lifted for the moment of cloning. Finding it takes a
//! walk over every page, in the pause, so that is only done for programs known to give such advice.

use super::maps;
use crate::kernel;
use cutline_guest::CriticalSection;
use cutline_guest::detour::{Arguments, syscall};
use libc::{
    MADV_DOFORK, MADV_DONTFORK, MADV_DONTNEED, MADV_DONTNEED_LOCKED, MADV_KEEPONFORK, MADV_WIPEONFORK,
};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Set when the program gives the advice, or when a clone finds memory missing.
pub(super) static SUSPECTED: AtomicBool = AtomicBool::new(false);

/// The program's `madvise`.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn madvise(number: libc::c_long, arguments: Arguments) -> isize {
    let [start, length, advice, ..] = arguments;
    match advice as i32 {
        MADV_DONTFORK | MADV_WIPEONFORK => SUSPECTED.store(true, SeqCst),
        libc::MADV_NOHUGEPAGE => super::dense::IS_UNWANTED.store(true, SeqCst),
        MADV_DONTNEED | MADV_DONTNEED_LOCKED => {
            // No restore may come between the look at the pages and the call.
            let _shield = CriticalSection::raise();
            let bytes = start..start.saturating_add(length);
            super::backing::vet_dropping(bytes.clone());
            // SAFETY: the caller's promise, for a part of its range.
            let advise = |part: Range<usize>| unsafe { syscall(number, [part.start, part.len(), advice]) };
            return super::programs::drop_pages(bytes, advise);
        }
        _ => {}
    }
    // SAFETY: the caller's promise.
    unsafe { syscall(number, arguments) }
}

/// Gives the advice again when dropped, in the original and in a restored process alike.
pub(super) struct Unforked(Vec<(Range<usize>, i32)>);

impl Unforked {
    pub(super) fn lift() -> std::io::Result<Self> {
        let mut lifted = Self(Vec::new());
        if !SUSPECTED.load(SeqCst) {
            return Ok(lifted);
        }
        for region in maps::regions(&kernel::read(c"/proc/thread-self/smaps")?) {
            for (flag, advice, opposite) in
                [("dc", MADV_DONTFORK, MADV_DOFORK), ("wf", MADV_WIPEONFORK, MADV_KEEPONFORK)]
            {
                if region.has_flag(flag) {
                    advise(&region.range, opposite);
                    lifted.0.push((region.range.clone(), advice));
                }
            }
        }
        Ok(lifted)
    }
}

impl Drop for Unforked {
    fn drop(&mut self) {
        self.0.iter().for_each(|(range, advice)| advise(range, *advice));
    }
}

/// If lifting fails, the clone notices.
fn advise(range: &Range<usize>, advice: i32) {
    // SAFETY: this advice changes nothing in the process that gives it.
    unsafe { syscall(libc::SYS_madvise, [range.start, range.len(), advice as usize]) };
}
