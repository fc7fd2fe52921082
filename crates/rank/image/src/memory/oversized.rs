//! Regions that are larger than the machine's memory, as when arrays are sized for the largest grid and hardly touched.
//!
//! The kernel allows each array, joins them into one region, and then refuses to clone a region of that size. It has no
//! objection to the same pages in several regions, so for the moment of cloning it is given a reason to keep them apart.

use super::maps;
use cutline_guest::detour::syscall;
use libc::{MADV_NORMAL, MADV_RANDOM, MADV_SEQUENTIAL};
use std::ops::Range;

/// So that no huge page is split.
const ALIGNMENT_BYTES: usize = 2 << 20;

/// Lets the pieces be joined again when dropped, in the original and in a restored process alike.
pub(super) struct Pieces(Vec<Range<usize>>);

impl Pieces {
    pub(super) fn split(maps: &[u8]) -> Self {
        let machine = rustix::system::sysinfo();
        let memory_bytes = (machine.totalram + machine.totalswap) as usize * machine.mem_unit as usize;
        let step = (memory_bytes / 2).next_multiple_of(ALIGNMENT_BYTES);
        let mut pieces = Vec::new();
        for region in maps::regions(maps) {
            if region.is_writable() && !region.is_shared && region.range.len() > memory_bytes {
                let Range { start, end } = region.range;
                for index in start / step..end.div_ceil(step) {
                    let piece = (index * step).max(start)..(index * step + step).min(end);
                    advise(&piece, [MADV_RANDOM, MADV_SEQUENTIAL][index % 2]);
                    pieces.push(piece);
                }
            }
        }
        Self(pieces)
    }

    /// The clone does this too, or its image would keep the advice, and the pieces would be restored as several regions.
    pub(super) fn join(&self) {
        self.0.iter().for_each(|piece| advise(piece, MADV_NORMAL));
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }
}

impl Drop for Pieces {
    fn drop(&mut self) {
        self.join();
    }
}

/// If this fails, so does the cloning.
fn advise(range: &Range<usize>, advice: i32) {
    // SAFETY: this advice only steers reading ahead.
    unsafe { syscall(libc::SYS_madvise, [range.start, range.len(), advice as usize]) };
}
