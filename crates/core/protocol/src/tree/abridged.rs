//! Every status goes up on every heartbeat, but its facts cross each link only when they have changed.

use crate::{AgentInstance, NodeReport, Stamp, Status};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Abridged {
    life: AgentInstance,
    sequence: u64,
    heartbeat: Stamp,
    /// `None` if they are as they last were on this link.
    facts: Option<Arc<NodeReport>>,
}

/// The facts that last crossed a link. Each end keeps its own.
#[derive(Clone, Debug, Default)]
pub(super) struct Crossed(BTreeMap<AgentInstance, Arc<NodeReport>>);

impl Crossed {
    pub(super) fn abridge(&mut self, Status { sequence, heartbeat, facts }: Status) -> Abridged {
        let life = facts.member.life;
        let is_new = self.0.insert(life, facts.clone()).is_none_or(|last| !Arc::ptr_eq(&last, &facts));
        Abridged { life, sequence, heartbeat, facts: is_new.then_some(facts) }
    }

    pub(super) fn complete(
        &mut self,
        Abridged { life, sequence, heartbeat, facts }: Abridged,
    ) -> Option<Status> {
        self.0.extend(facts.map(|facts| (life, facts)));
        Some(Status { sequence, heartbeat, facts: self.0.get(&life)?.clone() })
    }
}
