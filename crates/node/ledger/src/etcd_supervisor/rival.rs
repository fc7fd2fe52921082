//! Another ledger under the same key, as a machine meets it that was away while the job was started afresh.
//!
//! An etcd supervisor never leaves an open membership by itself. Only the two ledgers' entries can tell which is the job's,
//! and those are the caller's business.

use super::EtcdSupervisor;
use super::membership::{Membership, Seat};
use super::memory::Memory;
use crate::endpoints::Endpoints;
use crate::etcd::Etcd;
use crate::{Backend, Ledger};
use std::io;
use std::path::Path;
use std::sync::Arc;

pub struct Rival {
    membership: Membership,
    ledger: Ledger,
}

impl EtcdSupervisor {
    /// One of the other ledgers that this node has heard of lately.
    pub fn rival(&self) -> Option<Rival> {
        let membership = self.shared.judge(|cluster_view| {
            let ours = cluster_view.open_membership()?.ledger;
            let councils = cluster_view.others.iter().filter_map(|peer_state| peer_state.membership.as_ref());
            let others = councils.filter(|membership| membership.is_open() && membership.ledger != ours);
            fastrand::choose_multiple(others, 1).pop().cloned()
        })?;
        let endpoints = Endpoints::new(Some(self.shared.tls.clone()));
        endpoints.set(&Vec::from_iter(membership.voters.iter().map(Seat::client_url)));
        let etcd = Etcd::new(endpoints, "cutline", false, Some(membership.voters.len().min(2)));
        Some(Rival { membership, ledger: Ledger(Backend::Etcd(Arc::new(etcd))) })
    }
}

impl Rival {
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Has the next etcd supervisor in `folder` belong to this ledger from the start. A blank one could be won back by
    /// another machine that was away too.
    pub fn enrol(&self, folder: &Path) -> io::Result<()> {
        Memory { membership: Some(self.membership.clone()), ..Memory::default() }.save(folder)
    }
}
