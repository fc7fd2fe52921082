//! Remembers the bytes that a rollback has judged, so that it can tell an edit that has come since.
//!
//! An edit may come and go between two readings. So whatever is judged or copied is read through [`Seen::read`], and a
//! cell keeps its hash only if all those readings have found the same bytes.

use crate::disk::{self, read_or_zeros};
use crate::receipts::checksum::{CELL_BYTES, shares};
use rangemap::RangeSet;
use std::cell::RefCell;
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
    hashes: RefCell<BTreeMap<u64, u64>>,
}

impl Seen {
    /// Adds `parts`. A cell that has been edited since it was first seen goes on counting as edited.
    pub(super) fn watch(&mut self, file: &File, parts: &RangeSet<u64>) -> io::Result<()> {
        let (before, end) = (self.watched.clone(), parts.last().map_or(0, |it| it.end));
        self.watched.extend(parts.iter().cloned());
        for step in steps(&(parts & &disk::data_ranges(file, end)?)) {
            let window = Window::read(file, &step)?;
            for (start, cell) in window.cells() {
                if hash(&before, start, cell).is_none_or(|it| self.hashes.borrow().get(&start) == Some(&it)) {
                    self.note(start, cell);
                }
            }
        }
        Ok(())
    }

    /// The cells that have a hash.
    pub(super) fn data(&self) -> RangeSet<u64> {
        self.hashes.borrow().keys().map(|it| *it..it + CELL_BYTES).collect()
    }

    /// Fills `buffer` from `offset`. A cell that is not as it was seen counts as edited from now on.
    pub(super) fn read(&self, file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let window = Window::read(file, &(offset..offset + buffer.len() as u64))?;
        self.forget_changed(&window);
        buffer.copy_from_slice(&window.1[(offset - window.0) as usize..][..buffer.len()]);
        Ok(())
    }

    /// Likewise for a `copy` that has been made of the start of `file`.
    pub(super) fn check_copy(&self, file: &File, copy: &File) -> io::Result<()> {
        let len_bytes = copy.metadata()?.len();
        for step in steps(&(&self.data() & &crate::bytes::ranges(0..len_bytes))) {
            let mut window = Window::read(copy, &step)?;
            if let Some(beyond) = window.1.get_mut((len_bytes - window.0) as usize..) {
                read_or_zeros(file, beyond, len_bytes)?;
            }
            self.forget_changed(&window);
        }
        Ok(())
    }

    fn forget_changed(&self, window: &Window) {
        let mut hashes = self.hashes.borrow_mut();
        for (start, cell) in window.cells() {
            if hashes.get(&start).is_some_and(|it| hash(&self.watched, start, cell) != Some(*it)) {
                hashes.remove(&start);
            }
        }
    }

    /// Hands `keep` the watched parts of `range` that have been edited, until they hold still. Then forgets `range`, if
    /// `is_destroyed`. It reads nothing after its last look at `range`.
    pub(super) fn keep_edits(
        &mut self,
        file: &File,
        (range, is_destroyed): (&Range<u64>, bool),
        mut keep: impl FnMut(&Self, &[Range<u64>]) -> io::Result<()>,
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
                    if hash(&self.watched, start, cell)
                        .is_some_and(|it| self.hashes.borrow().get(&start) != Some(&it))
                    {
                        edited.extend(within(&self.watched, start));
                        self.note(start, cell);
                    }
                }
                if !edited.is_empty() {
                    keep(self, &Vec::from_iter(edited))?;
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
            Some(hash) => self.hashes.get_mut().insert(start, hash),
            None => self.hashes.get_mut().remove(&start),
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    /// B101. The edit is there whenever the file is hashed, and gone while it is judged, copied, or first kept.
    #[test]
    fn an_edit_that_is_taken_back_and_made_again_is_kept() {
        for reading in ["judged", "copied", "kept"] {
            let (file, mut seen, mut kept) = (tempfile::tempfile().unwrap(), Seen::default(), Vec::new());
            let write = |text: &[u8; 4]| file.write_all_at(text, 0).unwrap();
            write(if reading == "kept" { b"ours" } else { b"edit" });
            seen.watch(&file, &crate::bytes::ranges(0..4)).unwrap();
            write(b"ours");
            if reading == "copied" {
                let copy = tempfile::tempfile().unwrap();
                disk::copy_keeping_holes(&file, &copy, 3)
                    .and_then(|()| seen.check_copy(&file, &copy))
                    .unwrap();
            } else {
                seen.read(&file, &mut [0; 4], 0).unwrap();
            }
            write(b"edit");
            let keep = |seen: &Seen, _: &[Range<u64>]| {
                let mut bytes = [0; 4];
                (reading == "kept" && kept.is_empty()).then(|| write(b"ours"));
                seen.read(&file, &mut bytes, 0).inspect(|()| write(b"edit")).map(|()| kept.push(bytes))
            };
            seen.keep_edits(&file, (&(0..4), true), keep).unwrap();
            assert_eq!(kept.last(), Some(b"edit"), "{reading}");
        }
    }
}
