//! Holds each file, as a rollback would bring it back, against the job's receipts.
//!
//! The undo records cover only what the job has changed. If somebody else has emptied or rewritten a file meanwhile,
//! they would turn it into a mixture that nobody has written.

use super::contents::Saved;
use super::files::Plan;
use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::RollbackError;
use crate::disk::{self, read_or_zeros};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::judge::lost_work::LostWork;
use crate::receipts::{Account, Bytes, Rule, log, made_again};
use crate::unproved::Keeping;
use crate::watch::Checked;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;

/// Makes the verdict on each file that disagrees [`Verdict::Foreign`], and fails if it could not be rebuilt rightly.
/// Returns the files whose saved bytes are an edit's, so that they have to be rebuilt from their copies alone.
pub(super) fn check(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    plans: &[Plan],
    verdicts: &mut BTreeMap<FileId, Verdict>,
) -> Result<BTreeSet<FileId>, RollbackError> {
    let (failed, mut from_copy) = (RollbackError::at::<io::Error>(&journal.directory), BTreeSet::new());
    if matches!(journal.keeping, Keeping::Nowhere) {
        return Ok(from_copy);
    }
    verdicts.extend(
        made_again::found_edited(journal).map_err(&failed)?.into_iter().map(|it| (it, Verdict::Foreign)),
    );
    for plan in plans.iter().filter(|it| journal.excludes(&it.path(names))) {
        verdicts.retain(|id, verdict| (*id, &*verdict) != (plan.id, &Verdict::Foreign));
    }
    let is_due = |it: &&Plan| {
        !it.wanted.is_empty()
            && !journal.excludes(&it.path(names))
            && it.original().attributes.kind().is_file()
            && !ownership.is_created(it.id)
    };
    let (plans, cut) = (plans.iter().filter(is_due), names.past.epochs[0].epoch);
    let checked = names.watch.all_checked().map_err(&failed)?;
    let committed =
        made_again::accounts_at(journal, cut, plans.clone().map(|it| it.id), &checked).map_err(&failed)?;
    let checked = BTreeMap::from_iter(checked.iter().map(|it| (it.file, it)));
    let mut lost = BTreeMap::from_iter(plans.clone().map(|it| (it.id, Account::default())));
    log::read_into(&mut lost, &names.past.epochs, &names.past.successors).map_err(&failed)?;

    // Near a power cut every file passes for the job's own, and so does any open one. Only its seal tells when to look closer (B2548).
    let lost_work = || LostWork::read(journal, &names.past, &names.tree, ownership)?.written_by_both();
    let is_needed = ownership.has_lost_power() || !(journal.stops_if_taken || names.is_rehearsal);
    let mut doubted = is_needed.then(lost_work).transpose().map_err(&failed)?.unwrap_or_default();
    doubted.retain(|_, it| ownership.has_lost_power() || !it.is_log);

    let spoilt = crate::parallel::map(&Vec::from_iter(plans), |&plan| {
        let path = plan.path(names);
        let failed = RollbackError::at::<io::Error>(&path);
        let subject = Subject {
            names,
            plan,
            account: &committed[&plan.id],
            checked: checked.get(&plan.id).copied(),
            is_doubted: doubted.contains_key(&plan.id),
            is_doubted_log: doubted.get(&plan.id).is_some_and(|it| it.is_log),
        };
        if verdicts.get(&plan.id) != Some(&Verdict::Foreign)
            && !subject.is_spoilt(&lost[&plan.id], ownership).map_err(&failed)?
        {
            return Ok(None);
        }
        // The job may have closed the file, and so copied it, or have saved some of its bytes, after the edit.
        let copy = plan.open_copy(names).map_err(&failed)?;
        let copy = copy.as_ref().map(|(file, len_bytes)| (file, *len_bytes));
        let needs_copy = subject.disagrees(copy, true).map_err(&failed)?;
        if needs_copy {
            let is_provable = subject.checked.is_some() && subject.account.is_exact();
            if !is_provable || subject.disagrees(copy, false).map_err(&failed)? {
                return Err(RollbackError::Edited(path.clone()));
            }
        }
        Ok(Some((plan.id, needs_copy)))
    });
    for (file, needs_copy) in spoilt?.into_iter().flatten() {
        verdicts.insert(file, Verdict::Foreign);
        from_copy.extend(needs_copy.then_some(file));
    }
    Ok(from_copy)
}

