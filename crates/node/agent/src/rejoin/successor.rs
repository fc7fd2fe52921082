//! A later start of the same command, for which this machine gives up the job that it remembers.
//!
//! That is safe once the earlier job has ended, or the later job's ranks have run: they have changed the files that the earlier one would have
//! to go back to. Before that it may be an accident, as when machines that lost their disks found a job that is
//! then refused its start, and this machine's disk may be all that is left of the real one.

use super::local_view::LocalView;
use crate::Config;
use crate::records::LedgerClient;
use cutline_ledger::Rival;
use cutline_protocol::time::SILENCE;
use cutline_protocol::{EndedJob, JobId, LedgerAnswer, LedgerRequest, Record};
use std::io;

/// What a machine does that finds the others in a later job.
pub(super) enum Verdict {
    /// Its command was for the earlier job, which has ended.
    Return(EndedJob),
    Join(Box<Successor>),
}

pub(crate) struct Successor {
    given_up: Option<JobId>,
    /// `None` if that job was discarded by `--fresh`.
    ended: Option<EndedJob>,
    /// `None` if it is in the ledger that this machine uses already, or is yet to be founded.
    rival: Option<Rival>,
}

impl Verdict {
    /// A command that took part in the job returns its code, so that a loop around it stays in step with the other
    /// machines. One that was started since is for the new job.
    pub(super) fn after_end(ended: EndedJob, me: &LocalView) -> Option<Self> {
        let job = me.known.as_ref().map(|known| known.job);
        if me.has_taken_part || !me.config.settings.rerun.is_allowed {
            // Its own coordinator may be about to say the same.
            return (me.unled_for > SILENCE).then_some(Self::Return(ended));
        }
        Some(Self::Join(Box::new(Successor { given_up: job, ended: Some(ended), rival: None })))
    }

    pub(super) fn in_own_ledger(found: &Record, me: &LocalView) -> Option<Self> {
        let is_same_command = found.is_run_by(&me.config.settings);
        match me.earlier_job_in(found) {
            Some(ended) if is_same_command => return Self::after_end(ended, me),
            Some(ended) => return Some(Self::Return(ended)),
            None => {}
        }
        // With no record there is nothing to compare, and little to lose: another absentee has misled it.
        let is_misled = me.known.is_none() && me.unled_for > SILENCE * 2 && is_same_command;
        let given_up = me.known.as_ref().map(|known| known.job);
        (has_run(found) && (me.is_outdated_by(found) || is_misled))
            .then(|| Self::Join(Box::new(Successor { given_up, ended: None, rival: None })))
    }

    pub(super) async fn in_rival(rival: Rival, me: &LocalView) -> Option<Self> {
        let Ok(LedgerAnswer::Read(Some(found))) =
            LedgerClient::new(rival.ledger().clone()).ask(LedgerRequest::Read).await
        else {
            return None;
        };
        let mut verdict = Self::in_own_ledger(&found, me)?;
        if let Self::Join(successor) = &mut verdict {
            successor.rival = Some(rival);
        }
        Some(verdict)
    }
}

impl Successor {
    /// Empties `--dir` of the earlier job, once this node has stopped. Standard input belongs to both.
    pub(crate) fn make_way(&self, config: &Config, node: &str) -> io::Result<()> {
        self.ended.map_or(Ok(()), |ended| crate::ended::add(&config.layout, ended))?;
        self.given_up.into_iter().for_each(|job| config.give_up(job));
        config.layout.remove(&config.layout.logs())?;
        config.layout.remove(&config.layout.nodes())?;
        self.rival.iter().try_for_each(|rival| rival.enrol(&config.layout.etcd(node)))
    }
}

pub(super) fn has_run(record: &Record) -> bool {
    record.exit_code.is_some() || record.history.precedent().has_run
}
