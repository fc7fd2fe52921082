//! What users have asked for on any node: a snapshot, a suspension, or the draining of a machine.

use super::Coordinator;
use crate::time::SILENCE;
use crate::{Ending, Then, Time, UserRequest};
use std::time::Duration;

/// How long a job that is to stop waits for a last snapshot, not counting the time in which one is being written.
const LAST_SNAPSHOT_PATIENCE: Duration = Duration::from_secs(60);

impl Coordinator {
    pub(super) fn is_snapshot_wished(&self) -> bool {
        self.user_requests().any(|user_request| !self.has_commit_for(user_request))
            || self.does_signal_await_snapshot()
            || self.does_move_await_commit()
    }

    pub(super) fn is_snapshot_urgent(&self) -> bool {
        let is_leaving =
            |user_request: &&UserRequest| !matches!(user_request.then, Then::Continue | Then::Prune);
        self.user_requests().filter(is_leaving).any(|user_request| !self.has_commit_for(user_request))
            || self.does_move_await_commit()
    }

    pub(super) fn is_suspension_wished(&self) -> bool {
        self.suspensions().next().is_some()
    }

    /// The commit that a suspension asked for is there, and any newer one would only have to be archived too.
    pub(super) fn is_suspending(&self) -> bool {
        self.suspensions().any(|user_request| self.has_commit_for(user_request))
    }

    pub(super) fn suspend_once_archived(&mut self, now: Time) {
        if !self.is_archive_settled() && !self.is_archiving_hung() {
            return;
        }
        let newest = self.record.restore_point();
        if !self.is_suspending() {
            self.warn(format!("the ranks could not be saved, so a resume goes back to snapshot {newest}"));
        }
        if let Some(noted) =
            self.record.archive.as_ref().map(|archive| archive.noted).filter(|&noted| noted != newest)
        {
            self.warn(format!("snapshot {newest} is NOT in the archive, which ends at {noted}; it is only on these machines' disks"));
        }
        self.record.is_suspended = true;
        self.stop(now, Ending::Suspended);
    }

    /// A suspension does not wait for a snapshot that cannot come: the time limit would strike first.
    pub(super) fn hurry_suspension(&mut self, now: Time, since_last_review: Duration) {
        if !self.is_suspension_wished() {
            self.waited_to_stop = Duration::ZERO;
        } else if self.ending.is_none() && !self.is_writing_snapshot() {
            self.waited_to_stop += since_last_review.min(SILENCE);
            if self.waited_to_stop > LAST_SNAPSHOT_PATIENCE
                || (self.is_beyond_saving() && self.snapshot.is_none())
            {
                self.suspend_once_archived(now);
            }
        }
    }

    /// Does what was to follow a commit, once that is there.
    pub(super) fn grant_user_requests(&mut self, now: Time) {
        let immovable = self.immovable.iter().copied();
        self.immovable =
            immovable.filter(|&it| self.is_working(it) && !self.has_spare_for(now, it)).collect();
        let ripe = self.user_requests().filter(|user_request| self.has_commit_for(user_request));
        for then in Vec::from_iter(ripe.map(|user_request| user_request.then.clone())) {
            match then {
                Then::Continue | Then::Signal(_) => {}
                Then::Vouch => {
                    self.record.stalls.vouched =
                        self.record.stalls.vouched.max(self.record.oldest_restore_point())
                }
                Then::Prune => {
                    self.record.stalls.fallback = None;
                    self.record.archive.iter_mut().for_each(|it| it.older.clear());
                    self.give_up_hung_order(now);
                    self.drop_old_commits(1)
                }
                Then::ShutDown if !self.are_most_shutting_down() => {}
                Then::Suspend | Then::ShutDown => return self.suspend_once_archived(now),
                Then::Drain(name) => {
                    let host = self.record.hosts.iter().find(|host| host.name == name);
                    let Some(life) = host.map(|host| host.life) else { continue };
                    if self.has_spare_for(now, life) {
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
