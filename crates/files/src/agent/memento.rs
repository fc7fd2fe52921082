//! A node's own note that ranks have run on it, for when a journal is deleted while no agent is there to remember.
//!
//! A working folder may also lose its journal by losing everything, and then there is nothing to undo. So the note
//! says what the folder held, and the two cases can be told apart.

use super::origin::{Birth, birth};
use crate::identity::RawPath;
use crate::journal::{create_private, sync};
use crate::places::{HIDDEN_PREFIX, Places};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub(super) struct Memento {
    path: PathBuf,
    working_folder: PathBuf,
}

impl Memento {
    pub(super) fn of(places: &Places) -> Self {
        let path = places.own_folder.join(format!("ran.{}", places.job));
        Self { path, working_folder: places.working_folder.clone() }
    }

    pub(super) fn exists(&self) -> bool {
        self.path.exists()
    }

    /// On a full disk the bare name will do.
    pub(super) fn write(&self, with_contents: bool) -> io::Result<()> {
        let contents = self.contents().filter(|_| with_contents).chain([self.working_folder.clone()]);
        let births: Vec<_> = contents.filter_map(|it| Some((RawPath::from(&it), birth(&it)?))).collect();
        let mut file = create_private(&self.path)?;
        sync(self.path.parent().unwrap_or(&self.path))?;
        file.set_len(0)?;
        file.write_all(&postcard::to_stdvec(&births).map_err(io::Error::other)?)?;
        file.sync_data()
    }

    /// Whether the working folder is another one now, or holds nothing but new copies of what it began with.
    pub(super) fn folder_is_fresh(&self) -> bool {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let births: Vec<(RawPath, Birth)> = postcard::from_bytes(&bytes).unwrap_or_default();
        let births: BTreeMap<&Path, Birth> = births.iter().map(|(path, was)| (&**path, *was)).collect();
        let is_replaced = |path: &Path| births.get(path).is_some_and(|was| birth(path) != Some(*was));
        is_replaced(&self.working_folder) || self.contents().all(|path| is_replaced(&path))
    }

    pub(super) fn remove(&self) {
        let _ = fs::remove_file(&self.path);
    }

    /// Without what is cutline's own.
    fn contents(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&self.working_folder).into_iter().flatten().flatten();
        let visible = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with(HIDDEN_PREFIX));
        visible.map(|entry| entry.path()).filter(|path| !self.path.starts_with(path))
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn files_memento() {
        let folder = cutline_fuzz::scratch_folder();
        let memento = Memento { path: folder.path().join("ran"), working_folder: folder.path().into() };
        fs::write(folder.path().join("input"), "").and_then(|()| memento.write(true)).unwrap();
        cutline_fuzz::check("files_memento", &[fs::read(&memento.path).unwrap()], |bytes| {
            fs::write(&memento.path, bytes).unwrap();
            !memento.folder_is_fresh()
        });
    }
}
