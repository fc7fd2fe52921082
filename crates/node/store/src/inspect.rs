//! Looking at a store from outside, while its agent may be at work. Nothing here writes.

use crate::folder::Folder;
use crate::index::{Index, Summary};
use crate::reader::PackReader;
use crate::{Result, StoreError};
use cutline_protocol::{Digest, JobId, PieceName, Secret};
use std::path::Path;
use std::{fs, io};

const READS_AHEAD: usize = 4;

/// A piece whose index was seen in a store. By the time that it is asked about, it may be `Absent`.
#[derive(Clone, Debug)]
pub struct Found {
    pub job: JobId,
    pub name: PieceName,
    folder: Folder,
}

/// Lists the pieces of every job in a store, in order. A folder that is missing holds none.
pub fn inspect(store: &Path) -> Result<Vec<Found>> {
    let mut found = Vec::new();
    for folder in Folder::all_in(store)? {
        let (names, _) = folder.list()?;
        found.extend(names.into_iter().map(|name| Found { job: folder.job, name, folder: folder.clone() }));
    }
    found.sort_by_key(|piece| (piece.job, piece.name));
    Ok(found)
}

/// Whether a piece's index is sound, and its packs are there and not cut short. Unlike [`Found::summary`], this takes no
/// error of the disk for damage.
pub fn is_present(store: &Path, job: JobId, (name, digest): (PieceName, Digest)) -> io::Result<bool> {
    let folder = Folder::new(store, job);
    let path = folder.index_path(name);
    let mut judged = None;
    // A writer replaces an index before it removes that one's packs.
    while let Some(bytes) = unless_absent(|| fs::read(&path))?.filter(|it| Some(it) != judged.as_ref()) {
        let index = Index::decode(&bytes, &path, job, name).ok();
        let Some(index) = index.filter(|index| index.contents.digest() == digest) else { break };
        let mut is_whole = true;
        for (&pack, &length) in &index.pack_bytes {
            is_whole &=
                unless_absent(|| fs::metadata(folder.pack_path(pack)))?.is_some_and(|it| it.len() >= length);
        }
        if is_whole {
            return Ok(true);
        }
        judged = Some(bytes);
    }
    Ok(false)
}

fn unless_absent<T>(read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    match cutline_private::with_retries(read) {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Found {
    /// Checks the index, and that the packs are there.
    pub fn summary(&self) -> Result<Summary> {
        self.examine(|_| Ok(()))
    }

    /// Checks every byte.
    pub fn verify(&self, secret: &Secret) -> Result<Summary> {
        let folder = self.folder.clone().with_secret(secret);
        let mut reader = PackReader::new(&folder);
        self.examine(|index| {
            let chunks = index.chunks();
            reader.expect(chunks.iter().map(|chunk| chunk.place), READS_AHEAD);
            chunks.into_iter().try_for_each(|chunk| reader.read(chunk).map(drop))
        })
    }

    fn examine(&self, mut check: impl FnMut(&Index) -> Result<()>) -> Result<Summary> {
        let mut index = self.load()?;
        while let Err(damage) = self.folder.require_files(&index).and_then(|()| check(&index)) {
            // The agent removes or replaces an index before its packs. If it stands, the damage is real.
            let current = self.load()?;
            if current == index {
                return Err(damage);
            }
            index = current;
        }
        Ok(index.summary())
    }

    fn load(&self) -> Result<Index> {
        self.folder.load(self.name).map_err(|error| match self.folder.index_path(self.name).try_exists() {
            Ok(false) => StoreError::Absent { name: self.name },
            _ => error,
        })
    }
}
