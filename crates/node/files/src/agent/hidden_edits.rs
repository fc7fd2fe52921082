//! Finds out whether an input that was mapped at a snapshot may have been edited and put back with its old time.

use super::file_manager::FileManager;
use super::outputs::has_handled;
use crate::places::Domain;
use cutline_protocol::Epoch;
use cutline_undo::identity::Inode;
use cutline_undo::reads::{Change, Version};
use std::io;
use std::path::Path;

impl FileManager {
    /// For a file that has the size and the time of modification that it had at the snapshot of `epoch`, when its time of
    /// change was `changed_ns`.
    pub fn may_hide_an_edit(&self, path: &Path, changed_ns: u64, epoch: Epoch) -> io::Result<bool> {
        let real = path.canonicalize()?;
        let Some(file) = Inode::open(&real)? else { return Ok(true) };
        let domain = self.layout.domain(&real, file.file_system.medium());
        // Nothing lasting tells there what the job itself has done.
        let Some(journal) = self.layout.journal(domain).filter(|_| domain != Domain::Local) else {
            return Ok(false);
        };
        let now = Version::of(file.id, file.status()?);
        // The snapshot has no count of links. Another job that reads the file may have added one.
        let links = now.links + 1 - journal.count_names(&file)?.1.max(1);
        let is_handled = || Ok(self.is_changed_by_job(path, epoch) || has_handled(&journal, file.id)?);
        let versions = [Version { changed_ns, links, ..now }, now];
        Ok(journal.change_between(versions, &file, &is_handled)? == Change::Hidden)
    }
}
