//! Gives a large allocation huge pages from the start, once the program is seen to fill it without holes.
//!
//! Where the kernel gives them only on request, the first snapshot would otherwise have to [pack](super::packing) all memory,
//! which costs several times as much as saving it. A huge page in sparse memory is waste, so there is no such advice unless all
//! that the program has allocated fits into its share of the machine.

use super::packing::huge_pages_disabled;
use super::pagemap::{STRETCH_BYTES, STRETCH_PAGES, TOUCHED, look_up};
use super::{Sizes, maps};
use crate::kernel::{self, File, call};
use cutline_guest::CriticalSection;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

const LARGE_BYTES: usize = 32 << 20;
/// So many full stretches show that a region is dense, and with fewer empty ones it has nothing to gain.
const STRETCHES_MIN: usize = 4;
/// A program fills a few stretches in this time.
const LOOK_EVERY: Duration = Duration::from_millis(8);
/// For how long growth is expected after a large allocation, or after the last growth.
const WATCH: Duration = Duration::from_millis(500);
/// A program that allocates and frees in each step is not watched more often.
const FRUITLESS_WATCHES_MAX: u32 = 4;
const FREEZE_PATIENCE: Duration = Duration::from_millis(20);
/// So often it tries again, if a thread would not stop.
const RETRIES: u32 = 8;

/// Since the checkpointer last looked.
static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
static IS_LISTENING: AtomicBool = AtomicBool::new(false);
static WAKE: OnceLock<fn()> = OnceLock::new();
/// The program has advised against huge pages somewhere, which the list of regions does not show.
pub(super) static IS_UNWANTED: AtomicBool = AtomicBool::new(false);

/// For each new mapping of private anonymous memory.
pub(super) fn note_allocation(bytes: usize) {
    if IS_LISTENING.load(SeqCst)
        && ALLOCATED_BYTES.fetch_add(bytes, SeqCst).saturating_add(bytes) >= LARGE_BYTES
        && IS_LISTENING.swap(false, SeqCst)
    {
        let _shield = CriticalSection::raise();
        WAKE.get().inspect(|wake| wake());
    }
}

pub struct DenseWatch {
    /// Zero if there is nothing to do on this machine.
    share_bytes: usize,
    /// The regions are looked at when the program has so much memory.
    due_bytes: usize,
    advised: Vec<Range<usize>>,
    faults: u64,
    looked_at: Instant,
    until: Instant,
    fruitless_watches: u32,
    retries_left: u32,
}

impl DenseWatch {
    /// The machine has so many `ranks`. `wake` has [`Self::look`] called.
    pub fn new(ranks: u32, wake: fn()) -> Self {
        WAKE.get_or_init(|| wake);
        let mode = kernel::read(c"/sys/kernel/mm/transparent_hugepage/enabled").unwrap_or_default();
        let is_on_request = String::from_utf8_lossy(&mode).contains("[madvise]");
        let share_bytes =
            if is_on_request { super::memory_limit_bytes() / u64::from(ranks.max(1)) } else { 0 };
        let now = Instant::now();
        Self {
            share_bytes: share_bytes as usize / 8 * 7,
            due_bytes: STRETCHES_MIN * STRETCH_BYTES,
            advised: Vec::new(),
            faults: 0,
            looked_at: now,
            until: now,
            fruitless_watches: 0,
            retries_left: RETRIES,
        }
    }

    /// When to look again, if that cannot wait for the next round.
    pub fn rest(&self) -> Option<Duration> {
        (self.looked_at < self.until).then_some(LOOK_EVERY)
    }

