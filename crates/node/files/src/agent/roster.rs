//! The ranks that a file manager looks after, and the lease under which they change files.

use super::carried::BlockFiles;
use super::lease_timer::Lease;
use super::undo_log::Journal;
use crate::RollbackError;
use crate::page::{Page, Use};
use crate::places::Role;
use cutline_guest::private::Mapping;
use cutline_protocol::{Block, Epoch, Incarnation, Rank, RunFailure};
use rustix::fd::{AsFd, OwnedFd};
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// All of it is about one incarnation. It is never locked across a disk operation.
#[derive(Default)]
pub(super) struct Roster {
    pub incarnation: Incarnation,
    pub lease: Arc<Lease>,
    /// The journals whose gates the incarnation relies on, by their directories.
    pub gated: BTreeMap<PathBuf, Journal>,
    /// A renewal that waits for [`renew_after_lapse`](super::fencing::renew_after_lapse).
    pub withheld_lease_ns: Option<u64>,
    /// A rank was waiting for a file server, with a ticket, when its lease was ended. This outlasts the incarnation.
    pub has_ticketed_calls: bool,
    /// And so does this.
    pub has_notice: bool,
    pub ranks: BTreeMap<Rank, Attached>,
    pub blocks: BTreeMap<Block, BlockFiles>,
    /// The directories that could not be rolled back. What follows from that depends on the block that comes.
    pub failed_rollbacks: BTreeMap<Role, Arc<RollbackError>>,
    /// No command was running before this restore, so a job script may have cleaned up.
    pub is_new_command: bool,
    pub is_new_command_everywhere: bool,
    /// Some block has found other names here than on its first machine.
    pub lists_uses: bool,
    /// A journal that has lost its symbolic links. See [`super::tidying`].
    pub tidied: Option<PathBuf>,
    /// Why this incarnation must not go on.
    pub objection: Option<RunFailure>,
}

pub(super) struct Attached {
    pub block: Block,
    pub first_epoch: Epoch,
    pub fd: OwnedFd,
    pub page: Mapping,
}

impl Roster {
    /// The ranks of an earlier incarnation lose their lease at once. False if `incarnation` is itself past.
    pub(super) fn advance_to(&mut self, incarnation: Incarnation) -> bool {
        if incarnation > self.incarnation {
            self.lease.is_superseded.store(true, SeqCst);
            self.set_lease(0);
            let Self { has_notice, has_ticketed_calls, .. } = *self;
            *self = Self { incarnation, has_notice, has_ticketed_calls, ..Self::default() };
        }
        incarnation == self.incarnation
    }

    pub(super) fn enrol(&mut self, rank: Rank, attached: Attached) {
        Page::within(&attached.page).lease_end_ns.store(self.lease.end_ns.load(SeqCst), SeqCst);
        Page::within(&attached.page).has_notice.store(self.has_notice, SeqCst);
        self.ranks.insert(rank, attached);
        super::waiting::handle_new_rank();
        // Every block is loaded before any rank runs, so the ranks that came earlier learn of it in time.
        let lists_uses = self.lists_uses || self.blocks.len() > 1;
        self.ranks.values().for_each(|rank| Page::within(&rank.page).lists_uses.store(lists_uses, SeqCst));
    }

    pub(super) fn set_lease(&mut self, end_ns: u64) {
        self.lease.end_ns.store(end_ns, SeqCst);
        self.ranks.values().for_each(|rank| Page::within(&rank.page).lease_end_ns.store(end_ns, SeqCst));
        if end_ns == 0 {
            self.withheld_lease_ns = self.withheld_lease_ns.and(Some(0));
            self.end_ranks_leases();
        }
    }

    pub(super) fn end_ranks_leases(&mut self) {
        self.ranks.values().for_each(|rank| Page::within(&rank.page).lease_end_ns.store(0, SeqCst));
        self.has_ticketed_calls = self.has_unanswered_calls();
    }

    /// Each has returned, or its ticket says that it may not have.
    pub(super) fn forget_ticketed_calls(&mut self) {
        self.ranks.values().for_each(|rank| Page::within(&rank.page).ticketed_calls.store(0, SeqCst));
        self.has_ticketed_calls = false;
    }

    pub(super) fn has_unanswered_calls(&self) -> bool {
        self.has_ticketed_calls
            || self.ranks.values().any(|it| Page::within(&it.page).ticketed_calls.load(SeqCst) > 0)
    }

    /// What the ranks of `block` have listed.
    pub(super) fn uses(&self, block: Block) -> io::Result<Vec<Use>> {
        let ranks = self.ranks.values().filter(|rank| rank.block == block);
        let lists = ranks.map(|rank| Use::read_all(Page::within(&rank.page), rank.fd.as_fd()));
        Ok(lists.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect())
    }
}
