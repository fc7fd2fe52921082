//! The pages of programs and libraries in a restored process, which are copies.
//!
//! A page that the program drops is to come back from its file. The kernel would give zeros for a copy.

use super::maps::{self, Region};
use crate::kernel::{self, give_up};
use cutline_guest::detour::Arguments;
use cutline_restorer::{PAGE_BYTES, SHARED_COPY_NAME, UNREADABLE_NAME};
use rustix::fs::OFlags;
use rustix::io::{pread, pwrite};
use std::ffi::CString;
use std::iter::successors;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// The kind and the owner of the note in which a linker puts the hash of its output.
const BUILD_ID_NOTE: &[u8] = b"\x03\0\0\0GNU\0";

/// Only ever added to, so that `mmap` and `madvise` take no lock.
static COPIES: OnceLock<Box<Programs>> = OnceLock::new();

/// What still was on its own files at a cut.
#[derive(Default)]
pub(super) struct Programs {
    /// In the order of their addresses.
    parts: Vec<Part>,
    next: OnceLock<Box<Self>>,
}

struct Part {
    range: Range<usize>,
    is_writable: bool,
    path: CString,
    offset: u64,
    /// The address of the file's first page.
    header: Option<usize>,
    /// Something else has been mapped there.
    is_gone: AtomicBool,
}

impl Programs {
    /// For each region that does not hold data, in order.
    pub(super) fn note(&mut self, region: &Region, range: Range<usize>) {
        let is_copy = region.is_memfd(SHARED_COPY_NAME) || region.is_memfd(UNREADABLE_NAME);
        if region.file_offset.is_none() || region.is_shared_anonymous() || is_copy {
            return;
        }
        let (path, offset) = (CString::new(region.name).unwrap_or_default(), region.offset_of(range.start));
        let earlier = self.parts.last().filter(|it| it.path == path).and_then(|it| it.header);
        let header = earlier.or((offset == 0).then_some(range.start));
        let is_writable = region.is_writable();
        self.parts.push(Part { range, is_writable, path, offset, header, is_gone: false.into() });
    }

    /// For a restored process, or one that has copied these pages itself.
    pub(super) fn remember_as_copies(self) {
        if !self.parts.is_empty() {
            copies().last().map_or(&COPIES, |last| &last.next).get_or_init(|| self.into());
        }
    }
}

fn copies() -> impl Iterator<Item = &'static Programs> {
    successors(COPIES.get(), |it| it.next.get()).map(|it| &**it)
}

fn copies_in(Range { start, end }: Range<usize>) -> impl Iterator<Item = &'static Part> {
    let within = move |all: &'static Programs| {
        let later = &all.parts[all.parts.partition_point(|it| it.range.end <= start)..];
        later.iter().take_while(move |it| it.range.start.max(start) < end)
    };
    copies().flat_map(within).filter(|it| !it.is_gone.load(SeqCst))
}

/// For the result of every system call. The addresses of a library that was unloaded may be used again.
#[inline]
pub fn note_mapping(number: libc::c_long, arguments: &Arguments, result: isize) {
    let length = match number {
        libc::SYS_mmap => arguments[1],
        libc::SYS_mremap => arguments[2],
        _ => return,
    };
    if let Ok(start) = usize::try_from(result) {
        copies_in(start..start.saturating_add(length)).for_each(|it| it.is_gone.store(true, SeqCst));
        let [_, _, access, flags, ..] = arguments.map(|it| it as i32);
        if number == libc::SYS_mmap && access & libc::PROT_WRITE != 0 && flags & libc::MAP_ANONYMOUS != 0 {
            super::dense::note_allocation(length);
        }
    }
}

/// Has `advise` drop those of `bytes` that are no copies, and gives the others what their files hold.
pub(super) fn drop_pages(bytes: Range<usize>, advise: impl Fn(Range<usize>) -> isize) -> isize {
    let pages = bytes.start..bytes.end.checked_next_multiple_of(PAGE_BYTES).unwrap_or(0);
    if !pages.start.is_multiple_of(PAGE_BYTES) || copies_in(pages.clone()).next().is_none() {
        return advise(bytes);
    }
    for part in copies_in(pages.clone()).filter(|it| it.is_writable) {
        if part.read_again(&pages).is_none() {
            give_up(
                &format!("drop pages of the variables of {}", part.path.to_string_lossy()),
                "after a restore that takes the same file, linked with --build-id",
            );
        }
    }
    let kept = Vec::from_iter(copies_in(pages.clone()).map(|it| it.range.clone()));
    maps::outside(pages, &kept).map(advise).min().unwrap_or(0)
}

impl Part {
    /// The file is the same if its first page is, and has the hash of the build.
    fn read_again(&self, pages: &Range<usize>) -> Option<()> {
        let file = kernel::open_as(&self.path, OFlags::NONBLOCK).ok()?;
        let memory = kernel::open_as(c"/proc/thread-self/mem", OFlags::RDWR).ok()?;
        let page_of = |source, offset| {
            let mut page = vec![0; PAGE_BYTES];
            pread(source, &mut page[..], offset).is_ok_and(|count| count > 0).then_some(page)
        };
        let header = page_of(&memory, self.header? as u64)?;
        header.windows(BUILD_ID_NOTE.len()).find(|it| *it == BUILD_ID_NOTE)?;
        page_of(&file, 0).filter(|it| *it == header)?;
        for address in (pages.start.max(self.range.start)..pages.end.min(self.range.end)).step_by(PAGE_BYTES)
        {
            let page = page_of(&file, self.offset + (address - self.range.start) as u64)?;
            pwrite(&memory, &page, address as u64).ok()?;
        }
        Some(())
    }
}
