//! How a rank learns which of its rings to look at, and how it is woken.
//!
//! Neighbours fall into 64 groups. A rank polls the rings of the groups that it has lately heard from, which
//! is fastest. Anybody else sets a bit in one word, so a poll costs nothing for a neighbour that is quiet.

use super::Segment;
use super::atomic::{AtomicBool, AtomicU64, fence};
use cutline_guest::private::Fd;
use rustix::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

const GROUPS: usize = u64::BITS as usize;

/// A group that has been quiet for so many polls is no longer watched.
pub(super) const POLLS_PER_REVIEW: u32 = 1 << 10;

/// Watching this many groups costs less than their ringing would.
const GROUPS_ALWAYS_WATCHED: u32 = 4;

#[derive(Default)]
#[repr(C, align(128))]
pub(super) struct DoorbellState {
    watched: AtomicU64,
    is_asleep: AtomicBool,
    rung: OwnLine,
}

#[derive(Default)]
#[repr(align(128))]
struct OwnLine(AtomicU64);

/// One rank's bell, as any rank of the node sees it.
pub(crate) struct Doorbell {
    segment: Arc<Segment>,
    slot: usize,
    event: Fd,
}

impl Doorbell {
    pub(crate) fn new(segment: Arc<Segment>, slot: usize, event: Fd) -> Self {
        Self { segment, slot, event }
    }

    pub(super) fn place(&self) -> (&Segment, usize) {
        (&self.segment, self.slot)
    }

    fn state(&self) -> &DoorbellState {
        self.segment.doorbell(self.slot)
    }

    /// The rank in slot `ringer` has written a frame, or made room for one.
    pub(super) fn ring(&self, ringer: usize) {
        // Pairs with the listener's fences: either it sees what we wrote, or we see that it stopped looking.
        fence(SeqCst);
        let (state, group) = (self.state(), 1 << (ringer % GROUPS));
        if state.watched.load(Relaxed) & group == 0 {
            state.rung.0.fetch_or(group, SeqCst);
        }
        self.wake();
    }

    pub(crate) fn wake(&self) {
        let is_asleep = &self.state().is_asleep;
        if is_asleep.load(SeqCst) && is_asleep.swap(false, SeqCst) {
            let _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
        }
    }
}

/// A rank's own side of its bell.
pub(crate) struct Listener {
    pub doorbell: Doorbell,
    /// The peers in each group, by the exchange's numbers.
    groups: [Vec<usize>; GROUPS],
    watched: u64,
    heard: u64,
    polls: u32,
}

impl Listener {
    pub(crate) fn new(doorbell: Doorbell) -> Self {
        Self { doorbell, groups: std::array::from_fn(|_| Vec::new()), watched: 0, heard: 0, polls: 0 }
    }

    pub(crate) fn event(&self) -> BorrowedFd<'_> {
        self.doorbell.event.as_fd()
    }

    pub(crate) fn add(&mut self, slot: usize, peer: usize) {
        self.groups[slot % GROUPS].push(peer);
        self.watch(self.watched | 1 << (slot % GROUPS));
    }

    /// Calls `serve` for every neighbour that may have news. It answers whether there was any.
    #[inline]
    pub(crate) fn poll(&mut self, mut serve: impl FnMut(usize) -> bool) {
        let mut due = self.watched;
        self.polls = self.polls.wrapping_add(1);
        if self.polls.is_multiple_of(POLLS_PER_REVIEW) && self.watched.count_ones() > GROUPS_ALWAYS_WATCHED {
            let heard = std::mem::take(&mut self.heard);
            self.watch(self.watched & heard);
        }
        let rung = &self.doorbell.state().rung.0;
        if rung.load(Relaxed) != 0 {
            let rung = rung.swap(0, SeqCst);
            self.watch(self.watched | rung);
            due |= rung;
        }
        let mut heard = 0;
        while due != 0 {
            let group = due.trailing_zeros();
            due &= due - 1;
            for &peer in &self.groups[group as usize] {
                heard |= u64::from(serve(peer)) << group;
            }
        }
        self.heard |= heard;
        // A batch may have left frames behind, and nobody will ring for those.
        if heard & !self.watched != 0 {
            self.watch(self.watched | heard);
        }
    }

    /// From now on a ring makes the event readable. Poll once more before sleeping on it.
    pub(crate) fn fall_asleep(&self) {
        self.doorbell.state().is_asleep.store(true, SeqCst);
        fence(SeqCst);
    }

    pub(crate) fn get_up(&self) {
        self.doorbell.state().is_asleep.store(false, SeqCst);
    }

    fn watch(&mut self, groups: u64) {
        self.watched = groups;
        self.doorbell.state().watched.store(groups, Relaxed);
        fence(SeqCst);
    }
}
