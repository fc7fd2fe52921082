//! The copies that are on their way, and the ways that have lately failed.
//!
//! One mechanism serves the second copy of a new snapshot, the repair of an old one, and the fetch before
//! a restore: a node is ordered to fetch a piece from another, and later lists it among its holdings.

use super::members::Members;
use crate::{
    AgentInstance, CopyFault, CopyId, CopyOrder, Digest, Event, Member, PieceName, Stamp, Term, Time,
};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// More at once from one node would only make each of them slower.
const PER_SOURCE_MAX: usize = 4;
const SHUN_DISK: Duration = Duration::from_secs(5);
const SHUN_ROUTE: Duration = Duration::from_secs(1);
/// A route that has failed is the last resort for this long.
const DISTRUST: Duration = Duration::from_secs(300);
/// How long a snapshot waits for a slow node or a broken route before something is given up for the sake of a commit.
pub(super) const COPY_PATIENCE: Duration = Duration::from_secs(90);

#[derive(Clone, Debug)]
pub(super) struct Copies {
    last_id: Stamp,
    under_way: BTreeMap<PieceName, Vec<Transfer>>,
    /// How many of those come from each node.
    sending: BTreeMap<AgentInstance, usize>,
    disk_failed_at: BTreeMap<AgentInstance, Time>,
    /// Those of them that have taken no copy since.
    refusing: BTreeSet<AgentInstance>,
    route_failed_at: BTreeMap<(AgentInstance, AgentInstance), Time>,
    /// Those of them that have carried no copy since, and when they began to fail.
    route_failing_since: BTreeMap<(AgentInstance, AgentInstance), Time>,
    /// Slow nodes that have kept the open snapshot waiting for a copy for too long.
    overdue: BTreeSet<AgentInstance>,
    /// Hosts whose disk refused the piece that they are to restore.
    unfit_hosts: BTreeSet<AgentInstance>,
    /// The fetches of this restore that have failed for another reason, by host.
    failed_fetches: BTreeMap<AgentInstance, FailedFetches>,
}

#[derive(Clone, Debug)]
struct FailedFetches {
    first_at: Time,
    last_at: Time,
    piece: PieceName,
    reason: String,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    pub(super) order: CopyOrder,
    pub(super) ordered_at: Time,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Purpose {
    /// It follows a piece that is still being written.
    Draft,
    Repair(Digest),
    Restore(Digest),
    /// It is needed only if that node turns out to be dead, and is called off if it answers.
    Precaution {
        digest: Digest,
        late: AgentInstance,
    },
}

impl Purpose {
    pub(super) fn late(self) -> Option<AgentInstance> {
        if let Self::Precaution { late, .. } = self { Some(late) } else { None }
    }
}

impl Copies {
    pub(super) fn new(term: Term) -> Self {
        Self {
            last_id: Stamp { term, number: 0 },
            under_way: BTreeMap::new(),
            sending: BTreeMap::new(),
            disk_failed_at: BTreeMap::new(),
            refusing: BTreeSet::new(),
            route_failed_at: BTreeMap::new(),
            route_failing_since: BTreeMap::new(),
            overdue: BTreeSet::new(),
            unfit_hosts: BTreeSet::new(),
            failed_fetches: BTreeMap::new(),
        }
    }

    pub(super) fn orders(&self) -> impl Iterator<Item = CopyOrder> {
        self.under_way.values().flatten().map(|transfer| transfer.order)
    }

    pub(super) fn of(&self, piece: PieceName) -> &[Transfer] {
        self.under_way.get(&piece).map_or(&[], Vec::as_slice)
    }

    pub(super) fn cannot_store_own_piece(&self, host: AgentInstance) -> bool {
        self.unfit_hosts.contains(&host)
    }

