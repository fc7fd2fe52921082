//! What users have asked for on any node: a snapshot, a suspension, or the draining of a machine.

use super::Coordinator;
use crate::after_commit::Notice;
use crate::time::SILENCE;
use crate::{Ending, Epoch, Step, Then, Time, UserRequest};
use std::time::Duration;

/// How long a job that is to stop waits for a last snapshot, not counting the time in which one is being written.
const LAST_SNAPSHOT_PATIENCE: Duration = Duration::from_secs(60);
/// How long it waits for a command of `cutline after-commit`, once a machine has had a [`Notice`]. After SIGTERM, Slurm
/// leaves a machine 30 s by default.
const CALL_PATIENCE: Duration = Duration::from_secs(60);
const CALL_PATIENCE_AT_SHUTDOWN: Duration = Duration::from_secs(10);
/// Machines that have SIGTERM within this time have had one notice. SIGKILL may follow too soon for a second snapshot.
const SAME_NOTICE: Duration = Duration::from_secs(1);

/// The wish to stop the job, for as long as some machine has it.
#[derive(Clone, Debug)]
pub(super) struct Suspension {
    /// This snapshot and all earlier ones were cut too early for it.
    after: Epoch,
    /// For a snapshot that was not being written.
    waited: Duration,
}

impl Coordinator {
    /// A request's own word does not say when the job was asked to stop. Its machine may have missed snapshots, or have had
    /// SIGTERM long before the others.
    pub(super) fn note_suspension(&mut self, now: Time) {
        let asked_after = self.suspensions().map(|user_request| user_request.after).min();
        let is_shutdown = self.suspensions().all(|user_request| user_request.then == Then::ShutDown);
        let open = self.snapshot.as_ref();
        let is_open_in_time = open
            .is_some_and(|it| it.step == Step::Prepare || (is_shutdown && now - it.started_at < SAME_NOTICE));
        let too_early = Epoch(self.record.last_snapshot.0 - u64::from(is_open_in_time));
        let new = |after: Epoch| Suspension { after: after.max(too_early), waited: Duration::ZERO };
        self.suspension = asked_after.map(|after| self.suspension.take().unwrap_or_else(|| new(after)));
    }

    /// A suspension needs a snapshot `after` this one.
    pub(super) fn suspend_no_sooner_than(&mut self, after: Epoch) {
        if let Some(suspension) = self.suspension.as_mut().filter(|it| it.after < after) {
            *suspension = Suspension { after, waited: Duration::ZERO };
        }
    }

    pub(super) fn is_snapshot_wished(&self) -> bool {
        self.user_requests().any(|user_request| !self.has_commit_for(user_request))
            || self.does_suspension_await_commit()
            || self.does_signal_await_snapshot()
            || self.does_call_await_snapshot()
            || self.does_move_await_commit()
    }

    pub(super) fn is_snapshot_urgent(&self) -> bool {
        let is_leaving =
            |user_request: &&UserRequest| !matches!(user_request.then, Then::Continue | Then::Prune);
        self.user_requests().filter(is_leaving).any(|user_request| !self.has_commit_for(user_request))
            || self.does_suspension_await_commit()
            || self.does_move_await_commit()
    }

    pub(super) fn is_suspension_wished(&self) -> bool {
        self.suspensions().next().is_some()
    }

    /// The commit that a suspension asked for is there, and any newer one would only have to be archived too.
    pub(super) fn is_suspending(&self) -> bool {
        let request = |it: &Suspension| UserRequest { after: it.after, then: Then::Suspend };
        self.suspension.as_ref().is_some_and(|it| self.has_commit_for(&request(it)))
    }

    fn does_suspension_await_commit(&self) -> bool {
        self.suspension.is_some() && !self.is_suspending()
    }

