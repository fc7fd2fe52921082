//! How work in the background shares a core with a rank.
//!
//! The kernel lets a thread keep its core until a tick, for 4 ms. Ranks wait for each other, so a few of those in a
//! row, on any cores, are a gap for all. So our threads weigh less than a rank, and give the core back by themselves.
//!
//! The clone that writes an image uses this too, so there is no heap, no `errno` and no vDSO.

use crate::syscall::bare;
use std::time::Duration;

/// A third of a rank's weight. With less, commits come much later and cost more.
const NICENESS: i32 = 5;
const TURN: Duration = Duration::from_micros(150);
/// A thread that yields may forfeit the rest of its slice, so that should be little more than a turn.
const SLICE: Duration = Duration::from_micros(200);

/// Lowers the priority of this thread, and of those that it starts, for good.
pub fn step_back() {
    adjust(NICENESS);
}

/// For a thread that has to keep up with a rank, and takes [`Turns`] at a rank's weight.
pub fn keep_step() {
    adjust(0);
}

/// Linux heeds the slice from 6.12 on. If it refuses altogether, the thread is merely less polite.
fn adjust(niceness: i32) {
    // SAFETY: all zeros are a valid `sched_attr`, which the kernel fills in and then reads.
    unsafe {
        let mut settings: libc::sched_attr = std::mem::zeroed();
        if bare(libc::SYS_sched_getattr, [0, &raw mut settings as usize, size_of_val(&settings), 0, 0, 0])
            == 0
        {
            settings.sched_nice = (settings.sched_nice + niceness).min(19);
            settings.sched_runtime = SLICE.as_nanos() as u64;
            bare(libc::SYS_sched_setattr, [0, &raw const settings as usize, 0, 0, 0, 0]);
        }
    }
}

/// Cuts one thread's work into turns.
#[derive(Default)]
pub struct Turns {
    began: Duration,
}

impl Turns {
    /// Call it between small steps. It returns at once if the turn is not over, or nobody else wants the core.
    pub fn give_way(&mut self) {
        let used = processor_time();
        if used.abs_diff(self.began) >= TURN {
            self.began = used;
            rustix::thread::sched_yield();
        }
    }
}

/// Of this thread.
pub fn processor_time() -> Duration {
    let (clock, mut time) = (libc::CLOCK_THREAD_CPUTIME_ID, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: the kernel fills in a `timespec`.
    unsafe { bare(libc::SYS_clock_gettime, [clock as usize, &raw mut time as usize, 0, 0, 0, 0]) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
