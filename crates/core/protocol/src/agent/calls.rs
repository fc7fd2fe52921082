//! An agent's part in [`crate::after_commit`].

use super::Agent;
use crate::after_commit::{CallId, CallState};
use crate::{Block, DesiredState, Direction, Epoch, Stage, Task};
use std::sync::Arc;

/// This node's right to the call in its facts. It lasts for as long as no other node can have been given that call.
#[derive(Clone, Copy, Debug)]
pub(super) struct Turn {
    block: Block,
    /// See [`crate::History::restores`]. The block has run only here through that many.
    restores: u64,
    /// The newest that the node has heard of. No later one can have been saved here.
    last_snapshot: Epoch,
}

impl Agent {
    /// Comes before the node turns to a new incarnation.
    pub(super) fn review_turn(&mut self, desired_state: &DesiredState, work: &mut impl FnMut(Task)) {
        let (Some(turn), record) = (&mut self.turn, &desired_state.record) else { return };
        let is_host =
            record.hosts.get(turn.block.0 as usize).is_some_and(|it| it.life == self.facts.member.life);
        // No call is given out until its restore has been counted.
        let has_taken_part = record.incarnation == self.facts.incarnation && self.begun == Stage::Run;
        if is_host && record.history.restores <= turn.restores + u64::from(has_taken_part) {
            (turn.restores, turn.last_snapshot) = (record.history.restores, record.last_snapshot);
        } else {
            self.give_up_turn(work);
        }
    }

    pub(super) fn give_up_turn(&mut self, work: &mut impl FnMut(Task)) {
        match self.turn.take().and(self.facts.call) {
            Some((_, CallState::Running)) => work(Task::EndCall),
            Some((id, CallState::Unsaved(_))) => {
                self.handle_call_state(id, CallState::Interrupted);
                work(Task::EndCall)
            }
            _ => {}
        }
    }

    pub(super) fn handle_call_state(&mut self, id: CallId, state: CallState) {
        let state = match (state, self.turn) {
            (CallState::Unsaved(_), Some(turn)) => CallState::Unsaved(turn.last_snapshot),
            // The block has gone on without those changes.
            (CallState::Unsaved(_), None) => CallState::Interrupted,
            _ => state,
        };
        Arc::make_mut(&mut self.facts).call = Some((id, state));
    }

    /// Also after a rank's failure, since the job's end waits for the calls that are due.
    pub(super) fn tend_calls(&mut self, desired_state: &DesiredState, work: &mut impl FnMut(Task)) {
        if self.begun != Stage::Run || self.is_abandoned {
            return;
        }
        let record = &desired_state.record;
        if std::mem::replace(&mut self.last_call, record.last_call) != record.last_call {
            record.last_call.into_iter().for_each(|id| work(Task::Direct(Direction::ForgetCalls(id))));
        }
        let Some(id) = desired_state.orders.call else { return };
        let owner = self.facts.blocks.iter().find(|block| block.next_call == Some(id));
        let is_free = self.facts.call.is_none_or(|(last, state)| match state {
            CallState::Running => false,
            CallState::Done | CallState::Unsaved(_) => last < id,
            CallState::Interrupted => true,
        });
        if let Some(block) = owner.filter(|_| is_free).map(|it| it.block) {
            let (restores, last_snapshot) = (record.history.restores, record.last_snapshot);
            self.turn = Some(Turn { block, restores, last_snapshot });
            self.handle_call_state(id, CallState::Running);
            work(Task::RunCall {
                id,
                block,
                incarnation: record.incarnation,
                committed: record.restore_point(),
            });
        }
    }
}
