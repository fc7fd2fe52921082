//! Older commits: keeping a few, and going back to one for `--from` or `--step-back`. Nothing else ever goes back.

use super::Coordinator;
use super::placement::Shortage;
use super::rehearsal::Verdict;
use super::trouble::Crash;
use crate::{AgentInstance, Commit, Ending, Epoch, Record, Time};
use std::collections::BTreeSet;

/// Redone work may be slower than the first time, so a crash counts as cured once the job has gone twice as far, and this much.
const CURE_MARGIN_MS: u64 = 60_000;

/// A step back that is being rehearsed. A new coordinator restores the newest commit, and steps back at the next crash.
#[derive(Clone, Debug)]
pub(super) struct StepBack {
    crash: Crash,
    /// See [`Commit::work_ms`].
    crash_ms: u64,
    /// Only older commits than this are left to try.
    tried: Epoch,
}

impl Coordinator {
    /// See [`Commit::work_ms`]. For a moment at which the ranks were running.
    ///
    /// Output is settled by this, so it counts only time that this coordinator's own clock has seen passing.
    pub(super) fn work_ms_at(&self, time: Time) -> u64 {
        let unsaved_ms =
            self.settings.unix_ms(time).saturating_sub(self.record.history.unsaved_since_unix_ms);
        let seen_ms = unsaved_ms.min((time - self.stood_at).as_millis() as u64);
        self.record.commit.as_ref().map_or(0, |commit| commit.work_ms).saturating_add(seen_ms)
    }

    pub(super) fn make_newest(&mut self, commit: Commit) {
        self.note_directories();
        self.record.older.extend(self.record.commit.replace(commit));
        self.record.first_inputs.clear();
        self.drop_old_commits(self.settings.keep);
    }

    /// Leaves `keep` commits, the newest included, the one that is on its way to the archive, and the last one from
    /// before a wait that may be a deadlock. The last that was announced stays while the newest awaits its mark.
    pub(super) fn drop_old_commits(&mut self, keep: u32) {
        let archiving = self.archivist.order.as_ref().map(|order| order.snapshot);
        let fallback = self.record.stalls.fallback.map(|(snapshot, _)| snapshot);
        let is_untold = self.settings.awaits_marks && self.record.commit.iter().any(|it| !it.announced);
        let keep = keep.max(1 + u32::from(is_untold));
        let mut newer = self.record.older.len() as u32 + 1;
        self.record.older.retain(|commit| {
            newer -= 1;
            newer < keep || [archiving, fallback].contains(&Some(commit.snapshot))
        });
    }

    /// The commit that the user has asked to go back to, until the job has done so.
    ///
    /// The flag that asks for this stays on the command line, and machines that join later carry it too. So a
    /// job goes back to the same snapshot only once, and never under ranks that are running.
    pub(super) fn wanted_retreat(&self) -> Option<Epoch> {
        let snapshot = self.settings.wanted_retreat(&self.record)?;
        self.members.facts().all(|facts| !facts.has_seen_job_run).then_some(snapshot)
    }

    /// The newer commits are deleted once this is recorded, so the older one must first pass its rehearsal.
    pub(super) fn try_to_go_back(
        &mut self,
        now: Time,
        since: Time,
        snapshot: Epoch,
        dead: &BTreeSet<AgentInstance>,
    ) {
        if let Some(reason) = crate::wait::objection_to_retreat(snapshot, self.record.stalls.vouched) {
            return self.stop(now, Ending::InDoubt(reason));
        }
        let mut trial = self.record.clone();
        if !go_back(&mut trial, snapshot) {
            let reason =
                format!("snapshot {snapshot} was not kept; `cutline snapshots` shows what --from can be");
            return self.stop(now, Ending::Unsupported(reason));
        }
        match self.rehearse(now, since, &trial, dead) {
            Verdict::Pending => {}
            Verdict::UndoesSignal(reason) => self.stop(now, Ending::InDoubt(reason)),
            Verdict::Passed => {
                self.retreat(now, snapshot, format!("the job goes back to snapshot {snapshot}"));
                self.record.asked_earlier.extend(Some(self.record.retreats.asked).filter(|it| it.0 > 0));
                // The user may have mended what `--step-back` could not.
                (self.record.retreats.asked, self.record.retreats.cured_at_ms) = (snapshot, 0);
            }
            Verdict::Failed(reason) => {
                let reason = format!(
                    "cannot go back to snapshot {snapshot}: {reason}; without --from the job resumes as it is"
                );
                self.stop(now, Ending::InDoubt(reason));
            }
            Verdict::Lacks(shortage) => self.refuse(now, since, shortage),
        }
    }

    /// The archive's commit, if `--from archive` allows it and no machine that could have the missing piece is awaited.
    pub(super) fn find_fallback(&self, now: Time, since: Time, shortage: &Shortage) -> Option<Epoch> {
        let settings = &self.settings;
        let are_all_here = self.members.facts().count() >= (settings.shape.blocks + settings.spares) as usize;
        let is_due = settings.falls_back_on_archive
            && matches!(shortage, Shortage::Absent { .. } | Shortage::Destroyed { .. })
            && self.members.facts().all(|facts| facts.has_listed_holdings && !facts.has_seen_job_run)
            && (are_all_here || settings.wait.is_some_and(|wait| now - since >= wait));
        Some(self.record.archive.as_ref().filter(|_| is_due)?.commit.as_ref()?.snapshot)
    }

