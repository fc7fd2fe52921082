//! Watches the outcome of snapshots, whatever the cause, so that no job runs on unprotected for ever.
//!
//! If one node alone fails them, its ranks go to a spare. That loses the unsaved work, so it is tried once for each commit. A job
//! that still cannot be saved stops. A full disk, a slow machine or a hang only delays snapshots, for however long.

use super::Coordinator;
use super::hindrances::TIMEOUTS_MAX;
use super::trouble::AVOIDANCE;
use crate::{AgentInstance, Ending, Epoch, Incarnation, SaveFault, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// Fewer in a row may be chance.
const FAILURES_MIN: u32 = 3;
/// Of a longer time between two failures, the job may have stood still for most.
const GAP_MAX: Duration = Duration::from_secs(150);

/// Why the open snapshot is aborted.
pub(super) struct Failure {
    pub(super) fault: SaveFault,
    /// The hosts that have that fault.
    pub(super) culprits: Vec<AgentInstance>,
    pub(super) reason: String,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Failures {
    streak: Streak,
    /// The newest commit when ranks were last moved for this.
    moved_after: Option<Epoch>,
}

/// The snapshots that have failed in a row, after one commit.
#[derive(Clone, Debug, Default)]
struct Streak {
    commit: Epoch,
    /// Since the ranks were moved, if they were.
    count: u32,
    culprits: BTreeSet<AgentInstance>,
    /// Without the time that restores and redone work have taken.
    lasted: Duration,
    last: Option<(Incarnation, Time)>,
}

impl Coordinator {
    /// Call it when the snapshot has been aborted.
    pub(super) fn handle_failure(&mut self, now: Time, Failure { fault, culprits, reason }: Failure) {
        let (commit, incarnation) = (self.record.restore_point(), self.record.incarnation);
        let is_excused = fault == SaveFault::Delay
            || self.schedule.overdue(now, &self.settings, &self.record).is_none()
            || self.is_suspension_wished()
            || self.members.facts().any(|facts| facts.hang.is_some());
        let streak = &mut self.failures.streak;
        if is_excused || streak.commit != commit {
            *streak = Streak { commit, ..Streak::default() };
        }
        if is_excused || fault == SaveFault::Peer {
            return;
        }
        let last = streak.last.replace((incarnation, now)).filter(|(of, _)| *of == incarnation);
        streak.lasted += last.map_or(Duration::ZERO, |(_, at)| GAP_MAX.min(now - at));
        streak.count += 1;
        streak.culprits.extend(culprits);
        let has_lasted = |streak: &Streak, timeouts| {
            streak.count >= FAILURES_MIN
                && streak.lasted > self.settings.rank_timeout.saturating_mul(timeouts)
        };
        // A cause in the program may well pass, and would move with it.
        let patience = if fault == SaveFault::Machine { 1 } else { TIMEOUTS_MAX / 2 };
        let (may_move, must_stop) = (has_lasted(streak, patience), has_lasted(streak, TIMEOUTS_MAX));
        if let Some(life) = self.find_movable_culprit(now).filter(|_| may_move) {
            self.failures.moved_after = Some(commit);
            (self.failures.streak.count, self.failures.streak.culprits) = Default::default();
            self.members.avoid(life, now + AVOIDANCE);
            let reason = format!("snapshots keep failing {reason}");
            self.warn(format!("{reason}; moving its ranks"));
            self.fence(now, reason);
        } else if must_stop {
            self.stop_unsaved(now, &format!("since its snapshots keep failing: {reason}"));
        }
    }

    fn find_movable_culprit(&self, now: Time) -> Option<AgentInstance> {
        let Failures { streak, moved_after } = &self.failures;
        // If the archive fails for all, a restore would fail too.
        let can_restore = !self.settings.stores_in_archive || self.own_note().is_some_and(|it| it.is_ok());
        let is_worth_it = streak.culprits.len() == 1 && *moved_after != Some(streak.commit) && can_restore;
        streak.culprits.first().copied().filter(|&life| is_worth_it && self.has_spare_for(now, life))
    }

    /// For a suspension that has no snapshot of the ranks' work. A batch script would be requeued, to do the same again.
    pub(super) fn suspend_unsaved(&mut self, now: Time) {
        let (history, newest) = (&self.record.history, self.record.saved_point());
        let reason = format!("it was suspended without saving the work since snapshot {newest}");
        if history.last_stop.as_ref().is_some_and(|stop| stop.reason == reason) {
            let abort = history.attempts.back().and_then(|attempt| attempt.outcome.clone().err());
            let cause = self.find_obstacle().or(abort).map_or(String::new(), |it| format!(" ({it})"));
            let reason = format!(
                "two runs in a row have ended without saving their work{cause}; mend that, and the same command resumes \
                 from snapshot {newest}"
            );
            return self.stop(now, Ending::Unsupported(reason));
        }
        self.record.is_suspended = true;
        self.stop(now, Ending::Suspended);
        self.record.history.handle_stop(self.settings.unix_ms(now), reason);
    }
}
