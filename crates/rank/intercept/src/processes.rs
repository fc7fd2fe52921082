//! `fork`, `vfork`, `clone` and `clone3`.
//!
//! Our code needs three things of a new thread or process: thread-local variables of its own, the descriptors and the
//! working directory of the other threads, and none of our locks held by a thread that it does not have.

use crate::hooks::hooks;
use crate::refusal::refuse;
use crate::{hot_sites, sigsys, user_dispatch};
use cutline_guest::detour::{Arguments, syscall};
use cutline_guest::{CriticalSection, delays, fd_owner, identity, pointers};
use libc::*;
use std::cell::Cell;

const CLEAR_SIGHAND: u64 = 1 << 32;
/// These only say where ids are written, and which signal reports the end.
const HARMLESS: u64 = (CSIGNAL
    | CLONE_PARENT_SETTID
    | CLONE_CHILD_SETTID
    | CLONE_CHILD_CLEARTID
    | CLONE_PIDFD
    | CLONE_DETACHED) as u64;
const THREAD: u64 = (CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SETTLS) as u64;
const VFORK: u64 = (CLONE_VM | CLONE_VFORK) as u64;

/// The words of `struct clone_args` that every kernel with `clone3` has, and where those that matter here are.
const WORDS_MIN: usize = 8;
const WORDS_MAX: usize = 11;
const FLAGS: usize = 0;
const STACK: usize = 5;
const STACK_BYTES: usize = 6;
const TLS: usize = 7;

pub(crate) enum Start {
    Forked(isize),
    ChildOnStack(usize),
    /// The call is allowed, and the caller has to make it: the child could not return through our frames.
    SharesMemory,
}

/// # Safety
/// The arguments must be right for the call.
pub(crate) unsafe fn start(number: c_long, mut arguments: Arguments) -> Start {
    let mut words = [0_usize; WORDS_MAX];
    let (name, flags, stack_top, tls) = match number {
        libc::SYS_fork => ("fork", 0, 0, 0),
        libc::SYS_vfork => ("vfork", VFORK, 0, 0),
        libc::SYS_clone => ("clone", arguments[0] as u32 as u64, arguments[1], arguments[4]),
        _ if arguments[1] < WORDS_MIN * 8 => return Start::Forked(-EINVAL as isize),
        _ => {
            arguments[1] = arguments[1].min(size_of_val(&words));
            // SAFETY: the caller passes that many bytes.
            unsafe { words.as_mut_ptr().cast::<u8>().copy_from(arguments[0] as _, arguments[1]) };
            ("clone3", words[FLAGS] as u64, words[STACK].wrapping_add(words[STACK_BYTES]), words[TLS])
        }
    };
    let essence = flags & !HARMLESS;
    if essence & !CLEAR_SIGHAND == VFORK || (essence & !(CLONE_SYSVSEM as u64) == THREAD && is_pthread(tls)) {
        (essence & !CLEAR_SIGHAND == VFORK).then(cutline_guest::vfork::announce);
        return Start::SharesMemory;
    }
    if essence != 0 {
        let reason = "makes something other than a POSIX thread or an ordinary child process";
        refuse(
            format_args!("{name} with the flags {flags:#x}"),
            reason,
            "use pthread_create, fork or posix_spawn; if it makes a container, start cutline inside that",
        );
    }
    // The child returns through our frames, and only then moves to its own stack.
    (words[STACK], words[STACK_BYTES]) = (0, 0);
    match number {
        libc::SYS_clone3 => arguments[0] = words.as_ptr() as usize,
        _ => arguments[1] = 0,
    }
    // SAFETY: the program's own call, and the child has a copy of all memory.
    match fork_with(|| unsafe { syscall(number, arguments) } as pid_t) {
        0 if stack_top != 0 => Start::ChildOnStack(stack_top),
        result => Start::Forked(result as isize),
    }
}

/// The C library's thread descriptor holds its own address in its first and third words.
fn is_pthread(tls: usize) -> bool {
    // SAFETY: the words can be read.
    pointers::is_readable(tls, 24)
        && matches!(unsafe { (tls as *const [usize; 3]).read_unaligned() }, [a, _, c] if a == tls && c == tls)
}

/// `clone` makes the system call. The kernel does not trap a child's calls until the child asks for that.
pub(crate) fn fork_with(clone: impl Fn() -> pid_t) -> pid_t {
    // Behind a shield it could be keeping our threads from their rest.
    let may_wait = !CriticalSection::is_raised();
    loop {
        may_wait.then(|| delays::count(fd_owner::await_rest));
        let (_shield, is_put_off) = (CriticalSection::raise(), Cell::new(false));
        let child = (hooks().around_fork)(&|| {
            let child = if may_wait { fd_owner::fork_at_rest(&clone) } else { Some(clone()) };
            is_put_off.set(child.is_none());
            if child == Some(0) {
                identity::begin_in_child();
                hot_sites::stop_rewriting();
                sigsys::begin_process();
                user_dispatch::enable_in_this_thread();
            }
            child.unwrap_or(-EAGAIN)
        });
        if !is_put_off.get() {
            return identity::known_pid_of(child);
        }
    }
}
