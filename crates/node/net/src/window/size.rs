//! How large a copy's window is: its best rate so far, times a little more than the round trip.
//!
//! A window that is too small for the link gives a rate that makes it grow, and one that fills the link cannot raise the rate.
//! So it ends where the link is just full. It follows no delay that the copy itself causes, and so never feeds on its own queue.

use std::cmp::Ordering;
use std::time::Duration;

/// A message may wait so long behind the copy, and one round trip more.
const QUEUE: Duration = Duration::from_micros(250);
/// Each dose of the receiver's threads takes one look.
const SPAN_MIN: Duration = Duration::from_millis(12);
/// Long enough to even out the sparsest doses.
const TRIAL: Duration = Duration::from_millis(512);
/// Other traffic that fills the queue would starve a small window. The copy insists on this share of its best rate.
const SHARE_MIN: f64 = 0.25;
/// If that queue has been there all along, the best rate says nothing. So it also insists on half of the slowest common link.
const BYTES_PER_SECOND_MIN: f64 = 60e6;
/// Twice the window counts as faster if it gains so much.
const GAIN_MIN: f64 = 1.4;
const DOUBLINGS_MAX: i32 = 10;

#[derive(Default)]
pub(super) struct Size {
    /// What is usual while the queues are empty.
    round_trip: Option<Duration>,
    best_bytes_per_second: f64,
    trial: Trial,
    last_trial: Trial,
}

/// A stretch of time in which the window is doubled so many times.
#[derive(Clone, Copy, Default)]
struct Trial {
    doublings: i32,
    bytes: u64,
    span: Duration,
}

impl Size {
    pub(super) fn bytes(&self, bytes_min: f64) -> f64 {
        let time = 2 * self.round_trip.unwrap_or_default() + QUEUE;
        (self.best_bytes_per_second * time.as_secs_f64()).max(bytes_min) * 2f64.powi(self.trial.doublings)
    }

    /// Over a shorter time, one window's worth that arrives in a burst would pass for the rate.
    pub(super) fn span_min(&self) -> Duration {
        SPAN_MIN.max(4 * self.round_trip.unwrap_or_default())
    }

    /// The least alone is too short on a network that is often slower. The mean alone may have met a queue, or a busy machine.
    pub(super) fn handle_round_trips(&mut self, mean: Duration, least: Duration) {
        let round_trip = mean.min(3 * least);
        self.round_trip = Some(self.round_trip.map_or(round_trip, |known| known.min(round_trip)));
    }

    pub(super) fn handle_look(&mut self, arrived_bytes: u64, span: Duration) {
        self.best_bytes_per_second =
            self.best_bytes_per_second.max(arrived_bytes as f64 / span.as_secs_f64());
        self.trial.bytes += arrived_bytes;
        self.trial.span += span;
        if self.trial.span >= TRIAL {
            let is_starved =
                self.trial.rate() < BYTES_PER_SECOND_MIN.max(SHARE_MIN * self.best_bytes_per_second);
            let step = if is_starved && self.is_more_faster() { 1 } else { -1 };
            let doublings = (self.trial.doublings + step).clamp(0, DOUBLINGS_MAX);
            self.last_trial = std::mem::replace(&mut self.trial, Trial { doublings, ..Trial::default() });
        }
    }

    /// A copy that waits for a disk is slow too, but no window helps it.
    fn is_more_faster(&self) -> bool {
        match self.trial.doublings.cmp(&self.last_trial.doublings) {
            Ordering::Greater => self.trial.rate() > GAIN_MIN * self.last_trial.rate(),
            Ordering::Less => self.last_trial.rate() > GAIN_MIN * self.trial.rate(),
            Ordering::Equal => true,
        }
    }
}

impl Trial {
    fn rate(self) -> f64 {
        self.bytes as f64 / self.span.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight connections of three packets each.
    const BYTES_MIN: f64 = 8.0 * 3.0 * 1448.0;

    /// For a minute of copying, returns the share of the link that it has used, and its mean queue in milliseconds.
    /// `hindrance` gives, for each look, the seconds of others' queue and the share of the link that the disks can keep up with.
    fn copy(link: f64, round_trip: f64, mut hindrance: impl FnMut(u32) -> (f64, f64)) -> (f64, f64) {
        let (mut size, mut used, mut queue) = (Size::default(), 0.0, 0.0);
        size.handle_round_trips(Duration::from_secs_f64(round_trip), Duration::from_secs_f64(round_trip));
        let span = size.span_min();
        let looks = (60.0 / span.as_secs_f64()) as u32;
        for look in 0..looks {
            let ((others, supply), window) = (hindrance(look), size.bytes(BYTES_MIN));
            let rate = (window / (round_trip + others)).min(link * supply);
            size.handle_look((rate * span.as_secs_f64()) as u64, span);
            (used, queue) = (used + rate / link, queue + (window / link - round_trip).max(0.0));
        }
        (used / f64::from(looks), 1e3 * queue / f64::from(looks))
    }

    #[test]
    fn any_link_is_filled_with_a_queue_of_about_one_round_trip() {
        for link in [125e6, 1250e6, 12500e6] {
            for round_trip in [20e-6, 200e-6, 2e-3, 40e-3] {
                let (used, queue) = copy(link, round_trip, |_| (0.0, 1.0));
                assert!(
                    used > 0.95 && queue < 0.26 + 1e3 * round_trip,
                    "{link} {round_trip}: {used} {queue}"
                );
            }
        }
    }

    #[test]
    fn a_queue_that_others_fill_does_not_starve_the_copy() {
        for (link, others) in [(125e6, 4e-3), (125e6, 40e-3), (1250e6, 4e-3), (1250e6, 40e-3)] {
            let (used, _) = copy(link, 100e-6, |look| (if look < 10 { 0.0 } else { others }, 1.0));
            assert!(used > 0.2, "{link} {others}: {used}");
        }
    }

    /// B3661.
    #[test]
    fn nor_does_one_that_was_full_before_the_first_bytes_came() {
        for (link, others) in
            [(12.5e6, 100e-3), (125e6, 4e-3), (125e6, 40e-3), (1250e6, 4e-3), (1250e6, 40e-3)]
        {
            let (used, _) = copy(link, 100e-6, |_| (others, 1.0));
            assert!(used > 0.5 || used * link > 40e6, "{link} {others}: {used}");
        }
    }

    #[test]
    fn the_window_shrinks_again_when_they_have_gone() {
        let (used, queue) =
            copy(1250e6, 100e-6, |look| (if (10..400).contains(&look) { 4e-3 } else { 0.0 }, 1.0));
        assert!(used > 0.9 && queue < 0.7, "{used} {queue}");
    }

    #[test]
    fn a_slow_and_unsteady_disk_builds_no_queue() {
        for mut dice in 1..=50u64 {
            let mut supply = 1.0;
            let (_, queue) = copy(1250e6, 100e-6, |look| {
                if look % 25 == 24 {
                    dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                    supply = 0.05 + 0.15 * (dice >> 40) as f64 / f64::from(1 << 24);
                }
                (0.0, supply)
            });
            assert!(queue < 2.0, "{dice}: {queue}");
        }
    }
}
