//! A custodian's part in a snapshot, and in the end of the job.

use super::inventory::Inventory;
use super::luggage::Packer;
use super::memento::Memento;
use super::origin::Origin;
use super::past::Past;
use super::receipts::Clerk;
use super::tenancy::holds;
use super::{AFTER_THE_END, Custodian, Sink};
use crate::RewindError;
use crate::identity::{FileId, Medium};
use crate::journal::{Journal, unless_absent};
use crate::page::{Note, Orphans};
use crate::places::{Domain, Layout, Places, medium_at};
use cutline_protocol::{Block, Epoch, Incarnation, Results};
use rustix::fd::AsFd;
use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::PathBuf;

impl Custodian {
    /// Once every rank of the job has cut: makes durable what they wrote before, and emits what must travel.
    pub fn save(&self, block: Block, epoch: Epoch, sink: &mut dyn Sink) -> io::Result<()> {
        let (incarnation, mut inventory) = self.take_sound_stock(block, epoch)?;
        let clerk = Clerk::new(sink, std::mem::take(&mut inventory.receipts));
        let mut packer = Packer::begin(clerk, &Origin::here(&self.layout, &inventory), &inventory)?;
        let mut pasts = BTreeMap::new();
        for (domain, journal) in self.layout.journals() {
            pasts.insert(domain, Past::new(journal.life(incarnation), epoch, inventory.of_interest(domain)));
        }
        for (domain, file, path) in self.orphans(block, epoch)? {
            let past = pasts.get_mut(&domain).ok_or(io::ErrorKind::NotFound)?;
            packer.orphan(past, domain, file, &path)?;
        }
        for (domain, past) in &mut pasts {
            let vacant = packer.paths(past, *domain, inventory.in_packing_order(*domain))?;
            past.sync(&inventory, *domain)?;
            if !vacant.is_empty() {
                inventory.forget(*domain, &vacant, epoch, self.layout.nearest(*domain).1.floor()?);
            }
        }
        inventory.receipts = packer.end()?;
        self.note_saved(incarnation, block, epoch, inventory)
    }

    fn note_saved(
        &self,
        incarnation: Incarnation,
        block: Block,
        epoch: Epoch,
        inventory: Inventory,
    ) -> io::Result<()> {
        let _alone = self.alone();
        if self.roster().incarnation != incarnation || incarnation == AFTER_THE_END {
            return Err(io::Error::other(RewindError::Superseded));
        }
        // The saving of an aborted snapshot may have waited for a disk until after the next one's.
        if self.roster().inventories.get(&block).is_some_and(|kept| kept.is_newer_than(&inventory)) {
            return Ok(());
        }
        self.tenant.mark_hosted(&self.layout, incarnation, block, &inventory)?;
        self.layout.journals().try_for_each(|(_, journal)| self.tenant.mark_held(&journal, block, epoch))?;
        self.keep_stock(incarnation, block, inventory.synced());
        self.warn_of_strangers(block)
    }

    /// No restore will go further back than `epoch`.
    pub fn committed(&self, epoch: Epoch) -> io::Result<()> {
        let roster = self.roster();
        let (incarnation, has_run) =
            (roster.incarnation, roster.ranks.values().any(|it| it.first_epoch < epoch));
        drop(roster);
        // A disk that was left out keeps its records, to undo the future that it holds if it is used again.
        let is_current = |(domain, journal): &(Domain, Journal)| {
            if domain.travels() { holds(journal, epoch, None) } else { journal.folder.exists() }
        };
        for (domain, journal) in self.layout.journals().filter(is_current) {
            journal.forget_before(epoch)?;
            if let Some(trace) =
                self.layout.trace().filter(|it| domain == Domain::Local && it.folder.exists())
            {
                trace.forget_before(epoch)?;
                trace.remove_spent_lives(incarnation)?;
            }
            self.autograph.sign(&journal)?;
            // Ranks have reopened their orphans by now. A file server would take them away with the name.
            let life = journal.life(incarnation);
            if has_run && medium_at(&life.folder).is_ok_and(|it| it == Medium::Attached) {
                let entries = fs::read_dir(&life.folder)?.flatten();
                let orphans = entries.filter(|it| it.file_name().to_string_lossy().starts_with("orphan."));
                orphans.for_each(|entry| drop(fs::remove_file(entry.path())));
            }
        }
        Ok(())
    }

    /// Makes durable all that the block has written.
    pub fn finish(&self, block: Block) -> io::Result<Results> {
        let (incarnation, inventory) = self.take_sound_stock(block, Epoch(u64::MAX))?;
        for (domain, journal) in self.layout.journals() {
            let mut present =
                Past::new(journal.life(incarnation), Epoch(u64::MAX), inventory.unsynced(domain));
            present.sync(&inventory, domain)?;
        }
        Ok(match (inventory.has_files_in(&Domain::ALL), inventory.has_moved) {
            (false, _) => Results::Shared,
            (true, false) => Results::Own,
            (true, true) => Results::Moved,
        })
    }

    /// When the job is over for good. `hosted` are the blocks that ended on this node.
    pub fn remove_journal(&self, hosted: &[Block]) -> io::Result<()> {
        // A snapshot that is still being saved would make the journal anew.
        let _alone = self.alone();
        self.roster().advance_to(AFTER_THE_END);
        let cleared = self.tenant.clear_out(&self.layout, hosted);
        self.memento.remove();
        for journal in self.layout.journals().map(|(_, it)| it).chain(self.layout.trace()) {
            let doomed = journal.folder.with_extension(&self.tenant.signature);
            if unless_absent(fs::rename(&journal.folder, &doomed))?.is_some() {
                fs::remove_dir_all(doomed)?;
            }
        }
        cleared
    }

    /// Removes what a job that is being given up has left among its files.
    pub fn discard(places: &Places) {
        Memento::of(places).remove();
        Layout::find(places).journals().for_each(|(_, journal)| drop(fs::remove_dir_all(journal.folder)));
    }

    /// Each with a path through which it can be read.
    fn orphans(&self, block: Block, epoch: Epoch) -> io::Result<Vec<(Domain, FileId, PathBuf)>> {
        let mut found = BTreeMap::new();
        for (rank, attached) in self.roster().ranks.iter().filter(|(_, attached)| attached.block == block) {
            let note =
                Note::Orphans.read::<Orphans>(attached.fd.as_fd()).ok().filter(|note| note.epoch == epoch);
            let note = note
                .ok_or_else(|| io::Error::other(format!("rank {rank} has not cut for snapshot {epoch}")))?;
            for (domain, file, fd) in note.files {
                found.insert(file, (domain, file, format!("/proc/{}/fd/{fd}", note.process).into()));
            }
        }
        Ok(found.into_values().collect())
    }
}
