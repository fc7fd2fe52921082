//! All that one rank has written to one stream in its surviving history, and how much of it is printed.

use super::{Place, Stream, Text};
use cutline_files::{ChunkHash, Sink};
use cutline_protocol::Rank;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

/// Also the longest line that is sure to be printed in one piece.
const TEXT_BYTES_MAX: u64 = 1 << 20;
const CHUNK_BYTES: u64 = 256 << 10;
/// So many that were saved before are read all the same, others each time, so that rot in the store is found.
const REVIEW_CHUNKS: usize = 16;
/// How much a full disk may leave in memory before the rank has to wait.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

pub(crate) struct Log {
    rank: Rank,
    stream: Stream,
    state: Mutex<State>,
}

struct State {
    file: Option<File>,
    written_bytes: u64,
    /// What follows the file, because the disk would not take it.
    unwritten: Vec<u8>,
    /// Where the last whole line ends.
    whole_bytes: u64,
    printed_bytes: u64,
    printed: Place,
    /// Nothing more will come, so a last line without an end may be printed.
    is_closed: bool,
    is_end_printed: bool,
    /// What the store knows the first chunks by, and where their next review begins.
    saved: Vec<ChunkHash>,
    review_from: usize,
}

impl Log {
    /// Takes the name for a new file, so that a node that was given up still writes to its old one.
    pub(crate) fn create(path: &Path, rank: Rank, stream: Stream) -> Self {
        let _ = std::fs::remove_file(path);
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(path);
        let state = State {
            file: file.inspect_err(|error| tracing::warn!("cannot create {}: {error}", path.display())).ok(),
            written_bytes: 0,
            unwritten: Vec::new(),
            whole_bytes: 0,
            printed_bytes: 0,
            printed: Place::default(),
            is_closed: false,
            is_end_printed: false,
            saved: Vec::new(),
            review_from: 0,
        };
        Self { rank, stream, state: Mutex::new(state) }
    }

    pub(crate) fn stream(&self) -> Stream {
        self.stream
    }

    pub(crate) fn len_bytes(&self) -> u64 {
        self.lock().len_bytes()
    }

    pub(crate) fn printed_bytes(&self) -> u64 {
        self.lock().printed_bytes
    }

    pub(crate) fn has_room(&self) -> bool {
        let mut state = self.lock();
        state.write_out();
        state.unwritten.len() < UNWRITTEN_BYTES_MAX
    }

    pub(crate) fn append(&self, bytes: &[u8]) {
        let mut state = self.lock();
        if let Some(last) = bytes.iter().rposition(|&byte| byte == b'\n') {
            state.whole_bytes = state.len_bytes() + last as u64 + 1;
        }
        state.unwritten.extend_from_slice(bytes);
        state.write_out();
    }

    pub(crate) fn close(&self) {
        self.lock().is_closed = true;
    }

    /// Hands the first `len_bytes` to `sink`. A log only grows, so its whole chunks need not be read again.
    pub(crate) fn save(&self, len_bytes: u64, sink: &mut dyn Sink) -> io::Result<()> {
        let under_review = self.lock().next_review();
        for (index, start) in (0..len_bytes).step_by(CHUNK_BYTES as usize).enumerate() {
            let end = len_bytes.min(start + CHUNK_BYTES);
            let is_whole = end - start == CHUNK_BYTES;
            let known =
                self.lock().saved.get(index).copied().filter(|_| is_whole && !under_review.contains(&index));
            if !known.is_some_and(|hash| sink.repeat(hash)) {
                let chunk = self.lock().read(start, end)?;
                let (hash, saved) = (sink.push(&chunk)?, &mut self.lock().saved);
                if is_whole && saved.len() == index {
                    saved.push(hash);
                }
            }
        }
        Ok(())
    }

    /// Fills a new log from a snapshot. Printing goes on from the last line that was wholly printed.
    pub(crate) fn load(&self, mut saved: impl Read, printed_bytes: u64) -> io::Result<()> {
        let (mut chunk, mut place) = (vec![0; CHUNK_BYTES as usize], Place::default());
        while let len @ 1.. = saved.read(&mut chunk)? {
            let printed_here = printed_bytes.saturating_sub(self.len_bytes()).min(len as u64);
            place = place.after(&chunk[..printed_here as usize]);
            self.append(&chunk[..len]);
        }
        let mut state = self.lock();
        state.printed_bytes = printed_bytes.min(state.len_bytes()) - place.column;
        state.printed = Place { column: 0, ..place };
        Ok(())
    }

