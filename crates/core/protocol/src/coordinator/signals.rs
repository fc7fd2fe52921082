//! Notes the signals for the ranks, releases them once the note is durable, and stops a run that would undo one.

use super::Coordinator;
use super::phase::Phase;
use crate::signals::{Note, receipt_for};
use crate::{Ending, Stage, Step, Then, Time, UserRequest};

impl Coordinator {
    pub(super) fn tend_signals(&mut self, now: Time) {
        let is_signal = |it: &&UserRequest| matches!(it.then, Then::Signal(_));
        for request in Vec::from_iter(self.user_requests().filter(is_signal).cloned()) {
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
        // That snapshot could not be resumed from without a stop. One that has cost something is otherwise kept.
        if self.snapshot.as_ref().is_some_and(|it| it.step == Step::Prepare) || self.is_snapshot_urgent() {
            self.abort_snapshot(now, format!("signal {} has to reach the ranks first", signal.number));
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
            self.warn("a signal cannot be passed on, because the archive takes no note of it".into());
            self.stop_for_signal(now);
        }
    }

    /// Stops the run if the newest commit lacks a signal, unless an earlier command has said so.
    pub(super) fn stop_for_signal(&mut self, now: Time) {
        let snapshot = self.record.restore_point();
        let Some(reason) = self.record.signals.objection_to(snapshot) else { return };
        if receipt_for(&reason).is_some_and(|receipt| self.settings.rerun.told.contains(&receipt)) {
            self.record.signals.give_up_after(snapshot);
        } else {
            self.stop(now, Ending::InDoubt(reason));
        }
    }
}
