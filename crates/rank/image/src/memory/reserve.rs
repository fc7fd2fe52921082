//! Huge pages that are got ready before a cut, for the clone to [copy the program's memory into](super::staging).
//!
//! In a virtual machine, memory that the guest has never used, or has given back, is *cold*: the host has to supply it
//! at the first touch, which takes 10 µs for each small page. The kernel clears a huge page in one go, so a cold one takes
//! a core from a rank for 5 to 10 ms. After meeting one, we touch small pages instead, a few at a time, and free them
//! just before we ask for huge ones again. The kernel hands out first what was freed last.

use super::pagemap::{IN_MEMORY, STRETCH_BYTES, look_up};
use crate::kernel::{self, File, call};
use cutline_guest::background::processor_time;
use cutline_guest::private::Mapping;
use cutline_restorer::{HOME, PAGE_BYTES};
use libc::{MADV_DONTFORK, MADV_DONTNEED, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_POPULATE_WRITE};
use rustix::event::Timespec;
use rustix::io::{self, Errno};
use rustix::process::{Resource, getrlimit};
use std::ops::Range;
use std::time::{Duration, Instant};

/// Each copy is a mapping of its own, of which the kernel allows some 65,000.
pub(super) const STRETCHES_MAX: usize = 1 << 14;
/// Our mappings lie at such steps above the restorer's, where the kernel puts nothing. It would choose addresses that
/// the program has just given up, and may take back with `MAP_FIXED`. What it then kept there would be in no image.
const PLACE_BYTES: usize = 1 << 40;
const PLACES: usize = 4;
/// A huge page that is not cold takes a tenth of this.
const COLD_STRETCH: Duration = Duration::from_millis(2);
const TOUCH_BYTES: usize = 64 << 10;
const COLD_TOUCH: Duration = Duration::from_micros(80);
/// Freed pages wait in their core's list before they join up into huge ones, so freeing keeps this far ahead.
const LEAD_BYTES: usize = 128 << 20;
/// Warming has to get through all free memory that lies in small pieces first. With more of that, it would hold many times
/// the rank's own memory, and the cut back for minutes.
const ODD_BYTES_MAX: usize = 4 << 30;
/// A few cold pages lie about in the kernel's lists, even after warming.
const COLD_IN_A_ROW: u32 = 4;
/// Free memory that falls by less in such a time is not being touched by another rank.
const QUIET: (Duration, u64) = (Duration::from_millis(500), 4 << 20);

/// It is never needed for a right image, and is in none.
#[derive(Default)]
pub struct Reserve {
    pages: Option<Pages>,
    warming: Option<Warming>,
    cold_in_a_row: u32,
    /// Something else makes huge pages slow here.
    is_warming_useless: bool,
    is_too_late_to_warm: bool,
}

/// Fresh memory, which is filled from its start and emptied from its end.
struct Pages {
    _mapping: Mapping,
    filled: Range<usize>,
    end: usize,
}

struct Warming {
    pages: Pages,
    /// Pages that were warm already do not count. They are mostly the odd ones, of which no huge page can be made.
    cold_bytes: usize,
    phase: Phase,
}

enum Phase {
    Touching {
        since: Instant,
        cold_bytes_wanted: usize,
    },
    /// For the machine's other ranks to finish touching, or they would take what we free.
    Waiting {
        until: Instant,
        looked: Instant,
        free_bytes: u64,
    },
    Freeing {
        ahead_bytes: usize,
    },
}

