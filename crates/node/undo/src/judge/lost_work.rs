//! What the seals of lost work prove, and which of its files have to be guarded while it is redone.

use super::rule::{Changes, Evidence};
use crate::disk::parent;
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::past::Past;
use crate::reads::observed::{is_observed, listings, observed, uses};
use crate::reads::{Kept, Read};
use crate::record::Entry;
use crate::rollback::ownership::Ownership;
use crate::seals::{self, Found, Seal};
use crate::tree::Tree;
use crate::watch::{Listed, ReadBack};
use cutline_protocol::Epoch;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// What a broken seal says of another program's write.
#[derive(Clone, Copy)]
pub(crate) struct Edit {
    pub is_log: bool,
    pub has_only_grown: bool,
    /// The job has had the file in hand since.
    pub is_written_over: bool,
}

/// The work that a rollback is about to undo.
pub(crate) struct LostWork<'a> {
    journal: &'a Journal,
    past: &'a Past,
    tree: &'a Tree,
    ownership: &'a Ownership,
    target: Epoch,
    /// See [`seals::lasting`].
    lifted_before: Epoch,
    observed: BTreeMap<FileId, Vec<Read>>,
    /// Each file that it has named or used, with each of its paths, and its seal if it has had the file in hand.
    files: BTreeMap<(FileId, PathBuf), Option<Seal>>,
}

impl<'a> LostWork<'a> {
    pub(crate) fn read(
        journal: &'a Journal,
        past: &'a Past,
        tree: &'a Tree,
        ownership: &'a Ownership,
    ) -> io::Result<Self> {
        // A rollback has overtaken the seals of earlier incarnations.
        let (incarnation, target) = (journal.last_restored()?, past.epochs[0].epoch);
        let (observed, is_remote) = (observed(past)?, journal.is_remote()?);
        let named = tree.occupants.iter().filter(|it| it.1.status.is_regular());
        let named = named.map(|(name, it)| (it.id, tree.path_of(name)));
        let used =
            observed.iter().flat_map(|(file, all)| all.iter().map(|it| (*file, it.real.to_path_buf())));
        let all = Vec::from_iter(
            BTreeSet::from_iter(named.chain(used)).into_iter().filter(|it| !journal.excludes(&it.1)),
        );
        let seals = crate::parallel::map(&all, |it| {
            if is_remote { Ok(None) } else { seals::read(journal, incarnation, it.0) }
        })?;
        let files =
            all.into_iter().zip(seals.into_iter().map(|seal| seal.filter(|it| it.epoch >= target))).collect();
        let lifted_before =
            if is_remote { target } else { seals::lasting::lifted_before(journal, incarnation)? };
        Ok(Self { journal, past, tree, ownership, target, lifted_before, observed, files })
    }

    fn reads(&self, file: FileId) -> &[Read] {
        self.observed.get(&file).map_or(&[], |it| it)
    }

    /// Whether it has read or mapped the log `file`.
    pub(crate) fn has_read_back(&self, file: FileId) -> bool {
        is_observed(self.reads(file), true)
    }

    /// Where the file was at the snapshot.
    fn home_of(&self, file: FileId) -> Option<PathBuf> {
        let home = self.past.original(file)?.home.as_ref().filter(|it| self.tree.has(it.directory));
        home.map(|it| self.tree.path_of(it))
    }

    /// A power cut may have taken the notes that would tell.
    fn is_output(&self, file: FileId, has_lost_power: bool) -> bool {
        (has_lost_power || self.ownership.was_changed(file)) && !self.ownership.is_unwritten(file)
    }

    fn is_log(&self, file: FileId, seal: Option<Seal>) -> bool {
        match self.ownership.was_changed(file) {
            true => self.ownership.is_log(file),
            false => seal.is_some_and(|it| it.is_written && !it.is_rewritten),
        }
    }

    /// What others have done to `file`, and whether its disk has lost power. The journal is on `device`.
    fn changes(
        &self,
        (file, path): (FileId, &Path),
        seal: Option<Seal>,
        (found, device): (&BTreeMap<FileId, Found>, u64),
    ) -> io::Result<(Changes, bool)> {
        let mut changes = found.get(&file).map_or(Changes::default(), |it| it.changes);
        let mut has_lost_power = self.ownership.has_lost_power();
        if let (Some(seal), Ok(inode)) = (seal, Inode::expect(path, file)) {
            has_lost_power = self.ownership.power_cut_ns_of(path, inode.status()?)?.is_some();
            if !has_lost_power || (inode.file_system.orders_metadata() && inode.glance.inode().0 == device) {
                changes |= seal.changes_of(&inode, has_lost_power)?;
            } else {
                changes |= seal.changes_after_power_cut(&inode, self.lifted_before)?;
            }
        }
        Ok((changes, has_lost_power))
    }

