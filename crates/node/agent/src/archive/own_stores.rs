//! `--store archive`: the stores in the archive that this node writes its pieces to, and loads them from.
//!
//! A host that was given up may wake at any time and go on where it was, and no lock can be trusted to stop it. So a block
//! has a new store in each incarnation, `block-N.INCARNATION`, and no other node writes there. Its host takes the kept
//! pieces over by hard links, which lets it write only what has changed. It removes the stores of *earlier* incarnations,
//! and only once it has seen every kept piece in its own. Of that, it removes only what neither its orders nor the
//! archive's note offer. Old orders do no harm, since they keep all later snapshots.

use super::pieces::number_of;
use super::{Archive, ArchiveError, remove_subdirectory};
use crate::runtime::Runtime;
use cutline_protocol::{Archived, Block, Digest, Epoch, Incarnation, JobId, Keep, Launch, PieceName, Secret};
use cutline_store::{Store, StoreError};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;
use std::{fs, io};

const TIDY_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct OwnStores {
    archive: Archive,
    job: JobId,
    secret: Secret,
    /// Never locked while the archive is waited for.
    open: Mutex<BTreeMap<(Incarnation, Block), Arc<OwnStore>>>,
    /// `None` stands for the last.
    keeps: mpsc::Sender<Option<Keep>>,
}

struct OwnStore {
    store: Store,
    path: PathBuf,
    launch: Launch,
    has_removed_earlier: AtomicBool,
    has_checked_runtime: AtomicBool,
}

impl OwnStores {
    pub(crate) fn start(archive: Archive, job: JobId, secret: Secret) -> Arc<Self> {
        let (stores, orders) = Self::new(archive, job, secret);
        let stores = Arc::new(stores);
        let tidier = stores.clone();
        cutline_files::start_thread(move || tidier.tidy_for_ever(&orders));
        stores
    }

    fn new(archive: Archive, job: JobId, secret: Secret) -> (Self, mpsc::Receiver<Option<Keep>>) {
        let (keeps, orders) = mpsc::channel();
        (Self { archive, job, secret, open: Mutex::default(), keeps }, orders)
    }

    /// Makes the block's store of this incarnation, and returns one from which its piece can be read. That takes no room.
    pub(crate) fn open(&self, launch: Launch) -> Result<Store, ArchiveError> {
        let store = self.store(launch.incarnation, launch.block).map_or_else(|| self.make(launch), Ok)?;
        launch
            .piece
            .filter(|piece| !store.pieces().contains(piece))
            .map_or(Ok(store), |piece| self.find(piece))
    }

    fn make(&self, launch: Launch) -> Result<Store, ArchiveError> {
        let Launch { incarnation, block, .. } = launch;
        let path = self.archive.0.join(format!("block-{block}.{}", incarnation.0));
        let store = Store::open(&path, self.job, &self.secret)?.with_only_copy();
        let (has_removed_earlier, has_checked_runtime) = Default::default();
        let own = OwnStore { store: store.clone(), path, launch, has_removed_earlier, has_checked_runtime };
        self.link_others(&own)?;
        store.retain(|_| true);
        let mut open = self.open.lock().unwrap();
        let earlier = Vec::from_iter(open.extract_if(.., |(of, _), _| *of < incarnation));
        open.insert((incarnation, block), Arc::new(own));
        drop((open, earlier));
        let _ = self.keeps.send(None);
        Ok(store)
    }

    /// For a piece that could not be linked.
    fn find(&self, piece: (PieceName, Digest)) -> Result<Store, ArchiveError> {
        if !self.archive.has_piece(self.job, piece)? {
            return self.noted().and(Err(ArchiveError::Lost(vec![piece.0.snapshot])));
        }
        let store = Store::open_to_read(&self.archive.store_of(self.job, piece.0), self.job, &self.secret)?;
        match store.pieces().contains(&piece) {
            true => Ok(store),
            false => Err(io::Error::other(format!("the index of {} could not be read", piece.0)).into()),
        }
    }

    /// Does not block. `None` unless the block has been opened.
    pub(crate) fn store(&self, incarnation: Incarnation, block: Block) -> Option<Store> {
        self.get(incarnation, block).map(|own| own.store.clone())
    }

