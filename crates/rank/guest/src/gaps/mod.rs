//! Times the pause as the program meets it: the sum of the *gaps*, of 10 ms or more, in which it stands still.
//!
//! A gap is made of *stops*, in which cutline has the threads parked, and of waits for messages. Those show what happens to other
//! ranks and on the network, whatever the cause. But a program has waits of its own, which its [`habit`] excuses.

mod habit;
#[cfg(test)]
mod tests;

use habit::{Habit, Waits};
use std::cell::Cell;
use std::sync::Mutex;
use std::time::{Duration, Instant};

const GAP_MIN: Duration = Duration::from_millis(10);
/// A program that has run for less has not gone on.
const RUN_MIN: Duration = Duration::from_micros(60);

static GAPS: Mutex<Gaps> = Mutex::new(Gaps::NONE);

/// Where a thread is.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
enum Place {
    Elsewhere = 0,
    InCall,
    /// Likewise, and it has waited there.
    Stuck,
}

// SAFETY: zero is a valid `Place`, and no reference to one leaves the function that took it.
crate::per_thread!(unsafe fn place() -> &Cell<Place> = "cutline_gaps");

struct Gaps {
    /// When the open snapshot or the present rest began.
    since: Option<Instant>,
    /// The length of all rests before that.
    age: Duration,
    habit: Habit,
    open: Option<Tally>,
    /// It may still grow.
    last: Option<Gap>,
}

/// The gaps of one snapshot.
#[derive(Clone, Copy)]
struct Tally {
    stopped: Duration,
    waits: Waits,
}

#[derive(Clone, Copy)]
struct Gap {
    from: Instant,
    to: Instant,
    stopped: Duration,
}

/// A snapshot begins. All of these functions need a shield.
pub fn begin() {
    patiently(|gaps| gaps.turn(Instant::now(), true));
}

pub fn end() {
    patiently(|gaps| gaps.turn(Instant::now(), false));
}

/// A restored program begins with waits that it will not have again, and by another clock.
pub fn forget() {
    patiently(|gaps| *gaps = Gaps::NONE);
}

/// The pause so far.
pub fn sum() -> Duration {
    patiently(|gaps| gaps.sum_at(Instant::now())).unwrap_or_default()
}

/// Comes just before the threads are let go.
pub fn note_stop(from: Instant) {
    let to = Instant::now();
    patiently(|gaps| gaps.note(Gap { from, to, stopped: to - from }));
}

/// Says whether this thread is in a blocking call from now on. The program does not go on while a call's messages trickle
/// in, so all waits in one are one gap. This alone needs no shield.
#[inline]
pub fn note_call(is_in_call: bool) {
    place().set(if is_in_call { Place::InCall } else { Place::Elsewhere });
}

/// Of threads that wait at the same time, one is enough.
pub fn note_wait(from: Instant, to: Instant) {
    if let Ok(mut gaps) = GAPS.try_lock() {
        gaps.note_wait(place(), from, to);
    }
}

/// In a child of `fork` the lock may be held for ever, and a figure is not worth a wait.
fn patiently<T>(work: impl FnOnce(&mut Gaps) -> T) -> Option<T> {
    let attempt = |_| GAPS.try_lock().inspect_err(|_| rustix::thread::sched_yield()).ok();
    (0..16).find_map(attempt).map(|mut gaps| work(&mut gaps))
}

impl Gaps {
    const NONE: Self = Self { since: None, age: Duration::ZERO, habit: Habit::NONE, open: None, last: None };

    fn note_wait(&mut self, place: &Cell<Place>, from: Instant, to: Instant) {
        let from = self.last.filter(|_| place.get() == Place::Stuck).map_or(from, |last| from.min(last.to));
        place.update(|it| if it == Place::InCall { Place::Stuck } else { it });
        self.note(Gap { from, to, stopped: Duration::ZERO });
    }

    fn note(&mut self, new: Gap) {
        match self.last.replace(new) {
            Some(last) if new.from <= last.to + RUN_MIN => {
                let (from, to) = (last.from.min(new.from), last.to.max(new.to));
                self.last = Some(Gap { from, to, stopped: last.stopped + new.stopped });
            }
            // Most are far too short to matter, and this is on the path of every message.
            Some(last) if last.to - last.from >= GAP_MIN / 2 => self.book(last),
            _ => {}
        }
    }

    #[cold]
    fn book(&mut self, gap: Gap) {
        let since = *self.since.get_or_insert(gap.from);
        match &mut self.open {
            Some(tally) => tally.add(gap, since),
            None => self.habit.add(gap.waited_since(since), self.age + (gap.to - since)),
        }
    }

    /// A gap that goes on is booked in two parts.
    fn turn(&mut self, now: Instant, opens: bool) {
        if !opens && self.open.is_none() && self.since.is_some() {
            return;
        }
        if let Some(last) = self.last {
            self.book(last);
            self.last = Some(Gap { from: last.to, stopped: Duration::ZERO, ..last });
        }
        if let Some(since) = self.since.replace(now).filter(|_| self.open.is_none()) {
            self.age += now - since;
            self.habit.reach(self.age);
        }
        self.open = opens.then_some(Tally { stopped: Duration::ZERO, waits: Waits::NONE });
    }

    fn sum_at(&self, now: Instant) -> Duration {
        let (Some(mut tally), Some(since)) = (self.open, self.since) else { return Duration::ZERO };
        self.last.into_iter().for_each(|gap| tally.add(gap, since));
        tally.stopped + self.habit.excess(&tally.waits, self.age, now - since)
    }
}

impl Tally {
    fn add(&mut self, gap: Gap, since: Instant) {
        if gap.to - gap.from.max(since) >= GAP_MIN {
            self.stopped += gap.stopped;
            self.waits.add(gap.waited_since(since));
        }
    }
}

impl Gap {
    fn waited_since(self, since: Instant) -> Duration {
        (self.to - self.from.max(since)).saturating_sub(self.stopped)
    }
}
