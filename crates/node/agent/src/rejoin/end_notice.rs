//! The word that a run has ended, and whom it concerns.
//!
//! It may be read at any later time, when the job has been resumed or started again. So it names the run.

use super::local_view::LocalView;
use cutline_protocol::{Ending, JobId, Record, Term};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EndNotice {
    pub job: JobId,
    pub founded_unix_ms: u64,
    /// A run that resumes the job begins with a higher one.
    term: Term,
    ending: Ending,
}

impl EndNotice {
    pub(super) fn new(record: &Record, ending: &Ending) -> Self {
        let founded_unix_ms = record.history.founded_unix_ms;
        Self { job: record.job, founded_unix_ms, term: record.term, ending: ending.clone() }
    }

    pub(super) fn is_success(&self) -> bool {
        self.ending == Ending::Finished(0)
    }

    /// For a machine that knows the job.
    pub(super) fn ending_for(&self, me: &LocalView) -> Option<Ending> {
        me.known.as_ref().filter(|known| known.job == self.job && known.term <= self.term)?;
        if me.has_taken_part { Some(self.ending.clone()) } else { self.ending_for_good(me) }
    }

    /// A postcard that `is_new` was sent while this command was running. So doubt holds for it even if it never got as
    /// far as the ledger, whose members have stopped meanwhile. Any user can catch an old one, and send it again.
    pub(super) fn ending_by_post(&self, is_new: bool, me: &LocalView) -> Option<Ending> {
        let is_same_job = me.known.as_ref().is_none_or(|known| known.job == self.job);
        let is_takeover = me.config.archive.as_ref().is_some_and(|it| it.taken_over() == self.ending);
        match self.ending {
            _ if is_takeover && !self.may_be_of_run_from(&me.config.settings.heritage) => self.ending_for(me),
            Ending::InDoubt(_) if is_new && is_same_job && !me.has_taken_part => Some(self.ending.clone()),
            _ => self.ending_for(me),
        }
    }

    /// Whether the run that has ended may be the one that a command with this `heritage` is joining. If not, it is that
    /// run which has taken over.
    fn may_be_of_run_from(&self, heritage: &Option<Result<Record, String>>) -> bool {
        heritage.as_ref().is_none_or(|it| it.as_ref().is_ok_and(|note| note.term < self.term))
    }

    /// A command that was started since is meant to resume the job, if it can be resumed.
    pub(super) fn ending_for_good(&self, me: &LocalView) -> Option<Ending> {
        let goes_back = me.config.settings.retry || me.config.settings.from.is_some();
        matches!(self.ending, Ending::Finished(code) if code == 0 || !goes_back).then(|| self.ending.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_takeover_concerns_no_command_that_starts_from_the_ousted_runs_note() {
        let note = Record::clone(&crate::fuzz::some_records()[0]);
        let rival = Record { term: Term(note.term.0 + 1000), ..note.clone() };
        let [ousted, rival] = [&note, &rival].map(|it| EndNotice::new(it, &Ending::InDoubt(String::new())));
        let heritage = Some(Ok(note));
        assert!(
            !ousted.may_be_of_run_from(&heritage) && !ousted.may_be_of_run_from(&Some(Err(String::new())))
        );
        assert!(rival.may_be_of_run_from(&heritage) && rival.may_be_of_run_from(&None));
    }
}
