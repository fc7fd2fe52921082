//! The paths that lost work has created, until the job creates them again.
//!
//! Another program's file that comes there first may be its answer to the lost work. The redone creation would fail on
//! that file or go on in it, as no run without failures does.

use super::{Survey, unless_full};
use crate::disk;
use crate::identity::{FileId, RawPath, hash_path};
use crate::journal::Journal;
use crate::record::{Entry, Key, Name};
use crate::records::Records;
use cutline_protocol::Incarnation;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

const KIND: &str = "awaited";

#[derive(Serialize, Deserialize)]
struct Awaited {
    path: RawPath,
    /// None if the lost work had made it, so that it will be another.
    directory: Option<FileId>,
    /// The lost work's file. It stays if it is a directory with others' files, or a log with their lines.
    file: Option<FileId>,
}

fn key(path: &Path) -> Key {
    Key::of_file(FileId(hash_path(path)), KIND)
}

fn moved_key() -> Key {
    Key::of_file(FileId(0), "moved")
}

fn add(own: &Records, all: impl Iterator<Item = Awaited>) -> io::Result<()> {
    let mut changed = BTreeSet::new();
    unless_full(all.into_iter().try_for_each(|it| {
        own.create(&key(&it.path), &it)?;
        changed.extend([own.shard(&key(&it.path)), own.directory.clone()]);
        Ok(())
    }))?;
    disk::sync_all(&changed, &mut Default::default())
}

/// `own` are the rollback's records. `is_old` tells the snapshot's directories.
pub(crate) fn list(
    own: &Records,
    survey: &Survey,
    entry: impl Fn(&Name) -> Option<Entry>,
    is_old: impl Fn(FileId) -> bool,
) -> io::Result<()> {
    let created = survey.0.iter().filter(|(name, _)| entry(name) == Some(Entry::Absent));
    add(
        own,
        created.map(|(name, output)| Awaited {
            path: (&output.first_path).into(),
            directory: Some(name.directory).filter(|it| is_old(*it)),
            file: output.occupant,
        }),
    )
}

/// Takes over those that earlier rollbacks have listed, and that the job had not come to.
pub(crate) fn carry_over(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let last_restored = journal.numbered("undone")?.last().map_or(0, |([by, _], _)| *by);
    for ([number, _], _) in journal.numbered("incarnation")? {
        if (last_restored..incarnation.0).contains(&number) {
            let earlier = journal.rollback_records(Incarnation(number));
            let has_moved = earlier.read::<()>(&moved_key())?.is_some();
            let all = earlier.all::<Awaited>(&[KIND])?.into_iter();
            add(
                &journal.rollback_records(incarnation),
                all.filter(|it| it.directory.is_some() || !has_moved),
            )?;
        }
    }
    Ok(())
}

impl Journal {
    /// Comes before the job puts anything at `path`.
    pub fn end_awaiting(&self, incarnation: Incarnation, path: &Path) -> io::Result<()> {
        self.rollback_records(incarnation).remove(&key(path)).map(drop)
    }

    /// Comes before the job renames a directory, and so brings its own files to other paths.
    pub fn note_directory_moved(&self, incarnation: Incarnation) -> io::Result<()> {
        self.rollback_records(incarnation).create(&moved_key(), &()).map(drop)
    }

    /// For a call that would have created `path` in `directory`, and has `found` a file there. It may stop the job.
    pub fn meet_at_creation(
        &self,
        incarnation: Incarnation,
        (directory, path): (FileId, &Path),
        found: FileId,
    ) -> io::Result<()> {
        let own = self.rollback_records(incarnation);
        let read = || own.read::<Awaited>(&key(path));
        // A network client may have it in its cache after another has removed it.
        if read().is_ok_and(|it| it.is_none()) {
            return Ok(());
        }
        own.refresh(&key(path)).and_then(|()| own.refresh(&moved_key()))?;
        let Some(awaited) = read()?.filter(|it| it.file != Some(found)) else { return Ok(()) };
        let is_the_place = match awaited.directory {
            Some(then) => self.successor_of(then)? == directory,
            None => own.read::<()>(&moved_key())?.is_none(),
        };
        if is_the_place { self.note_taken(path) } else { Ok(()) }
    }
}