impl Reserve {
    /// There is none where it would use up addresses or promises of memory that the program may need.
    pub(super) fn of(stretches: usize) -> Self {
        let is_limited = [Resource::As, Resource::Data].into_iter().any(|it| getrlimit(it).current.is_some())
            || kernel::read(c"/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode.starts_with(b"2"));
        let len_bytes = stretches.min(STRETCHES_MAX) * STRETCH_BYTES;
        let pages = if is_limited { None } else { Pages::new(len_bytes, &[MADV_HUGEPAGE]).ok() };
        Self { pages, ..Self::default() }
    }

    /// For tests, which must not depend on how long warming takes. It takes cold pages as they come.
    #[doc(hidden)]
    pub fn at_once(stretches: usize) -> Self {
        let mut reserve = Self::of(stretches);
        if let (Some(pages), Ok(pagemap)) = (&mut reserve.pages, kernel::open(c"/proc/thread-self/pagemap")) {
            while pages.add_huge_page(&pagemap).is_ok() {}
        }
        reserve
    }

    pub(crate) fn stretches(&self) -> Range<usize> {
        self.pages.as_ref().map_or(0..0, |pages| pages.filled.clone())
    }

    pub fn len_bytes(&self) -> usize {
        self.stretches().len()
    }

    /// Whether the next step is likely to be a long one.
    pub(super) fn is_cold(&self) -> bool {
        self.cold_in_a_row > 0
    }

    /// Then no small pages are left either, which a clone would miss.
    pub(super) fn is_complete(&self) -> bool {
        self.warming.is_none() && self.pages.as_ref().is_none_or(|pages| pages.missing_bytes() == 0)
    }

    /// Takes a small step.
    pub(super) fn grow(&mut self, pagemap: &File) {
        let Some(pages) = &mut self.pages else { return };
        let missing_bytes = pages.missing_bytes();
        if missing_bytes == 0 {
            self.cold_in_a_row = 0;
            self.warming.take_if(|it| !it.pages.free_stretch());
            return;
        }
        if self.warming.as_mut().is_some_and(Warming::step) {
            return;
        }
        match pages.add_huge_page(pagemap) {
            Ok(time) if time > COLD_STRETCH => self.handle_cold_page(missing_bytes),
            Ok(_) => self.cold_in_a_row = 0,
            Err(_) => self.stop_growing(),
        }
    }

    fn handle_cold_page(&mut self, missing_bytes: usize) {
        self.cold_in_a_row += 1;
        if self.warming.is_some() && (self.cold_in_a_row < COLD_IN_A_ROW || self.is_warming_useless) {
            return;
        }
        self.cold_in_a_row = 0;
        match &mut self.warming {
            Some(warming) if !warming.pages.filled.is_empty() => {
                warming.phase = Phase::Freeing { ahead_bytes: 0 }
            }
            _ if self.is_too_late_to_warm => self.stop_growing(),
            Some(warming) if warming.cold_bytes == 0 => self.is_warming_useless = true,
            warming => *warming = Warming::new(missing_bytes, odd_free_bytes()).ok(),
        }
    }

    /// It makes do with the memory that is warm by now.
    pub(super) fn stop_warming(&mut self) {
        self.is_too_late_to_warm = true;
        if let Some(warming) = self.warming.as_mut().filter(|it| !matches!(it.phase, Phase::Freeing { .. })) {
            warming.phase = Phase::Freeing { ahead_bytes: 0 };
        }
    }

    /// It makes do with the huge pages that it has.
    pub(super) fn stop_growing(&mut self) {
        self.pages.iter_mut().for_each(|pages| pages.end = pages.filled.end);
    }

    /// Frees the memory before it unmaps any. Unmapping waits for a program that is populating a mapping of its own,
    /// which may be just what needs the memory.
    pub(super) fn give_up(&mut self) {
        let all = self.pages.iter().chain(self.warming.iter().map(|it| &it.pages));
        all.for_each(|pages| _ = advise(&pages.filled, MADV_DONTNEED));
        *self = Self::default();
    }

    /// Frees a huge page, which the kernel will give to whoever next asks for one on this core.
    pub(super) fn spare_one(&mut self) {
        self.pages.iter_mut().for_each(|pages| _ = pages.free_stretch());
    }
}

impl Warming {
    fn new(missing_bytes: usize, odd_bytes: usize) -> io::Result<Self> {
        if odd_bytes > ODD_BYTES_MAX {
            return Err(Errno::NOMEM);
        }
        // Not all small pages will join up.
        let cold_bytes_wanted = missing_bytes + missing_bytes / 8 + LEAD_BYTES;
        let len_bytes = (cold_bytes_wanted + odd_bytes).next_multiple_of(STRETCH_BYTES);
        // Cloning so many small pages would be a pause in itself.
        let pages = Pages::new(len_bytes, &[MADV_NOHUGEPAGE, MADV_DONTFORK])?;
        Ok(Self { pages, cold_bytes: 0, phase: Phase::Touching { since: Instant::now(), cold_bytes_wanted } })
    }

