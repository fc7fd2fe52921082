//! Gives our code a stack of its own when a signal handler of the program's calls it on a small one.
//!
//! A file operation takes several KiB, and a signal of ours that comes in the middle of it takes as much again. If that
//! does not fit on a signal stack, the kernel kills the process.

use crate::detour::syscall;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// With less than this left of a signal stack, another is used.
const ROOM_BYTES_MIN: usize = 64 << 10;
const SPARE_BYTES: usize = 1 << 20;

crate::per_thread!(unsafe fn small_part() -> &[AtomicUsize; 2] = "cutline_small_stack");

/// Comes before each of the program's handlers. Asking the kernel instead would cost every operation a call.
pub fn note_signal_stack(stack: &libc::stack_t) {
    small_part()[0].store(stack.ss_sp as usize, Relaxed);
    small_part()[1].store(stack.ss_size.min(ROOM_BYTES_MIN), Relaxed);
}

/// Only behind a shield, so that no image holds the spare stack and no handler jumps away from it.
#[inline]
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    let (mut work, mut result) = (Some(work), None);
    let [start, len_bytes] = small_part().each_ref().map(|it| it.load(Relaxed));
    let is_short = (&raw const result as usize).wrapping_sub(start) < len_bytes;
    let mut run = || result = work.take().map(|work| work());
    // Not inlined, or its frame would be part of this one.
    let run: &mut dyn FnMut() = std::hint::black_box(&mut run);
    if !(is_short && runs_on_spare(run)) {
        run();
    }
    result.expect("it has run")
}

/// False if there is no memory for one.
#[cold]
fn runs_on_spare(work: &mut dyn FnMut()) -> bool {
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::STACK);
    // SAFETY: the mapping is fresh and ours, and its end is aligned. `enter` follows the C convention, which keeps `r12`.
    unsafe {
        let Ok(spare) = mmap_anonymous(std::ptr::null_mut(), SPARE_BYTES, access, flags) else {
            return false;
        };
        let mut call = Call { work, mask: set_mask(u64::MAX) };
        std::arch::asm!(
            "mov r12, rsp",
            "mov rsp, {top}",
            "call {enter}",
            "mov rsp, r12",
            top = in(reg) spare as usize + SPARE_BYTES,
            enter = sym enter,
            in("rdi") &raw mut call,
            out("r12") _,
            clobber_abi("C"),
        );
        set_mask(call.mask);
        let _ = munmap(spare, SPARE_BYTES);
    }
    true
}

struct Call<'a> {
    work: &'a mut dyn FnMut(),
    mask: u64,
}

/// Entered and left with all signals blocked. In between the signal stack is turned off, since the kernel now takes it
/// for unused, and would put the next signal over the frames of the handler.
extern "C" fn enter(call: &mut Call) {
    let off = libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };
    let mut before = off;
    // SAFETY: the kernel reads one `stack_t` and writes the other.
    unsafe { syscall(libc::SYS_sigaltstack, [&raw const off as usize, &raw mut before as usize]) };
    set_mask(call.mask);
    (call.work)();
    // It now also has the signals that wait for the shield to come down.
    call.mask = set_mask(u64::MAX);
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
