//! The archive: a folder on shared storage, from which a later allocation resumes the job.
//!
//! ```text
//! note-TERM-SEQUENCE   a record of the ledger; the highest says what the archive holds
//! block-N/             an ordinary store, with that block's pieces
//! ```
//!
//! A node that was given up may still write here. Its note sorts below its successor's, and it never
//! deletes a piece that the highest note names or that is newer than its own.

use crate::Layout;
use crate::records::{self, Unreadable};
use cutline_protocol::{Digest, JobId, PieceName, Record};
use cutline_store::{Store, StoreError};
use std::fs::{self, File};
use std::io;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Archive(pub PathBuf);

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{}: {}", .0.display(), .1.0)]
    Note(PathBuf, Unreadable),
}

impl Archive {
    /// Undo records of local nodes, which a later allocation needs as much as the pieces.
    pub(crate) fn journal(&self) -> PathBuf {
        self.0.join("journal")
    }

    /// How far each rank's output has been printed, in any allocation.
    pub fn printed_marks(&self) -> PathBuf {
        self.0.join("printed")
    }

    pub fn block(&self, piece: PieceName) -> PathBuf {
        self.0.join(format!("block-{}", piece.block))
    }

    /// Never falls back on a lower note: the job's files may have moved on from it.
    pub fn newest_note(&self) -> Result<Option<Record>, ArchiveError> {
        loop {
            let Some(path) = self.notes()?.pop() else { return Ok(None) };
            match fs::read(&path) {
                Ok(bytes) => {
                    return records::decode(&bytes)
                        .map(Some)
                        .map_err(|error| ArchiveError::Note(path, error));
                }
                Err(replaced) if replaced.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    pub(crate) fn note(&self, record: &Record) -> io::Result<()> {
        let path = self.0.join(format!("note-{:012}-{:012}", record.term.0, record.sequence));
        records::write_durably(&path, record)?;
        self.notes()?.iter().filter(|older| **older < path).for_each(|older| _ = fs::remove_file(older));
        Ok(())
    }

    /// Removes what cutline has put here, and nothing else.
    pub fn discard(&self) -> io::Result<()> {
        self.notes()?.iter().try_for_each(fs::remove_file)?;
        for folder in self.entries("block-")?.into_iter().chain([self.journal()]).filter(|path| path.is_dir())
        {
            fs::remove_dir_all(folder)?;
        }
        let _ = fs::remove_file(self.printed_marks());
        Ok(())
    }

    /// Only chunks that the archive lacks are written.
    pub(crate) fn put(
        &self,
        job: JobId,
        piece: (PieceName, Digest),
        from: &Store,
    ) -> Result<(), ArchiveError> {
        let (shelf, _lock) = self.open(job, piece.0)?;
        let noted = self.newest_note()?.and_then(|note| Some(note.archive?.snapshot()));
        shelf.retain(|other| Some(other.snapshot) == noted || other.snapshot >= piece.0.snapshot);
        copy(piece, from, &shelf)
    }

    pub(crate) fn get(
        &self,
        job: JobId,
        piece: (PieceName, Digest),
        into: &Store,
    ) -> Result<(), ArchiveError> {
        let (shelf, _lock) = self.open(job, piece.0)?;
        copy(piece, &shelf, into)
    }

    /// A store has one user at a time. Where the file system has no locks, the orders alone see to that.
    fn open(&self, job: JobId, piece: PieceName) -> Result<(Store, File), ArchiveError> {
        let folder = self.block(piece);
        Layout::create_private(&folder)?;
        let lock = File::options().create(true).append(true).open(folder.join("lock"))?;
        let _ = lock.lock();
        Ok((Store::open(&folder, job)?, lock))
    }

    fn notes(&self) -> io::Result<Vec<PathBuf>> {
        Ok(self.entries("note-")?.into_iter().filter(|path| path.extension().is_none()).collect())
    }

    /// In order.
    fn entries(&self, prefix: &str) -> io::Result<Vec<PathBuf>> {
        let has_prefix =
            |path: &Path| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix));
        let mut paths =
            fs::read_dir(&self.0)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| has_prefix(path));
        paths.sort();
        Ok(paths)
    }
}

/// The same copy as between two nodes, so it is verified and incremental in the same way.
fn copy((name, digest): (PieceName, Digest), from: &Store, to: &Store) -> Result<(), ArchiveError> {
    let (near, far) = UnixStream::pair()?;
    std::thread::scope(|scope| {
        scope.spawn(|| from.serve(far));
        to.fetch(name, Some(digest), near)?;
        Ok(())
    })
}
