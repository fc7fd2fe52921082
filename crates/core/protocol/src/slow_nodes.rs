//! What the ledger knows of machines that are far slower than their peers.

use crate::{AgentInstance, Block, NodeName};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlowNode {
    pub node: NodeName,
    pub life: AgentInstance,
    pub cause: SlowCause,
    /// The evidence when it was named, such as `its disk moves 0.2 MB/s, and its peers' 310 MB/s`.
    pub reason: String,
    pub since_unix_ms: u64,
    pub state: SlowState,
}

/// In the order in which they are believed: a starved processor makes every probe slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowCause {
    Processor,
    Disk,
    Link,
    /// The others wait for its ranks, but nothing is wrong with the machine. No move would help.
    Imbalance,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SlowState {
    Named,
    /// It has been slow for long enough to be replaced.
    Lasting,
    /// These blocks have been moved away from it, and it gets ranks again only if no other node can take them.
    Replaced(Vec<Block>),
}

impl SlowNode {
    pub fn is_replaced(&self) -> bool {
        matches!(self.state, SlowState::Replaced(_))
    }
}
