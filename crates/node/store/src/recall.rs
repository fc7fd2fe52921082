//! Chunks of a draft that may still lie in their writer's memory, from where a copy gets them without the disk.
//!
//! The writer promises nothing, and may reuse or free that memory at any time. So it never waits for a peer. A chunk is
//! copied out first and checked afterwards, and one that fails is read from the disk.

use crate::hash::{ChunkKey, Hash, hash_of};
use crate::index::Chunk;
use crate::{HashedChunk, lock};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};

/// Fills a buffer with whatever now lies at an offset in some memory, or leaves it as it is.
pub type Recall = Arc<dyn Fn(u64, &mut [u8]) + Send + Sync>;

#[derive(Default)]
pub(crate) struct Recalls(Mutex<HashMap<Hash, (Recall, u64)>>);

impl Recalls {
    pub(crate) fn note(&self, recall: &Recall, start: u64, chunks: &[HashedChunk]) {
        let place = |it: &HashedChunk| (Hash(it.hash), (recall.clone(), start + it.offset as u64));
        lock(&self.0).extend(chunks.iter().map(place));
    }

    pub(crate) fn read<'a>(&self, chunk: Chunk, key: ChunkKey, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        let (recall, offset) = lock(&self.0).get(&chunk.hash)?.clone();
        let length = chunk.place.length as usize;
        buffer.resize(buffer.len().max(length), 0);
        recall(offset, &mut buffer[..length]);
        Some(&buffer[..length]).filter(|bytes| hash_of(key, bytes) == chunk.hash)
    }
}