    /// False if it is time to ask for a huge page instead.
    fn step(&mut self) -> bool {
        match &mut self.phase {
            Phase::Touching { since, cold_bytes_wanted } => match self.pages.touch(TOUCH_BYTES) {
                Ok(time) if self.cold_bytes < *cold_bytes_wanted => {
                    self.pages.filled.end += TOUCH_BYTES;
                    self.cold_bytes += if time > COLD_TOUCH { TOUCH_BYTES } else { 0 };
                }
                _ => {
                    let (looked, free_bytes) = (Instant::now(), free_bytes());
                    self.phase = Phase::Waiting { until: looked + since.elapsed(), looked, free_bytes };
                }
            },
            Phase::Waiting { looked, .. } if looked.elapsed() < QUIET.0 => {
                let _ = rustix::thread::nanosleep(&Timespec { tv_sec: 0, tv_nsec: 5_000_000 });
            }
            Phase::Waiting { until, looked, free_bytes: before } => {
                let fall_bytes = std::mem::replace(before, free_bytes()).saturating_sub(*before);
                *looked = Instant::now();
                if fall_bytes < QUIET.1 || looked > until {
                    self.phase = Phase::Freeing { ahead_bytes: 0 };
                }
            }
            Phase::Freeing { ahead_bytes } if *ahead_bytes < LEAD_BYTES && self.pages.free_stretch() => {
                *ahead_bytes += STRETCH_BYTES
            }
            Phase::Freeing { ahead_bytes } => {
                *ahead_bytes = ahead_bytes.saturating_sub(STRETCH_BYTES * 3 / 2);
                return false;
            }
        }
        true
    }
}

impl Pages {
    fn new(len_bytes: usize, advice: &[i32]) -> io::Result<Self> {
        let at = |place| Mapping::fresh(HOME.start + place * PLACE_BYTES, len_bytes + STRETCH_BYTES).ok();
        let mapping = (1..=PLACES).find_map(at).ok_or(Errno::NOMEM)?;
        let whole = mapping.as_ptr() as usize..mapping.as_ptr() as usize + mapping.len_bytes();
        advice.iter().try_for_each(|&advice| advise(&whole, advice))?;
        let start = whole.start.next_multiple_of(STRETCH_BYTES);
        Ok(Self { _mapping: mapping, filled: start..start, end: start + len_bytes })
    }

    fn missing_bytes(&self) -> usize {
        self.end - self.filled.end
    }

    /// The next so many bytes. Returns how long it took.
    fn touch(&self, len_bytes: usize) -> io::Result<Duration> {
        if self.missing_bytes() < len_bytes {
            return Err(Errno::NOSPC);
        }
        let began = processor_time();
        advise(&(self.filled.end..self.filled.end + len_bytes), MADV_POPULATE_WRITE)?;
        Ok(processor_time() - began)
    }

    /// One touch brings in the whole stretch only if the kernel has found a huge page for it.
    fn add_huge_page(&mut self, pagemap: &File) -> io::Result<Duration> {
        let (time, end) = (self.touch(PAGE_BYTES)?, self.filled.end + STRETCH_BYTES);
        if look_up(pagemap, &(end - PAGE_BYTES..end), &mut [0])?[0] & IN_MEMORY == 0 {
            return Err(Errno::NOMEM);
        }
        self.filled.end = end;
        Ok(time)
    }

    /// False if there is none.
    fn free_stretch(&mut self) -> bool {
        let last = self.filled.end.saturating_sub(STRETCH_BYTES).max(self.filled.start)..self.filled.end;
        self.filled.end = last.start;
        !last.is_empty() && advise(&last, MADV_DONTNEED).is_ok()
    }
}

fn advise(pages: &Range<usize>, advice: i32) -> io::Result<()> {
    // SAFETY: the pages are our own, and hold nothing.
    unsafe { call(libc::SYS_madvise, [pages.start, pages.len(), advice as usize]) }.map(drop)
}

/// The machine's free memory that lies in pieces too small for a huge page. Small pages come from there first.
fn odd_free_bytes() -> usize {
    let table = kernel::read(c"/proc/buddyinfo").unwrap_or_default();
    let of_zone = |line: &str| -> usize {
        let counts = line.split_ascii_whitespace().skip(4).map(|count| count.parse().unwrap_or(0));
        counts
            .zip(PAGE_BYTES.ilog2()..STRETCH_BYTES.ilog2())
            .map(|(count, shift): (usize, _)| count << shift)
            .sum()
    };
    String::from_utf8_lossy(&table).lines().map(of_zone).sum()
}

/// The machine's, less what lies in the cores' own lists.
fn free_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    machine.freeram * u64::from(machine.mem_unit)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

    /// B976.
    #[test]
    fn memory_is_not_warmed_on_a_machine_whose_free_memory_lies_in_small_pieces() {
        assert!(Warming::new(2 << 30, 30 << 30).is_err());
    }

    /// B720. There are three at once while one warming replaces another.
    #[test]
    fn addresses_that_the_program_has_given_up_are_left_to_it() {
        let len_bytes = 1 << 30;
        // SAFETY: the mapping is fresh, and nothing refers to it.
        let given_up = unsafe {
            let start =
                mmap_anonymous(std::ptr::null_mut(), len_bytes, ProtFlags::empty(), MapFlags::PRIVATE)
                    .unwrap();
            munmap(start, len_bytes).unwrap();
            start as usize..start as usize + len_bytes
        };
        let ours = [(); 3].map(|()| Pages::new(len_bytes / 4, &[]).unwrap());
        assert!(ours.iter().all(|pages| pages.end <= given_up.start || given_up.end <= pages.filled.start));
    }
}
