//! Waiting for children, and among them those that a batch system's notice can reach.
//!
//! Our library keeps the notice from a program. One that runs without the library dies of it, or winds up early, and the
//! last snapshot would hold that for good. So a rank that had such a child at the notice goes back to its last commit.

use super::kernel::{Arguments, cancellable, nap_ns};
use super::process::{has_job_ended, hooks, is_rank, page, yield_to_checkpointer};
use crate::page::now_ns;
use cutline_guest::identity::{Ids, known_pid_of};
use cutline_guest::{CriticalSection, pointers};
use rustix::time::ClockId;
use std::ffi::{c_int, c_long};
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

const LOOK_EVERY_NS: u64 = 10_000_000;
/// A second, for the sender to get round to the agent.
const LOOKS: u32 = 100;
/// In a slot that two have wanted at once. Until the next cut, whoever belongs there counts as unguarded.
const CROWDED: i32 = -1;

fn slot(pid: i32) -> &'static AtomicI32 {
    &page().unguarded[pid as usize % page().unguarded.len()]
}

/// This process is about to turn into a program that has, or lacks, our library.
pub(super) fn note_program(has_library: bool) {
    let pid = rustix::process::getpid().as_raw_pid();
    if has_library {
        forget(pid);
    } else if !is_rank() && !page().has_notice.load(SeqCst) {
        let _ = slot(pid)
            .fetch_update(SeqCst, SeqCst, |it| Some(if it == 0 || it == pid { pid } else { CROWDED }));
    }
}

/// Whether it was unguarded.
fn forget(pid: i32) -> bool {
    slot(pid).compare_exchange(pid, 0, SeqCst, SeqCst).err().is_none_or(|it| it == CROWDED)
}

/// `wait4` or `waitid`.
pub(super) fn wait(number: c_long, given: Arguments) -> isize {
    let is_old = number == libc::SYS_wait4;
    let (status_at, usage_at) = if is_old { (1, 3) } else { (2, 4) };
    let is_for_any = given[0] as c_int == if is_old { -1 } else { libc::P_ALL as c_int };
    if is_for_any && super::heirs::is_only_child() {
        return -libc::ECHILD as isize;
    }
    // The status is needed even if the program has no use for it. Either kind fits.
    let (mut words, mut usage) = ([0 as c_int; 32], [0_u8; size_of::<libc::rusage>()]);
    let (ids, result) = loop {
        let (ids, mut arguments) = (Ids::now(), given);
        match (is_old, given[0] as c_int) {
            (true, group @ ..-1) => arguments[0] = ids.real(group.wrapping_neg()).wrapping_neg() as usize,
            (true, child) => arguments[0] = ids.real(child) as usize,
            (false, kind) if kind == libc::P_PIDFD as c_int => {}
            (false, _) => arguments[1] = ids.real(given[1] as c_int) as usize,
        }
        (arguments[status_at], arguments[usage_at]) =
            (words.as_mut_ptr() as usize, usage.as_mut_ptr() as usize);
        // SAFETY: the program's own call, with room for what it stores.
        if let Some(result) = cancellable(|| unsafe { ids.call(number, arguments) }) {
            break (ids, result);
        }
    };
    let (status, kind) = (words[0], words[2]);
    let (pid, code, signal) = match (result, is_old) {
        (..0, _) => return result,
        (0, true) => return 0,
        (pid, true) => (
            pid as i32,
            libc::WIFEXITED(status).then(|| libc::WEXITSTATUS(status)),
            libc::WIFSIGNALED(status).then(|| libc::WTERMSIG(status)),
        ),
        (_, false) => (
            words[4],
            (kind == libc::CLD_EXITED).then_some(words[6]),
            matches!(kind, libc::CLD_KILLED | libc::CLD_DUMPED).then_some(words[6]),
        ),
    };
    if let Some(signal) = signal {
        let _shield = CriticalSection::raise();
        if ids.known(pid) == known_pid_of(page().tree.leader.load(SeqCst)) {
            (hooks().leader_killed)(signal);
        } else if signal == libc::SIGKILL
            && ids == Ids::now()
            && !page().tree.killed.contains(pid)
            && !has_job_ended()
        {
            // It has come from outside, as for want of memory, and fails the rank as its leader's death would.
            (hooks().leader_killed)(libc::SIGKILL);
        }
    }
    if let Some(code) = code.or(signal.map(|signal| 128 + signal)) {
        if is_old || given[3] as c_int & libc::WNOWAIT == 0 {
            let _shield = CriticalSection::raise();
            if ids == Ids::now() {
                page().tree.unaccounted.remove(pid);
                page().tree.killed.remove(pid);
            }
        }
        handle_end(pid, code);
        yield_to_checkpointer();
    }
    words[4] = ids.known(pid);
    // `waitid` fills in no more than the fields up to the status.
    let status = &words.map(c_int::to_ne_bytes)[..if is_old { 1 } else { 7 }];
    match hand_over(status.as_flattened(), given[status_at])
        && (pid == 0 || hand_over(&usage, given[usage_at]))
    {
        true if is_old => ids.known(pid) as isize,
        true => 0,
        false => -libc::EFAULT as isize,
    }
}

/// False if the program's `address` is neither null nor writable.
fn hand_over(bytes: &[u8], address: usize) -> bool {
    let is_wanted = address != 0 && pointers::is_writable(address, bytes.len());
    if is_wanted {
        // SAFETY: the program has given that room for this.
        unsafe { (address as *mut u8).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    }
    is_wanted || address == 0
}

/// `code` is as a shell gives it.
fn handle_end(pid: i32, code: c_int) {
    let _shield = CriticalSection::raise();
    super::held_room::take_over_from_children();
    if forget(pid) {
        page().unguarded_end_ns.store(now_ns(ClockId::Boottime), SeqCst);
        let looks = if [libc::SIGTERM, libc::SIGUSR1].contains(&(code - 128)) { LOOKS } else { 0 };
        (0..looks).take_while(|_| !page().has_notice.load(SeqCst)).for_each(|_| nap_ns(LOOK_EVERY_NS));
        go_back_after_notice();
    }
}

/// The rank has no such child now. Some may have ended unseen, as those do whose own parents lack the library.
pub(super) fn handle_cut() {
    let unseen = page().unguarded.iter().filter(|slot| slot.swap(0, SeqCst) != 0).count();
    // One that has wound up by itself gives no sign, and may have had the signal before the agent.
    let end_ns = page().unguarded_end_ns.load(SeqCst);
    let is_recent = end_ns != 0 && page().notice_ns.load(SeqCst) < end_ns + u64::from(LOOKS) * LOOK_EVERY_NS;
    if unseen > 0 || is_recent {
        go_back_after_notice();
    }
}

fn go_back_after_notice() {
    if page().has_notice.load(SeqCst) {
        (hooks().fail)(
            "has run a program without cutline's library, which the batch system's signal may have ended early",
        );
    }
}
