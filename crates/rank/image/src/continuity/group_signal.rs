//! `kill(0, ...)`, as in `trap 'kill 0'`. Under `mpirun` each rank leads a process group. Here the group is the node's,
//! so the signal goes to those members only that belong to this rank: the ones that have its socket to the agent.
//!
//! Programs do this in signal handlers, so nothing here allocates.

use crate::kernel;
use cutline_guest::AGENT_FD;
use libc::pid_t;
use rustix::fd::BorrowedFd;
use rustix::fs::{CWD, RawDir};
use std::ffi::CStr;
use std::io::Write;
use std::mem::MaybeUninit;

/// Signals the rank's share of `group`. False, with nothing done, unless that is the node's. Zero is the caller's group.
pub(super) fn signal_share(group: pid_t, signal: usize) -> bool {
    // SAFETY: the number is only asked about.
    let Ok(socket) = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(AGENT_FD) }) else { return false };
    let is_kin = |pid| inode_of_socket(pid) == Some(socket.st_ino);
    let (me, own_group) = (rustix::process::getpid().as_raw_pid(), group_of(0));
    // SAFETY: the call only reads a number. The agent has made the rank the socket's owner.
    let rank = unsafe { kernel::call(libc::SYS_fcntl, [AGENT_FD as usize, libc::F_GETOWN as usize]) };
    let Some(group) = (if group == 0 { own_group } else { Some(group) }) else { return false };
    let is_the_ranks = rank.is_ok_and(|rank| group_of(rank as pid_t) == Some(group));
    if !(is_the_ranks || own_group == Some(group)) || is_kin(group) {
        return false;
    }
    // SAFETY: the call touches no memory.
    let send = |pid: pid_t| _ = unsafe { kernel::call(libc::SYS_kill, [pid as usize, signal]) };
    if let Ok(all) = kernel::open(c"/proc") {
        let mut buffer = [MaybeUninit::uninit(); 512];
        let mut entries = RawDir::new(&all, &mut buffer);
        while let Some(Ok(entry)) = entries.next() {
            let pid = entry.file_name().to_str().ok().and_then(|name| name.parse().ok());
            pid.filter(|&pid| pid != me && group_of(pid) == Some(group) && is_kin(pid)).map(send);
        }
    }
    // Last, since it may be the end of this process.
    (own_group == Some(group)).then(|| send(me));
    true
}

fn group_of(pid: pid_t) -> Option<pid_t> {
    // SAFETY: the call only reads a number.
    unsafe { kernel::call(libc::SYS_getpgid, [pid as usize]) }.ok().map(|group| group as pid_t)
}

fn inode_of_socket(pid: pid_t) -> Option<u64> {
    let (mut path, mut target) = ([0; 40], [0; 40]);
    write!(&mut path[..], "/proc/{pid}/fd/{AGENT_FD}").ok()?;
    let len =
        rustix::fs::readlinkat_raw(CWD, CStr::from_bytes_until_nul(&path).ok()?, &mut target[..]).ok()?;
    str::from_utf8(&target[..len]).ok()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
}
