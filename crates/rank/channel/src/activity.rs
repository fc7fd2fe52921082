//! What the channels know of a rank that waits: whether anything has happened lately, and for whom it waits.

use crate::endpoint::{Endpoint, State};
use crate::message::{LANES, Lane};
use cutline_protocol::audit::Tally;
use cutline_protocol::wait::{Awaited, RANKS_NAMED_MAX};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static ACTIVITY: AtomicU32 = AtomicU32::new(0);

/// Changes with all that can end a wait: a frame, a completion, a send, a receive, or a probe that finds something.
/// Markers do not count, so snapshots leave it alone.
#[inline]
pub fn activity() -> u32 {
    ACTIVITY.load(Relaxed)
}

/// Only for the thread that holds the endpoint.
#[inline]
pub(crate) fn note() {
    ACTIVITY.store(activity().wrapping_add(1), Relaxed);
}

impl Endpoint {
    /// For the checkpointer. `None` while this rank has something to send that needs no word from a peer's program.
    ///
    /// The counts are those of a wait only if [`activity`] is the same before and after the call.
    pub fn counts_if_idle(&self) -> Option<(Tally, Awaited)> {
        self.as_checkpointer(|State { exchange, .. }| {
            let peers = &mut exchange.peers;
            if peers.list.iter().any(|peer| peer.has_frames() || peer.outbox.has_loans()) {
                return None;
            }
            let probed = exchange.missed_probe.filter(|(at, _)| *at == activity());
            let mut senders = BTreeSet::from_iter(probed.map(|(_, from)| from));
            for lane in 0..LANES as u8 {
                senders.extend(peers.common.receive_queues.lane(Lane(lane)).posted.senders());
            }
            let offered = peers.list.iter().filter(|peer| !peer.outbox.is_empty());
            let receivers = Vec::from_iter(offered.map(|peer| peer.rank).take(RANKS_NAMED_MAX + 1));
            // An MPI keeps receives from anybody posted for its own purposes.
            if senders.len() + receivers.len() > 1 {
                senders.remove(&None);
            }
            let senders = senders.into_iter().take(RANKS_NAMED_MAX + 1).collect();
            Some((peers.common.cut.current_tally(), Awaited { senders, receivers }))
        })
    }
}
