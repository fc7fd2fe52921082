//! Remembers the bytes that a rollback has judged, so that it can tell an edit that has come since.

use crate::disk::{self, read_or_zeros};
use crate::receipts::checksum::{CELL_BYTES, shares};
use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// So much is read at once. It is also all that is read between the look at a byte and the call that cuts it off.
pub(super) const STEP_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Seen {
    /// What the rollback has yet to destroy.
    pub watched: RangeSet<u64>,
    /// A hash of the watched bytes of each cell in which they are not all zeros.
    hashes: BTreeMap<u64, u64>,
}

impl Seen {
    /// Adds `parts`. A cell that has been edited since it was first seen goes on counting as edited.
    pub(super) fn watch(&mut self, file: &File, parts: &RangeSet<u64>) -> io::Result<()> {
        let (before, end) = (self.watched.clone(), parts.last().map_or(0, |it| it.end));
        self.watched.extend(parts.iter().cloned());
        for step in steps(&(parts & &disk::data_ranges(file, end)?)) {
            let window = Window::read(file, &step)?;
            for (start, cell) in window.cells() {
                if hash(&before, start, cell).is_none_or(|it| self.hashes.get(&start) == Some(&it)) {
                    self.note(start, cell);
                }
            }
        }
        Ok(())
    }

    /// Hands `keep` the watched parts of `range` that have been edited, until they hold still. Then forgets `range`, if
    /// `is_destroyed`. It reads nothing after its last look at `range`.
    pub(super) fn keep_edits(
        &mut self,
        file: &File,
        (range, is_destroyed): (&Range<u64>, bool),
        mut keep: impl FnMut(&[Range<u64>]) -> io::Result<()>,
    ) -> io::Result<()> {
        // An editor that never stops would hold the restore up for ever, and nothing would say why.
        const ROUNDS_MAX: usize = 100;
        let parts = &self.watched & &crate::bytes::ranges(range.clone());
        let is_long = range.end - range.start > STEP_BYTES;
        let parts = if is_long { &parts & &disk::data_ranges(file, range.end)? } else { parts };
        'steps: for step in steps(&parts) {
            for _ in 0..ROUNDS_MAX {
                let (window, mut edited) = (Window::read(file, &step)?, RangeSet::new());
                for (start, cell) in window.cells() {
                    if hash(&self.watched, start, cell).is_some_and(|it| self.hashes.get(&start) != Some(&it))
                    {
                        edited.extend(within(&self.watched, start));
                        self.note(start, cell);
                    }
                }
                if !edited.is_empty() {
                    keep(&Vec::from_iter(edited))?;
                    continue;
                }
                if is_destroyed {
                    self.watched.remove(step.clone());
                    let edges = [window.cells().next(), window.cells().next_back()];
                    edges.into_iter().flatten().for_each(|(start, cell)| self.note(start, cell));
                }
                continue 'steps;
            }
            return Err(io::Error::other("another program keeps writing to it"));
        }
        Ok(())
    }

    fn note(&mut self, start: u64, cell: &[u8]) {
        match hash(&self.watched, start, cell) {
            Some(hash) => self.hashes.insert(start, hash),
            None => self.hashes.remove(&start),
        };
    }
}

/// Whole cells of a file.
struct Window(u64, Vec<u8>);

impl Window {
    fn read(file: &File, range: &Range<u64>) -> io::Result<Self> {
        let start = range.start / CELL_BYTES * CELL_BYTES;
        let mut bytes = vec![0; (range.end.next_multiple_of(CELL_BYTES) - start) as usize];
        read_or_zeros(file, &mut bytes, start).map(|()| Self(start, bytes))
    }

    fn cells(&self) -> impl DoubleEndedIterator<Item = (u64, &[u8])> {
        self.1.chunks(CELL_BYTES as usize).enumerate().map(|(at, it)| (self.0 + at as u64 * CELL_BYTES, it))
    }
}

fn steps(parts: &RangeSet<u64>) -> impl Iterator<Item = Range<u64>> {
    parts.iter().flat_map(|it| {
        it.clone().step_by(STEP_BYTES as usize).map(|start| start..it.end.min(start + STEP_BYTES))
    })
}

fn within(parts: &RangeSet<u64>, start: u64) -> impl Iterator<Item = Range<u64>> {
    let end = start + CELL_BYTES;
    parts.overlapping(start..end).flat_map(move |it| shares(&(it.start.max(start)..it.end.min(end))))
}

/// Of `parts` of the cell at `start`. None if they are all zeros, which look like a hole.
fn hash(parts: &RangeSet<u64>, start: u64, cell: &[u8]) -> Option<u64> {
    let mut masked = [0; CELL_BYTES as usize];
    for part in within(parts, start) {
        let part = (part.start - start) as usize..(part.end - start) as usize;
        masked[part.clone()].copy_from_slice(&cell[part]);
    }
    (masked != [0; CELL_BYTES as usize]).then(|| xxh3_64(&masked))
}
