//! One job's files: `STORE/JOB/SNAPSHOT-BLOCK.piece` for each index, and `STORE/JOB/RANDOM.pack`.
//!
//! Everything goes by path, and nothing is assumed to be still there: people delete and replace folders.

use crate::index::{Index, PackId};
use crate::{Result, StoreError};
use cutline_chunk::Keys;
use cutline_private::{Missing, with_retries};
use cutline_protocol::{Block, Epoch, JobId, PieceName, Secret};
use rustix::fs::Mode;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

const UNPUBLISHED_INDEX: &str = "unpublished";

#[derive(Clone, Debug)]
pub(crate) struct Folder {
    pub(crate) job: JobId,
    /// Needed only to read or write chunks, and set by [`Folder::with_secret`].
    pub(crate) keys: Keys,
    path: PathBuf,
}

impl Folder {
    pub(crate) fn new(store: &Path, job: JobId) -> Folder {
        Folder { job, keys: Keys::default(), path: store.join(job.to_string()) }
    }

    pub(crate) fn with_secret(self, secret: &Secret) -> Folder {
        Folder { keys: Keys::of(&secret.0), ..self }
    }

    /// The folders of all the jobs that have used `store`.
    pub(crate) fn all_in(store: &Path) -> Result<Vec<Folder>> {
        let jobs = file_names(store)?.into_iter().filter(|name| name.len() == 16);
        let jobs = jobs.filter_map(|name| u64::from_str_radix(&name, 16).ok());
        Ok(jobs.map(|job| Folder::new(store, JobId(job))).collect())
    }

    pub(crate) fn store(&self) -> &Path {
        self.path.parent().expect("made by joining")
    }

    pub(crate) fn index_path(&self, name: PieceName) -> PathBuf {
        self.path.join(format!("{}-{}.piece", name.snapshot, name.block))
    }

    pub(crate) fn pack_path(&self, pack: PackId) -> PathBuf {
        self.path.join(format!("{:016x}.pack", pack.0))
    }

    pub(crate) fn list(&self) -> Result<(Vec<PieceName>, Vec<PackId>)> {
        let piece = |file: &String| {
            let (snapshot, block) = file.strip_suffix(".piece")?.split_once('-')?;
            Some(PieceName { snapshot: Epoch(snapshot.parse().ok()?), block: Block(block.parse().ok()?) })
        };
        let pack = |file: &String| u64::from_str_radix(file.strip_suffix(".pack")?, 16).ok().map(PackId);
        let files = file_names(&self.path)?;
        Ok((files.iter().filter_map(piece).collect(), files.iter().filter_map(pack).collect()))
    }

    /// Makes the directory durably, if it is missing, and lets nobody else read it.
    pub(crate) fn ensure(&self) -> Result<()> {
        let directory = cutline_private::directory(&self.path, Missing::Create);
        let closed =
            directory.and_then(|directory| with_retries(|| Ok(rustix::fs::fchmod(&directory, Mode::RWXU)?)));
        closed.map_err(|cause| StoreError::writing(&self.path, cause))?;
        // A store that is not ours to close, such as a shared mount point, shows nothing but the job's number.
        let _ = cutline_private::directory(self.store(), Missing::Fail)
            .map(|it| rustix::fs::fchmod(it, Mode::RWXU));
        Ok(())
    }

    /// Creates a file in this folder, for the owner alone.
    pub(crate) fn create(&self, path: &Path) -> Result<File> {
        cutline_private::create_file(path).map_err(|cause| StoreError::writing(path, cause))
    }

    /// The step that makes a piece exist. Its packs must be synced already. One caller at a time.
    pub(crate) fn publish(&self, index: &Index) -> Result<()> {
        let staged = self.path.join(UNPUBLISHED_INDEX);
        let mut file = self.create(&staged)?;
        file.write_all(&index.encode())
            .and_then(|()| file.sync_all())
            .and_then(|()| fs::rename(&staged, self.index_path(index.contents.name)))
            .map_err(|cause| StoreError::writing(&staged, cause))?;
        self.sync_names()
    }

    pub(crate) fn discard_unpublished(&self) {
        remove(&self.path.join(UNPUBLISHED_INDEX));
    }

    /// Reads an index from the disk itself, not from the kernel's cache.
    pub(crate) fn load(&self, name: PieceName) -> Result<Index> {
        let path = self.index_path(name);
        let read = || File::open(&path).inspect(crate::pack::forget_cached).and_then(|_| fs::read(&path));
        let bytes = with_retries(read);
        Index::decode(&bytes.map_err(|cause| StoreError::reading(&path, cause))?, &path, self.job, name)
    }

    /// Checks that a piece's files are all there, and none cut short, without reading them.
    pub(crate) fn require_files(&self, index: &Index) -> Result<()> {
        self.files(index).try_for_each(|(path, length)| match with_retries(|| fs::metadata(&path)) {
            Ok(found) if found.len() >= length => Ok(()),
            Ok(_) => Err(StoreError::damaged(&path, "it is cut short")),
            Err(cause) => Err(StoreError::reading(&path, cause)),
        })
    }

    /// For a piece that was found, not made here: whoever put it there may not have lived to sync it.
    pub(crate) fn sync_files(&self, index: &Index) -> Result<()> {
        let mut present =
            self.files(index).map(|(path, _)| path).filter(|path| !matches!(path.try_exists(), Ok(false)));
        present.try_for_each(|path| sync(&path))?;
        self.sync_names()
    }

    fn sync_names(&self) -> Result<()> {
        cutline_private::sync_directory(&self.path).map_err(|cause| StoreError::writing(&self.path, cause))
    }

    pub(crate) fn discard(&self) -> Result<()> {
        cutline_private::remove_all(&self.path).map_err(|cause| StoreError::writing(&self.path, cause))
    }

    fn files(&self, index: &Index) -> impl Iterator<Item = (PathBuf, u64)> {
        let packs = index.pack_bytes.iter().map(|(&pack, &length)| (self.pack_path(pack), length));
        packs.chain([(self.index_path(index.contents.name), 1)])
    }
}

/// Needs no sync, and may fail: what stays or comes back is garbage, which the next sweep meets again.
pub(crate) fn remove(path: &Path) {
    let _ = fs::remove_file(path);
}

fn sync(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).map_err(|cause| StoreError::writing(path, cause))
}

/// A folder that is missing holds nothing.
fn file_names(folder: &Path) -> Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    match with_retries(|| fs::read_dir(folder)?.map(name).collect()) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        listed => listed.map_err(|cause| StoreError::writing(folder, cause)),
    }
}
