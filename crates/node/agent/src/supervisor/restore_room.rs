//! Keeps a snapshot from committing if no restore of it would fit into memory.
//!
//! Processes that were forked share the pages that neither has changed. After a restore each has its own.

use super::{Process, SupervisorTask};
use cutline_protocol::processes::Footprint;
use cutline_protocol::{Epoch, RunFailure, SaveFault, Saving};

/// A child that is about to call `exec` passes, so a job that has no commit is refused only after so many in a row.
const MISFITS_MAX: u32 = 3;
/// For the agent, the libraries and the page tables.
const OVERHEAD_BYTES_MIN: u64 = 128 << 20;
const OVERHEAD_SHARE: u64 = 32;

/// What a restore needs, if that is too much. The running job shows that it fits as far as nothing is shared.
fn excessive_need(ranks: &[Footprint], limit_bytes: u64) -> Option<u64> {
    let all_bytes: u64 = ranks.iter().map(|it| it.all_bytes).sum();
    let perhaps_shared_bytes = all_bytes - ranks.iter().map(|it| it.largest_bytes).sum::<u64>();
    let overhead_bytes = (limit_bytes / OVERHEAD_SHARE).max(OVERHEAD_BYTES_MIN);
    Some(all_bytes + overhead_bytes)
        .filter(|it| *it > limit_bytes && perhaps_shared_bytes > overhead_bytes / 2)
}

impl SupervisorTask {
    /// Call it after each rank's cut.
    pub(super) fn check_room_to_restore(&mut self, epoch: Epoch) {
        if epoch != self.epoch
            || self.processes.iter().any(|it| it.last_cut != epoch)
            || self.processes.iter().all(|it| it.branches.footprint(epoch).is_none())
        {
            return;
        }
        let alone = |pid: u32| Footprint::of([std::fs::read_to_string(format!("/proc/{pid}/statm"))]);
        let footprint = |it: &Process| it.branches.footprint(epoch).unwrap_or_else(|| alone(it.pid));
        let (ranks, limit_bytes) =
            (Vec::from_iter(self.processes.iter().map(footprint)), cutline_image::memory_limit_bytes());
        let Some(needed_bytes) = excessive_need(&ranks, limit_bytes) else { return self.misfits = 0 };
        let reason = format!(
            "a restore would need {} MB of memory, since forked processes then share none, and the limit is {} MB; \
             give the job more memory, or fork fewer processes",
            needed_bytes >> 20,
            limit_bytes >> 20
        );
        self.misfits += 1;
        if !self.has_commit && self.misfits >= MISFITS_MAX {
            self.report_run_failure(RunFailure::Unsupported(reason.clone()));
        }
        self.report_saving(epoch, Saving::Failed(SaveFault::Other, reason));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_forked_processes_may_share_can_be_too_much() {
        let fits = |ranks: &[(u64, u64)]| {
            let rank = |&(all, largest): &(u64, u64)| Footprint {
                all_bytes: all << 20,
                largest_bytes: largest << 20,
            };
            excessive_need(&Vec::from_iter(ranks.iter().map(rank)), 1500 << 20).is_none()
        };
        assert!(fits(&[(600, 300), (20, 20)]));
        assert!(!fits(&[(2700, 300), (20, 20)]));
        assert!(!fits(&[(720, 360), (720, 360)]), "the agent needs memory too");
        assert!(fits(&[(725, 720), (725, 720)]), "a wrapper's shell changes nothing");
    }
}
