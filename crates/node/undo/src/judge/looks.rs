//! How a guarded file has looked at a cut, and what that proves where a seal cannot.
//!
//! A file server keeps no seals, since a call cannot be held against a status that other clients cache. There the note that
//! each process sends when it first changes a file, and again when it closes it, serves as the seal. It costs no further request.
//!
//! The time of change shows an edit that has kept the size and the time of modification. But every link moves it, also the
//! journal's own, so it only says when to compare the bytes.

use super::rule::Changes;
use crate::attributes::Labels;
use crate::disk;
use crate::identity::{FileId, Inode};
use crate::notes::{Note, Session, Stamp};
use crate::records::Records;
use rustix::fd::AsFd;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Look {
    stamp: Stamp,
    pub labels: Labels,
    hash: Option<u64>,
    /// Whether its times can be believed.
    is_fresh: bool,
}

impl Look {
    /// None unless it is a regular file that we can reach. `earlier` is the last look at the same file.
    pub(super) fn of(file: &Inode, earlier: Option<Self>, wants_hash: bool) -> Option<Self> {
        let stamp = Stamp::from(file.status().ok().filter(|it| it.is_regular())?);
        let is_fresh = file.file_system.has_fresh_status();
        let is_same =
            |it: &Self| is_fresh && it.stamp.matches(stamp) && it.stamp.changed_ns == stamp.changed_ns;
        let read = || wants_hash.then(|| hash(file, stamp.size_bytes).ok()).flatten();
        let hash = earlier.filter(is_same).and_then(|it| it.hash).or_else(read);
        Some(Self { stamp, labels: Labels::of(file.fd.as_fd()).ok()?, hash, is_fresh })
    }

    pub(super) fn size_bytes(self) -> u64 {
        self.stamp.size_bytes
    }

    /// As it would have been at a cut, as far as anything of it is believed where times are not.
    pub(super) fn with_size(self, size_bytes: u64) -> Self {
        let hash = self.hash.filter(|_| size_bytes == self.stamp.size_bytes);
        Self { stamp: Stamp { size_bytes, ..self.stamp }, hash, is_fresh: false, ..self }
    }

    /// For a file that the job has not changed in between.
    pub(super) fn has_other_bytes_than(self, then: Self) -> bool {
        self.stamp.size_bytes == then.stamp.size_bytes
            && self.hash.zip(then.hash).is_some_and(|it| it.0 != it.1)
    }

    fn changes_between(self, then: Stamp, now: Stamp) -> Changes {
        let is_written = now.size_bytes != then.size_bytes || (self.is_fresh && !now.matches(then));
        let end = now.size_bytes > then.size_bytes;
        Changes { bytes: is_written && !end, end, ..Changes::default() }
    }
}

/// Holes are not read, and count like zeros.
fn hash(file: &Inode, size_bytes: u64) -> io::Result<u64> {
    const STEP_BYTES: u64 = 1 << 20;
    let (reader, mut bytes) = (disk::open_uncached(&file.magic_link())?, vec![0; STEP_BYTES as usize]);
    let data = disk::data_ranges(&reader, size_bytes)?;
    let steps = data.iter().flat_map(|it| it.start / STEP_BYTES..it.end.div_ceil(STEP_BYTES));
    BTreeSet::from_iter(steps).into_iter().try_fold(0, |hash, step| {
        let bytes = &mut bytes[..(size_bytes - step * STEP_BYTES).min(STEP_BYTES) as usize];
        disk::read_or_zeros(&reader, bytes, step * STEP_BYTES)?;
        let has_data = bytes.iter().any(|it| *it != 0);
        Ok(if has_data { hash ^ xxhash_rust::xxh3::xxh3_64_with_seed(bytes, step) } else { hash })
    })
}

/// What the job's processes have noted of one file, in some epochs.
#[derive(Default)]
pub(super) struct Noted {
    sessions: Vec<Session>,
    writers: BTreeSet<u64>,
    /// What the job's calls that set attributes have found and left, and how many processes have made them.
    found_labels: Vec<Labels>,
    left_labels: Vec<Labels>,
    relabellers: BTreeSet<u64>,
}

impl Noted {
    pub(super) fn read(epochs: &[Records]) -> io::Result<BTreeMap<FileId, Self>> {
        let mut all = BTreeMap::<_, Self>::new();
        for records in epochs {
            for (writer, notes) in records.notes(None)? {
                for note in notes {
                    match note {
                        Note::Session(session) if !session.is_unwritten => {
                            let noted = all.entry(session.file).or_default();
                            noted.sessions.push(session);
                            noted.writers.insert(writer);
                        }
                        Note::Relabelling(file, found) => {
                            let noted = all.entry(file).or_default();
                            noted.found_labels.push(found);
                            noted.relabellers.insert(writer);
                        }
                        Note::Relabelled(file, left) => all.entry(file).or_default().left_labels.push(left),
                        _ => {}
                    }
                }
            }
        }
        Ok(all)
    }

