//! Ranks that wait for a message, and a program that waits for one which nobody sends.

use crate::Group;
use crate::group::Pid;
use crate::program::Program;
use crate::rank::Memory;
use cutline_protocol::wait::{Awaited, RankWait, Wait, WaitKind};
use cutline_protocol::{BlockNews, PieceName, Rank};

/// Rank 0 gets no further than this step.
#[derive(Clone, Copy)]
pub(crate) struct VainWait {
    step: u32,
    kind: Option<WaitKind>,
}

impl VainWait {
    pub(super) fn holds(self, program: &Program) -> bool {
        (program.rank, program.step) == (Rank(0), self.step)
    }
}

impl Group {
    /// From now on rank 0 waits in this way before `step`, in every incarnation. With `None` it computes there instead.
    pub fn hold_first_rank(&mut self, step: u32, kind: Option<WaitKind>) {
        self.vain_wait = Some(VainWait { step, kind });
        self.oracle.may_deadlock |= kind == Some(WaitKind::Blocked);
    }

    pub fn release_first_rank(&mut self) {
        self.vain_wait = None;
    }

    fn wait_of(&self, memory: &Memory) -> Option<RankWait> {
        let program = &memory.program;
        let (kind, sender) = match self.vain_wait.filter(|it| it.holds(program)) {
            _ if program.next_addressee().is_some() => return None,
            Some(vain) => (vain.kind?, None),
            None if program.is_finished() => (WaitKind::Exited, None),
            None if program.can_compute() => return None,
            None => (WaitKind::Blocked, program.awaited().map(|(from, _)| from)),
        };
        Some(RankWait {
            wait: Wait { kind, tally: memory.current_tally() },
            call: (kind == WaitKind::Blocked).then(|| "MPI_Recv".into()),
            awaited: Awaited { senders: vec![sender], receivers: Vec::new() },
        })
    }

    /// Each machine looks at moments of its own, so the coordinator adds up reports of different ages.
    pub(super) fn report_waits(&mut self, pid: Pid) {
        let Some(supervisor) = self.reporting_supervisor(pid) else { return };
        let of_block = |block| {
            self.shape
                .ranks_of(block)
                .map(|rank| self.wait_of(&supervisor.ranks.get(&rank)?.memory))
                .collect()
        };
        for (block, waits) in Vec::from_iter(supervisor.blocks.keys().map(|&block| (block, of_block(block))))
        {
            self.report_block(pid, block, BlockNews::Waits(waits));
        }
    }

    pub(super) fn report_wait_at_cut(&mut self, pid: Pid, PieceName { snapshot, block }: PieceName) {
        let Some(supervisor) = self.reporting_supervisor(pid) else { return };
        let of_rank = |rank| Some(self.wait_of(supervisor.ranks.get(&rank)?.image()?)?.wait);
        if let Some(wait) = self.shape.ranks_of(block).map(of_rank).sum() {
            self.report_block(pid, block, BlockNews::WaitAtCut(snapshot, wait));
        }
    }

    fn reporting_supervisor(&self, pid: Pid) -> Option<&super::Supervisor> {
        self.setup.stall_timeout.and(self.processes[pid.0].as_ref()?.agent.supervisor.as_ref())
    }
}
