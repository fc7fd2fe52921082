//! Writing a new piece, part by part.

use crate::growth::{Growth, Origin};
use crate::index::Contents;
use crate::packer::Packer;
use crate::relay::Relay;
use crate::{CHUNK_BYTES_MAX, Result, Store, StoreError, lock};
use cutline_protocol::{Digest, PieceName};
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::{Arc, Mutex};

/// A piece that is being written. Dropping it abandons it: its writers and followers are cancelled.
pub struct Draft {
    growth: Arc<Growth>,
    parts: Arc<Mutex<Parts>>,
}

#[derive(Default)]
struct Parts {
    begun: usize,
    finished: BTreeMap<String, Vec<Digest>>,
}

impl Store {
    /// Begins a piece. Touches no disk, so it does not block.
    pub fn draft(&self, name: PieceName) -> Result<Draft> {
        Ok(Draft { growth: Growth::begin(self, name, Origin::Written), parts: Arc::default() })
    }

    /// Begins a piece that this store will never hold: it goes straight to the first peer that fetches it.
    /// The writers wait for that peer, and are cancelled if it fails.
    pub fn relay(&self, name: PieceName) -> Draft {
        Draft { growth: Growth::begin(self, name, Origin::Relayed(Relay::new(name))), parts: Arc::default() }
    }
}

impl Draft {
    /// Begins a part, which must be finished for the draft to be sealed. Each may have its own thread.
    pub fn part(&self, name: &str) -> PartWriter {
        lock(&self.parts).begun += 1;
        PartWriter {
            name: name.to_owned(),
            packer: Packer::new(self.growth.clone()),
            parts: self.parts.clone(),
            hashes: Vec::new(),
            bytes: 0,
            has_gap: false,
        }
    }

    /// Returns once the piece would survive a power cut, replacing any other of its name; or, for a relay,
    /// once it has all been picked up.
    pub fn seal(self) -> Result<Digest> {
        let (job, name) = (self.growth.store.folder().job, self.growth.name);
        let Parts { begun, finished } = std::mem::take(&mut *lock(&self.parts));
        self.growth.require_wanted()?;
        if finished.len() != begun {
            return Err(StoreError::Incomplete { name });
        }
        let contents = Contents { job, name, parts: finished };
        match &self.growth.origin {
            Origin::Relayed(relay) => relay.finish(contents),
            _ => self.growth.seal(contents),
        }
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.growth.abandon_unless_complete();
    }
}

pub struct PartWriter {
    name: String,
    packer: Packer,
    parts: Arc<Mutex<Parts>>,
    hashes: Vec<Digest>,
    bytes: u64,
    /// Set by any failure, so that a caller who overlooks it cannot save a part with a hole in it.
    has_gap: bool,
}

impl PartWriter {
    /// Appends one chunk; or several, if it is longer than a chunk may be.
    pub fn push(&mut self, chunk: &[u8]) -> Result<()> {
        for chunk in chunk.chunks(CHUNK_BYTES_MAX) {
            let hash = self.packer.add(chunk).inspect_err(|_| self.has_gap = true)?;
            self.hashes.push(hash);
            self.bytes += chunk.len() as u64;
        }
        Ok(())
    }

    /// The hash of the chunk that was appended last.
    pub fn last_hash(&self) -> Option<Digest> {
        self.hashes.last().copied()
    }

    /// Appends a chunk that an earlier piece holds, without reading it back here or where a copy follows the
    /// draft. The caller has to push it again now and then, or rot would never be found. False if it must now.
    pub fn repeat(&mut self, hash: Digest) -> bool {
        let Some(length) = self.packer.take_on_trust(hash) else { return false };
        self.hashes.push(hash);
        self.bytes += u64::from(length);
        true
    }

    /// Appends a stream of `length: u32 | bytes`, little-endian, up to the length 0 that ends it.
    pub fn absorb(&mut self, mut stream: impl Read) -> Result<()> {
        let mut buffer = vec![0; CHUNK_BYTES_MAX];
        loop {
            let chunk = next_chunk(&mut stream, &mut buffer).inspect_err(|_| self.has_gap = true);
            match chunk.map_err(StoreError::Source)? {
                [] => return Ok(()),
                chunk => self.push(chunk)?,
            }
        }
    }

    /// Returns the part's length in bytes.
    pub fn finish(mut self) -> Result<u64> {
        self.packer.growth.require_wanted()?;
        if self.has_gap {
            return Err(StoreError::Incomplete { name: self.packer.growth.name });
        }
        self.packer.flush()?;
        lock(&self.parts).finished.insert(self.name, self.hashes);
        Ok(self.bytes)
    }
}

fn next_chunk<'a>(stream: &mut impl Read, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let chunk = buffer.get_mut(..u32::from_le_bytes(length) as usize).ok_or(io::ErrorKind::InvalidData)?;
    stream.read_exact(chunk)?;
    Ok(chunk)
}
