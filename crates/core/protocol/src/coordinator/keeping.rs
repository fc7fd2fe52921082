//! Older commits: keeping a few, and going back to one for `--from` or `--step-back`. Nothing else ever goes back.

use super::Coordinator;
use super::placement::{self, Shortage};
use crate::{Commit, Ending, Epoch, Record, Time};

/// Redone work may be slower than the first time, so a crash counts as cured once the job has gone twice as far, and this much.
const CURE_MARGIN_MS: u64 = 60_000;

impl Coordinator {
    /// See [`Commit::work_ms`]. For a moment at which the ranks were running.
    pub(super) fn work_ms_at(&self, time: Time) -> u64 {
        let unsaved_ms =
            self.settings.unix_ms(time).saturating_sub(self.record.history.unsaved_since_unix_ms);
        self.record.commit.as_ref().map_or(0, |commit| commit.work_ms).saturating_add(unsaved_ms)
    }

    pub(super) fn make_newest(&mut self, commit: Commit) {
        self.note_directories();
        self.record.older.extend(self.record.commit.replace(commit));
        self.record.first_inputs.clear();
        self.drop_old_commits(self.settings.keep);
    }

    /// Leaves `keep` commits, the newest included, the one that is on its way to the archive, and the last one from
    /// before a wait that may be a deadlock.
    pub(super) fn drop_old_commits(&mut self, keep: u32) {
        let archiving = self.archivist.order.as_ref().map(|order| order.snapshot);
        let fallback = self.record.stalls.fallback.map(|(snapshot, _)| snapshot);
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

    /// The newer commits are deleted once this is recorded, so it waits until the older one could be restored.
    pub(super) fn try_to_go_back(&mut self, now: Time, since: Time, snapshot: Epoch) {
        if let Some(reason) = crate::wait::objection_to_retreat(snapshot, self.record.stalls.vouched) {
            return self.stop(now, Ending::InDoubt(reason));
        }
        let mut trial = self.record.clone();
        if !go_back(&mut trial, snapshot) {
            let reason =
                format!("snapshot {snapshot} was not kept; `cutline snapshots` shows what --from can be");
            return self.stop(now, Ending::Unsupported(reason));
        }
        match placement::plan(now, &self.settings, &trial, &self.members, None) {
            Ok(_) => {
                self.retreat(now, snapshot, format!("the job goes back to snapshot {snapshot}"));
                // The user may have mended what `--step-back` could not.
                (self.record.retreats.asked, self.record.retreats.cured_at_ms) = (snapshot, 0);
                self.record.give_up_lost_work();
            }
            Err(shortage) => self.refuse(now, since, shortage),
        }
    }

    /// For a crash that every restore has led to. Returns false if there is no older commit to try.
    ///
    /// Commits that the redone work has made on its way to the same crash are passed over, so the steps come to an end.
    pub(super) fn step_back(&mut self, now: Time, crash: &str) -> bool {
        let (Some(newest), retreats) = (&self.record.commit, self.record.retreats) else { return false };
        let is_same_crash = newest.work_ms < retreats.cured_at_ms;
        let tried = if is_same_crash { retreats.last } else { newest.snapshot };
        let is_whole = |snapshot: Epoch| {
            let mut trial = self.record.clone();
            go_back(&mut trial, snapshot);
            let plan = placement::plan(now, &self.settings, &trial, &self.members, None);
            !matches!(plan, Err(Shortage::Absent { .. } | Shortage::Destroyed { .. }))
        };
        let older = Vec::from_iter(self.record.all_offered().filter(|commit| commit.snapshot < tried));
        let Some(&&Commit { snapshot, work_ms, .. }) = older.iter().rfind(|it| is_whole(it.snapshot)) else {
            return false;
        };
        let crash_ms = self.work_ms_at(now);
        let redone_ms = crash_ms.saturating_sub(work_ms);
        self.record.retreats.cured_at_ms = crash_ms.saturating_add(redone_ms).saturating_add(CURE_MARGIN_MS);
        self.record.setbacks = Default::default();
        let reason = format!("{crash}, so the job steps back to snapshot {snapshot}");
        self.warn(reason.clone());
        self.retreat(now, snapshot, reason);
        true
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
        archive.held = archive.held.filter(|&held| archive.holds(held));
    }
    record.stalls.fallback = None;
    (record.retreats.count, record.retreats.last) = (record.retreats.count + 1, snapshot);
    true
}
