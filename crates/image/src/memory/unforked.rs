//! Memory that the program keeps from its children, with `MADV_DONTFORK` or `MADV_WIPEONFORK`.
//!
//! The clone needs it all the same, so the advice is lifted for the moment of cloning. Finding it takes a
//! walk over every page, in the pause, so that is only done for programs known to give such advice.

use super::maps;
use crate::kernel;
use cutline_guest::detour::{self, DetourError, c_result, syscall};
use libc::{
    MADV_DOFORK, MADV_DONTFORK, MADV_DONTNEED, MADV_DONTNEED_LOCKED, MADV_KEEPONFORK, MADV_WIPEONFORK,
};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Set when the program gives the advice through the C library, or when a clone finds memory missing.
pub(super) static SUSPECTED: AtomicBool = AtomicBool::new(false);

pub(super) fn install() -> Result<(), DetourError> {
    unsafe extern "C" fn madvise(start: usize, length: usize, advice: i32) -> i32 {
        if matches!(advice, MADV_DONTFORK | MADV_WIPEONFORK) {
            SUSPECTED.store(true, SeqCst);
        }
        if matches!(advice, MADV_DONTNEED | MADV_DONTNEED_LOCKED) {
            super::backing::vet_dropping(start..start.saturating_add(length));
        }
        // SAFETY: the program's own call.
        c_result(unsafe { syscall(libc::SYS_madvise, [start, length, advice as usize]) }) as i32
    }
    // SAFETY: the same signature and contract; installing is single-threaded.
    unsafe { detour::install(c"madvise", madvise as *const ()) }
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
