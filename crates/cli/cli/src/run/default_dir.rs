//! Where a command in an allocation keeps its state if it has no `--dir`, and starts no Slurm step.
//!
//! The other commands look in `.cutline`, so that is used whenever it is free. But a script has several commands, and
//! the tasks of an array share their working directory.

use super::allocation::{array_task, hash_of_programs};
use crate::arguments::{DEFAULT_DIR, Run};
use cutline_agent::Layout;
use std::fs::{File, TryLockError};
use std::path::PathBuf;

pub(crate) const OWN_PREFIX: &str = ".cutline.state-";

pub(super) enum Choice {
    /// The lock keeps off a command that starts at the same moment.
    Usual {
        _lock: Option<File>,
    },
    Own(PathBuf),
}

pub(super) fn choose(run: &Run, has_archive: bool) -> Choice {
    let (usual, hash) = (Layout(DEFAULT_DIR.into()), hash_of_programs(run));
    let own = PathBuf::from(format!("{OWN_PREFIX}{hash:08x}"));
    if own.exists() {
        return Choice::Own(own);
    }
    let is_taken = usual.is_in_use() || crate::handover::holds_unfinished_job(&usual);
    // The release has not said which command it ran, and took this directory for all.
    let holder = crate::handover::read_config(&usual).map(|it| it["hash_of_programs"].as_u64());
    // Only the directory can tell `--once` that the job has run, so the next command must not take it over.
    let must_last = run.once && !has_archive;
    if (is_taken || must_last) && holder.is_some_and(|it| it.is_none_or(|it| it == u64::from(hash))) {
        return Choice::Usual { _lock: None };
    }
    // The lock does not reach other machines, on which an array's tasks start together.
    if is_taken || must_last || array_task().is_some() {
        return Choice::Own(own);
    }
    // What fails here fails again when the directory is used, and is explained there.
    match Layout::create_private(&usual.0).and_then(|()| File::open(&usual.0)).ok() {
        Some(lock) if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) => Choice::Own(own),
        _lock => Choice::Usual { _lock },
    }
}
