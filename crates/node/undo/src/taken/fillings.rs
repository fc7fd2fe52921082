//! What the running job has put under a name, by its last call there.

use super::turns::{State, Step, Story};
use crate::identity::FileId;
use crate::journal::Journal;
use crate::past::Past;
use crate::record::Name;
use crate::records::Records;
use cutline_protocol::{Epoch, Incarnation};
use std::io;
use std::ops::Range;

/// Some epochs of the incarnation that is running.
pub(crate) struct Work<'a> {
    journal: &'a Journal,
    epochs: Vec<Records>,
}

impl Journal {
    pub(crate) fn work(&self, incarnation: Incarnation, range: Range<Epoch>) -> io::Result<Work<'_>> {
        let mut epochs = self.epochs_from(range.start)?;
        epochs.retain(|it| it.incarnation == incarnation && it.epoch < range.end);
        Ok(Work { journal: self, epochs })
    }
}

impl Work<'_> {
    /// Tells its last call on `name` from others, with what that has put there if it is over and that is known.
    pub(crate) fn last_call(&self, name: &Name) -> io::Result<Option<(u64, Option<FileId>)>> {
        Ok(Story::of(&self.epochs, name)?.latest().last().map(|it| (it.2.call, filling(it.2))))
    }

    /// Whether its last call on `name` may have taken that from `file`. One that has found nothing there afterwards may have been
    /// the file's creation, which a script has followed at once.
    pub(crate) fn has_displaced(&self, name: &Name, file: FileId) -> io::Result<bool> {
        let last = Story::of(&self.epochs, name)?.latest().last().map(|it| it.2.state);
        Ok(last.is_some_and(|it| it != State::Filled(None) && it != State::Filled(Some(file))))
    }

    /// What the last call on each name has put there, where that is known.
    pub(crate) fn fillings(&self) -> io::Result<Vec<(Name, FileId)>> {
        let past = Past::read(self.journal, self.epochs.clone(), &[])?;
        let last = |(name, story): (Name, Story)| Some((name, filling(story.latest().last()?.2)?));
        Ok(Story::all(&past)?.into_iter().filter_map(last).collect())
    }
}

fn filling(step: Step) -> Option<FileId> {
    if let State::Filled(file) = step.state { file } else { None }
}
