//! The allocator of the preloaded library.
//!
//! A parked thread may be holding the lock of the program's `malloc`, and the thread that takes the cut
//! still has to allocate. This heap is only ever locked behind a shield, so it is free at every cut.

use crate::CriticalSection;
use dlmalloc::{Allocator, Dlmalloc};
use rustix::mm::{Advice, madvise};
use std::alloc::{GlobalAlloc, Layout};
use std::sync::{Mutex, PoisonError};

/// Free stretches that are shorter than this keep their pages.
const STRETCH_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 4096;

pub struct Heap(Mutex<Dlmalloc<Supply>>);

impl Heap {
    #[expect(clippy::new_without_default, reason = "a global allocator needs a constant")]
    pub const fn new() -> Self {
        Self(Mutex::new(Dlmalloc::new_with_allocator(Supply { usual: Dlmalloc::new(), is_closed: false })))
    }

    /// Runs `work` while no other thread allocates, as `fork` needs if the child is to allocate.
    pub fn while_locked<T>(&self, work: impl FnOnce() -> T) -> T {
        self.with(|_| work())
    }

    /// Gives the kernel the pages of long free stretches. By itself dlmalloc does so only at the heap's end, so one
    /// late block would keep all the memory of a burst.
    pub fn give_back_free_pages(&self) {
        let borrow = |heap: &mut Dlmalloc<Supply>| {
            heap.allocator_mut().is_closed = true;
            // SAFETY: the alignment is a power of two.
            let stretch = unsafe { heap.malloc(STRETCH_BYTES, PAGE_BYTES) };
            heap.allocator_mut().is_closed = false;
            Some(stretch).filter(|it| !it.is_null())
        };
        for stretch in Vec::from_iter(std::iter::from_fn(|| self.with(borrow))) {
            // SAFETY: these whole pages have just been allocated, and hold nothing.
            unsafe {
                let _ = madvise(stretch.cast(), STRETCH_BYTES, Advice::LinuxDontNeed);
                self.with(|heap| heap.free(stretch, STRETCH_BYTES, PAGE_BYTES));
            }
        }
    }

    fn with<T>(&self, work: impl FnOnce(&mut Dlmalloc<Supply>) -> T) -> T {
        let _shield = CriticalSection::raise();
        work(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

// SAFETY: each method hands its caller's guarantees on to dlmalloc, which one thread uses at a time.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as for the trait.
        self.with(|heap| unsafe { heap.malloc(layout.size(), layout.align()) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as for the trait.
        self.with(|heap| unsafe { heap.calloc(layout.size(), layout.align()) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as for the trait.
        self.with(|heap| unsafe { heap.free(block, layout.size(), layout.align()) })
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as for the trait.
        self.with(|heap| unsafe { heap.realloc(block, layout.size(), layout.align(), size) })
    }
}

/// The kernel's memory, unless only what the heap has already is wanted.
struct Supply {
    /// Always empty. dlmalloc's own supply has no public name, and can be had only inside a heap.
    usual: Dlmalloc,
    is_closed: bool,
}

// SAFETY: it is dlmalloc's own supply, which may always say that there is no memory.
unsafe impl Allocator for Supply {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        if self.is_closed { (std::ptr::null_mut(), 0, 0) } else { self.usual.allocator().alloc(size) }
    }

    fn remap(&self, start: *mut u8, old_size: usize, size: usize, can_move: bool) -> *mut u8 {
        self.usual.allocator().remap(start, old_size, size, can_move)
    }

    fn free_part(&self, start: *mut u8, old_size: usize, size: usize) -> bool {
        self.usual.allocator().free_part(start, old_size, size)
    }

    fn free(&self, start: *mut u8, size: usize) -> bool {
        self.usual.allocator().free(start, size)
    }

    fn can_release_part(&self, flags: u32) -> bool {
        self.usual.allocator().can_release_part(flags)
    }

    fn allocates_zeros(&self) -> bool {
        self.usual.allocator().allocates_zeros()
    }

    fn page_size(&self) -> usize {
        PAGE_BYTES
    }
}
