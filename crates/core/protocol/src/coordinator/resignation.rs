//! Only the coordinator writes the archive's notes. So one that cannot, while others might, leaves its office to them.
//!
//! It says so first, and then falls silent. Its successor does not take it for lost, so no work is.

use super::Coordinator;
use crate::time::HEARTBEAT;
use crate::{ArchiveFault, Time};

/// For the word to reach everybody.
const NOTICE_HEARTBEATS: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Resignation {
    /// The node has resigned lately, and nobody else has taken the office.
    barred_until: Time,
    /// Of this term's notes and marks.
    has_succeeded: bool,
    /// For another reason than a full disk.
    failing_since: Option<Time>,
    declared_at: Option<Time>,
}

impl Coordinator {
    pub(crate) fn stay_until(&mut self, time: Time) {
        self.resignation.barred_until = time;
    }

    pub(super) fn consider_resigning(&mut self, now: Time) {
        let note = self.own_note();
        let mut faults = note.iter().filter_map(|it| it.as_ref().err()).chain(&self.marks.fault);
        let is_failing = faults.any(|fault: &ArchiveFault| !fault.is_full);
        let state = &mut self.resignation;
        state.failing_since = is_failing.then(|| state.failing_since.unwrap_or(now));
        state.has_succeeded |= !is_failing && note.is_some_and(|it| it.is_ok());
        let is_free = state.declared_at.is_none() && now >= state.barred_until && self.ending.is_none();
        if let Some(reason) = self.reason_to_resign(now).filter(|_| is_free) {
            self.resignation.declared_at = Some(now);
            let name = &self.record.coordinator.name;
            self.warn(format!("{name} leaves the coordinator's work to another node, since {reason}"));
        }
    }

    /// One that has never got a note through stays, since the archive then fails for others too.
    fn reason_to_resign(&self, now: Time) -> Option<&'static str> {
        let (me, Resignation { has_succeeded, failing_since, .. }) =
            (self.record.coordinator.life, &self.resignation);
        let reason = if self.record.archive.is_none() {
            return None;
        } else if !self.settings.has_archive {
            "it was started without --archive"
        } else if self.is_given_up(me) {
            "something hangs there"
        } else if *has_succeeded
            && failing_since.is_some_and(|since| now - since > self.settings.rank_timeout)
        {
            "it can no longer write the job's records"
        } else {
            return None;
        };
        self.members.lives().any(|life| life != me).then_some(reason)
    }

    /// See [`crate::Orders::stays_as_member`].
    pub(super) fn stays_as_member(&self) -> bool {
        self.resignation.declared_at.is_some() && !self.is_given_up(self.record.coordinator.life)
    }

    pub(crate) fn has_resigned(&self, now: Time) -> bool {
        let is_at_rest = self.may_speak(now) && self.events.is_empty() && self.ending.is_none();
        is_at_rest && self.resignation.declared_at.is_some_and(|at| now - at > HEARTBEAT * NOTICE_HEARTBEATS)
    }
}
