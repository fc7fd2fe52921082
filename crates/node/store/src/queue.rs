//! Bounds the writes that wait in the disk's queue, at times when somebody else's must get through quickly.
//!
//! A copy keeps 8 MB there. On a very slow disk each of the ledger's syncs then takes many seconds, and nobody can even
//! decide to use another disk. The bound is not always on, since it would starve a disk that is only slow to answer.

use crate::buffer::BLOCK_BYTES;
use crate::lock;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// The bound grows after a write that was quicker, and is halved after any other.
const DELAY_MAX: Duration = Duration::from_millis(200);
const BOUND_BYTES_MIN: usize = 64 << 10;
/// More than all buffers hold.
const BOUND_BYTES_MAX: usize = 64 << 20;

pub(crate) static QUEUE: Queue = Queue::new();

/// For so long from now, this process's stores keep their disk's queue short. A quick disk loses next to nothing by that.
pub fn keep_queue_short(lasts: Duration) {
    QUEUE.keep_short(lasts);
}

pub(crate) struct Queue {
    state: Mutex<State>,
    has_shrunk: Condvar,
}

struct State {
    queued_bytes: usize,
    bound_bytes: usize,
    bounded_until: Option<Instant>,
}

impl State {
    fn bound_bytes(&self) -> Option<usize> {
        self.bounded_until.filter(|&until| Instant::now() < until).map(|_| self.bound_bytes)
    }
}

impl Queue {
    const fn new() -> Self {
        let state = State { queued_bytes: 0, bound_bytes: BOUND_BYTES_MIN, bounded_until: None };
        Self { state: Mutex::new(state), has_shrunk: Condvar::new() }
    }

    fn keep_short(&self, lasts: Duration) {
        let mut state = lock(&self.state);
        state.bound_bytes = state.bound_bytes().unwrap_or(BOUND_BYTES_MIN);
        state.bounded_until = Some(Instant::now() + lasts);
    }

    pub(crate) fn is_bounded(&self) -> bool {
        lock(&self.state).bound_bytes().is_some()
    }

    /// Hands whole `blocks` to `write`, in as many parts as the bound asks for, each with its offset among them.
    pub(crate) fn pass<E>(
        &self,
        blocks: &[u8],
        write: impl Fn(&[u8], u64) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut rest = blocks;
        while !rest.is_empty() {
            let (part, began) = (&rest[..self.enter(rest.len())], Instant::now());
            let outcome = write(part, (blocks.len() - rest.len()) as u64);
            self.leave(part.len(), began.elapsed());
            outcome?;
            rest = &rest[part.len()..];
        }
        Ok(())
    }

    /// Returns how many of these may be written now.
    fn enter(&self, bytes: usize) -> usize {
        let is_full =
            |it: &mut State| it.bound_bytes().is_some_and(|bound| it.queued_bytes + bytes.min(bound) > bound);
        let mut state =
            self.has_shrunk.wait_while(lock(&self.state), is_full).unwrap_or_else(PoisonError::into_inner);
        let bytes = state.bound_bytes().map_or(bytes, |bound| bytes.min(bound));
        state.queued_bytes += bytes;
        bytes
    }

    fn leave(&self, bytes: usize, took: Duration) {
        let mut state = lock(&self.state);
        let bound = if took < DELAY_MAX { state.bound_bytes + bytes / 2 } else { state.bound_bytes / 2 };
        state.bound_bytes = bound.next_multiple_of(BLOCK_BYTES).clamp(BOUND_BYTES_MIN, BOUND_BYTES_MAX);
        state.queued_bytes -= bytes;
        self.has_shrunk.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// B1205.
    #[test]
    fn a_slow_disk_is_given_little_at_a_time_but_only_while_that_is_asked_for() {
        let queue = Queue::new();
        let settled_bytes = |bytes_per_second: f64| {
            let write = |_| {
                let bytes = queue.enter(2 << 20);
                queue.leave(bytes, Duration::from_secs_f64(bytes as f64 / bytes_per_second));
                bytes
            };
            Vec::from_iter((0..40).map(write))[20..].iter().copied().max().unwrap()
        };
        assert_eq!(settled_bytes(5e5), 2 << 20);
        queue.keep_short(HOUR);
        assert!(settled_bytes(5e5) < 160_000);
        assert_eq!(settled_bytes(5e7), 2 << 20);
        assert!(settled_bytes(5e5) < 160_000);
        queue.keep_short(Duration::ZERO);
        assert_eq!(settled_bytes(5e5), 2 << 20);
    }

    #[test]
    fn the_parts_are_whole_blocks_and_make_up_the_write_also_after_an_error() {
        let (queue, written) = (Queue::new(), Mutex::new(Vec::new()));
        queue.keep_short(HOUR);
        let blocks = Vec::from_iter((0..300 * BLOCK_BYTES).map(|it| (it % 251) as u8));
        assert_eq!(queue.pass(&blocks, |_, _| Err(())), Err(()));
        let write = |part: &[u8], offset| {
            assert!(part.len() < blocks.len() && part.len().is_multiple_of(BLOCK_BYTES));
            assert_eq!(lock(&written).len() as u64, offset);
            std::io::Write::write_all(&mut *lock(&written), part)
        };
        queue.pass(&blocks, write).unwrap();
        assert!(*lock(&written) == blocks);
    }
}
