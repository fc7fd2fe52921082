//! Has the calls of `cutline after-commit` run, one at a time. See [`crate::after_commit`].
//!
//! Calls that are left when the ranks have ended get one more snapshot, so that no loss can undo or lose them either.
//! So does a command that has changed files on its machine's own disks, before it counts as done.

use super::Coordinator;
use super::phase::Phase;
use crate::after_commit::{CallId, CallState};
use crate::time::SILENCE;
use crate::{AgentInstance, BlockState, Epoch, Interval, RankFate, RunFailure};
use std::time::Duration;

/// How long the last calls wait for their snapshot, not counting the time in which one is being written or archived.
const LAST_CALLS_PATIENCE: Duration = Duration::from_secs(30);

impl Coordinator {
    pub(super) fn tend_calls(&mut self, since_last_review: Duration) {
        let done = self.call_states().filter(|(_, state)| *state == CallState::Done).map(|(id, _)| id).max();
        self.record.last_call = self.record.last_call.max(done);
        if let Some((id, after)) = self.unsaved_call() {
            let has_failed =
                self.members.facts().any(|it| matches!(it.run_failure, Some(RunFailure::Exited(..))));
            if after < self.lasting_point()
                || self.have_all_exited()
                || self.fate() != RankFate::Kept
                || has_failed
            {
                self.record.last_call = Some(id);
                // The next call may need a snapshot of its own.
                if self.last_calls_waited < LAST_CALLS_PATIENCE {
                    self.last_calls_waited = Duration::ZERO;
                }
            } else {
                self.suspend_no_sooner_than(after);
            }
        }
        // The command may take the files of the work before its call, so that work has to be final, as for `cutline confirm`.
        if let Some(id) = self.due_call().filter(|id| id.after >= self.record.settled_point()) {
            // Only the last calls find such commits, since no further ones will push them out.
            self.record.older.retain(|commit| commit.snapshot > id.after);
            self.record.archive.iter_mut().for_each(|it| _ = it.held.take_if(|held| *held <= id.after));
            self.vouch();
        }
        let is_saving =
            self.is_writing_snapshot() || (self.archivist.order.is_some() && !self.is_archiving_hung());
        self.last_calls_waited = match self.next_call() {
            _ if !self.have_blocks_exited() => Duration::ZERO,
            // The blocks are now told that no more snapshots will come.
            None => Duration::MAX,
            Some(_) if is_saving => self.last_calls_waited,
            Some(id) if id.after < self.final_point() && self.unsaved_call().is_none() => {
                self.last_calls_waited
            }
            Some(_) => self.last_calls_waited.saturating_add(since_last_review.min(SILENCE)),
        };
    }

    /// See [`crate::Orders::call`].
    pub(super) fn call_to_run(&self) -> Option<CallId> {
        // A new coordinator first hears from every node.
        let is_none_running = || self.members.all(|_| true) && !self.is_call_running();
        // The journal keeps its links to the files of the call's work until that has been vouched for.
        let is_settled = |id: CallId| !(self.record.settled_point()..self.final_point()).contains(&id.after);
        self.due_call().filter(|&id| Some(id) > self.record.last_call && is_settled(id) && is_none_running())
    }

    /// Whether one is running or could be. The job's end waits for that, whatever its exit code.
    pub(super) fn is_busy_with_calls(&self) -> bool {
        self.is_call_running() || self.due_call().is_some()
    }

    pub(super) fn is_call_running(&self) -> bool {
        self.call_states().any(|(_, state)| state == CallState::Running)
    }

    pub(super) fn is_call_open_on(&self, life: AgentInstance) -> bool {
        let call = self.members.facts_of(life).and_then(|facts| facts.call);
        call.is_some_and(|(id, state)| state != CallState::Interrupted && Some(id) > self.record.last_call)
    }

    /// The job's first. For a moment after it has run, that is still the same.
    pub(super) fn next_call(&self) -> Option<CallId> {
        self.blocks().filter_map(|(_, block)| block?.next_call).min()
    }

    /// Whether snapshots are to go on for the calls' sake, although every block has exited.
    pub(super) fn may_calls_need_snapshot(&self) -> bool {
        self.next_call().is_some()
            && self.settings.interval != Interval::Off
            && self.fate() == RankFate::Kept
            && self.last_calls_waited < LAST_CALLS_PATIENCE
    }

    pub(super) fn does_call_await_snapshot(&self) -> bool {
        let last_call = self.next_call().filter(|_| self.have_blocks_exited()).map(|id| id.after);
        last_call.max(self.unsaved_call().map(|(_, after)| after)) >= Some(self.record.restore_point())
    }

    /// The call that is [`CallState::Unsaved`] on its block's host, and does not count yet.
    fn unsaved_call(&self) -> Option<(CallId, Epoch)> {
        let mut hosts = self.record.placement().filter_map(|(_, host)| self.host_facts(host));
        hosts.find_map(|facts| match facts.call? {
            (id, CallState::Unsaved(after)) if Some(id) > self.record.last_call => Some((id, after)),
            _ => None,
        })
    }

    /// The newest snapshot that would outlast all of the job's machines.
    fn lasting_point(&self) -> Epoch {
        let committed = self.record.restore_point();
        self.record.archive.as_ref().map_or(committed, |it| it.noted.min(committed))
    }

    fn due_call(&self) -> Option<CallId> {
        let is_running = matches!(self.phase, Phase::Running) && self.ending.is_none();
        let is_too_late_for_snapshots = || {
            !self.may_calls_need_snapshot() && self.all_blocks(|block| block.state == BlockState::Finished)
        };
        self.next_call()
            .filter(|_| is_running && !self.is_suspension_wished() && self.all_blocks(|_| true))
            .filter(|id| id.after < self.final_point() || is_too_late_for_snapshots())
    }

    /// The oldest snapshot that the job has to be able to go back to, even after the loss of all its machines. Until the
    /// ranks have ended, that includes those of `--keep` and `--settle-after`, as it does for `cutline confirm`.
    fn final_point(&self) -> Epoch {
        if self.have_blocks_exited() {
            self.lasting_point()
        } else if self.settings.steps_back {
            self.record.settled_point()
        } else {
            self.record.oldest_restore_point()
        }
    }

    fn have_blocks_exited(&self) -> bool {
        matches!(self.phase, Phase::Running) && self.all_blocks(|block| block.state >= BlockState::Exited)
    }

    /// A node that has lost its ranks may still be running one.
    fn call_states(&self) -> impl Iterator<Item = (CallId, CallState)> {
        self.members.all_facts().filter_map(|facts| facts.call)
    }
}
