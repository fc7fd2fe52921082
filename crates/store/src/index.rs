//! What a piece holds, which is the same in every copy, and where this copy keeps it.

use crate::hash::Hash;
use crate::patch::Item;
use crate::{CHUNK_BYTES_MAX, Result, StoreError};
use cutline_protocol::{Digest, JobId, PieceName, envelope::Format};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;

/// Packs have no header of their own: this version speaks for them too.
const FORMAT: Format = Format { magic: *b"cutlpiec", version: 2 };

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
    pub(crate) length: u32,
}

impl Place {
    fn is_possible(&self) -> bool {
        self.length as usize <= CHUNK_BYTES_MAX && i64::try_from(self.offset).is_ok()
    }
}

/// A chunk that is on the disk.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Chunk {
    pub(crate) hash: Hash,
    pub(crate) place: Place,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Index {
    pub(crate) contents: Arc<Contents>,
    pub(crate) places: HashMap<Hash, Place>,
    /// The length of every pack that `places` points into.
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
        self.contents.hashes().all(|hash| self.places.contains_key(&hash))
            && self
                .places
                .values()
                .all(|place| place.is_possible() && self.pack_bytes.contains_key(&place.pack))
    }

    pub(crate) fn chunk(&self, hash: Hash) -> Option<Chunk> {
        self.places.get(&hash).map(|&place| Chunk { hash, place })
    }

    /// Every distinct chunk, in the order that is kindest to the disk.
    pub(crate) fn chunks(&self) -> Vec<Chunk> {
        let mut chunks: Vec<_> = self.places.iter().map(|(&hash, &place)| Chunk { hash, place }).collect();
        chunks.sort_unstable_by_key(|chunk| chunk.place);
        chunks
    }

    pub(crate) fn summary(&self) -> Summary {
        let length =
            |items: &[Item]| items.iter().map(|item| u64::from(self.places[&item.base].length)).sum();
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
