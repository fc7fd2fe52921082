//! Older commits: keeping a few, and going back to one when the user asks. Nothing else ever goes back.

use super::Coordinator;
use crate::{Commit, Epoch, Record};

impl Coordinator {
    pub(super) fn make_newest(&mut self, commit: Commit) {
        self.record.older.extend(self.record.commit.replace(commit));
        self.drop_old_commits(self.settings.keep);
    }

    /// Leaves `keep` commits, the newest included, and the one that is on its way to the archive.
    pub(super) fn drop_old_commits(&mut self, keep: u32) {
        let archiving = self.archivist.order.as_ref().map(|order| order.snapshot);
        let mut newer = self.record.older.len() as u32 + 1;
        self.record.older.retain(|commit| {
            newer -= 1;
            newer < keep || Some(commit.snapshot) == archiving
        });
    }
}

/// Makes a kept commit the newest, and forgets those after it.
///
/// The flag that asks for this stays on the command line, and machines that join later carry it too. So a
/// job goes back to the same snapshot only once.
pub(super) fn go_back(record: &mut Record, snapshot: Epoch) {
    let Some(commit) = record.kept(snapshot).filter(|_| record.retreats.last != snapshot).cloned() else {
        return;
    };
    record.commit = Some(Commit { announced: true, ..commit });
    record.older.retain(|commit| commit.snapshot < snapshot);
    if let Some(archive) = record.archive.as_mut().filter(|archive| archive.snapshot() > snapshot) {
        (archive.commit, archive.noted) = (None, snapshot.min(archive.noted));
    }
    (record.retreats.count, record.retreats.last) = (record.retreats.count + 1, snapshot);
    record.halt();
}
