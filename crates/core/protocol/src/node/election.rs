//! What a node does while it hears no coordinator: look one up in the ledger, and in the end stand itself.
//!
//! Standing is one compare-and-swap, so any number may try. Nodes take turns by their place in the roster
//! only to spare the ledger: in a large group, all but the first few never get as far as reading it.

use crate::cas_writer::Contact;
use crate::crowd::Crowd;
use crate::time::{LOOK_AFTER, SILENCE};
use crate::{DesiredState, Epoch, JobId, Knowledge, LedgerAnswer, Member, Record, Term, Time, Timeouts};
use std::sync::Arc;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const TURN: Duration = Duration::from_millis(150);
/// Those further down the roster wait until a new coordinator has had ample time to reach them.
const EAGER_PLACES: usize = crate::tree::FANOUT;
/// In a large group the rest come one by one, and those that know of a coordinator ask again only so often.
const CROWD_TURN: Duration = Duration::from_millis(20);
const CROWD_LOOK_EACH: Duration = Duration::from_millis(3);
const LEISURE_MAX: Duration = Duration::from_secs(5);
/// A new coordinator has to answer everybody, and the last to hear it must not depose it.
const CROWD_JOIN_EACH: Duration = Duration::from_millis(15);
/// Nodes that reach the ledger but too few peers would seize the job again and again. Each term in which they could not
/// run it, and that a coordinator out of their reach has ended, makes them this much more patient, until they wait longer
/// than a working coordinator ever leaves the ledger unchanged.
const LONELY_FACTOR: u32 = 16;
const LONELY_TERMS_MAX: u32 = 2;
/// In its place for the first [`Rival`] since a commit. One that is deposed while alive comes back, and then shows that it lives.
const RIVAL_FACTOR: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Election {
    /// The newest record that this node read itself.
    found: Option<Arc<Record>>,
    /// The last job that it has read of before its end.
    unfinished: Option<JobId>,
    /// When it first saw that record's term, and that very record.
    term_found_at: Time,
    write_found_at: Time,
    lonely_terms: u32,
    last_lonely_term: Option<Term>,
    rival: Option<Rival>,
    contact: Option<Contact>,
    /// When the open read was sent, and how far the ledger was known to have got by then.
    asked: Option<(Time, Option<Knowledge>)>,
    ask_at: Time,
}

/// A coordinator out of this node's reach has ended its `term`, and has placed the ranks. Both sides of a cut may be
/// able to run the job, and would take it from each other for ever. So this counts like so many lonely terms.
#[derive(Clone, Copy, Debug)]
struct Rival {
    term: Term,
    committed: Epoch,
    /// How often that has happened since that commit.
    times: u32,
}

/// How this node stands towards the coordinator.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Outlook {
    /// Whose heartbeat it heard last, and when.
    pub(crate) heard: Option<(Term, Time)>,
    pub(crate) coordinator_is_dead: bool,
    /// In the roster, not counting the coordinator.
    pub(crate) place: usize,
    pub(crate) crowd: Crowd,
    pub(crate) timeouts: Timeouts,
}

impl Outlook {
    pub(crate) fn leisure(self) -> Duration {
        if self.place < EAGER_PLACES {
            Duration::ZERO
        } else {
            self.crowd.times(CROWD_LOOK_EACH).min(LEISURE_MAX)
        }
    }

    fn wait_in_crowd(self) -> Duration {
        Crowd::among(self.place).times(CROWD_TURN)
    }
}

#[derive(Debug)]
pub(crate) enum Finding {
    Nothing,
    NoJob,
    Job(Arc<Record>),
    LedgerIsBehind(Knowledge),
}

impl Election {
    pub(crate) fn found(&self) -> Option<&Arc<Record>> {
        self.found.as_ref()
    }

    pub(crate) fn has_seen_unfinished(&self, job: JobId) -> bool {
        self.unfinished == Some(job)
    }

    /// True when the ledger is to be read now.
    pub(crate) fn poll_read(&mut self, now: Time, outlook: Outlook, knowledge: Option<Knowledge>) -> bool {
        let (look_after, look_every) = match outlook.place < EAGER_PLACES {
            true if outlook.coordinator_is_dead => (Duration::ZERO, LOOK_EVERY / 5),
            true => (LOOK_AFTER, LOOK_EVERY),
            false => (SILENCE * 2 + outlook.wait_in_crowd(), LOOK_EVERY * 4),
        };
        let is_silent = outlook.heard.is_none_or(|(_, heard_at)| now - heard_at >= look_after);
        let is_due = is_silent && self.asked.is_none() && now >= self.ask_at;
        if is_due {
            self.asked = Some((now, knowledge));
            let can_wait = self.found.is_some() && !self.is_overdue(now, outlook);
            self.ask_at = now + look_every + if can_wait { outlook.leisure() } else { Duration::ZERO };
        }
        is_due
    }

