//! What lets a store find a chunk's earlier version, and guess whether a comparison would pay, without opening either.

use crate::{Block, mac};
use serde::{Deserialize, Serialize};

const PAGE_BYTES: usize = 4096;
/// Enough for the header that tells which stretch of memory a chunk is.
const HEAD_BYTES: usize = 32;
/// In 64ths of the chunk. They are uneven, so that a program's stride does not meet them all.
const SAMPLED: [usize; 8] = [1, 6, 12, 19, 27, 38, 48, 61];
/// One sample agrees by chance in 3% of chunks that are rewritten whole, and two in 0.04%.
const AGREEMENTS_MIN: usize = 2;

/// Never more than a hint. It is all zeros for a chunk of less than a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[repr(C)]
pub struct Kin {
    /// Shared with the chunk's earlier and later versions, most likely.
    pub family: u32,
    /// A byte that depends on one word, for each of some pages.
    samples: [u8; SAMPLED.len()],
}

impl Kin {
    pub(crate) fn new(key: &Block, length: usize, byte_at: impl Fn(usize) -> u8) -> Self {
        if length < PAGE_BYTES {
            return Self::default();
        }
        let [a, b, c, d, ..] = mac(key, &std::array::from_fn::<_, HEAD_BYTES, _>(&byte_at));
        let sample = |share: usize| {
            let start = length % PAGE_BYTES + length / PAGE_BYTES * share / 64 * PAGE_BYTES;
            let word = u64::from_le_bytes(std::array::from_fn(|at| byte_at(start + at)));
            ((word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
        };
        Self { family: u32::from_le_bytes([a, b, c, d]) ^ length as u32, samples: SAMPLED.map(sample) }
    }

    /// Whether many pages may be the same in both.
    pub fn resembles(&self, other: &Self) -> bool {
        self.samples.iter().zip(other.samples).filter(|(ours, theirs)| *ours == theirs).count()
            >= AGREEMENTS_MIN
    }
}
