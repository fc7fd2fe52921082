//! Compares what a name leads to with what the job has left there. That the job has used a name does not show that it was the last to.

use super::handled::{HandledNames, Left};
use super::{Own, name_at, own_key};
use crate::disk::unless_absent;
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::record::{Entry, Key, Name};
use crate::records::Records;
use crate::taken::events::EMPTIED;
use crate::taken::turns::{State, Story};
use crate::times::before_pins_ns;
use cutline_protocol::{Epoch, Incarnation};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

/// Up to so many names are looked up one by one, which is cheaper than listing the records.
const LOOKUPS_MAX: usize = 64;
/// So many directories fit a note.
const DEPTH_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Untouched,
    /// Also while a call of the job's is changing it.
    AsLeft,
    /// The job has put a file there, and the name is empty.
    Taken,
    /// Somebody else has changed it in any other way.
    Disturbed,
}

/// The directories through which a path has led.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Way {
    /// The innermost first.
    pub directories: Vec<FileId>,
    /// For a file that the job has not put there: the innermost directory that it has.
    pub placed: Option<FileId>,
}

impl Journal {
    /// By the records of `incarnation`, or else by what is `handled`.
    pub fn standing(
        &self,
        incarnation: Incarnation,
        path: &Path,
        handled: Option<&HandledNames>,
    ) -> io::Result<Standing> {
        // It is held, since another rank may give the path to another.
        let directory = path.parent().and_then(|it| Inode::open(&it.join(".")).ok()?);
        let Some((directory, last)) = directory.zip(path.file_name()) else { return Ok(Standing::Untouched) };
        let name = Name { directory: directory.id, name: last.into() };
        let epochs = self.epochs_of(incarnation)?;
        let story = Story::of(&epochs, &name)?;
        // In this order, since a commit drops records only once they are among the handled.
        let earlier = || handled.map_or(Ok(None), |it| it.left_at(&name));
        let left = story.last_state().map_or_else(earlier, |it| Ok(Some(Left::ByCall(it))))?;
        let found = Inode::open_in(&directory.fd, &name.name)?.map(|it| it.id);
        // A rollback has left the lost work's directory standing, and the job has taken it over.
        if let (None | Some(Left::ByRollback(None)), Some((found, handled))) = (left, found.zip(handled))
            && handled.has_directory(found)
            && handled.has_name(&name)
            && !self.records(incarnation, Epoch(0)).kept_directory_mark(found).is_symlink()
        {
            return Ok(Standing::AsLeft);
        }
        let Some(left) = left else { return Ok(Standing::Untouched) };
        let is_there = |file| io::Result::Ok(found == Some(file) || found == Some(self.successor_of(file)?));
        let standing = match (left, found) {
            (Left::ByCall(State::Changing(..)), _)
            | (Left::ByCall(State::Unclaimed) | Left::ByRollback(None), None)
            | (Left::ByCall(State::Filled(None)), Some(_)) => return Ok(Standing::AsLeft),
            (Left::ByCall(State::Filled(_)), None) => Standing::Taken,
            (Left::ByCall(State::Filled(Some(file))) | Left::ByRollback(Some(file)), _)
                if is_there(file)? =>
            {
                return Ok(Standing::AsLeft);
            }
            _ => Standing::Disturbed,
        };
        let epochs_now = self.epochs_of(incarnation)?;
        let has_raced = Story::of(&epochs_now, &name)?.has_call_beyond(&story);
        Ok(if has_raced { Standing::AsLeft } else { standing })
    }

    /// Those of the `names` in a directory that the job has emptied, and somebody else has filled again.
    pub fn refilled<'a>(
        &self,
        incarnation: Incarnation,
        (path, directory): (&Path, FileId),
        names: &[&'a Path],
    ) -> io::Result<BTreeSet<&'a Path>> {
        let mut refilled = BTreeSet::new();
        for records in self.epochs_of(incarnation)? {
            let has = |key: &Key| records.refresh(key).map(|()| records.path(key).is_symlink());
            if !has(&Key::of_file(directory, "location"))? {
                continue;
            }
            let all = (names.len() > LOOKUPS_MAX).then(|| records.listing()).transpose()?;
            let all = all.as_ref().map(|all| BTreeSet::from_iter(all.iter().map(|it| it.name())));
            for name in names {
                let key = Key::of_name(&Name { directory, name: (*name).into() }, EMPTIED);
                if all.as_ref().map_or_else(|| has(&key), |all| Ok(all.contains(&*key.name)))?
                    && self.standing(incarnation, &path.join(name), None)? == Standing::Disturbed
                {
                    refilled.insert(*name);
                }
            }
        }
        Ok(refilled)
    }

    /// The way to the name `end`, which has that `standing`.
    pub fn way_to(&self, incarnation: Incarnation, end: &Path, standing: Standing) -> io::Result<Way> {
        let names = Vec::from_iter(end.ancestors().map_while(name_at).take(DEPTH_MAX));
        let mut way = Way { directories: names.iter().map(|it| it.directory).collect(), placed: None };
        if standing == Standing::AsLeft || Status::at(end).is_err() {
            return Ok(way);
        }
        let epochs = self.epochs_of(incarnation)?;
        for ((name, found), path) in names.iter().skip(1).zip(&way.directories).zip(end.ancestors().skip(1)) {
            let first = epochs.iter().find_map(|it| it.entry(name).transpose()).transpose()?;
            if first.is_some_and(|it| it != Entry::Directory(*found)) {
                way.placed = (!path.is_symlink()).then_some(*found);
                break;
            }
        }
        Ok(way)
    }

    /// Whether `file` is at `path` because `incarnation` has moved a directory, in which it has lain since before any work
    /// was redone, or into which a rollback has put it.
    pub fn has_come_with_directory(
        &self,
        incarnation: Incarnation,
        path: &Path,
        file: &Inode,
    ) -> io::Result<bool> {
        let (status, own) = (file.status()?, Own::so_far(self, incarnation)?);
        if !path.ancestors().map_while(name_at).any(|it| own.has_moved_directory(it.directory)) {
            return Ok(false);
        }
        // The job's own change of the file has moved its time of change.
        let born_ns = status.born_ns().filter(|_| own.has_recorded(file.id));
        let (named_ns, mut is_older) =
            (born_ns.unwrap_or_else(|| before_pins_ns(&self.entrance(), status)), true);
        for lost in self.all_lost()? {
            if lost.all::<FileId>(&["rebuilt"])?.contains(&file.id) {
                return Ok(true);
            }
            let rolled_back = unless_absent(Status::at(&lost.path(&own_key())))?;
            is_older &= rolled_back.is_none_or(|it| named_ns < it.modified_ns());
        }
        Ok(is_older || self.is_successor(file.id)?)
    }

    /// By its stamps, `file` has had its name since then.
    pub(super) fn named_since_ns(&self, file: &Inode, status: Status) -> u64 {
        match status.is_directory() && status.changed_ns() == status.modified_ns() {
            true => status.born_ns().unwrap_or(status.changed_ns()),
            false if status.is_regular() || status.is_directory() => {
                self.changed_ns_without_pins(file, status)
            }
            // Nothing accounts for the pins of a symbolic link.
            false => status.born_ns().unwrap_or(status.modified_ns()),
        }
    }

    /// None of them has been undone while one of its ranks has a lease.
    fn epochs_of(&self, incarnation: Incarnation) -> io::Result<Vec<Records>> {
        Ok(self.all_epochs()?.into_iter().filter(|it| it.incarnation == incarnation).collect())
    }
}
