//! Keeps the copies of one job out of each other's `$TMPDIR`.
//!
//! They all have the same process ids, so a name like `$TMPDIR/scratch.$$` would be one file for all of them. On several
//! machines each block has a directory of its own. On one, the real `$TMPDIR` belongs to the first copy that comes, until that is over.

use super::Arrival;
use crate::agent::copied_directory::is_same;
use crate::agent::undo_log::unless_absent;
use crate::places::{Domain, HIDDEN_PREFIX, Layout, Places};
use cutline_protocol::JobId;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

impl Arrival {
    /// A file that the job has in a `$TMPDIR` which this command would have to share with the original, or with other copies.
    pub fn find_shared_temporary_file(&self) -> Option<&Path> {
        let (file, then) =
            (self.list.temporary_file.as_deref()?, self.list.temporary.as_ref()?.path.as_deref()?);
        let is_same = std::env::temp_dir().canonicalize().is_ok_and(|it| it == self.locate(then));
        let is_own = self.is_renamed() && !then.starts_with(&self.list.root);
        ((is_same && !is_own) || self.root.starts_with(then)).then_some(file)
    }
}

impl Places {
    /// For a resume. If another copy has the job's `$TMPDIR`, the job takes this command's. Returns the directory if that is no cure.
    pub fn claim_temporary(&self) -> io::Result<Option<PathBuf>> {
        let job = self.moved_job().unwrap_or(self.job);
        let layout = Layout::find(self);
        let (Some(journal), Some(temporary)) = (layout.journal(Domain::Shared), &layout.real_temporary)
        else {
            return Ok(None);
        };
        let Some(path) = temporary.path.as_deref().filter(|it| it.is_dir()) else { return Ok(None) };
        // A job that has not been moved only respects the claims of its copies.
        let is_alone = self.moved_job().is_none() && !claim_in(path, job).exists();
        if is_alone || claim(&claim_in(path, job), &journal.directory)? {
            return Ok(None);
        }
        temporary.after_move(&self.working_folder, Path::to_owned, false).note(&journal, self.job)?;
        let other = Layout::find(self).real_temporary.and_then(|it| it.path);
        let is_cured = other.map(|it| claim(&claim_in(&it, job), &journal.directory)).transpose()?;
        Ok((is_cured != Some(true)).then(|| path.into()))
    }

    /// Removes the claim of a copy that is over.
    pub fn tidy_claim(&self) {
        let link = self.temporary.as_ref().map(|it| claim_in(it, self.moved_job().unwrap_or(self.job)));
        // One that stays keeps nobody out.
        let _ = link.filter(|it| is_lapsed(it)).map(std::fs::remove_file);
    }

    fn moved_job(&self) -> Option<JobId> {
        self.moves.as_ref().filter(|it| it.present().name == self.job).map(|it| it.job)
    }
}

/// A link to the journal of the copy that has the directory.
fn claim_in(directory: &Path, job: JobId) -> PathBuf {
    directory.join(format!("{HIDDEN_PREFIX}copy-of-{job}"))
}

fn is_lapsed(link: &Path) -> bool {
    let is_own = link.symlink_metadata().is_ok_and(|it| cutline_private::check_owner(it.uid(), link).is_ok());
    is_own && link.try_exists().is_ok_and(|it| !it)
}

fn claim(link: &Path, journal: &Path) -> io::Result<bool> {
    // The run may have been renamed since it made the link.
    let is_outdated = link.read_link().is_ok_and(|it| it != journal) && is_same(link, journal);
    if is_lapsed(link) || is_outdated {
        unless_absent(std::fs::remove_file(link))?;
    }
    match std::os::unix::fs::symlink(journal, link) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(link.read_link()? == journal),
        made => made.map(|()| true),
    }
}
