//! Turns on the kernel's Syscall User Dispatch, which sends `SIGSYS` for every system call made outside our own code.
//!
//! The setting belongs to one thread, and no new thread, child, program or restored process inherits it. There is no
//! selector byte, so nothing in the program's memory can turn it off.

use crate::hooks::hooks;
use crate::object::Object;
use cutline_guest::CriticalSection;
use cutline_guest::detour::syscall;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

pub(crate) const PR_SET_SYSCALL_USER_DISPATCH: usize = 59;
// It spares a debugger every `SIGSYS`, and lets a job move to an older kernel; the gain was not measured. Off
// because code that makes its own system calls is then refused, and so is generated code. See
// journal/bugs/bug-113-raw-calls-on-old-kernels.md.
/// Set to anything, this makes cutline work as on a kernel before 5.11. It is for tests, and for debuggers.
const PRETEND_OLD_KERNEL: &str = "CUTLINE_NO_SYSCALL_DISPATCH";

/// The start and the length of our own code, and the mode for `prctl`. All stay zero if the kernel is not to be asked.
pub(crate) static OWN_CODE: [AtomicUsize; 3] = [const { AtomicUsize::new(0) }; 3];

/// Whether this kernel can trap system calls. Asking turns that off for the calling thread, so a rank asks only at its start.
pub fn is_available() -> bool {
    // SAFETY: the call touches no memory.
    std::env::var_os(PRETEND_OLD_KERNEL).is_none()
        && unsafe { syscall(libc::SYS_prctl, [PR_SET_SYSCALL_USER_DISPATCH]) } == 0
}

/// False if this kernel cannot trap system calls.
pub(crate) fn prepare() -> bool {
    let is_available = is_available();
    if is_available {
        let code = Object::around(prepare as *const () as usize).expect("our own code is loaded").code;
        OWN_CODE[0].store(code.start, SeqCst);
        OWN_CODE[1].store(code.len(), SeqCst);
        OWN_CODE[2].store(1, SeqCst);
    }
    is_available
}

/// A process that relies on the trap has not had its code checked, so it must not be restored on an older kernel.
pub(crate) fn enable_in_this_thread() {
    let (_shield, sigsys) = (CriticalSection::raise(), 1_u64 << (libc::SIGSYS - 1));
    let [start, len_bytes, _] = OWN_CODE.each_ref().map(|word| word.load(SeqCst));
    // SAFETY: the kernel reads one set of signals, and the handler for `SIGSYS` is installed.
    let is_enabled = unsafe {
        syscall(libc::SYS_rt_sigprocmask, [libc::SIG_UNBLOCK as usize, &raw const sigsys as usize, 0, 8]);
        len_bytes != 0 && syscall(libc::SYS_prctl, [PR_SET_SYSCALL_USER_DISPATCH, 1, start, len_bytes]) == 0
    };
    if len_bytes != 0 && !is_enabled {
        (hooks().refuse)(&format!(
            "began on a kernel with Syscall User Dispatch, and this one has none; resume it on Linux 5.11 or later, \
             or start a job that has to use both kinds with {PRETEND_OLD_KERNEL}=1"
        ));
    }
}
