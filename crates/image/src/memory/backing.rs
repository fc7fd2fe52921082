//! Puts the files back behind private mappings of data.
//!
//! An image holds only their bytes, and the restorer makes anonymous memory of them. That is not the same thing:
//! pages that the program drops would come back as zeros, and so would those that it adds with `mremap`.

use super::maps::{self, Region};
use super::pagemap::{self, OF_A_FILE, TOUCHED};
use crate::kernel::{self, give_up};
use cutline_guest::Shield;
use cutline_restorer::PAGE_BYTES;
use rustix::fd::AsFd;
use rustix::fs::{FileType, MemfdFlags, OFlags, fstat, ftruncate, memfd_create};
use rustix::io::{Errno, Result};
use rustix::mm::{MapFlags, MprotectFlags, MremapFlags, ProtFlags, mmap, mprotect, mremap_fixed, munmap};
use std::ffi::{CStr, CString};
use std::ops::Range;
use std::slice::from_raw_parts_mut;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Stands in for a file that is gone, and holds what the program saw of it.
const COPY: &CStr = c"cutline-copy";
/// The same, where the program may have written over what the file held.
const ALTERED_COPY: &CStr = c"cutline-altered-copy";

const LOOK_BYTES_MAX: usize = 16 << 20;

static HAS_ALTERED_COPY: AtomicBool = AtomicBool::new(false);

pub(super) struct Backing {
    range: Range<usize>,
    access: MprotectFlags,
    path: CString,
    offset: u64,
    /// How much of the range lay within the file at the cut. The rest has no pages.
    filled_bytes: usize,
    may_be_altered: bool,
}

impl Backing {
    pub(super) fn note(region: &Region, range: Range<usize>, file_bytes: Option<u64>) -> Self {
        let offset = region.file_offset.unwrap_or(0) + (range.start - region.range.start) as u64;
        Self {
            access: MprotectFlags::from_bits_retain(region.traits as u32),
            path: CString::new(region.name).unwrap_or_default(),
            offset,
            filled_bytes: file_bytes.map_or(range.len(), |it| covered(it, offset, range.len())),
            may_be_altered: region.is_writable() || is_altered_copy(region) || may_have_been_written(&range),
            range,
        }
    }

    /// Whatever is found at the path, the program's memory holds the same bytes afterwards as before.
    pub(super) fn put_back(&self) -> Result<()> {
        let (start, length) = (self.range.start as _, self.range.len());
        // SAFETY: the range is restored, no thread of the program runs yet, and its replacement is equal to it.
        unsafe {
            mprotect(start, length, MprotectFlags::READ)?;
            let saved = std::slice::from_raw_parts(start as *const u8, self.filled_bytes);
            let replacement = match self.on_file(saved) {
                Ok(Some(mapping)) => mapping,
                Ok(None) => self.on_copy(saved, true)?,
                Err(_) => self.on_copy(saved, self.may_be_altered)?,
            };
            mremap_fixed(replacement as _, length, length, MremapFlags::MAYMOVE, start)?;
            mprotect(start, length, self.access)
        }
    }

    /// `None` if it is not the file that was mapped, to judge by its contents.
    fn on_file(&self, saved: &[u8]) -> Result<Option<*mut u8>> {
        let file = kernel::open_as(&self.path, OFlags::RDONLY | OFlags::NONBLOCK)?;
        let status = fstat(&file)?;
        if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
            return Err(Errno::NODEV);
        }
        let mapping = self.map(&file, self.offset)?;
        let within_file = covered(status.st_size as u64, self.offset, saved.len());
        // SAFETY: the mapping is ours alone, and the file has these pages.
        let pages = unsafe { from_raw_parts_mut(mapping, within_file) }.chunks_mut(PAGE_BYTES);
        let mut is_same = saved[within_file..].iter().all(|byte| *byte == 0);
        for (page, saved) in pages.zip(saved.chunks(PAGE_BYTES)).filter(|(page, saved)| page != saved) {
            page.copy_from_slice(saved);
            is_same &= self.may_be_altered;
        }
        if !is_same {
            // SAFETY: nothing refers to the mapping.
            unsafe { munmap(mapping.cast(), self.range.len())? };
        }
        Ok(is_same.then_some(mapping))
    }

    fn on_copy(&self, saved: &[u8], is_altered: bool) -> Result<*mut u8> {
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

/// For a mapping that is protected by now. A large one is not worth the pause that looking would take.
fn may_have_been_written(range: &Range<usize>) -> bool {
    let is_own = |entry: &u64| entry & TOUCHED != 0 && entry & OF_A_FILE == 0;
    let look = || {
        let (file, mut room) =
            (kernel::open(c"/proc/thread-self/pagemap")?, vec![0; range.len() / PAGE_BYTES]);
        Ok::<_, Errno>(pagemap::look_up(&file, range, &mut room)?.iter().any(is_own))
    };
    range.len() > LOOK_BYTES_MAX || look().unwrap_or(true)
}

fn is_altered_copy(region: &Region) -> bool {
    region.name.strip_prefix(b"/memfd:").is_some_and(|name| name.starts_with(ALTERED_COPY.to_bytes()))
}

/// How much of `length` bytes from `offset` lies in the pages of a file.
fn covered(file_bytes: u64, offset: u64, length: usize) -> usize {
    (file_bytes.saturating_sub(offset) as usize).next_multiple_of(PAGE_BYTES).min(length)
}
