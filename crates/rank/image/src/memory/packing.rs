//! Moves the program's memory to huge pages while it runs, and gets a [`Reserve`] of them ready for the clone.
//!
//! Cloning costs some 30 ms for each GB of small pages, and next to nothing for huge ones. And a page that the
//! clone has released still costs a fault when it is next written, which for small pages adds up to a copy of
//! them. A write that comes before the release splits a huge page, so this is done again after each snapshot.

use super::headroom::{Headroom, Pressure};
use super::maps;
use super::pagemap::{EXCLUSIVE, IN_MEMORY, STRETCH_BYTES, STRETCH_PAGES, look_up};
use super::reserve::Reserve;
use crate::kernel::{self, File, call};
use cutline_guest::background::{Turns, processor_time};
use rustix::event::Timespec;
use rustix::io::{self, Errno};
use std::ops::Range;
use std::time::{Duration, Instant};

const MADV_COLLAPSE: usize = 25;
/// A rank with less than this is cloned and copied quickly enough as it is, and need not keep a cut waiting.
const LARGE_BYTES: usize = 128 << 20;
const TURN: Duration = Duration::from_millis(20);
/// A machine that cannot find huge pages gets a longer pause, not a snapshot that never comes. The coordinator
/// waits for two minutes, and for one if the job is to stop. Cold memory takes most of this time.
const PATIENCE_MAX: Duration = Duration::from_secs(95);
const PATIENCE_MIN: Duration = Duration::from_secs(12);
const PATIENCE_PER_STRETCH: Duration = Duration::from_millis(80);
const HURRIED_PATIENCE: Duration = Duration::from_secs(30);
const PERIOD: Duration = Duration::from_millis(4);
const WINDOW_NS: i64 = 1_000_000;
/// Less than this, and the stretch was a huge page already.
const COLLAPSE_MIN: Duration = Duration::from_micros(200);
/// A stretch takes a millisecond, for which the program may have to wait. This much work, and it might notice.
const STALL: Duration = Duration::from_millis(10);
/// Packing that the pause does not need is left for another time after so many of those.
const STALLS_MAX: u32 = 4;

/// It is never needed for a right image.
pub struct Packing {
    /// The starts of the stretches of writable memory that are still to be looked at.
    stretches: Box<dyn Iterator<Item = usize>>,
    stage: Stage,
    pub reserve: Reserve,
    /// The last stretch took a huge page, so the next one probably will.
    needs_page: bool,
    stalls_left: u32,
    started: Instant,
    patience: Duration,
    is_hurried: bool,
    turns: Turns,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The reserve comes first, so that packing need not take cold pages either.
    Reserving,
    Packing,
    Replenishing,
    Done,
}

impl Packing {
    /// Everything, if the rank is large. It also gets a reserve as large as itself.
    pub fn before_cut() -> Self {
        match super::Sizes::now().map_or(0, |sizes| sizes.own_bytes) {
            ..LARGE_BYTES => Self { stage: Stage::Done, ..Self::of(Vec::new(), 0) },
            own_bytes => {
                let (packing, stretches) = (Self::of(writable_ranges(), u32::MAX), own_bytes / STRETCH_BYTES);
                let patience = (PATIENCE_MIN + PATIENCE_PER_STRETCH * stretches as u32).min(PATIENCE_MAX);
                Self { reserve: Reserve::of(stretches), patience, ..packing }
            }
        }
    }

    /// Most programs run faster for it until the next cut.
    pub fn after_snapshot() -> Self {
        Self::of(writable_ranges(), STALLS_MAX)
    }

    fn of(ranges: Vec<Range<usize>>, stalls_left: u32) -> Self {
        let stretches = ranges.into_iter().flat_map(|range| {
            (range.start.div_ceil(STRETCH_BYTES)..range.end / STRETCH_BYTES)
                .map(|index| index * STRETCH_BYTES)
        });
        Self {
            stretches: Box::new(stretches),
            stage: if huge_pages_disabled() == 0 { Stage::Reserving } else { Stage::Done },
            reserve: Reserve::default(),
            needs_page: true,
            stalls_left,
            started: Instant::now(),
            patience: PATIENCE_MAX,
            is_hurried: false,
            turns: Turns::default(),
        }
    }

