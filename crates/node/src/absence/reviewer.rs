//! Reads the ledger's answer for what it says of this machine's own past, before the protocol sees it.

use super::standpoint::Standpoint;
use super::successor::Verdict;
use super::testimony;
use crate::inputs::Input;
use cutline_ledger::Ledger;
use cutline_protocol::{Ending, LedgerAnswer, Ticket};

pub(crate) struct Reviewer {
    /// As it was before the question was sent.
    pub(super) me: Standpoint,
    pub(super) ledger: Ledger,
    /// While the job runs, its lease must not wait for a second read.
    pub(super) hears_testimony: bool,
}

impl Reviewer {
    pub(crate) async fn review(self, ticket: Ticket, answer: LedgerAnswer) -> Input {
        let unsure = Input::Answer(ticket, Ok(LedgerAnswer::Unsure));
        if let LedgerAnswer::Read(Some(found)) = &answer {
            if self.me.earlier_job_in(found).is_some() || self.me.is_outdated_by(found) {
                return Verdict::in_own_ledger(found, &self.me).map_or(unsure, into_input);
            }
            if self.me.awaits_next_job(found) {
                return unsure;
            }
            testimony::give(&self.ledger, &self.me, found).await;
            if self.hears_testimony {
                match testimony::hear(&self.ledger, found).await {
                    Ok(None) => {}
                    Ok(Some(ending)) => return Input::Quit(ending),
                    Err(_) => return unsure,
                }
            }
        }
        Input::Answer(ticket, Ok(answer))
    }
}

pub(super) fn into_input(verdict: Verdict) -> Input {
    match verdict {
        Verdict::Return(ended) => Input::Missed(ended.job, Ending::Finished(ended.exit_code)),
        Verdict::Join(successor) => Input::Superseded(successor),
    }
}
