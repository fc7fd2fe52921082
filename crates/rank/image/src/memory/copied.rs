//! Memory that a clone would see go on changing. It is left out, and the image gets a copy instead.
//!
//! A small copy is made in the pause. A large one is made from behind a fence while the program runs, in
//! memory that the clone shares and waits for.

use super::maps::Region;
use super::pagemap::{STRETCH_BYTES, STRETCH_PAGES, TOUCHED, look_up};
use super::sources::Sources;
use super::stream::aligned_pieces;
use crate::kernel;
use cutline_guest::fence;
use cutline_restorer::{PAGE_BYTES, WINDOW_BYTES, traits};
use rustix::mm::{Advice, MapFlags, MprotectFlags, ProtFlags, madvise, mmap_anonymous, mprotect, munmap};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};

const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);
/// In the count of missing bytes: some could not be read, and the program has been let go on.
const SPOILT: usize = 1 << 63;

pub(super) struct Copied {
    copy: Arc<Copy>,
    access: MprotectFlags,
}

/// A mapping with room for the bytes of `original`, and after them a page that counts those still missing.
struct Copy {
    original: Range<usize>,
    is_shared: bool,
    start: usize,
}

impl Copied {
    /// What is copied at once comes off `budget_bytes`. `None` if some pages are gone with their file: a copy would
    /// hold zeros for them, so they are left to the clone.
    pub(super) fn take(
        region: &Region,
        part: Range<usize>,
        sources: &Sources,
        budget_bytes: &mut usize,
    ) -> io::Result<Option<Self>> {
        let (copy, access) = (
            Arc::new(Copy::new(part.clone(), region.is_shared)?),
            MprotectFlags::from_bits_retain(region.traits as u32),
        );
        // Memory that has been stretched beyond its size has no pages there, and those would pass for holes.
        if region.is_shared {
            rustix::io::pread(kernel::open(c"/proc/thread-self/mem")?, &mut [0], part.end as u64 - 1)?;
        }
        // A private mapping of a file changes with the file, which no fence would stop.
        if region.is_shared && region.traits & traits::READ != 0 && part.len() > *budget_bytes {
            copy.missing_bytes().store(part.len(), SeqCst);
            fence::raise(part, access, Arc::new(Filler(Arc::downgrade(&copy))))?;
        } else {
            *budget_bytes = budget_bytes.saturating_sub(part.len());
            let end = copy.fill(part.clone())?;
            if end < part.end && !sources.ends_before(region, end) {
                return region.why_unreadable(end).map(|_| None).ok_or(rustix::io::Errno::IO.into());
            }
        }
        Ok(Some(Self { copy, access }))
    }

    pub(super) fn range(&self) -> Range<usize> {
        self.copy.original.clone()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.copy.missing_bytes().load(SeqCst) == 0
    }

    pub(super) fn is_spoilt(&self) -> bool {
        self.copy.missing_bytes().load(SeqCst) & SPOILT != 0
    }

    /// The restorer has filled only the pages that are not blank. Each is let go once it has been moved.
    pub(super) fn put_back(&self) -> io::Result<()> {
        let sharing = if self.copy.is_shared { MapFlags::SHARED } else { MapFlags::PRIVATE };
        let (range, flags) = (self.range(), sharing | MapFlags::FIXED_NOREPLACE);
        let (pagemap, mut room) = (kernel::open(c"/proc/self/pagemap")?, [0; STRETCH_PAGES]);
        // SAFETY: the image left this range out, and the kernel refuses if anything else has taken it.
        unsafe {
            let map = |flags| mmap_anonymous(range.start as _, range.len(), READ_WRITE, flags);
            // The kernel may refuse to promise all of a mapping that is mostly holes.
            let start = map(flags).or_else(|_| map(flags | MapFlags::NORESERVE))?;
            for stretch in aligned_pieces(self.copy.start..self.copy.start + range.len(), STRETCH_BYTES) {
                let pages = stretch.clone().step_by(PAGE_BYTES).zip(look_up(&pagemap, &stretch, &mut room)?);
                for (page, _) in pages.filter(|(_, entry)| *entry & TOUCHED != 0) {
                    start
                        .cast::<u8>()
                        .add(page - self.copy.start)
                        .copy_from_nonoverlapping(page as _, PAGE_BYTES);
                }
                madvise(stretch.start as _, stretch.len(), Advice::LinuxDontNeed)?;
            }
            Ok(mprotect(start, range.len(), self.access)?)
        }
    }
}

impl Copy {
    fn new(original: Range<usize>, is_shared: bool) -> io::Result<Self> {
        let (len_bytes, flags) = (original.len() + PAGE_BYTES, MapFlags::SHARED | MapFlags::NORESERVE);
        // SAFETY: the kernel picks an unused address.
        let start = unsafe { mmap_anonymous(std::ptr::null_mut(), len_bytes, READ_WRITE, flags)? };
        Ok(Self { original, is_shared, start: start as usize })
    }

    fn missing_bytes(&self) -> &AtomicUsize {
        // SAFETY: the last page is mapped for as long as `self` lives, and holds nothing else.
        unsafe { AtomicUsize::from_ptr((self.start + self.original.len()) as _) }
    }

    /// Reads through the kernel, which minds neither protection nor pages beyond the end of a file.
    /// Returns how far it got.
    fn fill(&self, Range { mut start, end }: Range<usize>) -> io::Result<usize> {
        let memory = kernel::open(c"/proc/thread-self/mem")?;
        let into = (self.start + (start - self.original.start)) as *mut u8;
        // SAFETY: these bytes lie within the copy, and each is filled by one thread, once.
        let mut rest = unsafe { std::slice::from_raw_parts_mut(into, end - start) };
        if self.is_shared {
            let unread = aligned_pieces(start..end, WINDOW_BYTES).find(|it| {
                super::holes::read_around(&memory, it.clone(), &mut rest[it.start - start..]).is_err()
            });
            return Ok(unread.map_or(end, |it| it.start));
        }
        while let Ok(count @ 1..) = rustix::io::pread(&memory, &mut *rest, start as u64) {
            (rest, start) = (&mut rest[count..], start + count);
        }
        Ok(start)
    }
}

/// Has nothing more to do once the snapshot has been given up.
struct Filler(Weak<Copy>);

impl fence::Saver for Filler {
    fn save(&self, addresses: Range<usize>) -> bool {
        self.0.upgrade().is_none_or(|copy| {
            let count = |end| match end == addresses.end {
                true => copy.missing_bytes().fetch_sub(addresses.len(), SeqCst),
                false => copy.missing_bytes().fetch_or(SPOILT, SeqCst),
            };
            copy.fill(addresses.clone()).map(count).is_ok()
        })
    }

    fn is_only_copy(&self) -> bool {
        true
    }
}

impl Drop for Copy {
    fn drop(&mut self) {
        // SAFETY: nothing here refers to the mapping any more, and the clone has its own.
        let _ = unsafe { munmap(self.start as _, self.original.len() + PAGE_BYTES) };
    }
}