    fn get(&self, incarnation: Incarnation, block: Block) -> Option<Arc<OwnStore>> {
        self.open.lock().unwrap().get(&(incarnation, block)).cloned()
    }

    /// For a piece that has been sealed: makes sure that it is in the job's archive, with the build that can restore it.
    pub(crate) fn confirm(&self, incarnation: Incarnation, block: Block) -> Result<(), ArchiveError> {
        if let Some(own) = self.get(incarnation, block).filter(|_| block == Block(0))
            && !(own.has_checked_runtime.load(Relaxed)
                && Runtime::open(&self.archive.runtime_of(self.job)).is_ok())
        {
            self.archive.store_runtime(self.job)?;
            own.has_checked_runtime.store(true, Relaxed);
        }
        self.noted().map(drop)
    }

    /// This node's pieces of the snapshot, each with its length.
    pub(crate) fn pieces_of(&self, snapshot: Epoch) -> Vec<(PieceName, u64)> {
        let stores = Vec::from_iter(self.open.lock().unwrap().values().cloned());
        let describe = |own: &Arc<OwnStore>| {
            let name = PieceName { snapshot, block: own.launch.block };
            Some((name, own.store.summary(name)?.bytes))
        };
        stores.iter().filter_map(describe).collect()
    }

    /// Reads a piece, and returns its damage. A store that a later host has taken over is that one's to read, and to remove.
    pub(crate) fn find_damage(&self, piece: PieceName, bytes_per_second: u64) -> Option<StoreError> {
        let own = self.open.lock().unwrap().values().find(|own| own.launch.block == piece.block)?.clone();
        let is_own = |store: &PathBuf| number_of(store) <= own.launch.incarnation.0;
        let is_latest = || self.archive.stores(piece.block).is_ok_and(|all| all.iter().all(is_own));
        let error = is_latest().then(|| own.store.verify_paced(piece, bytes_per_second))?.err()?;
        (matches!(error, StoreError::Damaged { .. }) && is_latest()).then_some(error)
    }

    /// What the note offers. Without one of this job, the path may lead below a mount that has been lost.
    fn noted(&self) -> Result<Archived, ArchiveError> {
        let note = self.archive.newest_note()?.filter(|note| note.job == self.job);
        Ok(note.ok_or_else(|| ArchiveError::NotShared(self.archive.0.clone()))?.archive.unwrap_or_default())
    }

    pub(crate) fn collect(&self, keep: Keep) {
        let _ = self.keeps.send(Some(keep));
    }

    /// Every node asks the same file server, so it is left alone while there is no news.
    fn tidy_for_ever(&self, orders: &mpsc::Receiver<Option<Keep>>) {
        let (mut keep, mut is_done) = (None, true);
        loop {
            let first = if is_done { orders.recv().ok() } else { orders.recv_timeout(TIDY_AGAIN_AFTER).ok() };
            keep = first.into_iter().chain(orders.try_iter()).flatten().last().or(keep);
            let outcome = keep.as_ref().map_or(Ok(true), |keep| self.tidy(keep));
            is_done = outcome
                .inspect_err(|error| tracing::debug!("the archive was not tidied: {error}"))
                .unwrap_or(false);
        }
    }

    /// Returns false if the note still offers something that `keep` does not.
    fn tidy(&self, keep: &Keep) -> Result<bool, ArchiveError> {
        let stores = Vec::from_iter(self.open.lock().unwrap().values().cloned());
        if stores.is_empty() {
            return Ok(true);
        }
        let noted = self.noted()?;
        let noted = Vec::from_iter(noted.commits().map(|commit| commit.snapshot));
        let offered = Vec::from_iter(noted.iter().chain(&keep.older).chain([&keep.committed]).copied());
        for own in stores {
            let has_earlier = !own.has_removed_earlier.load(Relaxed);
            if has_earlier && !own.has_all(&offered) {
                self.link_others(&own)?;
            }
            own.store.retain(|piece| keep.includes(piece) || noted.contains(&piece.snapshot));
            // Older orders may not know all that the earlier incarnations have committed.
            if has_earlier && keep.undecided_from > own.launch.epoch && own.has_all(&offered) {
                self.remove_earlier(&own)?;
            }
        }
        Ok(noted.into_iter().all(|snapshot| keep.includes(PieceName { snapshot, block: Block(0) })))
    }

