//! Runs our code on a stack of its own.
//!
//! A file operation takes many KiB, and a signal of ours that comes in the middle of it takes more. The program's stack
//! may be a coroutine's, whose end cannot be known and has no guard page.

use crate::detour::syscall;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};
use std::alloc::{Layout, handle_alloc_error};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

const STACK_BYTES: usize = 1 << 20;
const GUARD_BYTES: usize = 16 << 10;

/// The starts of the stacks that no thread is on, or zeros. They are ordinary memory, and so outlast a restore.
static FREE: [AtomicUsize; 64] = [const { AtomicUsize::new(0) }; _];

struct Stacks {
    /// The start of the one that this thread has taken, or 0.
    own: AtomicUsize,
    signal_start: AtomicUsize,
    signal_bytes: AtomicUsize,
}

crate::per_thread!(unsafe fn this_thread() -> &Stacks = "cutline_stacks");

/// Comes before any handler goes on to a file call. Asking the kernel instead would cost every operation a call.
pub fn note_signal_stack(stack: &libc::stack_t) {
    // One that is turned off may be so only for a moment, with a handler's frames still on it.
    if stack.ss_size != 0 {
        this_thread().signal_start.store(stack.ss_sp as usize, Relaxed);
        this_thread().signal_bytes.store(stack.ss_size, Relaxed);
    }
}

/// Only behind a shield, so that no thread is parked on our stack and no handler jumps away from it.
#[inline]
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    let (mut work, mut result) = (Some(work), None);
    run_on_own(&mut || result = work.take().map(|work| work()), false);
    result.expect("it has run")
}

/// Likewise for a handler of ours, which may be on the signal stack. This thread may take its process's image meanwhile.
pub fn with_room_in_handler(work: &mut dyn FnMut()) {
    run_on_own(work, true)
}

/// Not inlined, or the frame of `work` could become part of the caller's.
#[inline(never)]
fn run_on_own(work: &mut dyn FnMut(), is_in_handler: bool) {
    let thread = this_thread();
    let (here, outer) = (&raw const thread as usize, thread.own.load(Relaxed));
    if outer != 0 && here.wrapping_sub(outer) < STACK_BYTES {
        return std::hint::black_box(work)();
    }
    let is_in_handler = is_in_handler
        || here.wrapping_sub(thread.signal_start.load(Relaxed)) < thread.signal_bytes.load(Relaxed);
    let start = take();
    thread.own.store(start, Relaxed);
    let mut call = Call { work, mask: is_in_handler.then(|| set_mask(u64::MAX)) };
    // SAFETY: no other thread has this stack, and its end is aligned.
    unsafe { switch(&mut call, start + STACK_BYTES) };
    call.mask.map(set_mask);
    thread.own.store(outer, Relaxed);
    give_back(start);
}

fn take() -> usize {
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

fn give_back(start: usize) {
    if !FREE.iter().any(|slot| slot.compare_exchange(0, start, Release, Relaxed).is_ok()) {
        // SAFETY: it is ours, and nobody is on it.
        let _ = unsafe { munmap(start as _, STACK_BYTES) };
    }
}

struct Call<'a> {
    work: &'a mut dyn FnMut(),
    /// For a caller on the signal stack. All signals are then blocked while the stacks are changed.
    mask: Option<u64>,
}

/// The directives let `cutline stack` and debuggers find the program's frames.
#[unsafe(naked)]
unsafe extern "C" fn switch(call: &mut Call, top: usize) {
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

/// The signal stack is turned off meanwhile, since the kernel now takes it for unused, and would put the next signal
/// over the frames of the handler.
extern "C" fn enter(call: &mut Call) {
    let Some(mask) = call.mask else { return (call.work)() };
    let off = libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };
    let mut before = off;
    // SAFETY: the kernel reads one `stack_t` and writes the other.
    unsafe { syscall(libc::SYS_sigaltstack, [&raw const off as usize, &raw mut before as usize]) };
    set_mask(mask);
    (call.work)();
    // It now also has the signals that wait for the shield to come down.
    call.mask = Some(set_mask(u64::MAX));
    // SAFETY: the kernel only reads it.
    unsafe { syscall(libc::SYS_sigaltstack, [&raw const before as usize, 0]) };
}

/// Returns the one before.
fn set_mask(mask: u64) -> u64 {
    let mut before = 0_u64;
    let arguments =
        [libc::SIG_SETMASK as usize, &raw const mask as usize, &raw mut before as usize, size_of::<u64>()];
    // SAFETY: the kernel reads one mask and writes the other.
    unsafe { syscall(libc::SYS_rt_sigprocmask, arguments) };
    before
}
