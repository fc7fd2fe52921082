//! The copies that are on their way, and the choice of where the next one goes.
//!
//! One mechanism serves the second copy of a new snapshot, the repair of an old one, and the fetch before
//! a restore: a node is ordered to fetch a piece from another, and later lists it among its holdings.

use super::members::Members;
use crate::{
    CopyFault, CopyId, CopyOrder, Digest, Event, Life, Member, PieceName, Settings, Stamp, Term, Time,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// More at once from one node would only make each of them slower.
const PER_SOURCE_MAX: usize = 4;
const SHUN_DISK: Duration = Duration::from_secs(5);
const SHUN_ROUTE: Duration = Duration::from_secs(1);
/// A route that has failed is the last resort for this long.
const DISTRUST: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub(super) struct Copies {
    last_id: Stamp,
    under_way: BTreeMap<PieceName, Vec<Transfer>>,
    disk_failed_at: BTreeMap<Life, Time>,
    route_failed_at: BTreeMap<(Life, Life), Time>,
    /// Hosts whose disk refused the piece that they are to restore.
    unfit_hosts: BTreeSet<Life>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    pub(super) order: CopyOrder,
    pub(super) ordered_at: Time,
    is_for_restore: bool,
}

/// How widely a piece must be held: on enough nodes, in as many failure domains as the group can offer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Spread {
    nodes: usize,
    domains: usize,
}

impl Spread {
    pub(super) fn new(settings: &Settings, members: &Members) -> Self {
        let nodes = settings.replicas as usize;
        Self { nodes, domains: nodes.min(count_domains(members.facts().map(|facts| &facts.member))) }
    }

    pub(super) fn is_met_by(self, holders: &[&Member]) -> bool {
        holders.len() >= self.nodes && !self.wants_another_domain(holders)
    }

    /// How many copies of each piece lie away from its host, and so how many each node should take.
    pub(super) fn copies_elsewhere(self) -> usize {
        self.nodes - 1
    }

    pub(super) fn wants_another_domain(self, holders: &[&Member]) -> bool {
        count_domains(holders.iter().copied()) < self.domains
    }
}

fn count_domains<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    members.map(|member| &member.domain).collect::<BTreeSet<_>>().len()
}

impl Copies {
    pub(super) fn new(term: Term) -> Self {
        Self {
            last_id: Stamp { term, number: 0 },
            under_way: BTreeMap::new(),
            disk_failed_at: BTreeMap::new(),
            route_failed_at: BTreeMap::new(),
            unfit_hosts: BTreeSet::new(),
        }
    }

    pub(super) fn orders(&self) -> Vec<CopyOrder> {
        self.under_way.values().flatten().map(|transfer| transfer.order).collect()
    }

    pub(super) fn of(&self, piece: PieceName) -> &[Transfer] {
        self.under_way.get(&piece).map_or(&[], Vec::as_slice)
    }

    pub(super) fn cannot_store_own_piece(&self, host: Life) -> bool {
        self.unfit_hosts.contains(&host)
    }

    /// Drops the transfers that have failed or lost an end, and remembers whose fault that was.
    pub(super) fn review(&mut self, now: Time, members: &Members, events: &mut Vec<Event>) {
        self.unfit_hosts.clear();
        self.disk_failed_at.retain(|_, failed_at| now - *failed_at < DISTRUST);
        self.route_failed_at.retain(|_, failed_at| now - *failed_at < DISTRUST);
        for transfers in self.under_way.values_mut() {
            transfers.retain(|&Transfer { order, is_for_restore, .. }| {
                let Some(target) = members.facts_of(order.to).filter(|_| members.contains(order.from)) else {
                    return false;
                };
                match target.failed_copies.iter().find(|(id, _)| *id == order.id) {
                    None => return true,
                    Some((_, CopyFault::Source(_))) => {
                        self.route_failed_at.insert((order.from, order.to), now);
                    }
                    Some((_, CopyFault::Disk(reason))) => {
                        if self.disk_failed_at.insert(order.to, now).is_none() {
                            let message = format!(
                                "{} cannot store copies, so they go elsewhere if they can: {reason}",
                                target.member.name
                            );
                            events.push(Event::Warning { message });
                        }
                        self.unfit_hosts.extend(is_for_restore.then_some(order.to));
                    }
                }
                false
            });
        }
    }

    pub(super) fn retain(&mut self, mut is_wanted: impl FnMut(&CopyOrder) -> bool) {
        self.under_way.retain(|_, transfers| {
            transfers.retain(|transfer| is_wanted(&transfer.order));
            !transfers.is_empty()
        });
    }

    /// False for a short while after a failure, so that it is not repeated in a tight loop.
    pub(super) fn may_try(&self, now: Time, from: Life, to: Life) -> bool {
        self.disk_failed_at.get(&to).is_none_or(|&failed_at| now - failed_at >= SHUN_DISK)
            && self.route_failed_at.get(&(from, to)).is_none_or(|&failed_at| now - failed_at >= SHUN_ROUTE)
    }

    /// When this way last failed, if it did so lately.
    pub(super) fn failed_at(&self, from: Life, to: Life) -> Option<Time> {
        self.disk_failed_at.get(&to).max(self.route_failed_at.get(&(from, to))).copied()
    }

    /// The best of `holders` for `to` to fetch from, unless all are busy.
    pub(super) fn source(&self, now: Time, holders: &[&Member], to: Life) -> Option<Life> {
        let busy =
            |from| self.under_way.values().flatten().filter(|transfer| transfer.order.from == from).count();
        let sources = holders.iter().map(|holder| holder.life).filter(|&from| self.may_try(now, from, to));
        let (_, busy, from) = sources.map(|from| (self.failed_at(from, to), busy(from), from)).min()?;
        (busy < PER_SOURCE_MAX).then_some(from)
    }

    pub(super) fn order(
        &mut self,
        now: Time,
        (piece, digest): (PieceName, Option<Digest>),
        (from, to): (Life, Life),
        is_for_restore: bool,
    ) {
        self.last_id.number += 1;
        let order = CopyOrder { id: CopyId(self.last_id), piece, digest, from, to };
        self.under_way.entry(piece).or_default().push(Transfer { order, ordered_at: now, is_for_restore });
    }
}
