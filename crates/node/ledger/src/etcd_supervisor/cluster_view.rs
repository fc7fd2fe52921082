//! What an etcd supervisor sees at one moment, and the patience with which it acts on what it makes of that.

use super::membership::{Membership, Seat, SeatId};
use super::peer_state::{Health, PeerState, Tenure};
use std::time::{Duration, Instant};

/// From this many nodes up, two members are too likely to fail within seconds of each other.
const LARGE_GROUP: usize = 8;
/// So many can all call one node at the same moment and do it no harm.
const HARMLESS_CALLERS: usize = 32;

#[derive(Clone, Copy, Debug)]
pub(super) struct Group {
    /// Working nodes and spares.
    pub nodes: usize,
    /// Enough nodes to run the job, and too many for the rest to do the same.
    pub quorum: usize,
    pub voters_wanted: usize,
}

impl Group {
    pub(super) fn new(working: usize, spares: usize, replicas: usize) -> Self {
        let nodes = working + spares;
        let voters_wanted = if nodes >= LARGE_GROUP || replicas >= 3 { 5 } else { 3 };
        Self { nodes, quorum: working.max(nodes / 2 + 1), voters_wanted }
    }

    /// How many more nodes there are than may all call at once.
    pub(super) fn crowd(self) -> u32 {
        self.nodes.saturating_sub(HARMLESS_CALLERS) as u32
    }

    /// The time between calls when every node calls the same one, which keeps its load bounded.
    pub(super) fn crowd_pace(self) -> Duration {
        Duration::from_millis(100 + 3 * self.nodes as u64)
    }
}

pub(super) struct ClusterView<'a> {
    pub group: Group,
    pub own: &'a PeerState,
    /// The cards of the nodes that have been heard from lately.
    pub others: Vec<&'a PeerState>,
}

impl<'a> ClusterView<'a> {
    pub(super) fn everyone(&self) -> impl Iterator<Item = &'a PeerState> {
        std::iter::once(self.own).chain(self.others.iter().copied())
    }

    pub(super) fn open_membership(&self) -> Option<&'a Membership> {
        self.own.membership.as_ref().filter(|membership| membership.is_open())
    }

    /// None if the seat's node is silent, or has come back without its data.
    pub(super) fn holder(&self, seat: SeatId) -> Option<&'a PeerState> {
        self.everyone().find(|peer_state| peer_state.seat_id() == Some(seat))
    }

    pub(super) fn health(&self, seat: &Seat) -> Option<Health> {
        self.holder(seat.id).map(|peer_state| peer_state.health)
    }

    pub(super) fn is_disk_slow(&self, seat: &Seat) -> bool {
        self.holder(seat.id).is_some_and(|peer_state| peer_state.is_disk_slow)
    }

    pub(super) fn tenure(&self, seat: &Seat) -> Tenure {
        self.holder(seat.id).map_or(Tenure::Staying, |peer_state| peer_state.tenure)
    }

    pub(super) fn staying_voters(&self, membership: &Membership) -> Vec<Seat> {
        membership.voters.iter().filter(|seat| self.tenure(seat) == Tenure::Staying).cloned().collect()
    }

    pub(super) fn is_serving(&self, seat: &Seat) -> bool {
        self.health(seat) == Some(Health::Serving)
    }
}

/// Something to do, if it still seems right after all this time.
pub(super) type Verdict<T> = Option<(T, Duration)>;

/// Holds a verdict back until it has stood unchanged for as long as it asks.
pub(super) struct Patience<T>(Option<((T, Duration), Instant)>);

impl<T: Clone + PartialEq> Patience<T> {
    pub(super) fn new() -> Self {
        Self(None)
    }

    pub(super) fn ripen(&mut self, verdict: Verdict<T>, now: Instant) -> Option<T> {
        if self.0.as_ref().map(|(standing, _)| standing) != verdict.as_ref() {
            self.0 = verdict.map(|verdict| (verdict, now));
        }
        let ((action, wait), since) = self.0.as_ref()?;
        (now >= *since + *wait).then(|| action.clone())
    }
}

#[cfg(test)]
pub(super) mod fixtures {
    use super::*;
    use crate::etcd_supervisor::membership::Version;

    pub(crate) fn seat(n: u64) -> Seat {
        let (node, address) = (format!("n{n}"), format!("n{n}:1"));
        Seat { id: SeatId(n), domain: node.clone(), node, address, peer_port: 2, client_port: 3 }
    }

    pub(crate) fn proposal(voters: &[u64]) -> Membership {
        let voters = voters.iter().copied().map(seat).collect();
        Membership { ledger: 7, version: Version::default(), voters, learner: None }
    }

    pub(crate) fn membership(voters: &[u64]) -> Membership {
        let proposal = proposal(voters);
        proposal.next_generation(proposal.voters.clone())
    }

    pub(crate) fn blank(n: u64) -> PeerState {
        PeerState { address: seat(n).address, seat: Some(seat(n)), ..PeerState::default() }
    }

    /// A node that knows of `membership`, with no etcd running.
    pub(crate) fn idle(n: u64, membership: &Membership) -> PeerState {
        PeerState { membership: Some(membership.clone()), recorded: membership.version, ..blank(n) }
    }

    pub(crate) fn member(n: u64, membership: &Membership) -> PeerState {
        PeerState { health: Health::Serving, ..idle(n, membership) }
    }

    /// As the first of `peer_states` sees it.
    pub(crate) fn cluster_view(working: usize, spares: usize, peer_states: &[PeerState]) -> ClusterView<'_> {
        ClusterView {
            group: Group::new(working, spares, 2),
            own: &peer_states[0],
            others: peer_states[1..].iter().collect(),
        }
    }

    #[test]
    fn a_verdict_that_changes_waits_afresh() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut patience = Patience::new();
        assert_eq!(patience.ripen(Some(('a', second)), start), None);
        assert_eq!(patience.ripen(Some(('b', second)), start + second), None);
        assert_eq!(patience.ripen(Some(('b', second)), start + 2 * second), Some('b'));
        assert_eq!(patience.ripen(None, start + 3 * second), None);
    }
}
