//! Cutline's own files, where they lie among the job's: the journals, `--dir` and the archive.
//!
//! A model may run `find . -delete`, `chmod -R` or `tar` on its working directory. It must get a plain run's result, and
//! must not destroy its own commit. So its listings leave these files out, and it cannot change them.

use crate::places::HIDDEN_PREFIX;
use cutline_undo::disk::{entries, parent};
use cutline_undo::identity::RawPath;
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reserved {
    journals: Vec<RawPath>,
    state: Vec<StateDirectory>,
}

/// The user may keep other things there too, even the working directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct StateDirectory {
    path: RawPath,
    names: Vec<String>,
}

impl Reserved {
    pub(crate) fn new<'a>(
        journals: impl Iterator<Item = &'a Path>,
        state: impl Iterator<Item = (PathBuf, &'a [&'a str])>,
    ) -> Self {
        let describe = |(path, names): (PathBuf, &[&str])| StateDirectory {
            path: (&path).into(),
            names: names.iter().map(|name| name.to_string()).collect(),
        };
        Self { journals: journals.map(RawPath::from).collect(), state: state.map(describe).collect() }
    }

    /// Whether `path`, which has no link in it, is one of cutline's files or lies in one.
    pub(crate) fn contains(&self, path: &Path) -> bool {
        let name_in = |directory: &Path| path.strip_prefix(directory).ok().and_then(|it| it.iter().next());
        // Jobs that share a working directory have their journals side by side.
        self.journals.iter().any(|it| path.starts_with(&**it) || name_in(parent(it)).is_some_and(is_journal))
            || self.state.iter().any(|it| name_in(&it.path).is_some_and(|name| it.uses(name)))
    }

    /// Whether `path` is, or lies under, one of cutline's names in `directory` itself.
    pub(crate) fn has_name_in(&self, directory: &Path, path: &Path) -> bool {
        let name = path.strip_prefix(directory).ok().and_then(|it| it.iter().next());
        self.state.iter().any(|it| *it.path == *directory && name.is_some_and(|name| it.uses(name)))
    }

    /// Whether the job may not make, remove or rename `path`.
    pub(crate) fn protects_name(&self, path: &Path) -> bool {
        self.contains(path) || self.state.iter().any(|it| *it.path == *path)
    }

    /// Spares most listings the question which directory they are of.
    pub(crate) fn may_hide(&self, name: &OsStr) -> bool {
        is_journal(name) || self.state.iter().any(|it| it.path.file_name() == Some(name) || it.uses(name))
    }

    /// Whether a listing leaves `path` out. A directory that also has the user's files in it is shown with those alone.
    pub(crate) fn hides(&self, path: &Path) -> io::Result<bool> {
        if self.state.iter().any(|it| *it.path == *path) {
            return Ok(entries(path)?.iter().all(|entry| self.contains(&entry.path)));
        }
        Ok(self.contains(path))
    }
}

impl StateDirectory {
    fn uses(&self, name: &OsStr) -> bool {
        let Some(name) = name.to_str().map(|it| it.strip_suffix(".new").unwrap_or(it)) else { return false };
        // A block's store has its incarnation after a dot.
        let are_numbers =
            |rest: &str| rest.bytes().all(|byte| byte.is_ascii_digit() || b"-.".contains(&byte));
        self.names
            .iter()
            .any(|it| name == it || (it.ends_with('-') && name.strip_prefix(it).is_some_and(are_numbers)))
    }
}

/// Or the kept files that lie beside one.
fn is_journal(name: &OsStr) -> bool {
    let job = name.to_str().and_then(|it| it.strip_prefix(HIDDEN_PREFIX)?.split('.').next());
    job.is_some_and(|job| job.len() == 16 && job.bytes().all(|byte| byte.is_ascii_hexdigit()))
        || name == crate::agent::SECOND_PLACE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_users_own_files_in_the_archive_stay_theirs() {
        let top = tempfile::tempdir().unwrap();
        let path = |name: &str| top.path().join(name);
        let (journal, archive) = (path(".cutline-0123456789abcdef"), path("archive"));
        let reserved = Reserved::new([&*journal].into_iter(), [(archive, &["block-"][..])].into_iter());
        for name in [".cutline-0123456789abcdef/floor.1", ".cutline-fedcba9876543210", "archive/block-12/a"] {
            assert!(reserved.contains(&path(name)), "{name}");
        }
        assert!(reserved.contains(&path("archive/block-0.1/a")));
        for name in [".cutline-notes", "old/.cutline-fedcba9876543210", "block-1", "archive/block-1.nc"] {
            assert!(!reserved.contains(&path(name)), "{name}");
        }
        std::fs::create_dir_all(path("archive/block-0")).unwrap();
        assert!(reserved.hides(&path("archive")).unwrap());
        std::fs::write(path("archive/history.nc"), "").unwrap();
        assert!(!reserved.hides(&path("archive")).unwrap());
    }
}
