//! The doses of a large piece: each thread moves one *ration* of bytes on each *beat*.
//!
//! On each beat the job loses the longest dose of any core. So doses must be alike, and few. A slower disk therefore gets rarer
//! beats and not smaller doses, and the beats of a slower node are among those of every quicker one. `journal/rations.md` has
//! the reasons.

use cutline_guest::background::phase;
use std::time::Duration;

/// Every beat is at the start of a slot.
pub(super) const SLOT: Duration = Duration::from_millis(16);
/// All doses end so long after it, at the latest.
const DOSE_MAX: Duration = Duration::from_millis(4);
/// A thread that has slept moves so much, however late the kernel wakes it.
const OWED_BYTES: usize = 1 << 20;
/// The longest mean time from one beat to the next, in slots.
const SPACING_MAX: f32 = 8.0;
/// A disk that would take more than a ration in each slot gets up to so many.
const RATIONS_MAX: f32 = 2.0;
/// Within this factor, a latency differs by chance. It is then averaged over many beats, so that like nodes keep the same ones.
const SCATTER: f32 = 2.5;
const STEADY_BEATS: f32 = 12.0;
const CHANGING_BEATS: f32 = 3.0;

/// One node's.
pub(super) struct Beats {
    /// The mean time in which the disk is to get one ration from each thread, in slots.
    spacing: f32,
    next: Duration,
}

impl Beats {
    pub(super) const fn new() -> Self {
        Self { spacing: 1.0, next: Duration::ZERO }
    }

    /// The first that asks after a beat settles the next one, for all.
    ///
    /// Beats that are as far apart as a write waits keep between one and two rations of each thread in the disk's queue. The disk
    /// then never rests, and no thread lacks a buffer.
    pub(super) fn next(&mut self, now: Duration, write_latency: impl FnOnce() -> Duration) -> Duration {
        // The job's time may jump.
        if self.next <= now || self.next > now + SLOT.mul_f32(2.0 * SPACING_MAX) {
            // A write ends between two looks, and counts only until the first.
            let wanted = (write_latency().div_duration_f32(SLOT) + 0.5).clamp(1.0 / RATIONS_MAX, SPACING_MAX);
            let is_near = (1.0 / SCATTER..SCATTER).contains(&(wanted / self.spacing));
            self.spacing += (wanted - self.spacing) / if is_near { STEADY_BEATS } else { CHANGING_BEATS };
            self.next = first_beat_after(now, self.spacing);
        }
        self.next
    }

    /// How many rations a dose has.
    pub(super) fn rations(&self) -> f32 {
        self.spacing.recip().max(1.0)
    }
}

/// Slots become beats in the order of their numbers with the bits reversed, which spreads them evenly however many they are.
fn first_beat_after(now: Duration, spacing: f32) -> Duration {
    let is_beat = |slot: &u128| f32::from((*slot as u8).reverse_bits()) * spacing < 256.0;
    let slot = (now.as_nanos() / SLOT.as_nanos() + 1..).find(is_beat).expect("every 256th is one");
    Duration::from_nanos_u128(slot * SLOT.as_nanos())
}

pub(super) fn next_slot(now: Duration) -> Duration {
    now - phase(now, SLOT) + SLOT
}

/// What one thread has moved in this slot.
#[derive(Default)]
pub(super) struct Dose {
    slot_end: Duration,
    moved_bytes: usize,
    owed_bytes: usize,
}

impl Dose {
    /// Counts a step of so many bytes, and returns whether the thread should now rest.
    pub(super) fn is_over(&mut self, now: Duration, bytes: usize, ration_bytes: usize) -> bool {
        if std::mem::replace(&mut self.slot_end, next_slot(now)) != self.slot_end {
            self.moved_bytes = 0;
        }
        self.moved_bytes += bytes;
        self.owed_bytes = self.owed_bytes.saturating_sub(bytes);
        self.moved_bytes >= ration_bytes || (phase(now, SLOT) > DOSE_MAX && self.owed_bytes == 0)
    }

