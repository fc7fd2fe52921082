//! How the job had left each file that is read back, at a rollback or a cut.
//!
//! A commit drops the notes and records by which another program's change of such a file would show. This takes their place.

use super::{Watch, at_cut, create_durably};
use crate::attributes::Labels;
use crate::identity::{FileId, Inode, RawPath};
use crate::journal::Journal;
use crate::notes::{Note, Session};
use crate::reads::name_at;
use crate::reads::observed::found_since;
use crate::record::{Key, Original};
use crate::records::Records;
use crate::watch::{Lease, Taken};
use cutline_protocol::{Epoch, Incarnation};
use rustix::fd::AsFd;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Left {
    file: FileId,
    size_bytes: u64,
    modified_ns: u64,
    labels: Labels,
    /// Somebody has changed it, and the job has not used it since.
    is_changed: bool,
}

type AllLeft = BTreeMap<RawPath, Left>;

#[derive(PartialEq)]
enum Change {
    None,
    OfFile,
    OfName,
}

fn key() -> Key {
    Key::of_file(FileId(0), "left")
}

impl Left {
    /// None unless there is a regular file, of which we see all changes at once.
    fn of(inode: &Inode) -> Option<Self> {
        let is_local = inode.file_system.has_fresh_status() && !inode.file_system.is_remote();
        let status = inode.status().ok().filter(|it| it.is_regular() && is_local)?;
        Some(Self {
            file: inode.id,
            size_bytes: status.size_bytes(),
            modified_ns: status.modified().as_ns(),
            labels: Labels::of(inode.fd.as_fd()).ok()?,
            is_changed: false,
        })
    }

    fn at(path: &Path) -> Option<Self> {
        Self::of(&Inode::open(path).ok()??)
    }

    fn as_recorded(self, Original { attributes, .. }: &Original) -> Self {
        Self {
            size_bytes: attributes.size_bytes,
            modified_ns: attributes.modified.as_ns(),
            labels: Labels::new(attributes.mode, attributes.xattrs.as_ref()),
            ..self
        }
    }

    /// cutline itself lets the owner read and write for a moment, to open a file.
    fn differs_from(self, other: Self) -> bool {
        (self.size_bytes, self.modified_ns, self.labels.permissions | 0o600)
            != (other.size_bytes, other.modified_ns, other.labels.permissions | 0o600)
            || self.labels.xattrs.zip(other.labels.xattrs).is_some_and(|(one, other)| one != other)
    }

    /// False if the job has changed the file, and had never found it like this.
    fn was_found(self, epochs: &[Records]) -> io::Result<bool> {
        let all = Vec::from_iter(sessions(epochs)?.into_iter().filter(|it| it.file == self.file));
        let is_first = |it: &Session| {
            it.is_creation
                || (it.found.size_bytes, it.found.modified_ns) == (self.size_bytes, self.modified_ns)
        };
        Ok(all.is_empty() || all.iter().any(is_first))
    }

    /// What somebody else has changed since the cut for `first`, before the job came to it. A record is there before its
    /// change, so the look comes first.
    fn change_at(self, path: &Path, journal: &Journal, first: Epoch) -> io::Result<Change> {
        // The job may have closed a directory.
        let Ok(inode) = Inode::open(path) else { return Ok(Change::None) };
        let now = inode.filter(|it| it.id == self.file).map(|it| Self::of(&it));
        if now.is_some_and(|it| it.is_none_or(|it| !it.differs_from(self))) {
            return Ok(Change::None);
        }
        let epochs = journal.epochs_from(first)?;
        if now.is_some() {
            let is_own = match first_record(&epochs, self.file)? {
                Some(Some(original)) if self.as_recorded(&original).differs_from(self) => false,
                // A note that is just being rewritten cannot be read.
                Some(Some(_)) => {
                    self.was_found(&epochs)? || self.was_found(&epochs)? || self.was_found(&epochs)?
                }
                original => original.is_some(),
            };
            return Ok(if is_own { Change::None } else { Change::OfFile });
        }
        Ok(if has_changed_way(&epochs, path)? { Change::None } else { Change::OfName })
    }
}

