//! Hands files to the store in chunks, and reads only those that have changed since the block's last piece.
//!
//! Chunks start at whole mebibytes of a file. The journal tells which have changed, because no byte below a file's
//! size at a cut changes without a record. A long run's history would otherwise be read at every snapshot.

use super::holes::Holes;
use super::undo_log::{FileChange, Shape};
use cutline_undo::disk::read_or_zeros;
use cutline_undo::holes::data_in;
use cutline_undo::identity::FileId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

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

/// A hash of all of a file's bytes, or of a symbolic link's target. A file's is made from one for each chunk that has
/// more than zeros, so a snapshot reads nothing for its sake.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Digest([u8; 16]);

impl Digest {
    pub(super) fn of_link(target: &Path) -> Self {
        Self(xxh3_128_with_seed(target.as_os_str().as_encoded_bytes(), 1).to_le_bytes())
    }

    pub(super) fn of_file(file: File) -> io::Result<Self> {
        let size_bytes = file.metadata()?.len();
        let holes = Holes::around(data_in(&file, 0..size_bytes)?, size_bytes);
        Self::of(size_bytes, &holes, |offset, chunk| read_or_zeros(&file, chunk, offset))
    }

    /// `read` fills a buffer from an offset, and is asked for the chunks outside the `holes` in their order.
    pub(super) fn of(
        size_bytes: u64,
        holes: &Holes,
        mut read: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut sums = Vec::new();
        for_each_chunk(size_bytes, holes, |offset, chunk| {
            read(offset, chunk).map(|()| sums.push(sum_of(offset, chunk)))
        })?;
        Ok(Self::of_chunks(size_bytes, sums))
    }

    fn of_chunks(size_bytes: u64, sums: Vec<Option<u128>>) -> Self {
        let bytes = Vec::from_iter(sums.iter().flatten().flat_map(|it| it.to_le_bytes()));
        Self(xxh3_128_with_seed(&bytes, size_bytes.wrapping_add(2)).to_le_bytes())
    }
}

/// None for zeros, which may be a hole in another copy of the file.
fn sum_of(offset: u64, chunk: &[u8]) -> Option<u128> {
    chunk.chunks(4096).any(|page| page != &[0; 4096][..page.len()]).then(|| xxh3_128_with_seed(chunk, offset))
}

/// The chunks that the store was given for one piece.
#[derive(Clone, Default)]
pub(super) struct StoredChunks {
    files: BTreeMap<FileId, StoredFile>,
    /// Chunks that are not a file's, by a quick hash of their bytes.
    others: BTreeMap<u128, ChunkHash>,
    review_from: u64,
}

#[derive(Clone)]
struct StoredFile {
    shape: Shape,
    /// The least size that a record has shown since. None if there has been none.
    least_bytes: Option<u64>,
    /// By their offsets. None where bytes have been overwritten since.
    chunks: BTreeMap<u64, Option<StoredChunk>>,
}

/// With its part of the [`Digest`].
type StoredChunk = (ChunkHash, Option<u128>);

impl StoredChunks {
    pub(super) fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub(super) fn digest(&self, file: FileId) -> Option<Digest> {
        let file = self.files.get(&file)?;
        let sums: Option<Vec<_>> = file.chunks.values().map(|it| it.map(|it| it.1)).collect();
        Some(Digest::of_chunks(file.shape.size_bytes, sums?))
    }

    /// Forgets the chunks that `changes`, made since the piece's cut, may have touched.
    pub(super) fn invalidate(&mut self, changes: &BTreeMap<FileId, FileChange>) {
        for (file, change) in self.files.iter_mut().filter_map(|(id, file)| Some((file, changes.get(id)?))) {
            file.least_bytes = file.least_bytes.into_iter().chain([change.least_bytes]).min();
            for bytes in change.overwritten.iter().filter(|it| !it.is_empty()) {
                let first = bytes.start / CHUNK_BYTES * CHUNK_BYTES;
                file.chunks.range_mut(first..bytes.end).for_each(|(_, it)| *it = None);
            }
        }
    }
}

impl StoredFile {
    /// The chunk that begins at `offset`, if it is the same now that the file has `shape`.
    fn chunk(&self, shape: Shape, offset: u64) -> Option<StoredChunk> {
        let end_in = |shape: Shape| shape.size_bytes.min(offset + CHUNK_BYTES);
        let is_same = match self.least_bytes {
            Some(least_bytes) => end_in(shape) == end_in(self.shape) && end_in(shape) <= least_bytes,
            None => shape == self.shape,
        };
        self.chunks.get(&offset).copied().flatten().filter(|_| is_same)
    }
}

/// Fills a sink with as little reading as the last piece allows, and notes the chunks of the new one.
pub(super) struct ChunkWriter<'a> {
    sink: &'a mut dyn Sink,
    old: StoredChunks,
    new: StoredChunks,
    unchanged_bytes: u64,
    buffer: Vec<u8>,
}

impl<'a> ChunkWriter<'a> {
    pub(super) fn new(sink: &'a mut dyn Sink, old: StoredChunks) -> Self {
        Self {
            sink,
            old,
            new: StoredChunks::default(),
            unchanged_bytes: 0,
            buffer: vec![0; CHUNK_BYTES as usize],
        }
    }

    pub(super) fn bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        for chunk in bytes.chunks(CHUNK_BYTES as usize) {
            let key = xxh3_128(chunk);
            let repeated = self.repeat(self.old.others.get(&key).copied(), chunk.len() as u64);
            self.new.others.insert(key, repeated.map_or_else(|| self.sink.push(chunk), Ok)?);
        }
        Ok(())
    }

    /// `read` fills a buffer from an offset.
    pub(super) fn file(
        &mut self,
        file: FileId,
        (shape, holes): (Shape, &Holes),
        mut read: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (stored, mut chunks) = (self.old.files.remove(&file), BTreeMap::new());
        for range in holes.chunks(shape.size_bytes) {
            let (offset, len_bytes) = (range.start, range.end - range.start);
            let known = stored.as_ref().and_then(|it| it.chunk(shape, offset));
            let repeated = self.repeat(known.map(|it| it.0), len_bytes).and(known);
            let chunk = &mut self.buffer[..len_bytes as usize];
            let push =
                || read(offset, chunk).and_then(|()| Ok((self.sink.push(chunk)?, sum_of(offset, chunk))));
            chunks.insert(offset, Some(repeated.map_or_else(push, Ok)?));
        }
        self.new.files.insert(file, StoredFile { shape, least_bytes: None, chunks });
        Ok(())
    }

    pub(super) fn finish(self) -> StoredChunks {
        let reviewed = self.old.review_from + REVIEW_BYTES;
        StoredChunks { review_from: if reviewed < self.unchanged_bytes { reviewed } else { 0 }, ..self.new }
    }

    fn repeat(&mut self, known: Option<ChunkHash>, len_bytes: u64) -> Option<ChunkHash> {
        let known = known?;
        let is_due =
            (self.old.review_from..self.old.review_from + REVIEW_BYTES).contains(&self.unchanged_bytes);
        self.unchanged_bytes += len_bytes.max(SEEK_BYTES);
        (!is_due && self.sink.repeat(known)).then_some(known)
    }
}

/// Calls `work` with the offset of each chunk of a file outside its `holes`, and a buffer of that chunk's length.
pub(super) fn for_each_chunk(
    size_bytes: u64,
    holes: &Holes,
    mut work: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut buffer = vec![0; size_bytes.min(CHUNK_BYTES) as usize];
    holes.chunks(size_bytes).try_for_each(|it| work(it.start, &mut buffer[..(it.end - it.start) as usize]))
}
