//! What a thread has asked of the kernel for itself: priorities, a NUMA policy, a personality and the like.
//!
//! Launchers such as `nice`, `ionice`, `chrt`, `numactl` and `setarch` set these before the program starts, so they
//! are read from the kernel at the cut, by each thread for itself.

use crate::kernel::call;
use cutline_restorer::NumaPolicy;
use libc::{SYS_getpriority, SYS_ioprio_get, SYS_ioprio_set, SYS_personality, SYS_prctl, SYS_setpriority};
use libc::{SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_setscheduler};
use rustix::io;

const IOPRIO_WHO_PROCESS: usize = 1;
const PRIO_PROCESS: usize = libc::PRIO_PROCESS as usize;
/// Asks for the personality without changing it.
const SAME_PERSONALITY: usize = 0xffff_ffff;
/// `getpriority` returns this less the nice value.
const NICE_BASE: usize = 20;

/// None stands for what this kernel, or the container, does not tell.
pub(crate) struct Attributes {
    pub(crate) numa_policy: NumaPolicy,
    inverted_nice: Option<usize>,
    scheduler: Option<usize>,
    real_time_priority: i32,
    io_priority: Option<usize>,
    timer_slack_ns: Option<usize>,
    memory_error_policy: Option<usize>,
    parent_death_signal: i32,
    personality: Option<usize>,
    has_no_new_privs: bool,
}

impl Attributes {
    pub(super) fn of_this_thread() -> Self {
        let (mut real_time_priority, mut parent_death_signal) = (0, 0);
        // SAFETY: these change nothing, and the kernel writes one integer for each pointer.
        unsafe {
            let prctl = |option: i32, argument| call(SYS_prctl, [option as usize, argument]).ok();
            // Both stay zero, their default, if the call fails.
            let _ = call(SYS_sched_getparam, [0, &raw mut real_time_priority as usize]);
            prctl(libc::PR_GET_PDEATHSIG, &raw mut parent_death_signal as usize);
            Self {
                numa_policy: NumaPolicy::of_this_thread(),
                inverted_nice: call(SYS_getpriority, [PRIO_PROCESS, 0]).ok(),
                scheduler: call(SYS_sched_getscheduler, [0]).ok(),
                real_time_priority,
                io_priority: call(SYS_ioprio_get, [IOPRIO_WHO_PROCESS, 0]).ok(),
                timer_slack_ns: prctl(libc::PR_GET_TIMERSLACK, 0),
                memory_error_policy: prctl(libc::PR_MCE_KILL_GET, 0),
                parent_death_signal,
                personality: call(SYS_personality, [SAME_PERSONALITY]).ok(),
                has_no_new_privs: prctl(libc::PR_GET_NO_NEW_PRIVS, 0) == Some(1),
            }
        }
    }

    /// For a thread that has just been made again. Fails only for what could change the program's behaviour.
    pub(super) fn put_back(&self) -> io::Result<()> {
        self.put_back_hints();
        // SAFETY: neither call touches memory.
        unsafe {
            if let Some(old) =
                self.personality.filter(|old| call(SYS_personality, [SAME_PERSONALITY]) != Ok(*old))
            {
                call(SYS_personality, [old])?;
            }
            if self.has_no_new_privs {
                call(SYS_prctl, [libc::PR_SET_NO_NEW_PRIVS as usize, 1])?;
            }
        }
        Ok(())
    }

    /// Errors are ignored: this machine may not grant a priority that the last one did, and the job must go on.
    fn put_back_hints(&self) {
        self.numa_policy.apply_to_this_thread();
        // SAFETY: the kernel only reads the one priority.
        unsafe {
            let prctl = |option: i32, first, second| call(SYS_prctl, [option as usize, first, second]);
            let priority = &raw const self.real_time_priority as usize;
            self.scheduler.map(|scheduler| call(SYS_sched_setscheduler, [0, scheduler, priority]));
            self.inverted_nice.map(|it| call(SYS_setpriority, [PRIO_PROCESS, 0, NICE_BASE.wrapping_sub(it)]));
            self.io_priority.map(|priority| call(SYS_ioprio_set, [IOPRIO_WHO_PROCESS, 0, priority]));
            self.timer_slack_ns.map(|slack_ns| prctl(libc::PR_SET_TIMERSLACK, slack_ns, 0));
            self.memory_error_policy.map(|it| prctl(libc::PR_MCE_KILL, libc::PR_MCE_KILL_SET as usize, it));
            // Otherwise the agent's stays, which ends a rank whose agent has died.
            if self.parent_death_signal != 0 {
                let _ = prctl(libc::PR_SET_PDEATHSIG, self.parent_death_signal as usize, 0);
            }
        }
    }
}