    /// The piece that this host has failed to fetch again and again, for so long, and the last reason.
    pub(super) fn find_hopeless_fetch(
        &self,
        host: AgentInstance,
        patience: Duration,
    ) -> Option<(PieceName, &str)> {
        let failed = self.failed_fetches.get(&host).filter(|it| it.last_at - it.first_at >= patience)?;
        Some((failed.piece, &failed.reason))
    }

    pub(super) fn handle_fence(&mut self) {
        self.failed_fetches.clear();
    }

    /// Drops the transfers that have failed, lost an end or lost their point, and remembers whose fault that was.
    pub(super) fn review(&mut self, now: Time, members: &Members, events: &mut Vec<Event>) {
        self.unfit_hosts.clear();
        self.disk_failed_at.retain(|_, failed_at| now - *failed_at < DISTRUST);
        self.refusing.retain(|life| self.disk_failed_at.contains_key(life));
        self.route_failed_at.retain(|_, failed_at| now - *failed_at < DISTRUST);
        self.route_failing_since.retain(|route, _| self.route_failed_at.contains_key(route));
        let transfers = Vec::from_iter(self.under_way.values().flatten().copied());
        let failed = BTreeSet::from_iter(
            transfers
                .iter()
                .filter(|transfer| self.has_failed(now, transfer, members, events))
                .map(|transfer| transfer.order.id),
        );
        self.retain(|order| !failed.contains(&order.id));
    }

    pub(super) fn find_overdue(&mut self, now: Time, members: &Members, patience: Duration) {
        let drafts = self.under_way.values().flatten().filter(|it| matches!(it.purpose, Purpose::Draft));
        let old = drafts.filter(|it| now - it.ordered_at > patience).map(|it| it.order);
        let lacks = |order: &CopyOrder| {
            members
                .facts_of(order.to)
                .is_some_and(|it| it.holdings.iter().all(|(held, _)| *held != order.piece))
        };
        self.overdue = old.filter(|it| members.is_impaired(it.to) && lacks(it)).map(|it| it.to).collect();
    }

    pub(super) fn is_overdue(&self, life: AgentInstance) -> bool {
        self.overdue.contains(&life)
    }

    fn has_failed(
        &mut self,
        now: Time,
        transfer: &Transfer,
        members: &Members,
        events: &mut Vec<Event>,
    ) -> bool {
        let CopyOrder { id, piece, from, to, .. } = transfer.order;
        let Some(target) = members.facts_of(to).filter(|_| members.contains(from)) else { return true };
        match target.failed_copies.iter().find(|(failed, _)| *failed == id) {
            None => {
                let is_since = self.disk_failed_at.get(&to).is_some_and(|&at| at < transfer.ordered_at);
                let has_arrived = || target.holdings.iter().any(|(held, _)| *held == piece);
                if is_since && has_arrived() {
                    self.refusing.remove(&to);
                }
                if self.route_failing_since.contains_key(&(from, to)) && has_arrived() {
                    self.route_failing_since.remove(&(from, to));
                }
                return transfer.purpose.late().is_some_and(|late| members.is_fresh(now, late));
            }
            Some((_, CopyFault::Source(reason))) => {
                self.route_failed_at.insert((from, to), now);
                self.route_failing_since.entry((from, to)).or_insert(now);
                if !matches!(transfer.purpose, Purpose::Restore(_)) {
                    return true;
                }
                let first_at = self.failed_fetches.get(&to).map_or(now, |it| it.first_at);
                let failed = FailedFetches { first_at, last_at: now, piece, reason: reason.clone() };
                self.failed_fetches.insert(to, failed);
            }
            Some((_, CopyFault::Disk(reason))) => {
                let is_news = self.disk_failed_at.insert(to, now).is_none();
                self.refusing.insert(to);
                let is_for_restore = matches!(transfer.purpose, Purpose::Restore(_));
                let upshot = match is_for_restore {
                    true => "its ranks' snapshot, so the restore needs room there, or a spare",
                    false => "copies, so they go elsewhere if they can",
                };
                let message = format!("{} cannot store {upshot}: {reason}", target.member.name);
                events.extend((is_news || is_for_restore).then_some(Event::Warning { message }));
                self.unfit_hosts.extend(is_for_restore.then_some(to));
            }
        }
        true
    }

