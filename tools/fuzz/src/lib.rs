//! Holds decoders to one promise: whatever the bytes, no panic, and no allocation out of proportion to them.
//!
//! A *target* is a unit test, in its crate's `fuzz` module, that calls [`check`]. So it reaches private code,
//! and none of it is in a release. An ordinary test run tries a fixed series of mutations; `make fuzz` builds
//! the same tests with coverage counters and lets libFuzzer choose. Inputs that once broke a target are kept
//! in `found/TARGET/`, and are tried by both.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]

#[cfg(not(feature = "guided"))]
#[path = "blind.rs"]
mod engine;
#[cfg(feature = "guided")]
#[path = "guided.rs"]
mod engine;
mod memory;

pub use memory::peak_bytes;

use cutline_protocol::envelope::{Format, HEADER_BYTES};
use std::fs;
use std::path::Path;

/// Inputs are a few kilobytes long, and the largest fixed buffer of any decoder has a mebibyte.
const MEMORY_BYTES_MAX: usize = 16 << 20;

/// The largest numbers, as plain words and as postcard writes them.
const EXTREMES: [&[u8]; 5] = [
    &[0xff; 4],
    &[0xff; 8],
    &[0; 8],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

/// Runs `decode` on `seeds`, and on many things that are nearly like them. It returns whether it accepted its
/// input, and must accept every seed: a target that turns all away at the door would prove nothing.
pub fn check(target: &str, seeds: &[Vec<u8>], mut decode: impl FnMut(&[u8]) -> bool) {
    for (number, seed) in seeds.iter().enumerate() {
        assert!(decode(seed), "seed {number} of {target} is refused");
    }
    let found = Path::new(env!("CARGO_MANIFEST_DIR")).join("found").join(target);
    let mut files: Vec<_> = found.read_dir().into_iter().flatten().map(|file| file.unwrap().path()).collect();
    files.sort();
    let inputs = seeds.iter().cloned().chain(files.iter().map(|file| fs::read(file).unwrap()));
    engine::run(target, &inputs.collect::<Vec<_>>(), &mut |input| {
        let peak_bytes = memory::peak_bytes(|| _ = decode(input));
        assert!(peak_bytes <= MEMORY_BYTES_MAX, "{} bytes made it take {peak_bytes}", input.len());
    });
}

/// Mends the length and checksum of an envelope, which no fuzzer would guess, so that its body gets read.
pub fn reseal(bytes: &[u8]) -> Vec<u8> {
    let Some((header, body)) = bytes.split_at_checked(HEADER_BYTES) else { return bytes.to_vec() };
    let (magic, version) = (header[..8].try_into().unwrap(), header[8..12].try_into().unwrap());
    Format { magic, version: u32::from_le_bytes(version) }.seal(body)
}

/// In memory where that is possible, since a target may sync a million times.
pub fn scratch_folder() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

#[cfg(all(test, not(feature = "guided")))]
mod tests {
    use super::check;
    use std::hint::black_box;

    #[test]
    #[should_panic = "out of bounds"]
    fn an_index_that_is_trusted_is_found_out() {
        check("planted", &[vec![1, 7]], |bytes| bytes.first().is_some_and(|&at| bytes[usize::from(at)] == 7));
    }

    #[test]
    #[should_panic = "made it take"]
    fn a_length_that_is_trusted_is_found_out() {
        let reserve = |length: &[u8; 4]| black_box(vec![0u8; u32::from_le_bytes(*length) as usize]);
        check("planted", &[vec![1, 0, 0, 0]], |bytes| bytes.first_chunk().map(reserve).is_some());
    }
}

/// Like [`std::cell::Cell`], for a test's callback that has to be `Sync`.
pub struct SyncCell<T>(std::sync::Mutex<T>);

impl<T: Copy> SyncCell<T> {
    pub fn new(value: T) -> Self {
        Self(value.into())
    }

    pub fn get(&self) -> T {
        *self.0.lock().expect("nothing panics under it")
    }

    pub fn replace(&self, value: T) -> T {
        std::mem::replace(&mut self.0.lock().expect("nothing panics under it"), value)
    }

    pub fn set(&self, value: T) {
        self.replace(value);
    }
}
