//! Who is alive, and what each has last said.

use super::holders::Holders;
use super::patience::Patience;
use crate::crowd::Crowd;
use crate::time::{FRESH, SILENCE};
use crate::{AgentInstance, Event, HangKind, Member, NodeReport, SlowCause, SlowNode, Stamp, Status, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A node is admitted only on the echo of a recent heartbeat, so a status that lay in a buffer raises no ghost.
const ECHO_HEARTBEATS_MAX: u64 = 15;

#[derive(Clone, Debug)]
pub(super) struct Members {
    me: AgentInstance,
    entries: BTreeMap<AgentInstance, Entry>,
    /// In order of arrival, so that a newcomer does not reshape the tree.
    roster: Arc<Vec<Member>>,
    changed_at: Time,
    /// Nobody has been silent for longer than since then.
    all_heard_at: Time,
    patience: Patience,
    /// The nodes are still arriving: this coordinator inherited no roster and has placed no ranks.
    is_new: bool,
    /// The slow machines, and whether each has been replaced.
    slow: BTreeMap<AgentInstance, bool>,
    /// They stay so if they are cut off and come back.
    drained: BTreeSet<AgentInstance>,
    /// For a host that stayed when it and a peer could not reach each other: the peer that was moved.
    moved_for: BTreeMap<AgentInstance, AgentInstance>,
    /// See [`super::handover`].
    leaving: BTreeSet<AgentInstance>,
}

#[derive(Clone, Debug)]
struct Entry {
    /// `None` for a node of the last coordinator's roster that is yet to report.
    status: Option<Status>,
    heard_at: Time,
    /// A node that has given trouble is used only where no other will do.
    avoided_until: Time,
    /// That trouble was a hang, which has ended.
    has_only_hung: bool,
    /// When it last reported a transient error.
    failed_at: Option<Time>,
    /// It has said that it must not run ranks.
    is_left_out: bool,
    /// Something hangs on it. It keeps its place in the tree, and otherwise counts as lost.
    is_given_up: bool,
}

impl Members {
    pub(super) fn inherit(
        now: Time,
        me: AgentInstance,
        roster: &[Member],
        predecessor: AgentInstance,
        events: &mut Vec<Event>,
    ) -> Self {
        // Nobody else changes places, so nearly all keep their parents.
        let place_of = |roster: &[Member], life| roster.iter().position(|member| member.life == life);
        let mut kept = roster.to_vec();
        place_of(&kept, me).into_iter().for_each(|place| kept.swap(0, place));
        if let Some(place) = place_of(&kept, predecessor).filter(|_| predecessor != me) {
            events.push(Event::NodeLost { node: kept.swap_remove(place).name });
        }
        let entries = kept.iter().map(|member| {
            (
                member.life,
                Entry {
                    status: None,
                    heard_at: now,
                    avoided_until: now,
                    has_only_hung: false,
                    failed_at: None,
                    is_left_out: false,
                    is_given_up: false,
                },
            )
        });
        Self {
            me,
            entries: entries.collect(),
            roster: Arc::new(kept),
            changed_at: now,
            all_heard_at: now,
            patience: Patience::default(),
            is_new: roster.is_empty(),
            slow: BTreeMap::new(),
            drained: BTreeSet::new(),
            moved_for: BTreeMap::new(),
            leaving: BTreeSet::new(),
        }
    }

    pub(super) fn is_new(&self) -> bool {
        self.is_new
    }

    pub(super) fn settle(&mut self) {
        self.is_new = false;
    }

    pub(super) fn roster(&self) -> Arc<Vec<Member>> {
        self.roster.clone()
    }

    pub(super) fn lives(&self) -> impl Iterator<Item = AgentInstance> {
        self.entries.keys().copied()
    }

    pub(super) fn contains(&self, life: AgentInstance) -> bool {
        self.entries.get(&life).is_some_and(|entry| !entry.is_given_up)
    }

    /// The nodes that have much to do for a large group, busiest first: the coordinator, and then the ledger's voters.
    /// That takes several percent of a core, and all ranks would wait for one that had to share it.
    pub(super) fn busy_with_group(&self) -> Vec<AgentInstance> {
        if Crowd::among(self.roster.len()).is_empty() {
            return Vec::new();
        }
        let voters = self.facts().filter(|it| it.has_vote).map(|it| it.member.life);
        [self.me].into_iter().chain(voters.filter(|&it| it != self.me)).collect()
    }

    pub(super) fn has_name(&self, name: &str) -> bool {
        self.roster.iter().any(|member| member.name == name)
    }

    /// Of the members that have reported, in roster order.
    pub(super) fn facts(&self) -> impl Iterator<Item = &NodeReport> {
        self.roster.iter().filter_map(|member| self.facts_of(member.life))
    }

    pub(super) fn facts_of(&self, life: AgentInstance) -> Option<&NodeReport> {
        Some(&self.entries.get(&life).filter(|entry| !entry.is_given_up)?.status.as_ref()?.facts)
    }

    /// Also of those that were given up.
    pub(super) fn all_facts(&self) -> impl Iterator<Item = &NodeReport> {
        self.roster.iter().filter_map(|member| self.any_facts_of(member.life))
    }

    pub(super) fn any_facts_of(&self, life: AgentInstance) -> Option<&NodeReport> {
        Some(&self.entries.get(&life)?.status.as_ref()?.facts)
    }

    /// False while any member is yet to report.
    pub(super) fn all(&self, holds: impl Fn(&NodeReport) -> bool) -> bool {
        self.entries.values().all(|entry| entry.status.as_ref().is_some_and(|status| holds(&status.facts)))
    }

    pub(super) fn have_all_reported(&self) -> bool {
        self.all(|facts| facts.has_listed_holdings)
    }

    /// How long nobody has come or gone.
    pub(super) fn calm_for(&self, now: Time) -> Duration {
        now - self.changed_at
    }

    pub(super) fn echo_of(&self, life: AgentInstance) -> Option<Stamp> {
        Some(self.entries.get(&life)?.status.as_ref()?.heartbeat)
    }

    pub(super) fn has_echoed(&self, life: AgentInstance, heartbeat: Stamp) -> bool {
        self.echo_of(life) >= Some(heartbeat)
    }

    /// The one node that is late, if all others are not.
    pub(super) fn sole_latecomer(&self, now: Time) -> Option<AgentInstance> {
        let mut late = self.entries.iter().filter(|(_, entry)| now - entry.heard_at > FRESH);
        late.next().filter(|_| late.next().is_none()).map(|(life, _)| *life)
    }

    pub(super) fn is_fresh(&self, now: Time, life: AgentInstance) -> bool {
        self.entries.get(&life).is_some_and(|entry| now - entry.heard_at <= FRESH)
    }

    pub(super) fn avoid(&mut self, life: AgentInstance, until: Time) {
        self.entries
            .entry(life)
            .and_modify(|entry| (entry.avoided_until, entry.has_only_hung) = (until, false));
    }

    /// The nodes that are avoided for a hang that has ended become ordinary spares.
    pub(super) fn forgive_hangs(&mut self, now: Time) {
        self.entries
            .values_mut()
            .filter(|entry| entry.has_only_hung)
            .for_each(|entry| entry.avoided_until = now);
    }

    /// Whether a peer that it could not reach has been moved, while it stayed.
    pub(super) fn has_stayed(&self, life: AgentInstance) -> bool {
        self.moved_for.contains_key(&life)
    }

    /// The peer that was moved for this host's sake is a spare again.
    pub(super) fn pardon_peer_of(&mut self, now: Time, life: AgentInstance) {
        self.moved_for.get(&life).copied().into_iter().for_each(|peer| self.avoid(peer, now));
    }

    /// A host that has stayed once passes the blame on to nobody, so the moves come to an end.
    pub(super) fn note_move(&mut self, moved: AgentInstance, peers: Vec<AgentInstance>) {
        if self.moved_for.remove(&moved).is_none() {
            self.moved_for.extend(peers.into_iter().map(|peer| (peer, moved)));
        }
    }

    /// Notes a transient error, and returns when the one before it was.
    pub(super) fn note_failure(&mut self, now: Time, life: AgentInstance) -> Option<Time> {
        self.entries.get_mut(&life)?.failed_at.replace(now)
    }

    /// Avoids it for good.
    pub(super) fn drain(&mut self, life: AgentInstance) {
        self.drained.insert(life);
    }

    pub(super) fn is_drained(&self, life: AgentInstance) -> bool {
        self.drained.contains(&life)
    }

    pub(super) fn set_leaving(&mut self, lives: BTreeSet<AgentInstance>) {
        self.leaving = lives;
    }

    pub(super) fn is_leaving(&self, life: AgentInstance) -> bool {
        self.leaving.contains(&life)
    }

    pub(super) fn is_any_leaving(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Gives it no ranks for as long as this life of it lasts, even if the job has to wait.
    pub(super) fn leave_out(&mut self, life: AgentInstance) {
        self.entries.entry(life).and_modify(|entry| entry.is_left_out = true);
    }

    /// Whether it says that its disk or a process hangs, which makes it a poor choice for new work.
    pub(super) fn hangs(&self, life: AgentInstance) -> bool {
        let hang = self.any_facts_of(life).and_then(|facts| facts.hang.as_ref());
        hang.is_some_and(|hang| matches!(hang.kind, HangKind::Disk | HangKind::Stuck))
    }

    /// See [`NodeReport::is_on_detour`].
    pub(super) fn is_on_detour(&self, life: AgentInstance) -> bool {
        self.facts_of(life).is_some_and(|facts| facts.is_on_detour)
    }

    pub(super) fn set_slow(&mut self, nodes: &[SlowNode]) {
        let machines = nodes.iter().filter(|it| it.cause != SlowCause::Imbalance);
        self.slow = machines.map(|it| (it.life, it.is_replaced())).collect();
    }

    /// Whether it hangs or is slow. It keeps the work that it has, and gets more only if no other node can take that.
    pub(super) fn is_impaired(&self, life: AgentInstance) -> bool {
        self.slow.contains_key(&life) || self.hangs(life)
    }

    /// The most bytes a second that it could send from its disk. One that is not impaired beats any that is.
    pub(super) fn sending_limit(&self, life: AgentInstance) -> u64 {
        let Some(facts) = self.facts_of(life).filter(|_| !self.hangs(life)) else { return 0 };
        let limits = [facts.rates.disk, facts.rates.link].into_iter().flatten().filter(|it| it.is_saturated);
        match self.is_impaired(life) {
            true => limits.map(|it| it.per_second).fold(u64::MAX - 1, u64::min),
            false => u64::MAX,
        }
    }

    pub(super) fn give_up(&mut self, now: Time, life: AgentInstance, events: &mut Vec<Event>) {
        events.extend(self.facts_of(life).map(|facts| Event::NodeLost { node: facts.member.name.clone() }));
        self.entries.entry(life).and_modify(|entry| entry.is_given_up = true);
        self.changed_at = now;
    }

    pub(super) fn take_back(
        &mut self,
        now: Time,
        life: AgentInstance,
        avoided_until: Time,
        events: &mut Vec<Event>,
    ) {
        let Some(entry) = self.entries.get_mut(&life).filter(|entry| entry.is_given_up) else { return };
        entry.has_only_hung |= now >= entry.avoided_until;
        (entry.is_given_up, entry.avoided_until, self.changed_at) = (false, avoided_until, now);
        events.extend(self.facts_of(life).map(|facts| node_up(&facts.member)));
    }

    pub(super) fn is_left_out(&self, life: AgentInstance) -> bool {
        self.entries.get(&life).is_some_and(|entry| entry.is_left_out)
    }

    pub(super) fn drained(&self) -> impl Iterator<Item = AgentInstance> {
        self.entries
            .iter()
            .filter(|(life, entry)| self.is_drained(**life) || entry.is_given_up)
            .map(|(life, _)| *life)
    }

    pub(super) fn is_avoided(&self, now: Time, life: AgentInstance) -> bool {
        self.entries.get(&life).is_some_and(|entry| {
            self.is_drained(life) || entry.is_left_out || entry.is_given_up || now < entry.avoided_until
        }) || self.slow.get(&life) == Some(&true)
    }

    /// Who holds what, by each node's own word.
    pub(super) fn holders(&self) -> Holders<'_> {
        Holders::among(self.facts())
    }

    /// Returns true if there is news in it.
    pub(super) fn handle_status(
        &mut self,
        now: Time,
        heartbeat: Stamp,
        status: Status,
        events: &mut Vec<Event>,
    ) -> bool {
        let life = status.facts.member.life;
        let is_known = self.entries.contains_key(&life);
        let is_recent = status.heartbeat.term == heartbeat.term
            && status.heartbeat.number + ECHO_HEARTBEATS_MAX >= heartbeat.number;
        let is_late_member = status.heartbeat.term == heartbeat.term && is_known && self.is_in_turmoil(now);
        // Until it has looked, its store would pass for empty.
        if !((is_recent || is_late_member) && status.facts.has_listed_holdings) && life != self.me {
            return false;
        }
        if !is_known && !self.admit(now, &status, events) {
            return false;
        }
        let entry = self.entries.get_mut(&life).expect("it was just admitted");
        let last = entry.status.as_ref();
        if last.is_some_and(|last| last.sequence >= status.sequence) {
            return false;
        }
        if life == self.me || last.is_none_or(|last| last.heartbeat < status.heartbeat) {
            self.patience.handle_return(now, now - entry.heard_at);
            entry.heard_at = now;
        }
        let is_news =
            last.is_none_or(|last| !Arc::ptr_eq(&last.facts, &status.facts) && last.facts != status.facts);
        entry.status = Some(status);
        is_news
    }

    /// After the ending, nobody comes or is lost any more.
    pub(super) fn handle_parting(&mut self, status: Status) {
        let entry = self.entries.get_mut(&status.facts.member.life);
        if let Some(entry) =
            entry.filter(|entry| entry.status.as_ref().is_none_or(|last| last.sequence < status.sequence))
        {
            entry.status = Some(status);
        }
    }

    /// The coordinator itself was not running, so the others' reports are still in its buffers.
    pub(super) fn handle_stall(&mut self, now: Time) {
        let excused_at = Time(now.0.saturating_sub(SILENCE / 2));
        self.entries.values_mut().for_each(|entry| entry.heard_at = entry.heard_at.max(excused_at));
    }

    pub(super) fn has_death(&self, dead: &BTreeSet<AgentInstance>) -> bool {
        dead.iter().any(|life| self.entries.contains_key(life))
    }

    pub(super) fn may_have_lost(&self, now: Time) -> bool {
        now - self.all_heard_at > SILENCE
    }

    pub(super) fn is_in_turmoil(&self, now: Time) -> bool {
        self.patience.is_in_turmoil(now)
    }

    /// Silence counts against a node only while the coordinator `is_in_touch` with the ledger.
    pub(super) fn drop_lost(
        &mut self,
        now: Time,
        is_in_touch: bool,
        timeouts: crate::Timeouts,
        dead: &BTreeSet<AgentInstance>,
        events: &mut Vec<Event>,
    ) {
        let late = self.entries.values().filter(|entry| now - entry.heard_at > FRESH).count();
        let patience = self.patience.review(now, Crowd::among(self.entries.len()), late, timeouts);
        let is_lost =
            |life, entry: &Entry| dead.contains(life) || (is_in_touch && now - entry.heard_at > patience);
        let lost: Vec<_> =
            self.entries.iter().filter(|(life, entry)| is_lost(life, entry)).map(|(&life, _)| life).collect();
        for life in lost {
            self.remove(now, life, events);
        }
        self.all_heard_at = self.entries.values().map(|entry| entry.heard_at).min().unwrap_or(now);
    }

    fn admit(&mut self, now: Time, status: &Status, events: &mut Vec<Event>) -> bool {
        let member = &status.facts.member;
        // A node that restarted proves its earlier life dead. The later life has heard the later heartbeat.
        if let Some(earlier) =
            self.roster.iter().find(|other| other.name == member.name).map(|other| other.life)
        {
            let echoed = self.entries[&earlier].status.as_ref().map(|status| status.heartbeat);
            if earlier == self.me || echoed >= Some(status.heartbeat) {
                return false;
            }
            self.remove(now, earlier, events);
        }
        events.push(node_up(member));
        self.entries.insert(
            member.life,
            Entry {
                status: None,
                heard_at: now,
                avoided_until: now,
                has_only_hung: false,
                failed_at: None,
                is_left_out: false,
                is_given_up: false,
            },
        );
        let place = if member.life == self.me { 0 } else { self.roster.len() };
        Arc::make_mut(&mut self.roster).insert(place, member.clone());
        self.changed_at = now;
        true
    }

    fn remove(&mut self, now: Time, life: AgentInstance, events: &mut Vec<Event>) {
        let is_news = self.entries.remove(&life).is_some_and(|entry| !entry.is_given_up);
        let place =
            self.roster.iter().position(|member| member.life == life).expect("the roster lists every entry");
        // The last member takes the free place, and all others keep their parents.
        let node = Arc::make_mut(&mut self.roster).swap_remove(place).name;
        events.extend(is_news.then_some(Event::NodeLost { node }));
        self.changed_at = now;
    }
}

fn node_up(member: &Member) -> Event {
    Event::NodeUp { node: member.name.clone(), pid: member.life.pid, store: member.store.clone() }
}
