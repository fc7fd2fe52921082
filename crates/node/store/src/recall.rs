//! Chunks of a draft that may still lie in their writer's memory, from where a copy gets them without the disk.
//!
//! The writer promises nothing, and may free that memory at any time. So it never waits for a peer. The sender does not look at
//! the bytes either: the fetcher checks them, and asks for one that fails again, from the disk.

use crate::hash::Hash;
use crate::index::Chunk;
use crate::{SealedChunk, lock};
use cutline_chunk::{Keys, Trailer};
use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

/// A file in memory that has sealed chunks in it.
pub struct Recall {
    pub(crate) file: Arc<File>,
    /// How many connections may still read its pages. `None` once it has been withdrawn.
    loans: Mutex<Option<usize>>,
}

impl Recall {
    pub fn new(file: Arc<File>) -> Self {
        Self { file, loans: Mutex::new(Some(0)) }
    }

    /// Ends its use, and returns whether anything else may be written there. If not, the new bytes could reach the wire, where a
    /// trailer must never be seen.
    pub fn withdraw(&self) -> bool {
        lock(&self.loans).take() == Some(0)
    }
}

/// What one connection has lent to the kernel.
#[derive(Default)]
pub(crate) struct Loans(Vec<Arc<Recall>>);

impl Loans {
    /// False if the memory has been withdrawn.
    pub(crate) fn take(&mut self, recall: &Arc<Recall>) -> bool {
        let Some(count) = &mut *lock(&recall.loans) else { return false };
        if !self.0.iter().any(|lent| Arc::ptr_eq(lent, recall)) {
            *count += 1;
            self.0.push(recall.clone());
        }
        true
    }

    /// For when the peer has had every byte. A connection that is only closed goes on sending.
    pub(crate) fn repay(self) {
        self.0.iter().for_each(|recall| lock(&recall.loans).iter_mut().for_each(|count| *count -= 1));
    }
}

#[derive(Default)]
pub(crate) struct Recalls(Mutex<HashMap<Hash, (Arc<Recall>, u64)>>);

impl Recalls {
    pub(crate) fn note(&self, recall: &Arc<Recall>, start: u64, chunks: &[SealedChunk]) {
        let place = |it: &SealedChunk| (Hash(it.name), (recall.clone(), start + it.offset as u64));
        lock(&self.0).extend(chunks.iter().map(place));
    }

    /// Where the chunk lies, and its trailer, if at least that is still there.
    pub(crate) fn find(&self, chunk: Chunk, keys: &Keys) -> Option<(Arc<Recall>, u64, Trailer)> {
        let ((recall, offset), mut trailer) = (lock(&self.0).get(&chunk.hash)?.clone(), Trailer::default());
        recall.file.read_exact_at(trailer.as_flattened_mut(), offset + u64::from(chunk.place.length)).ok()?;
        keys.is_bound(chunk.hash.0, &trailer).then_some((recall, offset, trailer))
    }
}
