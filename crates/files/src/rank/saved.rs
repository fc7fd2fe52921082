//! Which of a file's old bytes are in the log, and which to copy next.

use crate::journal::record::COPY_BYTES_MAX;
use std::collections::BTreeMap;
use std::ops::Range;

const GRAIN_BYTES: u64 = 64 << 10;

/// How much is copied beside the bytes that are asked for.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    Generous,
    /// The bytes next to them may be in the mapping of a rank that has not cut yet.
    Exact,
}

/// How much of one file can be undone already.
pub(super) struct Saved {
    /// What lies beyond this did not exist at the cut.
    pub size_bytes: u64,
    /// This process created it in this epoch, so one durable record undoes whatever happens to it.
    pub is_newborn: bool,
    pub was_written: bool,
    /// Ends by starts. They neither overlap nor touch.
    ranges: BTreeMap<u64, u64>,
}

impl Saved {
    pub(super) fn new(size_bytes: u64) -> Self {
        Self { size_bytes, is_newborn: false, was_written: false, ranges: BTreeMap::new() }
    }

    pub(super) fn newborn() -> Self {
        Self { is_newborn: true, ..Self::new(0) }
    }

    /// What to copy next so that `wanted` can be overwritten. The longer a run of saved bytes is, the further
    /// the copy reads ahead of it.
    pub(super) fn next_copy(&self, wanted: &Range<u64>, reach: Reach) -> Option<Range<u64>> {
        let before = self.ranges.range(..=wanted.start).next_back().map_or(0..0, |(start, end)| *start..*end);
        let (start, needed_end) = (wanted.start.max(before.end), wanted.end.min(self.size_bytes));
        if start >= needed_end {
            return None;
        }
        let run_bytes = if before.end >= wanted.start { before.end - before.start } else { 0 };
        let (start, end) = match reach {
            Reach::Exact => (start, needed_end),
            Reach::Generous => (
                before.end.max(start / GRAIN_BYTES * GRAIN_BYTES),
                needed_end.max(start + run_bytes).next_multiple_of(GRAIN_BYTES),
            ),
        };
        let next_saved = self.ranges.range(start..).next().map_or(u64::MAX, |(start, _)| *start);
        Some(start..end.min(start + COPY_BYTES_MAX).min(next_saved).min(self.size_bytes))
    }

    /// Where the program will probably overwrite again, if it did so at all and that is little to copy.
    pub(super) fn habitual(&self) -> Vec<Range<u64>> {
        let ranges = self.ranges.iter().map(|(start, end)| *start..*end);
        let is_little = ranges.clone().map(|range| range.end - range.start).sum::<u64>() <= COPY_BYTES_MAX;
        ranges.filter(|_| self.was_written && is_little).collect()
    }

    pub(super) fn add(&mut self, copied: Range<u64>) {
        let before = self.ranges.range(..copied.start).next_back().filter(|(_, end)| **end == copied.start);
        let start = before.map_or(copied.start, |(start, _)| *start);
        let end = self.ranges.remove(&copied.end).unwrap_or(copied.end);
        self.ranges.insert(start, end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cover(saved: &mut Saved, wanted: Range<u64>) -> Vec<Range<u64>> {
        std::iter::from_fn(|| {
            saved.next_copy(&wanted, Reach::Generous).inspect(|copy| saved.add(copy.clone()))
        })
        .collect()
    }

    #[test]
    fn every_old_byte_is_copied_before_it_changes_and_none_twice() {
        const SIZE_BYTES: u64 = (40 << 20) + 123;
        let (mut saved, mut copies, mut random) = (Saved::new(SIZE_BYTES), Vec::new(), 1u64);
        for _ in 0..400 {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let start = (random >> 20) % (SIZE_BYTES + 99_000);
            let wanted = start..start + (random >> 50) * (random >> 60);
            copies.extend(cover(&mut saved, wanted.clone()));
            let overlap =
                |copy: &Range<u64>| copy.end.min(wanted.end).saturating_sub(copy.start.max(wanted.start));
            assert_eq!(copies.iter().map(overlap).sum::<u64>(), overlap(&(0..SIZE_BYTES)));
        }
        copies.extend(cover(&mut saved, 0..u64::MAX));
        assert_eq!(copies.iter().map(|copy| copy.end - copy.start).sum::<u64>(), SIZE_BYTES);
    }

    #[test]
    fn rewriting_a_file_in_small_steps_waits_for_the_disk_seldom() {
        let mut saved = Saved::new(64 << 20);
        let copies: usize =
            (0..64 << 8).map(|page| cover(&mut saved, page << 12..(page + 1) << 12).len()).sum();
        assert!(copies < 30, "{copies} copies");
    }
}
