//! How widely a piece must be held, and which node is to take its next copy.

use super::copies::Copies;
use super::members::Members;
use super::placement::natural_order;
use crate::{AgentInstance, Epoch, Member, NodeName, PieceName, Record, Settings, Time};
use std::collections::{BTreeMap, BTreeSet};

/// Machines whose names lie closer together than this may share a chassis or a power strip.
const NEIGHBOURHOOD: usize = 8;
/// A rack that the user has not declared gets copies only if that leaves each of its nodes with so many pieces at most.
const PIECES_PER_NODE_MAX: usize = 4;

/// On enough nodes, in as many failure domains as the group can offer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Spread {
    nodes: usize,
    domains: usize,
}

impl Spread {
    pub(super) fn new(settings: &Settings, members: &Members) -> Self {
        Self::among(settings.replicas as usize, &Vec::from_iter(members.facts().map(|it| &it.member)))
    }

    /// What a snapshot needs to commit. A domain in which every disk has lately refused a copy holds none up, and gets
    /// its copies from the repair. Nor does one that some node cannot get a copy to, or whose nodes are too slow.
    pub(super) fn for_commit(settings: &Settings, members: &Members, copies: &Copies) -> Self {
        let able = members
            .facts()
            .map(|it| &it.member)
            .filter(|it| !copies.has_disk_failed(it.life) && !copies.is_overdue(it.life));
        let (all, able) = (Self::new(settings, members), Vec::from_iter(able));
        let broken = copies.broken_routes(settings.timeouts.unreachable());
        let sources = BTreeSet::from_iter(broken.iter().map(|it| it.0).filter(|&it| members.contains(it)));
        let in_reach = sources.into_iter().map(|from| {
            let reached = able.iter().copied().filter(|to| !broken.contains(&(from, to.life)));
            Self::among(all.nodes, &Vec::from_iter(reached)).domains
        });
        Self {
            domains: in_reach.fold(all.domains.min(Self::among(all.nodes, &able).domains), usize::min),
            ..all
        }
    }

    /// What the nodes that stay must hold by themselves, as far as there are enough of them. `None` if all stay.
    pub(super) fn without_leaving(settings: &Settings, members: &Members) -> Option<Self> {
        members.is_any_leaving().then(|| {
            let staying = members.facts().map(|it| &it.member).filter(|it| !members.is_leaving(it.life));
            let staying = Vec::from_iter(staying);
            Self::among(staying.len().min(settings.replicas as usize), &staying)
        })
    }

    fn among(nodes: usize, members: &[&Member]) -> Self {
        if members.iter().any(|it| it.is_domain_inferred) {
            let mut sizes = BTreeMap::<&str, usize>::new();
            members.iter().for_each(|it| *sizes.entry(&it.domain).or_default() += 1);
            let all: usize = sizes.values().sum();
            let room: usize = sizes.values().map(|size| all.min(size * PIECES_PER_NODE_MAX)).sum();
            return Self { nodes, domains: nodes.min(room / all) };
        }
        let mut seen = BTreeSet::new();
        Self { nodes, domains: members.iter().filter(|it| seen.insert(&it.domain)).take(nodes).count() }
    }

    pub(super) fn is_met_by(self, holders: &[&Member]) -> bool {
        holders.len() >= self.nodes && !self.wants_another_domain(holders)
    }

    pub(super) fn is_exceeded_by(self, holders: &[&Member]) -> bool {
        holders.len() > self.nodes
    }

    fn wants_another_domain(self, holders: &[&Member]) -> bool {
        let is_first = |&index: &usize| holders[..index].iter().all(|it| it.domain != holders[index].domain);
        (0..holders.len()).filter(is_first).take(self.domains).count() < self.domains
    }
}

/// A piece that needs another copy.
pub(super) struct Need<'a, 'm> {
    pub(super) piece: PieceName,
    pub(super) spread: Spread,
    pub(super) source: &'m Member,
    /// Those that hold it or soon will.
    pub(super) expected: &'a [&'m Member],
    /// Those that were given it and take too long, or that have no room.
    pub(super) unfit: &'a [&'m Member],
    /// Those that hold this block's last piece, intact or not. Only what they lack need travel there.
    pub(super) partners: &'a [NodeName],
}

