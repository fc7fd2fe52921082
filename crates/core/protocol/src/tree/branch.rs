//! One node's place in the tree: the link above, those below, and the statuses on their way between them.

use super::children::Children;
use super::uplink::Uplink;
use super::{FANOUT, LinkId, ReportPriority, Up};
use crate::crowd::Crowd;
use crate::{
    Action, AgentInstance, DesiredState, Incarnation, Member, NodeReport, Record, Stamp, Status, Term, Time,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How many other members a node tries when neither its parent nor the coordinator brings the heartbeat.
const BYSTANDERS: usize = 3;
const LEISURE_EACH: Duration = Duration::from_millis(5);
const LEISURE_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(crate) struct Branch {
    pub(crate) uplink: Uplink,
    children: Children,
    crowd: Crowd,
    /// What the uplink's bearings were worked out from.
    aimed_by: Option<(Term, Option<Arc<Vec<Member>>>)>,
    place: Option<usize>,
    /// Statuses from below that are yet to be passed up, and how soon.
    outbox: BTreeMap<AgentInstance, Status>,
    report_priority: ReportPriority,
    /// The link whose heartbeat is yet to be answered.
    unanswered: Option<LinkId>,
    /// The desired state and the heartbeat at the last report of a settled subtree. More news waits for the next of
    /// either, or a large subtree's trickle would reach the coordinator drop by drop.
    reported: Option<(Stamp, Stamp)>,
    statuses_sent: u64,
}

impl Branch {
    pub(crate) fn new(crowd: Crowd) -> Self {
        Self { crowd, children: Children::new(crowd), ..Self::default() }
    }

    /// In the roster.
    pub(crate) fn place(&self) -> Option<usize> {
        self.place
    }

    pub(crate) fn hasten(&mut self, report_priority: ReportPriority) {
        self.report_priority = self.report_priority.max(report_priority);
    }

    pub(crate) fn children_have_settled(&self, now: Time, stamp: Stamp) -> bool {
        self.children.have_settled(now, stamp)
    }

    pub(crate) fn has_passed_all_on(&self) -> bool {
        self.report_priority == ReportPriority::WithNextHeartbeat
    }

    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.uplink.handle_closed(link);
        self.children.handle_closed(link);
    }

    pub(crate) fn handle_leap(&mut self, leap: Duration) {
        self.children.handle_leap(leap);
    }

    pub(crate) fn handle_up(&mut self, now: Time, link: LinkId, up: Up) {
        self.hasten(up.report_priority);
        for status in self.children.handle_up(now, link, up) {
            let life = status.facts.member.life;
            if self.outbox.get(&life).is_none_or(|held| held.sequence < status.sequence) {
                self.outbox.insert(life, status);
            }
        }
    }

    pub(crate) fn handle_heartbeat(
        &mut self,
        now: Time,
        link: LinkId,
        heartbeat: Stamp,
        actions: &mut VecDeque<Action>,
    ) {
        self.uplink.handle_heartbeat(now, link, heartbeat, actions);
        self.unanswered = Some(link);
    }

    /// `record` names the coordinator. The roster of `desired_state` may still be an earlier coordinator's.
    pub(crate) fn aim(&mut self, me: AgentInstance, record: &Record, desired_state: Option<&DesiredState>) {
        let roster = desired_state.map(|desired_state| &desired_state.roster);
        let is_current = |(term, by): &(Term, Option<_>)| {
            *term == record.term && by.as_ref().map(Arc::as_ptr) == roster.map(Arc::as_ptr)
        };
        let earlier = self.aimed_by.replace((record.term, roster.cloned()));
        if earlier.as_ref().is_some_and(is_current) {
            return;
        }
        // A coordinator that has restarted is a new one at the old address.
        if earlier.is_some_and(|(term, _)| term != record.term) && !self.crowd.is_empty() {
            self.uplink.search_anew();
        }
        self.uplink.others.roster = roster.cloned().unwrap_or_default();
        let roster = roster.map_or(&[][..], |roster| roster);
        self.place = roster.iter().position(|member| member.life == me);
        self.uplink.others.place = self.place;
        let has_tree = desired_state.is_some_and(|desired_state| desired_state.record.term == record.term);
        let parent = self.place.and_then(|place| Some(place.checked_sub(1)? / FANOUT));
        let home = parent.filter(|_| has_tree).map(|parent| &roster[parent].address);
        // A node that has stepped down may find its successor through bystanders alone.
        let coordinator = Some(&record.coordinator_address).filter(|_| record.coordinator.life != me);
        // Those next to the parent, so that a whole group's search does not fall on the same few.
        let neighbours = roster.iter().skip(parent.map_or(0, |parent| parent + 1));
        let bystanders =
            neighbours.filter(|member| member.life != me && Some(&member.address) != coordinator);
        let mut detours = bystanders.take(BYSTANDERS).map(|member| Some(&member.address));
        let anywhere = if parent.is_some_and(|parent| parent > 0) {
            // When the coordinator falters, the heartbeat stops for all. Their calls must not be what finishes it.
            Vec::from_iter([detours.next().flatten(), home].into_iter().chain(detours).chain([coordinator]))
        } else {
            let detours = detours.flat_map(|detour| [detour, coordinator]);
            Vec::from_iter([coordinator, home.or(coordinator)].into_iter().chain(detours))
        };
        // Each node has a pace of its own, so that those who failed together do not try again together.
        let own_pace = self.crowd.times(LEISURE_EACH).min(LEISURE_MAX) * (50 + (me.nonce % 100) as u32) / 100;
        let leisure = if parent == Some(0) { Duration::ZERO } else { own_pace };
        self.uplink.aim(home.cloned(), anywhere.into_iter().flatten().cloned().collect(), leisure);
    }

    /// Keeps a link above, and sends up whatever is due. `settled` is as in [`Up`].
    pub(crate) fn report(
        &mut self,
        now: Time,
        facts: &Arc<NodeReport>,
        settled: Option<Stamp>,
        actions: &mut VecDeque<Action>,
    ) {
        let report = settled.map(|settled| (settled, self.uplink.heartbeat()));
        let has_news = match self.report_priority {
            ReportPriority::WithNextHeartbeat => false,
            ReportPriority::WhenSettled => report.is_some() && report != self.reported,
            ReportPriority::AtOnce => true,
        };
        let unanswered = self.unanswered.take();
        let with_news = self.uplink.chosen().filter(|&chosen| has_news && unanswered != Some(chosen));
        for link in [with_news, unanswered, self.uplink.search(now, actions)].into_iter().flatten() {
            let statuses = self.take_statuses(facts);
            let up = self.uplink.compose(now, link, self.report_priority, settled, statuses);
            actions.extend(up.map(|up| Action::SendUp(link, up)));
            if self.uplink.chosen() != Some(link) {
                continue;
            }
            if settled.is_none() {
                // News that was waiting for the subtree still has to be followed up when that settles.
                self.report_priority = self.report_priority.min(ReportPriority::WhenSettled);
            } else if std::mem::take(&mut self.report_priority) > ReportPriority::WithNextHeartbeat
                && unanswered != Some(link)
            {
                self.reported = report;
            }
        }
    }

    /// Those from below, and this node's own.
    pub(crate) fn take_statuses(&mut self, facts: &Arc<NodeReport>) -> Vec<Status> {
        self.statuses_sent += 1;
        let own =
            Status { sequence: self.statuses_sent, heartbeat: self.uplink.heartbeat(), facts: facts.clone() };
        std::mem::take(&mut self.outbox).into_values().chain([own]).collect()
    }

    /// Passes the desired state, the heartbeat and a share of the lease down.
    pub(crate) fn serve(
        &mut self,
        now: Time,
        desired_state: &DesiredState,
        lease: Option<(Incarnation, Time)>,
        unix_ms: u64,
        actions: &mut VecDeque<Action>,
    ) {
        self.children.serve(now, desired_state, self.uplink.heartbeat(), lease, unix_ms, actions);
    }
}
