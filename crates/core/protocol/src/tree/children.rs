//! The links below a node.

use super::abridged::Crossed;
use super::{Down, FANOUT, Grant, LinkId, Up};
use crate::crowd::Crowd;
use crate::time::{HEARTBEAT, SILENCE};
use crate::{Action, DesiredState, Incarnation, Stamp, Status, Time};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// Beyond this, a node that does not belong here is sent on to a child. So a thousand that start at once,
/// all knowing only the coordinator, do not all get the desired state from it.
const GUESTS_MAX: usize = FANOUT * 2;
/// In a large group, a node with no new heartbeat repeats the old, so that its children leave the search to it.
const REPEAT_AFTER: Duration = HEARTBEAT.saturating_mul(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Children {
    /// They have dialled, and get nothing until this node has a newer heartbeat than they do.
    waiting: BTreeMap<LinkId, Child>,
    served: BTreeMap<LinkId, Child>,
    redirects: usize,
    crowd: Crowd,
}

#[derive(Clone, Debug, Default)]
struct Child {
    address: String,
    is_home: bool,
    crossed: Crossed,
    /// Its newest message: when it was sent, on its clock, and received, on ours.
    sent_at: Time,
    received_at: Time,
    settled: Option<Stamp>,
    told: Option<DesiredState>,
    heartbeat: Stamp,
    /// It is sent a heartbeat only after answering the last. So the heartbeat proves to it that it is heard, and a
    /// parent that has gone deaf falls silent too.
    owes_answer: bool,
}

impl Children {
    pub(super) fn new(crowd: Crowd) -> Self {
        Self { crowd, ..Self::default() }
    }

    /// Returns the statuses in it.
    pub(super) fn handle_up(&mut self, now: Time, link: LinkId, up: Up) -> Vec<Status> {
        let child = self.served.get_mut(&link).unwrap_or_else(|| self.waiting.entry(link).or_default());
        let statuses =
            Vec::from_iter(up.statuses.into_iter().filter_map(|status| child.crossed.complete(status)));
        (child.sent_at, child.received_at, child.owes_answer) = (up.sent_at, now, false);
        (child.settled, child.is_home) = (up.settled, up.is_home);
        if let Some(own) = statuses.last().filter(|_| child.told.is_none()) {
            (child.address, child.heartbeat) = (own.facts.member.address.clone(), own.heartbeat);
        }
        statuses
    }

    /// A child's share of the lease is counted from its last message, and must not have the leap added to it.
    pub(super) fn handle_leap(&mut self, leap: Duration) {
        for child in self.waiting.values_mut().chain(self.served.values_mut()) {
            child.received_at = child.received_at + leap;
        }
    }

    pub(super) fn handle_closed(&mut self, link: LinkId) {
        self.waiting.remove(&link);
        self.served.remove(&link);
    }

    /// One that has been given up is not waited for, or each stage of the restore would creep up with the heartbeat.
    pub(super) fn have_settled(&self, now: Time, stamp: Stamp) -> bool {
        self.served.values().all(|child| child.settled == Some(stamp) || now - child.received_at > SILENCE)
    }

    /// Brings every child up to date, and lets go of those that have fallen silent.
    pub(super) fn serve(
        &mut self,
        now: Time,
        desired_state: &DesiredState,
        heartbeat: Stamp,
        lease: Option<(Incarnation, Time)>,
        unix_ms: u64,
        actions: &mut VecDeque<Action>,
    ) {
        for children in [&mut self.waiting, &mut self.served] {
            let silent = children.extract_if(.., |_, child| now - child.received_at > SILENCE * 2);
            actions.extend(silent.map(|(link, _)| Action::Close(link)));
        }
        for (link, child) in
            Vec::from_iter(self.waiting.extract_if(.., |_, child| child.heartbeat < heartbeat))
        {
            match self.redirect(now, &child) {
                Some(address) => actions.push_back(Action::SendDown(link, Down::Redirect(address))),
                None => _ = self.served.insert(link, child),
            }
        }
        for (&link, child) in &mut self.served {
            let repeats = !self.crowd.is_empty() && child.is_home && now - child.received_at >= REPEAT_AFTER;
            let news = [
                child.poll_desired_state(desired_state),
                child.poll_heartbeat(heartbeat, repeats, lease, unix_ms),
            ];
            actions.extend(news.into_iter().flatten().map(|down| Action::SendDown(link, down)));
        }
    }

    /// Where a newcomer had better hang itself, if not here.
    fn redirect(&mut self, now: Time, newcomer: &Child) -> Option<String> {
        if newcomer.is_home || self.served.len() < GUESTS_MAX {
            return None;
        }
        let is_fit =
            |child: &&Child| now - child.received_at < HEARTBEAT * 2 && child.address != newcomer.address;
        let fit = Vec::from_iter(self.served.values().filter(is_fit));
        self.redirects += 1;
        Some(fit[self.redirects.checked_rem(fit.len())?].address.clone())
    }
}

impl Child {
    fn poll_desired_state(&mut self, desired_state: &DesiredState) -> Option<Down> {
        if self.told.as_ref().is_some_and(|told| told.stamp == desired_state.stamp) {
            return None;
        }
        let told = self.told.replace(desired_state.clone());
        Some(Down::DesiredState {
            stamp: desired_state.stamp,
            follows: told.as_ref().map(|told| told.stamp),
            record: if_changed(&desired_state.record, told.as_ref().map(|told| &told.record)),
            roster: if_changed(&desired_state.roster, told.as_ref().map(|told| &told.roster)),
            orders: if_changed(&desired_state.orders, told.as_ref().map(|told| &told.orders)),
        })
    }

    fn poll_heartbeat(
        &mut self,
        heartbeat: Stamp,
        repeats: bool,
        lease: Option<(Incarnation, Time)>,
        unix_ms: u64,
    ) -> Option<Down> {
        if self.owes_answer || (self.heartbeat >= heartbeat && !repeats) {
            return None;
        }
        (self.heartbeat, self.owes_answer) = (heartbeat, true);
        let share =
            |(incarnation, until)| Grant { incarnation, from: self.sent_at, lasts: until - self.received_at };
        Some(Down::Heartbeat(heartbeat, lease.map(share), unix_ms))
    }
}

fn if_changed<T>(part: &Arc<T>, told: Option<&Arc<T>>) -> Option<Arc<T>> {
    told.is_none_or(|told| !Arc::ptr_eq(told, part)).then(|| part.clone())
}
