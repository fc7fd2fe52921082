//! Every status goes up on every pulse, but its facts cross each link only when they have changed.

use crate::{Facts, Life, Stamp, Status};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Abridged {
    life: Life,
    sequence: u64,
    pulse: Stamp,
    /// `None` if they are as they last were on this link.
    facts: Option<Arc<Facts>>,
}

/// The facts that last crossed a link. Each end keeps its own.
#[derive(Clone, Debug, Default)]
pub(super) struct Crossed(BTreeMap<Life, Arc<Facts>>);

impl Crossed {
    pub(super) fn abridge(&mut self, Status { sequence, pulse, facts }: Status) -> Abridged {
        let life = facts.member.life;
        let is_new = self.0.insert(life, facts.clone()).is_none_or(|last| !Arc::ptr_eq(&last, &facts));
        Abridged { life, sequence, pulse, facts: is_new.then_some(facts) }
    }

    pub(super) fn complete(&mut self, Abridged { life, sequence, pulse, facts }: Abridged) -> Option<Status> {
        self.0.extend(facts.map(|facts| (life, facts)));
        Some(Status { sequence, pulse, facts: self.0.get(&life)?.clone() })
    }
}
