//! Moves the program's memory to huge pages, while it runs.
//!
//! Cloning costs some 30 ms for each GB of small pages, and next to nothing for huge ones. And a page that the
//! clone has released still costs a fault when it is next written, which for small pages adds up to a copy of
//! them. A write that comes before the release splits a huge page, so this is done again after each snapshot.

use super::headroom::{Headroom, Pressure};
use super::maps;
use super::pagemap::{EXCLUSIVE, IN_MEMORY, STRETCH_BYTES, STRETCH_PAGES, look_up};
use crate::kernel::{self, File, call};
use cutline_guest::background::{Turns, processor_time};
use rustix::io::{self, Errno};
use std::time::{Duration, Instant};

const MADV_COLLAPSE: usize = 25;
/// This much is cloned quickly enough as it is, and need not keep a cut waiting.
const UNPACKED_BYTES_MAX: usize = 256 << 20;
const TURN: Duration = Duration::from_millis(20);
/// A machine that cannot find huge pages gets a longer pause, not a snapshot that never comes.
const PATIENCE: Duration = Duration::from_secs(30);
/// A stretch takes a millisecond, for which the program may have to wait. This much work, and it might notice.
const STALL: Duration = Duration::from_millis(10);
/// Packing that the pause does not need is left for another time after so many of those.
const STALLS_MAX: u32 = 4;

/// It is never needed for a right image.
pub struct Packing {
    /// The starts of the stretches of writable memory that are still to be looked at.
    stretches: Box<dyn Iterator<Item = usize>>,
    wanted_bytes: usize,
    stalls_left: u32,
    started: Instant,
    turns: Turns,
}

impl Packing {
    /// As much as keeps the pause short.
    pub fn before_cut() -> Self {
        let own_bytes = super::Sizes::now().map_or(0, |sizes| sizes.own_bytes);
        Self::of(own_bytes.saturating_sub(UNPACKED_BYTES_MAX), u32::MAX)
    }

    /// Everything. Most programs also run faster for it until the next cut.
    pub fn after_snapshot() -> Self {
        Self::of(usize::MAX, STALLS_MAX)
    }

    fn of(wanted_bytes: usize, stalls_left: u32) -> Self {
        let wanted_bytes = if huge_pages_disabled() == 0 { wanted_bytes } else { 0 };
        let maps = if wanted_bytes > 0 {
            kernel::read(c"/proc/thread-self/maps").unwrap_or_default()
        } else {
            vec![]
        };
        let regions =
            maps::regions(&maps).filter(|region| region.is_writable() && region.file_offset.is_none());
        let ranges: Vec<_> = regions.map(|region| region.range).collect();
        let stretches = ranges.into_iter().flat_map(|range| {
            (range.start.div_ceil(STRETCH_BYTES)..range.end / STRETCH_BYTES)
                .map(|index| index * STRETCH_BYTES)
        });
        Self {
            stretches: Box::new(stretches),
            wanted_bytes,
            stalls_left,
            started: Instant::now(),
            turns: Turns::default(),
        }
    }

    /// Works for a moment. Returns true once there is nothing more to do.
    pub fn advance(&mut self) -> bool {
        if self.wanted_bytes > 0 && (self.started.elapsed() > PATIENCE || self.take_turn().is_err()) {
            self.wanted_bytes = 0;
        }
        self.wanted_bytes == 0
    }

    fn take_turn(&mut self) -> io::Result<()> {
        // Filling the holes of a stretch takes a little memory.
        if Headroom::survey().pressure() > Pressure::Rising {
            return Err(Errno::NOMEM);
        }
        let (pagemap, turn) = (kernel::open(c"/proc/thread-self/pagemap")?, Instant::now());
        while self.wanted_bytes > 0 && turn.elapsed() < TURN {
            let (start, began) = (self.stretches.next().ok_or(Errno::NOENT)?, processor_time());
            if is_full(&pagemap, start)? && collapse(start).is_ok() {
                self.wanted_bytes = self.wanted_bytes.saturating_sub(STRETCH_BYTES);
            }
            let stalls = u32::from(processor_time() - began >= STALL);
            self.stalls_left = self.stalls_left.checked_sub(stalls).ok_or(Errno::TIMEDOUT)?;
            self.turns.give_way();
        }
        Ok(())
    }
}

/// Packing a stretch with many holes would take memory that the program never asked for.
fn is_full(pagemap: &File, start: usize) -> io::Result<bool> {
    const OWNED: u64 = IN_MEMORY | EXCLUSIVE;
    let mut entries = [0; STRETCH_PAGES];
    let entries = look_up(pagemap, &(start..start + STRETCH_BYTES), &mut entries)?;
    Ok(entries.iter().filter(|&entry| entry & OWNED != OWNED).count() < STRETCH_PAGES / 16)
}

/// What the process has set with `PR_SET_THP_DISABLE`, or zero.
pub(crate) fn huge_pages_disabled() -> usize {
    // SAFETY: asking changes nothing.
    unsafe { call(libc::SYS_prctl, [libc::PR_GET_THP_DISABLE as usize]) }.unwrap_or(0)
}

/// Needs Linux 6.1, but not that huge pages be switched on. The kernel refuses under `MADV_NOHUGEPAGE`.
fn collapse(start: usize) -> io::Result<usize> {
    // SAFETY: the advice changes no byte, whatever the program has since done with the addresses.
    unsafe { call(libc::SYS_madvise, [start, STRETCH_BYTES, MADV_COLLAPSE]) }
}
