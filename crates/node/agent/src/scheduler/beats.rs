//! The doses of a large piece: each thread moves one *ration* of bytes on each *beat*.
//!
//! On each beat the job loses the longest dose of any core. So doses must be alike, and few. A slower disk therefore gets rarer
//! beats and not smaller doses, and the beats of a slower node are among those of every quicker one. `journal/rations.md` has
//! the reasons.

use cutline_guest::background::phase;
use cutline_polled::Writes;
use std::mem::replace;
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
/// The disk's speed is averaged over so many beats, so that like nodes keep the same ones. Its queue is averaged over fewer.
const SPEED_BEATS: f32 = 12.0;
const QUEUE_BEATS: f32 = 3.0;
/// For each beat's worth of writes that the queue is short of one, the beats come quicker by this share.
const CORRECTION: f32 = 0.2;
/// A disk that was idle at so many beats in a row is quicker than we know. Each then shortens the spacing by this factor.
const IDLE_BEATS_MIN: u32 = 3;
const IDLE_FACTOR: f32 = 0.8;

/// One node's.
pub(super) struct Beats {
    /// The mean time in which the disk is to get one ration from each thread, in slots.
    spacing: f32,
    next: Duration,
    disk: Option<Disk>,
}

/// What the beats have shown of it.
#[derive(Default)]
struct Disk {
    looked_at: Duration,
    writes: Writes,
    /// Means for one beat: the time since the last, what a ration from each thread came to, and what had been written and not.
    slots: f32,
    given_bytes: f32,
    written_bytes: f32,
    queued_bytes: f32,
    idle_beats: u32,
}

impl Beats {
    pub(super) const fn new() -> Self {
        Self { spacing: 1.0, next: Duration::ZERO, disk: None }
    }

    /// The first that asks on or after a beat settles the next one, for all.
    pub(super) fn next(&mut self, now: Duration, writes: impl FnOnce() -> Writes) -> Duration {
        // The last beat may have been another snapshot's, and the job's time may jump.
        let is_recent = now.abs_diff(self.next) <= SLOT.mul_f32(2.0 * SPACING_MAX);
        if self.next <= now || !is_recent {
            let (writes, rations) = (writes(), self.rations());
            self.spacing = match self.disk.as_mut().filter(|_| is_recent) {
                Some(disk) => {
                    disk.look(now, writes, rations);
                    disk.spacing().clamp(1.0 / RATIONS_MAX, SPACING_MAX)
                }
                None => {
                    self.disk = Some(Disk { looked_at: now, writes, slots: 1.0, ..Disk::default() });
                    1.0
                }
            };
            self.next = first_beat_after(now, self.spacing);
        }
        self.next
    }

    /// How many rations a dose has.
    pub(super) fn rations(&self) -> f32 {
        self.spacing.recip().max(1.0)
    }
}

impl Disk {
    fn look(&mut self, now: Duration, writes: Writes, rations: f32) {
        let (then, before) = (replace(&mut self.looked_at, now), replace(&mut self.writes, writes));
        let blend = |mean: &mut f32, new: f32, beats: f32| *mean += (new - *mean) / beats;
        let queued_bytes = writes.begun_bytes - writes.ended_bytes;
        blend(&mut self.slots, now.abs_diff(then).div_duration_f32(SLOT), SPEED_BEATS);
        blend(&mut self.given_bytes, (writes.begun_bytes - before.begun_bytes) as f32 / rations, SPEED_BEATS);
        blend(&mut self.written_bytes, (writes.ended_bytes - before.ended_bytes) as f32, SPEED_BEATS);
        blend(&mut self.queued_bytes, queued_bytes as f32, QUEUE_BEATS);
        self.idle_beats = if queued_bytes == 0 { self.idle_beats + 1 } else { 0 };
        if self.idle_beats >= IDLE_BEATS_MIN {
            self.slots = (self.slots * IDLE_FACTOR).max(1.0 / RATIONS_MAX);
        }
    }

    /// The time that it takes for a beat's writes, corrected so that each beat finds those of one other still waiting. The disk
    /// then never rests, and no thread lacks a buffer.
    fn spacing(&self) -> f32 {
        if self.given_bytes.min(self.written_bytes) < 1.0 {
            return 1.0;
        }
        let haste = 1.0 + CORRECTION * (1.0 - self.queued_bytes / self.given_bytes);
        self.slots * self.given_bytes / self.written_bytes / haste.max(0.5)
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
        if replace(&mut self.slot_end, next_slot(now)) != self.slot_end {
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

    /// Each beat brings four writes, as far as fourteen buffers allow. The disk takes one after the other, and changes its speed.
    #[test]
    fn the_beats_keep_a_disk_busy_and_its_queue_short() {
        const BYTES: u64 = 2 << 20;
        let (mut beats, mut now, mut ends) = (Beats::new(), SLOT * 8000, VecDeque::new());
        let mut writes = Writes::default();
        for beat_ms in [20, 110, 27, 64, 18, 45] {
            let (write_time, mut since) = (Duration::from_millis(beat_ms) / 4, (now, 0));
            for beat in 0..300 {
                while ends.pop_front_if(|end| *end <= now).is_some() {
                    writes.ended_bytes += BYTES;
                }
                if beat == 50 {
                    since = (now, writes.ended_bytes);
                }
                assert!(beat < 50 || ends.len() <= 10, "{} writes wait at {beat_ms} ms", ends.len());
                let next = beats.next(now, || writes);
                for _ in 0..(14 - ends.len()).min(4) {
                    ends.push_back(*ends.back().unwrap_or(&now) + write_time);
                    writes.begun_bytes += BYTES;
                }
                now = next;
            }
            let busy = write_time * ((writes.ended_bytes - since.1) / BYTES) as u32;
            assert!(busy > (now - since.0).mul_f32(0.95), "the disk was busy for {busy:?} at {beat_ms} ms");
        }
    }

    #[test]
    fn all_threads_get_the_same_beat_and_neither_a_hung_disk_nor_a_jump_of_the_clock_puts_it_far_off() {
        let (mut beats, mut now) = (Beats::new(), SLOT * 8000);
        for beat in 0..2000 {
            let writes = Writes { begun_bytes: beat.min(9) << 20, ended_bytes: beat.min(5) << 19 };
            let next = beats.next(now, || writes);
            assert!(next > now && next <= now + SLOT.mul_f32(SPACING_MAX));
            assert_eq!(beats.next(next - SLOT / 2, || unreachable!()), next);
            now = next;
        }
        assert_eq!(beats.next(SLOT * 3, Writes::default), SLOT * 4);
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