pub(super) struct Targets<'m> {
    now: Time,
    members: &'m Members,
    /// All nodes in an order that stays put, so that partners stay the same and copysets few.
    ring: Vec<&'m Member>,
    /// How many pieces of other nodes' blocks each node holds or has been given, by snapshot.
    burdens: BTreeMap<(Epoch, AgentInstance), usize>,
    /// A large group's coordinator. Taking a copy can delay its heartbeat for so long that it is deposed.
    busiest: Option<AgentInstance>,
}

impl<'m> Targets<'m> {
    pub(super) fn new(now: Time, record: &Record, members: &'m Members, copies: &Copies) -> Self {
        let mut ring: Vec<_> = members.facts().map(|facts| &facts.member).collect();
        ring.sort_by_key(|member| natural_order(&member.name));
        let held = members
            .facts()
            .flat_map(|facts| facts.holdings.iter().map(|(piece, _)| (*piece, facts.member.life)));
        let given = copies.orders().map(|order| (order.piece, order.to));
        let mut burdens = BTreeMap::new();
        for (piece, life) in held.chain(given).collect::<BTreeSet<_>>() {
            if record.hosts.get(piece.block.0 as usize).is_none_or(|host| host.life != life) {
                *burdens.entry((piece.snapshot, life)).or_default() += 1;
            }
        }
        Self { now, members, ring, burdens, busiest: members.busy_with_group().first().copied() }
    }

    /// A partner by choice, and otherwise the first node from the far side of the ring on that gives no trouble, is
    /// no holder's neighbour, and does not have its share yet.
    pub(super) fn choose(&self, need: &Need<'_, 'm>, copies: &Copies) -> Option<&'m Member> {
        let Need { piece, spread, source, expected, unfit, partners } = *need;
        let wants_domain = spread.wants_another_domain(expected);
        let is_possible = |target: &&Member| {
            expected.iter().chain(unfit).all(|other| other.life != target.life)
                && !(wants_domain && expected.iter().any(|other| other.domain == target.domain))
                && copies.may_try(self.now, source.life, target.life)
        };
        let (length, copies_wanted) = (self.ring.len(), spread.nodes);
        let holders = Vec::from_iter(expected.iter().filter_map(|it| self.place_of(&it.name)));
        let is_neighbour = |target: &Member| {
            let distance = |place: usize| {
                holders.iter().map(move |it| it.abs_diff(place).min(length - it.abs_diff(place)))
            };
            let mut distances = self.place_of(&target.name).into_iter().flat_map(distance);
            distances.any(|it| {
                it < (length / copies_wanted).min((length / copies_wanted / 2).clamp(2, NEIGHBOURHOOD))
            })
        };
        let drawbacks = |target: &Member| {
            let burden = self.burdens.get(&(piece.snapshot, target.life)).copied().unwrap_or(0);
            let shares = burden / (spread.nodes - 1).max(1);
            (
                copies.failed_at(source.life, target.life),
                self.members.is_avoided(self.now, target.life) || self.members.is_impaired(target.life),
                is_neighbour(target),
                shares,
                Some(target.life) == self.busiest,
            )
        };
        let stride = (length * expected.len().max(1) / copies_wanted).max(1);
        let (before, after) = self.ring.split_at((self.place_of(&source.name)? + stride) % length);
        let partners = partners.iter().filter_map(|name| self.ring.get(self.place_of(name)?));
        let candidates = || partners.clone().chain(after).chain(before).copied().filter(is_possible);
        let flawless = candidates().find(|target| drawbacks(target) == (None, false, false, 0, false));
        flawless.or_else(|| candidates().min_by_key(|target| drawbacks(target)))
    }

    fn place_of(&self, name: &str) -> Option<usize> {
        self.ring.binary_search_by_key(&natural_order(name), |member| natural_order(&member.name)).ok()
    }

    pub(super) fn handle_order(&mut self, piece: PieceName, target: &Member) {
        *self.burdens.entry((piece.snapshot, target.life)).or_default() += 1;
    }
}
