//! The agent's side: looks after the files of the ranks on one node.
//!
//! `saving` and `restoring` are the two things that it does. `inventory` knows which paths a block has touched, `past` reads
//! them as they were at the cut, `luggage` packs them, and `placing` puts them on another disk. `tenancy` notes whose files a
//! disk has. `origin`, `memento`, `blind_spot` and `aftermath` are for when a journal has been lost.

mod aftermath;
mod blind_spot;
mod inventory;
mod kin;
mod luggage;
mod memento;
mod origin;
mod past;
mod placing;
mod receipts;
mod restoring;
mod roster;
mod saving;
mod stay;
mod stock;
mod strangers;
mod tenancy;
mod unfinished;

use crate::page::{Note, Page, Settings, now_ns};
use crate::places::{Domain, Layout, Places};
use cutline_protocol::{Block, Epoch, Incarnation, Rank};
use memento::Memento;
pub use receipts::{ChunkHash, Sink};
use roster::{Attached, Roster};
use rustix::fd::{AsFd, OwnedFd};
use rustix::time::ClockId;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tenancy::{Tenant, knows, mark_known};
use unfinished::Autograph;
pub use unfinished::Unfinished;

/// Supersedes every incarnation, when the journal is removed.
const AFTER_THE_END: Incarnation = Incarnation(u64::MAX);

/// Every method but [`extend_lease`](Self::extend_lease) and [`warnings`](Self::warnings) may wait for a disk.
pub struct Custodian {
    layout: Layout,
    tenant: Tenant,
    autograph: Autograph,
    roster: Arc<Mutex<Roster>>,
    memento: Memento,
    has_hosted: AtomicBool,
    /// Held to bring in a block's files or to mark them as held, since another's may have the same names.
    marking: Mutex<()>,
}

impl Custodian {
    pub fn new(places: Places) -> Self {
        let (signature, autograph) = (places.signature(), Autograph::of(&places));
        let (layout, roster) = (Layout::find(&places), Arc::default());
        let (watched, journals) = (Arc::downgrade(&roster), layout.journals().map(|(_, it)| it).collect());
        std::thread::spawn(|| roster::keep_pulse(watched, journals));
        let (tenant, memento) = (Tenant { signature }, Memento::of(&places));
        Self {
            layout,
            tenant,
            autograph,
            roster,
            memento,
            has_hosted: false.into(),
            marking: Mutex::default(),
        }
    }

    /// Returns what the rank must find at `JOURNAL_FD`. [`rewind_local`](Self::rewind_local) comes first.
    pub fn attach(
        &self,
        rank: Rank,
        block: Block,
        incarnation: Incarnation,
        epoch: Epoch,
    ) -> io::Result<OwnedFd> {
        let working = self.layout.journal(Domain::Working);
        let is_first = !self.memento.is_with_node() || working.as_ref().is_some_and(|it| !knows(it, None));
        for (_, journal) in self.layout.journals() {
            journal.life(incarnation).begin().and_then(|()| mark_known(&journal, block))?;
            self.autograph.sign(&journal)?;
        }
        if is_first {
            let _ = self.memento.write(working.is_some());
        }
        self.has_hosted.store(true, SeqCst);
        let inventory = self.roster().inventories.get(&block).cloned().unwrap_or_default();
        self.tenant.mark_hosted(&self.layout, incarnation, block, &inventory)?;
        let fd = Page::create()?;
        Note::Settings
            .write(fd.as_fd(), &Settings { layout: self.layout.clone(), rank, block, incarnation })?;
        let page = Page::map(&fd)?;
        Page::within(&page).epoch.store(epoch.0, SeqCst);

        let mut roster = self.roster();
        if roster.advance_to(incarnation) {
            roster.enrol(rank, Attached { block, first_epoch: epoch, fd: fd.try_clone()?, page })?;
        }
        Ok(fd)
    }

    /// Lets this node change the job's files for `remaining` longer.
    pub fn extend_lease(&self, incarnation: Incarnation, remaining: Duration) {
        let end_ns =
            now_ns(ClockId::Boottime).saturating_add(remaining.as_nanos().try_into().unwrap_or(u64::MAX));
        let mut roster = self.roster();
        if roster.advance_to(incarnation) {
            roster.set_lease(end_ns);
        }
    }

    /// The job has ended with 0, so nothing will be rolled back: the ranks' children need no lease and no journal.
    pub fn release_children(&self) {
        for attached in std::mem::take(&mut self.roster().ranks).values() {
            let page = Page::within(&attached.page);
            page.has_job_ended.store(1, SeqCst);
            page.lease_end_ns.store(u64::MAX, SeqCst);
        }
    }

    /// What ranks are waiting for that a person could put right, such as a full disk.
    pub fn warnings(&self) -> Vec<String> {
        let warning = |(rank, attached): (&Rank, &Attached)| {
            let text: Option<String> = Note::Warning.read(attached.fd.as_fd()).ok()?;
            Some(format!("rank {rank} {}", text?))
        };
        self.roster().ranks.iter().filter_map(warning).collect()
    }

    /// The incarnation whose ranks can no longer be saved, because this machine's journal was deleted.
    pub fn lost_journal(&self) -> Option<Incarnation> {
        let incarnation = Some(self.roster()).filter(|roster| !roster.ranks.is_empty())?.incarnation;
        let head = self.layout.journal(Domain::Local)?.life(incarnation).head_path();
        matches!(head.try_exists(), Ok(false)).then_some(incarnation)
    }

    /// Why an incarnation must not go on, until a person has looked.
    pub fn objection(&self) -> Option<(Incarnation, String)> {
        let roster = self.roster();
        Some((roster.incarnation, roster.objection.clone()?))
    }

    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn alone(&self) -> MutexGuard<'_, ()> {
        self.marking.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
