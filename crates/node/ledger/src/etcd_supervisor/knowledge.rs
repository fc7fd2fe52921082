//! What an etcd supervisor has been told, and when.

use super::cluster_view::{ClusterView, Group};
use super::membership::{Seat, SeatId, host_of};
use super::memory::Memory;
use super::peer_state::{Health, PeerState};
use super::{Settings, founding};
use cutline_protocol::EndedJob;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// A node that has said nothing for this long is left out of the scene.
const SILENCE: Duration = Duration::from_secs(3);
/// For each node of a crowd, in milliseconds: how long one of them bears a worry before it calls the members.
const COMPOSURE_EACH_MS: std::ops::Range<u64> = 20..80;

pub(super) struct Knowledge {
    group: Group,
    pub own: PeerState,
    /// By address.
    heard: BTreeMap<String, (PeerState, Instant)>,
    /// Every address at which a node of the group has been. A lost one's replacement may appear there.
    pub addresses: BTreeSet<String>,
    /// The members whose nodes have had another host in this run than their seats name, and their addresses now.
    pub moved: BTreeMap<SeatId, String>,
    /// Why this node cannot run a member, or cannot call another.
    pub trouble: Option<String>,
    pub is_relied_on: bool,
    /// Since when it has heard nobody, or a member that is not well.
    worried_since: Option<Instant>,
    composure: Duration,
    ended_ledgers: BTreeMap<u64, EndedJob>,
    /// Those of the ended ledgers that some node has been heard to hold.
    pub endings_to_tell: BTreeMap<u64, EndedJob>,
    /// Of the job in this node's own ledger.
    pub reported_end: Option<EndedJob>,
    pub later_ended_jobs: Vec<EndedJob>,
}

impl Knowledge {
    pub(super) fn new(settings: &Settings, memory: &Memory, gave_up: Option<u64>) -> Self {
        let own = PeerState {
            address: settings.address.clone(),
            seat: memory.seat.clone(),
            membership: memory.membership.clone(),
            progress: memory.progress,
            gave_up,
            can_start_anew: gave_up.is_some(),
            ..PeerState::default()
        };
        let addresses = memory.addresses.iter().chain(&settings.seeds).cloned().collect();
        let group = settings.group();
        let composure = Duration::from_millis(fastrand::u64(COMPOSURE_EACH_MS)) * group.crowd();
        let moved = own.seat.iter().filter(|seat| host_of(&seat.address) != host_of(&own.address));
        Self {
            group,
            moved: moved.map(|seat| (seat.id, own.address.clone())).collect(),
            own,
            heard: BTreeMap::new(),
            addresses,
            trouble: None,
            is_relied_on: false,
            worried_since: None,
            composure,
            ended_ledgers: settings.ended_ledgers.clone(),
            endings_to_tell: BTreeMap::new(),
            reported_end: None,
            later_ended_jobs: Vec::new(),
        }
    }

    /// Whether to call the members. They have most to do when all worry at once, so a crowd comes one by one.
    pub(super) fn poll_worry(&mut self, now: Instant) -> bool {
        let others = self.cluster_view(now).others;
        let is_unwell =
            |peer_state: &&PeerState| peer_state.is_member() && peer_state.health != Health::Serving;
        // A ledger is given up by a node that hears a quorum, which in a crowd only the seeds and the members do.
        let is_worried = self.own.can_start_anew || others.is_empty() || others.iter().any(is_unwell);
        self.worried_since = is_worried.then(|| self.worried_since.unwrap_or(now));
        self.worried_since.is_some_and(|since| now >= since + self.composure)
    }

    /// False if members may be missing from the scene only because this node has not called them.
    pub(super) fn has_inquired(&self, now: Instant) -> bool {
        let has_called = self.worried_since.is_some_and(|since| now >= since + self.composure + SILENCE);
        self.composure.is_zero() || self.own.is_member() || has_called
    }

    pub(super) fn cluster_view(&self, now: Instant) -> ClusterView<'_> {
        let is_fresh = |(peer_state, at): &&(PeerState, Instant)| {
            let between_members = peer_state.is_member() && self.own.is_member();
            now < *at + SILENCE + if between_members { Duration::ZERO } else { 2 * self.group.crowd_pace() }
        };
        let others = self.heard.values().filter(is_fresh).map(|(peer_state, _)| peer_state).collect();
        ClusterView { group: self.group, own: &self.own, others }
    }

    /// The card to hand out.
    pub(super) fn peer_state(&self, now: Instant) -> PeerState {
        let cluster_view = self.cluster_view(now);
        let members =
            self.own.membership.iter().flat_map(|membership| membership.seats()).map(|seat| seat.id);
        let hears = members.filter(|id| cluster_view.holder(*id).is_some()).collect();
        PeerState { hears, backs: founding::favourite(&cluster_view).map(str::to_owned), ..self.own.clone() }
    }

    pub(super) fn hear(&mut self, peer_state: PeerState, acquaintances: Vec<String>, now: Instant) {
        if peer_state.address == self.own.address {
            return;
        }
        if let Some((&ledger, &ended)) =
            peer_state.ledger().and_then(|it| self.ended_ledgers.get_key_value(&it))
        {
            self.endings_to_tell.insert(ledger, ended);
            self.addresses.insert(peer_state.address);
            return;
        }
        if self.own.defers_to(&peer_state) {
            self.own.membership.clone_from(&peer_state.membership);
        }
        if let Some(seat) = peer_state.seat.as_ref().filter(|_| peer_state.is_member())
            && (host_of(&seat.address) != host_of(&peer_state.address) || self.moved.contains_key(&seat.id))
        {
            self.moved.insert(seat.id, peer_state.address.clone());
        }
        self.addresses.extend(acquaintances);
        self.addresses.insert(peer_state.address.clone());
        self.heard.insert(peer_state.address.clone(), (peer_state, now));
    }

    /// In a crowd, a node may never hear the members themselves. Their own word outranks this.
    pub(super) fn hear_of_moves(&mut self, moved: BTreeMap<SeatId, String>) {
        for (seat, address) in moved {
            if self.own.membership.as_ref().is_some_and(|it| it.has(seat)) && self.own.seat_id() != Some(seat)
            {
                self.moved.entry(seat).or_insert(address);
            }
        }
    }

    /// The seat, with the address at which it is to be called.
    pub(super) fn locate(&self, seat: &Seat) -> Seat {
        Seat { address: self.moved.get(&seat.id).unwrap_or(&seat.address).clone(), ..seat.clone() }
    }

    pub(super) fn hear_endings(&mut self, endings: &BTreeMap<u64, EndedJob>) {
        let ended = self.own.ledger().and_then(|ledger| endings.get(&ledger).copied());
        self.reported_end = self.reported_end.or(ended);
    }

    /// Nothing listens at `address`, so there is no need to wait for its silence.
    pub(super) fn hear_refusal(&mut self, address: &str) {
        self.heard.remove(address);
    }

    pub(super) fn sample_addresses(&self, count: usize) -> Vec<String> {
        fastrand::choose_multiple(self.addresses.iter(), count).into_iter().cloned().collect()
    }
}
