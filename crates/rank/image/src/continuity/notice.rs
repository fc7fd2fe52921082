//! Keeps a batch system's notice from the program.
//!
//! Slurm sends SIGTERM or SIGUSR1 to every process of a job. The agent answers with a last snapshot, for which
//! the ranks and their children must neither die nor wind the run up. But the same signal, sent to one rank, is
//! that rank's. So one that comes from outside the job is held for a moment, and dropped if the agent has had
//! it too. The agent shows that in the page that it shares with each rank and its children.

use super::handlers::bit;
use super::{cancel, senders};
use crate::kernel;
use crate::threads::vectors;
use cutline_guest::identity::Ids;
use cutline_guest::{CriticalSection, PARK_SIGNAL};
use cutline_guest::{JOURNAL_FD, NOTICE_OFFSET, SENDERS};
use libc::siginfo_t;
use rustix::io;
use rustix::process::{Pid, getppid};
use rustix::thread::{Timespec, nanosleep};

pub(super) const SIGNALS: [i32; 2] = [libc::SIGTERM, libc::SIGUSR1];
/// A program cannot block these two, which the C library keeps for itself. So across `exec` each can say that the
/// corresponding one of [`SIGNALS`] was blocked by us, and not by the program.
const BLOCKED_BY_US: [i32; 2] = [cancel::SIGNAL, PARK_SIGNAL];
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
/// A second, for the sender to get round to the agent, and for the agent to be given a core.
const LOOKS: u32 = 100;
/// Where a `siginfo_t` has `si_value`.
const VALUE_WORD: usize = 3;
const RECORD_BYTES: usize = size_of::<libc::signalfd_siginfo>();
const THE_JOBS_OWN: u64 = u64::from_le_bytes(*b"cutline!");

/// Whether this signal is to be dropped. Safe in a handler.
pub(super) fn is_for_the_job(info: &siginfo_t) -> bool {
    let is_posted_by_now = |_| {
        let _ = nanosleep(&LOOK_EVERY);
        is_posted()
    };
    may_be_one(info) && (0..LOOKS).any(is_posted_by_now)
}

/// Which life of a rank this is.
#[derive(Clone, Copy, PartialEq)]
pub struct Life(u64);

impl Life {
    #[inline]
    pub fn now() -> Self {
        Self(vectors::restores())
    }
}

/// Like [`is_for_the_job`], for a signal that the program has asked for in `life`, and has not seen yet. If a snapshot
/// has caught it in between, no agent will answer for it any more.
pub(super) fn was_taken_for_the_job(info: &siginfo_t, life: Life) -> bool {
    let _shield = CriticalSection::raise();
    if life == Life::now() { is_for_the_job(info) } else { may_be_one(info) }
}

/// Takes the notices out of `bytes`, which the program has just read from `fd`, if that is a `signalfd`, and
/// translates the senders of the other signals. Returns how many bytes are left.
#[inline]
pub fn remove_from_read(fd: usize, bytes: &mut [u8], life: Life) -> usize {
    let kept_bytes = remove_notices(fd, bytes, life);
    senders::show_in_read(&mut bytes[..kept_bytes], || is_signalfd(fd));
    kept_bytes
}

#[inline]
fn remove_notices(fd: usize, bytes: &mut [u8], life: Life) -> usize {
    let could_be = |record: &[u8]| {
        SIGNALS.contains(&word(record, 0)) && (word(record, 1), word(record, 2)) == (0, libc::SI_USER)
    };
    let has_candidate =
        || bytes.chunks_exact(RECORD_BYTES).take_while(|it| begins_like_a_record(it)).any(could_be);
    if !bytes.len().is_multiple_of(RECORD_BYTES) || !has_candidate() || !is_signalfd(fd) {
        return bytes.len();
    }
    let mut kept_bytes = 0;
    for start in (0..bytes.len()).step_by(RECORD_BYTES) {
        // SAFETY: all zeros are a valid `siginfo_t`.
        let mut info: siginfo_t = unsafe { std::mem::zeroed() };
        info.si_signo = word(&bytes[start..], 0);
        // SAFETY: its fifth `int` is the sender.
        unsafe { (&raw mut info).cast::<i32>().add(4).write(word(&bytes[start..], 3)) };
        if !(could_be(&bytes[start..]) && was_taken_for_the_job(&info, life)) {
            bytes.copy_within(start..start + RECORD_BYTES, kept_bytes);
            kept_bytes += RECORD_BYTES;
        }
    }
    kept_bytes
}

/// A record of a `signalfd` begins with the signal, an error number that only we ever set, the code and the sender.
fn word(record: &[u8], index: usize) -> i32 {
    i32::from_ne_bytes(record.as_chunks().0[index])
}

fn begins_like_a_record(bytes: &[u8]) -> bool {
    (1..=64).contains(&word(bytes, 0)) && matches!(word(bytes, 1), 0 | senders::TRANSLATED)
}

