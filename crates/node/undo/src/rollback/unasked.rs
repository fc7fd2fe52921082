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
        (incarnation, target): (Incarnation, Epoch),
        mut outputs: BTreeSet<PathBuf>,
    ) -> io::Result<BTreeSet<PathBuf>> {
        // Before the records, each of which is there before its change. A directory that has gone has a check of its own.
        let is_gone = |path: &Path| Status::fresh(path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        outputs.retain(|path| Status::fresh(crate::disk::parent(path)).is_ok() && is_gone(path));
        if outputs.is_empty() {
            return Ok(outputs);
        }
        let mut epochs = self.epochs_from(target)?;
        epochs.retain(|it| it.incarnation < incarnation);
        let past = Past::read(self, epochs, &["name", "inode"])?;
        let is_recorded = |path: &Path| name_at(path).is_some_and(|it| past.entry(&it).is_some());
        outputs.retain(|path| !path.ancestors().any(is_recorded));
        if outputs.is_empty() || has_shown_anything(self, &past)? { Ok(outputs) } else { Ok(BTreeSet::new()) }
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
