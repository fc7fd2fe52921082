//! Reads the ledger's answer for what it says of this machine's own past, before the protocol sees it.

use super::standpoint::Standpoint;
use super::{Successor, testimony};
use crate::inputs::Input;
use cutline_ledger::Ledger;
use cutline_protocol::{LedgerAnswer, Ticket};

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
            if self.me.is_outdated_by(found) {
                let successor = Successor::in_own_ledger(found, &self.me);
                return successor.map_or(unsure, |successor| Input::Superseded(Box::new(successor)));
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
