//! NUMA memory policies, as `set_mempolicy` gives them to a thread and `mbind` to a range of addresses.
//!
//! The restorer applies them before it fills memory, since a policy places only the pages that come after it.
//! A policy changes no result, so one that the kernel refuses is left out.

use crate::convention::bare;
use core::ops::Range;
use linux_raw_sys::general::{__NR_get_mempolicy, __NR_mbind, __NR_set_mempolicy};

const MPOL_F_ADDR: usize = 1 << 1;
const MPOL_F_MEMS_ALLOWED: usize = 1 << 2;
/// With this flag, a policy's nodes are positions among the allowed ones, and suit any machine.
const MPOL_F_RELATIVE_NODES: u64 = 1 << 14;
/// As many nodes as Linux supports.
const NODES_MAX: usize = 1024;

/// The default is the kernel's: each page comes from the node that first touches it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[repr(C)]
pub struct NumaPolicy {
    /// An `MPOL_*` mode, with its flags.
    pub mode: u64,
    /// A bit for each of the first 64 nodes.
    pub nodes: u64,
}

impl NumaPolicy {
    pub fn of_this_thread() -> Self {
        Self::ask(0, 0)
    }

    pub fn of_address(address: usize) -> Self {
        Self::ask(address, MPOL_F_ADDR)
    }

    /// Gives the default on a kernel without NUMA.
    fn ask(address: usize, flags: usize) -> Self {
        let (mut mode, mut nodes) = (0_u32, [0_u64; NODES_MAX / 64]);
        let arguments = [&raw mut mode as usize, nodes.as_mut_ptr() as usize, NODES_MAX, address, flags];
        // SAFETY: the kernel writes one integer and at most `NODES_MAX` bits.
        unsafe { bare(__NR_get_mempolicy.into(), arguments) };
        Self { mode: mode.into(), nodes: nodes[0] }
    }

    pub fn apply_to_this_thread(self) {
        let nodes = self.nodes_here();
        // SAFETY: the kernel reads 64 bits, one fewer than it is told.
        unsafe { bare(__NR_set_mempolicy.into(), [self.mode as usize, &raw const nodes as usize, 65]) };
    }

    pub fn apply_to(self, range: Range<usize>) {
        let nodes = self.nodes_here();
        let arguments = [range.start, range.len(), self.mode as usize, &raw const nodes as usize, 65, 0];
        // SAFETY: likewise, and no byte of the range changes.
        unsafe { bare(__NR_mbind.into(), arguments) };
    }

    fn nodes_here(self) -> u64 {
        if self.nodes == 0 || self.mode & MPOL_F_RELATIVE_NODES != 0 {
            return self.nodes;
        }
        fit(self.nodes, Self::ask(0, MPOL_F_MEMS_ALLOWED).nodes)
    }
}

/// The wanted nodes that this machine allows. If it allows none of them, node `n` becomes its `n`th, counting round.
fn fit(wanted: u64, allowed: u64) -> u64 {
    if wanted & allowed != 0 || allowed == 0 {
        return wanted & allowed;
    }
    let members = |set: u64| (0..64).filter(move |node| set >> node & 1 != 0);
    members(wanted).filter_map(|node| members(allowed).cycle().nth(node)).fold(0, |set, node| set | 1 << node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_policy_keeps_the_nodes_that_exist_and_is_never_left_without_one() {
        assert_eq!(fit(0b1111, 0b0011), 0b0011);
        assert_eq!(fit(0b1000, 0b0011), 0b0010);
        assert_eq!(fit(0b0011, 0b1100), 0b1100);
    }

    #[test]
    fn a_policy_for_a_node_that_this_machine_lacks_keeps_its_mode() {
        const MPOL_BIND: u64 = 2;
        if NumaPolicy::ask(0, MPOL_F_MEMS_ALLOWED).nodes != 0 {
            NumaPolicy { mode: MPOL_BIND, nodes: 1 << 63 }.apply_to_this_thread();
            assert_eq!(NumaPolicy::of_this_thread().mode, MPOL_BIND);
        }
    }
}
