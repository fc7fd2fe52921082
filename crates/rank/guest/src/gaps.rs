//! Times the pause as the program meets it: the sum of the *gaps*, of 10 ms or more, in which it stands still.
//!
//! A gap is made of *stops*, in which cutline has the threads parked, and of waits for messages. Those show what happens to other
//! ranks, whatever the cause. But a program has waits of its own, so only those count that stand out from them.

use std::sync::Mutex;
use std::time::{Duration, Instant};

const GAP_MIN: Duration = Duration::from_millis(10);
/// A program that has run for less has not gone on.
const RUN_MIN: Duration = Duration::from_micros(60);
/// No wait counts if the program has had a longer one since the last snapshot.
const OWN_WAIT_MAX: Duration = Duration::from_millis(50);
/// A longer wait is taken for the program's own. A rank that cutline keeps for so long reports that itself.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// A waiting thread is heard from more often.
const SILENCE_MAX: Duration = Duration::from_millis(100);

static GAPS: Mutex<Gaps> = Mutex::new(Gaps::NONE);

struct Gaps {
    is_open: bool,
    /// Between the last snapshot and this one.
    longest_own: Duration,
    sum: Duration,
    last: Option<Gap>,
}

#[derive(Clone, Copy)]
struct Gap {
    from: Instant,
    to: Instant,
    stopped: Duration,
}

/// A snapshot begins. All of these functions need a shield.
pub fn begin() {
    patiently(|gaps| {
        gaps.last.inspect(|gap| gaps.longest_own = gaps.longest_own.max(gap.to - gap.from));
        (gaps.is_open, gaps.sum) = (true, Duration::ZERO);
    });
}

pub fn end() {
    patiently(|gaps| *gaps = Gaps::NONE);
}

/// The pause so far, without a gap that may still grow.
pub fn sum() -> Duration {
    patiently(|gaps| gaps.sum_at(Instant::now())).unwrap_or_default()
}

/// Comes just before the threads are let go.
pub fn note_stop(from: Instant) {
    let to = Instant::now();
    patiently(|gaps| gaps.note(Gap { from, to, stopped: to - from }));
}

/// Of threads that wait at the same time, one is enough.
pub fn note_wait(from: Instant, to: Instant) {
    if let Ok(mut gaps) = GAPS.try_lock() {
        gaps.note(Gap { from, to, stopped: Duration::ZERO });
    }
}

/// In a child of `fork` the lock may be held for ever, and a figure is not worth a wait.
fn patiently<T>(work: impl FnOnce(&mut Gaps) -> T) -> Option<T> {
    let attempt = |_| GAPS.try_lock().inspect_err(|_| rustix::thread::sched_yield()).ok();
    (0..16).find_map(attempt).map(|mut gaps| work(&mut gaps))
}

impl Gaps {
    const NONE: Self = Self { is_open: false, longest_own: Duration::ZERO, sum: Duration::ZERO, last: None };

    fn note(&mut self, new: Gap) {
        match self.last.replace(new) {
            Some(last) if new.from <= last.to + RUN_MIN => {
                let (from, to) = (last.from.min(new.from), last.to.max(new.to));
                self.last = Some(Gap { from, to, stopped: last.stopped + new.stopped });
            }
            Some(last) if self.is_open => self.sum += self.pause_in(last),
            Some(last) => self.longest_own = self.longest_own.max(last.to - last.from),
            None => {}
        }
    }

    fn sum_at(&self, now: Instant) -> Duration {
        let ended = self.last.filter(|gap| self.is_open && now > gap.to + SILENCE_MAX);
        self.sum + ended.map(|gap| self.pause_in(gap)).unwrap_or_default()
    }

    fn pause_in(&self, Gap { from, to, stopped }: Gap) -> Duration {
        let stands_out = self.longest_own <= OWN_WAIT_MAX
            && to - from >= 2 * self.longest_own
            && (to - from).saturating_sub(stopped) <= WAIT_MAX;
        Some(if stands_out { to - from } else { stopped }).filter(|it| *it >= GAP_MIN).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each span is from and to so many milliseconds, and is a stop or not.
    fn pause_ms(own_wait_ms: u64, spans: &[(u64, u64, bool)]) -> u128 {
        let origin = Instant::now();
        let at = |ms| origin + Duration::from_millis(ms);
        let mut gaps = Gaps { is_open: true, longest_own: Duration::from_millis(own_wait_ms), ..Gaps::NONE };
        for &(from, to, is_stop) in spans {
            gaps.note(Gap { from: at(from), to: at(to), stopped: (at(to) - at(from)) * is_stop.into() });
        }
        gaps.sum_at(at(10_000)).as_millis()
    }

    #[test]
    fn stops_and_waits_join_up_and_count_once_but_the_programs_own_waits_do_not() {
        let spans = [
            (0, 4, false),
            (4, 12, true),
            (20, 29, true),
            (42, 54, true),
            (40, 55, false),
            (100, 130, false),
        ];
        assert_eq!(pause_ms(1, &spans), 12 + 15 + 30);
        assert_eq!(pause_ms(14, &spans), 12 + 30);
        assert_eq!(pause_ms(60, &spans), 12);
        assert_eq!(pause_ms(1, &[(0, 200, false), (200, 220, true), (220, 400, false)]), 20);
    }
}
