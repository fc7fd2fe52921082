//! The names that lost work has created, until the job creates them again.
//!
//! Another program's file that comes there first may be its answer to the lost work. The redone creation would fail on
//! that file or go on in it, as no run without failures does.

use super::Survey;
use crate::disk;
use crate::identity::{FileId, Inode, RawPath, hash_path};
use crate::journal::Journal;
use crate::parallel;
use crate::past::Successors;
use crate::record::{Key, Name};
use crate::records::Records;
use cutline_protocol::Incarnation;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

const KIND: &str = "awaited";
/// A directory that the job has made since the restore, and a name that it has filled although it is awaited anywhere.
const MADE: &str = "made-anew";
const FILLED: &str = "filled-anew";

#[derive(Serialize, Deserialize)]
enum Spot {
    /// In a directory of the snapshot, wherever the job moves that.
    Name(Name),
    /// In one that the job has to make first. It counts until the job moves a directory.
    Path(RawPath),
    /// The last part of such a path. After a move, it counts in every directory that the job has made since the restore.
    Anywhere(RawPath),
}

impl Spot {
    fn key(&self) -> Key {
        match self {
            Self::Name(name) => Key::of_name(name, KIND),
            Self::Path(path) => Key::of_file(FileId(hash_path(path)), KIND),
            Self::Anywhere(name) => Key::of_name(&Name { directory: FileId(0), name: name.clone() }, KIND),
        }
    }

    fn both(directory: FileId, path: &Path) -> [Self; 2] {
        [Self::Name(Name { directory, name: last_part(path) }), Self::Path(path.into())]
    }
}

fn last_part(path: &Path) -> RawPath {
    Path::new(path.file_name().unwrap_or_default()).into()
}

/// With the lost work's file. That stays if it is a directory with others' files, or a log with their lines.
type Awaited = (Spot, Option<FileId>);

fn moved_key() -> Key {
    Key::of_file(FileId(0), "moved")
}

/// It is there if any spot is awaited anywhere.
fn any_key() -> Key {
    Key::of_file(FileId(0), "awaits-anywhere")
}