struct Subject<'a> {
    names: &'a Names<'a>,
    plan: &'a Plan,
    /// The committed receipts.
    account: &'a Account,
    checked: Option<&'a Checked>,
    /// Another program has written to it, and the notes cannot tell.
    is_doubted: bool,
    /// Likewise, and the job only appends to it, so all its committed lines must be there.
    is_doubted_log: bool,
}

impl Subject<'_> {
    /// Whether a repair of the inode would not give the file of the snapshot.
    fn is_spoilt(&self, lost: &Account, ownership: &Ownership) -> io::Result<bool> {
        let (id, source) = (self.plan.id, self.plan.source_path(self.names));
        let source = source.filter(|_| self.is_doubted || !(self.account.is_empty() && lost.is_empty()));
        let Some(inode) = source.as_deref().map(Inode::open).transpose()?.flatten().filter(|it| it.id == id)
        else {
            return Ok(false);
        };
        // The job saves bytes before it writes over them, unless somebody has cut them off. Its own would then stay.
        let mut unsaved = crate::bytes::ranges(0..self.plan.original().attributes.size_bytes);
        self.names
            .past
            .extents
            .get(&id)
            .into_iter()
            .flatten()
            .for_each(|(_, it)| unsaved.remove(it.range.clone()));
        let counts_appends =
            !(ownership.is_log(id) || ownership.has_lost_power() || inode.file_system.is_remote());
        if lost.written(counts_appends).any(|it| unsaved.overlaps(it)) {
            return Ok(true);
        }
        match disk::open_unseen(&inode.magic_link()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
            Err(error) => Err(error),
            Ok(file) => Ok(self.disagrees(Some((&file, u64::MAX)), true)?
                || (self.is_doubted && self.is_unlike_its_copy(&file)?)),
        }
    }

    /// Whether a repair of `file` would give other bytes than a rebuilding from the journal's copy.
    fn is_unlike_its_copy(&self, file: &File) -> io::Result<bool> {
        const STEP_BYTES: u64 = 1 << 20;
        let size_bytes = self.plan.original().attributes.size_bytes;
        let Some((copy, _)) = self.plan.open_copy(self.names)?.filter(|it| it.1 >= size_bytes) else {
            return Ok(false);
        };
        let mut saved = [(); 2].map(|()| Saved::of(&self.names.past, self.plan.id));
        for offset in (0..size_bytes).step_by(STEP_BYTES as usize) {
            let read = |base: &File, saved: &mut Saved| {
                let mut bytes = vec![0; STEP_BYTES.min(size_bytes - offset) as usize];
                read_or_zeros(base, &mut bytes, offset)?;
                saved.lay_over(offset, &mut bytes).map(|()| bytes)
            };
            if read(file, &mut saved[0])? != read(&copy, &mut saved[1])? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For what would be made of so many bytes of `base`, with or without the saved bytes.
    fn disagrees(&self, base: Option<(&File, u64)>, uses_saved: bool) -> io::Result<bool> {
        let mut saved = Saved::of(&self.names.past, self.plan.id);
        let mut bytes = Bytes::new(self.plan.original().attributes.size_bytes, |offset, buffer| {
            if let Some((file, len_bytes)) = base {
                let len = len_bytes.saturating_sub(offset).min(buffer.len() as u64) as usize;
                read_or_zeros(file, &mut buffer[..len], offset)?;
            }
            if uses_saved { saved.lay_over(offset, buffer) } else { Ok(()) }
        });
        if self.is_doubted_log && self.account.is_contradicted(Rule::AllWrites, &mut bytes)? {
            return Ok(true);
        }
        match self.checked {
            Some(it) => it.is_edited(self.account, base.map(|(file, _)| file), &mut bytes),
            None => self.account.is_contradicted(Rule::Open, &mut bytes),
        }
    }
}
