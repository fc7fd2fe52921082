//! One thread's way of getting chunks into a growing piece: by finding them on the disk, or by writing them.

use crate::growth::{Age, Growth, Origin};
use crate::index::{Chunk, PackId, Place, hash_of};
use crate::pack::{Aligned, BLOCK_BYTES, PackReader};
use crate::relay::Parcel;
use crate::{CHUNK_BYTES_MAX, Result};
use cutline_protocol::Digest;
use std::collections::HashSet;
use std::sync::Arc;

/// Small chunks wait until there is this much to write.
const WRITE_BYTES_MIN: usize = 512 << 10;

pub(crate) struct Packer {
    pub(crate) growth: Arc<Growth>,
    reader: PackReader,
    batch: Batch,
    /// The packs that have been found to be there, and whole.
    seen_packs: HashSet<PackId>,
}

impl Packer {
    pub(crate) fn new(growth: Arc<Growth>) -> Packer {
        let reader = PackReader::new(growth.store.folder());
        Packer { reader, batch: Batch::new(Age::Fresh), seen_packs: HashSet::new(), growth }
    }

    /// Adds a chunk whose bytes are at hand, and returns its hash.
    pub(crate) fn add(&mut self, bytes: &[u8]) -> Result<Digest> {
        self.growth.require_wanted()?;
        let hash = hash_of(bytes);
        if !self.growth.claim(hash) {
            return Ok(hash);
        }
        if let Origin::Relayed(relay) = &self.growth.origin {
            relay.pass(Parcel::Chunk(hash, bytes.to_vec()))?;
        } else if !self.reuse(hash, |found| found == bytes) {
            self.write(hash, bytes)?;
        }
        Ok(hash)
    }

    /// Adds a chunk that an earlier piece holds, if there is one.
    ///
    /// It is read back every time. Otherwise a chunk that never changes would be written once, and every
    /// commit for three weeks would count as a copy whatever has since become of it.
    pub(crate) fn reuse(&mut self, hash: Digest, is_right: impl Fn(&[u8]) -> bool) -> bool {
        let (growth, store) = (&self.growth, &self.growth.store);
        let Some(offer) = store.shelf().offer(hash, growth.name.block) else { return false };
        let is_there = store.witness(offer.chunk, self.reader.read_if(offer.chunk.place, is_right)).is_ok();
        is_there.then(|| growth.borrow(offer)).is_some()
    }

    /// As [`Self::reuse`], unread. Returns the chunk's length.
    pub(crate) fn take_on_trust(&mut self, hash: Digest) -> Option<u32> {
        let (growth, store) = (&self.growth, &self.growth.store);
        let offer = store.shelf().offer(hash, growth.name.block)?;
        let Place { pack, length, .. } = offer.chunk.place;
        let is_there =
            || store.folder().pack_path(pack).metadata().is_ok_and(|it| it.len() >= offer.pack_bytes);
        if matches!(growth.origin, Origin::Relayed(_)) || !(self.seen_packs.contains(&pack) || is_there()) {
            return None;
        }
        self.seen_packs.insert(pack);
        if growth.claim(hash) {
            growth.trust(hash);
            growth.borrow(offer);
        }
        Some(length)
    }

    /// Writes borrowed chunks again, into a pack of the piece's own.
    pub(crate) fn move_in(growth: &Growth, chunks: impl Iterator<Item = Chunk>) -> Result<()> {
        let (mut reader, mut batch) = (PackReader::new(growth.store.folder()), Batch::new(Age::Lasting));
        for chunk in chunks {
            growth.require_wanted()?;
            batch.add(growth, chunk.hash, growth.store.witness(chunk, reader.read(chunk))?)?;
        }
        batch.flush(growth)
    }

    pub(crate) fn write(&mut self, hash: Digest, bytes: &[u8]) -> Result<()> {
        self.batch.add(&self.growth, hash, bytes)
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        self.batch.flush(&self.growth)
    }
}

/// Chunks that will go to one pack in one write.
struct Batch {
    age: Age,
    buffer: Aligned,
    used_bytes: usize,
    /// Each with its offset in the buffer, and its length.
    chunks: Vec<(Digest, u64, u32)>,
}

impl Batch {
    fn new(age: Age) -> Batch {
        Batch { age, buffer: Aligned::default(), used_bytes: 0, chunks: Vec::new() }
    }

    fn add(&mut self, growth: &Growth, hash: Digest, bytes: &[u8]) -> Result<()> {
        if self.buffer.is_empty() {
            self.buffer = Aligned::zeroed(WRITE_BYTES_MIN + CHUNK_BYTES_MAX);
        }
        self.buffer[self.used_bytes..][..bytes.len()].copy_from_slice(bytes);
        self.chunks.push((hash, self.used_bytes as u64, bytes.len() as u32));
        self.used_bytes += bytes.len();
        if self.used_bytes >= WRITE_BYTES_MIN { self.flush(growth) } else { Ok(()) }
    }

    fn flush(&mut self, growth: &Growth) -> Result<()> {
        let (used_bytes, chunks) = (std::mem::take(&mut self.used_bytes), std::mem::take(&mut self.chunks));
        if chunks.is_empty() {
            return Ok(());
        }
        let blocks = &mut self.buffer[..used_bytes.next_multiple_of(BLOCK_BYTES)];
        blocks[used_bytes..].fill(0);
        let pack = growth.pack(self.age)?;
        let start = pack.append(blocks)?;
        growth.record(
            self.age,
            chunks.into_iter().map(|(hash, offset, length)| Chunk {
                hash,
                place: Place { pack: pack.id, offset: start + offset, length },
            }),
        );
        Ok(())
    }
}
