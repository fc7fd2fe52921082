//! How long ranks may go on changing shared files, and so when the files may be rewound.
//!
//! A lease covers a whole incarnation, and is handed down the tree without ever growing. No rank, however
//! cut off, can therefore hold one that ends later than the last that a coordinator granted.

use crate::time::{LEAP, LEASE, LEASE_MARGIN, SILENCE};
use crate::{AgentInstance, Incarnation, Record, Stamp, Term, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// What a host knows of the leases: its coordinator grants none beyond [`SILENCE`] after the sending of the last
/// heartbeat that this host has echoed. So a host that takes over from a silent coordinator has little left to outwait.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LeaseBound {
    term: Term,
    incarnation: Incarnation,
    end_at: Time,
}

impl LeaseBound {
    /// On hearing a new heartbeat. Leases from before `record` end within [`LEASE`], which is sooner.
    pub(crate) fn new(now: Time, heartbeat: Stamp, record: &Record, me: AgentInstance) -> Option<Self> {
        let holds = record.term == heartbeat.term
            && record.suspects.is_empty()
            && record.placement().any(|(_, host)| host.life == me);
        // The margin allows for drift over a lease only.
        let end_at = now + SILENCE + (SILENCE - LEASE) / 20;
        holds.then_some(Self { term: heartbeat.term, incarnation: record.incarnation, end_at })
    }

    pub(crate) fn handle_leap(&mut self, gap: Duration) {
        self.end_at = self.end_at + gap;
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Leases {
    /// The end of all that were ever granted, and of those of incarnations that have been fenced.
    end_at: Time,
    fenced_end_at: Time,
    watched_at: Time,
    /// When each heartbeat was sent that could still bear a lease, newest first.
    heartbeats: VecDeque<Time>,
}

impl Leases {
    /// On taking office by `record`. Whatever a predecessor granted rests on a read of the ledger from before now.
    pub(super) fn inherit(now: Time, record: &Record, lease_bound: Option<LeaseBound>) -> Self {
        let lease_bound =
            lease_bound.filter(|it| it.term.next() == record.term && it.incarnation == record.incarnation);
        let end_at = lease_bound.map_or(now + LEASE, |lease_bound| lease_bound.end_at.min(now + LEASE));
        Self { end_at, fenced_end_at: end_at, watched_at: now, heartbeats: VecDeque::new() }
    }

    /// Only time that was seen passing counts.
    pub(super) fn handle_time(&mut self, now: Time) {
        let before = std::mem::replace(&mut self.watched_at, now);
        if now - before > LEAP {
            let running = [&mut self.end_at, &mut self.fenced_end_at]
                .into_iter()
                .filter(|end| **end + LEASE_MARGIN > before);
            running.for_each(|end| *end = *end + (now - before));
        }
    }

    pub(super) fn handle_heartbeat(&mut self, now: Time) {
        self.heartbeats.retain(|sent_at| now - *sent_at < SILENCE);
        self.heartbeats.push_front(now);
    }

    /// Returns the end of a new lease, when the quietest host is so many heartbeats behind. It comes before that host
    /// would be given up, so a restore after a silent death has nothing left to wait for. See also [`LeaseBound`].
    pub(super) fn grant(&mut self, vouched_at: Time, heartbeats_behind: u64) -> Time {
        let echoed = self.heartbeats.get(heartbeats_behind as usize);
        let until = echoed.map_or(Time::default(), |sent_at| (*sent_at + SILENCE).min(vouched_at + LEASE));
        self.end_at = self.end_at.max(until);
        until
    }

    /// The incarnation gets no more.
    pub(super) fn handle_fence(&mut self) {
        self.fenced_end_at = self.end_at;
    }

    pub(super) fn are_outwaited(&self, now: Time) -> bool {
        now >= self.fenced_end_at + LEASE_MARGIN
    }
}
