//! Which files some work has read, also among those that the job writes, of which the ranks replay nothing.

use super::{Entry, Kept, Own, Read, own_key};
use crate::identity::{FileId, RawPath};
use crate::journal::Journal;
use crate::records::Records;
use cutline_protocol::{Epoch, Incarnation, Rank};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

pub(crate) struct Use {
    pub path: RawPath,
    /// Those at which it was seen, other than in a version of which redone work would get a copy.
    pub sizes: BTreeSet<u64>,
    /// Those that were seen before the job's first change in an epoch.
    pub unchanged: BTreeSet<(Epoch, u64)>,
}

impl Kept {
    /// A span of no known version: the file has been mapped, so any later one may have been read.
    pub const MAPPED: Self = Self::Span { start: u64::MAX };
}

type Version = (FileId, u64, u64);

fn version(read: &Read) -> Version {
    (read.file, read.size_bytes, read.modified_ns)
}

/// Whether `read` belongs to one of those opens. A child that inherits a descriptor notes a span of the whole file. Any
/// other span is of a descriptor that was open before.
fn is_among(read: &Read, opened: &BTreeSet<Version>) -> bool {
    !matches!(read.kept, Kept::Span { start: 1.. }) && opened.contains(&version(read))
}

/// Whether `read` is of a written file, and will be counted under the same name when it is redone. Sightings of a file that
/// is renamed or deleted need not be, and would keep their log for ever.
fn is_awaited(own: &Own, read: &Read) -> bool {
    let is_there = || crate::identity::Status::at(&read.real).is_ok_and(|it| it.is_regular());
    own.has_written(read.file)
        && !own.has_moved_file(read.file)
        && (read.is_file() || (is_there() && !own.has_moved(&read.real)))
}

impl Journal {
    /// By the files' present identities.
    pub(crate) fn uses(&self, epochs: &[Records]) -> io::Result<BTreeMap<FileId, Use>> {
        let (mut all, mut are_read, successor) = (BTreeMap::new(), BTreeSet::new(), self.successors()?);
        for records in epochs {
            for log in records.logs()? {
                let entries = records.parse_reads(&log)?;
                let is_copied =
                    |it: &&Entry| it.is_closed && it.read.kept == Kept::Copy && it.read.is_foreign;
                let copied =
                    BTreeSet::from_iter(entries.iter().filter(is_copied).map(|it| version(&it.read)));
                for Entry { read, .. } in
                    entries.iter().filter(|it| it.read.is_use_of_bytes() && it.read.kept != Kept::MAPPED)
                {
                    let new = || Use {
                        path: read.real.clone(),
                        sizes: BTreeSet::new(),
                        unchanged: BTreeSet::new(),
                    };
                    let it = all.entry(successor(read.file)).or_insert_with(new);
                    are_read.extend((!read.may_write).then(|| successor(read.file)));
                    if !is_among(read, &copied) {
                        it.sizes.insert(read.size_bytes);
                        let is_unchanged = read.is_unchanged || read.is_foreign;
                        it.unchanged.extend(is_unchanged.then_some((records.epoch, read.size_bytes)));
                    }
                }
            }
        }
        all.retain(|file, _| are_read.contains(file));
        Ok(all)
    }

    /// For each file that is `wanted`, by its present identity: a note of each version that was read, and that was looked at.
    pub(crate) fn versions_seen(
        &self,
        epochs: &[Records],
        wanted: impl Fn(FileId) -> bool,
    ) -> io::Result<BTreeMap<FileId, Vec<Read>>> {
        let (mut all, mut known, successor) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new(), self.successors()?);
        for records in epochs {
            for log in records.logs()? {
                for Entry { read, .. } in records.parse_reads(&log)? {
                    // A directory's times move with its entries.
                    let is_regular = rustix::fs::FileType::from_raw_mode(read.mode).is_file();
                    let (file, is_look) = (successor(read.file), read.kept == Kept::Presence && is_regular);
                    if (is_look || read.is_reading())
                        && wanted(file)
                        && known.insert((version(&read), is_look))
                    {
                        all.entry(file).or_default().push(read);
                    }
                }
            }
        }
        Ok(all)
    }

    /// The notes of [`Kept::Span`] that `rank` has made in lost work, other than of files which that work has written.
    pub fn lost_spans(&self, rank: Rank) -> io::Result<Vec<(Incarnation, Epoch, Read)>> {
        let mut all = Vec::new();
        self.refresh_lost()?;
        for records in self.all_lost()? {
            let mut spans = records.parse_reads(&records.reads_path(rank))?;
            let opened =
                BTreeSet::from_iter(spans.iter().filter(|it| it.read.is_file()).map(|it| version(&it.read)));
            // Without a hash, a child's span of a file that has only grown since would stop the run.
            let is_needed = |it: &Read| it.hash.is_some() || !is_among(it, &opened);
            spans.retain(|it| matches!(it.read.kept, Kept::Span { .. }) && is_needed(&it.read));
            // A commit may just be removing it.
            if let Some(own) = if spans.is_empty() { None } else { records.read::<Own>(&own_key())? } {
                spans.retain(|it| !own.has_written(it.read.file));
                all.extend(spans.into_iter().map(|it| (records.incarnation, records.epoch, it.read)));
            }
        }
        Ok(all)
    }

    /// Whether the lost work of `rank` may have read another version than `open` has found, through that open. A note that
    /// it was closed does not rule that out: a duplicate, a child's descriptor or a mapping may have outlived it.
    pub fn may_have_read_edit(&self, rank: Rank, open: &Read) -> io::Result<bool> {
        let is_other = |Entry { read, .. }: &Entry| match read.kept {
            _ if read.file != open.file => false,
            Kept::MAPPED => true,
            Kept::Span { .. } => !read.is_as_opened && version(read) != version(open),
            _ => false,
        };
        for records in self.all_lost()? {
            if records.parse_reads(&records.reads_path(rank))?.iter().any(is_other) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Keeps for snapshot `epoch` each log in which `rank` has a use of a written file that `is_due`, or a span of a file
    /// with such a use.
    pub fn hold_uses(&self, rank: Rank, epoch: Epoch, is_due: impl Fn(&Entry) -> bool) -> io::Result<()> {
        let mut due = BTreeSet::new();
        for records in self.all_lost()?.iter().filter(|it| it.epoch < epoch) {
            let entries = records.parse_reads(&records.reads_path(rank))?;
            let uses =
                entries.iter().filter(|it| it.read.is_use_of_bytes() && !it.numbers.is_empty() && is_due(it));
            let uses = Vec::from_iter(uses.map(|it| &it.read));
            let files = BTreeSet::from_iter(uses.iter().map(|it| it.file));
            let own = if files.is_empty() { None } else { records.read::<Own>(&own_key())? };
            due.extend(files.iter().copied());
            let is_due_span =
                |it: &Entry| matches!(it.read.kept, Kept::Span { .. }) && due.contains(&it.read.file);
            if own.is_some_and(|own| uses.iter().any(|it| is_awaited(&own, it)))
                || entries.iter().any(is_due_span)
            {
                super::hold(&records.directory, epoch)?;
            }
        }
        Ok(())
    }
}
