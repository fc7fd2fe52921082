//! Two searches that need no seed, since they visit every state of three ranks within their bounds.
//!
//! [`group`] runs the whole protocol, through a snapshot, its commit, a fault and the restore. [`cuts`] leaves out
//! the nodes, and can therefore afford more messages and snapshots, and an abort at every step.

pub mod cuts;
pub mod group;

use crate::program::mix;
use std::hash::{BuildHasher, BuildHasherDefault, Hash, Hasher};

const RANKS: usize = 3;

/// States are remembered by this alone. Among ten million, the chance that any two collide is about one in 400,000.
fn fingerprint(value: &impl Hash) -> u64 {
    BuildHasherDefault::<Mixer>::new().hash_one(value)
}

/// Several times as fast as the standard hasher, on the many small fields of a state.
#[derive(Default)]
struct Mixer(u64);

impl Hasher for Mixer {
    fn write(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|&word| self.write_u64(u64::from_le_bytes(word)));
        if !rest.is_empty() {
            self.write_u64(rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        }
    }

    fn write_u64(&mut self, word: u64) {
        self.0 = mix(self.0, word);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
