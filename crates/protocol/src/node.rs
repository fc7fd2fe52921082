//! One machine's whole part in the protocol. The real agent and the simulator drive this same type.
//!
//! After any `handle_*`, call [`Node::poll_action`] until it returns nothing, and carry the actions out in
//! that order. Call [`Node::handle_tick`] every [`crate::time::TICK`].

use crate::agent::Agent;
use crate::coordinator::Coordinator;
use crate::election::{Election, Finding, Outlook};
use crate::time::{PULSE, SILENCE};
use crate::tree::{self, Children, Grant, Haste, Uplink};
use crate::{
    Bulletin, Down, Ending, Event, Incarnation, JobId, Knowledge, LedgerAnswer, LedgerRequest, Life,
};
use crate::{LinkId, Member, Progress, Record, Report, Settings, Stamp, Status, Task, Ticket, Time, Up};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// By then a coordinator, old or new, has certainly restarted the job without this node.
const ABANDONED_AFTER: Duration = SILENCE.saturating_mul(3);

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Messages may follow at once; they wait for the connection. Failure is reported as a close.
    Dial(LinkId, String),
    SendUp(LinkId, Up),
    SendDown(LinkId, Down),
    /// Nothing more is to be reported of this link.
    Close(LinkId),
    Ask(Ticket, LedgerRequest),
    Announce(Event),
    /// Keep this on the node's disk, for [`Node::new`] after a restart.
    Remember(Arc<Record>),
    Work(Task),
    Exit(Ending),
}

#[derive(Clone, Debug)]
pub struct Node {
    settings: Arc<Settings>,
    agent: Agent,
    uplink: Uplink,
    children: Children,
    election: Election,
    coordinator: Option<Coordinator>,
    bulletin: Option<Bulletin>,
    lease: Option<(Incarnation, Time)>,
    /// Statuses from below that are yet to be passed up, and how soon.
    outbox: BTreeMap<Life, Status>,
    haste: Haste,
    is_pulse_unanswered: bool,
    statuses_sent: u64,
    /// Lives whose processes are known to be gone.
    dead: BTreeSet<Life>,
    tickets: u64,
    election_ticket: Option<Ticket>,
    pen_ticket: Option<Ticket>,
    ticked_at: Time,
    ending_since: Option<Time>,
    has_exited: bool,
    actions: VecDeque<Action>,
}

impl Node {
    pub fn new(now: Time, settings: Settings, me: Member, remembered: Option<Knowledge>) -> Self {
        Self {
            settings: Arc::new(settings),
            agent: Agent::new(me, remembered),
            uplink: Uplink::default(),
            children: Children::default(),
            election: Election::default(),
            coordinator: None,
            bulletin: None,
            lease: None,
            outbox: BTreeMap::new(),
            haste: Haste::default(),
            is_pulse_unanswered: false,
            statuses_sent: 0,
            dead: BTreeSet::new(),
            tickets: 0,
            election_ticket: None,
            pen_ticket: None,
            ticked_at: now,
            ending_since: None,
            has_exited: false,
            actions: VecDeque::new(),
        }
    }

    pub fn bulletin(&self) -> Option<&Bulletin> {
        self.bulletin.as_ref()
    }

    /// True while a coordinator's pulse is coming through.
    pub fn is_led(&self, now: Time) -> bool {
        self.uplink.heard_at.is_some_and(|heard_at| now - heard_at < SILENCE / 2)
    }

    pub fn is_coordinator(&self) -> bool {
        self.coordinator.as_ref().is_some_and(Coordinator::is_in_office)
    }

