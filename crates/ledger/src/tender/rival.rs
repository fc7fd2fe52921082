//! Another ledger under the same key, as a machine meets it that was away while the job was started afresh.
//!
//! A tender never leaves an open council by itself. Only the two ledgers' entries can tell which is the job's,
//! and those are the caller's business.

use super::Tender;
use super::council::{Council, Seat};
use super::memory::Memory;
use crate::endpoints::Endpoints;
use crate::etcd::Etcd;
use crate::{Backend, Ledger};
use std::io;
use std::path::Path;
use std::sync::Arc;

pub struct Rival {
    council: Council,
    ledger: Ledger,
}

impl Tender {
    /// One of the other ledgers that this node has heard of lately.
    pub fn rival(&self) -> Option<Rival> {
        let council = self.shared.judge(|scene| {
            let ours = scene.open_council()?.ledger;
            let councils = scene.others.iter().filter_map(|card| card.council.as_ref());
            let others = councils.filter(|council| council.is_open() && council.ledger != ours);
            fastrand::choose_multiple(others, 1).pop().cloned()
        })?;
        let endpoints = Endpoints::new(Some(self.shared.tls.clone()));
        endpoints.set(&Vec::from_iter(council.voters.iter().map(Seat::client_url)));
        let etcd = Etcd::new(endpoints, "cutline", false, Some(council.voters.len().min(2)));
        Some(Rival { council, ledger: Ledger(Backend::Etcd(Arc::new(etcd))) })
    }
}

impl Rival {
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Has the next tender in `folder` belong to this ledger from the start. A blank one could be won back by
    /// another machine that was away too.
    pub fn enrol(&self, folder: &Path) -> io::Result<()> {
        Memory { council: Some(self.council.clone()), ..Memory::default() }.save(folder)
    }
}