    pub(super) fn fall_back(
        &mut self,
        now: Time,
        since: Time,
        (snapshot, shortage): (Epoch, Shortage),
        dead: &BTreeSet<AgentInstance>,
    ) {
        let mut trial = self.record.clone();
        go_back(&mut trial, snapshot);
        match self.rehearse(now, since, &trial, dead) {
            Verdict::Pending => {}
            Verdict::UndoesSignal(reason) => self.stop(now, Ending::InDoubt(reason)),
            Verdict::Passed => {
                let reason = format!(
                    "these nodes no longer have all of snapshot {}, so the job goes back to the archive's, {snapshot}",
                    self.record.restore_point()
                );
                self.warn(reason.clone());
                self.retreat(now, snapshot, reason);
            }
            Verdict::Failed(reason) => {
                let reason = format!("cannot go back to snapshot {snapshot}: {reason}; and {shortage}");
                self.stop(now, Ending::InDoubt(reason));
            }
            Verdict::Lacks(shortage) => self.refuse(now, since, shortage),
        }
    }

    /// For a crash that every restore has led to. Stops the ranks, unless there is no older commit to try.
    ///
    /// Commits that the redone work has made on its way to the same crash are passed over, so the steps come to an end.
    pub(super) fn begin_step_back(&mut self, now: Time, crash: &Crash) -> bool {
        let (Some(newest), retreats) = (&self.record.commit, self.record.retreats) else { return false };
        let is_same_crash = newest.work_ms < retreats.cured_at_ms;
        let tried = if is_same_crash { retreats.last } else { newest.snapshot };
        if self.offered_before(tried).is_none() {
            return false;
        }
        self.step_back = Some(StepBack { crash: crash.clone(), crash_ms: self.work_ms_at(now), tried });
        self.fence(now, crash.reason.clone());
        true
    }

    /// Goes back to the next older commit that passes its rehearsal. If none does, the job ends with its newest.
    pub(super) fn continue_step_back(&mut self, now: Time, since: Time, dead: &BTreeSet<AgentInstance>) {
        let Some(StepBack { crash, crash_ms, tried }) = self.step_back.clone() else { return };
        let Some(&Commit { snapshot, work_ms, .. }) = self.offered_before(tried) else {
            return self.end_for_crash(now, crash);
        };
        let mut trial = self.record.clone();
        go_back(&mut trial, snapshot);
        let obstacle = match self.rehearse(now, since, &trial, dead) {
            Verdict::Pending => return,
            Verdict::UndoesSignal(reason) => return self.stop(now, Ending::InDoubt(reason)),
            Verdict::Failed(reason) => reason,
            Verdict::Lacks(Shortage::Absent { block, .. } | Shortage::Destroyed { block, .. }) => {
                format!("no node here has an intact copy of block {block}")
            }
            Verdict::Lacks(shortage) => return self.refuse(now, since, shortage),
            Verdict::Passed => {
                let redone_ms = crash_ms.saturating_sub(work_ms);
                self.record.retreats.cured_at_ms =
                    crash_ms.saturating_add(redone_ms).saturating_add(CURE_MARGIN_MS);
                (self.record.setbacks, self.step_back) = Default::default();
                let reason = format!("{}, so the job steps back to snapshot {snapshot}", crash.reason);
                self.warn(reason.clone());
                return self.retreat(now, snapshot, reason);
            }
        };
        self.warn(format!("the job cannot step back to snapshot {snapshot}: {obstacle}"));
        self.step_back = Some(StepBack { crash, crash_ms, tried: snapshot });
    }

    fn offered_before(&self, snapshot: Epoch) -> Option<&Commit> {
        self.record.all_offered().filter(|commit| commit.snapshot < snapshot).last()
    }

    /// The same write of the ledger ends the incarnation and gives up the newer commits.
    fn retreat(&mut self, now: Time, snapshot: Epoch, reason: String) {
        self.fence(now, reason);
        // What is on its way there may be one of those.
        self.archivist.order = None;
        go_back(&mut self.record, snapshot);
    }
}

/// Makes a kept commit the newest, and forgets those after it. False if there is no such commit.
fn go_back(record: &mut Record, snapshot: Epoch) -> bool {
    let Some(commit) = record.kept(snapshot).cloned() else { return false };
    let given_up_ms =
        record.commit.as_ref().map_or(0, |newest| newest.work_ms.saturating_sub(commit.work_ms));
    record.history.handle_retreat(given_up_ms);
    record.commit = Some(Commit { announced: true, ..commit });
    record.older.retain(|commit| commit.snapshot < snapshot);
    if let Some(archive) = record.archive.as_mut().filter(|archive| archive.snapshot() > snapshot) {
        // The one that becomes its newest may be resumed from with no questions asked.
        archive.older.retain(|commit| (record.stalls.vouched..=snapshot).contains(&commit.snapshot));
        archive.commit = archive.older.pop();
        archive.noted = archive.commit.as_ref().map_or(snapshot, |commit| commit.snapshot).min(archive.noted);
        archive.held = archive.held.map(|held| held.min(snapshot));
    }
    record.stalls.fallback = None;
    (record.retreats.count, record.retreats.last) = (record.retreats.count + 1, snapshot);
    true
}
