//! Keeps a directory's old paths for its later jobs, which may find them in its files.
//!
//! The note lies beside the directory, so that the job's files stay those of a plain run.

use super::door_of;
use cutline_undo::disk::{parent, unless_absent};
use cutline_undo::identity::{FileId, Inode};
use rustix::fs::{Access, access};
use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub struct Note {
    pub path: PathBuf,
    root: PathBuf,
}

impl Note {
    /// It lies in `root` only if there is no place for it beside.
    pub fn of(root: &Path) -> Self {
        let beside = door_of(root);
        let is_free = || beside.symlink_metadata().is_err() && access(parent(root), Access::WRITE_OK).is_ok();
        let inside = root.join(".cutline.old-names");
        let fits = !inside.exists() && (cutline_private::is_own_directory(&beside) || is_free());
        Self { path: if fits { beside } else { inside }.join("old-names"), root: root.into() }
    }

    /// One about an earlier directory of the same name does not count.
    pub fn read(&self) -> io::Result<BTreeSet<String>> {
        self.read_about(self.identity().ok())
    }

    pub fn read_about(&self, directory: Option<FileId>) -> io::Result<BTreeSet<String>> {
        let is_own = cutline_private::is_own_directory(parent(&self.path));
        let bytes = is_own.then(|| unless_absent(cutline_private::read_file(&self.path))).transpose()?;
        let Some(bytes) = bytes.flatten() else { return Ok(BTreeSet::new()) };
        let (id, paths): (FileId, _) = serde_json::from_slice(&bytes)?;
        Ok(if Some(id) == directory { paths } else { BTreeSet::new() })
    }

    /// Whole and durably. Other nodes may be writing the same.
    pub fn write(&self, paths: &BTreeSet<String>) -> io::Result<()> {
        if paths.is_empty() || self.read()? == *paths {
            return Ok(());
        }
        let draft = self.path.with_extension(format!("{:016x}", RandomState::new().hash_one(())));
        let mut file = cutline_private::create_file(&draft)?;
        file.write_all(&serde_json::to_vec(&(self.identity()?, paths))?).and_then(|()| file.sync_data())?;
        std::fs::rename(draft, &self.path).and_then(|()| cutline_private::sync_directory(parent(&self.path)))
    }

    fn identity(&self) -> io::Result<FileId> {
        Ok(Inode::open(&self.root)?.ok_or(io::ErrorKind::NotFound)?.id)
    }
}
