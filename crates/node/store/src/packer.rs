//! One part's way of getting a chunk into a growing piece: by finding it on the disk, whole or nearly, or by
//! writing it.

use crate::Result;
use crate::batch::Batcher;
use crate::deduplicator::{BaseVersion, Deduplicator};
use crate::hash::{Hash, hash_of};
use crate::open_piece::{Age, OpenPiece, Origin};
use crate::patch::{self, Item, Layer};
use crate::relay::Parcel;
use std::sync::Arc;

/// The other parts are being written too, and together they keep the disk busy.
const WRITES_MAX: usize = 2;

pub(crate) struct Packer {
    pub(crate) open_piece: Arc<OpenPiece>,
    batcher: Batcher,
    pub(crate) deduplicator: Deduplicator,
    base_version: BaseVersion,
}

impl Packer {
    pub(crate) fn new(open_piece: Arc<OpenPiece>) -> Packer {
        Packer {
            batcher: Batcher::new(open_piece.clone(), Age::Fresh, WRITES_MAX),
            deduplicator: Deduplicator::new(open_piece.clone()),
            base_version: BaseVersion::default(),
            open_piece,
        }
    }

    /// From now on a chunk may be patched onto its earlier version in this part.
    pub(crate) fn allow_patches(&mut self, part: &str) {
        self.base_version = BaseVersion::find(&self.open_piece, part);
    }

    /// Adds the chunk that `fill` makes, in the very place from which it is written.
    pub(crate) fn add(&mut self, length: usize, fill: impl FnOnce(&mut [u8]) -> Result<()>) -> Result<Item> {
        self.open_piece.require_wanted()?;
        let bytes = self.batcher.room(length)?;
        fill(bytes)?;
        let key = self.open_piece.store.folder().key;
        let (hash, kin) = (hash_of(key, bytes), patch::kin_of(key, bytes));
        if let Origin::Relayed(relay) = &self.open_piece.origin {
            if self.open_piece.claim(hash) {
                relay.pass(Parcel::Chunk(hash, bytes.to_vec()))?;
            }
            return Ok(Item::whole(hash, kin));
        }
        let lend =
            |earlier: &Item, deduplicator: &mut Deduplicator| deduplicator.lend_for_patching(earlier, bytes);
        let new_kin = kin.filter(|_| !self.deduplicator.has(hash));
        let lent = new_kin
            .and_then(|kin| self.base_version.compare(kin, |earlier| lend(earlier, &mut self.deduplicator)));
        let Some((mut layers, pages)) = lent else {
            return self.keep(hash, length).map(|()| Item::whole(hash, kin));
        };
        if pages != 0 {
            let length = patch::gather(bytes, pages);
            let hash = hash_of(key, &bytes[..length]);
            self.keep(hash, length)?;
            layers.push(Layer { hash, pages });
        }
        Ok(Item::layered(layers, kin))
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        self.batcher.flush()
    }

    /// Sees to the chunk that lies at the start of the batcher's room.
    fn keep(&mut self, hash: Hash, length: usize) -> Result<()> {
        if self.open_piece.claim(hash) && !self.deduplicator.lend(hash, self.batcher.room(length)?) {
            self.batcher.keep(hash, length);
        }
        Ok(())
    }
}
