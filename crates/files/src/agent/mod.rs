//! The agent's side: looks after the files of the ranks on one node.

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
mod roster;
mod tenancy;
mod unfinished;

use crate::identity::{FileId, Medium};
use crate::journal::undo::{self, RewindError};
use crate::journal::{Journal, remove_numbered, unless_absent};
use crate::page::{Note, Orphans, Page, Settings, now_ns};
use crate::places::{Domain, Layout, Places, medium_at};
use crate::vantage::Vantage;
use aftermath::Aftermath;
use cutline_protocol::{Block, Epoch, Incarnation, Precedent, Rank, Results};
use inventory::Inventory;
use luggage::{Packer, Unpacker, read_preface};
use memento::Memento;
use origin::Origin;
use past::Past;
use receipts::Clerk;
pub use receipts::{ChunkHash, Sink};
use roster::{Attached, Roster};
use rustix::fd::{AsFd, OwnedFd};
use rustix::time::ClockId;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tenancy::{Tenant, clear_for, first_lodger, holds, knows, mark_known, strangers_to};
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

    /// Once every rank of the job has cut: makes durable what they wrote before, and emits what must travel.
    pub fn save(&self, block: Block, epoch: Epoch, sink: &mut dyn Sink) -> io::Result<()> {
        let (incarnation, mut inventory) = self.take_stock(block, epoch)?;
        self.check_apart(block, &inventory, epoch)?;
        self.check_accounted_for(incarnation, &inventory)?;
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
            past.sync(inventory.unsynced(*domain))?;
            if !vacant.is_empty() {
                inventory.forget(*domain, &vacant, epoch, self.layout.nearest(*domain).1.floor()?);
            }
        }
        inventory.sync_strays()?;
        inventory.receipts = packer.end()?;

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
        // A piece cannot always tell that there was a journal, and before the first commit there is none.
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
        for journal in self.travelling_journals() {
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
        let (incarnation, inventory) = self.take_stock(block, Epoch(u64::MAX))?;
        self.check_apart(block, &inventory, Epoch(u64::MAX))?;
        self.check_accounted_for(incarnation, &inventory)?;
        for (domain, journal) in self.layout.journals() {
            let unsynced = || inventory.unsynced(domain);
            Past::new(journal.life(incarnation), Epoch(u64::MAX), unsynced()).sync(unsynced())?;
        }
        inventory.sync_strays()?;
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

    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn alone(&self) -> MutexGuard<'_, ()> {
        self.marking.lock().unwrap_or_else(PoisonError::into_inner)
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

    fn aftermath(&self, block: Block, epoch: Epoch, is_in_sight: bool) -> io::Result<Aftermath> {
        match Aftermath::find(&self.layout, block, epoch, is_in_sight)? {
            Some(aftermath) => Ok(aftermath),
            None => self.excuse_local_loss(epoch).map(|()| Aftermath::default()),
        }
    }

    fn excuse_local_loss(&self, epoch: Epoch) -> io::Result<()> {
        self.layout.nearest(Domain::Local).1.excuse_loss(epoch).map_err(io::Error::other)
    }

    /// Fails if `block` and another that has been packed with it have used one path before `epoch`.
    fn check_apart(&self, block: Block, inventory: &Inventory, epoch: Epoch) -> io::Result<()> {
        let others: Vec<_> = self.roster().inventories.keys().copied().filter(|it| *it != block).collect();
        for other in others {
            let (incarnation, theirs) = self.take_stock(other, epoch)?;
            let Some(path) = inventory.collision(&theirs) else { continue };
            return self
                .object(incarnation, RewindError::Collision { blocks: [other, block], path: path.into() });
        }
        Ok(())
    }

    /// Fails if the block has built on a file that was written in a journal's [`blind_spot`].
    fn check_accounted_for(&self, incarnation: Incarnation, inventory: &Inventory) -> io::Result<()> {
        // A folder that can bear a memento would have told of lost work at the rewinding.
        let vouched_for = self.layout.own_working_folder().filter(|_| self.memento.is_on_folder());
        for (domain, journal) in self.layout.journals().filter(|(it, _)| it.travels()) {
            let Some(span) = blind_spot::of(&journal)? else { continue };
            let is_doubtful = |(it, path, written_ns): &&(Domain, PathBuf, u64)| {
                *it == domain
                    && span.contains(written_ns)
                    && !vouched_for.is_some_and(|it| path.starts_with(it))
            };
            if let Some((_, path, _)) = inventory.taken_up.iter().find(is_doubtful) {
                let waiver = journal.folder.join("as-is.0");
                return self.object(incarnation, RewindError::Unaccounted { path: path.clone(), waiver });
            }
        }
        Ok(())
    }

    fn object(&self, incarnation: Incarnation, error: RewindError) -> io::Result<()> {
        if let Some(mut roster) = Some(self.roster()).filter(|it| it.incarnation == incarnation) {
            roster.objection = Some(error.to_string());
        }
        Err(io::Error::other(error))
    }

    fn travelling_journals(&self) -> impl Iterator<Item = Journal> {
        self.layout.journals().filter(|(domain, _)| domain.travels()).map(|(_, journal)| journal)
    }

    /// What the block has touched before `epoch`.
    fn take_stock(&self, block: Block, epoch: Epoch) -> io::Result<(Incarnation, Inventory)> {
        let roster = self.roster();
        let (incarnation, mut inventory) =
            (roster.incarnation, roster.inventories.get(&block).cloned().unwrap_or_default());
        drop(roster);
        inventory.catch_up(&self.layout, incarnation, block, epoch)?;
        if inventory.vantage.is_none() {
            inventory.vantage = Some(Vantage::here(first_lodger(&self.layout, incarnation))?);
        }
        Ok((incarnation, inventory))
    }

    fn keep_stock(&self, incarnation: Incarnation, block: Block, inventory: Inventory) {
        let mut roster = self.roster();
        if roster.incarnation == incarnation {
            roster.inventories.insert(block, inventory);
        }
    }

    fn warn_of_strangers(&self, block: Block) -> io::Result<()> {
        let roster = self.roster();
        let company = roster.inventories.iter().filter_map(|(block, it)| Some((*block, it.vantage.clone()?)));
        let (incarnation, company) = (roster.incarnation, company.collect());
        let Some(inventory) = roster.inventories.get(&block).cloned() else { return Ok(()) };
        drop(roster);
        let strangers = strangers_to(&self.layout, incarnation, (block, &inventory), company)?;
        let mut roster = self.roster();
        if roster.incarnation == incarnation { roster.warn_of(strangers, block) } else { Ok(()) }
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
