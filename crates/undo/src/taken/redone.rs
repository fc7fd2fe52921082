//! What the journal remembers of lost work after its rollback, in the directory `redone`.
//!
//! ```text
//! 0000000000000000.list   the `RedoneList`
//! HASH.taken              a path that was taken or answered since, until a run with `--if-taken redo` accepts that
//! INCARNATION.BLOCK       that block has ended
//! ```

use crate::codec::{decode, encode};
use crate::disk::{self, entries, make_directory, open_or_create, unless_absent};
use crate::identity::{FileId, RawPath, Status, hash_path};
use crate::journal::{Journal, remove_tree};
use cutline_private::Anchor;
use cutline_protocol::{Block, Epoch, Incarnation};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

const LIST: &str = "0000000000000000.list";

/// Every path at which lost work has left a file.
pub type RedoneList = BTreeMap<RawPath, Redone>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Redone {
    /// The lost work may have written the file, and not only named it.
    pub needs_copy: bool,
    /// So many more files under this name may be the lost work's without being watched.
    pub unwatched_files: u32,
    /// The first snapshot that has it made again. Whoever takes it from later work does so as in a plain run.
    pub done_at: Option<Epoch>,
    /// The job's file there when it was last seen, and whether that has changed since its last copy.
    pub file: Option<FileId>,
    pub has_changed: bool,
    /// The file that was last copied, and the snapshot up to which that copy has the job's changes.
    pub copied: Option<(FileId, Epoch)>,
}

impl Journal {
    pub fn read_redone(&self) -> io::Result<RedoneList> {
        self.refresh_redone()?;
        Ok(self.read_in_redone(LIST)?.unwrap_or_default())
    }

    /// Durably.
    pub fn write_redone(&self, list: &RedoneList) -> io::Result<()> {
        self.write_in_redone(LIST, list)
    }

    /// Durably, for a taking of which no later look would find a trace.
    pub fn note_taken(&self, path: &Path) -> io::Result<()> {
        self.write_in_redone(&format!("{:016x}.taken", hash_path(path)), &RawPath::from(path))
    }

    pub fn noted_as_taken(&self) -> io::Result<BTreeSet<PathBuf>> {
        let read = |it: disk::Entry| self.read_in_redone::<RawPath>(it.name()).transpose();
        self.notes_of_taken()?.filter_map(read).map(|it| Ok(it?.to_path_buf())).collect()
    }

    pub fn forget_taken(&self) -> io::Result<()> {
        self.notes_of_taken()?.try_for_each(|it| remove_tree(&it.path))
    }

    /// Returns all the blocks that have said so.
    pub fn note_block_ended(&self, incarnation: Incarnation, block: Block) -> io::Result<BTreeSet<Block>> {
        let prefix = format!("{:016x}.", incarnation.0);
        open_or_create(&self.redone_directory().join(format!("{prefix}{}", block.0)))?;
        let parse = |it: disk::Entry| it.name().strip_prefix(&prefix)?.parse().ok().map(Block);
        Ok(entries(&self.redone_directory())?.into_iter().filter_map(parse).collect())
    }

    fn redone_directory(&self) -> PathBuf {
        self.entrance().join("redone")
    }

    /// A network client may remember that they were not there.
    fn refresh_redone(&self) -> io::Result<()> {
        let refresh = |it: &PathBuf| unless_absent(Status::fresh(it)).map(drop);
        [&self.directory, &self.redone_directory()].into_iter().try_for_each(refresh)
    }

    fn notes_of_taken(&self) -> io::Result<impl Iterator<Item = disk::Entry> + use<>> {
        self.refresh_redone()?;
        let is_note =
            |it: &disk::Entry| cutline_private::is_numbered(&it.path) && it.name().ends_with(".taken");
        Ok(entries(&self.redone_directory())?.into_iter().filter(is_note))
    }

    fn read_in_redone<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let read = || fs::read(self.redone_directory().join(name));
        // Another client of the file server may just have replaced it.
        let bytes = unless_absent(read()).or_else(|_| unless_absent(read()))?;
        bytes.map(|it| decode(&self.key, &format!("redone/{name}"), &it)).transpose()
    }

    fn write_in_redone(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let directory = self.redone_directory();
        let draft = directory.join(format!("{:016x}.draft", crate::records::random()?));
        make_directory(&directory)?;
        let write = || {
            let file = open_or_create(&draft)?;
            disk::write_all_at(&file, &encode(&self.key, &format!("redone/{name}"), value), 0)?;
            rustix::fs::fsync(file)?;
            let draft = Anchor::private(&draft)?;
            fs::rename(&*draft, draft.with_file_name(name))
        };
        write().inspect_err(|_| drop(remove_tree(&draft)))?;
        disk::sync(&directory).and_then(|()| disk::sync(&self.entrance()))
    }
}
