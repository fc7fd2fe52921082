//! The paths at which lost work has both written a file and read it or looked at it.
//!
//! Redone work must meet no change of anybody else's there, even once it has finished the file or gone further with it. So
//! they are checked until the first commit after the rollback, whatever has become of their marks.

use super::Watch;
use crate::identity::{FileId, RawPath};
use crate::record::Key;
use crate::records::Records;
use cutline_protocol::Epoch;
use std::collections::BTreeMap;
use std::io;

/// Each with whether it is a log.
pub(crate) type ReadBack = BTreeMap<RawPath, bool>;

fn list_key() -> Key {
    Key::of_file(FileId(0), "read-back")
}

fn passed_key() -> Key {
    Key::of_file(FileId(0), "read-back-passed")
}

fn listed(records: &Records, floor: Epoch) -> io::Result<ReadBack> {
    records.refresh(&list_key())?;
    let list = records.read::<(Epoch, ReadBack)>(&list_key())?;
    Ok(list.filter(|(target, _)| floor <= *target).unwrap_or_default().1)
}

impl Watch {
    fn records(&self) -> Records {
        self.journal.rollback_records(self.incarnation)
    }

    /// For the rollback to `target`, which adds the paths of the last one if nothing has been committed since.
    pub(crate) fn list_read_back(&self, target: Epoch, mut paths: ReadBack) -> io::Result<()> {
        for ([earlier, _], _) in self.journal.numbered("incarnation")? {
            let earlier = self.journal.rollback_records(cutline_protocol::Incarnation(earlier));
            listed(&earlier, target)?
                .into_iter()
                .for_each(|(path, is_log)| _ = paths.entry(path).or_insert(is_log));
        }
        if paths.is_empty() || !self.journal.stops_if_taken {
            return Ok(());
        }
        self.records().create(&list_key(), &(target, paths))?;
        crate::disk::sync(&self.records().shard(&list_key()))
    }

    /// Comes before the agent itself replaces files.
    pub(super) fn forget_read_back(&self) -> io::Result<()> {
        self.records().remove(&list_key()).map(drop)
    }

    pub(crate) fn read_back(&self) -> io::Result<ReadBack> {
        if !self.journal.stops_if_taken {
            return Ok(ReadBack::new());
        }
        let paths = listed(&self.records(), self.journal.floor()?)?;
        // The floor stays behind if older commits are kept, and a script that has waited for the newest may go ahead.
        let may_be_confirmed = || {
            Ok::<_, io::Error>(
                self.records().read::<()>(&passed_key())?.is_some() && self.journal.was_asked()?,
            )
        };
        Ok(if paths.is_empty() || may_be_confirmed()? { ReadBack::new() } else { paths })
    }

    /// A snapshot has found them all unchanged.
    pub(crate) fn note_read_back_passed(&self) -> io::Result<()> {
        self.records().create(&passed_key(), &()).map(drop)
    }
}
