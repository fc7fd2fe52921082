//! A linearizable register whose answers may be late or lost, and whose writes may land after their timeout.

use crate::group::Pid;
use crate::{Group, Site, millis};
use cutline_protocol::{LedgerAnswer, LedgerRequest, Record, Ticket};
use std::sync::Arc;
use std::time::Duration;

const READ_TIMEOUT: Duration = millis(2500);
const SWAP_TIMEOUT: Duration = millis(8000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mood {
    #[default]
    Prompt,
    /// Half of all requests are slow or time out. A write that timed out lands at once, later or never.
    Erratic,
    /// Every answer takes so many milliseconds.
    Slow(u64),
    /// Writes time out, and land only when [`Group::release_held_writes`] says so.
    HoldingWrites,
    Down,
}

#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) record: Option<Arc<Record>>,
    /// Each allocation has a ledger of its own, which requests to an earlier one do not reach.
    pub(crate) generation: u32,
    pub(crate) mood: Mood,
    pub(crate) held: Vec<Arc<Record>>,
}

impl Group {
    pub(crate) fn ask_ledger(&mut self, pid: Pid, ticket: Ticket, request: LedgerRequest) {
        let answer = move |group: &mut Self, delay, answer| {
            group.later(pid, delay, move |group| {
                group.drive(pid, |node, now| node.handle_answer(now, ticket, answer));
            });
        };
        let timeout = if request == LedgerRequest::Read { READ_TIMEOUT } else { SWAP_TIMEOUT };
        let (machine, generation) = (self.machine_of(pid), self.ledger.generation);
        let mut travel_ms = 1..5;
        match (self.ledger.mood, &request) {
            _ if !self.network.passes(machine, Site::Ledger) => {
                return answer(self, timeout, LedgerAnswer::Unsure);
            }
            (Mood::Down, _) => return answer(self, millis(100), LedgerAnswer::Unsure),
            (Mood::HoldingWrites, LedgerRequest::Swap(record)) => {
                self.ledger.held.push(record.clone());
                return answer(self, millis(500), LedgerAnswer::Unsure);
            }
            (Mood::Erratic, _) if self.dice.u8(..3) == 0 => {
                let (gives_up_after, lands_after) = (self.some_ms(1..1500), self.some_ms(0..8000));
                if self.dice.u8(..4) > 0 {
                    self.after(lands_after, move |group| drop(group.serve(generation, request)));
                }
                return answer(self, gives_up_after, LedgerAnswer::Unsure);
            }
            (Mood::Erratic, _) if self.dice.u8(..4) == 0 => travel_ms = 1..1000,
            (Mood::Slow(ms), _) => travel_ms = ms / 2..ms / 2 + 5,
            _ => {}
        }
        let (there, back) = (self.some_ms(travel_ms.clone()), self.some_ms(travel_ms));
        self.after(there, move |group| match group.serve(generation, request) {
            outcome if group.network.passes(Site::Ledger, machine) => answer(group, back, outcome),
            _ => answer(group, timeout - there, LedgerAnswer::Unsure),
        });
    }

    pub(crate) fn serve(&mut self, generation: u32, request: LedgerRequest) -> LedgerAnswer {
        if generation != self.ledger.generation {
            return LedgerAnswer::Unsure;
        }
        let LedgerRequest::Swap(record) = request else {
            return LedgerAnswer::Read(self.ledger.record.clone());
        };
        if self.ledger.record.as_ref().map_or(0, |stored| stored.sequence) + 1 != record.sequence {
            return LedgerAnswer::Unsure;
        }
        note!(
            self,
            "ledger  write {}: term {} of {}, incarnation {}{} on {:?}, commit {}, last snapshot {}",
            record.sequence,
            record.term,
            record.coordinator.name,
            record.incarnation,
            if record.halted { " (halted)" } else { "" },
            record.hosts.iter().map(|host| &host.name).take(8).collect::<Vec<_>>(),
            record.restore_point(),
            record.last_snapshot
        );
        self.judge(self.oracle.check_retreat(&record, |name| self.is_intact_anywhere(name)));
        let verdict = self.oracle.see_write(&record);
        self.judge(verdict);
        self.ledger.record = Some(record);
        LedgerAnswer::Applied
    }
}