    pub(super) fn handle_rest(&mut self) {
        (self.moved_bytes, self.owed_bytes) = (0, OWED_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::{BTreeSet, VecDeque};

    fn beats_at(spacing: f32) -> BTreeSet<Duration> {
        let all = std::iter::successors(Some(Duration::ZERO), |&now| Some(first_beat_after(now, spacing)));
        all.take_while(|&beat| beat < SLOT * 256).collect()
    }

    #[test]
    fn a_slower_node_adds_no_beat_to_those_of_a_quicker_one() {
        for pair in [0.5f32, 1.0, 1.1, 1.9, 2.0, 2.1, 3.3, 7.0, 8.0].windows(2) {
            let (quicker, slower) = (beats_at(pair[0]), beats_at(pair[1]));
            assert!(slower.is_subset(&quicker));
            assert_eq!(slower.len(), (256.0 / pair[1]).ceil() as usize);
            assert!(slower.iter().is_sorted_by(|&&a, &&b| b - a < SLOT.mul_f32(2.0 * pair[1])));
        }
    }

    /// The disk takes four writes for each ration, one after the other, and changes its speed now and then.
    #[test]
    fn the_beats_keep_a_disk_busy_and_its_queue_short() {
        let (mut beats, mut now, mut latency) = (Beats::new(), Duration::ZERO, Duration::ZERO);
        let (mut writes, mut looked_at) = (VecDeque::<[Duration; 2]>::new(), now);
        for ration_ms in [20, 110, 27, 64, 18, 45] {
            let (write_time, mut busy, mut since) =
                (Duration::from_millis(ration_ms) / 4, Duration::ZERO, now);
            for beat in 0..300 {
                while let Some([began, _]) = writes.pop_front_if(|[_, ends]| *ends <= now) {
                    latency = (latency * 7 + looked_at.saturating_sub(began)) / 8;
                }
                if beat == 40 {
                    (busy, since) = (Duration::ZERO, now);
                }
                assert!(beat < 40 || writes.len() <= 10, "{} writes wait at {ration_ms} ms", writes.len());
                for _ in 0..(14 - writes.len()).min(4) {
                    writes.push_back([now, writes.back().map_or(now, |it| it[1]) + write_time]);
                    busy += write_time;
                }
                (looked_at, now) = (now, beats.next(now, || latency));
            }
            let share = busy.div_duration_f32(now - since);
            assert!(share > 0.9, "the disk was busy for {share} at {ration_ms} ms");
        }
    }

    #[test]
    fn all_threads_get_the_same_beat_and_none_waits_for_a_clock_that_has_jumped() {
        let (mut beats, now) = (Beats::new(), SLOT * 8000);
        let next = beats.next(now, || SLOT * 100);
        assert!(next > now + SLOT && beats.next(now + SLOT, || Duration::ZERO) == next);
        assert!(beats.next(now / 2, || SLOT * 100) <= now / 2 + SLOT.mul_f32(SPACING_MAX));
    }

    #[test]
    fn a_dose_ends_with_its_ration_or_its_time_but_a_late_thread_still_gets_on() {
        let steps = |dose: &mut Dose, start: Duration, step_us: u32| {
            let is_over = |step: &u32| {
                dose.is_over(start + Duration::from_micros(1) * step_us * *step, 1 << 18, 14 << 18)
            };
            let steps = (1..).find(is_over);
            dose.handle_rest();
            steps.unwrap()
        };
        let dose = &mut Dose::default();
        assert_eq!(steps(dose, SLOT + 2 * DOSE_MAX, 100), 1);
        assert_eq!(steps(dose, SLOT * 2, 100), 14);
        assert_eq!(steps(dose, SLOT * 3, 500), 9);
        assert_eq!(steps(dose, SLOT * 4 + 2 * DOSE_MAX, 100), 4);
    }
}