    /// For the checkpointer, in each round between snapshots. It must not hold a `Frozen`.
    pub fn look(&mut self) {
        let now = Instant::now();
        if self.share_bytes == 0 {
            return;
        }
        if ALLOCATED_BYTES.load(SeqCst) >= LARGE_BYTES {
            ALLOCATED_BYTES.store(0, SeqCst);
            (self.until, self.fruitless_watches) = (now + WATCH, self.fruitless_watches + 1);
        }
        if now - self.looked_at < LOOK_EVERY / 2 {
            return;
        }
        self.looked_at = now;
        // This takes no descriptor from the program, and mostly shows that nothing has happened.
        let faults = count_faults();
        if faults.abs_diff(self.faults) >= STRETCH_PAGES as u64
            && let own_bytes =
                Sizes::now().inspect(|_| self.faults = faults).map_or(0, |sizes| sizes.own_bytes)
            && own_bytes >= self.due_bytes
        {
            self.due_bytes = own_bytes + (own_bytes / 16).max(STRETCHES_MIN * STRETCH_BYTES);
            self.fruitless_watches = 0;
            if self.survey() {
                self.until = now + WATCH;
            }
        }
        IS_LISTENING.store(now >= self.until && self.fruitless_watches < FRUITLESS_WATCHES_MAX, SeqCst);
    }

    /// Returns whether a region is left that may yet prove dense.
    fn survey(&mut self) -> bool {
        let (mut regions, Ok(pagemap)) = (allocated(), kernel::open(c"/proc/thread-self/pagemap")) else {
            return false;
        };
        let fits = regions.iter().map(Range::len).sum::<usize>() <= self.share_bytes;
        if !fits || IS_UNWANTED.load(SeqCst) || huge_pages_disabled() != 0 {
            return false;
        }
        self.advised.retain(|it| regions.contains(it));
        regions.retain(|it| it.len() >= LARGE_BYTES && !self.advised.contains(it));
        let (mut dense, mut is_any_left) = (Vec::new(), false);
        for region in regions {
            match count_stretches(&pagemap, &region) {
                [empty, ..] if empty < STRETCHES_MIN => {}
                [_, partial, full] if full >= STRETCHES_MIN.max(2 * partial) => dense.push(region),
                _ => is_any_left = true,
            }
        }
        if dense.is_empty() {
            return is_any_left;
        }
        // Advice for a part of a region would split it, and the program's `mremap` would then fail. So none may change now.
        let Ok(_frozen) = crate::freeze(FREEZE_PATIENCE) else {
            if let Some(left) = self.retries_left.checked_sub(1) {
                (self.retries_left, self.due_bytes, self.faults) = (left, 0, 0);
            }
            return true;
        };
        for region in allocated().into_iter().filter(|it| dense.contains(it) && !IS_UNWANTED.load(SeqCst)) {
            cutline_guest::HAS_ADVISED_REGIONS.store(true, SeqCst);
            // SAFETY: the advice changes no byte.
            let _ = unsafe {
                call(libc::SYS_madvise, [region.start, region.len(), libc::MADV_HUGEPAGE as usize])
            };
            self.advised.push(region);
        }
        is_any_left
    }
}

fn count_faults() -> u64 {
    // SAFETY: zeros are a valid `rusage`, and the kernel fills in one.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        let _ = call(libc::SYS_getrusage, [libc::RUSAGE_SELF as usize, &raw mut usage as usize]);
        usage.ru_minflt as u64
    }
}

fn allocated() -> Vec<Range<usize>> {
    let maps = kernel::read(c"/proc/thread-self/maps").unwrap_or_default();
    let is_plain = |it: &maps::Region| it.is_writable() && it.file_offset.is_none() && it.name != b"[stack]";
    maps::regions(&maps).filter(is_plain).map(|region| region.range).collect()
}

/// The empty ones, those that are partly in use, and the full ones. An allocator's note alone leaves a stretch empty.
fn count_stretches(pagemap: &File, region: &Range<usize>) -> [usize; 3] {
    let (mut counts, mut entries) = ([0; 3], [0; STRETCH_PAGES]);
    for index in region.start.div_ceil(STRETCH_BYTES)..region.end / STRETCH_BYTES {
        let stretch = index * STRETCH_BYTES..(index + 1) * STRETCH_BYTES;
        let entries = look_up(pagemap, &stretch, &mut entries).unwrap_or_default();
        let touched = entries.iter().filter(|&entry| entry & TOUCHED != 0).count();
        counts[usize::from(touched > 1) + usize::from(touched > STRETCH_PAGES * 15 / 16)] += 1;
    }
    counts
}