/// Likewise, for `len` bytes that were read into `pieces`.
///
/// # Safety
/// The kernel has just filled that much of them.
pub unsafe fn remove_from_pieces(fd: usize, pieces: &[libc::iovec], len: usize, life: Life) -> usize {
    let cells = || {
        let cells_of = |piece: &libc::iovec| {
            let start = piece.iov_base.cast::<u8>();
            (0..piece.iov_len).map(move |offset| start.wrapping_add(offset))
        };
        pieces.iter().flat_map(cells_of).take(len)
    };
    // SAFETY: the caller's promise.
    unsafe {
        let mut first = [0; 8];
        first.iter_mut().zip(cells()).for_each(|(byte, cell)| *byte = *cell);
        if !len.is_multiple_of(RECORD_BYTES) || !begins_like_a_record(&first) || !is_signalfd(fd) {
            return len;
        }
        let _shield = CriticalSection::raise();
        let mut bytes = Vec::from_iter(cells().map(|cell| *cell));
        let kept_bytes = remove_from_read(fd, &mut bytes, life);
        cells().zip(&bytes[..kept_bytes]).for_each(|(cell, byte)| *cell = *byte);
        kept_bytes
    }
}

#[cold]
fn is_signalfd(fd: usize) -> bool {
    let _shield = CriticalSection::raise();
    let link = rustix::fs::readlink(format!("/proc/thread-self/fd/{}", fd as i32), Vec::new());
    link.is_ok_and(|link| link.as_bytes() == b"anon_inode:[signalfd]")
}

/// Runs `exec` with the notice blocked, since the new program has no handler for it until our constructor has run.
pub fn block_during(exec: impl FnOnce() -> isize) -> isize {
    let before = kernel::change_signal_mask(libc::SIG_BLOCK, 0);
    let block = |mask: u64, (signal, mark): (i32, i32)| match mask & bit(signal) {
        0 => mask | bit(signal) | bit(mark),
        _ => mask & !bit(mark),
    };
    kernel::change_signal_mask(libc::SIG_SETMASK, SIGNALS.into_iter().zip(BLOCKED_BY_US).fold(before, block));
    let failure = exec();
    kernel::change_signal_mask(libc::SIG_SETMASK, before);
    failure
}

/// What [`block_during`] has blocked in this program. Dropping it unblocks that.
pub struct Blocked(u64);

impl Blocked {
    /// Call it before any handler is installed, so that a request to park from before the `exec` is still ignored.
    pub fn find() -> Self {
        let mask = kernel::change_signal_mask(libc::SIG_UNBLOCK, BLOCKED_BY_US.map(bit).into_iter().sum());
        let ours = SIGNALS.into_iter().zip(BLOCKED_BY_US).filter(|&(_, mark)| mask & bit(mark) != 0);
        Self(ours.map(|(signal, _)| bit(signal)).sum())
    }
}

impl Drop for Blocked {
    fn drop(&mut self) {
        kernel::change_signal_mask(libc::SIG_UNBLOCK, self.0);
    }
}

/// For the pending signals that are saved with a rank. No agent would answer for a notice in a later life, and it
/// would end each. The others are marked, because their senders will not be found then.
pub(crate) fn leave_out_of(saved: &mut Vec<siginfo_t>) {
    saved.retain(|info| !may_be_one(info));
    saved.iter_mut().for_each(|info| set_mark(info, THE_JOBS_OWN));
    saved.iter_mut().for_each(senders::keep);
}

/// For a signal that is about to be shown to the program.
pub(super) fn unmark(info: &mut siginfo_t, taken_under: Ids) {
    set_mark(info, 0);
    senders::show(info, taken_under);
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
    let is_kin = |sender| {
        Some(sender) == getppid() || group_of(Some(sender)).is_ok_and(is_ours) || is_set(flag_of(sender))
    };
    info.si_code == libc::SI_USER && !sender.is_some_and(is_kin)
}

/// Zero for a group that began outside our container, which rustix's `getpgid` does not allow for.
fn group_of(process: Option<Pid>) -> io::Result<u32> {
    // SAFETY: the call only reads a number.
    unsafe { kernel::call(libc::SYS_getpgid, [Pid::as_raw(process) as usize]) }.map(|group| group as u32)
}

/// Call it before this process sends `signal`. It may have been reaped by the time that the signal is looked at.
pub(super) fn note_sender(signal: i32) {
    note_sender_in(JOURNAL_FD, signal);
}

/// Likewise on the `page` of another tree, for which the signal is meant.
pub(super) fn note_sender_in(page: i32, signal: i32) {
    let flag = flag_of(rustix::process::getpid());
    if SIGNALS.contains(&signal) {
        // SAFETY: it stays open during this call.
        let page = unsafe { rustix::fd::BorrowedFd::borrow_raw(page) };
        // It fails only for a process that has no part in the job.
        let _ = cutline_guest::private::write_at(page, &[1], flag as u64);
    }
}

fn flag_of(sender: Pid) -> usize {
    SENDERS.start + sender.as_raw_pid() as usize % SENDERS.len()
}

fn is_posted() -> bool {
    is_set(NOTICE_OFFSET)
}

/// Through the descriptor, which unlike the mapping is there at every moment of a restore.
fn is_set(offset: usize) -> bool {
    let mut flag = 0u8;
    let arguments = [JOURNAL_FD as usize, &raw mut flag as usize, 1, offset];
    // SAFETY: the call writes one byte, into `flag`.
    unsafe { kernel::call(libc::SYS_pread64, arguments) }.is_ok() && flag != 0
}
