//! What the job has done with a name in one epoch. There is at most one record of each kind for a name.

use crate::identity::FileId;
use crate::journal::Journal;
use crate::record::{Entry, Key, Name};
use crate::records::Records;
use crate::sheets::{NameRecords, Stem};
use cutline_protocol::{Epoch, Incarnation};
use serde::{Deserialize, Serialize};
use std::io;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Event {
    /// The job has made or changed this file there. It alone is recorded after the fact. None if the file was gone at once.
    Placed(Option<FileId>),
    /// A rollback that has not ended has put the snapshot's file there, in the place of what was `Placed`.
    Restored(FileId),
    /// The job may have put this file in the place of another.
    Arriving(FileId),
    /// It may have done so more than once.
    ArrivingAgain,
    /// The job may have left the name empty. Whoever fills the name again removes this record.
    Emptied,
    /// A second call has relied on that record, so its removal proves nothing.
    EmptiedAgain,
    /// The job may have filled the name after it had emptied it. Unless that `is_ordered`, a power cut may keep the
    /// removal of `Emptied` and lose the file.
    Refilled { is_ordered: bool },
    /// The job has found the name empty, although it had placed a file there in this epoch and not removed it.
    Missed(Epoch),
}

pub(crate) const PLACED: &str = "placed";
pub(crate) const EMPTIED: &str = "emptied";
pub(crate) const MISSED: &str = "missed";
pub(crate) const ARRIVING: &str = "arriving";
pub(crate) const ARRIVING_AGAIN: &str = "arriving-again";
pub(crate) const EMPTIED_AGAIN: &str = "emptied-again";
pub(crate) const REFILLED: &str = "refilled";
/// The kinds that may explain why a placed file is not there.
pub(super) const EXCUSES: [&str; 5] = [ARRIVING, ARRIVING_AGAIN, EMPTIED, EMPTIED_AGAIN, REFILLED];

impl Event {
    pub(crate) fn key(self, name: &Name) -> Key {
        Key::of_name(name, self.kind())
    }

    pub(crate) fn kind(self) -> &'static str {
        match self {
            Self::Placed(_) | Self::Restored(_) => PLACED,
            Self::Arriving(_) => ARRIVING,
            Self::ArrivingAgain => ARRIVING_AGAIN,
            Self::Emptied => EMPTIED,
            Self::EmptiedAgain => EMPTIED_AGAIN,
            Self::Refilled { .. } => REFILLED,
            Self::Missed(_) => MISSED,
        }
    }

    /// Whether it shows that the job may have emptied the name at some time.
    pub(super) fn shows_removal(self) -> bool {
        matches!(self, Self::Emptied | Self::EmptiedAgain | Self::Refilled { .. })
    }
}

/// The sole right to remove a name's `Emptied`. If its holder dies, that record stays, which only excuses more.
pub struct RefillLock {
    records: Records,
    name: Name,
}

impl RefillLock {
    const KIND: &str = "refilling";

    /// It does not wait.
    pub(crate) fn take(records: &Records, name: &Name) -> io::Result<Option<Self>> {
        Self::take_by(records, name, |key| records.put_mark(key))
    }

    pub(crate) fn take_by(
        records: &Records,
        name: &Name,
        put_mark: impl FnOnce(&Key) -> io::Result<bool>,
    ) -> io::Result<Option<Self>> {
        let is_first = put_mark(&Key::of_name(name, Self::KIND))?;
        Ok(is_first.then(|| Self { records: records.clone(), name: name.clone() }))
    }
}

impl Drop for RefillLock {
    fn drop(&mut self) {
        let _ = self.records.remove(&Key::of_name(&self.name, Self::KIND));
    }
}

impl Records {
    pub(crate) fn has_event(&self, name: &Name, kind: &str) -> io::Result<bool> {
        NameRecords::find(self, Stem::of(name))?.has(kind)
    }

    /// If not, a file that has come to `name` in this epoch is somebody else's.
    pub(crate) fn may_have_filled(&self, name: &Name) -> io::Result<bool> {
        self.refresh(&Key::of_name(name, PLACED))?;
        Ok(self.entry(name)? == Some(Entry::Absent)
            || self.has_event(name, ARRIVING)?
            || self.has_event(name, REFILLED)?)
    }
}

impl Journal {
    /// Whether `incarnation` may have put a file at `name`, in an epoch whose records are still there.
    pub fn may_have_filled(&self, incarnation: Incarnation, name: &Name) -> io::Result<bool> {
        let epochs = self.epochs_from(Epoch(0))?.into_iter().filter(|it| it.incarnation == incarnation);
        epochs.map(|it| it.may_have_filled(name)).find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))
    }
}
