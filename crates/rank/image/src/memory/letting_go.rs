//! What the clone does before the program goes on: it lets go of all that the program could miss.
//!
//! A copy of a descriptor would keep a pipe from ending, and a lock from being dropped. So would a copy of a mapping,
//! since a `flock` lasts as long as any mapping that was made through its descriptor.

use super::pagemap::{OF_A_FILE, STRETCH_BYTES, STRETCH_PAGES, TOUCHED, look_up};
use crate::kernel::{self, call};
use cutline_guest::PrivateView;
use cutline_restorer::PAGE_BYTES;
use rustix::fd::{BorrowedFd, RawFd};
use rustix::io::{self, Errno};
use rustix::mm::{
    MapFlags, MprotectFlags, MremapFlags, ProtFlags, mmap, mmap_anonymous, mprotect, mremap_fixed,
};
use rustix::process::{Resource, getrlimit};
use std::ops::Range;

/// Closes all descriptors but `kept`, which are in rising order.
pub(super) fn close_all_but(kept: &[RawFd]) {
    let starts = [0].into_iter().chain(kept.iter().map(|fd| *fd as u32 + 1));
    let ends = kept.iter().map(|fd| *fd as u32).chain([u32::MAX]);
    for fds in starts.zip(ends).map(|(start, end)| start..end).filter(|fds| !fds.is_empty()) {
        // SAFETY: the clone never returns to the code that owns these descriptors.
        unsafe {
            if call(libc::SYS_close_range, [fds.start as usize, fds.end as usize - 1]).is_err() {
                let limit = getrlimit(Resource::Nofile).current.unwrap_or(1 << 20);
                // Most of these are not open.
                fds.take_while(|&fd| u64::from(fd) < limit)
                    .for_each(|fd| _ = call(libc::SYS_close, [fd as usize]));
            }
        }
    }
}

/// For shared mappings, which the image leaves out.
pub(super) fn blank_out(ranges: &[Range<usize>]) -> io::Result<()> {
    let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
    // SAFETY: the clone reads nothing there.
    let blank =
        |it: &Range<usize>| unsafe { mmap_anonymous(it.start as _, it.len(), ProtFlags::empty(), flags) };
    ranges.iter().try_for_each(|range| blank(range).map(drop))
}

/// Maps the same bytes again through our own descriptor, which has no lock.
pub(super) fn map_anew(view: &PrivateView) -> io::Result<()> {
    let (pagemap, memory) = (kernel::open(c"/proc/self/pagemap")?, kernel::open(c"/proc/self/mem")?);
    let (Range { start, end }, length) = (view.addresses.clone(), view.addresses.len());
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: the clone has kept the reader. The new mapping is fresh, and gets the old one's bytes before its place.
    unsafe {
        let reader = BorrowedFd::borrow_raw(view.reader);
        let fresh = mmap(std::ptr::null_mut(), length, access, flags, reader, view.offset)?;
        let mut room = [0; STRETCH_PAGES];
        for first in (start..end).step_by(STRETCH_BYTES) {
            let entries = look_up(&pagemap, &(first..end.min(first + STRETCH_BYTES)), &mut room)?;
            let pages = (first..).step_by(PAGE_BYTES).zip(entries);
            for (page, _) in pages.filter(|(_, entry)| *entry & TOUCHED != 0 && *entry & OF_A_FILE == 0) {
                let into = std::slice::from_raw_parts_mut(fresh.cast::<u8>().add(page - start), PAGE_BYTES);
                (io::pread(&memory, into, page as u64)? == PAGE_BYTES).then_some(()).ok_or(Errno::IO)?;
            }
        }
        mprotect(fresh, length, MprotectFlags::from_bits_retain(view.access.bits()))?;
        mremap_fixed(fresh, length, length, MremapFlags::MAYMOVE, start as _).map(drop)
    }
}
