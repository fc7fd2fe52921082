//! What a node does while it hears no coordinator: look one up in the ledger, and in the end stand itself.
//!
//! Standing is one compare-and-swap, so any number may try. Nodes take turns by their place in the roster
//! only to spare the ledger: in a large group, all but the first few never get as far as reading it.

use crate::pen::Contact;
use crate::time::SILENCE;
use crate::{Knowledge, LedgerAnswer, Member, Record, Time};
use std::sync::Arc;
use std::time::Duration;

const LOOK_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const TURN: Duration = Duration::from_millis(150);
/// Those further down the roster wait until a new coordinator has had ample time to reach them.
const EAGER_PLACES: usize = crate::tree::FANOUT;

#[derive(Clone, Debug, Default)]
pub(crate) struct Election {
    /// The newest record that this node read itself.
    found: Option<Arc<Record>>,
    /// When it first saw that record's term.
    found_at: Time,
    contact: Option<Contact>,
    /// When the open read was sent, and how far the ledger was known to have got by then.
    asked: Option<(Time, Option<Knowledge>)>,
    ask_at: Time,
}

/// How this node stands towards the coordinator.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Outlook {
    /// `None` if it has never heard one.
    pub(crate) heard_at: Option<Time>,
    pub(crate) coordinator_is_dead: bool,
    /// In the roster, not counting the coordinator.
    pub(crate) place: usize,
}

#[derive(Debug)]
pub(crate) enum Finding {
    Nothing,
    Follow(Arc<Record>),
    Stand(Option<Arc<Record>>),
    LedgerIsBehind(Knowledge),
}

impl Election {
    pub(crate) fn found(&self) -> Option<&Arc<Record>> {
        self.found.as_ref()
    }

    /// True when the ledger is to be read now.
    pub(crate) fn poll_read(&mut self, now: Time, outlook: Outlook, knowledge: Option<Knowledge>) -> bool {
        let (look_after, look_every) = match outlook.place < EAGER_PLACES {
            true if outlook.coordinator_is_dead => (Duration::ZERO, LOOK_EVERY / 5),
            true => (LOOK_AFTER, LOOK_EVERY),
            false => (SILENCE * 2, LOOK_EVERY * 4),
        };
        let is_lonely = outlook.heard_at.is_none_or(|heard_at| now - heard_at >= look_after);
        let is_due = is_lonely && self.asked.is_none() && now >= self.ask_at;
        if is_due {
            self.asked = Some((now, knowledge));
            self.ask_at = now + look_every;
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
        let Some(found) = found else { return Finding::Stand(None) };
        if self.found.replace(found.clone()).is_none_or(|earlier| earlier.term != found.term) {
            self.found_at = now;
        }
        Finding::Follow(found)
    }

    /// Whether the coordinator that was just read from the ledger should be replaced by `me`.
    pub(crate) fn should_stand(&self, now: Time, me: &Member, outlook: Outlook, is_familiar: bool) -> bool {
        let Some(found) = &self.found else { return false };
        let turn = TURN * outlook.place.min(EAGER_PLACES * 2) as u32;
        // A coordinator that is new to this node has had no chance to be heard yet.
        let silent_since = outlook.heard_at.filter(|_| is_familiar).unwrap_or(self.found_at);
        let was_this_node = found.coordinator.name == me.name && found.coordinator.life != me.life;
        was_this_node
            || outlook.coordinator_is_dead
            || (now - silent_since >= SILENCE + turn
                && self.contact.is_some_and(|contact| contact.is_steady(now)))
    }

    /// This node was not running for a while, so it cannot say who else was silent.
    pub(crate) fn handle_stall(&mut self) {
        self.contact = None;
    }
}
