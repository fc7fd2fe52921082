//! The allocator of the preloaded library.
//!
//! A parked thread may be holding the lock of the program's `malloc`, and the thread that takes the cut
//! still has to allocate. This heap is only ever locked behind a shield, so it is free at every cut.

use crate::CriticalSection;
use dlmalloc::Dlmalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::sync::{Mutex, PoisonError};

pub struct Heap(Mutex<Dlmalloc>);

impl Heap {
    #[expect(clippy::new_without_default, reason = "a global allocator needs a constant")]
    pub const fn new() -> Self {
        Self(Mutex::new(Dlmalloc::new()))
    }

    /// Runs `work` while no other thread allocates, as `fork` needs if the child is to allocate.
    pub fn while_locked<T>(&self, work: impl FnOnce() -> T) -> T {
        self.with(|_| work())
    }

    fn with<T>(&self, work: impl FnOnce(&mut Dlmalloc) -> T) -> T {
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
