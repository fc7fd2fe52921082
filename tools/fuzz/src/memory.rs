//! The allocator of every test program that has a target: the system's, with an account for each thread.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    /// The bytes that are held now, and the most that were.
    static ACCOUNT: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

/// The most that `work` held at any time.
pub fn peak_bytes(work: impl FnOnce()) -> usize {
    ACCOUNT.set((0, 0));
    work();
    ACCOUNT.get().1
}

fn charge(layout: Layout) -> Layout {
    let (held, peak) = ACCOUNT.get();
    let held = held.saturating_add(layout.size());
    ACCOUNT.set((held, peak.max(held)));
    layout
}

struct Counting;

// SAFETY: every call is passed on unchanged, and the counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe { System.alloc(charge(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe { System.alloc_zeroed(charge(layout)) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        let (held, peak) = ACCOUNT.get();
        ACCOUNT.set((held.saturating_sub(layout.size()), peak));
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(memory, layout) }
    }
}
