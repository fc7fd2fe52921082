//! Notes the signals for the ranks, releases them once the note is durable, and stops a run that would undo one.

use super::Coordinator;
use super::phase::Phase;
use crate::signals::{Note, receipt_for};
use crate::time::SILENCE;
use crate::{Ending, Epoch, Stage, Then, Time, UserRequest};

/// How many snapshots a suspension or a drain takes at most, if each is overtaken by a signal.
const SNAPSHOTS_PER_REQUEST: u64 = 3;

impl Coordinator {
    /// Until a snapshot has the last signal, any loss stops the run. A job that cannot be saved is tried only once.
    pub(super) fn does_signal_await_snapshot(&self) -> bool {
        self.record.signals.last_without() >= Some(self.record.last_snapshot)
    }

    /// Whether there is a commit for this request, from which the ranks could go on without undoing a signal.
    pub(super) fn has_commit_for(&self, request: &UserRequest) -> bool {
        let committed = self.record.saved_point();
        request.after < committed
            && (self.record.signals.last_without() < Some(committed)
                || committed.0 - request.after.0 >= SNAPSHOTS_PER_REQUEST)
    }

    pub(super) fn tend_signals(&mut self, now: Time) {
        let requests = self.members.all_facts().flat_map(|facts| &facts.user_requests);
        for request in Vec::from_iter(requests.filter(|it| matches!(it.then, Then::Signal(_))).cloned()) {
            self.note_signal(now, request);
        }
        match self.phase {
            _ if self.record.signals.are_released() => self.signal_held_since = None,
            Phase::Inheriting { .. } | Phase::Halted { .. } => {}
            Phase::Starting(Stage::Run) | Phase::Running => self.release_signals(now),
            Phase::Starting(_) => self.stop_for_signal(now),
        }
    }

    fn note_signal(&mut self, now: Time, UserRequest { after, then }: UserRequest) {
        let (Then::Signal(mut signal), committed) = (then, self.record.restore_point()) else { return };
        if self.record.signals.include(&signal, after) {
            return;
        }
        if after < committed && self.record.signals.may_have_dropped(after) {
            signal.incarnation = None;
        }
        let (after, unix_ms) = (self.record.last_snapshot, self.settings.unix_ms(now));
        self.record.signals.add(Note { signal, after, unix_ms, is_released: false }, committed);
    }

    fn release_signals(&mut self, now: Time) {
        let (notes, incarnation) = (&mut self.record.signals.0, Some(self.record.incarnation));
        if notes.iter().any(|note| !note.is_released && note.signal.incarnation != incarnation) {
            return self.stop_for_signal(now);
        }
        let archived = self.members.any_facts_of(self.record.coordinator.life).and_then(|it| it.noted_signal);
        let is_durable = |note: &Note| self.record.archive.is_none() || Some(note.signal.id) == archived;
        let durable = notes.iter().rposition(is_durable).map_or(0, |last| last + 1);
        if notes[..durable].iter().any(|note| !note.is_released) {
            notes[..durable].iter_mut().for_each(|note| note.is_released = true);
            self.signal_held_since = None;
        } else if now - *self.signal_held_since.get_or_insert(now) > self.settings.rank_timeout {
            self.stop_for_held_signal(now);
        }
    }

    fn stop_for_held_signal(&mut self, now: Time) {
        self.warn("a signal cannot be passed on, because the archive takes no note of it".into());
        self.stop_for_signal(now);
    }

    /// Returns true if the job must not end with 0 now. Only a signal of its last moments may reach nobody, as under `mpirun`.
    pub(super) fn hold_end_for_signal(&mut self, now: Time) -> bool {
        if self.signal_held_since.is_some_and(|since| now - since > SILENCE) {
            self.stop_for_held_signal(now);
        }
        self.signal_held_since.is_some()
    }

    /// Why ranks must not start from this snapshot, unless an earlier command has said so.
    pub(super) fn untold_objection_to(&self, snapshot: Epoch) -> Option<String> {
        let is_told =
            |reason: &str| receipt_for(reason).is_some_and(|it| self.settings.rerun.told.contains(&it));
        self.record.signals.objection_to(snapshot).filter(|reason| !is_told(reason))
    }

    /// Stops the run if the newest commit lacks a signal, unless an earlier command has said so.
    pub(super) fn stop_for_signal(&mut self, now: Time) {
        let snapshot = self.record.restore_point();
        if let Some(reason) = self.untold_objection_to(snapshot) {
            self.stop(now, Ending::InDoubt(reason));
        } else {
            self.record.signals.give_up_after(snapshot);
        }
    }
}
