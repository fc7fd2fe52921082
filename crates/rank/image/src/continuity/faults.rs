//! Lets a store that has run into a [fence](cutline_guest::fence) go on, unseen by the program.
//!
//! From its first fence on, a process always has our handler for `SIGSEGV`, and never blocks that signal:
//! the kernel kills a thread that faults with it blocked.

use super::handlers::bit;
use crate::kernel;
use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::{CriticalSection, fence, stack};
use libc::{SIGSEGV, siginfo_t, ucontext_t};
use std::sync::OnceLock;

const SEGV_ACCERR: i32 = 2;
/// In the processor's error code.
const WAS_WRITING: i64 = 2;
const WAS_FETCHING: i64 = 16;

static ON_FETCH: OnceLock<fn(&mut ucontext_t) -> bool> = OnceLock::new();

/// From now on `handler` sees each jump to memory that is not executable. If it returns true, the program does not.
pub fn catch_fetches(handler: fn(&mut ucontext_t) -> bool) -> rustix::io::Result<()> {
    ON_FETCH.get_or_init(|| handler);
    super::handlers::expect_faults()
}

/// The signals that must not be blocked.
pub(super) fn kept_open() -> u64 {
    if fence::is_in_use() || ON_FETCH.get().is_some() { bit(SIGSEGV) } else { 0 }
}

/// True if the handler should return at once, so that the store is made again.
pub(super) fn is_ours(signal: i32, info: &siginfo_t, context: &mut ucontext_t) -> bool {
    if is_caught_fetch(signal, info, context) {
        return true;
    }
    let was_writing = context.uc_mcontext.gregs[libc::REG_ERR as usize] & WAS_WRITING != 0;
    if signal != SIGSEGV || info.si_code != SEGV_ACCERR || !was_writing || !fence::is_in_use() {
        return false;
    }
    // SAFETY: a fault has an address.
    let address = unsafe { info.si_addr() } as usize;
    undisturbed(|| fence::admit(&[address]))
}

pub(super) fn is_caught_fetch(signal: i32, info: &siginfo_t, context: &mut ucontext_t) -> bool {
    let was_fetching = context.uc_mcontext.gregs[libc::REG_ERR as usize] & WAS_FETCHING != 0;
    (signal, info.si_code) == (SIGSEGV, SEGV_ACCERR)
        && was_fetching
        && ON_FETCH.get().is_some_and(|it| it(context))
}

/// After a cut, which may have put a fence before the results of the system call that this thread goes on with.
pub(crate) fn make_way_for_interrupted_call() {
    if fence::is_call_in_progress() {
        undisturbed(fence::make_way);
    }
}

/// Keeps other handlers away meanwhile, and leaves `errno` as it was.
fn undisturbed<T>(work: impl FnOnce() -> T) -> T {
    let mask = kernel::change_signal_mask(libc::SIG_BLOCK, u64::MAX);
    let _shield = CriticalSection::raise();
    // SAFETY: each thread has its own `errno`.
    let errno = unsafe { libc::__errno_location().read() };
    let answer = stack::with_room(work);
    // SAFETY: as above.
    unsafe { libc::__errno_location().write(errno) };
    kernel::change_signal_mask(libc::SIG_SETMASK, mask);
    answer
}

/// `rt_sigprocmask`, which never blocks the signals that report a fence or a trapped call.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn change_mask(number: libc::c_long, [how, new, old, set_bytes, ..]: Arguments) -> isize {
    let kept = if how as i32 == libc::SIG_UNBLOCK { 0 } else { kernel::NEVER_BLOCKED };
    // Not the program's own, where a fence would fail the call after the mask had changed.
    let mut before = 0u64;
    // SAFETY: `new` is null or valid.
    let result = unsafe {
        let new = (new != 0).then(|| (new as *const u64).read_unaligned() & !kept);
        let new = new.as_ref().map_or(0, |new| &raw const *new as usize);
        syscall(number, [how, new, &raw mut before as usize, set_bytes])
    };
    // Afterwards, because the first fence may have gone up just before the call.
    if kept_open() != 0 {
        kernel::change_signal_mask(libc::SIG_UNBLOCK, kept_open());
    }
    if result == 0 && old != 0 {
        if !cutline_guest::pointers::is_writable(old, size_of_val(&before)) {
            return -libc::EFAULT as isize;
        }
        // SAFETY: the program has asked for the old mask there.
        unsafe { (old as *mut u64).write_unaligned(before) };
    }
    result
}
