//! Notices that a command like `find . -type l -delete` has removed a journal's symbolic links (B984).
//!
//! Its records are such links, so no rollback can reach the last commit any more. The next commit needs none of them,
//! and so the node asks for one at once.

use super::file_manager::FileManager;
use super::roster::Roster;
use super::undo_log::Journal;
use crate::page::Page;
use cutline_protocol::Epoch;
use std::io;
use std::sync::{Mutex, Weak};
use std::time::Duration;

/// It looks twice, so that the command has ended, and is not one that removes the whole journal.
pub(super) fn look_at(journal: &Journal, roster: &Weak<Mutex<Roster>>) -> Option<()> {
    let incarnation = roster.upgrade()?.lock().ok()?.incarnation;
    let lacks_links = || {
        journal.created_ns().is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
            && journal.has_begun(incarnation).is_ok_and(|it| it)
    };
    lacks_links().then(|| std::thread::sleep(Duration::from_secs(1)))?;
    lacks_links().then(|| journal.note_creation_again())?.ok()?;
    roster.upgrade()?.lock().ok()?.tidied = Some(journal.directory.clone());
    Some(())
}

impl FileManager {
    /// Once for each time that this has happened: a warning, and the epoch after which a commit is needed. There is none
    /// for a job that has never been saved and is not meant to be.
    pub fn take_tidied(&self) -> Option<(String, Option<Epoch>)> {
        let mut roster = self.roster();
        let journal = roster.tidied.take()?;
        let epoch = roster.ranks.values().map(|it| Page::within(&it.page).epoch()).max()?;
        let warning = format!(
            "another program has deleted the symbolic links in {}, so the job cannot survive a loss until its next \
             snapshot; keep `find` out of that directory",
            journal.display()
        );
        Some((warning, Some(epoch).filter(|it| *it > Epoch(0) || !self.is_unprotected)))
    }
}
