//! The clone's race against the program, and what it does when it is losing.
//!
//! A huge page that the program reaches first is split and copied piecemeal, and has to be packed again, all of which
//! costs many times a plain copy. So when the disk is the slower of the two, the clone makes that plain copy itself.
//! It holds back otherwise, because the copies take memory.

use super::headroom::{Headroom, Pressure};
use super::image_pipe::now;
use super::pagemap::{EXCLUSIVE, IN_MEMORY, STRETCH_BYTES, STRETCH_PAGES, look_up};
use crate::kernel::File;
use cutline_restorer::{PAGE_BYTES, USER_SPACE_END};
use rustix::io;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use std::ops::Range;
use std::time::Duration;

/// The program leads only if it is this many times as fast. Most of its memory will then be held twice anyway.
const HANDICAP: usize = 2;
/// The first few stretches say little about either's speed.
const WRITTEN_MIN: usize = 8;
/// How many stretches are copied for each by which the program leads.
const COPIES_PER_LEAD: usize = 8;
const TRIAL_COPIES: usize = 4;
const SAMPLES: usize = 32;
/// Each copy is a mapping of its own, of which the kernel allows some 65,000.
const COPIES_MAX: usize = 1 << 14;

pub(super) struct Race {
    /// What has been released may be touched again, by the kernel for one, and must not be saved a second time.
    taken: Stretches,
    /// The score, in stretches.
    overtaken: usize,
    written: Tally,
    copied: Tally,
    /// When the stretch that is being written was taken.
    writing_since: Option<Duration>,
}

#[derive(Default)]
struct Tally {
    count: usize,
    time: Duration,
}

impl Race {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self {
            taken: Stretches::new()?,
            overtaken: 0,
            written: Tally::default(),
            copied: Tally::default(),
            writing_since: None,
        })
    }

    /// True if `stretch` is to be written now. If not it can wait, because the clone has it to itself.
    /// The clone is on its way down to `bottom`.
    pub(super) fn takes(
        &mut self,
        stretch: &Range<usize>,
        bottom: usize,
        pagemap: &File,
        headroom: &Headroom,
    ) -> io::Result<bool> {
        let (mut entries, began) = ([0; STRETCH_PAGES], now());
        self.written.time += self.writing_since.take().map_or(Duration::ZERO, |since| began - since);
        let entries = look_up(pagemap, stretch, &mut entries)?;
        let share_with = |bit| entries.iter().filter(|&entry| entry & bit != 0).count() * 100 / STRETCH_PAGES;
        if share_with(EXCLUSIVE) > 50 {
            self.overtaken += 1;
            return Ok(false);
        }
        let is_copied = share_with(IN_MEMORY) > 90
            && self.is_copying_quicker()
            && self.is_behind(overtaken_among(pagemap, bottom..stretch.start)?)
            && headroom.pressure() == Pressure::None
            && make_own(stretch)?;
        if is_copied {
            self.copied.count += 1;
            self.copied.time += now() - began;
        } else {
            self.written.count += 1;
            self.writing_since = Some(began);
            self.taken.insert(stretch);
        }
        Ok(!is_copied)
    }

    pub(super) fn has_taken(&self, stretch: &Range<usize>) -> bool {
        self.taken.contains(stretch)
    }

    /// Fresh memory can be slower than a disk, in a virtual machine whose host has to find it first.
    fn is_copying_quicker(&self) -> bool {
        let each = |tally: &Tally| tally.time / tally.count.max(1) as u32;
        self.copied.count < TRIAL_COPIES || each(&self.copied) * 2 < each(&self.written)
    }

    fn is_behind(&self, overtaken_below: usize) -> bool {
        let lead = (self.overtaken + overtaken_below).saturating_sub(self.written.count * HANDICAP);
        self.written.count >= WRITTEN_MIN && self.copied.count < (lead * COPIES_PER_LEAD).min(COPIES_MAX)
    }
}

/// A set of whole stretches.
struct Stretches(&'static mut [u8]);

impl Stretches {
    /// A bit for each, of which only those that are set take memory. It lasts as long as the clone.
    fn new() -> io::Result<Self> {
        let len_bytes = USER_SPACE_END.div_ceil(STRETCH_BYTES * 8);
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the mapping is fresh, and in none of the regions that are saved.
        unsafe {
            let start = mmap_anonymous(std::ptr::null_mut(), len_bytes, access, flags)?;
            Ok(Self(std::slice::from_raw_parts_mut(start.cast(), len_bytes)))
        }
    }

    fn insert(&mut self, stretch: &Range<usize>) {
        let index = stretch.start / STRETCH_BYTES;
        self.0[index / 8] |= 1 << (index % 8);
    }

    fn contains(&self, stretch: &Range<usize>) -> bool {
        let index = stretch.start / STRETCH_BYTES;
        self.0[index / 8] & 1 << (index % 8) != 0
    }
}

/// An estimate.
fn overtaken_among(pagemap: &File, range: Range<usize>) -> io::Result<usize> {
    let (step, mut found) =
        (range.len().div_ceil(SAMPLES).next_multiple_of(STRETCH_BYTES).max(STRETCH_BYTES), 0);
    for page in range.step_by(step).skip(1) {
        found += usize::from(look_up(pagemap, &(page..page + PAGE_BYTES), &mut [0])?[0] & EXCLUSIVE != 0);
    }
    Ok(found * step / STRETCH_BYTES)
}

/// Replaces the clone's view of a stretch with a copy, which lets go of the original. False if there is no room.
fn make_own(stretch: &Range<usize>) -> io::Result<bool> {
    let (access, room_bytes) = (ProtFlags::READ | ProtFlags::WRITE, 2 * STRETCH_BYTES);
    // SAFETY: the room is fresh.
    unsafe {
        let Ok(room) = mmap_anonymous(std::ptr::null_mut(), room_bytes, access, MapFlags::PRIVATE) else {
            return Ok(false);
        };
        let copy = room.map_addr(|address| address.next_multiple_of(STRETCH_BYTES));
        let _ = madvise(copy, STRETCH_BYTES, Advice::LinuxHugepage);
        super::staging::replace(stretch.start, copy as usize)?;
        munmap(room, room_bytes).map(|()| true)
    }
}
