//! Puts the files back behind private mappings of data.
//!
//! An image holds only their bytes, and the restorer makes anonymous memory of them. That is not the same thing:
//! the pages that the program has not written to show what is written to the file, and those that it drops, or adds
//! with `mremap`, come from there.

use super::locked::Locked;
use super::maps::{self, Region};
use super::pagemap::{self, OF_A_FILE, TOUCHED};
use crate::kernel::{self, File, give_up};
use cutline_guest::{Origin, Shield};
use cutline_restorer::PAGE_BYTES;
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{FileType, MemfdFlags, OFlags, fstat, ftruncate, memfd_create};
use rustix::io::Result;
use rustix::mm::{MapFlags, MprotectFlags, MremapFlags, ProtFlags, mmap, mprotect, mremap_fixed, munmap};
use std::cell::Cell;
use std::ffi::{CStr, CString};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Stands in for a file that is gone, and holds what the program saw of it.
const COPY: &CStr = c"cutline-copy";
/// The same, where the program has written over what the file held.
const ALTERED_COPY: &CStr = c"cutline-altered-copy";
const LOOK_PAGES: usize = 4096;

static HAS_ALTERED_COPY: AtomicBool = AtomicBool::new(false);

/// The private mappings of a restored process, which still lack their files, and the locks that have to wait for those.
pub struct Backings(pub(super) Vec<Backing>, pub(super) Locked);

impl Backings {
    /// No thread of the program may run before this. A mapping without an origin keeps its bytes, come what may.
    pub fn put_back(self, origins: &[Origin]) -> io::Result<()> {
        crate::process::libraries::identify_anew()?;
        self.0.iter().try_for_each(|backing| {
            backing.put_back(origins.iter().find(|origin| origin.addresses.contains(&backing.range.start)))
        })?;
        self.1.put_back();
        Ok(())
    }
}

pub(super) struct Backing {
    range: Range<usize>,
    access: MprotectFlags,
    path: CString,
    offset: u64,
    /// How much of the range lay within the file at the cut. The rest has no pages.
    filled_bytes: usize,
    /// A bit for each page that the program has written to.
    own_pages: Vec<Cell<u64>>,
    knows_own_pages: Cell<bool>,
}

impl Backing {
    pub(super) fn note(region: &Region, range: Range<usize>, file_bytes: Option<u64>) -> Self {
        let offset = region.file_offset.unwrap_or(0) + (range.start - region.range.start) as u64;
        let filled_bytes = file_bytes.map_or(range.len(), |it| covered(it, offset, range.len()));
        let is_altered = is_altered_copy(region);
        let word = Cell::new(if is_altered { u64::MAX } else { 0 });
        Self {
            access: MprotectFlags::from_bits_retain(region.traits as u32),
            path: CString::new(region.name).unwrap_or_default(),
            own_pages: vec![word; (filled_bytes / PAGE_BYTES).div_ceil(64)],
            knows_own_pages: Cell::new(is_altered),
            offset,
            filled_bytes,
            range,
        }
    }

    /// For whoever reads the pages, which is mostly the clone: it allocates nothing.
    pub(super) fn note_own_pages(&self, pagemap: &File) -> Result<()> {
        if self.knows_own_pages.replace(true) {
            return Ok(());
        }
        let (mut room, end) = ([0; LOOK_PAGES], self.range.start + self.filled_bytes);
        let starts = (self.range.start..end).step_by(LOOK_PAGES * PAGE_BYTES);
        for (start, words) in starts.zip(self.own_pages.chunks(LOOK_PAGES / 64)) {
            let entries =
                pagemap::look_up(pagemap, &(start..end.min(start + LOOK_PAGES * PAGE_BYTES)), &mut room)?;
            for (word, entries) in words.iter().zip(entries.chunks(64)) {
                let is_own = |entry: &u64| entry & TOUCHED != 0 && entry & OF_A_FILE == 0;
                word.set(entries.iter().rev().fold(0, |bits, entry| bits << 1 | u64::from(is_own(entry))));
            }
        }
        Ok(())
    }

    fn is_own(&self, page: usize) -> bool {
        self.own_pages[page / 64].get() >> (page % 64) & 1 != 0
    }

