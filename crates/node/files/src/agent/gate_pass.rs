//! Keeps a thread of the agent inside the gates of the journals whose files it changes. See [`cutline_undo::gate`].
//!
//! On a file server it holds one ticket for all of its work, since a rollback also writes to files in place.

use super::undo_log::Journal;
use cutline_protocol::Incarnation;
use cutline_undo::gate::{Caller, Change, Gate, Machine, Role, Ticket};
use std::io;

pub(super) struct GatePass {
    machine: Machine,
    incarnation: Incarnation,
    journals: Vec<Journal>,
    entered: Vec<(Gate, Option<Caller>, Option<Ticket>)>,
}

impl GatePass {
    pub(super) fn new(machine: &Machine, incarnation: Incarnation, journals: Vec<Journal>) -> Self {
        Self { machine: machine.clone(), incarnation, journals, entered: Vec::new() }
    }

    /// For the calling thread. It does nothing if that is inside already.
    pub(super) fn enter(&mut self) -> io::Result<()> {
        for journal in &self.journals[self.entered.len()..] {
            let gate = journal.gate(self.incarnation)?;
            let caller = gate.has_local_locks().then(|| Caller::this_thread(&self.machine, Role::Agent));
            gate.enter(caller)?;
            let ticket = gate.take_ticket(&self.machine, Role::Agent, Change::Destructive);
            let ticket = ticket.inspect_err(|_| gate.leave(caller))?;
            self.entered.push((gate, caller, ticket));
        }
        Ok(())
    }

    /// Any thread may do this for the one that has entered.
    pub(super) fn leave(&mut self) {
        for (gate, caller, ticket) in self.entered.drain(..) {
            // If this fails, the ticket is returned before the next restore, as that of a thread that has ended.
            let _ = ticket.map(|it| gate.return_ticket(it));
            gate.leave(caller);
        }
    }
}

impl Drop for GatePass {
    fn drop(&mut self) {
        self.leave();
    }
}
