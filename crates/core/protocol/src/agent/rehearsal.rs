//! An agent's share of the check before the job goes back.

use super::Agent;
use crate::{DesiredState, PieceName, Rehearsal, Task};

impl Agent {
    pub(super) fn rehearse(&mut self, desired_state: &DesiredState, work: &mut impl FnMut(Task)) {
        let (record, me) = (&desired_state.record, self.facts.member.life);
        let Some(order) = &desired_state.orders.rehearsal else { return };
        let is_new = self.rehearsing.replace(order.id) != Some(order.id);
        let Some(commit) = record.kept(order.snapshot).filter(|_| is_new) else { return };
        let readings = record.shape.all_blocks().zip(&commit.pieces).zip(&order.readers);
        let own = readings.filter(|(_, (reader, _))| *reader == me);
        let name = |block| PieceName { snapshot: order.snapshot, block };
        let rehearsal = Rehearsal {
            id: order.id,
            snapshot: order.snapshot,
            newest: record.restore_point(),
            incarnation: record.incarnation,
            pieces: own.map(|((block, piece), &(_, place))| ((name(block), piece.digest), place)).collect(),
            hosted: record
                .shape
                .all_blocks()
                .zip(&order.hosts)
                .filter(|it| *it.1 == me)
                .map(|it| it.0)
                .collect(),
            checks_own_files: order.hosts.contains(&me),
            checks_shared_files: order.hosts.first() == Some(&me),
            is_new_command: !self.facts.has_seen_job_run,
        };
        if rehearsal.checks_own_files || !rehearsal.pieces.is_empty() {
            work(Task::Rehearse(rehearsal));
        }
    }
}
