//! `--bind-to core`: which core each rank gets.
//!
//! It is chosen whenever a rank's process is made, so a restored rank is bound on the machine that it has now.

use cutline_protocol::Rank;
use rustix::thread::{CpuSet, sched_getaffinity};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The hardware threads of one core. A clone counts as one rank on it.
pub(super) type Core = Arc<CpuSet>;

/// The cores that this node may use, which a batch system may have limited.
pub(crate) struct Cores(Vec<Core>);

impl Cores {
    pub(crate) fn find() -> Self {
        let (allowed, mut cores) = (sched_getaffinity(None).unwrap_or_default(), BTreeMap::new());
        for cpu in (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)) {
            cores.entry(first_sibling(cpu).unwrap_or(cpu)).or_insert_with(CpuSet::new).set(cpu);
        }
        Self(cores.into_values().map(Arc::new).collect())
    }

    /// The least used, counting on from the rank's own number: nodes that share a machine then keep apart too.
    pub(super) fn take(&self, rank: Rank) -> Option<Core> {
        let in_turn = self.0.iter().cycle().skip(rank.0 as usize).take(self.0.len());
        in_turn.min_by_key(|core| Arc::strong_count(core)).cloned()
    }
}

fn first_sibling(cpu: usize) -> Option<usize> {
    let list = format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list");
    std::fs::read_to_string(list).ok()?.split([',', '-', '\n']).next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_two_blocks_doubles_up_only_when_every_core_is_taken() {
        let cores = Cores((0..4).map(|_| Core::default()).collect());
        let _taken = [0, 1, 4, 5].map(|rank| cores.take(Rank(rank)));
        assert!(cores.0.iter().all(|core| Arc::strong_count(core) == 2));
    }
}
