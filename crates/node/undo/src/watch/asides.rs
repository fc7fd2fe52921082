//! The files that cutline puts beside the job's own, as `NAME.set-aside-N`.
//!
//! They are for the user, and a plain run has none, so the job must not meet them. Each such name is listed in the
//! journal's `asides/` before it is given. A file of the user's that only has a name like that is not.

use crate::disk::{self, entries, is_first, make_directory, parent, unless_absent};
use crate::identity::{Status, hash_path};
use crate::journal::Journal;
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

/// Begins the name of a copy that is still being made.
pub(super) const DRAFT_PREFIX: &str = ".cutline.back.";

impl Journal {
    /// Spares most names the look into the journal.
    pub fn may_have_aside(name: &OsStr) -> bool {
        let name = name.to_string_lossy();
        name.contains(".set-aside-") || name.starts_with(DRAFT_PREFIX)
    }

    /// What the rollback for `incarnation` calls the file that it finds in the way at `name`.
    pub(crate) fn aside_name(name: &Path, incarnation: cutline_protocol::Incarnation) -> PathBuf {
        // Within the 255 bytes that a name may have, and told apart from others that begin alike.
        let text = name.to_string_lossy();
        let stem = text.trim_start_matches(".cutline.");
        let (start, hash) = (&stem[..stem.floor_char_boundary(200)], hash_path(name));
        let suffix = if start == text { String::new() } else { format!("-{hash:x}") };
        format!("{start}{suffix}.set-aside-{incarnation}").into()
    }

    fn aside_mark(&self, path: &Path) -> PathBuf {
        let name = Path::new(path.file_name().unwrap_or_default());
        self.entrance().join(format!("asides/{:016x}", hash_path(name)))
    }

    /// Comes before anything is put at `path`. Only its last part counts, since the job may move the directory.
    pub(crate) fn note_aside(&self, path: &Path) -> io::Result<()> {
        let mark = self.aside_mark(path);
        make_directory(parent(&mark)).and_then(|()| is_first(crate::link::mark(&mark)))?;
        disk::sync(parent(&mark)).and_then(|()| disk::sync(&self.entrance()))
    }

    pub fn is_aside(&self, path: &Path) -> io::Result<bool> {
        let mark = self.aside_mark(path);
        // A network client may remember that it was not there.
        unless_absent(Status::fresh(&self.entrance()).and_then(|_| Status::fresh(parent(&mark))))?;
        Ok(is_draft(path) || unless_absent(Status::at(&mark))?.is_some())
    }

    /// For a directory that the job takes for empty, and removes. If it holds nothing but such files, they go into the one
    /// above, with its name before theirs. Returns their new names.
    pub fn move_asides_out(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        let (all, mut moved) = (entries(directory)?, Vec::new());
        for entry in &all {
            if !(Self::may_have_aside(entry.path.file_name().unwrap_or_default())
                && self.is_aside(&entry.path)?)
            {
                return Ok(moved);
            }
        }
        for entry in all {
            if is_draft(&entry.path) {
                unless_absent(std::fs::remove_file(&entry.path))?;
                continue;
            }
            let (above, own) =
                (directory.file_name().unwrap_or_default(), entry.path.file_name().unwrap_or_default());
            let name = format!("{}.{}", above.display(), own.display());
            // Within the 255 bytes that a name may have.
            let end = &name[name.ceil_char_boundary(name.len().saturating_sub(240))..];
            let name = PathBuf::from(format!("{end}-{:08x}", crate::records::random()? as u32));
            self.note_aside(&name)?;
            std::fs::rename(&entry.path, directory.with_file_name(&name))?;
            moved.push(name);
        }
        Ok(moved)
    }
}

fn is_draft(path: &Path) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes()))
}
