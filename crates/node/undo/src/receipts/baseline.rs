//! A baseline: checksums of all that some files held at a snapshot. It takes the place of their earlier receipts.

use super::checksum::{Checksum, shares};
use super::log::{self, Log};
use super::{Account, Bytes, Change, How, Receipt};
use crate::disk::{self, open_or_create};
use crate::identity::FileId;
use crate::journal::{Journal, remove_tree};
use crate::watch::{Checked, Lease};
use cutline_private::Anchor;
use cutline_protocol::{Epoch, Incarnation};
use rangemap::RangeSet;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;

const PREFIX: &str = "baseline.";

/// Hands `log` receipts for these `parts` of `bytes`.
pub(crate) fn describe(
    parts: RangeSet<u64>,
    mut bytes: Bytes,
    how: How,
    mut log: impl FnMut(Change) -> io::Result<()>,
) -> io::Result<()> {
    const STEP_BYTES: u64 = 4 << 20;
    for data in parts {
        for start in data.clone().step_by(STEP_BYTES as usize) {
            let range = start..data.end.min(start + STEP_BYTES);
            let sum =
                |it: std::ops::Range<u64>| Ok((bytes.cell(it.start)?.sum(&it), Some(Checksum::OF_ZEROS)));
            let cells = shares(&range).map(sum).collect::<io::Result<_>>()?;
            log(Change::Write { range, cells, how })?;
        }
    }
    Ok(())
}

/// A baseline that does not count until it is published.
pub(super) struct Draft {
    path: PathBuf,
    log: Log,
    is_by_rollback: bool,
    files: BTreeSet<FileId>,
}

impl Draft {
    pub(super) fn begin(
        journal: &Journal,
        incarnation: Incarnation,
        is_by_rollback: bool,
    ) -> io::Result<Self> {
        let path =
            journal.incarnation_directory(incarnation).join(format!("draft.{:x}", crate::records::random()?));
        let log = Log::new(Box::new(open_or_create(&path)?), &journal.rollback_records(incarnation));
        Ok(Self { path, log, is_by_rollback, files: BTreeSet::new() })
    }

    /// The `unknown` bytes stay so, since a write that has straddled the cut is in the file and not in the snapshot.
    pub(super) fn add(
        &mut self,
        (file, from): (FileId, &File),
        bytes: Bytes,
        unknown: &RangeSet<u64>,
    ) -> io::Result<()> {
        if !self.files.insert(file) {
            return Ok(());
        }
        let mut append = |change| self.log.append(&Receipt { file, change }, false);
        // While the job runs, it may have made holes since the cut.
        let parts = if self.is_by_rollback {
            disk::data_ranges(from, bytes.size_bytes)?
        } else {
            crate::bytes::ranges(0..bytes.size_bytes)
        };
        describe(parts, bytes, How { is_baseline: true, ..How::default() }, &mut append)?;
        unknown.iter().try_for_each(|it| append(Change::Unknown(it.clone())))?;
        append(Change::Baseline { is_by_rollback: self.is_by_rollback })
    }

    pub(super) fn publish(self, snapshot: Epoch, lease: Lease) -> io::Result<()> {
        self.log.sync().and_then(|()| lease())?;
        let draft = Anchor::private(&self.path)?;
        std::fs::rename(&*draft, draft.with_file_name(format!("{PREFIX}{snapshot}")))?;
        disk::sync(disk::parent(&self.path))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // What is left goes with the incarnation.
        let _ = remove_tree(&self.path);
    }
}

pub(super) fn exists(journal: &Journal, incarnation: Incarnation, snapshot: Epoch) -> io::Result<bool> {
    Ok(log::numbered(journal, incarnation, PREFIX)?.iter().any(|(it, _)| *it == snapshot))
}

/// Begins each of `accounts` with its newest baseline among these `snapshots`.
pub(super) fn read_into(
    accounts: &mut BTreeMap<FileId, Account>,
    (journal, incarnation): (&Journal, Incarnation),
    snapshots: RangeInclusive<Epoch>,
    checked: &[Checked],
) -> io::Result<()> {
    let checked = BTreeMap::from_iter(checked.iter().map(|it| (it.file, it)));
    let all = log::numbered(journal, incarnation, PREFIX)?;
    for (snapshot, path) in all.into_iter().filter(|(it, _)| snapshots.contains(it)) {
        let mut changes = Vec::new();
        log::read_log(&journal.rollback_records(incarnation), &path, |Receipt { file, change }| {
            changes.push(change);
            let Some(&Change::Baseline { is_by_rollback }) = changes.last() else { return };
            // After the rollback, the agent may have filled the file from the snapshot. That ends the count of writers.
            let is_valid = checked.get(&file).is_some_and(|it| !is_by_rollback || it.writers.is_some());
            if let Some(account) = accounts.get_mut(&file).filter(|it| is_valid && it.is_empty()) {
                account.first_epoch = snapshot;
                changes.drain(..).for_each(|it| account.add(0, it));
            }
            changes.clear();
        })?;
    }
    Ok(())
}

/// Removes those that are older than the one from which a check after the commit of `floor` begins.
pub(super) fn trim(journal: &Journal, incarnation: Incarnation, floor: Epoch) -> io::Result<()> {
    let all = log::numbered(journal, incarnation, PREFIX)?;
    all.iter().filter(|(it, _)| *it <= floor).skip(1).try_for_each(|(_, path)| remove_tree(path))
}