    /// Oldest first: a store is removed only after a later one has all of it. A full file system makes no links, and
    /// some never do. The pieces are then read where they are.
    fn link_others(&self, own: &OwnStore) -> io::Result<()> {
        let mut others = self.archive.stores(own.launch.block)?;
        others.sort_by_key(|other| number_of(other));
        let job = self.job.to_string();
        for other in others.iter().filter(|other| **other != own.path) {
            if let Err(error) = link_files(&other.join(&job), &own.path.join(&job)) {
                tracing::debug!("{} was not linked: {error}", other.display());
            }
        }
        Ok(())
    }

    fn remove_earlier(&self, own: &OwnStore) -> io::Result<()> {
        let stores = self.archive.stores(own.launch.block)?;
        for earlier in stores.iter().filter(|other| number_of(other) < own.launch.incarnation.0) {
            cutline_private::sync_directory(own.path.join(self.job.to_string()))?;
            remove_subdirectory(earlier, self.job)?;
            // It stays if it has anything else.
            let _ = fs::remove_dir(earlier);
        }
        own.has_removed_earlier.store(true, Relaxed);
        Ok(())
    }
}

impl OwnStore {
    fn has_all(&self, snapshots: &[Epoch]) -> bool {
        let held = Vec::from_iter(self.store.pieces().into_iter().map(|(piece, _)| piece.snapshot));
        snapshots.iter().all(|snapshot| *snapshot == Epoch(0) || held.contains(snapshot))
    }
}

