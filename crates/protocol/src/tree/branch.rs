//! One node's place in the tree: the link above, those below, and the statuses on their way between them.

use super::children::Children;
use super::uplink::Uplink;
use super::{FANOUT, Haste, LinkId, Up};
use crate::{Action, Bulletin, Facts, Incarnation, Life, Member, Record, Stamp, Status, Term, Time};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// How many other members a node tries when neither its parent nor the coordinator brings the pulse.
const BYSTANDERS: usize = 3;

#[derive(Clone, Debug, Default)]
pub(crate) struct Branch {
    pub(crate) uplink: Uplink,
    children: Children,
    /// What the uplink's bearings were worked out from.
    aimed_by: Option<(Term, Option<Arc<Vec<Member>>>)>,
    place: Option<usize>,
    /// Statuses from below that are yet to be passed up, and how soon.
    outbox: BTreeMap<Life, Status>,
    haste: Haste,
    /// The link whose pulse is yet to be answered.
    unanswered: Option<LinkId>,
    statuses_sent: u64,
}

impl Branch {
    /// In the roster.
    pub(crate) fn place(&self) -> Option<usize> {
        self.place
    }

    pub(crate) fn hasten(&mut self, haste: Haste) {
        self.haste = self.haste.max(haste);
    }

    pub(crate) fn children_have_settled(&self, stamp: Stamp) -> bool {
        self.children.have_settled(stamp)
    }

    pub(crate) fn has_passed_all_on(&self) -> bool {
        self.haste == Haste::WithNextPulse
    }

    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.uplink.handle_closed(link);
        self.children.handle_closed(link);
    }

    pub(crate) fn handle_up(&mut self, now: Time, link: LinkId, up: Up) {
        self.children.handle_up(now, link, &up);
        self.hasten(up.haste);
        for status in up.statuses {
            let life = status.facts.member.life;
            if self.outbox.get(&life).is_none_or(|held| held.sequence < status.sequence) {
                self.outbox.insert(life, status);
            }
        }
    }

    pub(crate) fn handle_pulse(
        &mut self,
        now: Time,
        link: LinkId,
        pulse: Stamp,
        actions: &mut VecDeque<Action>,
    ) {
        self.uplink.handle_pulse(now, link, pulse, actions);
        self.unanswered = Some(link);
    }

    /// `record` names the coordinator. The roster of `bulletin` may still be an earlier coordinator's.
    pub(crate) fn aim(&mut self, me: Life, record: &Record, bulletin: Option<&Bulletin>) {
        let roster = bulletin.map(|bulletin| &bulletin.roster);
        let is_current = |(term, by): &(Term, Option<_>)| {
            *term == record.term && by.as_ref().map(Arc::as_ptr) == roster.map(Arc::as_ptr)
        };
        if self.aimed_by.replace((record.term, roster.cloned())).as_ref().is_some_and(is_current) {
            return;
        }
        let roster = roster.map_or(&[][..], |roster| roster);
        self.place = roster.iter().position(|member| member.life == me);
        // A node that has stepped down may find its successor through bystanders alone.
        let coordinator = Some(&record.coordinator_address).filter(|_| record.coordinator.life != me);
        let has_tree = bulletin.is_some_and(|bulletin| bulletin.record.term == record.term);
        let parent =
            self.place.filter(|_| has_tree).and_then(|place| roster.get(place.checked_sub(1)? / FANOUT));
        let home = parent.map(|parent| &parent.address).or(coordinator);
        let bystanders =
            roster.iter().filter(|member| member.life != me && Some(&member.address) != coordinator);
        let detours = bystanders.take(BYSTANDERS).flat_map(|member| [Some(&member.address), coordinator]);
        let anywhere = [coordinator, home].into_iter().chain(detours).flatten().cloned().collect();
        self.uplink.aim(home.cloned(), anywhere);
    }

    /// Keeps a link above, and sends up whatever is due. `settled` is as in [`Up`].
    pub(crate) fn report(
        &mut self,
        now: Time,
        facts: &Arc<Facts>,
        settled: Option<Stamp>,
        actions: &mut VecDeque<Action>,
    ) {
        let has_news = self.haste == Haste::AtOnce || (self.haste == Haste::WhenSettled && settled.is_some());
        let unanswered = self.unanswered.take();
        let with_news = self.uplink.chosen().filter(|&chosen| has_news && unanswered != Some(chosen));
        for link in [with_news, unanswered, self.uplink.search(now, actions)].into_iter().flatten() {
            let up = Up { sent_at: now, haste: self.haste, settled, statuses: self.take_statuses(facts) };
            actions.push_back(Action::SendUp(link, up));
            if self.uplink.chosen() == Some(link) {
                // News that was waiting for the subtree still has to be followed up when that settles.
                self.haste =
                    self.haste.min(if settled.is_some() { Haste::WithNextPulse } else { Haste::WhenSettled });
            }
        }
    }

    /// Those from below, and this node's own.
    pub(crate) fn take_statuses(&mut self, facts: &Arc<Facts>) -> Vec<Status> {
        self.statuses_sent += 1;
        let own = Status { sequence: self.statuses_sent, pulse: self.uplink.pulse(), facts: facts.clone() };
        std::mem::take(&mut self.outbox).into_values().chain([own]).collect()
    }

    /// Passes the bulletin, the pulse and a share of the lease down.
    pub(crate) fn serve(
        &mut self,
        now: Time,
        bulletin: &Bulletin,
        lease: Option<(Incarnation, Time)>,
        actions: &mut VecDeque<Action>,
    ) {
        self.children.serve(now, bulletin, self.uplink.pulse(), lease, actions);
    }
}
