//! How a rank learns which of its rings to look at, and how it is woken.
//!
//! Neighbours fall into 64 groups. A rank polls the rings of the groups that it has lately heard from, which
//! is fastest. Anybody else sets a bit in one word, so a poll costs nothing for a neighbour that is quiet.
//!
//! Ringing takes a fence, which stalls the writer until its frame has left the core. So a rank that is *spinning* says so,
//! and those whom it watches do not ring at all. When it stops spinning or watching, a frame may still be on its way out
//! of a writer's core, unannounced. It therefore looks once more, long after any store has arrived.

use super::Segment;
use super::atomic::{AtomicBool, AtomicU64, fence};
use cutline_guest::private::Fd;
use rustix::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::compiler_fence;
use std::time::Duration;

const GROUPS: usize = u64::BITS as usize;

/// A group that has been quiet for so many polls is no longer watched.
pub(super) const POLLS_PER_REVIEW: u32 = 1 << 10;

/// Watching this many groups costs less than their ringing would.
const GROUPS_ALWAYS_WATCHED: u32 = 4;

/// A store takes some 0.1 microseconds to leave its core. One that took longer than this would wait out one more sleep.
const SLEEP_MAX_AFTER_SPINNING: Duration = Duration::from_micros(50);

#[derive(Default)]
#[repr(C, align(128))]
pub(super) struct DoorbellState {
    watched: AtomicU64,
    /// The same while the rank spins, and otherwise none.
    need_not_ring: AtomicU64,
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

    #[inline]
    pub(super) fn place(&self) -> (&Segment, usize) {
        (&self.segment, self.slot)
    }

    #[inline]
    fn state(&self) -> &DoorbellState {
        self.segment.doorbell(self.slot)
    }

    /// The rank in slot `ringer` has written a frame, or made room for one.
    #[inline(always)]
    pub(super) fn ring(&self, ringer: usize) {
        // A thread that is descheduled between the two has written its frame.
        compiler_fence(SeqCst);
        let group = 1 << (ringer % GROUPS);
        if self.state().need_not_ring.load(Relaxed) & group == 0 {
            self.ring_for(group);
        }
    }

    fn ring_for(&self, group: u64) {
        // Pairs with the listener's fences: either it sees what we wrote, or we see that it stopped looking.
        fence(SeqCst);
        let state = self.state();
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
    /// No longer watched since the last review, but they may not have known.
    fading: u64,
    /// The peers of the groups that are watched or fading, each with its group's bit.
    polled: Vec<(usize, u64)>,
    heard: u64,
    polls: u32,
    is_spinning: bool,
    /// Since the last review.
    has_spun: bool,
}

impl Listener {
    pub(crate) fn new(doorbell: Doorbell) -> Self {
        let groups = std::array::from_fn(|_| Vec::new());
        let (watched, fading, polled, heard, polls, is_spinning, has_spun) = Default::default();
        Self { doorbell, groups, watched, fading, polled, heard, polls, is_spinning, has_spun }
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
        self.polls = self.polls.wrapping_add(1);
        if self.is_rung() {
            self.watch(self.watched | self.doorbell.state().rung.0.swap(0, SeqCst));
        }
        let is_review_due = self.polls.is_multiple_of(POLLS_PER_REVIEW);
        let dropped = if is_review_due { self.stop_watching_the_quiet() } else { 0 };
        let mut heard = 0;
        for &(peer, group) in &self.polled {
            heard |= if serve(peer) { group } else { 0 };
        }
        self.heard |= heard;
        if is_review_due {
            self.fading = if std::mem::replace(&mut self.has_spun, self.is_spinning) { dropped } else { 0 };
        }
        // A batch may have left frames behind, and nobody will ring for those.
        if is_review_due || heard & !self.watched != 0 {
            self.watch(self.watched | heard);
        }
    }

    /// Like `poll`, but for those that are watched anyway, or `only` for one peer in its slot. It goes on while `serve`
    /// answers. `None` calls for a `poll`.
    #[inline(always)]
    pub(crate) fn glance(
        &mut self,
        only: Option<(usize, usize)>,
        mut serve: impl FnMut(usize) -> Option<bool>,
    ) -> Option<bool> {
        let (only, mut has_news) = (only.map(|(peer, slot)| [(peer, 1 << (slot % GROUPS))]), false);
        for &(peer, group) in only.as_ref().map_or(&self.polled[..], |it| it) {
            if serve(peer)? {
                (self.heard, has_news) = (self.heard | group, true);
            }
        }
        (has_news || !self.is_rung()).then_some(has_news)
    }

    #[inline]
    pub(crate) fn watched_count(&self) -> usize {
        self.polled.len()
    }

    /// The rank expects to poll for a good while without sleeping.
    #[inline]
    pub(crate) fn spin(&mut self) {
        if !self.is_spinning && !self.doorbell.state().is_asleep.load(Relaxed) {
            (self.is_spinning, self.has_spun) = (true, true);
            self.doorbell.state().need_not_ring.store(self.watched, Relaxed);
        }
    }

    /// From now on a ring makes the event readable. Poll once more before sleeping on it, for no longer than this returns.
    pub(crate) fn fall_asleep(&mut self) -> Duration {
        let (state, has_spun) = (self.doorbell.state(), std::mem::take(&mut self.is_spinning));
        if has_spun {
            state.need_not_ring.store(0, Relaxed);
        }
        state.is_asleep.store(true, SeqCst);
        fence(SeqCst);
        if has_spun { SLEEP_MAX_AFTER_SPINNING } else { Duration::MAX }
    }

    pub(crate) fn get_up(&self) {
        self.doorbell.state().is_asleep.store(false, SeqCst);
    }

    #[inline]
    fn is_rung(&self) -> bool {
        self.doorbell.state().rung.0.load(Relaxed) != 0
    }

    /// Returns their groups, which are polled until the next `watch`.
    fn stop_watching_the_quiet(&mut self) -> u64 {
        let heard = std::mem::take(&mut self.heard);
        let dropped =
            if self.watched.count_ones() > GROUPS_ALWAYS_WATCHED { self.watched & !heard } else { 0 };
        self.publish(self.watched & !dropped);
        dropped
    }

    fn watch(&mut self, groups: u64) {
        self.publish(groups);
        self.polled.clear();
        let mut rest = groups | self.fading;
        while rest != 0 {
            let group = rest.trailing_zeros();
            rest &= rest - 1;
            self.polled.extend(self.groups[group as usize].iter().map(|&peer| (peer, 1 << group)));
        }
    }

    fn publish(&mut self, watched: u64) {
        if std::mem::replace(&mut self.watched, watched) != watched {
            let state = self.doorbell.state();
            state.watched.store(watched, Relaxed);
            if self.is_spinning {
                state.need_not_ring.store(watched, Relaxed);
            }
            fence(SeqCst);
        }
    }
}
