//! A custodian's part in a restore: first every journal is rewound, and then each block is begun or loaded.

use super::aftermath::Aftermath;
use super::inventory::Inventory;
use super::luggage::{Unpacker, read_preface};
use super::tenancy::{clear_for, holds, knows};
use super::{Custodian, blind_spot};
use crate::RewindError;
use crate::journal::undo;
use crate::journal::{Journal, remove_numbered};
use crate::page::now_ns;
use crate::places::Domain;
use cutline_protocol::{Block, Epoch, Incarnation, Precedent};
use rustix::time::ClockId;
use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

impl Custodian {
    /// For one node to do, while no rank runs anywhere. `incarnation` is the one that is about to start.
    pub fn rewind_shared(&self, epoch: Epoch, incarnation: Incarnation) -> Result<(), RewindError> {
        let Some(journal) = self.layout.journal(Domain::Shared) else { return Ok(()) };
        let floor = journal.floor().map_err(RewindError::at(&journal.folder))?;
        if floor > epoch {
            return Err(RewindError::TooFar { wanted: epoch, floor });
        }
        undo::rewind(&journal, epoch, incarnation, &|| self.await_lease(incarnation))
    }

    /// For every node to do, while no rank runs anywhere.
    pub fn rewind_local(
        &self,
        epoch: Epoch,
        incarnation: Incarnation,
        precedent: Precedent,
    ) -> Result<(), RewindError> {
        self.roster().advance_to(incarnation);
        self.check_no_journal_is_lost(epoch, incarnation, precedent)?;
        for (_, journal) in self.layout.journals().filter(|(domain, _)| domain.travels()) {
            // A disk that had no part in the snapshot holds a future that was given up. All of it goes.
            let target = if holds(&journal, epoch, None) { epoch } else { Epoch(0) };
            undo::rewind(&journal, target, incarnation, &|| self.await_lease(incarnation))?;
            let forget_later = remove_numbered(&journal.folder, &["holds"], |number| number > target.0);
            forget_later.map_err(RewindError::at(&journal.folder))?;
            if incarnation > Incarnation(1) && !knows(&journal, None) {
                blind_spot::mark(&journal, precedent.founded_unix_ms)
                    .map_err(RewindError::at(&journal.folder))?;
            }
        }
        let cleared = self.tenant.clear_stale(&self.layout, epoch, &|| self.permit(incarnation));
        self.await_lease(incarnation)?;
        cleared.map_err(RewindError::at(&self.layout.nearest(Domain::Working).1.folder))
    }

    /// After the rewinds, for a block that starts from the beginning. An error may hold a [`RewindError`].
    pub fn begin(&self, block: Block) -> io::Result<()> {
        let incarnation = self.roster().incarnation;
        let aftermath = self.aftermath(block, Epoch(0), false)?;
        aftermath.remove_new(&Inventory::default(), &|| self.permit(incarnation))?;
        if aftermath.is_undone(|_| false) { Ok(()) } else { self.excuse_local_loss(Epoch(0)) }
    }

    /// After the rewinds: puts on this machine whatever of the block's files it does not have already.
    /// An error may hold a [`RewindError`].
    pub fn load(&self, block: Block, epoch: Epoch, mut source: impl Read) -> io::Result<()> {
        let _alone = self.alone();
        let (origin, mut inventory) = read_preface(&self.layout, &mut source)?;
        origin.check(&self.layout, block, epoch).map_err(io::Error::other)?;
        let aftermath = self.aftermath(block, epoch, origin.is_in_sight(&self.layout, Domain::Local))?;
        let incarnation = self.roster().incarnation;
        let permit = || self.permit(incarnation);
        let lacks = |journal: &Journal| !holds(journal, epoch, Some(block));
        let lacking: Vec<_> =
            self.layout.journals().filter(|(it, journal)| it.travels() && lacks(journal)).collect();
        let mut cleared = BTreeSet::new();
        for (domain, journal) in &lacking {
            self.tenant.unmark_all(journal)?;
            cleared.extend(clear_for(&self.layout, *domain, block, &inventory, &permit)?);
            let excuse = |path: &Path| journal.excuse_parting(epoch, path).map_err(io::Error::other);
            inventory.parted(*domain).map_or(Ok(()), excuse)?;
            let arrived: Vec<_> = inventory.travelling(*domain).map(PathBuf::from).collect();
            inventory.kin.rename_here(&arrived, excuse, &permit)?;
        }
        aftermath.remove_new(&inventory, &permit)?;
        // First, so that the files are known for this block's even if this restore gets no further.
        self.tenant.mark_hosted(&self.layout, incarnation, block, &inventory)?;

        let domains: Vec<Domain> = lacking.iter().map(|(domain, _)| *domain).collect();
        let unpacker = Unpacker { layout: &self.layout, incarnation, lacking: &domains, permit: &permit };
        unpacker.unpack(&inventory, source)?;
        inventory.find_linked_inputs();
        inventory.has_moved = origin.has_moved || inventory.has_files_in(&domains);
        if !aftermath.is_undone(|path| inventory.carries(path) || cleared.contains(path)) {
            self.excuse_local_loss(epoch)?;
        }
        self.check_apart(block, &inventory, Epoch(0))?;
        lacking.iter().try_for_each(|(_, journal)| self.tenant.mark_held(journal, block, epoch))?;
        self.keep_stock(incarnation, block, inventory);
        let blocks: Vec<_> = self.roster().inventories.keys().copied().collect();
        blocks.into_iter().try_for_each(|block| self.warn_of_strangers(block))
    }

    /// A piece cannot always tell that there was a journal, and before the first commit there is no piece.
    fn check_no_journal_is_lost(
        &self,
        epoch: Epoch,
        incarnation: Incarnation,
        precedent: Precedent,
    ) -> Result<(), RewindError> {
        for (domain, journal) in self.layout.journals().filter(|(it, _)| *it != Domain::Local) {
            let is_missed = || match domain {
                Domain::Shared => self.memento.exists() || (precedent.has_run && epoch == Epoch(0)),
                _ => self.memento.exists() && !self.memento.folder_is_fresh(),
            };
            if !knows(&journal, None) && (self.has_hosted.load(SeqCst) || is_missed()) {
                // So that the folder is the job's user's, whoever comes to put the waiver in it.
                let _ = journal.life(incarnation).begin();
                journal.excuse_loss(epoch)?;
            }
        }
        Ok(())
    }

    fn aftermath(&self, block: Block, epoch: Epoch, is_in_sight: bool) -> io::Result<Aftermath> {
        match Aftermath::find(&self.layout, block, epoch, is_in_sight)? {
            Some(aftermath) => Ok(aftermath),
            None => self.excuse_local_loss(epoch).map(|()| Aftermath::default()),
        }
    }

    fn excuse_local_loss(&self, epoch: Epoch) -> io::Result<()> {
        self.layout.nearest(Domain::Local).1.excuse_loss(epoch).map_err(io::Error::other)
    }

    fn await_lease(&self, incarnation: Incarnation) -> Result<(), RewindError> {
        loop {
            let mut roster = self.roster();
            if !roster.advance_to(incarnation) {
                return Err(RewindError::Superseded);
            }
            if roster.lease_end_ns > now_ns(ClockId::Boottime) {
                return Ok(());
            }
            drop(roster);
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn permit(&self, incarnation: Incarnation) -> io::Result<()> {
        self.await_lease(incarnation).map_err(io::Error::other)
    }
}
