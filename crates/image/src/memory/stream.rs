//! What the clone does: walks its memory and writes it out as chunks.
//!
//! Each chunk of pages covers one *window*, an aligned 256 KiB of addresses, and depends on nothing outside
//! it. So a window that has not changed gives the same chunk as last time, whatever happened around it.

use super::maps::{self, Region};
use super::outlet::Outlet;
use crate::kernel::{self, File};
use cutline_restorer::{Header, PAGE_BYTES, Plain, Record, runs, traits};
use rustix::io::{self, Errno, IoSlice};
use rustix::mm::{Advice, madvise};
use std::ops::Range;
use zerocopy::IntoBytes;

const WINDOW_PAGES: usize = 64;
const WINDOW_BYTES: usize = WINDOW_PAGES * PAGE_BYTES;
/// The pages asked about at once, so that a huge empty reservation takes few calls.
const SURVEY_PAGES: usize = 256 * WINDOW_PAGES;
/// The bits of a `pagemap` entry for a page that is in memory or in swap.
const TOUCHED: u64 = 0b11 << 62;

pub(super) struct Job<'a> {
    pub(super) header: Header,
    pub(super) outlet: Outlet<'a>,
    pub(super) smaps: &'a [u8],
    pub(super) left_out: &'a [Range<usize>],
    pub(super) own_code: [Range<usize>; 2],
}

pub(super) fn write(mut job: Job) -> io::Result<()> {
    let (pagemap, memory) = (kernel::open(c"/proc/self/pagemap")?, kernel::open(c"/proc/self/mem")?);
    job.chunk({ job.header }.bytes(), &[], 0)?;
    for region in maps::regions(job.smaps) {
        for part in maps::outside(region.range.clone(), job.left_out) {
            let mut record =
                Record { kind: Record::REGION, start: part.start, end: part.end, detail: region.traits };
            job.chunk(record.bytes(), &[], 0)?;
            if region.file_offset.is_some() || region.name == b"[vdso]" {
                job.file_pages(&region, part, &memory)?;
            } else if region.may_have_pages {
                job.anonymous_pages(&region, part, &pagemap)?;
            }
        }
    }
    job.chunk(Record { kind: Record::END, start: 0, end: 0, detail: 0 }.bytes(), &[], 0)?;
    job.chunk(&[], &[], 0)
}

impl Job<'_> {
    /// A page that was never touched is all zeros, and is not even looked at.
    fn anonymous_pages(&mut self, region: &Region, part: Range<usize>, pagemap: &File) -> io::Result<()> {
        if region.traits & traits::READ == 0 {
            // SAFETY: only the clone's view changes, and its traits have been noted.
            unsafe { rustix::mm::mprotect(part.start as _, part.len(), rustix::mm::MprotectFlags::READ)? };
        }
        let mut entries = [0_u64; SURVEY_PAGES];
        for stretch in aligned_pieces(part, SURVEY_PAGES * PAGE_BYTES) {
            let entries = &mut entries[..stretch.len() / PAGE_BYTES];
            if io::pread(pagemap, entries.as_mut_bytes(), (stretch.start / PAGE_BYTES * 8) as u64)?
                < size_of_val(entries)
            {
                return Err(Errno::IO);
            }
            for window in aligned_pieces(stretch.clone(), WINDOW_BYTES) {
                let entries = &entries[(window.start - stretch.start) / PAGE_BYTES..];
                // SAFETY: the window is mapped and readable, and nobody else runs in the clone.
                let bytes = unsafe { std::slice::from_raw_parts(window.start as _, window.len()) };
                if self.window(window.start, bytes, |page| entries[page] & TOUCHED != 0)? {
                    self.release(region, window);
                }
            }
        }
        Ok(())
    }

    /// Read through the kernel, because touching a page beyond the end of its file would kill the clone.
    fn file_pages(&mut self, region: &Region, part: Range<usize>, memory: &File) -> io::Result<()> {
        let mut buffer = [0; WINDOW_BYTES];
        for window in aligned_pieces(part, WINDOW_BYTES) {
            let count = io::pread(memory, &mut buffer[..window.len()], window.start as u64).unwrap_or(0);
            self.window(window.start, &buffer[..count], |_| true)?;
            if count < window.len() {
                return if region.is_beyond_its_file(window.start + count) { Ok(()) } else { Err(Errno::IO) };
            }
            self.release(region, window);
        }
        Ok(())
    }

    /// Returns true if there was anything to write.
    fn window(&mut self, start: usize, bytes: &[u8], touched: impl Fn(usize) -> bool) -> io::Result<bool> {
        let pages = bytes.chunks(PAGE_BYTES).enumerate();
        let present = pages.filter(|&(index, page)| touched(index) && page != [0; PAGE_BYTES]);
        let detail = present.map(|(index, _)| 1 << index).sum();
        if detail != 0 {
            let mut record = Record { kind: Record::PAGES, start, end: start + bytes.len(), detail };
            self.chunk(record.bytes(), bytes, detail)?;
        }
        Ok(detail != 0)
    }

    /// Once the clone lets go of a page, the program can write to it without making a copy.
    fn release(&self, region: &Region, window: Range<usize>) {
        for part in maps::outside(window, &self.own_code).filter(|_| region.is_writable()) {
            // SAFETY: the clone has no more use for these pages.
            let _ = unsafe { madvise(part.start as _, part.len(), Advice::LinuxDontNeed) };
        }
    }

    /// Writes `head` and the `present` ones of `pages` as one chunk.
    fn chunk(&mut self, head: &[u8], pages: &[u8], present: u64) -> io::Result<()> {
        let length = (head.len() as u32 + present.count_ones() * PAGE_BYTES as u32).to_le_bytes();
        let stretches = runs(present).map(|run| &pages[run.start * PAGE_BYTES..run.end * PAGE_BYTES]);
        let mut slices = [IoSlice::new(&[]); 2 + WINDOW_PAGES / 2];
        for (slice, bytes) in slices.iter_mut().zip([&length, head].into_iter().chain(stretches)) {
            *slice = IoSlice::new(bytes);
        }
        self.outlet.write(&mut slices)
    }
}

/// Cuts `range` at every multiple of `step`.
fn aligned_pieces(range: Range<usize>, step: usize) -> impl Iterator<Item = Range<usize>> {
    let starts = (range.start - range.start % step..range.end).step_by(step);
    starts.map(move |start| start.max(range.start)..(start + step).min(range.end))
}