fn add(own: &Records, all: impl Iterator<Item = Awaited>) -> io::Result<()> {
    let (mut all, mut anywhere) = (Vec::from_iter(all), BTreeSet::new());
    anywhere.extend(
        all.iter().filter_map(|it| if let Spot::Path(path) = &it.0 { Some(last_part(path)) } else { None }),
    );
    let is_any = !anywhere.is_empty();
    all.extend(anywhere.into_iter().map(|it| (Spot::Anywhere(it), None)));
    parallel::change(&all, |it| own.create(&it.0.key(), it))?;
    is_any.then(|| own.create(&any_key(), &())).transpose()?;
    // An attempt that has run out of room has not synced what it had made.
    let shards = BTreeMap::from_iter(
        all.iter().map(|it| it.0.key()).chain(is_any.then(any_key)).map(|it| (it.shard, it)),
    );
    let changed = shards.values().flat_map(|it| [own.shard(it), own.directory.clone()]);
    disk::sync_all(&changed.collect(), &mut Default::default())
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
    let (own, successors) = (journal.rollback_records(incarnation), Successors::read(journal)?);
    let successor = |directory| successors.of(directory, Incarnation(0));
    for ([number, _], _) in journal.numbered("incarnation")? {
        if (last_restored..=incarnation.0).contains(&number) {
            let earlier = journal.rollback_records(Incarnation(number));
            let has_moved = earlier.read::<()>(&moved_key())?.is_some();
            // The snapshot may have a file at such a path, in a directory that the lost work went on to replace.
            for (spot, _) in earlier.all::<Awaited>(&[KIND])?.iter().filter(|_| number != last_restored) {
                if matches!(spot, Spot::Path(path) if path.is_absolute() && path.symlink_metadata().is_ok()) {
                    end(&earlier, spot)?;
                }
            }
            let (mut spots, mut adrift) = (Vec::new(), BTreeSet::new());
            for (spot, file) in earlier.all::<Awaited>(&[KIND])? {
                match spot {
                    Spot::Name(it) => {
                        spots.push((Spot::Name(Name { directory: successor(it.directory), ..it }), file))
                    }
                    Spot::Path(path) if has_moved || path.is_relative() => adrift.extend([last_part(&path)]),
                    Spot::Path(_) => spots.push((spot, file)),
                    Spot::Anywhere(_) => {}
                }
            }
            let mut made = earlier.all::<FileId>(&[MADE])?;
            // Such a one now stands for an older directory. It has that one's files, and awaits what that one did.
            made.retain(|it| !successors.has_adopted(*it, Incarnation(number)));
            for directory in made {
                for name in &adrift {
                    if !is_filled(&earlier, &Name { directory, name: name.clone() })? {
                        spots.push((
                            Spot::Name(Name { directory: successor(directory), name: name.clone() }),
                            None,
                        ));
                    }
                }
            }
            // Their directories may not have been made yet. A relative path stands for its last part alone.
            spots.extend(adrift.into_iter().map(|it| (Spot::Path(it), None)));
            add(&own, spots.into_iter())?;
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
    if own.remove(&spot.key())? { sync_unless_ordered(own, &spot.key()) } else { Ok(()) }
}

fn sync_unless_ordered(own: &Records, key: &Key) -> io::Result<()> {
    let is_ordered = |it: Inode| it.file_system.orders_metadata() || it.file_system.commits_at_once();
    if Inode::open(&own.directory)?.is_some_and(is_ordered) {
        return Ok(());
    }
    disk::sync(&own.shard(key)).and_then(|()| disk::sync(&own.directory))
}

/// For a record that another client of the file server may just have made.
fn has<T: DeserializeOwned>(own: &Records, key: &Key) -> io::Result<bool> {
    own.refresh(key).and_then(|()| Ok(own.read::<T>(key)?.is_some()))
}

fn is_filled(own: &Records, name: &Name) -> io::Result<bool> {
    has::<()>(own, &Key::of_name(name, FILLED))
}

fn is_awaited_anywhere(own: &Records, name: &Name) -> io::Result<bool> {
    Ok(own.read::<Awaited>(&Spot::Anywhere(name.name.clone()).key())?.is_some())
}

impl Journal {
    /// Comes before the job puts anything at `path`, which is in `directory`.
    pub fn end_awaiting(&self, incarnation: Incarnation, directory: FileId, path: &Path) -> io::Result<()> {
        let own = self.rollback_records(incarnation);
        let name = Name { directory, name: last_part(path) };
        if is_awaited_anywhere(&own, &name)? && own.create(&Key::of_name(&name, FILLED), &())? {
            sync_unless_ordered(&own, &Key::of_name(&name, FILLED))?;
        }
        Spot::both(directory, path).iter().try_for_each(|it| end(&own, it))
    }

    /// Comes when the job has made `directory`, before the call returns.
    pub fn note_directory_made(&self, incarnation: Incarnation, directory: FileId) -> io::Result<()> {
        let (own, key) = (self.rollback_records(incarnation), Key::of_file(directory, MADE));
        if own.read::<()>(&any_key())?.is_some() && own.create(&key, &directory)? {
            sync_unless_ordered(&own, &key)?;
        }
        Ok(())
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
        // The job has put everything there that is its own.
        let name = Name { directory, name: last_part(path) };
        let is_foreign = is_awaited_anywhere(&own, &name)?
            && !is_filled(&own, &name)?
            && has::<FileId>(&own, &Key::of_file(directory, MADE))?
            && (has::<()>(&own, &moved_key())? || has::<Awaited>(&own, &Spot::Path(name.name).key())?);
        if is_foreign { self.note_taken(path) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    #[test]
    fn a_name_is_never_left_out_for_want_of_room() {
        let place = tempfile::tempdir().unwrap();
        let journal = Journal::at(&place.path().join("journal"), cutline_protocol::Secret([1; 32]));
        journal.begin(Incarnation(2)).unwrap();
        let own = journal.rollback_records(Incarnation(2));
        disk::make_directory(&own.directory).unwrap();
        let run =
            |line| Command::new("sh").args(["-c", line]).arg(&own.directory).status().unwrap().success();
        // SAFETY: it touches no memory, and gives only this thread and its children mounts of their own.
        if unsafe { libc::unshare(libc::CLONE_NEWNS) } == 0
            && run("mount --make-rprivate / && mount -t tmpfs -o nr_inodes=2,mode=700 none $0")
        {
            let result = add(&own, [(Spot::Path(Path::new("/new/out").into()), None)].into_iter());
            assert!(run("umount $0"));
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
        }
    }
}
