//! All that one etcd supervisor ever says to another: how things stand with it.

use super::membership::{Membership, Seat, SeatId, Version};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PeerState {
    pub address: String,
    /// None while it cannot hold one, for want of ports or of disk.
    pub seat: Option<Seat>,
    pub health: Health,
    /// The newest that it has heard of. None: it is blank, and holds nothing of any ledger.
    pub membership: Option<Membership>,
    /// The version of the membership that it has acted on, and written to its disk.
    pub recorded: Version,
    /// How far its member had got through etcd's log when it last looked.
    pub progress: u64,
    /// While its member has no quorum: the membership's voters whose removal that member has applied.
    pub has_removed: Vec<SeatId>,
    /// The members that it hears from.
    pub hears: Vec<SeatId>,
    /// While it is blank: the address of the node that it wants to found the ledger.
    pub backs: Option<String>,
    /// Its node knows how the job ended, and has no more need of the ledger.
    pub is_leaving: bool,
    pub tenure: Tenure,
    /// After the loss of another voter, each write and each election would wait for this one.
    pub is_disk_slow: bool,
    /// Its node could found a ledger on the archive, which nobody has written to since its command was started, or for a while.
    pub can_start_anew: bool,
    /// The last ledger that it has given up for that.
    pub gave_up: Option<u64>,
}

/// Whether a node is there to stay while the job goes on, from the best voter to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tenure {
    #[default]
    Staying,
    /// It may be switched off at any time. It keeps a vote only if nobody can take that, and the others are a majority.
    Drained,
    /// It gives up its vote in any case.
    ShuttingDown,
}

/// From worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Health {
    #[default]
    Off,
    /// It has come back to find the ledger alive without it, and waits to be removed.
    Aside,
    /// Its etcd runs, but is a learner, or has no quorum.
    Running,
    /// Its etcd has just answered a linearizable read.
    Serving,
}

impl PeerState {
    pub(super) fn seat_id(&self) -> Option<SeatId> {
        self.seat.as_ref().map(|seat| seat.id)
    }

    pub(super) fn ledger(&self) -> Option<u64> {
        self.membership.as_ref().map(|membership| membership.ledger)
    }

    pub(super) fn is_member(&self) -> bool {
        self.seat_id().zip(self.membership.as_ref()).is_some_and(|(id, membership)| membership.has(id))
    }

    pub(super) fn is_founder(&self) -> bool {
        self.membership.as_ref().is_some_and(|it| !it.is_open() && it.voters.first() == self.seat.as_ref())
    }

    pub(super) fn has_recorded(&self, membership: &Membership) -> bool {
        self.ledger() == Some(membership.ledger) && self.recorded == membership.version
    }

    /// Whether to give up our membership for the one on `other`. A proposal is taken from its founder alone,
    /// so that it cannot outlive the founder.
    pub(super) fn defers_to(&self, other: &PeerState) -> bool {
        let Some(theirs) = &other.membership else { return false };
        match &self.membership {
            _ if self.can_start_anew && self.gave_up == Some(theirs.ledger) => false,
            ours if other.is_leaving && ours.as_ref().is_none_or(|ours| !ours.is_open()) => false,
            None => theirs.is_open() || other.is_founder(),
            Some(ours) if ours.is_open() && ours.ledger != theirs.ledger => false,
            Some(ours) => theirs.version > ours.version,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd_supervisor::cluster_view::fixtures::*;

    #[test]
    fn an_open_ledger_displaces_a_proposal_but_never_another_open_ledger() {
        let open = member(1, &membership(&[1, 2, 3]));
        let mut rival = membership(&[4, 5, 6]);
        rival.ledger += 1;
        rival.version.revision = 99;
        assert!(blank(9).defers_to(&open));
        assert!(member(4, &proposal(&[4, 5, 6])).defers_to(&open));
        assert!(!open.defers_to(&member(4, &rival)));
        assert!(!open.defers_to(&member(4, &proposal(&[4, 5, 6]))));
    }

    #[test]
    fn a_job_that_has_ended_does_not_recruit_the_nodes_of_the_next() {
        let leaving = PeerState { is_leaving: true, ..member(1, &membership(&[1, 2, 3])) };
        assert!(!blank(9).defers_to(&leaving));
        assert!(!member(4, &proposal(&[4, 5, 6])).defers_to(&leaving));
    }

    #[test]
    fn a_proposal_is_not_taken_at_second_hand() {
        assert!(blank(9).defers_to(&member(1, &proposal(&[1, 2, 3]))));
        assert!(!blank(9).defers_to(&member(2, &proposal(&[1, 2, 3]))));
    }
}