    pub(super) fn retain(&mut self, mut is_wanted: impl FnMut(&CopyOrder) -> bool) {
        self.under_way.retain(|_, transfers| {
            for dropped in transfers.extract_if(.., |transfer| !is_wanted(&transfer.order)) {
                self.sending.entry(dropped.order.from).and_modify(|count| *count -= 1);
            }
            !transfers.is_empty()
        });
        self.sending.retain(|_, count| *count > 0);
    }

    /// Makes this way the last resort for a while. Returns false if it was already.
    pub(super) fn distrust(&mut self, now: Time, from: AgentInstance, to: AgentInstance) -> bool {
        self.route_failed_at.insert((from, to), now).is_none()
    }

    /// False for a short while after a failure, so that it is not repeated in a tight loop.
    pub(super) fn may_try(&self, now: Time, from: AgentInstance, to: AgentInstance) -> bool {
        self.disk_failed_at.get(&to).is_none_or(|&failed_at| now - failed_at >= SHUN_DISK)
            && self.route_failed_at.get(&(from, to)).is_none_or(|&failed_at| now - failed_at >= SHUN_ROUTE)
    }

    pub(super) fn has_disk_failed(&self, life: AgentInstance) -> bool {
        self.refusing.contains(&life)
    }

    pub(super) fn has_any_route_failed(&self) -> bool {
        !self.route_failed_at.is_empty()
    }

    pub(super) fn has_route_failed(&self, from: AgentInstance, to: AgentInstance) -> bool {
        self.route_failed_at.contains_key(&(from, to))
    }

    /// They may have been mended, and nothing else would show that.
    pub(super) fn try_broken_routes_again(&mut self) {
        self.route_failing_since.clear();
    }

    /// The ways, from and to, on which every copy has failed for so long.
    pub(super) fn broken_routes(&self, patience: Duration) -> BTreeSet<(AgentInstance, AgentInstance)> {
        let failing = self.route_failing_since.iter();
        failing
            .filter(|&(route, &since)| self.route_failed_at[route] - since >= patience)
            .map(|it| *it.0)
            .collect()
    }

    /// When this way last failed, if it did so lately.
    pub(super) fn failed_at(&self, from: AgentInstance, to: AgentInstance) -> Option<Time> {
        self.disk_failed_at.get(&to).max(self.route_failed_at.get(&(from, to))).copied()
    }

    /// The best of `holders` for `to` to fetch from, unless all are busy.
    pub(super) fn source(
        &self,
        now: Time,
        members: &Members,
        holders: &[&Member],
        to: AgentInstance,
    ) -> Option<AgentInstance> {
        let busy = |from| self.sending.get(&from).copied().unwrap_or(0);
        let sources = holders.iter().map(|holder| holder.life).filter(|&from| self.may_try(now, from, to));
        let (.., busy, from) = sources
            .map(|from| (self.failed_at(from, to), Reverse(members.sending_limit(from)), busy(from), from))
            .min()?;
        (busy < PER_SOURCE_MAX).then_some(from)
    }

    pub(super) fn order(
        &mut self,
        now: Time,
        piece: PieceName,
        purpose: Purpose,
        from: AgentInstance,
        to: AgentInstance,
    ) {
        let digest = match purpose {
            Purpose::Draft => None,
            Purpose::Repair(digest) | Purpose::Restore(digest) | Purpose::Precaution { digest, .. } => {
                Some(digest)
            }
        };
        self.last_id.number += 1;
        let order = CopyOrder { id: CopyId(self.last_id), piece, digest, from, to };
        self.under_way.entry(piece).or_default().push(Transfer { order, ordered_at: now, purpose });
        *self.sending.entry(from).or_default() += 1;
    }
}
