//! Finds a script that has taken committed files without asking, and that the lost work may have set off.
//!
//! A packer that is set off by a marker of the lost work would meet that marker again, and pack an empty directory over its
//! archive. It makes the same calls as an archiver that is safe to repeat. So the run stops, unless the user's scripts ask.

use super::ownership::Ownership;
use crate::identity::Status;
use crate::journal::Journal;
use crate::past::Past;
use crate::reads::name_at;
use crate::record::Write;
use cutline_protocol::{Epoch, Incarnation};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

impl Journal {
    /// Those of the `outputs` that the job had at the cut of `target` which somebody else has taken since. None if the work
    /// that a rollback for `incarnation` undoes has changed nothing that a script could see.
    pub fn taken_outputs(
        &self,
        at: (Incarnation, Epoch),
        outputs: BTreeSet<PathBuf>,
    ) -> io::Result<BTreeSet<PathBuf>> {
        match self.gone_since(at, outputs)? {
            Some((gone, past)) if has_shown_anything(self, &past)? => Ok(gone),
            // The rollback would bring back a file that was open at the cut, whose taker has all that it held (B2545).
            Some((mut gone, past)) => {
                let homes =
                    BTreeSet::from_iter(past.originals.values().flatten().filter_map(|it| it.home.as_ref()));
                gone.retain(|path| name_at(path).is_some_and(|it| homes.contains(&it)));
                Ok(gone)
            }
            None => Ok(BTreeSet::new()),
        }
    }

    /// Likewise, whatever that work has done.
    pub fn gone_outputs(
        &self,
        at: (Incarnation, Epoch),
        outputs: BTreeSet<PathBuf>,
    ) -> io::Result<BTreeSet<PathBuf>> {
        Ok(self.gone_since(at, outputs)?.map(|it| it.0).unwrap_or_default())
    }

    /// The snapshot to which the last rollback has gone back.
    pub fn last_target(&self) -> io::Result<Epoch> {
        Ok(Epoch(self.numbered("undone")?.last().map_or(0, |([_, target], _)| *target)))
    }

    /// None if there are none.
    fn gone_since(
        &self,
        (incarnation, target): (Incarnation, Epoch),
        mut outputs: BTreeSet<PathBuf>,
    ) -> io::Result<Option<(BTreeSet<PathBuf>, Past)>> {
        // Before the records, each of which is there before its change. A directory that has gone has a check of its own.
        let is_gone = |path: &Path| Status::fresh(path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        outputs.retain(|path| Status::fresh(crate::disk::parent(path)).is_ok() && is_gone(path));
        if outputs.is_empty() {
            return Ok(None);
        }
        // So do the directories on the way, which a running job may be removing.
        let way = |path: PathBuf| (Vec::from_iter(path.ancestors().filter_map(name_at)), path);
        let ways = Vec::from_iter(outputs.into_iter().map(way));
        let mut epochs = self.epochs_from(target)?;
        epochs.retain(|it| it.incarnation < incarnation);
        let past = Past::read(self, epochs, &["name", "inode"])?;
        let unrecorded = ways.into_iter().filter(|(way, _)| way.iter().all(|it| past.entry(it).is_none()));
        let outputs = BTreeSet::from_iter(unrecorded.map(|it| it.1));
        Ok((!outputs.is_empty()).then_some((outputs, past)))
    }
}

/// A file that was only held open at the cut has records too.
fn has_shown_anything(journal: &Journal, past: &Past) -> io::Result<bool> {
    let ownership = Ownership::read(journal, past)?;
    let mut has_written = past.originals.keys().any(|it| ownership.has_written(*it));
    for records in past.epochs.iter().filter(|_| ownership.has_lost_power()) {
        has_written |= !records.all::<Write>(&[Write::KIND])?.is_empty();
    }
    Ok(has_written || !past.names.is_empty())
}
