//! Which of a file's old bytes a process has saved in an epoch, and which to save next.

use crate::record::BLOCK_BYTES;
use rangemap::RangeSet;
use std::ops::Range;

/// The most old bytes that are copied without giving a cut its chance.
pub const COPY_BYTES_MAX: u64 = BLOCK_BYTES;
const GRAIN_BYTES: u64 = 64 << 10;

/// How much is copied beside the bytes that are asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// Some more, because each copy waits for the disk.
    Generous,
    /// None: the bytes next to them may belong to a rank that has not cut yet.
    Exact,
}

pub(super) struct Saved {
    /// What lies beyond this did not exist at the cut.
    pub size_bytes: u64,
    ranges: RangeSet<u64>,
    /// From the lowest to the highest byte that has been written at a known offset, and whether any was below the end.
    written: Option<(Range<u64>, bool)>,
}

impl Saved {
    pub(super) fn new(size_bytes: u64) -> Self {
        Self { size_bytes, ranges: RangeSet::new(), written: None }
    }

    /// What to copy next so that `wanted` can be overwritten. The longer a run of saved bytes is, the further
    /// the copy reads ahead of it.
    pub(super) fn next_copy(&self, wanted: &Range<u64>, reach: Reach) -> Option<Range<u64>> {
        let wanted = Some(wanted.start..wanted.end.min(self.size_bytes)).filter(|it| !it.is_empty())?;
        let mut copy = self.ranges.gaps(&wanted).next()?;
        let block_end = (copy.start / BLOCK_BYTES + 1) * BLOCK_BYTES;
        if reach == Reach::Generous {
            let run = copy.start.checked_sub(1).and_then(|before| self.ranges.get(&before));
            let end = copy.end.max(copy.start + run.map_or(0, |run| run.end - run.start));
            let around = copy.start / GRAIN_BYTES * GRAIN_BYTES..end.next_multiple_of(GRAIN_BYTES);
            copy = self.ranges.gaps(&around).find(|gap| gap.contains(&copy.start))?;
        }
        Some(copy.start..copy.end.min(block_end).min(self.size_bytes))
    }

    pub(super) fn add(&mut self, copied: Range<u64>) {
        self.ranges.insert(copied);
    }

    pub(super) fn note_write(&mut self, range: &Range<u64>) {
        let (hull, goes_back) = self.written.get_or_insert((range.start..range.start, false));
        *goes_back |= range.start < hull.end;
        *hull = hull.start.min(range.start)..hull.end.max(range.end);
    }

    /// Where the program will probably overwrite in the next epoch too, if that is little to copy.
    pub(super) fn habitual(&self) -> Vec<Range<u64>> {
        let is_little = |ranges: &Vec<Range<u64>>| {
            ranges.iter().map(|range| range.end - range.start).sum::<u64>() <= 2 * COPY_BYTES_MAX
        };
        let hull = self.written.iter().filter(|(_, goes_back)| *goes_back).map(|(hull, _)| hull.clone());
        let saved = Vec::from_iter(self.ranges.iter().cloned());
        [Vec::from_iter(hull), saved].into_iter().filter(is_little).flatten().collect()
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
        assert!(copies.iter().all(|copy| copy.start / BLOCK_BYTES == (copy.end - 1) / BLOCK_BYTES));
    }

    #[test]
    fn rewriting_a_file_in_small_steps_waits_for_the_disk_seldom() {
        let mut saved = Saved::new(64 << 20);
        let copies: usize =
            (0..64 << 8).map(|page| cover(&mut saved, page << 12..(page + 1) << 12).len()).sum();
        assert!(copies < 30, "{copies} copies");
    }
}
