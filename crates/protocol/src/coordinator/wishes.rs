//! What users have asked for on any node: a snapshot, a suspension, or the draining of a machine.

use super::Coordinator;
use crate::{Ending, Then, Time, Wish};

impl Coordinator {
    pub(super) fn is_snapshot_wished(&self) -> bool {
        self.wishes().any(|wish| wish.after >= self.record.restore_point())
    }

    pub(super) fn is_suspension_wished(&self) -> bool {
        self.wishes().any(|wish| wish.then == Then::Suspend)
    }

    /// The commit that a suspension asked for is there, and any newer one would only have to be archived too.
    pub(super) fn is_suspending(&self) -> bool {
        self.wishes().any(|wish| wish.then == Then::Suspend && wish.after < self.record.restore_point())
    }

    pub(super) fn suspend_once_archived(&mut self, now: Time) {
        if !self.is_archive_settled() {
            return;
        }
        let newest = self.record.restore_point();
        if !self.is_suspending() {
            self.warn(format!(
                "no ranks were running to be saved, so a resume goes back to snapshot {newest}"
            ));
        }
        if let Some(noted) =
            self.record.archive.as_ref().map(|archive| archive.noted).filter(|&noted| noted != newest)
        {
            self.warn(format!("snapshot {newest} is NOT in the archive, which ends at {noted}; it is only on these machines' disks"));
        }
        self.record.is_suspended = true;
        self.stop(now, Ending::Suspended);
    }

    /// Does what was to follow a commit, once that is there.
    pub(super) fn grant_wishes(&mut self, now: Time) {
        let ripe = self.wishes().filter(|wish| wish.after < self.record.restore_point());
        for then in Vec::from_iter(ripe.map(|wish| wish.then.clone())) {
            match then {
                Then::Continue => {}
                Then::Prune => self.drop_old_commits(1),
                Then::Suspend => return self.suspend_once_archived(now),
                Then::Drain(name) => {
                    let host = self.record.hosts.iter().find(|host| host.name == name);
                    if let Some(life) = host.map(|host| host.life).filter(|_| self.has_idle_node(now)) {
                        self.members.drain(life);
                        return self.fence(now, format!("{name} is being drained"));
                    }
                }
            }
        }
    }

    fn wishes(&self) -> impl Iterator<Item = &Wish> {
        self.members.facts().flat_map(|facts| &facts.wishes)
    }
}
