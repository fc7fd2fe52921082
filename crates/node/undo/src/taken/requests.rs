//! What the journal can tell about requests to a script that have been made twice. Any file may be a request.

use super::events::{ARRIVING, Event, PLACED};
use super::turns::{LEFT, State, Step, Story};
use crate::identity::FileId;
use crate::journal::Journal;
use crate::notes::Note;
use crate::past::Past;
use crate::reads::name_at;
use crate::record::{Entry, Key, Name};
use crate::records::Records;
use cutline_protocol::{Block, Epoch, Incarnation};
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Some epochs of the incarnation that is running.
pub struct Work<'a> {
    journal: &'a Journal,
    epochs: Vec<Records>,
    /// It begins at the restore.
    is_first: bool,
}

impl Journal {
    /// Whether lost work that is still being redone has written or placed any file.
    pub fn has_lost_output(&self) -> io::Result<bool> {
        Ok(self.read_redone()?.values().any(|it| it.done_at.is_none()) || self.has_lost_any(None)?)
    }

    pub fn work(&self, incarnation: Incarnation, range: Range<Epoch>) -> io::Result<Work<'_>> {
        let mut epochs = self.epochs_from(range.start)?;
        epochs.retain(|it| it.incarnation == incarnation && it.epoch < range.end);
        Ok(Work { journal: self, epochs, is_first: range.start == Epoch(0) })
    }
}

impl Work<'_> {
    /// Whether it has taken another file than `present` from `name`. A call that fails leaves a record too.
    pub fn has_emptied(&self, name: &Name, present: FileId) -> io::Result<bool> {
        for records in &self.epochs {
            records.refresh(&Key::of_name(name, "name"))?;
            if matches!(records.entry(name)?, Some(Entry::File(file)) if file != present) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `file` is at `path` because this work has moved a directory there, in which it has not emptied that name.
    pub fn has_brought(&self, path: &Path, file: FileId) -> io::Result<bool> {
        if name_at(path).map_or(Ok(false), |it| self.has_emptied(&it, file))? {
            return Ok(false);
        }
        let way = Vec::from_iter(path.ancestors().map_while(name_at));
        for (inner, name) in way.iter().zip(way.iter().skip(1)) {
            for records in &self.epochs {
                records.refresh(&Key::of_name(name, LEFT))?;
                if records.shows_filling(name, inner.directory)? && self.has_moved(inner.directory)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// False for one that it has made, and for one that somebody has put under a name which it had emptied.
    fn has_moved(&self, directory: FileId) -> io::Result<bool> {
        let past = Past::read(self.journal, self.epochs.clone(), &["name"])?;
        Ok(past.all_names().any(|(_, entry)| entry == Entry::Directory(directory)))
    }

    /// Tells its last call on `name` from others, with what that has put there if it is over and that is known.
    pub(crate) fn last_call(&self, name: &Name) -> io::Result<Option<(u64, Option<FileId>)>> {
        Ok(Story::of(&self.epochs, name)?.latest().last().map(|it| (it.2.call, filling(it.2))))
    }

    /// The latter for all names.
    pub(crate) fn fillings(&self) -> io::Result<Vec<(Name, FileId)>> {
        let past = Past::read(self.journal, self.epochs.clone(), &[])?;
        let last = |(name, story): (Name, Story)| Some((name, filling(story.latest().last()?.2)?));
        Ok(Story::all(&past)?.into_iter().filter_map(last).collect())
    }

    /// Call this on the block's own machine, whose cache has the notes.
    pub fn emptied_by(&self, block: Block) -> io::Result<BTreeSet<PathBuf>> {
        let mut paths = BTreeSet::new();
        for records in &self.epochs {
            for note in records.notes(Some(block))?.into_iter().flat_map(|(_, notes)| notes) {
                if let Note::Touched { path, directory: Some(_), file: None, .. } = note {
                    paths.insert(path.to_path_buf());
                }
            }
        }
        Ok(paths)
    }

    /// Whether any rank may have put a file in place that lost work had put there too. Just after a restore the name
    /// does not matter, since a request may have a new one each time.
    pub fn may_have_repeated_a_request(&self) -> io::Result<bool> {
        let mut put = BTreeSet::new();
        for records in &self.epochs {
            put.extend(records.all::<(Name, Event)>(&[PLACED, ARRIVING])?.into_iter().map(|(name, _)| name));
        }
        if put.is_empty() {
            return Ok(false);
        }
        let first = self.epochs.iter().map(|it| it.epoch).min();
        let mut left = self.journal.read_redone()?;
        left.retain(|_, it| it.done_at.is_none() || it.done_at > first);
        Ok(left.keys().any(|it| self.is_first || name_at(it).is_some_and(|it| put.contains(&it)))
            || self.journal.has_lost_any(Some(&put).filter(|_| !self.is_first))?)
    }
}

fn filling(step: Step) -> Option<FileId> {
    if let State::Filled(file) = step.state { file } else { None }
}
