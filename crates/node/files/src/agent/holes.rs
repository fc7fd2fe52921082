//! The chunks of a sparse file that have no data. A piece leaves them out, and nobody reads or hashes them.

use super::chunks::CHUNK_BYTES;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Of whole chunks, in order. The last one may end with the file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holes(Vec<Range<u64>>);

impl Holes {
    pub(super) const NONE: &Self = &Self(Vec::new());

    /// In a file of `size_bytes` that has only zeros outside `data`.
    pub(super) fn around(mut data: Vec<Range<u64>>, size_bytes: u64) -> Self {
        data.retain(|it| !it.is_empty() && it.start < size_bytes);
        data.sort_by_key(|it| it.start);
        let (mut holes, mut at) = (Vec::new(), 0);
        for range in data {
            holes.push(at..range.start / CHUNK_BYTES * CHUNK_BYTES);
            at = at.max(range.end.next_multiple_of(CHUNK_BYTES));
        }
        holes.push(at..size_bytes);
        holes.retain(|it| !it.is_empty());
        Self(holes)
    }

    pub(super) fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    /// The other chunks of a file of `size_bytes`.
    pub(super) fn chunks(&self, size_bytes: u64) -> impl Iterator<Item = Range<u64>> {
        let starts = std::iter::once(0).chain(self.0.iter().map(|it| it.end));
        let ends = self.0.iter().map(move |it| it.start.min(size_bytes)).chain([size_bytes]);
        starts.zip(ends).flat_map(|(start, end)| {
            (start..end).step_by(CHUNK_BYTES as usize).map(move |at| at..end.min(at + CHUNK_BYTES))
        })
    }

    /// How much of such a file a piece has.
    pub(super) fn stored_bytes(&self, size_bytes: u64) -> u64 {
        self.chunks(size_bytes).map(|it| it.end - it.start).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_chunks_with_data_are_stored() {
        const M: u64 = CHUNK_BYTES;
        let stored = |data: &[(u64, u64)], size_bytes| {
            let holes = Holes::around(data.iter().map(|it| it.0..it.1).collect(), size_bytes);
            Vec::from_iter(holes.chunks(size_bytes).map(|it| (it.start, it.end)))
        };
        assert_eq!(stored(&[], 1 << 40), []);
        assert_eq!(stored(&[(0, M + 1)], M + 1), [(0, M), (M, M + 1)]);
        assert_eq!(stored(&[(3 * M, 3 * M + 1), (M - 1, M), (5, 6)], 9 * M), [(0, M), (3 * M, 4 * M)]);
        assert_eq!(stored(&[(2 * M + 1, 2 * M + 9), (7 * M, 8 * M)], 2 * M + 5), [(2 * M, 2 * M + 5)]);
    }
}
