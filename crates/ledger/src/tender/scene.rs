//! What a tender sees at one moment, and the patience with which it acts on what it makes of that.

use super::card::{Card, Health};
use super::council::{Council, Seat, SeatId};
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

pub(super) struct Scene<'a> {
    pub group: Group,
    pub own: &'a Card,
    /// The cards of the nodes that have been heard from lately.
    pub others: Vec<&'a Card>,
}

impl<'a> Scene<'a> {
    pub(super) fn everyone(&self) -> impl Iterator<Item = &'a Card> {
        std::iter::once(self.own).chain(self.others.iter().copied())
    }

    pub(super) fn open_council(&self) -> Option<&'a Council> {
        self.own.council.as_ref().filter(|council| council.is_open())
    }

    /// None if the seat's node is silent, or has come back without its data.
    pub(super) fn holder(&self, seat: SeatId) -> Option<&'a Card> {
        self.everyone().find(|card| card.seat_id() == Some(seat))
    }

    pub(super) fn health(&self, seat: &Seat) -> Option<Health> {
        self.holder(seat.id).map(|card| card.health)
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
    use crate::tender::council::Version;

    pub(crate) fn seat(n: u64) -> Seat {
        let (node, address) = (format!("n{n}"), format!("n{n}:1"));
        Seat { id: SeatId(n), domain: node.clone(), node, address, peer_port: 2, client_port: 3 }
    }

    pub(crate) fn proposal(voters: &[u64]) -> Council {
        let voters = voters.iter().copied().map(seat).collect();
        Council { ledger: 7, version: Version::default(), voters, learner: None }
    }

    pub(crate) fn council(voters: &[u64]) -> Council {
        let proposal = proposal(voters);
        proposal.next_generation(proposal.voters.clone())
    }

    pub(crate) fn blank(n: u64) -> Card {
        Card { address: seat(n).address, seat: Some(seat(n)), ..Card::default() }
    }

    /// A node that knows of `council`, with no etcd running.
    pub(crate) fn idle(n: u64, council: &Council) -> Card {
        Card { council: Some(council.clone()), recorded: council.version, ..blank(n) }
    }

    pub(crate) fn member(n: u64, council: &Council) -> Card {
        Card { health: Health::Serving, ..idle(n, council) }
    }

    /// As the first of `cards` sees it.
    pub(crate) fn scene(working: usize, spares: usize, cards: &[Card]) -> Scene<'_> {
        Scene { group: Group::new(working, spares, 2), own: &cards[0], others: cards[1..].iter().collect() }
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
