//! Puts the files back behind private mappings of data.
//!
//! An image holds only their bytes, and the restorer only borrows what it finds under their names. That is not enough:
//! the pages that the program has not written to show what is written to the file, and those that it drops, or adds
//! with `mremap`, come from there.

use super::locked::Locked;
use super::maps::{self, Region};
use super::pagemap::{self, OF_A_FILE, TOUCHED};
use crate::kernel::{self, File, give_up};
use cutline_guest::{CriticalSection, Origin};
use cutline_restorer::{PAGE_BYTES, UNREADABLE_NAME};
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
        let maps = kernel::read(c"/proc/thread-self/maps")?;
        let unreadable = maps::regions(&maps).filter(|region| region.is_memfd(UNREADABLE_NAME));
        let unreadable = Vec::from_iter(unreadable.map(|region| region.range));
        self.0.iter().try_for_each(|backing| {
            let origin = origins.iter().find(|origin| origin.addresses.contains(&backing.range.start));
            backing.put_back(origin, &unreadable)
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
        let offset = region.offset_of(range.start);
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

    pub(super) fn range(&self) -> Range<usize> {
        self.range.clone()
    }

    /// The part that lay beyond the end of the file at the cut.
    pub(super) fn unfilled(&self) -> Range<usize> {
        self.range.start + self.filled_bytes..self.range.end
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

    /// The pages that the image holds, each with its number.
    ///
    /// # Safety
    /// The range is restored and readable, and stays as it is while the pages are in use.
    unsafe fn saved(&self, unreadable: &[Range<usize>]) -> impl Iterator<Item = (usize, &[u8])> {
        let parts = maps::outside(self.range.start..self.range.start + self.filled_bytes, unreadable);
        parts.flat_map(|part| part.step_by(PAGE_BYTES)).map(|page| {
            // SAFETY: the caller's promise.
            ((page - self.range.start) / PAGE_BYTES, unsafe {
                std::slice::from_raw_parts(page as _, PAGE_BYTES)
            })
        })
    }

    fn put_back(&self, origin: Option<&Origin>, unreadable: &[Range<usize>]) -> io::Result<()> {
        let (start, length) = (self.range.start as _, self.range.len());
        // SAFETY: the range is restored, no thread of the program runs yet, and the replacement has its own pages.
        unsafe {
            mprotect(start, length, MprotectFlags::READ)?;
            let saved = || self.saved(unreadable);
            let replacement = match origin {
                // A copy would not show what the job goes on to write.
                Some(origin) => self.on_file(origin.file, origin.is_certain, saved())?.ok_or_else(|| {
                    let path = self.path.to_string_lossy();
                    io::Error::other(format!("{path} is another file here, with other contents"))
                })?,
                None => self.on_namesake(saved()).map_or_else(|| self.on_copy(saved()), Ok)?,
            };
            // Only the very file knows what a page held that could not be read.
            let unknown = if origin.is_some_and(|origin| origin.is_certain) { &[] } else { unreadable };
            let mut moved_bytes = 0;
            let discard = |bytes: Range<usize>| match bytes.len() {
                0 => Ok(()),
                length => munmap(replacement.add(bytes.start).cast(), length),
            };
            for part in maps::outside(self.range(), unknown) {
                let offset = part.start - self.range.start;
                discard(moved_bytes..offset)?;
                mremap_fixed(
                    replacement.add(offset).cast(),
                    part.len(),
                    part.len(),
                    MremapFlags::MAYMOVE,
                    part.start as _,
                )?;
                moved_bytes = offset + part.len();
            }
            discard(moved_bytes..length)?;
            Ok(mprotect(start, length, self.access)?)
        }
    }

    fn on_namesake<'a>(&self, saved: impl Iterator<Item = (usize, &'a [u8])>) -> Option<*mut u8> {
        let file = kernel::open_as(&self.path, OFlags::RDONLY | OFlags::NONBLOCK).ok()?;
        self.on_file(file.as_fd(), false, saved).ok()?
    }

    /// `None` if it is not the file that was mapped, to judge by its contents.
    fn on_file<'a>(
        &self,
        file: BorrowedFd,
        is_certain: bool,
        mut saved: impl Iterator<Item = (usize, &'a [u8])>,
    ) -> Result<Option<*mut u8>> {
        let status = fstat(file)?;
        if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
            return Ok(None);
        }
        let mapping = self.map(file, self.offset)?;
        let within_file = covered(status.st_size as u64, self.offset, self.filled_bytes);
        // SAFETY: the mapping is ours alone, and the file has these pages.
        let (pages, _) =
            unsafe { std::slice::from_raw_parts_mut(mapping, within_file) }.as_chunks_mut::<PAGE_BYTES>();
        let fits = saved.all(|(index, saved)| match pages.get_mut(index) {
            Some(page) if self.is_own(index) => {
                page.copy_from_slice(saved);
                true
            }
            Some(page) => is_certain || page == saved,
            None => is_certain || saved == [0; PAGE_BYTES],
        });
        if !fits {
            // SAFETY: nothing refers to the mapping.
            unsafe { munmap(mapping.cast(), self.range.len())? };
        }
        Ok(fits.then_some(mapping))
    }

    fn on_copy<'a>(&self, saved: impl Iterator<Item = (usize, &'a [u8])>) -> Result<*mut u8> {
        let is_altered = self.own_pages.iter().any(|word| word.get() != 0);
        HAS_ALTERED_COPY.fetch_or(is_altered, SeqCst);
        let copy =
            kernel::own(memfd_create(if is_altered { ALTERED_COPY } else { COPY }, MemfdFlags::CLOEXEC)?);
        ftruncate(&copy, self.range.len() as u64)?;
        for (index, page) in saved.filter(|(_, it)| *it != [0; PAGE_BYTES]) {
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
    let _shield = CriticalSection::raise();
    let maps =
        kernel::read(c"/proc/thread-self/maps").unwrap_or_else(|error| give_up("read the memory map", error));
    let overlaps = |region: &Region| region.range.start < range.end && range.start < region.range.end;
    if maps::regions(&maps).filter(overlaps).any(|region| is_altered_copy(&region)) {
        give_up(
            "drop pages of a private mapping",
            "its file was gone or different when the rank was restored",
        );
    }
}

fn is_altered_copy(region: &Region) -> bool {
    region.is_memfd(ALTERED_COPY)
}

/// How much of `length` bytes from `offset` lies in the pages of a file.
fn covered(file_bytes: u64, offset: u64, length: usize) -> usize {
    (file_bytes.saturating_sub(offset) as usize).next_multiple_of(PAGE_BYTES).min(length)
}
