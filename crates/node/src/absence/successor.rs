//! A later start of the same command, for which this machine gives up the job that it remembers.
//!
//! That is safe once the later job's ranks have run: they have changed the files that the earlier one would have
//! to go back to. Before that it may be an accident, as when machines that lost their disks found a job that is
//! then refused its start, and this machine's disk may be all that is left of the real one.

use super::standpoint::Standpoint;
use crate::Config;
use crate::records::Clerk;
use cutline_ledger::Rival;
use cutline_protocol::time::SILENCE;
use cutline_protocol::{JobId, LedgerAnswer, LedgerRequest, Record};
use std::io;

pub(crate) struct Successor {
    given_up: Option<JobId>,
    /// `None` if it is in the ledger that this machine uses already.
    rival: Option<Rival>,
}

impl Successor {
    pub(super) fn in_own_ledger(found: &Record, me: &Standpoint) -> Option<Self> {
        // With no record there is nothing to compare, and little to lose: another absentee has misled it.
        let is_misled =
            me.known.is_none() && me.unled_for > SILENCE * 2 && found.shape == me.config.settings.shape;
        (has_run(found) && (me.is_outdated_by(found) || is_misled))
            .then(|| Self { given_up: me.known.as_ref().map(|known| known.job), rival: None })
    }

    pub(super) async fn in_rival(rival: Rival, me: &Standpoint) -> Option<Self> {
        let Ok(LedgerAnswer::Read(Some(found))) =
            Clerk::new(rival.ledger().clone()).ask(LedgerRequest::Read).await
        else {
            return None;
        };
        Self::in_own_ledger(&found, me).map(|successor| Self { rival: Some(rival), ..successor })
    }

    /// Empties `--dir` of the earlier job, once this node has stopped. Standard input belongs to both.
    pub(crate) fn make_way(&self, config: &Config, node: &str) -> io::Result<()> {
        self.given_up.into_iter().for_each(|job| config.give_up(job));
        std::fs::remove_dir_all(config.layout.logs())?;
        std::fs::remove_dir_all(config.layout.nodes())?;
        self.rival.iter().try_for_each(|rival| rival.enrol(&config.layout.etcd(node)))
    }
}

fn has_run(record: &Record) -> bool {
    record.exit_code.is_some() || record.history.precedent().has_run
}