/// A file that the job has made has no other record.
fn has_changed_way(epochs: &[Records], path: &Path) -> io::Result<bool> {
    for name in path.ancestors().filter_map(name_at) {
        for records in epochs {
            if records.entry(&name)?.is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn first_record(epochs: &[Records], file: FileId) -> io::Result<Option<Option<Original>>> {
    epochs.iter().find_map(|it| it.original(file).transpose()).transpose()
}

fn sessions(epochs: &[Records]) -> io::Result<Vec<Session>> {
    let mut all = Vec::new();
    for records in epochs {
        let notes = records.notes(None)?.into_iter().flat_map(|(_, notes)| notes);
        all.extend(notes.filter_map(|it| if let Note::Session(session) = it { Some(session) } else { None }));
    }
    Ok(all)
}

impl Watch {
    /// At the end of a rollback to `target`, which has `restored` those paths.
    pub(crate) fn note_left_by_rollback(
        &self,
        target: Epoch,
        restored: &BTreeSet<PathBuf>,
    ) -> io::Result<()> {
        let (paths, _) = self.watched_from(target)?;
        if paths.is_empty() || self.journal.is_remote()? {
            return Ok(());
        }
        let mut earlier = AllLeft::new();
        for ([number, _], _) in self.journal.numbered("incarnation")? {
            let records = at_cut(&self.journal.rollback_records(Incarnation(number)), target);
            earlier = records.read(&key())?.unwrap_or(earlier);
        }
        // It may have been restored under another name.
        let restored = BTreeSet::from_iter(restored.iter().filter_map(|it| Some(Inode::open(it).ok()??.id)));
        let left = |path: RawPath| {
            let now = Left::at(&path)?;
            let then = earlier.get(&path).filter(|it| it.file == now.file && !restored.contains(&it.file));
            Some((path, then.copied().unwrap_or(now)))
        };
        let all = AllLeft::from_iter(paths.into_keys().filter_map(left));
        create_durably(&at_cut(&self.records(), target), &key(), &all)
    }

    /// Comes when all ranks have cut for `cut`, or have ended. It fails if they have used a file that somebody has changed.
    pub(crate) fn check_left(&self, cut: Option<Epoch>, lease: Lease) -> io::Result<()> {
        let (journal, floor) = (&self.journal, self.journal.floor()?);
        let (paths, is_first) = self.watched_from(floor)?;
        if paths.is_empty() || journal.is_remote()? {
            return Ok(());
        }
        let restored = journal.numbered("undone")?.last().map_or(0, |([_, target], _)| *target);
        let first = floor.max(Epoch(restored));
        // Before the comparison, which then vouches for it.
        let mut next = AllLeft::from_iter(paths.keys().filter_map(|it| Some((it.clone(), Left::at(it)?))));
        if let Some(cut) = cut {
            let (before, after): (Vec<_>, Vec<_>) =
                journal.epochs_from(first)?.into_iter().partition(|it| it.epoch < cut);
            // A write may have straddled the cut.
            let open = BTreeSet::from_iter(
                sessions(&before)?.iter().filter(|it| it.left.is_none()).map(|it| it.file),
            );
            next.retain(|path, it| {
                !open.contains(&it.file)
                    && matches!(first_record(&after, it.file), Ok(None))
                    && matches!(has_changed_way(&after, path), Ok(false))
            });
        }
        let found = std::cell::LazyCell::new(|| found_since(journal, first));
        for (path, left) in at_cut(&self.records(), first).read::<AllLeft>(&key())?.unwrap_or_default() {
            let Some(listed) = paths.get(&path) else { continue };
            let change =
                if left.is_changed { Change::OfFile } else { left.change_at(&path, journal, first)? };
            // Where the notes are whole, a name counts only once a commit has come while uses of it were due.
            // And a commit removes records.
            let is_counted_name = change == Change::OfName && !listed.may_lack_uses;
            if change == Change::None
                || (is_counted_name && (is_first || listed.is_open))
                || journal.floor()? != floor
            {
                continue;
            }
            let found = found.as_ref().map_err(|it| io::Error::new(it.kind(), it.to_string()))?.get(&path);
            let is_met = match change {
                // A model that finds no file may have been waiting for a script to take it.
                Change::OfName => found.is_some_and(|all| {
                    all.iter().any(|it| *it != left.file && !(is_counted_name && *it == FileId(0)))
                }),
                _ => listed.is_open || found.is_some(),
            };
            if is_met {
                lease().and_then(|()| journal.note_taken(&path))?;
                return Err(io::Error::other(Taken(path.to_path_buf())));
            }
            next.insert(path, Left { is_changed: !is_counted_name, ..left });
        }
        let Some(cut) = cut else { return Ok(()) };
        lease().and_then(|()| create_durably(&at_cut(&self.records(), cut), &key(), &next))?;
        self.forget_cuts_before(floor)
    }
}
