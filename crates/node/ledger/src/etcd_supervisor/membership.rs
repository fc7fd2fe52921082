//! Who the etcd members are, in a form that can be passed round and kept on disk when etcd is down.

use serde::{Deserialize, Serialize};

/// Names one member's data, not its machine. A node that loses or discards its data takes a new seat, and
/// so is never mistaken for the member that it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SeatId(pub u64);

/// Where a node runs an etcd member, or would if it were asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seat {
    pub id: SeatId,
    pub node: String,
    pub domain: String,
    /// The node's address when it took the seat.
    pub address: String,
    pub peer_port: u16,
    pub client_port: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Membership {
    /// Drawn by the founder. Councils of different ledgers have nothing to do with each other.
    pub ledger: u64,
    pub version: Version,
    /// The founder comes first in a proposal.
    pub voters: Vec<Seat>,
    /// A member that is catching up, and has no vote yet.
    pub learner: Option<Seat>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Version {
    /// 0 for a proposal, 1 once it is open, and one more whenever a member has had to carry on alone.
    pub generation: u64,
    /// Follows etcd's log index, which grows across changes of leader.
    pub revision: u64,
}

impl Seat {
    pub(super) fn peer_url(&self) -> String {
        self.url(self.peer_port)
    }

    pub(super) fn client_url(&self) -> String {
        self.url(self.client_port)
    }

    fn url(&self, port: u16) -> String {
        let host = self.address.rsplit_once(':').map_or(&*self.address, |(host, _)| host);
        format!("https://{host}:{port}")
    }
}

impl Membership {
    /// A proposal binds nobody and is never used as a ledger. An open membership is for life.
    pub(super) fn is_open(&self) -> bool {
        self.version.generation > 0
    }

    pub(super) fn seats(&self) -> impl Iterator<Item = &Seat> {
        self.voters.iter().chain(&self.learner)
    }

    pub(super) fn has(&self, id: SeatId) -> bool {
        self.seats().any(|seat| seat.id == id)
    }

    pub(super) fn has_voter(&self, id: SeatId) -> bool {
        self.voters.iter().any(|seat| seat.id == id)
    }

    pub(super) fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub(super) fn next_generation(&self, voters: Vec<Seat>) -> Self {
        let version = Version { generation: self.version.generation + 1, revision: 0 };
        Self { ledger: self.ledger, version, voters, learner: None }
    }
}

pub(super) fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

pub(super) fn list_nodes<'a>(seats: impl IntoIterator<Item = &'a Seat>) -> String {
    seats.into_iter().map(|seat| &*seat.node).collect::<Vec<_>>().join(", ")
}