    /// The files that both the job and another program have written.
    pub(crate) fn written_by_both(&self) -> io::Result<BTreeMap<FileId, Edit>> {
        let (found, mut files) = (seals::found_broken(&self.past.epochs, self.target)?, BTreeMap::new());
        let device = Status::at(&self.journal.directory.join("."))?.inode().0;
        for ((file, path), seal) in self.files.iter().filter(|it| it.1.is_some_and(|it| it.is_written)) {
            let (changes, _) = self.changes((*file, path), *seal, (&found, device))?;
            if (changes.bytes || changes.end) && self.is_output(*file, true) {
                let (is_log, is_written_over) = (self.is_log(*file, *seal), found.contains_key(file));
                files.insert(*file, Edit { is_log, has_only_grown: !changes.bytes, is_written_over });
            }
        }
        Ok(files)
    }

    /// The files for which the run must stop. No rollback may have changed them yet.
    pub(crate) fn changed_by_others(&self) -> io::Result<BTreeSet<PathBuf>> {
        let (mut found, mut changed) =
            (seals::found_broken(&self.past.epochs, self.target)?, BTreeSet::new());
        if self.ownership.is_remote {
            for file in seals::mapped::on_server::written_by_others(self.journal, &self.past.epochs)? {
                found.entry(file).or_default().changes.bytes = true;
            }
        }
        let device = Status::at(&self.journal.directory.join("."))?.inode().0;
        let due = Vec::from_iter(
            self.files.iter().filter(|(it, seal)| seal.is_some() || found.contains_key(&it.0)),
        );
        let all = crate::parallel::map(&due, |((file, path), seal)| {
            self.changes((*file, path), **seal, (&found, device))
        })?;
        for (((file, path), seal), (mut changes, has_lost_power)) in due.into_iter().zip(all) {
            // An input to which the job has given a mode. The rollback leaves its bytes, and earlier reads are replayed.
            let is_replayed = |it: &Read| !(it.is_own && it.is_file()) && it.kept != Kept::ReadBack;
            let is_relabelled = seal.is_some_and(|it| !it.is_written && it.changed_before > self.target);
            changes.bytes &= !(has_lost_power && is_relabelled && self.reads(*file).iter().all(is_replayed));
            let is_log = self.is_log(*file, *seal);
            let evidence = Evidence {
                changes,
                is_output: self.is_output(*file, has_lost_power),
                is_log,
                is_used: is_observed(self.reads(*file), is_log),
                is_listed: false,
                is_written_over: seal.map_or(self.ownership.is_remote, |it| it.changed_before > self.target),
                is_undone: true,
                lacks_notes: has_lost_power,
            };
            if evidence.stops_the_run() {
                // The user may know it by the name that it had at the snapshot.
                changed.extend(self.home_of(*file).into_iter().chain([path.clone()]));
            }
        }
        Ok(changed)
    }

    /// The paths at which it has used or listed a file that it has changed or renamed. After a power cut it may have used any.
    pub(crate) fn to_guard(&self) -> io::Result<ReadBack> {
        let (uses, listings, mut list) = (uses(self.past)?, listings(self.past)?, ReadBack::new());
        let may_lack_uses = self.ownership.has_lost_power();
        let file_in = |(_, entry)| if let Entry::File(file) = entry { Some(file) } else { None };
        let renamed = BTreeSet::from_iter(self.past.all_names().filter_map(file_in));
        for ((file, path), seal) in &self.files {
            // A power cut may have taken the seal of a file that was mapped at the cut, together with the change.
            let was_mapped = may_lack_uses && self.reads(*file).iter().any(|it| it.kept == Kept::ReadBack);
            let is_handled =
                seal.is_some() || was_mapped || renamed.contains(file) || self.is_output(*file, false);
            let all = [uses.get(file), listings.get(parent(path))];
            if is_handled && (may_lack_uses || all.iter().any(Option::is_some)) {
                let is_log = self.is_log(*file, *seal);
                let mut listed = Listed {
                    // On a file server the replay cannot tell a file that the job has renamed from one that it has written.
                    is_output: was_mapped
                        || self.is_output(*file, may_lack_uses)
                        || (self.ownership.is_remote && renamed.contains(file)),
                    is_log,
                    is_used: is_observed(self.reads(*file), is_log),
                    may_lack_uses,
                    ..Listed::default()
                };
                all.into_iter().flatten().for_each(|it| listed.add_uses(it.clone()));
                // On a file server nothing but a look shows a change that comes before the job has renamed it again.
                let home = self
                    .home_of(*file)
                    .filter(|it| self.ownership.is_remote && it != path && !self.journal.excludes(it));
                home.inspect(|it| Listed::add(&mut list, it.into(), listed.clone()));
                Listed::add(&mut list, path.into(), listed);
            }
        }
        Ok(list)
    }
}
