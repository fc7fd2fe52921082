//! All that one rank has written to one stream in its surviving history, and how much of it is printed.

use super::text::{OutputMode, Stream, Text};
use cutline_files::{ChunkHash, Sink};
use cutline_private::{OFlags, with_retries};
use cutline_protocol::{Epoch, Rank, RunFailure, is_io_failure};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

/// Also the longest line that is sure to be printed in one piece.
const TEXT_BYTES_MAX: u64 = 1 << 20;
const SEARCH_BYTES: u64 = 4 << 10;
const CHUNK_BYTES: u64 = 256 << 10;
/// So many that were saved before are read all the same, others each time, so that rot in the store is found.
const REVIEW_CHUNKS: usize = 16;
/// How much a full disk may leave in memory before the rank has to wait.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

/// When a log has noted so many times, it forgets every other one of the older half.
const TIMES_MAX: usize = 1024;

/// Whole lines of a log, and when the last of them came. That is 0 if it came from a snapshot.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Stretch {
    pub(crate) unix_us: u64,
    pub(crate) bytes: Vec<u8>,
}

pub(crate) struct Log {
    rank: Rank,
    stream: Stream,
    state: Mutex<State>,
}

struct State {
    path: PathBuf,
    /// None while the disk has no room to create it.
    file: Option<File>,
    /// An error that retrying has not cured.
    failure: OnceCell<String>,
    written_bytes: u64,
    /// What follows the file, because the disk would not take it.
    unwritten: Vec<u8>,
    /// Where the last whole line ends.
    whole_bytes: u64,
    /// Some of its former values, each with the time at which it was reached.
    times: Vec<(u64, u64)>,
    printed_bytes: u64,
    /// While only committed lines are printed: where the last of them ends.
    committed_bytes: Option<u64>,
    /// Where the whole lines of the snapshot end from which it was loaded.
    loaded_bytes: u64,
    /// No restore will send anything before this offset again.
    settled_bytes: u64,
    /// Where the log stood at the snapshots that a restore may still use.
    cuts: BTreeMap<Epoch, Cut>,
    /// The printer is yet to be told where a restored stream stands.
    owes_offset: bool,
    /// Nothing more will come, so a last line without an end may be printed.
    is_closed: bool,
    is_end_printed: bool,
    /// What the store knows the first chunks by, and where their next review begins.
    saved: Vec<ChunkHash>,
    review_from: usize,
}

#[derive(Clone, Copy)]
struct Cut {
    /// Where the last whole line before the cut ends.
    whole_bytes: u64,
    /// Where printing would go on after a restore.
    resume_bytes: u64,
}

