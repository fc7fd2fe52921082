//! Gives our code a stack of its own when the program calls it on a small one: a signal handler's, or a thread's.
//!
//! A file operation takes several KiB, and a signal of ours that comes in the middle of it takes as much again. If that
//! does not fit, the kernel kills the process. The C library's threads for `aio_write` have little more than 16 KiB.

use crate::detour::syscall;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// With less than this left of a stack, another is used.
const ROOM_BYTES_MIN: usize = 64 << 10;
const SPARE_BYTES: usize = 1 << 20;

crate::per_thread!(unsafe fn small_part() -> &[AtomicUsize; 2] = "cutline_small_stack");
crate::per_thread!(unsafe fn thread_floor() -> &AtomicUsize = "cutline_stack_floor");

/// Comes before each of the program's handlers. Asking the kernel instead would cost every operation a call.
pub fn note_signal_stack(stack: &libc::stack_t) {
    small_part()[0].store(stack.ss_sp as usize, Relaxed);
    small_part()[1].store(stack.ss_size.min(ROOM_BYTES_MIN), Relaxed);
}

/// The end of the thread's stack, if its guard page was near at the thread's first call. Otherwise an address near none.
#[cold]
fn find_thread_floor(here: usize) -> usize {
    const PAGE_BYTES: usize = 4096;
    let mut pages = (0..=ROOM_BYTES_MIN / PAGE_BYTES).map(|it| (here / PAGE_BYTES - it) * PAGE_BYTES);
    let floor = pages.find(|page| !crate::pointers::is_readable(*page, 1)).unwrap_or(0) + PAGE_BYTES;
    thread_floor().store(floor, Relaxed);
    floor
}

/// Only behind a shield, so that no image holds the spare stack and no handler jumps away from it.
#[inline]
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    let (mut work, mut result) = (Some(work), None);
    let [start, len_bytes] = small_part().each_ref().map(|it| it.load(Relaxed));
    let here = &raw const result as usize;
    let floor = || match thread_floor().load(Relaxed) {
        0 => find_thread_floor(here),
        known => known,
    };
    let is_short = here.wrapping_sub(start) < len_bytes || here.wrapping_sub(floor()) < ROOM_BYTES_MIN;
    let mut run = || result = work.take().map(|work| work());
    // Not inlined, or its frame would be part of this one.
    let run: &mut dyn FnMut() = std::hint::black_box(&mut run);
    if !(is_short && runs_on_spare(run)) {
        run();
    }
    result.expect("it has run")
}

/// Runs `work` on a stack of its own. False if there is no memory for one.
#[cold]
pub fn runs_on_spare(work: &mut dyn FnMut()) -> bool {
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

#[cfg(test)]
mod tests {
    #[test]
    fn work_that_needs_more_than_a_small_threads_stack_gets_another() {
        let work = || super::with_room(|| std::hint::black_box(&mut [1_u8; 100 << 10])[7]);
        assert_eq!(std::thread::Builder::new().stack_size(16 << 10).spawn(work).unwrap().join().unwrap(), 1);
    }
}
