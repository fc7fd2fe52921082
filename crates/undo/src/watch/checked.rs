//! The watched files whose bytes are held against the job's receipts (see [`crate::receipts`]).

use super::marks::{By, Mark, Stage};
use super::{Lease, Watch};
use crate::identity::FileId;
use std::io;
use std::path::PathBuf;

/// A file that a script may have seen finished, and so may edit while the job is making it again.
pub(crate) struct Checked {
    pub path: PathBuf,
    pub file: FileId,
    /// The journal's link to it, and the copy that was made when the job closed it.
    pub pin: PathBuf,
    pub copy: Option<PathBuf>,
    pub is_log: bool,
    pub is_unfinished: bool,
    /// How many of the job's processes are writing it. None unless it has been watched since the rollback or its creation.
    pub writers: Option<u32>,
    hash: u64,
}

impl Watch {
    fn describe(&self, Mark { hash, path, state, .. }: Mark) -> Option<Checked> {
        let may_be_taken =
            state.minds_edits() || (state.may_lack_closes && !state.has_other_writers && !state.is_log);
        let kept = state.kept.filter(|_| may_be_taken)?;
        Some(Checked {
            path,
            file: kept.stands_for.unwrap_or(kept.file),
            pin: self.journal.watch_pin_path(kept.file),
            copy: self.source(kept).filter(|_| kept.by != By::Pin),
            is_log: state.is_log,
            is_unfinished: kept.stage == Stage::Unfinished,
            writers: Some(kept.writers).filter(|it| *it < u32::MAX / 2),
            hash,
        })
    }

    pub(crate) fn all_checked(&self) -> io::Result<Vec<Checked>> {
        self.peek_all().filter_map(|mark| mark.map(|it| self.describe(it)).transpose()).collect()
    }

    pub(crate) fn checked(&self, file: FileId) -> io::Result<Option<Checked>> {
        let Some(hash) = (if self.is_empty() { None } else { self.hash_of(file)? }) else { return Ok(None) };
        Ok(self.peek(hash)?.and_then(|it| self.describe(it)).filter(|it| it.file == file))
    }

    /// The error that asks for a restore, since somebody has edited the file. None if its watch has just ended.
    pub(crate) fn report_edit(&self, edited: &Checked, lease: Lease) -> io::Result<Option<io::Error>> {
        Ok(self.lock(edited.hash, lease)?.map(|mut mark| self.give_up(&mut mark)))
    }
}
