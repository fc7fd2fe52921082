//! Stops a rollback if another program has appended to a file that the lost work has both written and read.
//!
//! Redone work would find that program's record too early if the rollback kept it, and never if it set it aside. The sizes
//! that the lost work has seen cannot be replayed either, since the ranks need not come in the same order.

use super::corrections;
use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::identity::{FileId, RawPath, Status};
use crate::journal::Journal;
use crate::past::Past;
use crate::reads::Use;
use crate::receipts::appended::{self, ReadBack, look_at};
use crate::receipts::log;
use crate::receipts::sizes::{Sizes, UNKNOWN};
use crate::record::Key;
use cutline_protocol::{Epoch, Incarnation};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

/// What is left to check once the files have been rolled back.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Findings {
    /// Files that others have appended to, and of which no read is noted. A restored rank may still have one open.
    unread: BTreeSet<RawPath>,
    watched: Vec<ReadBack>,
    /// See [`super::corrections`].
    corrected: BTreeSet<RawPath>,
}

/// The least size that the lost work has seen before the job has changed the file.
fn first_seen(past: &Past, file: FileId, (used, sizes): (&Use, &Sizes), is_remote: bool) -> io::Result<u64> {
    let mut least = used.sizes.iter().copied().find(|it| !sizes.may_have_left(*it)).unwrap_or(UNKNOWN);
    // Ranks can be in different epochs, and a network client may remember that there was no record.
    if !is_remote && sizes.has_erasure() {
        let mut recorded = Vec::new();
        for records in &past.epochs {
            recorded.extend(records.has_record_of(file)?.then_some(records.epoch));
        }
        least = used.unchanged.iter().filter(|it| recorded == [it.0]).map(|it| it.1).fold(least, u64::min);
    }
    Ok(least)
}

