//! What the store knows about its folder. No I/O happens here, so a slow disk never holds this lock.

use crate::hash::Hash;
use crate::index::{Chunk, Index, PackId};
use crate::open_piece::OpenPiece;
use cutline_protocol::{Block, Digest, PieceName};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Weak};

/// Keeps a pack from being deleted. Whoever counts on a chunk holds a pin first.
#[derive(Clone)]
pub(crate) struct Pin(#[expect(dead_code, reason = "counted, not read")] Arc<()>);

pub(crate) struct Piece {
    pub(crate) index: Index,
    pub(crate) digest: Digest,
    pins: HashMap<PackId, Pin>,
}

/// A chunk that an earlier piece holds.
pub(crate) struct Offer {
    pub(crate) chunk: Chunk,
    pub(crate) pin: Pin,
    pub(crate) pack_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// Damaged pieces stay until they are replaced or unwanted: their good chunks need not travel again.
    pub(crate) pieces: BTreeMap<PieceName, Arc<Piece>>,
    pub(crate) drafts: Vec<Weak<OpenPiece>>,
    pub(crate) bad_chunks: HashSet<Chunk>,
    pub(crate) bad_indexes: BTreeSet<PieceName>,
    pub(crate) has_had_read_errors: bool,
    /// Pieces whose last sync has failed.
    pub(crate) unsynced: BTreeSet<PieceName>,
    pins: HashMap<PackId, Weak<()>>,
}

impl Catalog {
    pub(crate) fn pin(&mut self, pack: PackId) -> Pin {
        let weak = self.pins.entry(pack).or_default();
        let count = weak.upgrade().unwrap_or_default();
        *weak = Arc::downgrade(&count);
        Pin(count)
    }

    pub(crate) fn add(&mut self, index: Index, digest: Digest) {
        let name = index.contents.name;
        let pins = index.pack_bytes.keys().map(|&pack| (pack, self.pin(pack))).collect();
        self.bad_indexes.remove(&name);
        self.pieces.insert(name, Arc::new(Piece { index, digest, pins }));
    }

    /// Whether no damage to this piece is known.
    pub(crate) fn trusts(&self, index: &Index) -> bool {
        !self.bad_indexes.contains(&index.contents.name)
            && !self.bad_chunks.iter().any(|bad| index.chunk(bad.hash) == Some(*bad))
    }

    /// From `block`'s own pieces by choice, so that what it has once moved into a pack of its own stays there.
    pub(crate) fn offer(&self, hash: Hash, block: Block) -> Option<Offer> {
        let newest_first =
            |is_own| self.pieces.iter().rev().filter(move |it| (it.0.block == block) == is_own);
        newest_first(true).chain(newest_first(false)).find_map(|(_, piece)| {
            let chunk = piece.index.chunk(hash).filter(|chunk| !self.bad_chunks.contains(chunk))?;
            let pack = &chunk.place.pack;
            Some(Offer { chunk, pin: piece.pins[pack].clone(), pack_bytes: piece.index.pack_bytes[pack] })
        })
    }

    /// Picks the garbage among the packs that were just found in the folder, and forgets about it.
    pub(crate) fn take_garbage(&mut self, mut found: Vec<PackId>) -> Vec<PackId> {
        // Any pack may belong to an index that we cannot read today.
        let knows_all = self.bad_indexes.iter().all(|name| self.pieces.contains_key(name));
        found.retain(|pack| knows_all && self.pins.get(pack).is_none_or(|pins| pins.strong_count() == 0));
        self.pins.retain(|_, pins| pins.strong_count() > 0);
        self.bad_chunks.retain(|bad| self.pins.contains_key(&bad.place.pack));
        found
    }
}
