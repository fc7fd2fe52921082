//! A copy of what has been printed of one stream, against which redone output is compared.
//!
//! It is a file in which each byte lies at its offset in the stream, so it needs no memory and a later command
//! can go on with it. A byte that is missing or damaged does not match, which repeats a line and never drops one.
//! For that reason the file is not synced, and an error on it is no reason to stop.

use super::text::Text;
use super::transcript_files::Request;
use std::path::PathBuf;

/// Settled bytes are given back to the file system in steps of this size.
const TRIM_BYTES: u64 = 1 << 20;
/// Room is reserved ahead, so that a job which is suspended on a full disk still knows what it has printed.
const RESERVE_BYTES: u64 = 128 << 10;
const COUNT_BYTES: u64 = 1 << 20;

pub(super) struct Transcript {
    path: PathBuf,
    written_bytes: u64,
    /// What follows the file, because the disk would not take it.
    unwritten: Vec<u8>,
    trimmed_bytes: u64,
    reserved_bytes: u64,
}

/// How a text relates to what was printed before.
#[derive(Debug, PartialEq)]
pub(super) struct Comparison {
    /// So many bytes at its start have been printed exactly so. All the others are to be printed.
    pub(super) repeated_bytes: usize,
    pub(super) difference: Option<Difference>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Difference {
    /// Something else was printed at this offset.
    Changed,
    /// Something was printed at this offset, but the transcript does not have it.
    Unknown,
    /// The stream has ended, and more than that was printed.
    Shorter,
    /// What was printed before this offset is not in the file that is printed to now.
    Missing,
}

impl Transcript {
    pub(super) fn open(path: PathBuf) -> Self {
        let written_bytes = Request::Length(path.clone()).ask().unwrap_or(0);
        Self { path, written_bytes, unwritten: Vec::new(), trimmed_bytes: 0, reserved_bytes: 0 }
    }

    pub(super) fn len_bytes(&self) -> u64 {
        self.written_bytes.saturating_add(self.unwritten.len() as u64)
    }

    pub(super) fn compare(&mut self, text: &Text) -> Comparison {
        let printed = self.read(text.offset, text.end());
        let Some(index) = printed.iter().zip(&text.bytes).position(|(printed, new)| printed != new) else {
            let is_shorter = text.is_last && text.end() < self.len_bytes();
            let difference = is_shorter.then_some(Difference::Shorter);
            return Comparison { repeated_bytes: printed.len(), difference };
        };
        let line_start = text.bytes[..index].iter().rposition(|&byte| byte == b'\n').map_or(0, |it| it + 1);
        let difference = if printed[index] == 0 { Difference::Unknown } else { Difference::Changed };
        Comparison { repeated_bytes: line_start, difference: Some(difference) }
    }

    pub(super) fn ends_inside_a_line(&mut self) -> bool {
        let end = self.len_bytes();
        self.read(end.saturating_sub(1), end).iter().any(|byte| ![b'\n', 0].contains(byte))
    }

    /// Notes that `bytes` were printed. They take the place of all that the transcript had from `offset` on.
    pub(super) fn record(&mut self, offset: u64, bytes: &[u8]) {
        if (self.written_bytes..=self.len_bytes()).contains(&offset) {
            self.unwritten.truncate((offset - self.written_bytes) as usize);
        } else {
            self.unwritten.clear();
            (self.written_bytes, self.reserved_bytes) = (offset, 0);
            // Should this fail, the file keeps bytes that were printed too, only earlier.
            Request::Truncate(self.path.clone(), offset).ask::<()>();
        }
        let mut pending = std::mem::take(&mut self.unwritten);
        pending.extend_from_slice(bytes);
        if self.append_to_file(&pending).is_some() {
            self.written_bytes += pending.len() as u64;
        } else {
            self.unwritten = pending;
        }
    }

    fn append_to_file(&mut self, bytes: &[u8]) -> Option<()> {
        let (start, end) = (self.written_bytes, self.written_bytes.checked_add(bytes.len() as u64)?);
        let needs_room = end.saturating_add(RESERVE_BYTES / 2) > self.reserved_bytes;
        if needs_room {
            self.reserved_bytes = end.saturating_add(RESERVE_BYTES);
        }
        let reserve_bytes = if needs_room { RESERVE_BYTES } else { 0 };
        Request::Append { path: self.path.clone(), start, bytes: bytes.into(), reserve_bytes }.ask()
    }

    /// Frees the disk space of what will never be compared again, where the file system can do that.
    pub(super) fn trim(&mut self, settled_bytes: u64) {
        let end = settled_bytes / TRIM_BYTES * TRIM_BYTES;
        if end > self.trimmed_bytes {
            self.trimmed_bytes = end;
            Request::Trim(self.path.clone(), end).ask::<()>();
        }
    }

    pub(super) fn lines_after(&mut self, offset: u64) -> usize {
        let starts = (offset..self.len_bytes()).step_by(COUNT_BYTES as usize);
        let chunks = starts.map(|start| self.read(start, start.saturating_add(COUNT_BYTES)));
        chunks.map(|chunk| chunk.iter().filter(|&&byte| byte == b'\n').count()).sum()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.unwritten.len()
    }

    /// Gives up what the disk would not take. Those lines will repeat if they are redone.
    pub(super) fn free_memory(&mut self) {
        self.written_bytes = self.len_bytes();
        self.unwritten = Vec::new();
    }

