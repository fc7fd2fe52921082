//! What lies behind a marker that is newer than this rank, and how long the program waits for it.
//!
//! None of it may be delivered before the cut. But it is taken off the link, so that the credit and the acceptances
//! among it can be used at once: a rank whose cut is late goes on sending. A restore forgets all that is held.

use crate::frame::{HEADER_BYTES, Header};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// For all peers together. Beyond it frames stay on their links.
const HELD_BYTES_MAX: usize = 32 << 20;

/// Anything shorter is no pause, by the promise.
const GAP_MIN: Duration = Duration::from_millis(10);

/// One peer's frames, from such a marker on.
#[derive(Default)]
pub(crate) struct Held(VecDeque<(Header, Box<[u8]>)>);

/// The sums for a rank.
#[derive(Default)]
pub(crate) struct Holding {
    bytes: usize,
    wait: Option<Wait>,
    waited: Duration,
}

/// A run of looks that found nothing, with no activity between them.
struct Wait {
    activity: u32,
    first: Instant,
    last: Instant,
}

impl Held {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has_more_than_a_marker(&self) -> bool {
        self.0.len() > 1
    }

    pub(crate) fn push_back(&mut self, header: &Header, payload: &[u8], holding: &mut Holding) {
        holding.bytes += 2 * HEADER_BYTES + payload.len();
        self.0.push_back((*header, payload.into()));
    }

    pub(crate) fn front(&self) -> Option<(&Header, &[u8])> {
        self.0.front().map(|(header, payload)| (header, &**payload))
    }

    pub(crate) fn drop_front(&mut self, holding: &mut Holding) {
        holding.bytes -= self.0.pop_front().map_or(0, |(_, payload)| 2 * HEADER_BYTES + payload.len());
        if self.is_empty() {
            *self = Self::default();
        }
    }
}

impl Holding {
    pub(crate) fn is_full(&self) -> bool {
        self.bytes >= HELD_BYTES_MAX
    }

    /// The program has found nothing, and what it wants may be held.
    pub(crate) fn note_miss(&mut self, activity: u32, now: Instant) {
        match &mut self.wait {
            Some(wait) if wait.activity == activity => wait.last = now,
            _ => {
                self.end_wait();
                self.wait = Some(Wait { activity, first: now, last: now });
            }
        }
    }

    /// The sum of the waits that count as pause, since the last call.
    pub(crate) fn take_waited(&mut self) -> Duration {
        self.end_wait();
        std::mem::take(&mut self.waited)
    }

    fn end_wait(&mut self) {
        let gap = self.wait.take().map(|wait| wait.last - wait.first);
        self.waited += gap.filter(|gap| *gap >= GAP_MIN).unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_waits_in_which_nothing_moves_are_a_pause() {
        let (mut holding, start) = (Holding::default(), Instant::now());
        for (activity, ms) in [(1, 0), (1, 9), (2, 10), (2, 15), (2, 40), (3, 500), (4, 900), (4, 912)] {
            holding.note_miss(activity, start + Duration::from_millis(ms));
        }
        assert_eq!([holding.take_waited(), holding.take_waited()], [42, 0].map(Duration::from_millis));
    }
}
