//! Whom the open snapshot is waiting for. It is worked out only when somebody asks, so it costs the group nothing.

use super::Coordinator;
use crate::{NodeName, PieceName, Saving, SnapshotProgress, SnapshotTask, Step, Time};
use std::collections::BTreeMap;

impl Coordinator {
    pub(crate) fn snapshot_progress(&self, now: Time) -> Option<SnapshotProgress> {
        let (open, holders) = (self.snapshot.as_ref()?, self.members.holders());
        let mut pending = BTreeMap::<NodeName, SnapshotTask>::new();
        for (block, (host, saving)) in self.record.shape.all_blocks().zip(self.savings(open.epoch)) {
            let piece = PieceName { snapshot: open.epoch, block };
            let task = match (open.step, saving) {
                (_, None) => SnapshotTask::Preparing,
                (Step::Cut, Some(Saving::Prepared)) => SnapshotTask::Cutting,
                (Step::Prepare | Step::Cut, _) => continue,
                (Step::Seal, Some(&Saving::Saved(digest, _))) => {
                    if self.settings.stores_in_archive
                        || holders.of((piece, digest)).len() >= self.settings.replicas as usize
                    {
                        continue;
                    }
                    SnapshotTask::Copying
                }
                (Step::Seal, _) => SnapshotTask::Writing,
            };
            pending.entry(host.name.clone()).or_insert(task);
        }
        Some(SnapshotProgress {
            snapshot: open.epoch,
            elapsed: now - open.started_at,
            pending: pending.into_iter().collect(),
        })
    }
}
