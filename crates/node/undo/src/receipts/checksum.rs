//! A checksum of bytes at their place in a 4 KiB cell, which can be added and subtracted.
//!
//! It is the inner product of the cell's 64-bit words with fixed random keys, modulo 2^128 (multilinear hashing), so
//! different contents collide with a chance of about 2^-63. Zeros count for nothing, and the checksums of separate
//! ranges add up to that of their union. So a write changes a cell's checksum by new minus old, in whichever order the
//! receipts are read, and a record stays provable after a part of it has been overwritten.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Range, Sub};

pub(crate) const CELL_BYTES: u64 = 4096;

/// SplitMix64.
static KEYS: [u64; CELL_BYTES as usize / 8] = {
    let (mut keys, mut at) = ([0; _], 0);
    while at < CELL_BYTES as usize / 8 {
        let mut key = (at as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        key = (key ^ (key >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        key = (key ^ (key >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        keys[at] = key ^ (key >> 31);
        at += 1;
    }
    keys
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Checksum(u128);

impl Checksum {
    pub(crate) const OF_ZEROS: Self = Self(0);

    /// Of `bytes` at `offset` of a file. They lie in one cell.
    pub(crate) fn of(offset: u64, bytes: &[u8]) -> Self {
        let start = (offset % CELL_BYTES) as usize;
        let (head, rest) = bytes.split_at((start.next_multiple_of(8) - start).min(bytes.len()));
        let (words, tail) = rest.as_chunks::<8>();
        let mut sum = 0_u128;
        for (word, key) in words.iter().zip(&KEYS[start.div_ceil(8)..]) {
            sum = sum.wrapping_add(u128::from(u64::from_le_bytes(*word)).wrapping_mul(u128::from(*key)));
        }
        Self(sum) + Self::within_word(start, head) + Self::within_word(start + bytes.len() - tail.len(), tail)
    }

    fn within_word(start: usize, bytes: &[u8]) -> Self {
        let word = bytes.iter().rfold(0, |word, byte| word << 8 | u128::from(*byte)) << (start % 8 * 8);
        Self(KEYS.get(start / 8).map_or(0, |key| word * u128::from(*key)))
    }
}

impl Add for Checksum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sub for Checksum {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

/// The share of `range` in each cell.
pub(crate) fn shares(range: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
    let Range { start, end } = *range;
    let cells = start / CELL_BYTES..if start < end { end.div_ceil(CELL_BYTES) } else { 0 };
    cells.map(move |cell| start.max(cell * CELL_BYTES)..end.min((cell + 1).saturating_mul(CELL_BYTES)))
}

/// One checksum for each cell, of `parts` that follow one another from `offset` on.
pub(crate) fn of_cells(offset: u64, parts: &[&[u8]]) -> Vec<Checksum> {
    let (mut sums, mut at) = (Vec::new(), offset);
    for part in parts {
        for share in shares(&(at..at + part.len() as u64)) {
            let sum =
                Checksum::of(share.start, &part[(share.start - at) as usize..(share.end - at) as usize]);
            match sums.get_mut((share.start / CELL_BYTES - offset / CELL_BYTES) as usize) {
                Some(begun) => *begun = *begun + sum,
                None => sums.push(sum),
            }
        }
        at += part.len() as u64;
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_add_up_to_the_whole_and_every_bit_counts() {
        let bytes = Vec::from_iter((0..5000_u32).map(|it| (it * it / 7) as u8));
        let whole = of_cells(4001, &[&bytes]);
        for at in 0..bytes.len() {
            assert_eq!(of_cells(4001, &[&bytes[..at], &[], &bytes[at..]]), whole);
            let mut other = bytes.clone();
            other[at] ^= 1 << (at % 7);
            assert_ne!(of_cells(4001, &[&other]), whole);
        }
    }
}
