//! Keeps the copies of one job apart in a `$TMPDIR` that they cannot leave, since it is shared or holds their directories.
//!
//! They have the same process ids, and so choose the same names. Each claims a name before it makes that, by a link to its
//! journal, and changes none that another has claimed. A claim lapses with the journal.

use crate::places::HIDDEN_PREFIX;
use cutline_protocol::JobId;
use cutline_undo::disk::{parent, unless_absent};
use cutline_undo::identity::{RawPath, Status, hash_path};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NameClaims {
    /// The number that all copies have.
    pub job: JobId,
    pub journal: RawPath,
    pub temporaries: Vec<RawPath>,
}

impl NameClaims {
    /// The directory of the copy that has `path`, if that is another. Otherwise this one has it now, if it `is_new`.
    pub(crate) fn find_holder(&self, path: &Path, is_new: bool) -> io::Result<Option<PathBuf>> {
        let top = self.temporaries.iter().find(|it| path.starts_with(&***it));
        let Some(top) = top.filter(|_| !path.starts_with(parent(&self.journal))) else { return Ok(None) };
        let link = directory_in(top, self.job).join(format!("{:016x}", hash_path(path)));
        // A network client may remember that there was none.
        let _ = Status::fresh(parent(&link));
        if is_new {
            cutline_private::directory(parent(&link), cutline_private::Missing::Create)?;
        } else if !link.try_exists()? {
            return Ok(None);
        }
        Ok(if claim(&link, &self.journal)? { None } else { Some(parent(&link.read_link()?).into()) })
    }
}

pub(crate) fn directory_in(temporary: &Path, job: JobId) -> PathBuf {
    temporary.join(format!("{HIDDEN_PREFIX}{job}.claims"))
}

/// Removes those of the copies that are over. One that stays keeps nobody out.
pub(crate) fn tidy(temporary: &Path, job: JobId) {
    let directory = directory_in(temporary, job);
    if cutline_private::is_own_directory(&directory) {
        let links = cutline_undo::disk::entries(&directory).unwrap_or_default();
        links.iter().filter(|it| is_lapsed(&it.path)).for_each(|it| _ = std::fs::remove_file(&it.path));
        let _ = std::fs::remove_dir(directory);
    }
}

pub(crate) fn is_lapsed(link: &Path) -> bool {
    let is_own = link.symlink_metadata().is_ok_and(|it| cutline_private::check_owner(it.uid(), link).is_ok());
    is_own && link.try_exists().is_ok_and(|it| !it)
}

/// False if the `link` leads to another `journal`.
pub(crate) fn claim(link: &Path, journal: &Path) -> io::Result<bool> {
    // The run may have been renamed since it made the link.
    let identity = |it: &Path| it.metadata().ok().map(|it| (it.dev(), it.ino()));
    let is_outdated = link.read_link().is_ok_and(|it| it != journal) && identity(link) == identity(journal);
    if is_lapsed(link) || is_outdated {
        unless_absent(std::fs::remove_file(link))?;
    }
    match std::os::unix::fs::symlink(journal, link) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(link.read_link()? == journal),
        made => made.map(|()| true),
    }
}
