//! Finds out whether the program waits for a message, and how sure that is. The coordinator adds up all ranks.
//!
//! Only [`WaitKind::Blocked`] can cost a restore, and it rests on no measure of time. Processor time only tells a loop of
//! tests from work, for the sake of a warning.

use crate::{agent, endpoint, other_threads, signal_sources};
use cutline_guest::CriticalSection;
use cutline_guest::detour::syscall;
use cutline_mpi::Poller;
use cutline_protocol::rank::FromRank;
use cutline_protocol::wait::{RankWait, Wait, WaitKind};
use std::ffi::c_long;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A waiting thread polls many times in this long, even on a busy machine. It is a little under one of the checkpointer's rests.
const LOOK_EVERY: Duration = Duration::from_millis(450);
/// By then an MPI has started what it had queued, except for Open MPI's nonblocking collectives behind a blocking send.
/// A thread gets this far without sleeping, and an error costs only one snapshot.
const POLLS_TO_REFUSE_A_CUT: u32 = 16;
/// By then those have been driven too.
const POLLS_TO_PROVE: u32 = 64;
/// The processor time for each test in a loop that only spins, even in an interpreter, and in one that naps.
const SPIN: Duration = Duration::from_micros(3);
const NAP: Duration = Duration::from_micros(200);
/// The kernel samples, so one turn that has cost nothing may be booked as a whole tick.
const TICK: Duration = Duration::from_millis(10);

/// Since the last look.
static HAS_USED_FILES: AtomicBool = AtomicBool::new(false);

/// A program that does this between its polls may be waiting for a file or a child.
#[inline]
pub(crate) fn note_file_call(number: c_long) {
    use libc::*;
    #[rustfmt::skip]
    const CALLS: [c_long; 19] = [
        SYS_open, SYS_openat, SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_access, SYS_faccessat,
        SYS_faccessat2, SYS_getdents64, SYS_read, SYS_readv, SYS_pread64, SYS_write, SYS_writev, SYS_pwrite64,
        SYS_wait4, SYS_waitid,
    ];
    if !HAS_USED_FILES.load(Relaxed) && CALLS.contains(&number) && !CriticalSection::is_raised() {
        HAS_USED_FILES.store(true, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct WaitObserver {
    looked_at: Option<Instant>,
    idle: Option<Idle>,
    reported: Option<RankWait>,
}

/// A time without activity on the channels.
#[derive(Clone, Copy)]
struct Idle {
    activity: u32,
    first: Sample,
    last: Sample,
    /// The program has polled in vain, and has then turned to something else.
    is_working: bool,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    polls: u32,
    /// The processor time that the program's threads have spent outside the kernel.
    spent: Duration,
}

impl WaitObserver {
    /// Call it in every round. It tells the agent of a wait that has lasted from one look to the next, and of its end.
    pub(crate) fn look(&mut self, has_exited: bool) {
        if self.looked_at.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return;
        }
        self.looked_at = Some(Instant::now());
        let wait = observe(has_exited, |activity, pollers| self.judge(activity, pollers));
        if wait != self.reported {
            self.reported.clone_from(&wait);
            agent::tell(&FromRank::Waits(wait));
        }
    }

    /// Call it just before the program is stopped for a cut. The wait may have begun only a moment ago.
    pub(crate) fn before_cut(&self, has_exited: bool) -> Option<Wait> {
        let judge = |activity, pollers: &[Poller]| match pollers {
            [] => None,
            _ if are_blocked(pollers, POLLS_TO_REFUSE_A_CUT) && is_all_else_asleep(pollers) => {
                Some(WaitKind::Blocked)
            }
            _ if self.idle.is_some_and(|it| it.activity == activity && it.is_working)
                && pollers.iter().any(|it| it.call.is_none()) =>
            {
                None
            }
            _ => Some(WaitKind::Unclear),
        };
        observe(has_exited, judge).map(|it| it.wait)
    }

    fn judge(&mut self, activity: u32, pollers: &[Poller]) -> Option<WaitKind> {
        let known = self.idle.take().filter(|it| it.activity == activity);
        let has_used_files = HAS_USED_FILES.swap(false, Relaxed);
        if pollers.is_empty() {
            return None;
        }
        let now = Sample::take(pollers);
        let first = known.map_or(now, |it| it.first);
        let is_working = known.is_some()
            && pollers.iter().any(|it| it.call.is_none())
            && (now.polls == first.polls || known.is_some_and(|it| now.has_worked_since(it.last)));
        self.idle = Some(Idle { activity, first, last: now, is_working });
        let last = known.filter(|_| !is_working)?.last;
        let kind = match now.polls != last.polls && !has_used_files {
            true if are_blocked(pollers, POLLS_TO_PROVE) => WaitKind::Blocked,
            // It will soon be known.
            true if are_blocked(pollers, 0) => return None,
            true if now.has_only_polled_since(last) => WaitKind::Polling,
            _ => return Some(WaitKind::Unclear),
        };
        Some(if is_all_else_asleep(pollers) { kind } else { WaitKind::Unclear })
    }
}

fn observe(has_exited: bool, judge: impl FnOnce(u32, &[Poller]) -> Option<WaitKind>) -> Option<RankWait> {
    let activity = cutline_channel::activity();
    let pollers = cutline_mpi::pollers(activity);
    let kind = if has_exited { WaitKind::Exited } else { judge(activity, &pollers)? };
    let (tally, awaited) = endpoint().counts_if_idle()?;
    let call = pollers.iter().find_map(|it| it.call).map(String::from);
    (cutline_channel::activity() == activity).then_some(RankWait {
        wait: Wait { kind, tally },
        call,
        awaited,
    })
}

fn are_blocked(pollers: &[Poller], polls_min: u32) -> bool {
    pollers.iter().all(|it| it.call.is_some() && it.polls >= polls_min)
}

fn is_all_else_asleep(pollers: &[Poller]) -> bool {
    !signal_sources::exist()
        && other_threads::are_all_asleep(&Vec::from_iter(pollers.iter().map(|it| it.thread_id)))
}

fn duration(time: libc::timeval) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000)
}

impl Sample {
    /// For the checkpointer, whose own time is left out.
    fn take(pollers: &[Poller]) -> Self {
        let spent = |who| {
            // SAFETY: zeros are a valid `rusage`, and the kernel fills in one.
            duration(unsafe {
                let mut usage: libc::rusage = std::mem::zeroed();
                syscall(libc::SYS_getrusage, [who as usize, &raw mut usage as usize]);
                usage.ru_utime
            })
        };
        let spent = spent(libc::RUSAGE_SELF).saturating_sub(spent(libc::RUSAGE_THREAD));
        Self {
            at: Instant::now(),
            polls: pollers.iter().map(|it| it.polls).fold(0, u32::wrapping_add),
            spent,
        }
    }

    fn since(self, then: Self) -> (u32, Duration) {
        (self.polls.wrapping_sub(then.polls), self.spent.saturating_sub(then.spent))
    }

    fn has_worked_since(self, then: Self) -> bool {
        let (polls, spent) = self.since(then);
        spent > NAP * polls + TICK
    }

    /// A program that spins has spent no more on a test than the MPI needs, and one that naps has hardly run at all.
    fn has_only_polled_since(self, then: Self) -> bool {
        let (polls, spent) = self.since(then);
        spent < SPIN * polls || (spent < (self.at - then.at) / 10 && !self.has_worked_since(then))
    }
}
