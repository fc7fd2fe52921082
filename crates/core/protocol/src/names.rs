//! The things that cutline counts and names, each with a type of its own.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A process of the job, numbered as in `MPI_COMM_WORLD`.
    Rank(u32)
}
number! {
    /// A run of ranks that start on one node, are saved as one piece, and move together.
    Block(u32)
}
number! {
    /// A snapshot's number, and the stretch of a rank's life that follows its cut for that snapshot.
    /// Epoch 0 is the beginning. Numbers only grow, across aborts and restores.
    Epoch(u64)
}
number! {
    /// One life of the group of ranks. Every start and every restore begins a new one.
    Incarnation(u64)
}
number! {
    /// One coordinator's time in office.
    Term(u64)
}

/// Drawn when a job is founded, so that nothing of another job is ever taken for its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A machine as people know it. The name outlives restarts and wiped disks, so nothing is trusted by name.
pub type NodeName = String;

/// One run of one node's agent. A node that restarts is a stranger to the group until it has reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AgentInstance {
    /// Leads the node's process group.
    pub pid: u32,
    pub nonce: u64,
}

/// The processor features that a machine has, or that an image may use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Features(pub Vec<u32>);

impl Features {
    pub fn cover(&self, needed: &Self) -> bool {
        let have = self.0.iter().chain(std::iter::repeat(&0));
        needed.0.iter().zip(have).all(|(needed, have)| needed & !have == 0)
    }
}

/// One block's share of one snapshot: the unit that is stored, copied and counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceName {
    pub snapshot: Epoch,
    pub block: Block,
}

impl fmt::Display for PieceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "block {} of snapshot {}", self.block, self.snapshot)
    }
}

/// A hash of a piece's list of chunk names. Each name is a MAC of its chunk under a key from the job's
/// [`crate::Secret`], so nobody without that secret can make other bytes that have the same digest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..8])
    }
}
