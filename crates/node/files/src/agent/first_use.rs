//! Tells a directory whose journal has been deleted from one that the job has never used.
//!
//! Both have no journal, but the first may hold the job's old files. So when the job first uses a directory, it says
//! so in an extended attribute, which no deleting of files takes away, and in the node's own directory. The note also
//! says what the directory held. One that has been emptied since, and given new copies of its inputs, is as good as new.
//! Where there are no extended attributes and the node's directory is gone too, it is taken for a spare's. Its
//! old files then differ from what the block had, and stop the run if the ranks use them.

use super::undo_log::{OUR_LABEL, label, parent, relabel, sync_path, unless_absent};
use crate::places::{HIDDEN_PREFIX, Places};
use cutline_protocol::JobId;
use cutline_undo::identity::hash_path;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct FirstUse {
    job: JobId,
    directory: PathBuf,
    copy: PathBuf,
}

/// Of short hashes, since all the attributes of a directory may have to fit in one block.
#[derive(Serialize, Deserialize)]
struct Note {
    job: JobId,
    directory: u32,
    /// For each name in it, the identity of what was there.
    contents: BTreeMap<u32, u32>,
}

impl FirstUse {
    pub(super) fn of(places: &Places, directory: &Path) -> Self {
        let copy = places.own_folder.join(format!("used.{}.{:016x}", places.job, hash_path(directory)));
        Self { job: places.job, directory: directory.into(), copy }
    }

    /// Writes whichever of the two notes is missing, or both if the directory `is_new` to the job. Either is enough,
    /// so it is no error that a disk is full or has no extended attributes.
    pub(super) fn write(&self, is_new: bool) {
        let kept = self.read().filter(|_| !is_new);
        let mut note = kept.unwrap_or_else(|| Note {
            job: self.job,
            directory: identity(&self.directory),
            contents: self.contents().map(|it| (hash_path(&it) as u32, identity(&it))).collect(),
        });
        if is_new || !self.copy.exists() {
            let _ = self.write_copy(&note);
        }
        if (is_new || self.read_attribute().is_none()) && self.write_attribute(&note).is_err() {
            note.contents.clear();
            let _ = self.write_attribute(&note);
        }
    }

    /// For a directory without a journal: whether the job has used it, and anything from that time may be left.
    pub(super) fn may_hold_old_files(&self) -> bool {
        self.read().is_some_and(|note| {
            let is_new_copy = |it: PathBuf| {
                note.contents.get(&(hash_path(&it) as u32)).is_some_and(|was| *was != identity(&it))
            };
            !self.contents().all(is_new_copy)
        })
    }

    /// Whether the directory itself has the note.
    pub(super) fn is_marked(&self) -> bool {
        self.read_attribute().is_some()
    }

    pub(super) fn remove(&self) -> io::Result<()> {
        unless_absent(fs::remove_file(&self.copy))?;
        match self.read_attribute().map_or(Ok(()), |_| relabel(&self.directory, OUR_LABEL, None)) {
            // Another node that shares the directory has just removed it.
            Err(error) if error.raw_os_error() == Some(libc::ENODATA) => Ok(()),
            removed => removed,
        }
    }

    fn read(&self) -> Option<Note> {
        fs::read(&self.copy).ok().and_then(|bytes| self.decode(&bytes)).or_else(|| self.read_attribute())
    }

    fn read_attribute(&self) -> Option<Note> {
        self.decode(&label(&self.directory, OUR_LABEL)?)
    }

    /// Not a note that another job has left, or that speaks of an earlier directory of this name.
    fn decode(&self, bytes: &[u8]) -> Option<Note> {
        let note: Note = postcard::from_bytes(bytes).ok()?;
        (note.job == self.job && note.directory == identity(&self.directory)).then_some(note)
    }

    fn write_attribute(&self, note: &Note) -> io::Result<()> {
        rustix::fs::setxattr(&self.directory, OUR_LABEL, &encode(note), rustix::fs::XattrFlags::empty())?;
        sync_path(&self.directory)
    }

    fn write_copy(&self, note: &Note) -> io::Result<()> {
        let mut file = cutline_private::create_file(&self.copy)?;
        file.write_all(&encode(note)).and_then(|()| file.sync_data())?;
        sync_path(parent(&self.copy))
    }

    /// Without what is cutline's own.
    fn contents(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let visible = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with(HIDDEN_PREFIX));
        visible.map(|entry| entry.path()).filter(|path| !self.copy.starts_with(path))
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap_or_default()
}

/// The inode and the time of its birth, which no copy of a file shares.
fn identity(path: &Path) -> u32 {
    let birth = path.symlink_metadata().ok().map(|it| (it.ino(), it.created().ok()));
    xxh3_64(&encode(&birth)) as u32
}
