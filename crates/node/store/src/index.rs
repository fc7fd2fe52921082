//! What a piece holds, which is the same in every copy, and where this copy keeps it.

use crate::hash::{Hash, find};
use crate::patch::Item;
use crate::{CHUNK_BYTES_MAX, Result, StoreError};
use cutline_chunk::TRAILER_BYTES;
use cutline_protocol::{Digest, JobId, PieceName, envelope::Format};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

/// Packs have no header of their own: this version speaks for them too.
const FORMAT: Format = Format { magic: *b"cutlpiec", version: 4 };

/// Everything that a piece's digest vouches for.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub(crate) job: JobId,
    pub(crate) name: PieceName,
    pub(crate) parts: BTreeMap<String, Vec<Item>>,
}

impl Contents {
    pub(crate) fn digest(&self) -> Digest {
        let encoded = postcard::to_stdvec(self).expect("plain data");
        Digest(blake3::derive_key("cutline piece, format 1", &encoded))
    }

    fn hashes(&self) -> impl Iterator<Item = Hash> {
        self.parts.values().flatten().flat_map(Item::hashes)
    }
}

/// Drawn at random, so that a file from an old copy of the folder is never taken for a new one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct PackId(pub(crate) u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Place {
    pub(crate) pack: PackId,
    pub(crate) offset: u64,
    /// Of the chunk's text.
    pub(crate) length: u32,
}

impl Place {
    pub(crate) fn sealed_bytes(&self) -> usize {
        self.length as usize + TRAILER_BYTES
    }

    fn is_possible(&self) -> bool {
        self.length as usize <= CHUNK_BYTES_MAX && i64::try_from(self.offset).is_ok()
    }
}

/// A chunk that is on the disk.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub(crate) hash: Hash,
    pub(crate) place: Place,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Index {
    pub(crate) contents: Arc<Contents>,
    /// Sorted by hash. A map would take twice the memory.
    pub(crate) by_hash: Vec<Chunk>,
    /// The length of every pack that they lie in.
    pub(crate) pack_bytes: BTreeMap<PackId, u64>,
    pub(crate) written_bytes: u64,
}

/// One copy of a piece, in figures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub digest: Digest,
    /// The length of all parts together.
    pub bytes: u64,
    /// What making this copy added to the packs. The rest was there already.
    pub written_bytes: u64,
    pub part_bytes: BTreeMap<String, u64>,
}

impl Index {
    pub(crate) fn encode(&self) -> Vec<u8> {
        FORMAT.seal(&postcard::to_stdvec(self).expect("plain data"))
    }

    /// Reads the bytes that were found at `path`, where the index of this job's `name` belongs.
    pub(crate) fn decode(bytes: &[u8], path: &Path, job: JobId, name: PieceName) -> Result<Index> {
        let (body, _) = FORMAT.open(bytes).map_err(|how| StoreError::damaged(path, how))?;
        let index: Index = postcard::from_bytes(body).map_err(|how| StoreError::damaged(path, how))?;
        if (index.contents.job, index.contents.name) != (job, name) || !index.is_complete() {
            return Err(StoreError::damaged(path, "it is not the index of that piece"));
        }
        Ok(index)
    }

    pub(crate) fn is_complete(&self) -> bool {
        let is_possible = |place: Place| place.is_possible() && self.pack_bytes.contains_key(&place.pack);
        self.contents.hashes().all(|hash| self.chunk(hash).is_some())
            && self.by_hash.iter().all(|chunk| is_possible(chunk.place))
    }

    pub(crate) fn chunk(&self, hash: Hash) -> Option<Chunk> {
        find(&self.by_hash, hash, |chunk| chunk.hash).copied()
    }

    /// A chunk that the contents name.
    pub(crate) fn own(&self, hash: Hash) -> Chunk {
        self.chunk(hash).expect("indexes are complete")
    }

    pub(crate) fn length_of(&self, item: &Item) -> usize {
        item.length(|hash| self.own(hash).place.length as usize)
    }

    /// Every distinct chunk, in the order that is kindest to the disk.
    pub(crate) fn chunks(&self) -> Vec<Chunk> {
        let mut chunks = self.by_hash.clone();
        chunks.sort_unstable_by_key(|chunk| chunk.place);
        chunks
    }

    pub(crate) fn summary(&self) -> Summary {
        let length = |items: &[Item]| items.iter().map(|item| self.length_of(item) as u64).sum();
        let part_bytes: BTreeMap<String, u64> =
            self.contents.parts.iter().map(|(part, items)| (part.clone(), length(items))).collect();
        Summary {
            digest: self.contents.digest(),
            bytes: part_bytes.values().sum(),
            written_bytes: self.written_bytes,
            part_bytes,
        }
    }
}
