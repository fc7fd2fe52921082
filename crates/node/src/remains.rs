//! Recognises the files of an unfinished run of this very command, when every disk that knew the run is gone.
//!
//! Such a start looks like a first one, and would append to what is there. Only the undo journal in the working
//! folder is left to tell, so a cluster's nodes sign it with their command.

use crate::Config;
use cutline_protocol::JobId;
use std::fs;
use std::path::{Path, PathBuf};

const JOURNAL_PREFIX: &str = ".cutline-";
const SIGNATURE: &str = "command";

impl Config {
    pub(crate) fn sign_journal(&self, job: JobId) {
        let signature = self.journal_of(job).join(SIGNATURE);
        if !self.is_local() && !self.is_signed(&self.journal_of(job)) {
            let _ = fs::write(signature, self.signature());
        }
    }

    /// Why `job` must not start from the beginning here.
    pub(crate) fn objection_to_starting(&self, job: JobId) -> Option<String> {
        let journal = self.signed_journals().find(|it| !self.is_local() && *it != self.journal_of(job))?;
        Some(format!(
            "{} belongs to an unfinished run of this command, and no machine here has its snapshots; to resume it, \
             give its --dir or --archive; to start anew, remove its output and use --fresh, or delete that folder",
            journal.display()
        ))
    }

    /// The user has said to start anew.
    pub fn disown_unfinished_runs(&self) {
        self.signed_journals().for_each(|journal| drop(fs::remove_file(journal.join(SIGNATURE))));
    }

    fn signed_journals(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&self.working_folder).into_iter().flatten().flatten();
        entries
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(JOURNAL_PREFIX))
            .map(|entry| entry.path())
            .filter(|journal| self.is_signed(journal))
    }

    fn is_signed(&self, journal: &Path) -> bool {
        fs::read_to_string(journal.join(SIGNATURE)).is_ok_and(|text| text == self.signature())
    }

    fn signature(&self) -> String {
        self.settings.shape.command.to_string()
    }

    fn journal_of(&self, job: JobId) -> PathBuf {
        self.working_folder.join(format!("{JOURNAL_PREFIX}{job}"))
    }
}
