//! Shortens the pause of a large process, by moving its memory to huge pages beforehand.
//!
//! Cloning costs some 30 ms for each GB of small pages, and next to nothing for huge ones. The first write
//! after a snapshot splits a huge page again, so this is done before every cut, while the program runs on.

use super::headroom::{Headroom, Pressure};
use super::maps;
use crate::kernel::{self, File, call};
use cutline_restorer::PAGE_BYTES;
use rustix::io::{self, Errno};
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const MADV_COLLAPSE: usize = 25;
/// This much is cloned quickly enough as it is, and packing is a copy that the program partly waits for.
const UNPACKED_BYTES_MAX: usize = 768 << 20;
/// The bits of a `pagemap` entry for a page that is in memory and belongs to this process alone.
const OWNED: u64 = 1 << 63 | 1 << 56;
const TURN: Duration = Duration::from_millis(50);
/// A machine that cannot find huge pages gets a longer pause, not a snapshot that never comes.
const PATIENCE: Duration = Duration::from_secs(30);

/// Work to be done before a cut. It is never needed for a right image.
pub struct Packing {
    /// The aligned stretches of writable memory that are still to be looked at.
    stretches: Box<dyn Iterator<Item = usize>>,
    excess_bytes: usize,
    started: Instant,
}

impl Packing {
    pub fn begin() -> Self {
        let excess_bytes =
            super::Sizes::now().map_or(0, |sizes| sizes.own_bytes.saturating_sub(UNPACKED_BYTES_MAX));
        let maps = if excess_bytes > 0 {
            kernel::read(c"/proc/thread-self/maps").unwrap_or_default()
        } else {
            vec![]
        };
        let regions =
            maps::regions(&maps).filter(|region| region.is_writable() && region.file_offset.is_none());
        let ranges: Vec<_> = regions.map(|region| region.range).collect();
        let stretches = ranges.into_iter().flat_map(|range| {
            (range.start.div_ceil(HUGE_PAGE_BYTES)..range.end / HUGE_PAGE_BYTES)
                .map(|index| index * HUGE_PAGE_BYTES)
        });
        Self { stretches: Box::new(stretches), excess_bytes, started: Instant::now() }
    }

    /// Works for a moment. Returns true once there is nothing more to do.
    pub fn advance(&mut self) -> bool {
        if self.excess_bytes > 0 && (self.started.elapsed() > PATIENCE || self.take_turn().is_err()) {
            self.excess_bytes = 0;
        }
        self.excess_bytes == 0
    }

    fn take_turn(&mut self) -> io::Result<()> {
        // Filling the holes of a stretch takes a little memory.
        if Headroom::survey().pressure() > Pressure::Rising {
            return Err(Errno::NOMEM);
        }
        let (pagemap, turn) = (kernel::open(c"/proc/thread-self/pagemap")?, Instant::now());
        while self.excess_bytes > 0 && turn.elapsed() < TURN {
            let start = self.stretches.next().ok_or(Errno::NOENT)?;
            if is_full(&pagemap, start)? && collapse(start).is_ok() {
                self.excess_bytes = self.excess_bytes.saturating_sub(HUGE_PAGE_BYTES);
            }
        }
        Ok(())
    }
}

/// Packing a stretch with many holes would take memory that the program never asked for.
fn is_full(pagemap: &File, start: usize) -> io::Result<bool> {
    let mut entries = [0_u64; HUGE_PAGE_BYTES / PAGE_BYTES];
    io::pread(pagemap, entries.as_mut_bytes(), (start / PAGE_BYTES * 8) as u64)?;
    Ok(entries.iter().filter(|&entry| entry & OWNED != OWNED).count() < entries.len() / 16)
}

/// Needs Linux 6.1, but not that huge pages be switched on.
fn collapse(start: usize) -> io::Result<usize> {
    // SAFETY: the advice changes no byte, whatever the program has since done with the addresses.
    unsafe { call(libc::SYS_madvise, [start, HUGE_PAGE_BYTES, MADV_COLLAPSE]) }
}
