//! The start times that `/proc` shows to a restored rank, in clock ticks since the machine was booted.
//!
//! `psutil` takes an id with another start time for another process, and a process that is older than its parent for
//! no child of that. So the restored processes keep their times, and all later ones come after those.

use cutline_protocol::processes::PROCESSES_MAX;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::SeqCst};

#[repr(C)]
struct Kept {
    pid: AtomicI32,
    real: AtomicU64,
    shown: AtomicU64,
}

/// All zeros in a rank that has never been restored.
#[repr(C)]
pub struct StartTimes {
    /// For the rank's processes and its agent.
    kept: [Kept; PROCESSES_MAX + 1],
    /// What is added for any other. It is zero unless this machine has been up for less time than an earlier one.
    shift: AtomicU64,
}

fn real_start(pid: i32) -> Option<u64> {
    crate::proc_stat::field(&std::fs::read(format!("/proc/{pid}/stat")).ok()?, 22)
}

impl StartTimes {
    /// What the program is shown for the process that the kernel calls `pid`.
    pub fn of(&self, pid: i32) -> Option<u64> {
        Some(self.shown(pid, real_start(pid)?))
    }

    pub(crate) fn shown(&self, pid: i32, real: u64) -> u64 {
        let kept = self.kept.iter().find(|it| it.pid.load(SeqCst) == pid && it.real.load(SeqCst) == real);
        kept.map_or(real + self.shift.load(SeqCst), |it| it.shown.load(SeqCst))
    }

    /// For the leader of a restored rank. It gives each new id, with what [`Self::of`] said at the cut.
    pub fn put_back(&self, processes: impl Iterator<Item = (i32, Option<u64>)>) {
        self.keep(processes.filter_map(|(pid, shown)| Some((pid, real_start(pid)?, shown?))));
    }

    fn keep(&self, processes: impl Iterator<Item = (i32, u64, u64)>) {
        let (mut latest_real, mut latest_shown) = (0, 0);
        for (kept, (pid, real, shown)) in self.kept.iter().zip(processes) {
            kept.pid.store(pid, SeqCst);
            kept.real.store(real, SeqCst);
            kept.shown.store(shown, SeqCst);
            (latest_real, latest_shown) = (latest_real.max(real), latest_shown.max(shown));
        }
        self.shift.store(latest_shown.saturating_sub(latest_real), SeqCst);
    }
}

#[test]
fn a_new_child_is_never_older_than_its_restored_parent() {
    // SAFETY: all zeros are valid atomics.
    let times: StartTimes = unsafe { std::mem::zeroed() };
    times.keep([(7, 100, 5000), (8, 101, 9000)].into_iter());
    assert_eq!([times.shown(7, 100), times.shown(8, 101)], [5000, 9000]);
    assert_eq!([times.shown(9, 101), times.shown(7, 150)], [9000, 9049], "the second has a used id");
    times.keep([(7, 20_000, 5000), (8, 20_001, 9000)].into_iter());
    assert_eq!(times.shown(1, 3), 3, "the others stay as they are on the same machine");
}
