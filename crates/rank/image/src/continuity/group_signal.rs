//! `kill 0` and `kill -- -$$`. Under `mpirun` each rank leads a process group. Here the group is the node's,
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

/// The members of the node's group that belong to this rank.
pub(super) struct Share {
    pub(super) group: pid_t,
    socket: u64,
}

impl Share {
    /// `None` unless `named` stands for the node's group. Zero is the caller's, and the id of the rank's `root` is the rank's.
    pub(super) fn of(named: pid_t, root: Option<pid_t>) -> Option<Self> {
        // SAFETY: the number is only asked about.
        let socket = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(AGENT_FD) }).ok()?.st_ino;
        let group = if named == 0 || Some(named) == root { group_of(named)? } else { named };
        // SAFETY: the call only reads a number. The agent has made the rank's leader the socket's owner.
        let leader = unsafe { kernel::call(libc::SYS_fcntl, [AGENT_FD as usize, libc::F_GETOWN as usize]) };
        let ours = [Some(0), root, leader.ok().map(|it| it as pid_t)];
        let has_ours = ours.into_iter().flatten().any(|pid| group_of(pid) == Some(group));
        (has_ours && inode_of_socket(group) != Some(socket)).then_some(Self { group, socket })
    }

    pub(super) fn signal(&self, signal: usize) {
        let me = rustix::process::getpid().as_raw_pid();
        let is_in_group = |pid| group_of(pid) == Some(self.group);
        let is_other_member =
            |&pid: &pid_t| pid != me && is_in_group(pid) && inode_of_socket(pid) == Some(self.socket);
        // SAFETY: the call touches no memory.
        let send = |pid: pid_t| _ = unsafe { kernel::call(libc::SYS_kill, [pid as usize, signal]) };
        if let Ok(all) = kernel::open(c"/proc") {
            let mut buffer = [MaybeUninit::uninit(); 512];
            let mut entries = RawDir::new(&all, &mut buffer);
            while let Some(Ok(entry)) = entries.next() {
                let pid = entry.file_name().to_str().ok().and_then(|name| name.parse().ok());
                pid.filter(is_other_member).map(send);
            }
        }
        // Last, since it may be the end of this process.
        is_in_group(me).then(|| send(me));
    }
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
