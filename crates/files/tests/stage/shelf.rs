//! Keeps chunks in memory, and counts the bytes that had to be read for a piece.

use cutline_files::Sink;
use cutline_protocol::Digest;
use std::collections::HashMap;

#[derive(Default)]
pub(crate) struct Shelf {
    pub piece: Vec<u8>,
    pub pushed_bytes: usize,
    chunks: HashMap<Digest, Vec<u8>>,
}

impl Sink for Shelf {
    fn push(&mut self, chunk: &[u8]) -> std::io::Result<Digest> {
        assert!((1..=1 << 20).contains(&chunk.len()));
        let mut name = Digest([0; 32]);
        name.0[..16].copy_from_slice(&xxhash_rust::xxh3::xxh3_128(chunk).to_le_bytes());
        self.chunks.entry(name).or_insert_with(|| chunk.into());
        self.pushed_bytes += chunk.len();
        self.piece.extend_from_slice(chunk);
        Ok(name)
    }

    fn repeat(&mut self, name: Digest) -> bool {
        self.chunks.get(&name).map(|chunk| self.piece.extend_from_slice(chunk)).is_some()
    }
}
