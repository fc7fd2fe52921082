//! This crate's share of the program's `fork`.

use crate::continuity::{deadlines, ids};
use crate::memory::{scratch, sources};
use crate::threads::thread::{id_address, robust_list};
use crate::threads::{lease_stop, park};
use cutline_guest::detour::syscall;
use libc::{CLONE_CHILD_CLEARTID, CLONE_CHILD_SETTID, SIGCHLD, pid_t};

/// Runs `fork` while no other thread holds a lock of this crate's that a child may need.
pub fn while_locked(fork: impl FnOnce() -> pid_t) -> pid_t {
    let innermost = || crate::capture::while_locked(|| ids::while_locked(|| park::around_fork(fork)));
    let innermost = || sources::while_locked(innermost);
    scratch::while_locked(|| deadlines::while_locked(|| lease_stop::while_locked(innermost)))
}

/// What the C library's `_Fork` does, except that an error comes back negated.
pub fn bare() -> pid_t {
    let [head, head_bytes] = robust_list();
    let flags = (CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID | SIGCHLD) as usize;
    // SAFETY: the child has a copy of all memory, and the kernel writes its id where the C library keeps it.
    let child = unsafe { syscall(libc::SYS_clone, [flags, 0, 0, id_address().unwrap_or(0)]) };
    if child == 0 && head != 0 {
        // SAFETY: the child holds none of its parent's robust locks, and an empty list points to its own head. The
        // C library keeps a pointer to the last entry just before that.
        unsafe {
            (head as *mut usize).sub(1).cast::<[usize; 2]>().write([head; 2]);
            syscall(libc::SYS_set_robust_list, [head, head_bytes]);
        }
    }
    child as pid_t
}
