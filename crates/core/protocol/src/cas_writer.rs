//! The coordinator's one way of writing the ledger: a write at a time, pursued until its fate is known.
//!
//! A timeout is not a failure, since the write may still land. The pen reads until it sees either its own
//! write, the old record (then it tries again, and only one of the tries can win), or somebody else's.
//! Between writes it keeps reading, and each read that finds its own record renews the group's lease.

use crate::time::{LEASE, READ_EVERY, STEADY, WRITE_PATIENCE};
use crate::{Record, Time};
use std::sync::Arc;
use std::time::Duration;

const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq)]
pub enum LedgerRequest {
    Read,
    /// Applies only if the stored record's sequence is one less.
    Swap(Arc<Record>),
}

/// Every request gets exactly one answer, in bounded time.
#[derive(Clone, Debug, PartialEq)]
pub enum LedgerAnswer {
    Read(Option<Arc<Record>>),
    Applied,
    /// A conflict, a timeout, or no ledger to ask.
    Unsure,
}

/// Pairs an answer with its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(pub(crate) u64);

#[derive(Clone, Debug)]
pub(crate) struct CasWriter {
    /// `None` before a job's first record.
    confirmed: Option<Arc<Record>>,
    draft: Option<Arc<Record>>,
    /// The draft may be swapped in without reading first.
    is_clear: bool,
    /// When the open request was sent, and whether it is a write.
    asked: Option<(Time, bool)>,
    ask_at: Time,
    contact: Option<Contact>,
    is_deposed: bool,
}

/// An unbroken run of answers from the ledger.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Contact {
    since: Time,
    /// When the newest answered request was sent: its answer was true at some later moment.
    pub(crate) asked_at: Time,
    answered_at: Time,
}

impl Contact {
    pub(crate) fn extend(earlier: Option<Self>, now: Time, asked_at: Time) -> Self {
        // From answer to answer, so that a ledger is slow and not away for as long as it could renew a lease.
        let unbroken = earlier.filter(|contact| now - contact.answered_at <= LEASE);
        Self { since: unbroken.map_or(now, |contact| contact.since), asked_at, answered_at: now }
    }

    /// True if this node is evidently not the one that is cut off.
    pub(crate) fn is_steady(self, now: Time) -> bool {
        now - self.since >= STEADY && now - self.answered_at <= STEADY * 2
    }
}

impl CasWriter {
    /// The pen is taken if its first write turns out to be the next record after `found`.
    pub(crate) fn new(now: Time, found: Option<Arc<Record>>) -> Self {
        Self {
            confirmed: found,
            draft: None,
            is_clear: false,
            asked: None,
            ask_at: now,
            contact: None,
            is_deposed: false,
        }
    }

    pub(crate) fn write(&mut self, mut record: Record) {
        assert!(self.draft.is_none(), "decisions wait for the previous write");
        debug_assert!(record.fits_together(), "nobody could read this back: {record:?}");
        record.sequence = self.confirmed.as_ref().map_or(0, |confirmed| confirmed.sequence) + 1;
        self.draft = Some(Arc::new(record));
        self.is_clear = true;
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.draft.is_some()
    }

    pub(crate) fn is_deposed(&self) -> bool {
        self.is_deposed
    }

    /// This pen's newest confirmed record, and when the ledger last vouched for it.
    pub(crate) fn confirmed(&self) -> Option<(&Arc<Record>, Contact)> {
        self.confirmed.as_ref().zip(self.contact)
    }

    /// A new request replaces the open one, whose answer must then be ignored.
    pub(crate) fn poll_request(&mut self, now: Time) -> Option<LedgerRequest> {
        self.asked.take_if(|(asked_at, is_write)| *is_write && now - *asked_at > WRITE_PATIENCE);
        if self.asked.is_some() || self.is_deposed || (now < self.ask_at && !self.is_clear) {
            return None;
        }
        let swap = self.draft.clone().filter(|_| std::mem::take(&mut self.is_clear));
        self.asked = Some((now, swap.is_some()));
        Some(swap.map_or(LedgerRequest::Read, LedgerRequest::Swap))
    }

    pub(crate) fn handle_answer(&mut self, now: Time, answer: LedgerAnswer) {
        let (asked_at, _) = self.asked.take().expect("an answer follows a request");
        self.ask_at = now + RETRY_AFTER;
        match answer {
            LedgerAnswer::Unsure => return,
            LedgerAnswer::Applied => self.confirmed = self.draft.take(),
            LedgerAnswer::Read(found) if found.is_some() && found == self.draft => {
                self.confirmed = self.draft.take();
            }
            LedgerAnswer::Read(found) if found == self.confirmed => {
                self.is_clear = self.draft.is_some();
                if self.contact.is_none() {
                    // Still the previous coordinator's record.
                    return;
                }
            }
            LedgerAnswer::Read(_) => return self.is_deposed = true,
        }
        self.contact = Some(Contact::extend(self.contact, now, asked_at));
        self.ask_at = asked_at + READ_EVERY;
    }
}
