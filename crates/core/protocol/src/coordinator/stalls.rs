//! A job in which every rank waits and nothing is in flight. See [`crate::wait`] for the proof.
//!
//! | | Proved deadlock | Not proved |
//! |---|---|---|
//! | At a cut | Aborted, unless it is the first | Committed, and the commit from before the wait is kept |
//! | After the timeout | Restored once; the second time the run stops | A warning |

use super::Coordinator;
use crate::audit::Tally;
use crate::wait::{self, Stall, Wait, WaitKind};
use crate::{Ending, Epoch, Event, Time};
use std::time::Duration;

/// The present wait of the whole job. A new coordinator times it anew, which only delays its end.
#[derive(Clone, Copy, Debug)]
pub(super) struct JobWait {
    wait: Wait,
    /// Since when nothing has moved.
    since: Time,
    /// Since when it has also been of this kind.
    kind_since: Time,
    /// The surest kind that it has been reported as.
    reported: Option<WaitKind>,
}

impl Coordinator {
    /// No snapshot can commit in this incarnation any more.
    pub(super) fn is_beyond_saving(&self) -> bool {
        self.record.commit.is_some() && self.job_wait.is_some_and(|it| it.wait.kind == WaitKind::Blocked)
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.job_wait
            .is_some_and(|it| it.wait.kind == WaitKind::Blocked || it.reported == Some(WaitKind::Polling))
    }

    pub(super) fn wait_at_cut(&self, epoch: Epoch) -> Option<Wait> {
        let of_blocks = self.blocks().map(|(_, block)| block?.wait_at_cut.filter(|(of, _)| *of == epoch));
        Wait::of_job(of_blocks.map(|block| Some(block?.1)))
    }

    /// Ask once every block has counted, since each reports its wait before that.
    pub(super) fn would_commit_deadlock(&self, epoch: Epoch) -> bool {
        let is_blocked = || self.wait_at_cut(epoch).is_some_and(|it| it.kind == WaitKind::Blocked);
        self.is_beyond_saving() || (self.record.commit.is_some() && is_blocked())
    }

    /// What [`wait::Stalls::fallback`] is to be once this snapshot has replaced the newest commit.
    pub(super) fn fallback_for(&self, epoch: Epoch) -> Option<(Epoch, Tally)> {
        let Wait { tally, .. } = self.wait_at_cut(epoch)?;
        // With other counts, messages have moved since the newest commit, so that holds no deadlock.
        let standing = self.record.stalls.fallback.filter(|(_, known)| *known == tally);
        standing.or(self.record.commit.as_ref().map(|newest| (newest.snapshot, tally)))
    }

    /// Call it while the ranks run.
    pub(super) fn tend_stall(&mut self, now: Time) {
        let of_blocks =
            self.blocks().map(|(_, block)| Some(block?.waits.as_ref()?.iter().map(|it| it.wait).sum()));
        let Some(wait) = Wait::of_job(of_blocks) else { return self.job_wait = None };
        let mut current = match self.job_wait.filter(|known| known.wait.tally == wait.tally) {
            Some(known) if known.wait == wait => known,
            Some(known) => JobWait { wait, kind_since: now, ..known },
            None => JobWait { wait, since: now, kind_since: now, reported: None },
        };
        let waited = now - if wait.kind == WaitKind::Unclear { current.since } else { current.kind_since };
        let is_due = waited >= self.settings.stall_timeout
            && current.reported.is_none_or(|reported| wait.kind < reported)
            && !self.is_suspension_wished();
        current.reported = if is_due { Some(wait.kind) } else { current.reported };
        self.job_wait = Some(current);
        match wait.kind {
            _ if !is_due => {}
            WaitKind::Blocked => self.end_deadlock(now, waited),
            kind => self.warn_of_stall(now, waited, kind),
        }
    }

    fn end_deadlock(&mut self, now: Time, waited: Duration) {
        let waits = self.describe_waits();
        self.announce_stall(now, waited, true);
        // A command that resumes the stopped job gets its one restore again.
        let had_restored = self.record.stalls.has_restored;
        self.record.stalls.has_restored = !had_restored;
        if had_restored {
            let origin = match &self.record.commit {
                Some(commit) => format!("resumes it from snapshot {}", commit.snapshot),
                None => "starts it again".into(),
            };
            let reason = format!(
                "the job has stalled again after its one restore, in a deadlock: {waits}. The same command {origin}, and \
                 --fresh starts anew{}",
                self.describe_fallback()
            );
            self.stop(now, Ending::InDoubt(reason));
        } else {
            self.warn(format!(
                "the job is restored once, and stops if it stalls again; in this deadlock {waits}"
            ));
            self.fence(now, "the job has stalled".into());
        }
    }

    fn warn_of_stall(&mut self, now: Time, waited: Duration, kind: WaitKind) {
        if kind == WaitKind::Polling {
            self.announce_stall(now, waited, false);
        }
        let doubt = match kind {
            WaitKind::Polling => "a rank that polls",
            _ => "a rank that polls, or has another thread or a timer,",
        };
        self.warn(format!(
            "no message has moved for {} s: {}. That proves no deadlock, since {doubt} may go on by itself, so the job \
             is left running{}",
            waited.as_secs(),
            self.describe_waits(),
            self.describe_fallback()
        ));
    }

    fn announce_stall(&mut self, now: Time, waited: Duration, is_proved: bool) {
        let stall = Stall { unix_ms: self.settings.unix_ms(now), is_proved, waits: self.describe_waits() };
        let stalls = &mut self.record.stalls;
        (stalls.count, stalls.last) = (stalls.count.saturating_add(1), Some(stall));
        self.events.push(Event::JobStalled { seconds: waited.as_secs() as u32 });
    }

    fn describe_waits(&self) -> String {
        let blocks = self.blocks().filter_map(|(_, block)| block);
        wait::describe(
            blocks.flat_map(|it| self.record.shape.ranks_of(it.block).zip(it.waits.iter().flatten())),
        )
    }

    fn describe_fallback(&self) -> String {
        let kept = self.record.stalls.fallback.filter(|(snapshot, _)| self.record.kept(*snapshot).is_some());
        let kept = kept.filter(|(snapshot, _)| *snapshot >= self.record.stalls.vouched);
        kept.map_or(String::new(), |(snapshot, _)| {
            format!("; snapshot {snapshot}, from before the wait, is kept for --from {snapshot}")
        })
    }
}
