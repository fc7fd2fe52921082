//! Work that never returns, and the watchdog that tells of it.

use crate::group::Pid;
use crate::{Group, millis};
use cutline_protocol::time::hang_notice;
use cutline_protocol::{Hang, HangKind, Report};
use std::time::Duration;

/// What a piece of work has to wait for, if it hangs.
#[derive(Clone, Copy)]
pub(crate) enum Needs {
    Disk,
    Ranks,
    SharedFiles,
    Archive,
}

impl Group {
    /// Like [`Self::later`], but not before what it `needs` answers.
    pub(crate) fn later_with(
        &mut self,
        needs: Needs,
        pid: Pid,
        delay: Duration,
        job: impl FnOnce(&mut Self) + 'static,
    ) {
        self.later(pid, delay, move |group| match group.hung_since(needs, pid) {
            Some(_) => {
                group.process(pid).agent.waits_for_archive |= matches!(needs, Needs::Archive);
                group.later_with(needs, pid, millis(100), job)
            }
            None => job(group),
        });
    }

    fn hung_since(&mut self, needs: Needs, pid: Pid) -> Option<Duration> {
        match needs {
            Needs::Disk => self.hardware[self.machine_of(pid).0].disk_hung_since,
            Needs::SharedFiles => self.shared_hung_since,
            Needs::Archive => {
                self.archive.hung_since.or(self.archive.hung_on.get(&self.machine_of(pid)).copied())
            }
            Needs::Ranks => {
                // Only the first block writes often enough to meet a file server that hangs.
                let (shared, agent) = (self.shared_hung_since, &self.process(pid).agent);
                let writes = agent
                    .supervisor
                    .as_ref()
                    .is_some_and(|supervisor| supervisor.blocks.keys().any(|it| it.0 == 0));
                agent.stuck_since.or(shared.filter(|_| writes))
            }
        }
    }

    pub(crate) fn look_for_hangs(&mut self, pid: Pid) {
        let (now, timeout) = (self.now, self.setup.rank_timeout);
        let (archive, shared) = (self.hung_since(Needs::Archive, pid), self.shared_hung_since);
        let agent = &mut self.process(pid).agent;
        agent.waits_for_archive &= archive.is_some();
        let (testimony, in_archive) =
            (agent.witness_since.zip(shared.or(archive)), archive.filter(|_| agent.waits_for_archive));
        let causes = [
            (HangKind::Disk, self.hung_since(Needs::Disk, pid)),
            (HangKind::Stuck, self.hung_since(Needs::Ranks, pid).or(in_archive)),
            (HangKind::Shared, testimony.map(|(asked_at, hung_at)| asked_at.max(hung_at))),
        ];
        let hang = causes.into_iter().find_map(|(kind, since)| {
            let lasted = Some(now - since?).filter(|lasted| *lasted >= hang_notice(timeout))?;
            let is_overdue = kind != HangKind::Shared && lasted >= timeout;
            Some(Hang {
                kind,
                rank: None,
                place: None,
                reason: format!("something hangs ({kind:?})"),
                is_overdue,
            })
        });
        if std::mem::replace(&mut self.process(pid).agent.hang, hang.clone()) != hang {
            self.report(pid, Report::Hang(hang));
        }
    }
}