    /// Works for a moment. Returns true once there is nothing more to do.
    pub fn advance(&mut self) -> bool {
        if self.stage != Stage::Done && self.take_turn().is_err() {
            self.stage = Stage::Done;
            self.reserve.give_up();
        }
        self.stage == Stage::Done
    }

    /// From now on it works without rests, and only for the pause of the cut itself.
    pub fn hurry(&mut self) {
        self.patience = self.patience.min(self.started.elapsed() + HURRIED_PATIENCE);
        (self.reserve, self.is_hurried) = (Reserve::default(), true);
    }

    /// Call it often, until the cut: the reserve is given up as soon as the program seems to need the memory.
    pub fn mind_memory(&mut self) {
        if self.reserve.len_bytes() > 0 && Headroom::survey().pressure() > Pressure::None {
            self.reserve.give_up();
        }
    }

    fn take_turn(&mut self) -> io::Result<()> {
        let (headroom, elapsed) = (Headroom::survey(), self.started.elapsed());
        match headroom.pressure() {
            Pressure::None if !headroom.is_ample() || elapsed > self.patience => self.reserve.stop_growing(),
            Pressure::None if elapsed > self.patience * 3 / 5 => self.reserve.stop_warming(),
            Pressure::None => {}
            Pressure::Rising => self.reserve.give_up(),
            // Filling the holes of a stretch takes a little memory.
            Pressure::High | Pressure::Critical => return Err(Errno::NOMEM),
        }
        if elapsed > self.patience {
            self.stretches = Box::new(std::iter::empty());
        }
        let (pagemap, turn) = (kernel::open(c"/proc/thread-self/pagemap")?, Instant::now());
        while self.stage != Stage::Done && turn.elapsed() < TURN {
            let is_over = match self.stage {
                Stage::Packing => !self.pack_next(&pagemap)?,
                _ if self.reserve.is_complete() => true,
                _ => {
                    // A cold page outlasts the window by five milliseconds.
                    self.rest(if self.reserve.is_cold() { PERIOD * 5 } else { PERIOD });
                    self.reserve.grow(&pagemap);
                    false
                }
            };
            self.stage = match self.stage {
                stage if !is_over => stage,
                Stage::Reserving => Stage::Packing,
                Stage::Packing => Stage::Replenishing,
                Stage::Replenishing | Stage::Done => Stage::Done,
            };
        }
        Ok(())
    }

    fn rest(&mut self, period: Duration) {
        // Small pages that are left at the cut would be worse than a slow pace now.
        if self.is_hurried || self.started.elapsed() > self.patience * 4 / 5 {
            self.turns.give_way();
        } else {
            await_window(period);
        }
    }

    /// False if there is none.
    fn pack_next(&mut self, pagemap: &File) -> io::Result<bool> {
        let Some(start) = self.stretches.next() else { return Ok(false) };
        if is_full(pagemap, start)? {
            // Packing outlasts the window by a millisecond.
            self.rest(if self.needs_page { PERIOD * 2 } else { PERIOD });
            if self.needs_page {
                self.reserve.spare_one();
            }
            let began = processor_time();
            let _ = collapse(start);
            let time = processor_time() - began;
            self.needs_page = time >= COLLAPSE_MIN;
            self.stalls_left =
                self.stalls_left.checked_sub(u32::from(time >= STALL)).ok_or(Errno::TIMEDOUT)?;
        } else {
            self.turns.give_way();
        }
        Ok(true)
    }
}

/// Ranks wait for each other, so work that takes one's core stops them all. If every checkpointer works in the same part
/// of each `period`, by the time of day, the program has the rest however many ranks there are.
fn await_window(period: Duration) {
    let period_ns = period.as_nanos() as i64;
    let mut time = Timespec::default();
    // SAFETY: the kernel fills in a `timespec`.
    let _ = unsafe { call(libc::SYS_clock_gettime, [libc::CLOCK_REALTIME as usize, &raw mut time as usize]) };
    if time.tv_nsec % period_ns >= WINDOW_NS {
        let _ =
            rustix::thread::nanosleep(&Timespec { tv_sec: 0, tv_nsec: period_ns - time.tv_nsec % period_ns });
    }
}

fn writable_ranges() -> Vec<Range<usize>> {
    let maps = kernel::read(c"/proc/thread-self/maps").unwrap_or_default();
    let regions = maps::regions(&maps).filter(|region| region.is_writable() && region.file_offset.is_none());
    regions.map(|region| region.range).collect()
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