    /// Whether `look`, which came before these notes were read, shows the file as the job has left it for good.
    pub(super) fn vouches_for(&self, look: Look) -> bool {
        let sizes = self.sessions.iter().map(|it| it.left.map(|it| it.size_bytes));
        // A client that answers from its cache may not have heard of the last changes yet.
        let has_heard = self.relabellers.is_empty()
            && sizes.clone().max().is_none_or(|it| it == Some(look.stamp.size_bytes));
        sizes.clone().all(|it| it.is_some()) && (look.is_fresh || has_heard)
    }

    /// Likewise for its mode and attributes, which stay the same while the job writes.
    pub(super) fn lasting_labels(&self, look: Look) -> Option<Labels> {
        (look.is_fresh || self.relabellers.is_empty()).then_some(look.labels)
    }

    /// Whether the job's calls do not lead from the labels `then` to those of `now`. A client may show any earlier ones.
    fn has_other_labels(&self, then: Labels, now: Labels) -> bool {
        // cutline itself lets the owner read and write for a moment, to open a file.
        let is_same = |one: &Labels, other: &Labels| {
            (one.permissions ^ other.permissions) & 0o177 == 0
                && one.xattrs.zip(other.xattrs).is_none_or(|it| it.0 == it.1)
        };
        let is_own = |seen: &Labels| self.left_labels.iter().chain([&then]).any(|it| is_same(it, seen));
        // Of two calls at once, the first may leave labels that only a third finds.
        let is_found_own = match self.relabellers.len() {
            // The look came after the cut, and may have seen what one of these calls has left. Nobody knows what the first should find.
            1 if self.left_labels.iter().any(|it| is_same(it, &then)) => {
                self.found_labels.iter().skip(1).all(is_own)
            }
            2.. if self.left_labels.iter().any(|it| is_same(it, &then)) => true,
            0 | 1 => self.found_labels.iter().all(is_own),
            _ => self.found_labels.iter().any(|it| is_same(it, &then)),
        };
        let have_returned = self.found_labels.len() == self.left_labels.len();
        have_returned && !(is_found_own && (self.relabellers.len() > 1 || is_own(&now)))
    }

    /// What others have done between two looks, if these are all the notes of that time. Of several writers no order is known.
    pub(super) fn changes(&self, (then, labels): (Option<Look>, Option<Labels>), now: Look) -> Changes {
        let mut changes = Changes::default();
        let created = self
            .sessions
            .first()
            .filter(|it| it.is_creation)
            .map(|it| Labels::new(it.found_mode.into(), Some(&Default::default())));
        // A file's first call may come before its maker has looked at it.
        let first = created
            .or(labels)
            .filter(|_| created.is_none() || self.relabellers.is_empty() || self.writers.len() == 1);
        changes.attributes = first.is_some_and(|it| self.has_other_labels(it, now.labels));
        if self.writers.len() > 1 {
            return changes;
        }
        let mut left = then.map(|it| it.stamp);
        for session in &self.sessions {
            if let Some(left) = left.filter(|_| !session.is_creation) {
                changes |= now.changes_between(left, session.found);
            }
            left = session.left;
        }
        let mut sizes =
            self.sessions.iter().flat_map(|it| it.left.into_iter().chain([it.found])).map(|it| it.size_bytes);
        if let Some(left) = left.filter(|_| now.is_fresh || sizes.all(|it| it < now.stamp.size_bytes)) {
            changes |= now.changes_between(left, now.stamp);
        }
        changes.bytes |= self.sessions.is_empty() && then.is_some_and(|it| now.has_other_bytes_than(it));
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B3683.
    #[test]
    fn a_look_that_has_seen_the_jobs_next_chmod_blames_nobody() {
        let labels = |mode| Labels::new(mode, None);
        let is_others = |then, (found, left), now| {
            let (found_labels, left_labels) = (vec![labels(found)], vec![labels(left)]);
            let noted = Noted { found_labels, left_labels, relabellers: [1].into(), ..Noted::default() };
            noted.has_other_labels(labels(then), labels(now))
        };
        assert!(!is_others(0o601, (0o601, 0o602), 0o602));
        assert!(!is_others(0o602, (0o601, 0o602), 0o602));
        assert!(is_others(0o602, (0o601, 0o602), 0o604));
        assert!(is_others(0o601, (0o604, 0o602), 0o602));
    }
}
