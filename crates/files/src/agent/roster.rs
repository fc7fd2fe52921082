//! The ranks that a custodian looks after, and the lease under which they change files.

use super::inventory::Inventory;
use crate::journal::Journal;
use crate::journal::stamps::{PULSE, Stamps};
use crate::page::{Note, Page};
use crate::strangers::Strangers;
use cutline_guest::private::Mapping;
use cutline_protocol::{Block, Epoch, Incarnation, Rank};
use rustix::fd::{AsFd, OwnedFd};
use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, Weak};

/// Never locked across a disk operation.
#[derive(Default)]
pub(super) struct Roster {
    pub incarnation: Incarnation,
    pub lease_end_ns: u64,
    pub ranks: BTreeMap<Rank, Attached>,
    pub inventories: BTreeMap<Block, Inventory>,
    /// For each block that has had any in this incarnation.
    strangers: BTreeMap<Block, Strangers>,
    /// Why this incarnation must not go on.
    pub objection: Option<String>,
}

pub(super) struct Attached {
    pub block: Block,
    pub first_epoch: Epoch,
    pub fd: OwnedFd,
    pub page: Mapping,
}

impl Attached {
    fn tell(&self, strangers: &Strangers) -> io::Result<()> {
        Note::Strangers.write(self.fd.as_fd(), strangers)?;
        Page::within(&self.page).strangers_edition.fetch_add(1, SeqCst);
        Ok(())
    }
}

impl Roster {
    /// The ranks of an earlier incarnation lose their lease at once. False if `incarnation` is itself past.
    pub(super) fn advance_to(&mut self, incarnation: Incarnation) -> bool {
        if incarnation > self.incarnation {
            self.set_lease(0);
            *self = Self { incarnation, ..Self::default() };
        }
        incarnation == self.incarnation
    }

    pub(super) fn enrol(&mut self, rank: Rank, attached: Attached) -> io::Result<()> {
        Page::within(&attached.page).lease_end_ns.store(self.lease_end_ns, SeqCst);
        self.strangers.get(&attached.block).map_or(Ok(()), |strangers| attached.tell(strangers))?;
        self.ranks.insert(rank, attached);
        Ok(())
    }

    pub(super) fn warn_of(&mut self, strangers: Strangers, block: Block) -> io::Result<()> {
        if !strangers.is_empty() || self.strangers.contains_key(&block) {
            self.ranks.values().filter(|it| it.block == block).try_for_each(|it| it.tell(&strangers))?;
            self.strangers.insert(block, strangers);
        }
        Ok(())
    }

    pub(super) fn set_lease(&mut self, end_ns: u64) {
        self.lease_end_ns = end_ns;
        self.ranks.values().for_each(|rank| Page::within(&rank.page).lease_end_ns.store(end_ns, SeqCst));
    }
}

/// Shows in each journal that the job is alive, whenever it has ranks here, for as long as the roster lasts.
pub(super) fn keep_pulse(roster: Weak<Mutex<Roster>>, journals: Vec<Journal>) {
    while let Some(has_ranks) =
        roster.upgrade().map(|roster| roster.lock().is_ok_and(|it| !it.ranks.is_empty()))
    {
        journals.iter().filter(|_| has_ranks).for_each(|journal| drop(Stamps::pulse(journal)));
        std::thread::sleep(PULSE);
    }
}
