//! Reads the ledger's answer for what it says of this machine's own past, before the protocol sees it.

use super::archive_watch::is_behind_archive;
use super::local_view::LocalView;
use super::stale_ledger_report;
use super::successor::{Verdict, has_run};
use crate::clock;
use crate::inputs::Input;
use crate::records::LedgerClient;
use crate::roll_call::Presence;
use cutline_ledger::EtcdSupervisor;
use cutline_protocol::time::SILENCE;
use cutline_protocol::{EndedJob, Ending, LedgerAnswer, Record, Ticket, Time};
use std::sync::{Arc, OnceLock};

pub(crate) struct Reviewer {
    /// As it was before the question was sent.
    pub(super) me: LocalView,
    pub(super) ledger_client: Arc<LedgerClient>,
    /// While the job runs, its lease must not wait for a second read.
    pub(super) hears_stale_ledger_report: bool,
    pub(super) etcd_supervisor: Option<EtcdSupervisor>,
    pub(super) liveness_prober: Arc<super::liveness_probe::LivenessProber>,
    /// When this command first found that it had missed its job.
    pub(super) behind_since: Arc<OnceLock<Time>>,
}

impl Reviewer {
    pub(crate) async fn review(self, ticket: Ticket, answer: LedgerAnswer) -> Input {
        let unsure = Input::Answer(ticket, Ok(LedgerAnswer::Unsure));
        if let LedgerAnswer::Read(found) = &answer
            && let Some(missed) = self.missed_job(found.as_deref())
        {
            // Returning keeps this machine's script in step with the others. But if they cannot start the next job
            // without this machine, the user has started it for that one.
            if found.as_deref().is_some_and(has_run) {
                return Input::LeftOut(missed);
            } else if clock::now() - *self.behind_since.get_or_init(clock::now) < SILENCE * 2 {
                return unsure;
            }
        }
        if let LedgerAnswer::Read(Some(found)) = &answer {
            if self.me.earlier_job_in(found).is_some() || self.me.is_outdated_by(found) {
                return Verdict::in_own_ledger(found, &self.me).map_or(unsure, into_input);
            }
            if self.etcd_supervisor.is_some() && is_behind_archive(found, &self.me) {
                return Input::LedgerIsObsolete;
            }
            if self.me.awaits_next_job(found) {
                return unsure;
            }
            let is_in_doubt = self.me.would_replace() && found.ended().is_none();
            if is_in_doubt && self.liveness_prober.is_answered(&self.ledger_client, found.job).await {
                return Input::JobIsAlive(ticket, answer);
            }
            let is_long = self.me.unled_for > self.me.config.settings.timeouts.election();
            match is_in_doubt.then(|| self.liveness_prober.ask_machines(found, is_long)) {
                Some(Presence::Running) => return Input::JobIsAlive(ticket, answer),
                Some(Presence::Silent) => return unsure,
                Some(Presence::Stopped) | None => {}
            }
            stale_ledger_report::give(&self.ledger_client, &self.me, found).await;
            if self.hears_stale_ledger_report {
                match stale_ledger_report::hear(&self.ledger_client, found).await {
                    Ok(None) => {}
                    Ok(Some(ending)) => return Input::Quit(ending),
                    Err(_) => return unsure,
                }
            }
        }
        Input::Answer(ticket, Ok(answer))
    }

    fn missed_job(&self, found: Option<&Record>) -> Option<EndedJob> {
        let told = || self.me.missed_job(&self.etcd_supervisor.as_ref()?.later_ended_jobs());
        found.and_then(|found| self.me.missed_job(&found.history.earlier_jobs)).or_else(told)
    }
}

pub(super) fn into_input(verdict: Verdict) -> Input {
    match verdict {
        Verdict::Return(ended) => Input::Missed(ended.job, Ending::Finished(ended.exit_code)),
        Verdict::Join(successor) => Input::Superseded(successor),
    }
}