    fn put_back(&self, origin: Option<&Origin>) -> io::Result<()> {
        let (start, length) = (self.range.start as _, self.range.len());
        // SAFETY: the range is restored, no thread of the program runs yet, and the replacement has its own pages.
        unsafe {
            mprotect(start, length, MprotectFlags::READ)?;
            let saved = std::slice::from_raw_parts(start as *const u8, self.filled_bytes);
            let replacement = match origin {
                // A copy would not show what the job goes on to write.
                Some(origin) => self.on_file(origin.file, origin.is_certain, saved)?.ok_or_else(|| {
                    let path = self.path.to_string_lossy();
                    io::Error::other(format!("{path} is another file here, with other contents"))
                })?,
                None => self.on_namesake(saved).map_or_else(|| self.on_copy(saved), Ok)?,
            };
            mremap_fixed(replacement as _, length, length, MremapFlags::MAYMOVE, start)?;
            Ok(mprotect(start, length, self.access)?)
        }
    }

    fn on_namesake(&self, saved: &[u8]) -> Option<*mut u8> {
        let file = kernel::open_as(&self.path, OFlags::RDONLY | OFlags::NONBLOCK).ok()?;
        self.on_file(file.as_fd(), false, saved).ok()?
    }

    /// `None` if it is not the file that was mapped, to judge by its contents.
    fn on_file(&self, file: BorrowedFd, is_certain: bool, saved: &[u8]) -> Result<Option<*mut u8>> {
        let status = fstat(file)?;
        if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
            return Ok(None);
        }
        let mapping = self.map(file, self.offset)?;
        let within_file = covered(status.st_size as u64, self.offset, saved.len());
        // SAFETY: the mapping is ours alone, and the file has these pages.
        let pages = unsafe { std::slice::from_raw_parts_mut(mapping, within_file) }.chunks_mut(PAGE_BYTES);
        let mut fits = is_certain || saved[within_file..].iter().all(|byte| *byte == 0);
        for (index, (page, saved)) in pages.zip(saved.chunks(PAGE_BYTES)).enumerate() {
            if self.is_own(index) {
                page.copy_from_slice(saved);
            } else {
                fits = fits && (is_certain || page == saved);
            }
        }
        if !fits {
            // SAFETY: nothing refers to the mapping.
            unsafe { munmap(mapping.cast(), self.range.len())? };
        }
        Ok(fits.then_some(mapping))
    }

    fn on_copy(&self, saved: &[u8]) -> Result<*mut u8> {
        let is_altered = self.own_pages.iter().any(|word| word.get() != 0);
        HAS_ALTERED_COPY.fetch_or(is_altered, SeqCst);
        let copy =
            kernel::own(memfd_create(if is_altered { ALTERED_COPY } else { COPY }, MemfdFlags::CLOEXEC)?);
        ftruncate(&copy, self.range.len() as u64)?;
        for (index, page) in saved.chunks(PAGE_BYTES).enumerate().filter(|(_, it)| *it != [0; PAGE_BYTES]) {
            rustix::io::pwrite(&copy, page, (index * PAGE_BYTES) as u64)?;
        }
        self.map(&copy, 0)
    }

    fn map(&self, file: impl AsFd, offset: u64) -> Result<*mut u8> {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel picks an unused address.
        Ok(unsafe { mmap(std::ptr::null_mut(), self.range.len(), access, flags, file, offset) }?.cast())
    }
}

/// Dropping a page brings back what its file holds. Where nobody knows that any more, the run must not go on.
pub(super) fn vet_dropping(range: Range<usize>) {
    if !HAS_ALTERED_COPY.load(SeqCst) {
        return;
    }
    let _shield = Shield::raise();
    let maps = kernel::read(c"/proc/thread-self/maps").unwrap_or_default();
    let overlaps = |region: &Region| region.range.start < range.end && range.start < region.range.end;
    if maps::regions(&maps).filter(overlaps).any(|region| is_altered_copy(&region)) {
        give_up(
            "drop pages of a private mapping",
            "its file was gone or different when the rank was restored",
        );
    }
}

fn is_altered_copy(region: &Region) -> bool {
    region.name.strip_prefix(b"/memfd:").is_some_and(|name| name.starts_with(ALTERED_COPY.to_bytes()))
}

/// How much of `length` bytes from `offset` lies in the pages of a file.
fn covered(file_bytes: u64, offset: u64, length: usize) -> usize {
    (file_bytes.saturating_sub(offset) as usize).next_multiple_of(PAGE_BYTES).min(length)
}
