//! Puts pieces into the archive, gets them out again, and finds which have gone from it.

use super::{Archive, ArchiveError, Kind};
use cutline_private::with_retries;
use cutline_protocol::{
    Archived, Block, Commit, Digest, Epoch, JobId, PieceName, Record, Secret, is_io_failure,
};
use cutline_store::{Store, StoreError};
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A writer that has been relieved may be just about to finish, and so may a new coordinator's first note.
const PATIENCE: Duration = Duration::from_secs(2);

impl Archive {
    /// The store that has this piece, or else the block's first. Of several, it is the latest that has all its files,
    /// since the others may be on their way out.
    pub fn store_of(&self, job: JobId, piece: PieceName) -> PathBuf {
        let find = |store: PathBuf| {
            let found = cutline_store::inspect(&store)
                .ok()?
                .into_iter()
                .find(|it| (it.job, it.name) == (job, piece))?;
            Some((found.summary().is_ok(), number_of(&store), store))
        };
        let best = self.stores(piece.block).unwrap_or_default().into_iter().filter_map(find).max();
        best.map_or_else(|| self.store(piece.block, 1), |(.., store)| store)
    }

    /// Whether all files of the piece are here, and none is cut short. An error proves neither.
    pub fn has_piece(&self, job: JobId, piece: (PieceName, Digest)) -> io::Result<bool> {
        let is_in = |store: &PathBuf| cutline_store::is_present(store, job, piece);
        if is_in(&self.store(piece.0.block, 1))? {
            return Ok(true);
        }
        self.stores(piece.0.block)?.iter().try_fold(false, |is_found, store| Ok(is_found || is_in(store)?))
    }

    /// Those that there are.
    pub(super) fn stores(&self, block: Block) -> io::Result<Vec<PathBuf>> {
        let (first, mut all) = (self.store(block, 1), self.entries(Kind::Store)?);
        all.retain(|store| store.with_extension("") == first);
        Ok(all)
    }

    fn store(&self, block: Block, number: u32) -> PathBuf {
        self.0.join(if number == 1 { format!("block-{block}") } else { format!("block-{block}.{number}") })
    }

    /// Writes the pieces, unless `record` has them for archived already. Only chunks that the archive lacks are written.
    ///
    /// Fails with [`ArchiveError::Lost`], and writes nothing, if these blocks lack a snapshot that `record` has here.
    pub(crate) fn put(
        &self,
        record: &Record,
        pieces: &[(PieceName, Digest)],
        from: &Store,
    ) -> Result<(), ArchiveError> {
        // An earlier order's copy may still be going on here, and is no reason for a second store.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().expect("a panic ends the process");
        let (noted, recorded) = (self.await_note(record)?, record.archive.clone().unwrap_or_default());
        let mut lost = Vec::new();
        for commit in recorded.commits() {
            if self.lacks_any(record.job, commit, pieces.iter().map(|(name, _)| name.block))? {
                lost.push(commit.snapshot);
            }
        }
        // No commit counts as archived without the build that can restore it.
        if lost.is_empty() && pieces.iter().any(|(name, _)| name.block == Block(0)) {
            self.store_runtime(record.job)?;
        }
        for &piece in pieces.iter().filter(|(name, _)| lost.is_empty() && !recorded.holds(name.snapshot)) {
            self.put_piece(record, piece, from, |it| noted.holds(it) || recorded.holds(it))?;
        }
        for &(piece, _) in pieces.iter().filter(|(name, _)| lost.is_empty() && recorded.holds(name.snapshot))
        {
            self.tidy(record, piece.block, None, &|it| {
                noted.holds(it) || recorded.holds(it) || it >= piece.snapshot
            })?;
        }
        // The mount may have gone meanwhile.
        if !cutline_private::exists(&self.claim_file(record.claim))? {
            return Err(ArchiveError::NotShared(self.0.clone()));
        }
        if lost.is_empty() { Ok(()) } else { Err(ArchiveError::Lost(lost)) }
    }

