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

    /// The latter for all names.
    pub(crate) fn fillings(&self) -> io::Result<Vec<(Name, FileId)>> {
        let past = Past::read(self.journal, self.epochs.clone(), &[])?;
        let last = |(name, story): (Name, Story)| Some((name, filling(story.latest().last()?.2)?));
        Ok(Story::all(&past)?.into_iter().filter_map(last).collect())
    }
}

fn filling(step: Step) -> Option<FileId> {
    if let State::Filled(file) = step.state { file } else { None }
}
