//! The names that lost work has created, until the job creates them again.
//!
//! Another program's file that comes there first may be its answer to the lost work. The redone creation would fail on
//! that file or go on in it, as no run without failures does.

use super::{Survey, unless_full};
use crate::disk;
use crate::identity::{FileId, Inode, RawPath, hash_path};
use crate::journal::Journal;
use crate::record::{Key, Name};
use crate::records::Records;
use cutline_protocol::Incarnation;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

const KIND: &str = "awaited";

#[derive(Serialize, Deserialize)]
enum Spot {
    /// In a directory of the snapshot, wherever the job moves that.
    Name(Name),
    /// In one that the job has to make first. It counts until the job moves a directory.
    Path(RawPath),
}

impl Spot {
    fn key(&self) -> Key {
        match self {
            Self::Name(name) => Key::of_name(name, KIND),
            Self::Path(path) => Key::of_file(FileId(hash_path(path)), KIND),
        }
    }

    fn both(directory: FileId, path: &Path) -> [Self; 2] {
        let name = Path::new(path.file_name().unwrap_or_default()).into();
        [Self::Name(Name { directory, name }), Self::Path(path.into())]
    }
}

/// With the lost work's file. That stays if it is a directory with others' files, or a log with their lines.
type Awaited = (Spot, Option<FileId>);

fn moved_key() -> Key {
    Key::of_file(FileId(0), "moved")
}

fn add(own: &Records, mut all: impl Iterator<Item = Awaited>) -> io::Result<()> {
    let mut changed = BTreeSet::new();
    unless_full(all.try_for_each(|it| {
        if own.create(&it.0.key(), &it)? {
            changed.extend([own.shard(&it.0.key()), own.directory.clone()]);
        }
        Ok(())
    }))?;
    disk::sync_all(&changed, &mut Default::default())
}

/// `own` are the rollback's records. `is_old` tells the snapshot's directories.
pub(crate) fn list(
    own: &Records,
    survey: &Survey,
    is_new: impl Fn(&Name) -> bool,
    is_old: impl Fn(FileId) -> bool,
) -> io::Result<()> {
    let spot = |name: &Name, path: &Path| match is_old(name.directory) {
        true => Spot::Name(name.clone()),
        false => Spot::Path(path.into()),
    };
    let created = survey.0.iter().filter(|(name, _)| is_new(name));
    add(own, created.map(|(name, it)| (spot(name, &it.first_path), it.occupant)))
}

/// At a rollback's end: takes over what the job had not come to since earlier ones, and follows remade directories.
pub(crate) fn carry_over(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let last_restored = journal.numbered("undone")?.last().map_or(0, |([by, _], _)| *by);
    let (own, successor) = (journal.rollback_records(incarnation), journal.successors()?);
    for ([number, _], _) in journal.numbered("incarnation")? {
        if (last_restored..=incarnation.0).contains(&number) {
            let earlier = journal.rollback_records(Incarnation(number));
            let has_moved = earlier.read::<()>(&moved_key())?.is_some();
            // The snapshot may have a file at such a path, in a directory that the lost work went on to replace.
            for (spot, _) in earlier.all::<Awaited>(&[KIND])?.iter().filter(|_| number != last_restored) {
                if matches!(spot, Spot::Path(path) if path.symlink_metadata().is_ok()) {
                    end(&earlier, spot)?;
                }
            }
            let update = |(spot, file)| match spot {
                Spot::Name(it) => Some((Spot::Name(Name { directory: successor(it.directory), ..it }), file)),
                path => (!has_moved).then_some((path, file)),
            };
            add(&own, earlier.all::<Awaited>(&[KIND])?.into_iter().filter_map(update))?;
        }
    }
    // The job would not end these, and the next rollback would take them over.
    for (spot, _) in own.all::<Awaited>(&[KIND])? {
        if matches!(&spot, Spot::Name(it) if successor(it.directory) != it.directory) {
            end(&own, &spot)?;
        }
    }
    Ok(())
}

/// A power cut must not bring it back once a commit has the job's file there.
fn end(own: &Records, spot: &Spot) -> io::Result<()> {
    let is_ordered = |it: Inode| it.file_system.orders_metadata() || it.file_system.is_remote();
    if own.remove(&spot.key())? && !Inode::open(&own.directory)?.is_some_and(is_ordered) {
        disk::sync(&own.shard(&spot.key()))?;
    }
    Ok(())
}

impl Journal {
    /// Comes before the job puts anything at `path`, which is in `directory`.
    pub fn end_awaiting(&self, incarnation: Incarnation, directory: FileId, path: &Path) -> io::Result<()> {
        let own = self.rollback_records(incarnation);
        Spot::both(directory, path).iter().try_for_each(|it| end(&own, it))
    }

    /// Comes before an agent puts the files of another state of the job there.
    pub fn end_all_awaiting(&self, incarnation: Incarnation) -> io::Result<()> {
        let own = self.rollback_records(incarnation);
        own.all::<Awaited>(&[KIND])?.iter().try_for_each(|it| end(&own, &it.0))
    }

    /// Comes before the job renames a directory, and so brings its own files to other paths.
    pub fn note_directory_moved(&self, incarnation: Incarnation) -> io::Result<()> {
        let own = self.rollback_records(incarnation);
        if own.create(&moved_key(), &())? {
            disk::sync(&own.shard(&moved_key())).and_then(|()| disk::sync(&own.directory))?;
        }
        Ok(())
    }

    /// For a call that would have created `path` in `directory`, and has `found` a file there. It may stop the job.
    pub fn meet_at_creation(
        &self,
        incarnation: Incarnation,
        (directory, path): (FileId, &Path),
        found: FileId,
    ) -> io::Result<()> {
        let own = self.rollback_records(incarnation);
        for spot in Spot::both(directory, path) {
            let is_met =
                || io::Result::Ok(own.read::<Awaited>(&spot.key())?.is_some_and(|it| it.1 != Some(found)));
            // A network client may have it in its cache after another has removed it.
            if is_met()? && own.refresh(&spot.key()).and_then(|()| is_met())? {
                own.refresh(&moved_key())?;
                if matches!(spot, Spot::Name(_)) || own.read::<()>(&moved_key())?.is_none() {
                    return self.note_taken(path);
                }
            }
        }
        Ok(())
    }
}
