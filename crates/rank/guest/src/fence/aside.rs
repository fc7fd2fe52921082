//! Makes protecting a mapping quick, whatever its size.
//!
//! `mprotect` visits every page that is mapped, at up to 70 ms for each GB. So the page tables are first moved
//! aside, which takes one step for each 2 MiB, and are moved back as the fence comes down.

use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap_anonymous, mremap_fixed, munmap};
use std::ops::Range;

/// What one page table covers.
const TABLE_BYTES: usize = 2 << 20;

/// Returns where the second view begins. None before Linux 5.13.
pub(super) fn put(addresses: &Range<usize>) -> Option<usize> {
    let (len_bytes, flags) = (addresses.len(), MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: the room is fresh and ours. Both views are of the same shared pages, so no byte changes.
    unsafe {
        let room = mmap_anonymous(std::ptr::null_mut(), len_bytes + TABLE_BYTES, ProtFlags::empty(), flags);
        let room = room.ok()? as usize;
        let start = room + addresses.start.wrapping_sub(room) % TABLE_BYTES;
        let how = MremapFlags::MAYMOVE | MremapFlags::DONTUNMAP;
        let is_moved = mremap_fixed(addresses.start as _, len_bytes, len_bytes, how, start as _).is_ok();
        let used_end = if is_moved { start + len_bytes } else { start };
        for unused in [room..start, used_end..room + len_bytes + TABLE_BYTES] {
            let _ = munmap(unused.start as _, unused.len());
        }
        is_moved.then_some(start)
    }
}

/// Puts part of a second view in the place of the first, with the access that that had.
pub(super) fn bring_back(aside: usize, addresses: &Range<usize>) -> rustix::io::Result<()> {
    let len_bytes = addresses.len();
    // SAFETY: the same pages come to lie at `addresses`, in one step as far as other threads can tell.
    // Either way, the second view is of no more use.
    unsafe {
        let moved =
            mremap_fixed(aside as _, len_bytes, len_bytes, MremapFlags::MAYMOVE, addresses.start as _);
        moved.map(drop).inspect_err(|_| _ = munmap(aside as _, len_bytes))
    }
}