    /// Stops at the transcript's end. Bytes that it does not have read as zeros.
    fn read(&mut self, start: u64, end: u64) -> Vec<u8> {
        let (end, written_bytes) = (end.min(self.len_bytes()), self.written_bytes);
        if start >= end {
            return Vec::new();
        }
        let len = end.min(written_bytes).saturating_sub(start) as usize;
        let read = || Request::Read { path: self.path.clone(), start, len }.ask();
        let mut bytes = (len > 0).then(read).flatten().unwrap_or_else(|| vec![0; len]);
        let in_memory = |offset: u64| offset.saturating_sub(written_bytes) as usize;
        bytes.extend_from_slice(&self.unwritten[in_memory(start)..in_memory(end)]);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::Stream;
    use cutline_protocol::Rank;

    pub(super) fn text(offset: u64, bytes: &str) -> Text {
        let (rank, stream, bytes) = (Rank(0), Stream::Out, bytes.into());
        Text { rank, stream, offset, bytes, starts_line: true, is_last: false, settled_bytes: 0 }
    }

    /// Returns what is printed of `bytes`.
    fn offer(transcript: &mut Transcript, offset: u64, bytes: &str) -> (String, Option<Difference>) {
        let Comparison { repeated_bytes, difference } = transcript.compare(&text(offset, bytes));
        let news = &bytes[repeated_bytes..];
        if !news.is_empty() {
            transcript.record(offset + repeated_bytes as u64, news.as_bytes());
        }
        (news.into(), difference)
    }

    /// Once with a file, and once with a disk that takes nothing.
    fn with_and_without_a_file(test: impl Fn(&mut Transcript)) {
        let directory = cutline_fuzz::scratch_folder();
        for name in ["transcript", "absent/transcript"] {
            test(&mut Transcript::open(directory.path().join(name)));
        }
    }

    #[test]
    fn lines_that_are_written_again_exactly_are_left_out() {
        with_and_without_a_file(|transcript| {
            offer(transcript, 0, "day 1\nday 2\n");
            assert_eq!(offer(transcript, 6, "day 2\nday 3\n"), ("day 3\n".into(), None));
        });
    }

    #[test]
    fn from_the_first_line_that_differs_everything_is_printed() {
        with_and_without_a_file(|transcript| {
            offer(transcript, 0, "day 1\nseed 17\nday 2\n");
            let changed = Some(Difference::Changed);
            assert_eq!(offer(transcript, 0, "day 1\nseed 19\n"), ("seed 19\n".into(), changed));
            assert_eq!(offer(transcript, 14, "day 2\n"), ("day 2\n".into(), None));
            assert_eq!(offer(transcript, 0, "day 1\nseed 19\nday 2\n"), (String::new(), None));
        });
    }

    #[test]
    fn a_line_that_was_printed_in_part_is_completed_only_if_it_begins_the_same() {
        with_and_without_a_file(|transcript| {
            offer(transcript, 0, "....");
            assert!(transcript.ends_inside_a_line());
            assert_eq!(offer(transcript, 0, "......").0, "..");
            assert_eq!(offer(transcript, 0, "...!\n").0, "...!\n");
        });
    }

    #[test]
    fn a_stream_that_ends_sooner_than_the_lost_one_differs() {
        with_and_without_a_file(|transcript| {
            offer(transcript, 0, "day 1\nBacktrace:\n");
            let last = Text { is_last: true, ..text(0, "day 1\n") };
            assert_eq!(transcript.compare(&last).difference, Some(Difference::Shorter));
        });
    }

    #[test]
    fn what_another_printer_has_printed_is_not_taken_on_trust() {
        with_and_without_a_file(|transcript| {
            assert_eq!(offer(transcript, 6, "day 2\n"), ("day 2\n".into(), None));
            assert_eq!(offer(transcript, 0, "day 1\n"), ("day 1\n".into(), Some(Difference::Unknown)));
        });
    }
}

#[cfg(test)]
mod fuzz {
    use super::tests::text;
    use super::*;

    #[test]
    fn printed_transcript() {
        let (directory, printed) = (cutline_fuzz::scratch_folder(), "day 1\nday 2\n");
        let path = directory.path().join("transcript");
        cutline_fuzz::check("printed_transcript", &[printed.into()], |bytes| {
            std::fs::write(&path, bytes).unwrap();
            let repeated = Transcript::open(path.clone()).compare(&text(0, printed)).repeated_bytes;
            assert!(bytes.starts_with(&printed.as_bytes()[..repeated]), "an unprinted line is left out");
            repeated > 0
        });
    }

    #[test]
    fn printed_texts() {
        let directory = cutline_fuzz::scratch_folder();
        let seed = postcard::to_stdvec(&vec![text(0, "day 1\nda"), text(7, "ay 2\n"), text(0, "x\n")]);
        cutline_fuzz::check("printed_texts", &[seed.unwrap()], |bytes| {
            let mut transcript = Transcript::open(directory.path().join("absent/transcript"));
            let Ok(texts) = postcard::from_bytes::<Vec<Text>>(bytes) else { return false };
            for text in texts {
                let repeated = transcript.compare(&text).repeated_bytes;
                transcript.record(text.offset.saturating_add(repeated as u64), &text.bytes[repeated..]);
            }
            true
        });
    }
}
