//! Adds up for how long our own code keeps each of the program's threads while a snapshot is open.
//!
//! As in the promise, only delays of 10 ms or more count. The cut itself is timed by the checkpointer.

use crate::syscall::bare;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const GAP_NS_MIN: u64 = 10_000_000;

/// Odd while a snapshot is open. No delay counts across a change, so none counts across a restore.
static ROUND: AtomicU64 = AtomicU64::new(0);
static WORST_NS: AtomicU64 = AtomicU64::new(0);
/// The length of all cuts so far.
static CUTS_NS: AtomicU64 = AtomicU64::new(0);

struct Account {
    round: AtomicU64,
    sum_ns: AtomicU64,
    /// Time that an enclosing [`count`] is to leave out. It only grows.
    excused_ns: AtomicU64,
}

crate::per_thread!(unsafe fn account() -> &Account = "cutline_delays");

/// For the checkpointer, like [`end`].
pub fn begin() {
    WORST_NS.store(0, Relaxed);
    ROUND.store((ROUND.load(Relaxed) + 1) | 1, Relaxed);
}

/// Returns the worst thread's sum, in microseconds.
pub fn end() -> u64 {
    ROUND.store(ROUND.load(Relaxed).next_multiple_of(2), Relaxed);
    WORST_NS.swap(0, Relaxed) / 1000
}

/// Comes at the end of a cut, so that a thread which has waited for it does not count it again.
pub fn leave_out(cut: std::time::Duration) {
    CUTS_NS.fetch_add(cut.as_nanos() as u64, Relaxed);
}

/// Runs `work` that the program has to wait for.
#[inline]
pub fn count<T>(work: impl FnOnce() -> T) -> T {
    timed(work, true)
}

/// Runs `work` that a plain run would do too, and that is therefore no delay.
#[inline]
pub fn excuse<T>(work: impl FnOnce() -> T) -> T {
    timed(work, false)
}

#[inline]
fn timed<T>(work: impl FnOnce() -> T, counts: bool) -> T {
    let round = ROUND.load(Relaxed);
    let began_ns = (round % 2 == 1).then(unexcused_ns);
    let result = work();
    if let Some(began_ns) = began_ns.filter(|_| ROUND.load(Relaxed) == round) {
        let (account, taken_ns) = (account(), unexcused_ns().saturating_sub(began_ns));
        account.excused_ns.fetch_add(taken_ns, Relaxed);
        if counts && taken_ns >= GAP_NS_MIN {
            if account.round.swap(round, Relaxed) != round {
                account.sum_ns.store(0, Relaxed);
            }
            WORST_NS.fetch_max(account.sum_ns.fetch_add(taken_ns, Relaxed) + taken_ns, Relaxed);
        }
    }
    result
}

/// A clock of this thread's that leaves out what has been counted or excused.
fn unexcused_ns() -> u64 {
    let (clock, mut time) = (libc::CLOCK_REALTIME, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: the kernel fills in a `timespec`.
    unsafe { bare(libc::SYS_clock_gettime, [clock as usize, &raw mut time as usize]) };
    (time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
        .saturating_sub(account().excused_ns.load(Relaxed) + CUTS_NS.load(Relaxed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, Instant};

    #[test]
    fn delays_add_up_once_each_and_without_the_programs_own_calls_or_the_cut() {
        let nap = || std::thread::sleep(Duration::from_millis(20));
        count(nap);
        begin();
        assert_eq!(end(), 0);

        begin();
        let began = Instant::now();
        count(nap);
        count(|| (count(nap), excuse(nap), nap(), nap(), leave_out(Duration::from_millis(20))));
        let (counted_us, all_us) = (end(), began.elapsed().as_micros() as u64);
        assert!((59_000..all_us - 39_000).contains(&counted_us), "{counted_us} of {all_us}");
    }
}
