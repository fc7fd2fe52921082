//! Judges what has happened between a suspension's cut and its end, as a resume in place would.
//!
//! A move only takes the job's own changes back. It cannot keep another program's work apart from them, nor give the
//! redone work a delivery a second time. So a job to which either has happened can be resumed only where it is.

use super::{MovingList, identity_of};
use crate::RollbackError;
use crate::agent::error::without_advice;
use crate::agent::file_manager::FileManager;
use crate::agent::outputs;
use crate::agent::undo_log::Journal;
use cutline_undo::identity::Status;
use std::io;
use std::path::{Path, PathBuf};

impl FileManager {
    /// Returns the files in the job's directory that the redone work is going to read again.
    pub(super) fn check_lost_work(&self, journal: &Journal, list: &MovingList) -> io::Result<Vec<PathBuf>> {
        let strict = journal.clone().stopping_if_taken(true).excluding(self.layout.excluded());
        let written = |which| outputs::written_by(journal, list.snapshot, which);
        cutline_undo::check_taken_since(journal, list.snapshot)
            .and_then(|()| {
                cutline_undo::check_records(&strict, list.snapshot, list.incarnation, Some(&written))
            })
            .map_err(|error| match error {
                RollbackError::Taken(_) => io::Error::other(error.cause()),
                error => io::Error::other(without_advice(&error)),
            })?;
        let received = journal.received_since(list.snapshot)?;
        let is_guarded = |path: &&Path| !self.layout.excludes(path) && outputs::may_list(&self.layout, path);
        let inputs = Vec::from_iter(received.inputs.iter().filter(|it| is_guarded(&&*it.real)));
        let changed = inputs.iter().filter(|read| {
            // One that only grows is as good as it was.
            let is_as_read =
                |now: Status| now.modified_ns() == read.modified_ns || now.size_bytes() > read.size_bytes;
            identity_of(&read.real) != Some(read.file) || !Status::at(&read.real).is_ok_and(is_as_read)
        });
        let names = if received.waiting.is_empty() {
            Default::default()
        } else {
            journal.changed_since(list.snapshot)?.paths
        };
        let waiting =
            names.iter().filter(|it| identity_of(it).is_some_and(|it| received.waiting.contains(&it)));
        let mut delivered =
            received.used_up.iter().chain(waiting).map(|it| &**it).chain(changed.map(|it| &*it.real));
        if let Some(path) = delivered.find(is_guarded) {
            return Err(io::Error::other(format!(
                "another program has changed {} while it stopped",
                path.display()
            )));
        }
        Ok(Vec::from_iter(
            inputs.iter().filter(|it| it.real.starts_with(&list.root)).map(|it| it.real.to_path_buf()),
        ))
    }
}
