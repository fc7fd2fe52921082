//! What the store was given for a block's last piece, so that what has not changed need not be read again.
//!
//! The log tells: no byte below a file's size at a cut changes without a record. A long run's history would
//! otherwise be read, hashed and read back on two machines at every snapshot.

use crate::identity::FileId;
use crate::journal::record::{Change, Shape};
use std::collections::BTreeMap;
use std::io;

pub(super) const CHUNK_BYTES: u64 = 1 << 20;
/// So much of what is unchanged is read all the same, a different part each time, so that rot is found.
const REVIEW_BYTES: u64 = 128 << 20;
/// What it costs to read the smallest chunk.
const SEEK_BYTES: u64 = 64 << 10;

/// What a [`Sink`] knows a chunk by.
pub type ChunkHash = [u8; 16];

/// Takes the chunks of the part of a piece that holds files.
pub trait Sink {
    /// Appends between one byte and a mebibyte, and returns the name by which they can be repeated.
    fn push(&mut self, chunk: &[u8]) -> io::Result<ChunkHash>;
    /// Appends a chunk that an earlier piece had. False if it has to be pushed again.
    fn repeat(&mut self, chunk: ChunkHash) -> bool;
}

#[derive(Clone, Default)]
pub(super) struct Receipts {
    files: BTreeMap<FileId, Receipt>,
    /// Chunks that are not a file's, by a quick hash of their bytes.
    others: BTreeMap<u128, ChunkHash>,
    review_from: u64,
}

#[derive(Clone)]
struct Receipt {
    shape: Shape,
    /// The least size that a record has shown since. None if there has been none.
    least_bytes: Option<u64>,
    /// None where bytes have been overwritten since.
    chunks: Vec<Option<ChunkHash>>,
}

impl Receipts {
    /// For each record since the piece's cut, whoever wrote it.
    pub(super) fn take_in(&mut self, change: &Change) {
        let Some((file, receipt)) = change.file().and_then(|it| Some((it, self.files.get_mut(&it)?))) else {
            return;
        };
        match *change {
            Change::Reshaped { was, .. } => {
                receipt.least_bytes = Some(was.size_bytes.min(receipt.least_bytes.unwrap_or(u64::MAX)));
            }
            Change::Overwritten { offset, len_bytes, .. } => {
                let (first, end) = (offset / CHUNK_BYTES, (offset + len_bytes).div_ceil(CHUNK_BYTES));
                receipt.chunks.iter_mut().take(end as usize).skip(first as usize).for_each(|it| *it = None);
            }
            // Its identity may be given to another file.
            Change::Removed { .. } => drop(self.files.remove(&file)),
            _ => {}
        }
    }
}

impl Receipt {
    /// The chunk that begins at `offset`, if it is the same now that the file has `shape`.
    fn chunk(&self, shape: Shape, offset: u64) -> Option<ChunkHash> {
        let end_in = |shape: Shape| shape.size_bytes.min(offset + CHUNK_BYTES);
        let is_same = match self.least_bytes {
            Some(least_bytes) => end_in(shape) == end_in(self.shape) && end_in(shape) <= least_bytes,
            None => shape == self.shape,
        };
        self.chunks.get((offset / CHUNK_BYTES) as usize).copied().flatten().filter(|_| is_same)
    }
}

/// Fills a sink with as little reading as the old receipts allow, and collects the new ones.
pub(super) struct Clerk<'a> {
    sink: &'a mut dyn Sink,
    old: Receipts,
    new: Receipts,
    unchanged_bytes: u64,
    buffer: Vec<u8>,
}

impl<'a> Clerk<'a> {
    pub(super) fn new(sink: &'a mut dyn Sink, old: Receipts) -> Self {
        Self {
            sink,
            old,
            new: Receipts::default(),
            unchanged_bytes: 0,
            buffer: vec![0; CHUNK_BYTES as usize],
        }
    }

    pub(super) fn bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        for chunk in bytes.chunks(CHUNK_BYTES as usize) {
            let key = xxhash_rust::xxh3::xxh3_128(chunk);
            let repeated = self.repeat(self.old.others.get(&key).copied(), chunk.len() as u64);
            self.new.others.insert(key, repeated.map_or_else(|| self.sink.push(chunk), Ok)?);
        }
        Ok(())
    }

    /// `read` fills a buffer from an offset.
    pub(super) fn file(
        &mut self,
        file: FileId,
        shape: Shape,
        mut read: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (receipt, mut chunks) = (self.old.files.remove(&file), Vec::new());
        for offset in (0..shape.size_bytes).step_by(CHUNK_BYTES as usize) {
            let len_bytes = (shape.size_bytes - offset).min(CHUNK_BYTES);
            let repeated = self.repeat(receipt.as_ref().and_then(|it| it.chunk(shape, offset)), len_bytes);
            let chunk = &mut self.buffer[..len_bytes as usize];
            let push = || read(offset, chunk).and_then(|()| self.sink.push(chunk));
            chunks.push(Some(repeated.map_or_else(push, Ok)?));
        }
        self.new.files.insert(file, Receipt { shape, least_bytes: None, chunks });
        Ok(())
    }

    pub(super) fn finish(self) -> Receipts {
        let reviewed = self.old.review_from + REVIEW_BYTES;
        Receipts { review_from: if reviewed < self.unchanged_bytes { reviewed } else { 0 }, ..self.new }
    }

    fn repeat(&mut self, known: Option<ChunkHash>, len_bytes: u64) -> Option<ChunkHash> {
        let known = known?;
        let is_due =
            (self.old.review_from..self.old.review_from + REVIEW_BYTES).contains(&self.unchanged_bytes);
        self.unchanged_bytes += len_bytes.max(SEEK_BYTES);
        (!is_due && self.sink.repeat(known)).then_some(known)
    }
}