impl Log {
    /// Takes the name for a new file, so that a node that was given up still writes to its old one.
    pub(crate) fn create(path: &Path, rank: Rank, stream: Stream, mode: OutputMode) -> Self {
        let file = with_retries(|| create_anew(path));
        let state = State {
            failure: file
                .as_ref()
                .err()
                .filter(|error| is_lasting(error))
                .map(ToString::to_string)
                .map_or_else(OnceCell::new, OnceCell::from),
            file: file.inspect_err(|error| tracing::warn!("cannot create {}: {error}", path.display())).ok(),
            path: path.into(),
            written_bytes: 0,
            unwritten: Vec::new(),
            whole_bytes: 0,
            times: Vec::new(),
            printed_bytes: 0,
            committed_bytes: (mode == OutputMode::Committed).then_some(0),
            loaded_bytes: 0,
            settled_bytes: 0,
            cuts: BTreeMap::new(),
            owes_offset: false,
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

    /// Why this log is of no more use. A restore makes a new one from the snapshot.
    pub(super) fn failure(&self) -> Option<RunFailure> {
        let mut state = self.lock();
        let written = with_retries(|| state.try_write_out());
        let is_too_large = written.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::FileTooLarge);
        if is_too_large && state.unwritten.len() >= UNWRITTEN_BYTES_MAX {
            return Some(RunFailure::Unsupported(format!(
                "rank {} has printed more than its log can hold; raise `ulimit -f`, and run the same command again",
                self.rank
            )));
        }
        let unwritable = written.err().filter(is_lasting).map(|error| error.to_string());
        let error = state.failure.get().cloned().or(unwritable)?;
        Some(RunFailure::NodeFailed(format!(
            "the log of rank {}'s output cannot be kept: {error}",
            self.rank
        )))
    }

    pub(crate) fn append(&self, bytes: &[u8]) {
        let mut state = self.lock();
        if let Some(last) = bytes.iter().rposition(|&byte| byte == b'\n') {
            state.whole_bytes = state.len_bytes() + last as u64 + 1;
            state.note_time();
        }
        state.unwritten.extend_from_slice(bytes);
        state.write_out();
    }

    pub(crate) fn close(&self) {
        self.lock().is_closed = true;
    }

    /// Lets the lines be printed that no commit holds.
    pub(crate) fn release(&self) {
        self.lock().committed_bytes = None;
    }

    /// Lets the lines be printed that it was loaded with.
    pub(crate) fn release_loaded(&self) {
        let mut state = self.lock();
        state.committed_bytes = state.committed_bytes.map(|limit| limit.max(state.loaded_bytes));
    }

    /// Has the printer told where the stream stands, even if the rank writes nothing for a long time.
    pub(crate) fn announce_offset(&self) {
        self.lock().owes_offset = true;
    }

    /// Notes that snapshot `epoch` holds the first `len_bytes`.
    pub(crate) fn handle_cut(&self, epoch: Epoch, len_bytes: u64) -> io::Result<()> {
        let mut state = self.lock();
        let whole_bytes = state.line_start(len_bytes)?;
        let resume_bytes = state.line_start(state.printed_bytes.min(len_bytes))?;
        state.cuts.insert(epoch, Cut { whole_bytes, resume_bytes });
        Ok(())
    }

    /// `oldest` is the oldest snapshot that a restore may still use.
    pub(super) fn handle_commit(&self, committed: Epoch, oldest: Epoch) {
        let state = &mut *self.lock();
        if let Some((limit, cut)) = state.committed_bytes.as_mut().zip(state.cuts.get(&committed)) {
            *limit = cut.whole_bytes.max(*limit);
        }
        state.settled_bytes = state.cuts.get(&oldest).map_or(state.settled_bytes, |cut| cut.resume_bytes);
        state.cuts = state.cuts.split_off(&oldest);
    }

    pub(super) fn file_name(&self) -> String {
        format!("rank-{}.{}", self.rank, self.stream.name())
    }

    /// All of it, also what a full disk has left in memory.
    pub(super) fn chunks(&self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let len_bytes = self.len_bytes();
        let starts = (0..len_bytes).step_by(CHUNK_BYTES as usize);
        starts.map(move |start| self.lock().read(start, len_bytes.min(start + CHUNK_BYTES)))
    }

    /// The whole lines from `offset` on, as far as `bytes_max` allows, and whether there are more.
    pub(crate) fn stretches_from(&self, offset: u64, bytes_max: usize) -> io::Result<(Vec<Stretch>, bool)> {
        let state = self.lock();
        let all_end = if state.is_closed { state.len_bytes() } else { state.whole_bytes }.max(offset);
        let limit = all_end.min(offset.saturating_add(bytes_max as u64));
        let end =
            Some(state.line_start(limit)?).filter(|it| limit < all_end && *it > offset).unwrap_or(limit);
        let last = (end, state.times.last().map_or(0, |it| it.1));
        let (mut stretches, mut start) = (Vec::new(), offset);
        for (until, unix_us) in state.times.iter().copied().chain([last]).map(|it| (it.0.min(end), it.1)) {
            if until > start {
                stretches.push(Stretch {
                    unix_us,
                    bytes: state.read(std::mem::replace(&mut start, until), until)?,
                });
            }
        }
        Ok((stretches, end < all_end))
    }

    /// Fails unless its own file is there, and has all of it.
    pub(crate) fn flush(&self) -> io::Result<()> {
        let mut state = self.lock();
        if state.file.is_none() {
            state.file = Some(create_anew(&state.path)?);
        }
        state.try_write_out()
    }

    /// Fails unless all of it is durable in its own file.
    pub(super) fn sync(&self) -> io::Result<()> {
        let mut state = self.lock();
        state.try_write_out()?;
        if !state.unwritten.is_empty() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = state.file.as_ref().filter(|_| state.written_bytes > 0).map(File::try_clone);
        // The node's event loop takes this lock too.
        drop(state);
        file.map_or(Ok(()), |file| file?.sync_data())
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

    /// Fills a new log from a snapshot. Printing goes on at the start of the line that holds `printed_bytes`.
    pub(crate) fn load(&self, mut saved: impl Read, printed_bytes: u64) -> io::Result<()> {
        let mut chunk = vec![0; CHUNK_BYTES as usize];
        while let len @ 1.. = saved.read(&mut chunk)? {
            self.append(&chunk[..len]);
        }
        let mut state = self.lock();
        state.times = vec![(state.whole_bytes, 0)];
        state.loaded_bytes = state.line_start(state.len_bytes())?;
        state.printed_bytes = state.line_start(printed_bytes.min(state.len_bytes()))?;
        state.committed_bytes = state.committed_bytes.and(Some(state.printed_bytes));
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
        let (start, end) = (state.printed_bytes, state.printable_bytes().max(state.printed_bytes));
        let mut bytes = state.read(start, end.min(start + TEXT_BYTES_MAX))?;
        if let Some(last) =
            bytes.iter().rposition(|&byte| byte == b'\n').filter(|_| end > start + TEXT_BYTES_MAX)
        {
            bytes.truncate(last + 1);
        }
        Ok(Some(Text {
            rank: self.rank,
            stream: self.stream,
            offset: start,
            starts_line: start == 0 || state.read(start - 1, start)? == b"\n",
            is_last: state.has_ended() && start + bytes.len() as u64 == end,
            settled_bytes: state.settled_bytes,
            bytes,
        }))
    }

    pub(super) fn handle_printed(&self, text: &Text, printed_bytes: u64) {
        let mut state = self.lock();
        state.printed_bytes = printed_bytes.min(text.end());
        (state.is_end_printed, state.owes_offset) = (text.is_last && printed_bytes >= text.end(), false);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

fn create_anew(path: &Path) -> io::Result<File> {
    cutline_private::Anchor::unchecked(path)
        .and_then(|it| std::fs::remove_file(&*it))
        .or_else(|it| if it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
    cutline_private::file(path, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)
}

/// A full disk may get room again, but one that has gone read-only stays so.
fn is_lasting(error: &io::Error) -> bool {
    is_io_failure(error) || error.kind() == io::ErrorKind::ReadOnlyFilesystem
}

impl State {
    fn len_bytes(&self) -> u64 {
        self.written_bytes + self.unwritten.len() as u64
    }

    fn note_time(&mut self) {
        if self.times.len() == TIMES_MAX {
            let mut indexes = 0..;
            self.times.retain(|_| indexes.next().is_some_and(|it| it % 2 == 1 || it >= TIMES_MAX / 2));
        }
        let unix_us = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        // A clock that is set back must not change the order of the lines.
        self.times.push((self.whole_bytes, unix_us.max(self.times.last().map_or(0, |it| it.1))));
    }

    fn next_review(&mut self) -> Range<usize> {
        let start = if self.review_from < self.saved.len() { self.review_from } else { 0 };
        self.review_from = start + REVIEW_CHUNKS;
        start..self.review_from
    }

    fn has_ended(&self) -> bool {
        self.is_closed && self.committed_bytes.is_none()
    }

    fn is_printed(&self) -> bool {
        let owes_end = self.has_ended() && !self.is_end_printed && self.len_bytes() > 0;
        self.printed_bytes >= self.printable_bytes() && !owes_end && !self.owes_offset
    }

    fn printable_bytes(&self) -> u64 {
        let is_overlong = self.len_bytes() - self.whole_bytes.max(self.printed_bytes) >= TEXT_BYTES_MAX;
        let live_bytes = if self.is_closed || is_overlong { self.len_bytes() } else { self.whole_bytes };
        self.committed_bytes.unwrap_or(live_bytes)
    }

    /// Where the line begins that goes on at `offset`. An overlong line is printed in parts, and is cut there.
    fn line_start(&self, offset: u64) -> io::Result<u64> {
        let mut end = offset;
        while end > 0 && offset - end < TEXT_BYTES_MAX {
            let start = end.saturating_sub(SEARCH_BYTES);
            if let Some(last) = self.read(start, end)?.iter().rposition(|&byte| byte == b'\n') {
                return Ok(start + last as u64 + 1);
            }
            end = start;
        }
        Ok(if end == 0 { 0 } else { offset })
    }

    fn write_out(&mut self) {
        // What is not written stays in memory, and `Log::failure` tries again and reports the error.
        let _ = self.try_write_out();
    }

    fn try_write_out(&mut self) -> io::Result<()> {
        // Only a full memory is worth the risk that the name belongs to this rank's next life by now.
        if self.file.is_none() && self.unwritten.len() >= UNWRITTEN_BYTES_MAX {
            self.file = Some(create_anew(&self.path)?);
        }
        if let Some(file) = self.file.as_ref().filter(|_| !self.unwritten.is_empty()) {
            file.write_all_at(&self.unwritten, self.written_bytes)?;
            self.written_bytes = self.len_bytes();
            self.unwritten = Vec::new();
        }
        Ok(())
    }

    fn read(&self, start: u64, end: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; end.min(self.written_bytes).saturating_sub(start) as usize];
        with_retries(|| self.file.iter().try_for_each(|file| file.read_exact_at(&mut bytes, start)))
            .inspect_err(|error| _ = self.failure.get_or_init(|| error.to_string()))?;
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
    fn committed_output_is_the_whole_lines_of_the_newest_commit_until_the_log_is_released() {
        let directory = cutline_fuzz::scratch_folder();
        let log = Log::create(&directory.path().join("log"), Rank(0), Stream::Out, OutputMode::Committed);
        let print = || {
            log.next_text().unwrap().inspect(|text| log.handle_printed(text, text.end())).map(|it| it.bytes)
        };
        log.append(b"day 1\nday 2\nday");
        log.close();
        log.handle_cut(Epoch(1), 8).unwrap();
        log.handle_cut(Epoch(2), 12).unwrap();
        assert_eq!(print(), None);
        log.handle_commit(Epoch(1), Epoch(1));
        assert_eq!([print(), print()], [Some(b"day 1\n".into()), None]);
        log.release();
        assert_eq!([print(), print()], [Some(b"day 2\nday".into()), None]);
    }

    #[test]
    fn stretches_have_each_whole_line_once_and_in_order_whatever_their_size() {
        let folder = cutline_fuzz::scratch_folder();
        let log = Log::create(&folder.path().join("log"), Rank(0), Stream::Out, OutputMode::Committed);
        let lines = Vec::from_iter((0..3 * TIMES_MAX).map(|day| format!("day {day}\n")));
        lines.iter().for_each(|line| log.append(line.as_bytes()));
        log.append(b"half a li");
        for bytes_max in [3, 1000, usize::MAX] {
            let (mut all, mut has_more, mut times) = (Vec::new(), true, Vec::new());
            while has_more {
                let stretches;
                (stretches, has_more) = log.stretches_from(all.len() as u64, bytes_max).unwrap();
                assert!(bytes_max == 3 || stretches.iter().all(|it| it.bytes.ends_with(b"\n")));
                times.extend(stretches.iter().map(|it| it.unix_us));
                all.extend(stretches.into_iter().flat_map(|it| it.bytes));
            }
            assert!(all == lines.concat().as_bytes() && times.is_sorted(), "{bytes_max}");
        }
    }

    #[test]
    fn a_snapshot_reads_what_is_new_in_a_log_and_a_bounded_part_of_the_rest() {
        let folder = cutline_fuzz::scratch_folder();
        let log = Log::create(&folder.path().join("log"), Rank(0), Stream::Out, OutputMode::Live);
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
