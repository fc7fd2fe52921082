//! Virtual time: an agenda of things to do, and each machine's own imperfect clock.

use crate::Group;
use crate::group::Pid;
use cutline_protocol::Time;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub(crate) type Job = Box<dyn FnOnce(&mut Group)>;

/// Jobs in order of their time, and of their booking where the times are equal.
#[derive(Default)]
pub(crate) struct Agenda {
    /// The time in microseconds, the booking's number, and the job's slot.
    queue: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<(Option<Pid>, Job)>>,
    free_slots: Vec<usize>,
    bookings: u64,
}

impl Agenda {
    fn book(&mut self, at: Duration, owner: Option<Pid>, job: Job) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some((owner, job));
        self.bookings += 1;
        self.queue.push(Reverse((at.as_micros() as u64, self.bookings, slot)));
    }

    fn take_due(&mut self, by: Duration) -> Option<(Duration, Option<Pid>, Job)> {
        let &Reverse((at_us, _, slot)) =
            self.queue.peek().filter(|next| next.0.0 <= by.as_micros() as u64)?;
        self.queue.pop();
        self.free_slots.push(slot);
        let (owner, job) = self.slots[slot].take()?;
        Some((Duration::from_micros(at_us), owner, job))
    }
}

/// Starts anywhere, and runs up to a thousandth fast or slow.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin_us: u64,
    us_per_second: u64,
}

impl Clock {
    pub(crate) fn draw(dice: &mut fastrand::Rng) -> Self {
        Self { origin_us: dice.u64(..100_000_000), us_per_second: dice.u64(999_000..=1_001_000) }
    }

    pub(crate) fn jump(&mut self, ahead: Duration) {
        self.origin_us += ahead.as_micros() as u64;
    }

    pub(crate) fn read(self, now: Duration) -> Time {
        Time(Duration::from_micros(self.origin_us + now.as_micros() as u64 * self.us_per_second / 1_000_000))
    }
}

impl Group {
    /// A random time in this range of milliseconds.
    pub(crate) fn some_ms(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.dice.u64(range.start * 1000..range.end * 1000))
    }

    /// Books something that the world does, whatever becomes of any process.
    pub(crate) fn after(&mut self, delay: Duration, job: impl FnOnce(&mut Self) + 'static) {
        self.agenda.book(self.now + delay, None, Box::new(job));
    }

    /// Books something that a process does.
    pub(crate) fn later(&mut self, pid: Pid, delay: Duration, job: impl FnOnce(&mut Self) + 'static) {
        self.agenda.book(self.now + delay, Some(pid), Box::new(job));
    }

    /// A dead process does nothing, and a frozen one does it when it thaws.
    pub(crate) fn run_as(&mut self, pid: Pid, job: Job) {
        match self.processes[pid.0].as_mut().map(|process| &mut process.backlog) {
            None => {}
            Some(Some(backlog)) => backlog.push(job),
            Some(None) => job(self),
        }
    }

    /// Does the next thing. Returns false if nothing is left to do before `deadline`.
    pub(crate) fn step(&mut self, deadline: Duration) -> bool {
        let Some((at, owner, job)) = self.agenda.take_due(deadline) else {
            self.now = deadline;
            return false;
        };
        self.now = self.now.max(at);
        match owner {
            Some(pid) => self.run_as(pid, job),
            None => job(self),
        }
        true
    }
}
