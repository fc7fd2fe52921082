//! A piece while it grows: shared by the threads that write it and the copies that follow it.

use crate::buffer::Buffer;
use crate::catalog::{Offer, Pin};
use crate::compaction::{self, Loan};
use crate::folder;
use crate::hash::Hash;
use crate::index::{Chunk, Contents, Index, PackId};
use crate::pack::PackWriter;
use crate::relay::Relay;
use crate::{Result, Store, StoreError, lock};
use cutline_protocol::{Digest, PieceName};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::time::Duration;

/// So many of the newest writes stay in memory, for a follower that keeps up.
const RECENT_BUFFERS_MAX: usize = 6;

/// Chunks that have outlived a pack are likely to outlive the next too. Mixed with fresh ones, they would
/// have to move again and again, so each kind has a pack of its own.
#[derive(Clone, Copy)]
pub(crate) enum Age {
    Fresh,
    Lasting,
}

pub(crate) enum Origin {
    Written,
    Relayed(Relay),
    Fetched { may_be_called_off: bool },
}

#[derive(Clone, Default)]
pub(crate) enum Fate {
    #[default]
    Open,
    Complete(Arc<Contents>),
    Abandoned,
}

pub(crate) struct OpenPiece {
    pub(crate) store: Store,
    pub(crate) name: PieceName,
    pub(crate) origin: Origin,
    /// By [`Age`], each made when it is first needed. Only a limit on the size of files makes them more than one.
    packs: Mutex<[Vec<Arc<PackWriter>>; 2]>,
    progress: Mutex<Progress>,
    progressed: Condvar,
}

#[derive(Default)]
struct Progress {
    /// The hashes that some writer has taken on.
    claimed: HashSet<Hash>,
    /// Those of them that were taken over unread, as followers may do too.
    trusted: HashSet<Hash>,
    /// Those that can be read, in the order in which they became so.
    borrowed: Vec<Chunk>,
    written: Vec<Run>,
    recent: VecDeque<Arc<Buffer>>,
    /// Where some of the borrowed were written again. Followers have had them already.
    moved: Vec<Chunk>,
    loans: BTreeMap<PackId, Loan>,
    pins: Vec<Pin>,
    fate: Fate,
}

/// Chunks that were written together.
#[derive(Clone)]
pub(crate) struct Run {
    pub(crate) chunks: Vec<Chunk>,
    /// Starts with the first of them, for as long as it lasts.
    pub(crate) buffer: Weak<Buffer>,
}

/// How far a follower has been told.
#[derive(Default, PartialEq)]
pub(crate) struct Seen {
    borrowed: usize,
    written: usize,
}

pub(crate) struct News {
    pub(crate) borrowed: Vec<Chunk>,
    pub(crate) written: Vec<Run>,
    pub(crate) fate: Fate,
}

impl Progress {
    fn all_seen(&self) -> Seen {
        Seen { borrowed: self.borrowed.len(), written: self.written.len() }
    }

    /// Each where it was put last.
    fn chunks_by_hash(&self) -> Vec<Chunk> {
        let written = self.written.iter().flat_map(|run| &run.chunks);
        let mut chunks = Vec::from_iter(self.moved.iter().chain(&self.borrowed).chain(written).copied());
        chunks.sort_by_key(|chunk| chunk.hash);
        chunks.dedup_by_key(|chunk| chunk.hash);
        chunks.shrink_to_fit();
        chunks
    }
}

impl OpenPiece {
    pub(crate) fn begin(store: &Store, name: PieceName, origin: Origin) -> Arc<OpenPiece> {
        let open_piece = Arc::new(OpenPiece {
            store: store.clone(),
            name,
            origin,
            packs: Mutex::default(),
            progress: Mutex::default(),
            progressed: Condvar::new(),
        });
        store.catalog().drafts.push(Arc::downgrade(&open_piece));
        open_piece
    }

    pub(crate) fn require_wanted(&self) -> Result<()> {
        match lock(&self.progress).fate {
            Fate::Abandoned => Err(StoreError::Cancelled { name: self.name }),
            Fate::Open | Fate::Complete(_) => Ok(()),
        }
    }

    pub(crate) fn abandon(&self) {
        self.update(|progress| progress.fate = Fate::Abandoned);
        if let Origin::Relayed(relay) = &self.origin {
            drop(relay.take_outlet());
        }
    }

    /// True for the first to ask, who must then see to that chunk.
    pub(crate) fn claim(&self, hash: Hash) -> bool {
        lock(&self.progress).claimed.insert(hash)
    }

    pub(crate) fn trust(&self, hash: Hash) {
        lock(&self.progress).trusted.insert(hash);
    }

    pub(crate) fn trusts(&self, hash: Hash) -> bool {
        lock(&self.progress).trusted.contains(&hash)
    }

