//! A note that ranks have run here, for when a journal is deleted while no agent is there to remember.
//!
//! A working folder may also lose its journal by losing everything, and then there is nothing to undo. So the note
//! says what the folder held, and the two cases can be told apart. One copy lies in the node's own folder. The
//! other is an extended attribute of the working folder, which no deleting of files takes away.

use super::origin::birth;
use crate::identity::hash_path;
use crate::journal::mend::{OUR_LABEL, label, relabel};
use crate::journal::{create_private, sync};
use crate::places::{HIDDEN_PREFIX, Places};
use cutline_protocol::JobId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct Memento {
    job: JobId,
    path: PathBuf,
    working_folder: PathBuf,
}

/// Of hashes, since all the attributes of a folder may have to fit in one block.
#[derive(Serialize, Deserialize)]
struct Note {
    job: JobId,
    folder: u32,
    /// The birth of what was at each path in it.
    contents: BTreeMap<u32, u32>,
}

impl Memento {
    pub(super) fn of(places: &Places) -> Self {
        Self { job: places.job, path: places.memento(), working_folder: places.working_folder.clone() }
    }

    pub(super) fn exists(&self) -> bool {
        self.is_with_node() || self.is_on_folder()
    }

    pub(super) fn is_with_node(&self) -> bool {
        self.path.exists()
    }

    pub(super) fn is_on_folder(&self) -> bool {
        self.on_folder().is_some()
    }

    /// On a full disk the bare name will do.
    pub(super) fn write(&self, folder_is_own: bool) -> io::Result<()> {
        let contents =
            self.contents().filter(|_| folder_is_own).map(|it| (hash_name(&it), hash(&birth(&it))));
        let note = Note { job: self.job, folder: self.folder(), contents: contents.collect() };
        if folder_is_own {
            let _ = self
                .put_on_folder(&note)
                .or_else(|_| self.put_on_folder(&Note { contents: [].into(), ..note }));
        }
        let mut file = create_private(&self.path)?;
        sync(self.path.parent().unwrap_or(&self.path))?;
        file.set_len(0)?;
        file.write_all(&encode(&note))?;
        file.sync_data()
    }

    /// Whether the working folder is another one now, or holds nothing but new copies of what it began with.
    /// An [emptied](crate::journal::trace) note vouches for nothing.
    pub(super) fn folder_is_fresh(&self) -> bool {
        let note =
            fs::read(&self.path).map_or_else(|_| self.on_folder(), |it| postcard::from_bytes(&it).ok());
        note.is_some_and(|note| {
            let is_replaced =
                |it: PathBuf| note.contents.get(&hash_name(&it)).is_some_and(|was| *was != hash(&birth(&it)));
            note.folder != self.folder() || self.contents().all(is_replaced)
        })
    }

    pub(super) fn remove(&self) {
        let _ = fs::remove_file(&self.path);
        if self.is_on_folder() {
            let _ = relabel(&self.working_folder, OUR_LABEL, None);
        }
    }

    /// Not one that another job has left, or that was copied from another folder.
    fn on_folder(&self) -> Option<Note> {
        let note: Note = postcard::from_bytes(&label(&self.working_folder, OUR_LABEL)?).ok()?;
        (note.job == self.job && note.folder == self.folder()).then_some(note)
    }

    fn put_on_folder(&self, note: &Note) -> io::Result<()> {
        rustix::fs::setxattr(
            &self.working_folder,
            OUR_LABEL,
            &encode(note),
            rustix::fs::XattrFlags::empty(),
        )?;
        sync(&self.working_folder)
    }

    fn folder(&self) -> u32 {
        hash(&birth(&self.working_folder))
    }

    /// Without what is cutline's own.
    fn contents(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&self.working_folder).into_iter().flatten().flatten();
        let visible = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with(HIDDEN_PREFIX));
        visible.map(|entry| entry.path()).filter(|path| !self.path.starts_with(path))
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap_or_default()
}

fn hash_name(path: &Path) -> u32 {
    hash_path(path) as u32
}

fn hash(value: &impl Serialize) -> u32 {
    xxh3_64(&encode(value)) as u32
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn files_memento() {
        let folder = cutline_fuzz::scratch_folder();
        let (own_folder, working_folder) = (folder.path().into(), folder.path().into());
        let memento = Memento::of(&Places { own_folder, working_folder, ..Places::default() });
        fs::write(folder.path().join("input"), "").and_then(|()| memento.write(true)).unwrap();
        cutline_fuzz::check("files_memento", &[fs::read(&memento.path).unwrap()], |bytes| {
            fs::write(&memento.path, bytes).unwrap();
            !memento.folder_is_fresh()
        });
    }
}
