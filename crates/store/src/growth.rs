//! A piece while it grows: shared by the threads that write it and the copies that follow it.

use crate::compaction::{self, Loan};
use crate::folder;
use crate::index::{Chunk, Contents, Index, PackId};
use crate::pack::PackWriter;
use crate::packer::Packer;
use crate::relay::Relay;
use crate::shelf::{Offer, Pin};
use crate::{Result, Store, StoreError, lock};
use cutline_protocol::{Digest, PieceName};
use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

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
    Fetched,
}

#[derive(Clone, Default)]
pub(crate) enum Fate {
    #[default]
    Open,
    Complete(Arc<Contents>),
    Abandoned,
}

pub(crate) struct Growth {
    pub(crate) store: Store,
    pub(crate) name: PieceName,
    pub(crate) origin: Origin,
    /// By [`Age`], each made when it is first needed.
    packs: Mutex<[Option<Arc<PackWriter>>; 2]>,
    progress: Mutex<Progress>,
    progressed: Condvar,
}

#[derive(Default)]
struct Progress {
    /// The hashes that some writer has taken on.
    claimed: HashSet<Digest>,
    /// Those of them that were taken over unread, as followers may do too.
    trusted: HashSet<Digest>,
    /// Those that can be read, in the order in which they became so.
    chunks: Vec<Chunk>,
    /// Where some of those were written again. Followers have had them already.
    moved: Vec<Chunk>,
    loans: BTreeMap<PackId, Loan>,
    pins: Vec<Pin>,
    fate: Fate,
}

impl Growth {
    pub(crate) fn begin(store: &Store, name: PieceName, origin: Origin) -> Arc<Growth> {
        let growth = Arc::new(Growth {
            store: store.clone(),
            name,
            origin,
            packs: Mutex::default(),
            progress: Mutex::default(),
            progressed: Condvar::new(),
        });
        store.shelf().drafts.push(Arc::downgrade(&growth));
        growth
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
    pub(crate) fn claim(&self, hash: Digest) -> bool {
        lock(&self.progress).claimed.insert(hash)
    }

    pub(crate) fn trust(&self, hash: Digest) {
        lock(&self.progress).trusted.insert(hash);
    }

    pub(crate) fn trusts(&self, hash: Digest) -> bool {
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
            progress.chunks.push(chunk);
        });
    }

    pub(crate) fn record(&self, age: Age, written: impl Iterator<Item = Chunk>) {
        self.update(|progress| match age {
            Age::Fresh => progress.chunks.extend(written),
            Age::Lasting => progress.moved.extend(written),
        });
    }

    pub(crate) fn pack(&self, age: Age) -> Result<Arc<PackWriter>> {
        let slot = &mut lock(&self.packs)[age as usize];
        if let Some(pack) = slot {
            return Ok(pack.clone());
        }
        let id = PackId(RandomState::new().hash_one(self.name));
        let pin = self.store.shelf().pin(id);
        lock(&self.progress).pins.push(pin);
        Ok(slot.insert(Arc::new(PackWriter::create(self.store.folder(), id)?)).clone())
    }

    /// For a follower that has had `seen` chunks: waits a while for more, and says how things stand.
    pub(crate) fn chunks_after(&self, seen: usize, patience: Duration) -> (Vec<Chunk>, Fate) {
        let no_news = |now: &mut Progress| now.chunks.len() == seen && matches!(now.fate, Fate::Open);
        let waited = self.progressed.wait_timeout_while(lock(&self.progress), patience, no_news);
        let (progress, _) = waited.unwrap_or_else(std::sync::PoisonError::into_inner);
        (progress.chunks[seen..].to_vec(), progress.fate.clone())
    }

    /// Turns this into a piece, durably. All writers must be done.
    pub(crate) fn seal(self: &Arc<Self>, contents: Contents) -> Result<Digest> {
        let wasteful = compaction::take_wasteful(&mut lock(&self.progress).loans);
        Packer::move_in(self, wasteful.into_iter().flat_map(|loan| loan.chunks))?;
        let packs: Vec<_> = lock(&self.packs).iter().flatten().cloned().collect();
        let mut progress = lock(&self.progress);
        let mut index = Index {
            contents,
            places: (progress.chunks.iter().chain(&progress.moved))
                .map(|chunk| (chunk.hash, chunk.place))
                .collect(),
            pack_bytes: progress.loans.iter().map(|(&pack, loan)| (pack, loan.pack_bytes)).collect(),
            written_bytes: packs.iter().map(|pack| pack.length()).sum(),
        };
        index.pack_bytes.extend(packs.iter().map(|pack| (pack.id, pack.length())));
        match progress.fate {
            Fate::Abandoned => return Err(StoreError::Cancelled { name: self.name }),
            _ if !index.is_complete() => return Err(StoreError::Incomplete { name: self.name }),
            // Followers are told now, so that they sync while we do.
            _ => progress.fate = Fate::Complete(Arc::new(index.contents.clone())),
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

impl Drop for Growth {
    /// A draft that filled the disk gives the space back at once.
    fn drop(&mut self) {
        lock(&self.packs).iter().flatten().for_each(|pack| folder::remove(&pack.path));
    }
}
