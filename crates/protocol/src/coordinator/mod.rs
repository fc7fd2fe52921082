//! The elected node that opens snapshots, commits them and plans restores.
//!
//! It decides only while no ledger write is open, and nobody hears of a decision, by bulletin or by event,
//! before the ledger has confirmed it. A coordinator that dies or is replaced at any point has therefore
//! promised nothing that its successor cannot read.

mod copies;
mod leases;
mod members;
mod placement;
mod redundancy;
mod restore;
mod schedule;
mod snapshot;

use crate::pen::Pen;
use crate::time::{LEASE, PULSE, SILENCE};
use crate::{
    Bulletin, Ending, Event, History, Host, Incarnation, JobId, Knowledge, LedgerAnswer, LedgerRequest,
};
use crate::{Epoch, Life, Member, Orders, Progress, Record, Settings, Stamp, Status, Term, Time};
use copies::Copies;
use leases::Leases;
use members::Members;
use restore::Phase;
use schedule::Schedule;
use snapshot::OpenSnapshot;
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub(crate) struct Coordinator {
    settings: Arc<Settings>,
    pen: Pen,
    /// The confirmed record, with the changes of the decision that is being made or written.
    record: Record,
    stood_at: Time,
    members: Members,
    copies: Copies,
    phase: Phase,
    leases: Leases,
    snapshot: Option<OpenSnapshot>,
    schedule: Schedule,
    /// The newest commit has fewer copies than it should.
    is_degraded: bool,
    /// A node claims to have seen the ledger further than it is, and when that was heard.
    doubt: Option<(Time, Ending)>,
    ending: Option<Ending>,
    events: Vec<Event>,
    published: Option<Bulletin>,
    pulses: u64,
    pulse_at: Time,
    /// With no news, there is nothing to decide before then.
    review_at: Time,
}

impl Coordinator {
    /// Claims the next term. `job` names the job if the ledger holds none, and `roster` is the last that
    /// this node heard from an earlier coordinator.
    pub(crate) fn stand(
        now: Time,
        settings: Arc<Settings>,
        me: &Member,
        job: JobId,
        found: Option<Arc<Record>>,
        roster: Option<&[Member]>,
    ) -> Self {
        let mut record = found.as_deref().cloned().unwrap_or_else(|| first_record(now, &settings, me, job));
        let predecessor =
            std::mem::replace(&mut record.coordinator, Host { name: me.name.clone(), life: me.life });
        record.term = record.term.next();
        record.coordinator_address.clone_from(&me.address);
        if roster.is_none() {
            // Only a job that the user asked to retry gets this far with an exit code.
            (record.exit_code, record.setbacks) =
                (None, if settings.retry { Default::default() } else { record.setbacks });
        }
        let mut events = vec![Event::CoordinatorElected { node: me.name.clone() }];
        let members =
            Members::inherit(now, me.life, roster.unwrap_or_default(), predecessor.life, &mut events);
        let mut coordinator = Self {
            pen: Pen::new(now, found),
            stood_at: now,
            members,
            copies: Copies::new(record.term),
            phase: Phase::Inheriting { predecessor: predecessor.life },
            leases: Leases::default(),
            snapshot: None,
            schedule: Schedule::new(now),
            is_degraded: false,
            doubt: None,
            ending: None,
            events,
            published: None,
            pulses: 0,
            pulse_at: now,
            review_at: now,
            record,
            settings,
        };
        coordinator.settle_inherited_snapshot(now);
        coordinator.pen.write(coordinator.record.clone());
        coordinator
    }

    pub(crate) fn is_in_office(&self) -> bool {
        self.pen.confirmed().is_some()
    }

    pub(crate) fn is_deposed(&self) -> bool {
        self.pen.is_deposed() && !self.is_leaving()
    }

    /// True if it has been without the ledger for so long that another had better try.
    pub(crate) fn has_lost_the_ledger(&self, now: Time, awake_since: Time) -> bool {
        now - self.vouched_at().max(awake_since) > SILENCE * 2 && !self.is_leaving()
    }