    pub(super) fn is_printed(&self) -> bool {
        self.lock().is_printed()
    }

    pub(super) fn next_text(&self) -> io::Result<Option<Text>> {
        let state = self.lock();
        if state.is_printed() {
            return Ok(None);
        }
        let (start, end) = (state.printed_bytes, state.printable_bytes());
        let mut bytes = state.read(start, end.min(start + TEXT_BYTES_MAX))?;
        if let Some(last) =
            bytes.iter().rposition(|&byte| byte == b'\n').filter(|_| end > start + TEXT_BYTES_MAX)
        {
            bytes.truncate(last + 1);
        }
        let is_last = state.is_closed && start + bytes.len() as u64 == end;
        Ok(Some(Text { rank: self.rank, stream: self.stream, place: state.printed, bytes, is_last }))
    }

    pub(super) fn handle_printed(&self, text: &Text) {
        let mut state = self.lock();
        state.printed_bytes += text.bytes.len() as u64;
        state.printed = text.place.after(&text.bytes);
        state.is_end_printed = text.is_last;
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl State {
    fn len_bytes(&self) -> u64 {
        self.written_bytes + self.unwritten.len() as u64
    }

    fn next_review(&mut self) -> Range<usize> {
        let start = if self.review_from < self.saved.len() { self.review_from } else { 0 };
        self.review_from = start + REVIEW_CHUNKS;
        start..self.review_from
    }

    fn is_printed(&self) -> bool {
        let owes_end = self.is_closed && !self.is_end_printed && self.len_bytes() > 0;
        self.printed_bytes >= self.printable_bytes() && !owes_end
    }

    fn printable_bytes(&self) -> u64 {
        let is_overlong = self.len_bytes() - self.whole_bytes.max(self.printed_bytes) >= TEXT_BYTES_MAX;
        if self.is_closed || is_overlong { self.len_bytes() } else { self.whole_bytes }
    }

    fn write_out(&mut self) {
        let file = self.file.as_ref().filter(|_| !self.unwritten.is_empty());
        if file.is_some_and(|file| file.write_all_at(&self.unwritten, self.written_bytes).is_ok()) {
            self.written_bytes = self.len_bytes();
            self.unwritten = Vec::new();
        }
    }

    fn read(&self, start: u64, end: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; end.min(self.written_bytes).saturating_sub(start) as usize];
        self.file.iter().try_for_each(|file| file.read_exact_at(&mut bytes, start))?;
        let in_memory = |offset: u64| offset.saturating_sub(self.written_bytes) as usize;
        bytes.extend_from_slice(&self.unwritten[in_memory(start)..in_memory(end)]);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Knows a chunk by its place on the shelf.
    #[derive(Default)]
    struct Shelf {
        chunks: Vec<Vec<u8>>,
        part: Vec<u8>,
    }

    impl Sink for Shelf {
        fn push(&mut self, chunk: &[u8]) -> io::Result<ChunkHash> {
            self.part.extend(chunk);
            self.chunks.push(chunk.into());
            Ok((self.chunks.len() as u128 - 1).to_le_bytes())
        }

        fn repeat(&mut self, hash: ChunkHash) -> bool {
            self.chunks.get(u128::from_le_bytes(hash) as usize).map(|chunk| self.part.extend(chunk)).is_some()
        }
    }

    #[test]
    fn a_snapshot_reads_what_is_new_in_a_log_and_a_bounded_part_of_the_rest() {
        let folder = cutline_fuzz::scratch_folder();
        let log = Log::create(&folder.path().join("log"), Rank(0), Stream::Out);
        let (mut shelf, mut all) = (Shelf::default(), Vec::new());
        for day in 0..20 {
            let lines = String::from_iter((0..100_000).map(|step| format!("{day} {step}\n")));
            log.append(lines.as_bytes());
            all.extend(lines.bytes());
            // The rank has printed more since its cut.
            let (at_cut, before) = (all.len() - 5, shelf.chunks.len());
            log.save(at_cut as u64, &mut shelf).unwrap();
            assert!(std::mem::take(&mut shelf.part) == all[..at_cut]);
            assert!(shelf.chunks.len() - before <= REVIEW_CHUNKS + 5);
        }
        assert!(all.len() > 4 * REVIEW_CHUNKS * CHUNK_BYTES as usize);
    }
}
