//! What the coordinator tells the outside world. As JSON, these are the lines of `--events`.

use crate::{Epoch, NodeName, Rank, SnapshotStats};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    NodeUp {
        node: NodeName,
        pid: u32,
        store: String,
    },
    NodeLost {
        node: NodeName,
    },
    NodeSlow {
        node: NodeName,
        reason: String,
    },
    CoordinatorElected {
        node: NodeName,
    },
    RankStarted {
        rank: Rank,
        node: NodeName,
        pid: u32,
    },
    SnapshotStarted {
        snapshot: Epoch,
    },
    SnapshotCommitted {
        snapshot: Epoch,
        pause_ms_max: f64,
        cost_ms: f64,
        state_bytes: u64,
        channel_bytes: u64,
    },
    SnapshotWaiting {
        snapshot: Epoch,
        node: NodeName,
        rank: Option<Rank>,
        reason: String,
    },
    SnapshotAborted {
        snapshot: Epoch,
        reason: String,
    },
    RestoreRefused {
        reason: String,
    },
    RestoreStarted {
        snapshot: Option<Epoch>,
    },
    RestoreFinished {
        snapshot: Option<Epoch>,
    },
    RedundancyRestored {
        snapshot: Epoch,
    },
    SnapshotArchived {
        snapshot: Epoch,
    },
    JobStalled {
        seconds: u32,
    },
    JobFinished {
        exit_code: i32,
    },
    Warning {
        message: String,
    },
}

impl Event {
    pub(crate) fn committed(snapshot: Epoch, figures: SnapshotStats, ranks: u32) -> Self {
        let SnapshotStats { state_bytes, channel_bytes, .. } = figures;
        Self::SnapshotCommitted {
            snapshot,
            pause_ms_max: figures.pause_ms(),
            cost_ms: figures.cost_ms(ranks),
            state_bytes,
            channel_bytes,
        }
    }
}
