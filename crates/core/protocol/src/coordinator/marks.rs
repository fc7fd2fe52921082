//! Holds back the announcement of a commit that the next run would not find.
//!
//! A Slurm step never opens the last step's ledger. It goes by the *mark* that the coordinator leaves among the job's files,
//! or by the archive. Until one of them has the commit, however long that takes, it is not announced, the commit before it
//! is kept, no other snapshot is opened, and no ranks are restored. See [`crate::Settings::awaits_marks`].

use super::Coordinator;
use crate::time::SILENCE;
use crate::{ArchiveFault, Epoch, Event, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct Marks {
    /// The newest commit that this node has marked.
    newest: Epoch,
    /// Why it has failed to mark a later one.
    pub(super) fault: Option<ArchiveFault>,
    awaited_since: Option<Time>,
    has_warned: bool,
}

impl Coordinator {
    pub(crate) fn handle_mark(&mut self, mark: Result<Epoch, ArchiveFault>) {
        let was_unmarked = self.is_commit_unmarked();
        match mark {
            Ok(snapshot) => (self.marks.newest, self.marks.fault) = (snapshot, None),
            Err(fault) => self.marks.fault = Some(fault),
        }
        if was_unmarked && !self.is_commit_unmarked() {
            self.announce_commit();
            self.has_news = true;
        }
    }

    /// One whose pieces are in the archive waits for the note there instead.
    pub(super) fn is_commit_unmarked(&self) -> bool {
        self.settings.awaits_marks
            && !self.record.is_archived()
            && self.record.commit.as_ref().is_some_and(|it| !it.announced && it.snapshot != self.marks.newest)
    }

    /// Tells the ledger of an announcement that has gone out.
    pub(super) fn tend_announcement(&mut self, now: Time) {
        if self.is_commit_unmarked() {
            return self.await_mark(now);
        }
        (self.marks.awaited_since, self.marks.has_warned) = (None, false);
        let is_unsent = self.events.iter().any(|event| matches!(event, Event::SnapshotCommitted { .. }));
        let is_told = !is_unsent && !self.record.is_commit_unnoted();
        if let Some(commit) = self.record.commit.as_mut().filter(|it| is_told && !it.announced) {
            commit.announced = true;
            if self.settings.awaits_marks {
                self.drop_old_commits(self.settings.keep);
            }
        }
    }

    fn await_mark(&mut self, now: Time) {
        if now - *self.marks.awaited_since.get_or_insert(now) > SILENCE
            && !std::mem::replace(&mut self.marks.has_warned, true)
        {
            let cause = self.marks.fault.as_ref().map_or("its file system is slow", |fault| &fault.reason);
            self.warn(format!(
                "snapshot {} does not count until the job's undo journal or the archive has it: {cause}",
                self.record.restore_point()
            ));
        }
    }
}
