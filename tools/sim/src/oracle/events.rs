//! The contract of `--events`, over the announcements of all coordinators in the order of real time.

use super::ensure;
use cutline_protocol::{Epoch, Event, Rank};
use std::collections::BTreeSet;

#[derive(Clone, Hash)]
pub(super) struct Announcements {
    ranks: u32,
    started: Epoch,
    committed: Epoch,
    aborted: BTreeSet<Epoch>,
    /// The snapshot of the restore that is under way, and the ranks that it has started.
    restore: Option<(Option<Epoch>, BTreeSet<Rank>)>,
}

impl Announcements {
    pub(super) fn new(ranks: u32, committed: Epoch) -> Self {
        Self { ranks, started: committed, committed, aborted: BTreeSet::new(), restore: None }
    }

    /// `commits` is what the ledger has really committed. An error names the rule that was broken.
    pub(super) fn see(&mut self, event: &Event, commits: &BTreeSet<Epoch>) -> Result<(), &'static str> {
        let newest = commits.last().copied();
        ensure(
            newest.is_none_or(|newest| !self.aborted.contains(&newest)),
            || "an aborted snapshot never commits",
        )?;
        match *event {
            Event::SnapshotStarted { snapshot } => ensure(
                snapshot > std::mem::replace(&mut self.started, snapshot),
                || "snapshot numbers only grow",
            ),
            Event::SnapshotCommitted { snapshot, .. } => {
                ensure(commits.contains(&snapshot), || "nothing is called saved before it is committed")?;
                let skipped =
                    commits.range(self.committed.next()..).next().is_some_and(|next| *next < snapshot);
                ensure(!skipped, || "every commit is announced")?;
                ensure(
                    snapshot >= std::mem::replace(&mut self.committed, snapshot),
                    || "commits come in order",
                )
            }
            Event::SnapshotAborted { snapshot, .. } => {
                self.aborted.insert(snapshot);
                ensure(!commits.contains(&snapshot), || "a commit is not called aborted")
            }
            Event::RestoreStarted { snapshot } => {
                self.restore = Some((snapshot, BTreeSet::new()));
                ensure(snapshot == newest, || "a restore uses the newest commit")?;
                ensure(
                    snapshot.unwrap_or_default() == self.committed,
                    || "a commit is announced before its restore",
                )
            }
            Event::RankStarted { rank, .. } => {
                self.restore.iter_mut().for_each(|(_, ranks)| _ = ranks.insert(rank));
                Ok(())
            }
            Event::RestoreFinished { snapshot } => {
                let (begun, ranks) = self.restore.take().ok_or("a restore starts before it finishes")?;
                ensure(begun == snapshot, || "a restore finishes as it started")?;
                ensure(ranks.len() == self.ranks as usize, || "a restore announces every rank")
            }
            Event::RedundancyRestored { snapshot } => {
                ensure(commits.contains(&snapshot), || "only a commit is repaired")
            }
            _ => Ok(()),
        }
    }
}
