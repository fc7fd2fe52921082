//! An agent's part in [`crate::after_commit`].

use super::Agent;
use crate::after_commit::CallState;
use crate::{DesiredState, Direction, Stage, Task};
use std::sync::Arc;

impl Agent {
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
        let is_own = self.facts.blocks.iter().any(|block| block.next_call == Some(id));
        let is_free = self.facts.call.is_none_or(|(last, state)| match state {
            CallState::Running => false,
            CallState::Done => last < id,
            CallState::Interrupted => true,
        });
        if is_own && is_free {
            Arc::make_mut(&mut self.facts).call = Some((id, CallState::Running));
            work(Task::RunCall { id, incarnation: record.incarnation, committed: record.restore_point() });
        }
    }
}
