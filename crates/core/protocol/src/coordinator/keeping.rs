//! Older commits: keeping a few, and going back to one when the user asks. Nothing else ever goes back.

use super::{Coordinator, placement};
use crate::{Commit, Ending, Epoch, Record, Time};

impl Coordinator {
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
                go_back(&mut self.record, snapshot);
                self.fence(now, format!("the job goes back to snapshot {snapshot}"));
            }
            Err(shortage) => self.refuse(now, since, shortage),
        }
    }
}

/// Makes a kept commit the newest, and forgets those after it. False if there is no such commit.
fn go_back(record: &mut Record, snapshot: Epoch) -> bool {
    let Some(commit) = record.kept(snapshot).cloned() else { return false };
    record.commit = Some(Commit { announced: true, ..commit });
    record.older.retain(|commit| commit.snapshot < snapshot);
    if let Some(archive) = record.archive.as_mut().filter(|archive| archive.snapshot() > snapshot) {
        archive.commit = archive.fallback.take().filter(|commit| commit.snapshot == snapshot);
        archive.noted = snapshot.min(archive.noted);
    }
    record.stalls.fallback = None;
    (record.retreats.count, record.retreats.last) = (record.retreats.count + 1, snapshot);
    true
}