/// Packs come before the indexes that name them. What no index names is garbage, which the store removes.
fn link_files(from: &Path, to: &Path) -> io::Result<()> {
    let paths = fs::read_dir(from)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let of_kind = |kind: &'static str| paths.iter().filter(move |it| it.extension() == Some(kind.as_ref()));
    for path in of_kind("pack").chain(of_kind("piece")) {
        match fs::hard_link(path, to.join(path.file_name().expect("it was listed"))) {
            Err(error) if !matches!(error.kind(), io::ErrorKind::AlreadyExists | io::ErrorKind::NotFound) => {
                return Err(error);
            }
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::{Commit, Record};
    use std::io::Read;
    use std::os::unix::fs::FileExt;

    type Piece = (PieceName, Digest);

    /// Block 0's host in one incarnation.
    struct Host(OwnStores, Store);

    impl Host {
        fn new(archive: &Path, incarnation: u64, piece: Option<Piece>) -> Self {
            let (stores, _) = OwnStores::new(Archive(archive.into()), record().job, Secret::default());
            let launch = Launch {
                incarnation: Incarnation(incarnation),
                block: Block(0),
                piece,
                epoch: piece.map_or(Epoch(0), |(name, _)| name.snapshot),
                is_printed: false,
                is_new_command: false,
                is_new_command_everywhere: false,
            };
            let store = stores.open(launch).unwrap();
            Self(stores, store)
        }

        /// One chunk never changes.
        fn save(&self, snapshot: u64) -> Piece {
            let name = PieceName { snapshot: Epoch(snapshot), block: Block(0) };
            let draft = self.1.draft(name).unwrap();
            let mut part = draft.part("image");
            part.push(&[0xff; 65536]).and_then(|()| part.push(&[snapshot as u8; 4096])).unwrap();
            part.finish().unwrap();
            (name, draft.seal().unwrap())
        }

        fn tidy(&self, committed: u64, undecided_from: u64) {
            let (committed, undecided_from) = (Epoch(committed), Epoch(undecided_from));
            let keep = Keep {
                committed,
                older: Vec::new(),
                undo_from: committed,
                undecided_from,
                surplus: Vec::new(),
            };
            self.0.tidy(&keep).unwrap();
        }

        fn can_read(&self, (name, digest): Piece) -> bool {
            self.1.read(name, digest, "image").is_ok_and(|mut it| it.read_to_end(&mut Vec::new()).is_ok())
        }
    }

    fn record() -> Record {
        Record::clone(crate::fuzz::some_records().iter().rfind(|it| it.commit.is_some()).unwrap())
    }

    fn note(archive: &Path, snapshot: u64) {
        let (record, snapshot) = (record(), Epoch(snapshot));
        let commit = record.commit.clone().map(|commit| Commit { snapshot, ..commit });
        let archived = Some(Archived { commit, ..Archived::default() });
        let record = Record { sequence: snapshot.0, last_snapshot: Epoch(100), archive: archived, ..record };
        Archive(archive.into()).note(&record).unwrap();
    }

    #[test]
    fn a_host_that_was_given_up_goes_on_and_harms_nothing_of_its_heirs() {
        let directory = cutline_fuzz::scratch_folder();
        let archive = directory.path();
        let old = Host::new(archive, 1, None);
        let first = old.save(1);
        note(archive, 1);
        let heir = Host::new(archive, 2, Some(first));
        let (name, _) = heir.save(3);
        assert!(heir.1.summary(name).unwrap().written_bytes < 65536);

        // The heir has a pack that no index names yet, which would pass for garbage.
        let draft = heir.1.draft(PieceName { snapshot: Epoch(4), ..name }).unwrap();
        let mut part = draft.part("image");
        part.push(&[4; 4096]).and_then(|()| part.finish()).unwrap();
        old.save(2);
        old.tidy(1, 3);
        Host::new(archive, 1, Some(first)).tidy(1, 2);
        let newest = (PieceName { snapshot: Epoch(4), ..name }, draft.seal().unwrap());
        note(archive, 4);
        old.tidy(4, 5);
        heir.tidy(4, 5);
        assert!(!archive.join("block-0.1").exists() && heir.1.pieces() == [newest]);
        assert!(Host::new(archive, 3, Some(newest)).can_read(newest));
    }

    #[test]
    fn rot_is_found_in_the_only_copy_and_no_later_piece_inherits_it() {
        let directory = cutline_fuzz::scratch_folder();
        let host = Host::new(directory.path(), 1, None);
        // As a log or a file on the host's own disk is saved.
        let save = |snapshot, known: Option<[u8; 16]>| {
            let name = PieceName { snapshot: Epoch(snapshot), block: Block(0) };
            let draft = host.1.draft(name).unwrap();
            let mut part = draft.part("image");
            if !known.is_some_and(|hash| part.repeat(hash)) {
                part.push(&[7; 1 << 20]).unwrap();
            }
            let hash = part.last_hash();
            part.finish().unwrap();
            ((name, draft.seal().unwrap()), hash)
        };
        let (first, hash) = save(1, None);
        assert!(host.0.find_damage(first.0, u64::MAX).is_none());
        let files = fs::read_dir(directory.path().join(format!("block-0.1/{}", record().job))).unwrap();
        for pack in files.map(|it| it.unwrap().path()).filter(|it| it.extension() == Some("pack".as_ref())) {
            fs::File::options().write(true).open(pack).unwrap().write_all_at(b"rot", 5000).unwrap();
        }
        assert!(host.can_read(save(2, hash).0));
        assert!(host.0.find_damage(first.0, u64::MAX).is_some());
        Host::new(directory.path(), 2, None);
        assert!(host.0.find_damage(first.0, u64::MAX).is_none());
    }

    #[test]
    fn a_piece_stays_while_the_note_offers_it() {
        let directory = cutline_fuzz::scratch_folder();
        let host = Host::new(directory.path(), 1, None);
        let pieces = [1, 2].map(|snapshot| host.save(snapshot));
        for (noted, are_kept) in [(1, [true, true]), (2, [false, true])] {
            note(directory.path(), noted);
            host.tidy(2, 3);
            assert_eq!(pieces.map(|piece| host.can_read(piece)), are_kept);
        }
    }

    #[test]
    fn an_earlier_store_stays_while_it_has_a_piece_that_cannot_be_linked() {
        let directory = cutline_fuzz::scratch_folder();
        let archive = directory.path();
        let first = Host::new(archive, 1, None).save(1);
        note(archive, 1);
        // A directory has the index's name.
        fs::create_dir_all(archive.join(format!("block-0.2/{}/1-0.piece", record().job))).unwrap();
        let heir = Host::new(archive, 2, Some(first));
        heir.tidy(1, 2);
        assert!(heir.can_read(first));
    }
}