/// Also returns the files for which the job must stop. No rollback to `target` may have changed them yet.
pub(super) fn examine(
    (journal, target): (&Journal, Epoch),
    (names, ownership): (&Names, &Ownership),
    verdicts: &BTreeMap<FileId, Verdict>,
) -> io::Result<(BTreeSet<PathBuf>, Findings)> {
    let (mut stopping, mut findings, past) = (BTreeSet::new(), Findings::default(), &names.past);
    if !journal.stops_if_taken {
        return Ok((stopping, findings));
    }
    (stopping, findings.corrected) = corrections::find(journal, (names, ownership), verdicts)?;
    let (uses, earlier) = (journal.uses(&past.epochs)?, appended::listed_for(journal, target)?);
    let listed = BTreeMap::from_iter(earlier.iter().map(|it| (it.file, it)));
    let mut paths = BTreeMap::from_iter(earlier.iter().map(|it| (it.file, it.path.to_path_buf())));
    paths.extend(uses.iter().map(|(file, it)| (*file, it.path.to_path_buf())));
    let read = paths.clone();
    // The rollback removes a new file, so no restored rank has that open.
    let size_at_cut = |file| past.original(file).filter(|_| !ownership.is_created(file));
    let size_at_cut = |file| size_at_cut(file).map(|it| it.attributes.size_bytes);
    let is_remote = journal.is_remote()?;
    let is_due = |file| {
        read.contains_key(&file)
            || (ownership.was_changed(file) && (is_remote || size_at_cut(file).is_some()))
    };
    let occupants = names.tree.occupants.iter().filter(|(_, it)| it.status.is_regular() && is_due(it.id));
    paths.extend(occupants.map(|(name, it)| (it.id, names.tree.path_of(name))));
    let look = |(file, path): (&FileId, &PathBuf)| (*file, look_at(path).filter(|it| it.0 == *file));
    let looks = BTreeMap::from_iter(crate::parallel::look(&paths, |it| io::Result::Ok(look(it)))?);
    let are_remote = looks.iter().map(|(file, now)| (*file, now.is_none_or(|it| it.2))).collect();
    let all = Sizes::read(&are_remote, (&log::epochs(journal)?, target..Epoch(u64::MAX)), &past.successors)?;

    let found = crate::parallel::look(&paths, |(file, path)| {
        let status = looks[file].and_then(|_| Status::at(path).ok());
        ownership.has_all_receipts(*file, path, status).map(|it| (status, it))
    })?;
    for ((file, path), (status, has_receipts)) in paths.into_iter().zip(found) {
        (names.permit)().map_err(io::Error::other)?;
        let (used, before, sizes, now) =
            (uses.get(&file), listed.get(&file), &all[&file], looks[&file].map(|it| it.1));
        // On a local disk the ranks notice that themselves.
        if is_remote && sizes.was_cut_short() {
            stopping.insert(path.clone());
        }
        if !read.contains_key(&file) && size_at_cut(file).is_none() {
            continue;
        }
        let is_changed = ownership.was_changed(file) && !ownership.is_unwritten(file);
        let is_written = is_changed || before.is_some_and(|it| it.is_written);
        let seen = used.map_or(Ok(UNKNOWN), |it| first_seen(past, file, (it, sizes), is_remote))?;
        let start_bytes = match ownership.is_created(file) {
            true => UNKNOWN,
            false => seen
                .min(size_at_cut(file).unwrap_or(UNKNOWN))
                .min(before.map_or(UNKNOWN, |it| it.start_bytes)),
        };
        let is_too_long = now.is_some_and(|now| !sizes.explains_last(now, start_bytes))
            || used.and_then(|it| it.sizes.last()).is_some_and(|it| !sizes.explains_any(*it, start_bytes));
        let has_grown = is_written
            && match (has_receipts, status.zip(verdicts.get(&file))) {
                (true, _) if is_too_long || !sizes.foreign(start_bytes).is_empty() => true,
                // On a file server only a log's notes have the place of each append.
                (true, _) if !is_remote => false,
                (_, Some((status, verdict))) => ownership.proves_append(file, (&path, status), verdict)?,
                (_, None) => false,
            };
        if has_grown {
            let (seen, foreign, verdict) =
                (used.map(|it| &it.sizes), sizes.foreign(start_bytes), verdicts.get(&file));
            let (recorded, listed) = (size_at_cut(file), before.map(|it| it.start_bytes));
            let grounds = format_args!(
                "{start_bytes} bytes at first (recorded {recorded:?}, listed {listed:?}), {now:?} now, {seen:?} seen, \
                 unexplained {foreign:?}, all receipts {has_receipts}, verdict {verdict:?}"
            );
            sizes.explain(&names.own, file, grounds);
        }
        match (read.get(&file), has_grown) {
            (Some(_), true) => drop(stopping.insert(path)),
            // Their lines stay in a log.
            (None, true) if matches!(verdicts.get(&file), Some(Verdict::Shared { .. })) => {}
            (None, true) => drop(findings.unread.insert(path.as_path().into())),
            (Some(path), false) => {
                let start_bytes = match (size_at_cut(file), now) {
                    _ if !is_written && has_receipts && is_too_long => start_bytes,
                    _ if matches!(verdicts.get(&file), Some(Verdict::Shared { .. })) => UNKNOWN,
                    (Some(size_bytes), _) => size_bytes,
                    (None, Some(now)) if !is_changed && !ownership.has_lost_power() => now,
                    (None, _) => UNKNOWN,
                };
                // If a copy stands in for all that was read of it, the job's later changes do not matter.
                if is_written || before.is_some() || used.is_some_and(|it| !it.sizes.is_empty()) {
                    findings.watched.push(ReadBack {
                        path: path.as_path().into(),
                        file,
                        start_bytes,
                        is_written,
                    });
                }
            }
            (None, false) => {}
        }
    }
    Ok((stopping, findings))
}

impl Findings {
    pub(super) fn hand_over(
        self,
        journal: &Journal,
        (incarnation, target): (Incarnation, Epoch),
    ) -> io::Result<()> {
        if !self.unread.is_empty() {
            journal.rollback_records(incarnation).create(&unread_key(), &self.unread)?;
        }
        corrections::list(journal, incarnation, self.corrected)?;
        appended::list(journal, (incarnation, target), self.watched)
    }
}

/// For a rollback that has nothing to undo.
pub(super) fn carry_over(journal: &Journal, (incarnation, target): (Incarnation, Epoch)) -> io::Result<()> {
    let earlier = if journal.stops_if_taken { appended::listed_for(journal, target)? } else { Vec::new() };
    corrections::list(journal, incarnation, BTreeSet::new())?;
    appended::list(journal, (incarnation, target), earlier)
}

fn unread_key() -> Key {
    Key::of_file(FileId(0), "unread")
}

impl Journal {
    /// For a rank of `incarnation` that has got `path` back for reading: whether it must stop, as later runs then do too.
    pub fn refuses_reader(&self, incarnation: Incarnation, path: &Path) -> io::Result<bool> {
        let unread = self.rollback_records(incarnation).read::<BTreeSet<RawPath>>(&unread_key())?;
        let is_refused = unread.is_some_and(|it| it.contains(path));
        if is_refused { self.note_taken(path).map(|()| true) } else { Ok(false) }
    }
}
