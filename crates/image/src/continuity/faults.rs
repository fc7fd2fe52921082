//! Lets a store that has run into a [fence](cutline_guest::fence) go on, unseen by the program.
//!
//! From its first fence on, a process always has our handler for `SIGSEGV`, and never blocks that signal:
//! the kernel kills a thread that faults with it blocked.

use super::handlers::bit;
use crate::kernel;
use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::{Shield, fence};
use libc::{SIGSEGV, siginfo_t, ucontext_t};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};
use std::arch::naked_asm;

const SEGV_ACCERR: i32 = 2;
/// In the processor's error code.
const WAS_WRITING: i64 = 2;
const STACK_BYTES: usize = 256 << 10;

/// The signals that must not be blocked.
pub(super) fn kept_open() -> u64 {
    if fence::is_in_use() { bit(SIGSEGV) } else { 0 }
}

/// True if the handler should return at once, so that the store is made again.
pub(super) fn is_ours(signal: i32, info: &siginfo_t, context: &ucontext_t) -> bool {
    extern "C" fn admit(address: usize) -> bool {
        fence::admit(&[address])
    }
    let was_writing = context.uc_mcontext.gregs[libc::REG_ERR as usize] & WAS_WRITING != 0;
    if signal != SIGSEGV || info.si_code != SEGV_ACCERR || !was_writing || !fence::is_in_use() {
        return false;
    }
    // The program may have given its handler a tiny stack, so we bring our own. No other handler may run
    // meanwhile: the kernel would take the tiny one for unused.
    let mask = kernel::change_signal_mask(libc::SIG_BLOCK, u64::MAX);
    let (_shield, access) = (Shield::raise(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the stack is fresh and used for this call alone, a fault has an address, and `errno` is ours.
    let is_ours = unsafe {
        let errno = libc::__errno_location().read();
        let stack = mmap_anonymous(std::ptr::null_mut(), STACK_BYTES, access, MapFlags::PRIVATE);
        // Without memory, the store and its fault come again.
        let is_ours = stack.map_or(true, |stack| {
            let is_ours = call_on(info.si_addr() as usize, admit, stack as usize + STACK_BYTES);
            let _ = munmap(stack, STACK_BYTES);
            is_ours
        });
        libc::__errno_location().write(errno);
        is_ours
    };
    kernel::change_signal_mask(libc::SIG_SETMASK, mask);
    is_ours
}

#[unsafe(naked)]
unsafe extern "C" fn call_on(argument: usize, work: extern "C" fn(usize) -> bool, stack_top: usize) -> bool {
    naked_asm!("push rbp; mov rbp, rsp; mov rsp, rdx", "call rsi", "leave; ret")
}

/// `rt_sigprocmask`, which never blocks the signals that report a fence or a trapped call.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn change_mask(number: libc::c_long, [how, new, old, set_bytes, ..]: Arguments) -> isize {
    let kept = if how as i32 == libc::SIG_UNBLOCK { 0 } else { kernel::NEVER_BLOCKED };
    // SAFETY: each is null or valid, and the first is read before the second is written.
    let result = unsafe {
        let new = (new != 0).then(|| (new as *const u64).read_unaligned() & !kept);
        syscall(number, [how, new.as_ref().map_or(0, |new| &raw const *new as usize), old, set_bytes])
    };
    // Afterwards, because the first fence may have gone up just before the call.
    if kept_open() != 0 {
        kernel::change_signal_mask(libc::SIG_UNBLOCK, kept_open());
    }
    result
}
