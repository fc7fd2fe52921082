//! What the journal remembers of lost work after its rollback, in the directory `redone`.
//!
//! ```text
//! 0000000000000000.list   the `RedoneList`
//! 0000000000000000.told   the newest commit that a script has heard of, by `confirm`, `files --settled` or `after-commit`
//! KIND.warned             the user has had that warning
//! INCARNATION.suspended   that incarnation has ended in a suspension
//! HASH.entry              a newer version of one of its entries, from a time when the disk was full
//! HASH.taken              a path that was taken or answered since, until a run with `--if-taken redo` accepts that
//! INCARNATION.BLOCK       that block has ended
//! ```

use crate::codec::{decode, encode};
use crate::disk::{self, entries, make_directory, open_or_create, unless_absent};
use crate::identity::{FileId, RawPath, Status, hash_path};
use crate::journal::{Journal, remove_tree};
use crate::rollback::Notice;
use cutline_private::Anchor;
use cutline_protocol::{Block, Epoch, Incarnation};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

const LIST: &str = "0000000000000000.list";
const TOLD: &str = "0000000000000000.told";
/// What is no longer than this is stored as a symbolic link. Taking its zeros out adds up to two bytes.
const LINK_BYTES_MAX: usize = crate::link::TEXT_BYTES_MAX - 2;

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
    /// The directory of all jobs' kept files at that time. Another allocation or machine may have another.
    pub place: Option<FileId>,
}

impl Journal {
    pub fn read_redone(&self) -> io::Result<RedoneList> {
        self.refresh_redone()?;
        let mut list: RedoneList = self.read_in_redone(LIST)?.unwrap_or_default();
        for entry in self.all_in_redone(".entry")? {
            list.extend(self.read_in_redone::<(RawPath, Redone)>(entry.name())?);
        }
        Ok(list)
    }

    /// Whether lost work has written or placed any file that the snapshot `since` did not have again yet.
    pub fn has_redone_output_since(&self, since: Epoch) -> io::Result<bool> {
        Ok(self.read_redone()?.values().any(|it| it.done_at.is_none_or(|done| done > since))
            || self.has_lost_writes()?)
    }

    /// Durably.
    pub fn write_redone(&self, list: &RedoneList) -> io::Result<()> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        match self.write_in_redone(LIST, list) {
            // A short link takes no block, and the restore or the commit may be what makes room.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                let before = self.read_redone()?;
                let mut changed = list.iter().filter(|(path, redone)| before.get(*path) != Some(redone));
                changed
                    .try_for_each(|it| self.write_in_redone(&format!("{:016x}.entry", hash_path(it.0)), &it))
            }
            written => {
                written.and_then(|()| self.all_in_redone(".entry")?.try_for_each(|it| remove_tree(&it.path)))
            }
        }
    }

    /// Durably, for a taking of which no later look would find a trace.
    pub fn note_taken(&self, path: &Path) -> io::Result<()> {
        self.write_in_redone(&format!("{:016x}.taken", hash_path(path)), &RawPath::from(path))
    }

    pub fn noted_as_taken(&self) -> io::Result<BTreeSet<PathBuf>> {
        let read = |it: disk::Entry| self.read_in_redone::<RawPath>(it.name()).transpose();
        self.all_in_redone(".taken")?.filter_map(read).map(|it| Ok(it?.to_path_buf())).collect()
    }

    pub fn forget_taken(&self) -> io::Result<()> {
        self.all_in_redone(".taken")?.try_for_each(|it| remove_tree(&it.path))
    }

    /// Durably. Whoever takes a file that this `commit` has, and that the job has not changed since, is believed to have waited for it.
    pub fn note_told(&self, commit: Epoch) -> io::Result<()> {
        if self.newest_told()? >= Some(commit) { Ok(()) } else { self.write_in_redone(TOLD, &commit) }
    }

    /// None unless a script has ever asked for a commit.
    pub fn newest_told(&self) -> io::Result<Option<Epoch>> {
        self.refresh_redone().and_then(|()| self.read_in_redone(TOLD))
    }

    pub fn was_asked(&self) -> io::Result<bool> {
        Ok(self.newest_told()?.is_some())
    }

    /// When the job's ranks have stopped for a suspension.
    pub fn note_suspended(&self) -> io::Result<()> {
        self.write_in_redone(&self.suspended_name()?, &())
    }

    pub(crate) fn was_suspended(&self) -> bool {
        let read = || self.refresh_redone().and_then(|()| self.read_in_redone::<()>(&self.suspended_name()?));
        matches!(read(), Ok(Some(())))
    }

    fn suspended_name(&self) -> io::Result<String> {
        Ok(format!("{:016x}.suspended", self.last_restored()?.0))
    }

    /// False for advice that the job has been given before. If that cannot be noted, it comes again.
    pub(crate) fn is_first_warning(&self, notice: &Notice) -> bool {
        let name = match notice {
            Notice::Unfinished(..) => "0000000000000001.warned",
            Notice::TakenBefore(..) => "0000000000000002.warned",
            _ => return true,
        };
        let is_first = !matches!(self.read_in_redone::<()>(name), Ok(Some(())));
        let _ = is_first.then(|| self.write_in_redone(name, &()));
        is_first
    }

    /// Returns all the blocks that have said so.
    pub fn note_block_ended(&self, incarnation: Incarnation, block: Block) -> io::Result<BTreeSet<Block>> {
        let prefix = format!("{:016x}.", incarnation.0);
        disk::open_mark(&self.redone_directory().join(format!("{prefix}{}", block.0)))?;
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

    fn all_in_redone(&self, suffix: &'static str) -> io::Result<impl Iterator<Item = disk::Entry> + use<>> {
        self.refresh_redone()?;
        let is_note =
            move |it: &disk::Entry| cutline_private::is_numbered(&it.path) && it.name().ends_with(suffix);
        Ok(entries(&self.redone_directory())?.into_iter().filter(is_note))
    }

    fn read_in_redone<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let path = self.redone_directory().join(name);
        let read = || match crate::link::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => fs::read(&path),
            target => Ok(cobs::decode_vec(target?.as_os_str().as_bytes()).unwrap_or_default()),
        };
        // Another client of the file server may just have replaced it.
        let bytes = unless_absent(read()).or_else(|_| unless_absent(read()))?;
        bytes.map(|it| decode(&self.key, &format!("redone/{name}"), &it)).transpose()
    }

    fn write_in_redone(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let directory = self.redone_directory();
        let draft = directory.join(format!("{:016x}.draft", crate::records::random()?));
        make_directory(&directory)?;
        let write = || {
            let bytes = encode(&self.key, &format!("redone/{name}"), value);
            if bytes.len() <= LINK_BYTES_MAX {
                crate::link::make(OsStr::from_bytes(&cobs::encode_vec(&bytes)), &*Anchor::private(&draft)?)?;
            } else {
                let file = open_or_create(&draft)?;
                disk::write_all_at(&file, &bytes, 0).and_then(|()| Ok(rustix::fs::fsync(&file)?))?;
            }
            let draft = Anchor::private(&draft)?;
            fs::rename(&*draft, draft.with_file_name(name))
        };
        write().inspect_err(|_| drop(remove_tree(&draft)))?;
        disk::sync(&directory).and_then(|()| disk::sync(&self.entrance()))
    }
}
