//! Keeps chunks in memory, and counts the bytes that had to be read for a piece.

use cutline_files::{ChunkHash, Sink};
use std::collections::HashMap;

#[derive(Default)]
pub(crate) struct Shelf {
    pub piece: Vec<u8>,
    pub pushed_bytes: usize,
    chunks: HashMap<ChunkHash, Vec<u8>>,
}

impl Sink for Shelf {
    fn push(&mut self, chunk: &[u8]) -> std::io::Result<ChunkHash> {
        assert!((1..=1 << 20).contains(&chunk.len()));
        let mut name = [0; 16];
        name[..16].copy_from_slice(&xxhash_rust::xxh3::xxh3_128(chunk).to_le_bytes());
        self.chunks.entry(name).or_insert_with(|| chunk.into());
        self.pushed_bytes += chunk.len();
        self.piece.extend_from_slice(chunk);
        Ok(name)
    }

    fn repeat(&mut self, name: ChunkHash) -> bool {
        self.chunks.get(&name).map(|chunk| self.piece.extend_from_slice(chunk)).is_some()
    }
}