    pub(crate) fn handle_answer(&mut self, now: Time, answer: LedgerAnswer) -> Finding {
        let (asked_at, knowledge) = self.asked.take().expect("an answer follows a read");
        let LedgerAnswer::Read(found) = answer else { return Finding::Nothing };
        if let Some(known) =
            knowledge.filter(|known| found.as_ref().is_none_or(|found| known.is_ahead_of(found)))
        {
            return Finding::LedgerIsBehind(known);
        }
        self.contact = Some(Contact::extend(self.contact, now, asked_at));
        let Some(found) = found else { return Finding::NoJob };
        if found.ended().is_none() {
            self.unfinished = Some(found.job);
        }
        let earlier = self.found.replace(found.clone());
        if earlier.as_ref().is_none_or(|earlier| earlier.term != found.term) {
            self.term_found_at = now;
        }
        if earlier.is_none_or(|earlier| earlier.sequence != found.sequence) {
            self.write_found_at = now;
        }
        Finding::Job(found)
    }

    /// Whether the coordinator that was just read from the ledger should be replaced by `me`.
    pub(crate) fn should_stand(&self, now: Time, me: &Member, outlook: Outlook) -> bool {
        let Some(found) = &self.found else { return false };
        let was_this_node = found.coordinator.name == me.name && found.coordinator.life != me.life;
        let is_in_touch = self.contact.is_some_and(|contact| contact.is_steady(now));
        was_this_node || outlook.coordinator_is_dead || (self.is_overdue(now, outlook) && is_in_touch)
    }

    fn is_overdue(&self, now: Time, outlook: Outlook) -> bool {
        let Some(found) = &self.found else { return false };
        // Seizing a job that has ended disturbs nobody, and is the way to leave it.
        let has_heard = outlook.heard.is_some_and(|(term, _)| term >= found.term);
        let lonely_terms = if found.exit_code.is_some() || has_heard { 0 } else { self.lonely_terms };
        let rival = self.current_rival(outlook).filter(|_| is_getting_on(found));
        let for_rival =
            rival.map_or(1, |it| if it.times == 1 { RIVAL_FACTOR } else { LONELY_FACTOR.pow(it.times) });
        let factor = LONELY_FACTOR.pow(lonely_terms).max(for_rival);
        let silent_since = match outlook.heard {
            _ if factor > 1 => self.write_found_at,
            Some((term, heard_at)) if term >= found.term => heard_at,
            // A coordinator that is new to this node has had no chance to be heard yet.
            _ => self.term_found_at + outlook.crowd.times(CROWD_JOIN_EACH),
        };
        let turn = TURN * outlook.place.min(EAGER_PLACES * 2) as u32 + outlook.wait_in_crowd();
        now - silent_since >= SILENCE * factor + turn + outlook.timeouts.slack()
    }

    fn current_rival(&self, outlook: Outlook) -> Option<Rival> {
        let (found, (heard, _)) = self.found.as_ref().zip(outlook.heard)?;
        self.rival.filter(|it| heard < found.term && heard <= it.term)
    }

    pub(crate) fn has_rival(&self, outlook: Outlook) -> bool {
        self.current_rival(outlook).is_some()
    }

    /// Whether the job that was just read has gone without a write for longer than any election takes.
    pub(crate) fn is_deserted(&self, now: Time, timeouts: Timeouts) -> bool {
        now - self.write_found_at >= timeouts.election()
            && self.contact.is_some_and(|contact| contact.is_steady(now))
    }

    /// This node has led or followed in a term that had too few nodes, and that others have ended.
    pub(crate) fn handle_lonely_term(&mut self, term: Term) {
        if self.last_lonely_term.replace(term) != Some(term) {
            self.lonely_terms = LONELY_TERMS_MAX.min(self.lonely_terms + 1);
        }
    }

    /// Call it after each read, with the `last` state that this node has followed.
    pub(crate) fn look_for_rival(&mut self, last: &DesiredState) {
        let (term, committed) = (last.stamp.term, last.record.restore_point());
        let has_placed =
            |it: &Arc<Record>| it.term > term && it.incarnation > last.record.incarnation && !it.halted;
        if self.found.as_ref().is_some_and(has_placed) && self.rival.is_none_or(|it| it.term != term) {
            let before = self.rival.filter(|it| it.committed == committed).map_or(0, |it| it.times);
            self.rival = Some(Rival { term, committed, times: LONELY_TERMS_MAX.min(before + 1) });
        }
    }

    /// Whether the ledger has had a later term than this for so long that its coordinator would have been heard.
    pub(crate) fn is_superseded(&self, now: Time, term: Term) -> bool {
        self.found.as_ref().is_some_and(|found| found.term > term) && now - self.term_found_at >= SILENCE
    }

    pub(crate) fn handle_company(&mut self) {
        self.lonely_terms = 0;
    }

    /// This node was not running for a while, so it cannot say who else was silent.
    pub(crate) fn handle_stall(&mut self) {
        self.contact = None;
    }
}

/// The ranks are placed, and the last snapshot that they have tried, if any, has committed.
fn is_getting_on(record: &Record) -> bool {
    let history = &record.history;
    let has_aborted = (history.attempts.back())
        .is_some_and(|it| it.outcome.is_err() && it.started_unix_ms > history.unsaved_since_unix_ms);
    !record.halted
        && !record.is_suspended
        && record.exit_code.is_none()
        && (record.is_restoring || !has_aborted)
}
