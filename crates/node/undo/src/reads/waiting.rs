//! Deliveries that were waiting at a loss, under a name that the lost work had emptied.
//!
//! The rollback sets such a file aside to put the old one back. The redone removal then puts it in that one's place, in one
//! step, since a script that found the name empty would deliver the next. Whatever else the lost work had taken from that name is read
//! from its copy, and needs no second removal.

use super::{Lost, Own, name_hash};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::record::{KeyHash, Name};
use cutline_protocol::Incarnation;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

/// Stands for a delivery that the lost work has gone on to change. A copy cannot take that change again, so it counts as gone.
pub(super) const SPENT: FileId = FileId(0);

/// Of all the losses whose work is still being redone.
#[derive(Default)]
pub struct Waiting {
    files: BTreeSet<(KeyHash, FileId)>,
    /// Those that later lost work has removed.
    used: BTreeSet<FileId>,
}

/// What the rollbacks after incarnation `first`, and up to `last`, have set aside from `name`. The latest comes first.
fn asides(
    directory: &Inode,
    name: &Path,
    [first, last]: [Incarnation; 2],
) -> io::Result<Vec<(PathBuf, FileId)>> {
    let mut all = Vec::new();
    for aside in (first.0 + 1..=last.0).rev().map(|it| Journal::aside_name(name, Incarnation(it))) {
        let found = Inode::open_in(&directory.fd, &aside)?.filter(|it| it.glance.is_regular());
        all.extend(found.map(|it| (aside, it.id)));
    }
    Ok(all)
}

impl Waiting {
    pub fn of(all: &[Own]) -> Self {
        let mut waiting = Self::default();
        for (name, files) in all.iter().flat_map(|it| &it.emptied) {
            waiting.files.extend(files.iter().map(|it| (*name, *it)));
            waiting.used.extend(files.iter().filter(|file| all.iter().any(|it| it.has_recorded(**file))));
        }
        waiting
    }

    fn at(&self, name: &Name) -> Vec<FileId> {
        let hash = name_hash(name);
        self.files.range((hash, FileId(0))..=(hash, FileId(u64::MAX))).map(|it| it.1).collect()
    }

    pub fn has_name(&self, name: &Name) -> bool {
        !self.at(name).is_empty()
    }

    pub fn has_file(&self, file: FileId) -> bool {
        self.files.iter().any(|it| it.1 == file)
    }

    pub fn add(&mut self, earlier: Self) {
        self.files.extend(earlier.files);
    }

    /// The present name of the delivery that is to follow what `name` has now. A later rollback has gone further back.
    pub fn next(&self, directory: &Inode, name: &Path, now: Incarnation) -> io::Result<Option<PathBuf>> {
        let files = self.at(&Name { directory: directory.id, name: name.into() });
        let all = if files.is_empty() { Vec::new() } else { asides(directory, name, [Incarnation(1), now])? };
        Ok(all.into_iter().find(|it| files.contains(&it.1)).map(|it| it.0))
    }

    /// Whether a delivery would be skipped if the job emptied `name` as the `lost` work did. One may have come during the rollback, or
    /// somebody may have removed one that was set aside, or a power cut may have left it in doubt.
    pub fn lacks_any(
        &self,
        lost: &Lost,
        (directory, name): (&Inode, &Path),
        now: Incarnation,
    ) -> io::Result<bool> {
        let entry = Name { directory: directory.id, name: name.into() };
        if lost.own.perhaps_waiting.contains(&name_hash(&entry)) {
            return Ok(true);
        }
        let Some(expected) = lost.own.emptied.get(&name_hash(&entry)) else { return Ok(false) };
        let asides =
            Vec::from_iter(asides(directory, name, [lost.incarnation, now])?.into_iter().map(|it| it.1));
        let present = Inode::open_in(&directory.fd, name)?.map(|it| it.id);
        let is_gone = |it: &FileId| !(asides.contains(it) || present == Some(*it) || self.used.contains(it));
        Ok(asides.iter().any(|it| !self.has_file(*it)) || expected.iter().any(is_gone))
    }
}

impl Journal {
    pub fn waiting(&self) -> io::Result<Waiting> {
        self.all_lost_changes().map(|all| Waiting::of(&all))
    }
}
