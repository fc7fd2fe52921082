//! Keeps a batch system's notice from the program.
//!
//! Slurm sends SIGTERM or SIGUSR1 to every process of a job. The agent answers with a last snapshot, for which
//! the ranks and their children must neither die nor wind the run up. But the same signal, sent to one rank, is
//! that rank's. So one that comes from outside the job is held for a moment, and dropped if the agent has had
//! it too. The agent shows that by binding an abstract socket, named after the node's process group.

use crate::kernel;
use libc::siginfo_t;
use rustix::fd::OwnedFd;
use rustix::io;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{Pid, getppid};
use rustix::thread::{Timespec, nanosleep};

pub(super) const SIGNALS: [i32; 2] = [libc::SIGTERM, libc::SIGUSR1];
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
/// A second, for the sender to get round to the agent, and for the agent to be given a core.
const LOOKS: u32 = 100;
/// Where a `siginfo_t` has `si_value`.
const VALUE_WORD: usize = 3;
const THE_JOBS_OWN: u64 = u64::from_le_bytes(*b"cutline!");

/// For the agent. Its process group is spared until the socket is closed.
pub fn post() -> io::Result<OwnedFd> {
    let board = socket()?;
    rustix::net::bind(&board, &address(group_of(None)?)?)?;
    Ok(board)
}

/// Whether this signal is to be dropped. Safe in a handler.
pub(super) fn is_for_the_job(info: &siginfo_t) -> bool {
    let is_posted_by_now = |_| {
        let _ = nanosleep(&LOOK_EVERY);
        // A rank may have left its node's group, but not its parent.
        [None, getppid()].into_iter().any(|process| group_of(process).and_then(look).is_ok())
    };
    may_be_one(info) && (0..LOOKS).any(is_posted_by_now)
}

/// For the pending signals that are saved with a rank. No agent would answer for a notice in a later life, and it
/// would end each. The job's own are marked, because their senders will not be found then.
pub(crate) fn leave_out_of(saved: &mut Vec<siginfo_t>) {
    saved.retain(|info| !may_be_one(info));
    saved.iter_mut().for_each(|info| set_mark(info, THE_JOBS_OWN));
}

/// For a signal that is about to be shown to the program.
pub(super) fn unmark(info: &mut siginfo_t) {
    set_mark(info, 0);
}

fn set_mark(info: &mut siginfo_t, mark: u64) {
    if SIGNALS.contains(&info.si_signo) && info.si_code == libc::SI_USER {
        // SAFETY: the word lies within the structure, and `kill` leaves it zero.
        unsafe { (&raw mut *info).cast::<u64>().add(VALUE_WORD).write(mark) };
    }
}

fn may_be_one(info: &siginfo_t) -> bool {
    // SAFETY: the word lies within the structure, and any bits are a number.
    let is_marked = unsafe { (&raw const *info).cast::<u64>().add(VALUE_WORD).read() } == THE_JOBS_OWN;
    SIGNALS.contains(&info.si_signo) && !is_marked && is_from_outside(info)
}

fn is_from_outside(info: &siginfo_t) -> bool {
    // SAFETY: the field is a plain number, and names the sender if the code is that of `kill`.
    let sender = Pid::from_raw(unsafe { info.si_pid() }.max(0));
    let is_ours = |group| group != 0 && Ok(group) == group_of(None);
    let is_kin = |sender| Some(sender) == getppid() || group_of(Some(sender)).is_ok_and(is_ours);
    info.si_code == libc::SI_USER && !sender.is_some_and(is_kin)
}

/// Zero for a group that began outside our container, which rustix's `getpgid` does not allow for.
fn group_of(process: Option<Pid>) -> io::Result<u32> {
    // SAFETY: the call only reads a number.
    unsafe { kernel::call(libc::SYS_getpgid, [Pid::as_raw(process) as usize]) }.map(|group| group as u32)
}

fn look(group: u32) -> io::Result<()> {
    rustix::net::connect(kernel::own(socket()?), &address(group)?)
}

fn socket() -> io::Result<OwnedFd> {
    rustix::net::socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)
}

fn address(group: u32) -> io::Result<SocketAddrUnix> {
    let mut name = *b"cutline notice ....";
    *name.last_chunk_mut().expect("it ends in four dots") = group.to_le_bytes();
    SocketAddrUnix::new_abstract_name(&name)
}
