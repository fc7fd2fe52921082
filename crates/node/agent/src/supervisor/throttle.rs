//! Reads an image at a low, even rate while the program has no core to spare.
//!
//! Whatever hashes, writes and sends an image follows this reader. At full speed all that takes half of the cores from
//! the ranks. There is no hurry once the clone has a copy of its own, since the program then meets no more faults.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

const BYTES_PER_SECOND_MIN: u64 = 48 << 20;
/// A larger image is read faster, so that a commit still comes every ten minutes.
const SECONDS_MAX: u64 = 120;
const STEP_BYTES: u64 = 256 << 10;
/// A yield that takes longer has let somebody else run.
const YIELD_MAX: Duration = Duration::from_micros(50);
/// Of the last 32 yields.
const SLOW_YIELDS_MIN: u32 = 4;

/// How many bytes of an image may be read slowly. There are none at first.
#[derive(Clone, Default)]
pub(super) struct Limit(Arc<AtomicU64>);

impl Limit {
    pub(super) fn impose(&self, staged_bytes: u64) {
        self.0.store(staged_bytes, Relaxed);
    }

    pub(super) fn lift(&self) {
        self.0.store(0, Relaxed);
    }
}

pub(super) struct Throttled<Pipe> {
    pipe: Pipe,
    limit: Limit,
    read_bytes: u64,
    step_began: Instant,
    step_bytes: u64,
    /// A bit for each.
    slow_yields: u32,
}

impl<Pipe> Throttled<Pipe> {
    pub(super) fn new(pipe: Pipe, limit: Limit) -> Self {
        Self { pipe, limit, read_bytes: 0, step_began: Instant::now(), step_bytes: 0, slow_yields: u32::MAX }
    }

    /// The reserve may have held only a small part of the rank. At that part's rate the rest could take hours.
    fn bytes_per_second(&self) -> Option<u64> {
        let staged_bytes = self.limit.0.load(Relaxed);
        (self.read_bytes < staged_bytes).then(|| (staged_bytes / SECONDS_MAX).max(BYTES_PER_SECOND_MIN))
    }

    fn rest(&mut self, bytes_per_second: u64) {
        let yielded = Instant::now();
        thread::yield_now();
        self.slow_yields = self.slow_yields << 1 | u32::from(yielded.elapsed() > YIELD_MAX);
        if self.slow_yields.count_ones() >= SLOW_YIELDS_MIN {
            let due = Duration::from_secs_f64(self.step_bytes as f64 / bytes_per_second as f64);
            thread::sleep(due.saturating_sub(self.step_began.elapsed()));
        }
        (self.step_began, self.step_bytes) = (Instant::now(), 0);
    }
}

impl<Pipe: Read> Read for Throttled<Pipe> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match self.bytes_per_second() {
            None => self.step_bytes = 0,
            Some(bytes_per_second) if self.step_bytes >= STEP_BYTES => self.rest(bytes_per_second),
            _ => {}
        }
        let bytes = self.pipe.read(into)?;
        self.step_bytes += bytes as u64;
        self.read_bytes += bytes as u64;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B721.
    #[test]
    fn only_as_much_as_the_clone_has_copied_is_read_slowly() {
        let limit = Limit::default();
        let mut image = Throttled::new(io::repeat(1), limit.clone());
        limit.impose(2 << 20);
        let mut half = vec![0; 1 << 20];
        image.read_exact(&mut half).unwrap();
        assert_eq!(image.bytes_per_second(), Some(BYTES_PER_SECOND_MIN));
        image.read_exact(&mut half).unwrap();
        assert_eq!(image.bytes_per_second(), None);
    }
}
