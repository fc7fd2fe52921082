//! Notices that a command like `find . -type l -delete` has removed a journal's symbolic links (B984).
//!
//! The few that last are made again from their spares. On a full disk, or in the journal of an earlier release, records are such
//! links too. The next commit needs none of those, and so the node asks for one at once.

use super::file_manager::FileManager;
use super::roster::Roster;
use super::undo_log::Journal;
use crate::page::Page;
use cutline_protocol::Epoch;
use std::io;
use std::path::Path;
use std::sync::{Mutex, Weak};
use std::time::Duration;

/// It looks twice, so that the command has ended, and is not one that removes the whole journal.
pub(super) fn look_at(journal: &Journal, roster: &Weak<Mutex<Roster>>) -> Option<()> {
    let incarnation = roster.upgrade()?.lock().ok()?.incarnation;
    let lacks_links = || {
        journal
            .directory
            .join("created")
            .symlink_metadata()
            .is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
            && journal.has_begun(incarnation).is_ok_and(|it| it)
    };
    lacks_links().then(|| std::thread::sleep(Duration::from_secs(1)))?;
    lacks_links().then(|| journal.note_creation_again())?.ok()?;
    roster.upgrade()?.lock().ok()?.tidied = Some(journal.directory.clone());
    Some(())
}

/// Comes before a command looks at the journals in its working directory.
pub fn bring_back_links_in(directory: &Path) -> io::Result<()> {
    let Ok(entries) = cutline_undo::disk::entries(directory) else { return Ok(()) };
    let mut journals = entries.iter().filter(|it| {
        it.path
            .file_name()
            .is_some_and(|name| name.as_encoded_bytes().starts_with(crate::places::HIDDEN_PREFIX.as_bytes()))
            && it.is_directory()
    });
    journals.try_for_each(|it| cutline_undo::link::bring_back_if_tidied(&it.path))
}

impl FileManager {
    /// Once for each time that this has happened: a warning, and the epoch after which a commit is needed. There is none
    /// for a job that has never been saved and is not meant to be.
    pub fn take_tidied(&self) -> Option<(String, Option<Epoch>)> {
        let mut roster = self.roster();
        let journal = roster.tidied.take()?;
        let epoch = roster.ranks.values().map(|it| Page::within(&it.page).epoch()).max()?;
        let warning = format!(
            "another program has deleted the symbolic links in {}, and cutline has made again those that it \
             could; keep `find` out of that directory",
            journal.display()
        );
        Some((warning, Some(epoch).filter(|it| *it > Epoch(0) || !self.is_unprotected)))
    }
}