    pub(super) fn suspend_once_archived(&mut self, now: Time) {
        if !self.is_archive_settled() && !self.is_archiving_hung() {
            return;
        }
        if self.is_call_running() {
            let (signal, patience) = match self.members.all_facts().filter_map(|facts| facts.notice).max() {
                None => return,
                Some(Notice::Warning) => ("SIGUSR1", CALL_PATIENCE),
                Some(Notice::Termination) => ("SIGTERM", CALL_PATIENCE_AT_SHUTDOWN),
            };
            if self.suspension.as_ref().is_some_and(|it| it.waited < patience) {
                return;
            }
            self.warn(format!(
                "a command of `cutline after-commit` is cut short after {signal}, and runs again after the resume"
            ));
        }
        let newest = self.record.saved_point();
        if !self.is_suspending() {
            self.warn(format!("the ranks could not be saved, so a resume goes back to snapshot {newest}"));
        }
        if let Some(noted) =
            self.record.archive.as_ref().map(|archive| archive.noted).filter(|&noted| noted != newest)
        {
            self.warn(format!("snapshot {newest} is NOT in the archive, which ends at {noted}; it is only on these machines' disks"));
        }
        if !self.is_suspending()
            && matches!(self.phase, super::phase::Phase::Running)
            && !self.is_beyond_saving()
        {
            return self.suspend_unsaved(now);
        }
        self.record.is_suspended = true;
        self.stop(now, Ending::Suspended);
    }

    /// A suspension does not wait for a snapshot that cannot come: the time limit would strike first.
    pub(super) fn hurry_suspension(&mut self, now: Time, since_last_review: Duration) {
        let is_idle = self.suspension.is_some() && self.ending.is_none() && !self.is_writing_snapshot();
        let Some(suspension) = self.suspension.as_mut().filter(|_| is_idle) else { return };
        suspension.waited += since_last_review.min(SILENCE);
        if suspension.waited > LAST_SNAPSHOT_PATIENCE || (self.is_beyond_saving() && self.snapshot.is_none())
        {
            self.suspend_once_archived(now);
        }
    }

    /// Does what was to follow a commit, once that is there.
    pub(super) fn vouch(&mut self) {
        self.record.stalls.vouched = self.record.stalls.vouched.max(self.record.oldest_restore_point());
    }

    pub(super) fn grant_user_requests(&mut self, now: Time) {
        let immovable = self.immovable.iter().copied();
        self.immovable =
            immovable.filter(|&it| self.is_working(it) && !self.has_spare_for(now, it)).collect();
        let ripe = self.user_requests().filter(|user_request| self.has_commit_for(user_request));
        for then in Vec::from_iter(ripe.map(|user_request| user_request.then.clone())) {
            match then {
                Then::Continue | Then::Signal(_) => {}
                Then::Vouch => self.vouch(),
                Then::Prune => {
                    self.record.stalls.fallback = None;
                    self.prune_archive(now);
                    self.give_up_hung_order(now);
                    self.drop_old_commits(1)
                }
                Then::Suspend | Then::ShutDown if !self.is_suspending() => {}
                Then::Suspend | Then::ShutDown => return self.suspend_once_archived(now),
                Then::Drain(name) => {
                    let host = self.record.hosts.iter().find(|host| host.name == name);
                    let Some(life) = host.map(|host| host.life) else { continue };
                    if self.has_spare_for(now, life) {
                        // A command whose block moves would have to run again.
                        if self.is_call_open_on(life) {
                            continue;
                        }
                        self.members.drain(life);
                        return self.fence(now, format!("{name} is being drained"));
                    }
                    self.immovable.insert(life);
                }
            }
        }
    }

    fn suspensions(&self) -> impl Iterator<Item = &UserRequest> {
        let are_most = self.are_most_shutting_down();
        self.user_requests().filter(move |user_request| {
            user_request.then == Then::Suspend || (are_most && user_request.then == Then::ShutDown)
        })
    }

    fn user_requests(&self) -> impl Iterator<Item = &UserRequest> {
        let all = self.members.all_facts().flat_map(|facts| &facts.user_requests);
        all.filter(|user_request| !matches!(user_request.then, Then::Signal(_)))
    }
}
