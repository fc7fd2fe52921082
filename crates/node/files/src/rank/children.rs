//! Waiting for children, and among them those that a batch system's notice can reach.
//!
//! Our library keeps the notice from a program. One that runs without the library dies of it, or winds up early, and the
//! last snapshot would hold that for good. So a rank that had such a child at the notice goes back to its last commit.

use super::kernel::{Arguments, blocking, nap_ns};
use super::process::{hooks, is_rank, page, yield_to_checkpointer};
use crate::page::now_ns;
use cutline_guest::CriticalSection;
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
pub(super) fn wait(number: c_long, mut arguments: Arguments) -> isize {
    let is_old = number == libc::SYS_wait4;
    // The status is needed even if the program has no use for it. Either kind fits.
    let (mut own, at) = ([0 as c_int; 32], if is_old { 1 } else { 2 });
    if arguments[at] == 0 {
        arguments[at] = own.as_mut_ptr() as usize;
    }
    let result = blocking(number, arguments);
    // SAFETY: the call has succeeded, and so has stored a status or a `siginfo_t`, as far as there is one to tell.
    let word = |index: usize| unsafe { (arguments[at] as *const c_int).add(index).read_unaligned() };
    let (pid, has_ended, code) = match (result, is_old) {
        (..0, _) => return result,
        (0, true) => (0, false, 0),
        (pid, true) if libc::WIFEXITED(word(0)) => (pid as i32, true, libc::WEXITSTATUS(word(0))),
        (pid, true) => (pid as i32, libc::WIFSIGNALED(word(0)), 128 + libc::WTERMSIG(word(0))),
        (_, false) if word(2) == libc::CLD_EXITED => (word(4), true, word(6)),
        (_, false) => (word(4), matches!(word(2), libc::CLD_KILLED | libc::CLD_DUMPED), 128 + word(6)),
    };
    if pid == 0 {
        let _shield = CriticalSection::raise();
        page().child_polls.fetch_add(is_rank().into(), SeqCst);
        let is_main = rustix::thread::gettid() == rustix::process::getpid();
        page().child_polls_by_threads.fetch_add((is_rank() && !is_main).into(), SeqCst);
        return result;
    }
    if has_ended {
        handle_end(pid, code);
    }
    yield_to_checkpointer();
    result
}

/// A rank may wait for its child by looking for a file that the child is to leave.
pub(super) fn note_vain_look() {
    let _shield = CriticalSection::raise();
    page().vain_looks.fetch_add(is_rank().into(), SeqCst);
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

/// The rank has no children now. Some may have ended unseen, as those do whose own parents lack the library.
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
