//! Runs our code on a stack of its own.
//!
//! A file operation takes many KiB. The program's stack may be a coroutine's, whose end cannot be known and has no
//! guard page. Each thread keeps one of these stacks for good: see [`crate::signal_stack`].

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};
use std::alloc::{Layout, handle_alloc_error};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

pub(crate) const STACK_BYTES: usize = 1 << 20;
const GUARD_BYTES: usize = 16 << 10;

/// The starts of the stacks that no thread is on, or zeros. They are ordinary memory, and so outlast a restore.
static FREE: [AtomicUsize; 64] = [const { AtomicUsize::new(0) }; _];

// The start of the one that this thread has taken for `with_room`, or 0.
crate::per_thread!(unsafe fn taken() -> &AtomicUsize = "cutline_stacks");

/// Call it behind a shield if it is called often, since a handler that jumps away leaves the stack behind.
#[inline]
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    let (mut work, mut result) = (Some(work), None);
    run_on_own(&mut || result = work.take().map(|work| work()));
    result.expect("it has run")
}

/// Likewise for work that is done too often to change stacks each time. It stays on a thread's ordinary stack.
#[inline]
pub fn with_room_if_needed<T>(work: impl FnOnce() -> T) -> T {
    if crate::signal_stack::may_lack_room() {
        std::hint::cold_path();
        return with_room(work);
    }
    work()
}

/// Not inlined, or the frame of `work` could become part of the caller's.
#[inline(never)]
fn run_on_own(mut work: &mut dyn FnMut()) {
    let (here, outer) = (&raw const work as usize, taken().load(Relaxed));
    // The next signal would overwrite the frames of a thread that had left its signal stack.
    if holds(outer, here) || crate::signal_stack::is_own(here) {
        return std::hint::black_box(work)();
    }
    let start = take();
    taken().store(start, Relaxed);
    // SAFETY: no other thread has this stack, and its end is aligned.
    unsafe { switch(&mut work, start + STACK_BYTES) };
    taken().store(outer, Relaxed);
    give_back(start);
}

/// Whether a stack pointer is on the stack that begins at `start`, which may be 0 for none.
pub(crate) fn holds(start: usize, pointer: usize) -> bool {
    start != 0 && pointer.wrapping_sub(start) <= STACK_BYTES
}

pub(crate) fn take() -> usize {
    let take_from = |slot: &AtomicUsize| (slot.load(Relaxed) != 0).then(|| slot.swap(0, Acquire));
    FREE.iter().filter_map(take_from).find(|start| *start != 0).unwrap_or_else(map)
}

/// Without memory it ends the process, as any other allocation of ours does.
#[cold]
fn map() -> usize {
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::STACK);
    // SAFETY: the mapping is fresh, and the guard lies within it.
    let mapped = unsafe {
        mmap_anonymous(std::ptr::null_mut(), STACK_BYTES, access, flags)
            .and_then(|start| mprotect(start, GUARD_BYTES, MprotectFlags::empty()).map(|()| start as usize))
    };
    mapped.unwrap_or_else(|_| handle_alloc_error(Layout::new::<[u8; STACK_BYTES]>()))
}

pub(crate) fn give_back(start: usize) {
    if !FREE.iter().any(|slot| slot.compare_exchange(0, start, Release, Relaxed).is_ok()) {
        // SAFETY: it is ours, and nobody is on it.
        let _ = unsafe { munmap(start as _, STACK_BYTES) };
    }
}

/// The directives let `cutline stack` and debuggers find the program's frames.
#[unsafe(naked)]
unsafe extern "C" fn switch(work: &mut &mut dyn FnMut(), top: usize) {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rbp",
        ".cfi_def_cfa_offset 16",
        ".cfi_offset rbp, -16",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "mov rsp, rsi",
        "call {enter}",
        "leave",
        ".cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
        enter = sym enter,
    )
}

extern "C" fn enter(work: &mut &mut dyn FnMut()) {
    work();
}