    /// What the coordinator's note offers. Without that note, this path may lead to the machine's own disk.
    fn await_note(&self, record: &Record) -> Result<Archived, ArchiveError> {
        let started = Instant::now();
        loop {
            match self.newest_note() {
                Ok(Some(note)) if note.job == record.job && note.term >= record.term => {
                    // The next note frees the room of what has just been dropped, and is on its way.
                    let is_due = note.position() < record.position() && started.elapsed() < PATIENCE;
                    let noted = note.archive.unwrap_or_default();
                    let is_kept =
                        |it: &Commit| record.archive.iter().any(|archive| archive.holds(it.snapshot));
                    if !is_due || noted.commits().all(is_kept) {
                        return Ok(noted);
                    }
                    std::thread::sleep(PATIENCE / 20);
                    continue;
                }
                Err(ArchiveError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {}
                other => drop(other?),
            }
            if started.elapsed() >= PATIENCE {
                return Err(ArchiveError::NotShared(self.0.clone()));
            }
            std::thread::sleep(PATIENCE / 20);
        }
    }

    /// By [`Self::has_piece`].
    pub fn lacks_any(
        &self,
        job: JobId,
        commit: &Commit,
        mut blocks: impl Iterator<Item = Block>,
    ) -> io::Result<bool> {
        let piece = |block: Block| {
            (PieceName { snapshot: commit.snapshot, block }, commit.pieces[block.0 as usize].digest)
        };
        blocks.try_fold(false, |is_lacking, block| Ok(is_lacking || !self.has_piece(job, piece(block))?))
    }

    /// Removes the block's earlier pieces, but for those of a snapshot that `is_offered`.
    fn put_piece(
        &self,
        record: &Record,
        piece: (PieceName, Digest),
        from: &Store,
        is_offered: impl Fn(Epoch) -> bool,
    ) -> Result<(), ArchiveError> {
        let (folder, _lock) = self.lock_a_store(piece.0.block)?;
        let stays = |snapshot| is_offered(snapshot) || snapshot >= piece.0.snapshot;
        self.tidy(record, piece.0.block, Some(&folder), &stays)?;
        copy(piece, from, &open_and_tidy(&folder, record, &stays)?)
    }

    /// Frees room in those of the block's stores that nobody has locked, apart from the caller's `own`.
    fn tidy(
        &self,
        record: &Record,
        block: Block,
        own: Option<&Path>,
        stays: &dyn Fn(Epoch) -> bool,
    ) -> io::Result<()> {
        for other in self.stores(block)?.into_iter().filter(|other| Some(&**other) != own) {
            if let Ok(Some(_lock)) = lock(&other, Duration::ZERO) {
                let _ = open_and_tidy(&other, record, stays);
            }
        }
        Ok(())
    }

    /// Takes no lock: no writer touches a piece that is offered.
    pub(crate) fn get(
        &self,
        job: JobId,
        secret: &Secret,
        piece: (PieceName, Digest),
        into: &Store,
    ) -> Result<(), ArchiveError> {
        let outcome = copy(piece, &Store::open_to_read(&self.store_of(job, piece.0), job, secret)?, into);
        // A store leaves out a piece whose index it could not read.
        if matches!(outcome, Err(ArchiveError::Store(StoreError::PeerLacks { .. })))
            && self.has_piece(job, piece)?
        {
            return Err(io::Error::other("its index could not be read").into());
        }
        outcome
    }

    /// A node that hangs keeps its lock, and so does a dead one on some file servers. Breaking the lock would let that
    /// node delete what it does not know, so its store is left to it.
    fn lock_a_store(&self, block: Block) -> io::Result<(PathBuf, File)> {
        let mut folders = (1..).map(|number| self.store(block, number));
        let try_one = |folder: PathBuf| Some(lock(&folder, PATIENCE).transpose()?.map(|it| (folder, it)));
        folders.find_map(try_one).expect("there is no end of names")
    }
}

fn open_and_tidy(
    folder: &Path,
    record: &Record,
    stays: &dyn Fn(Epoch) -> bool,
) -> Result<Store, ArchiveError> {
    let store = Store::open(folder, record.job, &record.secret)?;
    store.retain(|piece| stays(piece.snapshot));
    Ok(store)
}

/// What follows the block's number in a store's name, or 0.
pub(super) fn number_of(store: &Path) -> u64 {
    store.extension().and_then(|it| it.to_str()?.parse().ok()).unwrap_or(0)
}

/// A store has one writer at a time. Where the file system has no locks, the orders alone see to that.
fn lock(store: &Path, patience: Duration) -> io::Result<Option<File>> {
    let (file, started) = (cutline_private::append_to_file(&store.join("lock"))?, Instant::now());
    let is_taken = || match crate::file_lock::try_lock(&file) {
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) if is_io_failure(&error) => Err(error),
        _ => Ok(false),
    };
    while with_retries(is_taken)? {
        if started.elapsed() >= patience {
            return Ok(None);
        }
        std::thread::sleep(patience / 20);
    }
    Ok(Some(file))
}

/// The same copy as between two nodes, so it is verified and incremental in the same way.
fn copy((name, digest): (PieceName, Digest), from: &Store, to: &Store) -> Result<(), ArchiveError> {
    let (near, far) = UnixStream::pair()?;
    std::thread::scope(|scope| {
        let server = std::thread::Builder::new().spawn_scoped(scope, || from.serve(far))?;
        let fetched = to.fetch_to_the_end(name, digest, near);
        match (fetched, server.join().expect("a panic ends the process")) {
            (Err(_), Err(error @ StoreError::Damaged { may_pass: true, .. })) => {
                Err(io::Error::other(error.to_string()).into())
            }
            (fetched, _) => Ok(fetched.map(drop)?),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::{Classified, ErrorClass};

    #[test]
    fn a_file_that_cannot_be_read_just_now_is_tried_again_and_one_that_is_gone_is_not() {
        for extension in ["piece", "pack"] {
            let top = cutline_fuzz::scratch_folder();
            let (archive, job, secret) = (Archive(top.path().join("archive")), JobId(1), Secret::default());
            let name = PieceName { snapshot: Epoch(1), block: Block(0) };
            let draft =
                Store::open(&archive.store(name.block, 1), job, &secret).unwrap().draft(name).unwrap();
            let mut part = draft.part("image");
            part.push(&[7; 5000]).and_then(|()| part.finish()).unwrap();
            let (piece, node) =
                ((name, draft.seal().unwrap()), Store::open(top.path(), job, &secret).unwrap());
            let opened = Store::open_to_read(&archive.store(name.block, 1), job, &secret).unwrap();
            let class = || match extension {
                "piece" => archive.get(job, &secret, piece, &node).unwrap_err().class(),
                _ => copy(piece, &opened, &node).unwrap_err().class(),
            };

            let files = archive.store(name.block, 1).join(job.to_string()).read_dir().unwrap();
            let file = files
                .map(|it| it.unwrap().path())
                .find(|it| it.extension() == Some(extension.as_ref()))
                .unwrap();
            std::fs::remove_file(&file).unwrap();
            assert_eq!(class(), ErrorClass::Corrupt);
            // A read at its start gives `EIO`.
            std::os::unix::fs::symlink("/proc/self/mem", &file).unwrap();
            assert_eq!(class(), ErrorClass::Transient);
        }
    }
}
