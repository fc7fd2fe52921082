//! The tree of agents, along which desired states go down and statuses come up.
//!
//! The roster defines it: member `i` hangs below member `(i - 1) / FANOUT`. But any node accepts any child,
//! so one that stops hearing the heartbeat simply hangs itself somewhere else until the roster has caught up.

mod abridged;
mod branch;
mod children;
mod uplink;

pub(crate) use branch::Branch;

use crate::{Incarnation, Member, Orders, Record, Stamp, Time};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

pub(crate) const FANOUT: usize = 16;

/// One connection, which delivers in order until it closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LinkId {
    /// Numbered by the node, which asked for it.
    Up(u64),
    /// Numbered by the driver, which accepted it.
    Down(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Down {
    /// A part that is `None` is as it was in the last desired state on this link, which `follows` names.
    DesiredState {
        stamp: Stamp,
        follows: Option<Stamp>,
        record: Option<Arc<Record>>,
        roster: Option<Arc<Vec<Member>>>,
        orders: Option<Arc<Orders>>,
    },
    /// With the time on the job's clock; see [`crate::Node::unix_ms`].
    Heartbeat(Stamp, Option<Grant>, u64),
    /// Close this link, and try that address.
    Redirect(String),
}

/// A share of the parent's lease, counted from a moment on the child's own clock. It is therefore safe
/// however long it was on its way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub(crate) incarnation: Incarnation,
    pub(crate) from: Time,
    pub(crate) lasts: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Up {
    sent_at: Time,
    report_priority: ReportPriority,
    /// The roster makes the receiver this node's parent.
    is_home: bool,
    /// The desired state that the sender and all below it have carried out.
    settled: Option<Stamp>,
    /// The sender's own comes last.
    statuses: Vec<abridged::Abridged>,
}

/// How soon news is passed on. Holding it until a whole subtree has some keeps each node's count of
/// messages independent of the size of the group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ReportPriority {
    #[default]
    WithNextHeartbeat,
    WhenSettled,
    AtOnce,
}