    pub(crate) fn is_alone(&self) -> bool {
        self.members.facts().nth(1).is_none()
    }

    pub(crate) fn all_have_left(&self) -> bool {
        self.members.all(|facts| facts.progress == Progress::Left)
    }

    pub(crate) fn watched_lives(&self) -> Vec<Life> {
        let hosts = self.record.placement().map(|(_, host)| host.life);
        let lives = self.members.lives().chain(hosts).chain(self.record.suspects.iter().copied());
        lives.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub(crate) fn handle_answer(&mut self, now: Time, answer: LedgerAnswer) {
        let (was_writing, was_in_office) = (self.pen.is_writing(), self.is_in_office());
        self.pen.handle_answer(now, answer);
        if was_writing && !self.pen.is_writing() {
            self.record.sequence = self.confirmed().sequence;
            self.review_at = now;
        }
        if self.is_in_office() && !was_in_office {
            self.leases = Leases::inherit(now);
        }
    }

    pub(crate) fn handle_stall(&mut self, now: Time) {
        self.members.handle_stall(now);
    }

    pub(crate) fn poll_request(&mut self, now: Time) -> Option<LedgerRequest> {
        self.pen.poll_request(now)
    }

    pub(crate) fn poll_events(&mut self, now: Time) -> impl Iterator<Item = Event> + use<> {
        if self.may_speak(now) { std::mem::take(&mut self.events) } else { Vec::new() }.into_iter()
    }

    /// The next pulse, and the lease that goes with it.
    pub(crate) fn poll_pulse(&mut self, now: Time) -> Option<(Stamp, Option<(Incarnation, Time)>)> {
        let (confirmed, contact) =
            self.pen.confirmed().filter(|_| now >= self.pulse_at && self.published.is_some())?;
        (self.pulses, self.pulse_at) = (self.pulses + 1, now + PULSE);
        let is_being_fenced = confirmed.incarnation != self.record.incarnation;
        let lease = (!is_being_fenced).then(|| {
            let hosts_heard_at =
                confirmed.placement().filter_map(|(_, host)| self.members.heard_at(host.life)).min();
            (confirmed.incarnation, self.leases.grant(contact.asked_at, hosts_heard_at))
        });
        Some((Stamp { term: confirmed.term, number: self.pulses }, lease))
    }

    pub(crate) fn poll_bulletin(&mut self, now: Time) -> Option<Bulletin> {
        if !self.may_speak(now) {
            return None;
        }
        let orders = Orders {
            stage: self.phase.stage(),
            snapshot: self.snapshot.as_ref().map(|open| (open.epoch, open.step)),
            copies: self.copies.orders(),
            refusal: self.phase.refusal(),
            ending: self.ending.clone(),
        };
        let (record, roster) = (self.confirmed().clone(), self.members.roster());
        let last = self.published.as_ref();
        if last.is_some_and(|last| {
            Arc::ptr_eq(&last.record, &record) && Arc::ptr_eq(&last.roster, &roster) && *last.orders == orders
        }) {
            return None;
        }
        let stamp = Stamp { term: record.term, number: last.map_or(0, |last| last.stamp.number) + 1 };
        Some(self.published.insert(Bulletin { stamp, record, roster, orders: Arc::new(orders) }).clone())
    }

    pub(crate) fn advance(&mut self, now: Time, statuses: Vec<Status>, dead: &BTreeSet<Life>) {
        for status in statuses {
            self.handle_status(now, status, dead);
        }
        // What the last write decided goes out before anything is built on it.
        let is_told =
            self.published.as_ref().is_some_and(|last| last.record.sequence == self.record.sequence);
        if !self.may_speak(now)
            || self.ending.is_some()
            || !is_told
            || (now < self.review_at && !self.members.has_death(dead))
        {
            return;
        }
        self.review_at = now + PULSE / 2;
        self.decide(now, dead);
        if self.record != **self.confirmed() {
            self.pen.write(self.record.clone());
        }
    }

    /// The ledger has confirmed every decision, and so recently that no successor can have overtaken it.
    fn may_speak(&self, now: Time) -> bool {
        !self.pen.is_writing() && now - self.vouched_at() < LEASE
    }

    fn vouched_at(&self) -> Time {
        self.pen.confirmed().map_or(self.stood_at, |(_, contact)| contact.asked_at)
    }

    fn is_leaving(&self) -> bool {
        self.published.as_ref().is_some_and(|bulletin| bulletin.orders.ending.is_some())
    }

    fn confirmed(&self) -> &Arc<Record> {
        self.pen.confirmed().expect("nothing is decided before the election is won").0
    }

    fn handle_status(&mut self, now: Time, status: Status, dead: &BTreeSet<Life>) {
        let (member, knowledge) = (&status.facts.member, status.facts.knowledge);
        if knowledge.is_some_and(|known| known.job != self.record.job) || dead.contains(&member.life) {
            return;
        }
        // Perhaps this coordinator has been replaced. The next read of the ledger will tell.
        if let Some(known) =
            knowledge.filter(|known| !self.pen.is_writing() && known.is_ahead_of(&self.record))
        {
            self.doubt.get_or_insert_with(|| (now, ledger_is_behind(&member.name, known)));
            return;
        }
        let pulse = Stamp { term: self.record.term, number: self.pulses };
        if self.ending.is_some() {
            self.members.handle_parting(status);
        } else if self.members.handle_status(now, pulse, status, &mut self.events) {
            self.review_at = now;
        }
    }

    fn decide(&mut self, now: Time, dead: &BTreeSet<Life>) {
        let (_, contact) = self.pen.confirmed().expect("nothing is decided before the election is won");
        if let Some((heard_at, ending)) = &self.doubt {
            self.ending = (contact.asked_at > *heard_at).then(|| ending.clone());
            return;
        }
        if let Some(exit_code) = self.record.exit_code {
            return self.finish(now, exit_code);
        }
        self.members.drop_lost(now, contact.is_steady(now), dead, &mut self.events);
        self.copies.review(now, &self.members, &mut self.events);
        self.record.commit.iter_mut().for_each(|commit| commit.announced = true);
        self.tend_ranks(now, dead);
        self.tend_snapshot(now);
        self.tend_redundancy(now);
    }

    fn finish(&mut self, now: Time, exit_code: i32) {
        self.abort_snapshot(now, "the job has ended".into());
        self.record.exit_code = Some(exit_code);
        self.events.push(Event::JobFinished { exit_code });
        self.ending = Some(Ending::Finished(exit_code));
    }

    /// Ends this run without ending the job: the same command resumes it.
    fn stop(&mut self, now: Time, ending: Ending) {
        self.abort_snapshot(now, "the job is stopping".into());
        self.ending = Some(ending);
    }

    fn warn(&mut self, message: String) {
        self.events.push(Event::Warning { message });
    }
}

pub(crate) fn ledger_is_behind(witness: &str, known: Knowledge) -> Ending {
    Ending::InDoubt(format!(
        "the ledger has lost writes: {witness} has seen it at write {}, with snapshot {} committed; \
         bring back the ledger's newest disks, or start again with --fresh",
        known.sequence, known.restore_point
    ))
}

fn first_record(now: Time, settings: &Settings, me: &Member, job: JobId) -> Record {
    Record {
        sequence: 0,
        job,
        shape: settings.shape.clone(),
        term: Term(0),
        coordinator: Host { name: me.name.clone(), life: me.life },
        coordinator_address: me.address.clone(),
        incarnation: Incarnation(1),
        hosts: Vec::new(),
        halted: true,
        suspects: Vec::new(),
        last_snapshot: Epoch(0),
        commit: None,
        setbacks: Default::default(),
        exit_code: None,
        history: History { founded_unix_ms: settings.unix_ms(now), ..History::default() },
    }
}