    /// The lives whose death this node would act on. A driver that can see processes may tell of them with
    /// [`Self::handle_death`], which saves waiting for their silence.
    pub fn watched_lives(&self) -> Vec<Life> {
        match &self.coordinator {
            Some(coordinator) => coordinator.watched_lives(),
            None => self.newest_record().map(|record| record.coordinator.life).into_iter().collect(),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.advance(now);
    }

    pub fn handle_death(&mut self, now: Time, life: Life) {
        self.dead.insert(life);
        self.advance(now);
    }

    pub fn handle_report(&mut self, now: Time, report: Report) {
        self.haste = self.haste.max(self.agent.handle_report(report));
        self.advance(now);
    }

    pub fn handle_closed(&mut self, now: Time, link: LinkId) {
        self.uplink.handle_closed(link);
        self.children.handle_closed(link);
        self.advance(now);
    }

    pub fn handle_up(&mut self, now: Time, link: LinkId, up: Up) {
        self.children.handle_up(now, link, &up);
        self.haste = self.haste.max(up.haste);
        for status in up.statuses {
            let life = status.facts.member.life;
            if self.outbox.get(&life).is_none_or(|held| held.sequence < status.sequence) {
                self.outbox.insert(life, status);
            }
        }
        self.advance(now);
    }

    pub fn handle_down(&mut self, now: Time, link: LinkId, down: Down) {
        match down {
            Down::Pulse(pulse, grant) => self.handle_pulse(now, link, pulse, grant),
            news => {
                if let Some(bulletin) = self.uplink.complete(link, news) {
                    self.adopt(bulletin);
                }
            }
        }
        self.advance(now);
    }

    pub fn handle_answer(&mut self, now: Time, ticket: Ticket, answer: LedgerAnswer) {
        if self.pen_ticket.take_if(|open| *open == ticket).is_some() {
            self.coordinator.as_mut().expect("the pen's ticket goes with it").handle_answer(now, answer);
        } else if self.election_ticket.take_if(|open| *open == ticket).is_some() {
            let finding = self.election.handle_answer(now, answer);
            self.handle_finding(now, finding);
        }
        self.advance(now);
    }

    fn me(&self) -> &Member {
        &self.agent.facts().member
    }

    fn newest_record(&self) -> Option<&Arc<Record>> {
        let published = self.bulletin.as_ref().map(|bulletin| &bulletin.record);
        published.into_iter().chain(self.election.found()).max_by_key(|record| record.sequence)
    }

    fn handle_pulse(&mut self, now: Time, link: LinkId, pulse: Stamp, grant: Option<Grant>) {
        let is_believed =
            self.uplink.bulletin_on(link).is_some_and(|bulletin| self.believes(&bulletin.record));
        if !is_believed {
            return;
        }
        self.is_pulse_unanswered |= self.uplink.handle_pulse(now, link, pulse, &mut self.actions);
        if let Some(grant) = grant {
            self.extend_lease(grant.incarnation, grant.from + grant.lasts);
        }
    }

    fn extend_lease(&mut self, incarnation: Incarnation, until: Time) {
        if self.lease < Some((incarnation, until)) {
            self.lease = Some((incarnation, until));
            self.actions.push_back(Action::Work(Task::Lease(incarnation, until)));
        }
    }

    /// A node follows one job, and never follows it backwards past a commit.
    fn believes(&self, record: &Record) -> bool {
        let known = self.agent.facts().knowledge;
        record.shape == self.settings.shape
            && known
                .is_none_or(|known| known.job == record.job && known.restore_point <= record.restore_point())
    }

    fn adopt(&mut self, bulletin: Bulletin) {
        let is_newer = self.bulletin.as_ref().is_none_or(|current| current.stamp < bulletin.stamp);
        let is_behind = self.agent.facts().knowledge.is_some_and(|known| known.is_ahead_of(&bulletin.record));
        if !is_newer || is_behind || !self.believes(&bulletin.record) || self.ending_since.is_some() {
            return;
        }
        if self.bulletin.is_none() {
            self.actions.push_back(Action::Work(Task::Join(bulletin.record.job)));
        }
        if self.agent.facts().knowledge != Some(bulletin.record.knowledge()) {
            self.actions.push_back(Action::Remember(bulletin.record.clone()));
        }
        self.agent.obey(&bulletin, &mut self.actions);
        self.haste = self.haste.max(Haste::WhenSettled);
        self.bulletin = Some(bulletin);
    }

    fn handle_finding(&mut self, now: Time, finding: Finding) {
        let found = match finding {
            Finding::Nothing => return,
            Finding::LedgerIsBehind(known) => {
                return self.exit(crate::coordinator::ledger_is_behind(&self.me().name, known));
            }
            Finding::Stand(found) => found,
            Finding::Follow(found) => {
                if let Some(ending) = self.objection(&found) {
                    return self.exit(ending);
                }
                let is_familiar = self.uplink.pulse.term >= found.term;
                if !self.election.should_stand(now, self.me(), self.outlook(), is_familiar) {
                    return;
                }
                Some(found)
            }
        };
        if self.coordinator.is_none() {
            let job = JobId(self.me().life.nonce);
            let roster = self.bulletin.as_ref().map(|bulletin| bulletin.roster.as_slice());
            self.coordinator =
                Some(Coordinator::stand(now, self.settings.clone(), self.me(), job, found, roster));
        }
    }

    /// Why this node cannot take part in the job that the ledger holds.
    fn objection(&self, record: &Record) -> Option<Ending> {
        if record.shape != self.settings.shape {
            return Some(Ending::Unsupported(format!(
                "this job is {}, not {}; run the same command as before, or use --fresh or another --dir",
                record.shape, self.settings.shape
            )));
        }
        if self.agent.facts().knowledge.is_some_and(|known| known.job != record.job) {
            let cure = "use --fresh to discard that, or another --dir";
            return Some(Ending::Unsupported(format!(
                "{} holds the state of another job; {cure}",
                self.me().name
            )));
        }
        let is_over = |code: &i32| self.bulletin.is_none() && (*code == 0 || !self.settings.retry);
        record.exit_code.filter(is_over).map(Ending::Finished)
    }

    fn place(&self) -> Option<usize> {
        self.bulletin.as_ref()?.roster.iter().position(|member| member.life == self.me().life)
    }

    fn outlook(&self) -> Outlook {
        Outlook {
            heard_at: self.uplink.heard_at,
            coordinator_is_dead: self
                .newest_record()
                .is_some_and(|record| self.dead.contains(&record.coordinator.life)),
            place: self.place().map_or(0, |place| place.saturating_sub(1)),
        }
    }

    fn advance(&mut self, now: Time) {
        if self.has_exited {
            return;
        }
        if now - std::mem::replace(&mut self.ticked_at, now) > PULSE * 4 {
            self.election.handle_stall();
            self.coordinator.iter_mut().for_each(|coordinator| coordinator.handle_stall(now));
        }
        self.lead(now);
        if !self.is_coordinator() {
            self.follow(now);
        }
        if let Some(bulletin) = &self.bulletin {
            self.children.serve(now, bulletin, self.uplink.pulse, self.lease, &mut self.actions);
        }
        self.leave_when_done(now);
    }

    fn lead(&mut self, now: Time) {
        let Some(mut coordinator) = self.coordinator.take() else { return };
        // Carrying out a bulletin changes this node's own facts, which may allow the next one at once.
        loop {
            let statuses = if coordinator.is_in_office() { self.take_statuses() } else { Vec::new() };
            coordinator.advance(now, statuses, &self.dead);
            self.actions.extend(coordinator.poll_events().map(Action::Announce));
            let Some(bulletin) = coordinator.poll_bulletin() else { break };
            self.adopt(bulletin);
        }
        if let Some((pulse, incarnation, until)) = coordinator.poll_pulse(now) {
            self.uplink.handle_own_pulse(now, pulse, &mut self.actions);
            self.extend_lease(incarnation, until);
        }
        if coordinator.is_finished(now) {
            self.pen_ticket = None;
            return;
        }
        if let Some(request) = coordinator.poll_request(now) {
            self.pen_ticket = Some(self.ask(request));
        }
        self.coordinator = Some(coordinator);
    }

    fn follow(&mut self, now: Time) {
        let may_stand = self.coordinator.is_none() && self.ending_since.is_none();
        if may_stand && self.election.poll_read(now, self.outlook(), self.agent.facts().knowledge) {
            self.election_ticket = Some(self.ask(LedgerRequest::Read));
        }
        if self.uplink.heard_at.is_some_and(|heard_at| now - heard_at > ABANDONED_AFTER) {
            self.agent.handle_abandonment(&mut self.actions);
        }
        if let Some(link) = self.search(now) {
            self.send_up(now, link);
        }
        let is_due = self.is_pulse_unanswered
            || self.haste == Haste::AtOnce
            || (self.haste == Haste::WhenSettled && self.settled().is_some());
        if let Some(link) = self.uplink.chosen().filter(|_| is_due) {
            self.send_up(now, link);
        }
    }

    /// Looks for the pulse at the coordinator, at this node's parent, and at bystanders, who help when only
    /// the direct way is cut.
    fn search(&mut self, now: Time) -> Option<LinkId> {
        let record = self.newest_record().filter(|record| record.coordinator.life != self.me().life)?.clone();
        let coordinator = record.coordinator_address.as_str();
        let bulletin = self.bulletin.clone().filter(|bulletin| bulletin.record.term == record.term);
        let roster = bulletin.as_ref().map_or(&[][..], |bulletin| &bulletin.roster);
        let parent = self.place().and_then(|place| tree::parent(roster, place));
        let home = parent.map_or(coordinator, |parent| &parent.address);
        let known = self.bulletin.clone();
        let others = known.iter().flat_map(|bulletin| bulletin.roster.iter());
        let bystanders =
            others.filter(|member| member.life != self.me().life && member.address != coordinator);
        let mut anywhere = vec![coordinator, home];
        anywhere.extend(bystanders.take(3).flat_map(|member| [&member.address, coordinator]));
        self.uplink.search(now, home, &anywhere, &mut self.actions)
    }

    fn settled(&self) -> Option<Stamp> {
        let bulletin = self.bulletin.as_ref()?;
        (self.agent.has_settled(bulletin) && self.children.have_settled(bulletin.stamp))
            .then_some(bulletin.stamp)
    }

    fn take_statuses(&mut self) -> Vec<Status> {
        self.statuses_sent += 1;
        let own = Status {
            sequence: self.statuses_sent,
            pulse: self.uplink.pulse,
            facts: self.agent.facts().clone(),
        };
        std::mem::take(&mut self.outbox).into_values().chain([own]).collect()
    }

    fn send_up(&mut self, now: Time, link: LinkId) {
        let settled = self.settled();
        let up = Up { sent_at: now, haste: self.haste, settled, statuses: self.take_statuses() };
        if self.uplink.chosen() == Some(link) {
            self.is_pulse_unanswered = false;
            // News that was waiting for the subtree still has to be followed up when that settles.
            self.haste =
                if settled.is_some() { Haste::WithNextPulse } else { self.haste.min(Haste::WhenSettled) };
        }
        self.actions.push_back(Action::SendUp(link, up));
    }

    fn ask(&mut self, request: LedgerRequest) -> Ticket {
        self.tickets += 1;
        self.actions.push_back(Action::Ask(Ticket(self.tickets), request));
        Ticket(self.tickets)
    }

    /// A node stays until those who depend on it have heard of the ending, or have had their chance.
    fn leave_when_done(&mut self, now: Time) {
        let Some(ending) = self.bulletin.as_ref().and_then(|bulletin| bulletin.orders.ending.clone()) else {
            return;
        };
        let since = *self.ending_since.get_or_insert(now);
        let others_know = match &self.coordinator {
            Some(coordinator) => coordinator.all_have_left(),
            None => self.settled().is_some() && self.haste == Haste::WithNextPulse,
        };
        if self.agent.facts().progress == Progress::Left && (others_know || now - since > SILENCE) {
            self.exit(ending);
        }
    }

    fn exit(&mut self, ending: Ending) {
        self.has_exited = true;
        self.actions.push_back(Action::Exit(ending));
    }
}
