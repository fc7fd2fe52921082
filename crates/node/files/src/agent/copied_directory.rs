//! Recognises a directory that has been copied or moved together with a job's journal.
//!
//! Undo records name their files by whole paths. A rollback in a copy would therefore change the original's files. So a
//! journal has a link, `disk/origin.0.0`, that says in which directory it was written.

use super::disk::Disk;
use super::undo_log::{Journal, parent, sync_path};
use crate::places::{Domain, Layout, Places, Role};
use cutline_protocol::is_io_failure;
use cutline_undo::RollbackError;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Comes before the path, so that no program that follows links is led in a circle.
const PREFIX: &str = "in ";

impl Places {
    /// [`RollbackError::Copied`], if one of the job's directories on this machine is such a copy.
    pub fn find_copied_directory(&self) -> io::Result<Option<RollbackError>> {
        journals(self, &Layout::find(self)).iter().find_map(|it| find_copied(it).transpose()).transpose()
    }

    /// For a job that is discarded in a copy. A journal that stays only takes room.
    pub fn remove_copied_journals(&self) {
        for journal in journals(self, &Layout::find(self)) {
            if matches!(find_copied(&journal), Ok(Some(_))) {
                let _ = cutline_undo::remove_journals_files(&journal.directory, "");
            }
        }
    }
}

/// Call it before a rank runs, when the journals exist. A full disk stops no job, and the next restore tries again.
pub(super) fn note_origins(places: &Places, layout: &Layout) {
    for journal in journals(places, layout) {
        let (link, mut text) = (link_in(&journal), OsString::from(PREFIX));
        text.push(parent(&journal.directory));
        if !cutline_undo::link::exists(&link) {
            let _ = cutline_private::directory(parent(&link), cutline_private::Missing::Create)
                .and_then(|_| Ok(cutline_undo::link::make_lasting(text, &link)?))
                .and_then(|()| sync_path(parent(&link)));
        }
    }
}

/// Call it before the journal of one of this machine's own directories is rolled back.
pub(super) fn require_original(journal: &Journal) -> Result<(), RollbackError> {
    find_copied(journal).map_err(RollbackError::at(&journal.directory))?.map_or(Ok(()), Err)
}

/// Those that lie among the files that they protect. One in `$HOME` may have another path on each machine.
fn journals(places: &Places, layout: &Layout) -> Vec<Journal> {
    let shared =
        layout.journal(Domain::Shared).filter(|it| is_same(parent(&it.directory), &places.working_folder));
    let own = layout.directories.iter().filter(|it| it.role != Role::Temporary).map(|it| it.journal());
    shared.into_iter().chain(own).collect()
}

fn find_copied(journal: &Journal) -> io::Result<Option<RollbackError>> {
    let text = match cutline_private::with_retries(|| cutline_undo::link::read(link_in(journal))) {
        Ok(text) => text,
        Err(error) if is_io_failure(&error) => return Err(error),
        Err(_) => return Ok(None),
    };
    let origin = text.as_os_str().as_bytes().strip_prefix(PREFIX.as_bytes()).map(OsStr::from_bytes);
    let directory = parent(&journal.directory);
    let origin = origin.map(PathBuf::from).filter(|origin| !is_same(origin, directory));
    Ok(origin.map(|origin| RollbackError::Copied { directory: directory.into(), origin }))
}

fn link_in(journal: &Journal) -> PathBuf {
    Disk::of(journal).path.join("origin.0.0")
}

/// One directory may be mounted at two paths.
pub(super) fn is_same(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
    one == other || identity(one).is_some_and(|it| Some(it) == identity(other))
}