    pub(crate) fn borrow(&self, offer: Offer) {
        let Offer { chunk, pin, pack_bytes } = offer;
        self.update(|progress| {
            let loan = progress.loans.entry(chunk.place.pack).or_insert_with(|| {
                progress.pins.push(pin);
                Loan { pack_bytes, chunks: Vec::new() }
            });
            loan.chunks.push(chunk);
            progress.borrowed.push(chunk);
        });
    }

    pub(crate) fn record(&self, age: Age, chunks: Vec<Chunk>, buffer: Option<Buffer>) {
        let buffer = buffer.filter(|_| matches!(self.origin, Origin::Written)).map(Arc::new);
        self.update(|progress| match age {
            Age::Lasting => progress.moved.extend(chunks),
            Age::Fresh => {
                progress
                    .written
                    .push(Run { chunks, buffer: buffer.as_ref().map_or(Weak::new(), Arc::downgrade) });
                progress.recent.extend(buffer);
                progress.recent.drain(..progress.recent.len().saturating_sub(RECENT_BUFFERS_MAX));
            }
        });
    }

    /// A pack, and the offset at which it has room for so many bytes.
    pub(crate) fn reserve(&self, age: Age, bytes: u64) -> Result<(Arc<PackWriter>, u64)> {
        let packs = &mut lock(&self.packs)[age as usize];
        if let Some(place) = packs.last().and_then(|pack| Some((pack.clone(), pack.reserve(bytes)?))) {
            return Ok(place);
        }
        let id = PackId(RandomState::new().hash_one(self.name));
        let pin = self.store.catalog().pin(id);
        lock(&self.progress).pins.push(pin);
        let pack = Arc::new(PackWriter::create(self.store.folder(), id)?);
        packs.push(pack.clone());
        let too_large = || StoreError::writing(&pack.path, std::io::ErrorKind::FileTooLarge.into());
        let offset = pack.reserve(bytes).ok_or_else(too_large)?;
        Ok((pack, offset))
    }

    /// For a follower: waits a while for more than it has `seen`, and says how things stand.
    pub(crate) fn news(&self, seen: &mut Seen, patience: Duration) -> News {
        let no_news = |now: &mut Progress| now.all_seen() == *seen && matches!(now.fate, Fate::Open);
        let waited = self.progressed.wait_timeout_while(lock(&self.progress), patience, no_news);
        let (progress, _) = waited.unwrap_or_else(std::sync::PoisonError::into_inner);
        let before = std::mem::replace(seen, progress.all_seen());
        News {
            borrowed: progress.borrowed[before.borrowed..].to_vec(),
            written: progress.written[before.written..].to_vec(),
            fate: progress.fate.clone(),
        }
    }

    /// Turns this into a piece, durably. All writers must be done.
    pub(crate) fn seal(self: &Arc<Self>, contents: Arc<Contents>) -> Result<Digest> {
        let wasteful = compaction::take_wasteful(&mut lock(&self.progress).loans);
        compaction::move_in(self, wasteful)?;
        let packs: Vec<_> = lock(&self.packs).iter().flatten().cloned().collect();
        let mut progress = lock(&self.progress);
        let mut index = Index {
            contents,
            by_hash: progress.chunks_by_hash(),
            pack_bytes: progress.loans.iter().map(|(&pack, loan)| (pack, loan.pack_bytes)).collect(),
            written_bytes: packs.iter().map(|pack| pack.length()).sum(),
        };
        index.pack_bytes.extend(packs.iter().map(|pack| (pack.id, pack.length())));
        match progress.fate {
            Fate::Abandoned => return Err(StoreError::Cancelled { name: self.name }),
            _ if !index.is_complete() => return Err(StoreError::Incomplete { name: self.name }),
            // Followers are told now, so that they sync while we do.
            _ => progress.fate = Fate::Complete(index.contents.clone()),
        }
        drop(progress);
        self.progressed.notify_all();

        packs.iter().try_for_each(|pack| pack.finish())?;
        // From here on an index may name the packs, so only a sweep can tell whether they are garbage.
        *lock(&self.packs) = Default::default();
        self.store.publish(self, index)
    }

    pub(crate) fn abandon_unless_complete(&self) {
        if matches!(lock(&self.progress).fate, Fate::Open) {
            self.abandon();
        }
    }

    fn update(&self, change: impl FnOnce(&mut Progress)) {
        change(&mut lock(&self.progress));
        self.progressed.notify_all();
    }
}

impl Drop for OpenPiece {
    /// A draft that filled the disk gives the space back at once.
    fn drop(&mut self) {
        lock(&self.packs).iter().flatten().for_each(|pack| folder::remove(&pack.path));
    }
}
