//! What other blocks have done on a machine's own disks, that a block which came here would never have seen.
//!
//! The agent draws it up at each restore and snapshot, and the ranks keep it current from the log.

use crate::identity::{FileId, RawPath, is_folder, moved};
use crate::journal::record::{Change, Record};
use crate::places::{Domain, Layout};
use crate::vantage::Vantage;
use cutline_protocol::{Block, Epoch};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// What a stranger has done at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Deed {
    /// Without it there would be nothing.
    Made,
    /// The name would be there all the same.
    Changed,
    /// It has taken away something from before the job, or brought it here.
    Moved,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Strangers {
    /// That of the block to which the others are strangers.
    pub vantage: Vantage,
    /// Those that may still be at work here.
    pub neighbours: BTreeMap<Block, Vantage>,
    pub deeds: BTreeMap<RawPath, Deed>,
    /// The inputs that they have changed, which may have other names.
    pub files: BTreeSet<FileId>,
    /// Records of earlier epochs are accounted for.
    pub next_epoch: Epoch,
}

impl Strangers {
    pub(crate) fn is_empty(&self) -> bool {
        self.neighbours.is_empty() && self.deeds.is_empty()
    }

    /// Whether the way to `path` leads through a stranger's work. Having a folder in common does no harm.
    pub(crate) fn bar(&self, path: &Path) -> bool {
        let bars = |(step, deed): (&RawPath, &Deed)| *deed == Deed::Moved || !is_folder(step);
        path.ancestors().filter_map(|step| self.deeds.get_key_value(step)).any(bars)
    }

    pub(crate) fn deeds_in(&self, folder: &Path) -> impl Iterator<Item = (&Path, Deed)> {
        self.deeds_under(folder).filter(move |(path, _)| path.parent() == Some(folder))
    }

    fn deeds_under(&self, top: &Path) -> impl Iterator<Item = (&Path, Deed)> {
        let from_top = self.deeds.range(RawPath::from(top)..).map(|(path, deed)| (&**path, *deed));
        from_top.take_while(move |(path, _)| path.starts_with(top))
    }

    pub(crate) fn take_in(&mut self, layout: &Layout, domain: Domain, Record { block, change, .. }: &Record) {
        let is_apart =
            |theirs: &Vantage| change.paths().any(|it| !self.vantage.shares(theirs, layout, domain, it));
        if !self.neighbours.get(block).is_some_and(is_apart) {
            // A block that has put a file of its own in a stranger's place is free to use it.
            for path in change.paths() {
                self.deeds.remove(path);
                change.file().inspect(|file| _ = self.files.remove(file));
            }
            return;
        }
        match change {
            Change::Created { path } => self.note(path, Deed::Made),
            Change::Removed { path, .. } => self.note(path, Deed::Moved),
            Change::Renamed { from, to, .. } => {
                self.note(from, Deed::Moved);
                let brought =
                    self.deeds_under(from).filter_map(|(it, deed)| Some((moved(it, from, to)?, deed)));
                brought.collect::<Vec<_>>().iter().for_each(|(path, deed)| self.note(path, *deed));
            }
            _ => {
                change.paths().for_each(|path| self.note(path, Deed::Changed));
                let is_input = |path: &Path| self.deeds.get(path) != Some(&Deed::Made) && !is_folder(path);
                self.files.extend(change.file().filter(|_| change.paths().any(is_input)));
            }
        }
    }

    fn note(&mut self, path: &Path, deed: Deed) {
        let known = self.deeds.entry(path.into()).or_insert(deed);
        if (*known, deed) == (Deed::Changed, Deed::Moved) {
            *known = deed;
        }
    }
}
