//! Chunks that may still lie in their writer's memory, from where a copy or a restore gets them without the disk.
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
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

/// A finished piece with smaller images is read from the disk, which takes no time to speak of, and checks that copy.
const LASTING_BYTES_MIN: usize = 128 << 20;

/// A file in memory that has sealed chunks in it.
pub struct Recall {
    pub(crate) file: Arc<File>,
    /// How many connections may still read its pages. `None` once it has been withdrawn.
    loans: Mutex<Option<usize>>,
    noted_bytes: AtomicUsize,
}

impl Recall {
    pub fn new(file: Arc<File>) -> Self {
        Self { file, loans: Mutex::new(Some(0)), noted_bytes: 0.into() }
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

/// Where each chunk was put last. An entry counts for as long as the writer keeps its [`Recall`].
#[derive(Default)]
pub(crate) struct Recalls(Mutex<HashMap<Hash, (Weak<Recall>, u64)>>);

impl Recalls {
    pub(crate) fn note(&self, recall: &Arc<Recall>, start: u64, chunks: &[SealedChunk]) {
        let mut all = lock(&self.0);
        if all.len() + chunks.len() > all.capacity() {
            all.retain(|_, (recall, _)| recall.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        all.extend(
            chunks.iter().map(|it| (Hash(it.name), (Arc::downgrade(recall), start + it.offset as u64))),
        );
        recall.noted_bytes.fetch_add(chunks.iter().map(|it| it.length).sum(), Relaxed);
    }

    pub(crate) fn place(&self, hash: Hash, is_of_draft: bool) -> Option<(Arc<Recall>, u64)> {
        let place = lock(&self.0).get(&hash).and_then(|(recall, offset)| Some((recall.upgrade()?, *offset)));
        place.filter(|(recall, _)| is_of_draft || recall.noted_bytes.load(Relaxed) >= LASTING_BYTES_MIN)
    }

    /// Where the chunk lies, and its trailer, if at least that is still there.
    pub(crate) fn find(
        &self,
        chunk: Chunk,
        keys: &Keys,
        is_of_draft: bool,
    ) -> Option<(Arc<Recall>, u64, Trailer)> {
        let ((recall, offset), mut trailer) = (self.place(chunk.hash, is_of_draft)?, Trailer::default());
        recall.file.read_exact_at(trailer.as_flattened_mut(), offset + u64::from(chunk.place.length)).ok()?;
        keys.is_bound(chunk.hash.0, &trailer).then_some((recall, offset, trailer))
    }

    /// For a chunk of a finished piece. False unless `text` has been filled with it, and checked.
    pub(crate) fn read(&self, chunk: Chunk, keys: &Keys, [sealed, text]: [&mut Vec<u8>; 2]) -> bool {
        let Some((recall, offset)) = self.place(chunk.hash, false) else { return false };
        sealed.resize(chunk.place.sealed_bytes(), 0);
        text.resize(chunk.place.length as usize, 0);
        recall.file.read_exact_at(sealed, offset).is_ok() && keys.open(chunk.hash.0, sealed, text)
    }
}
