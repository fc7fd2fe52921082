//! A loaded library or executable: where its code is, and where each of its functions begins.

use crate::patch::{PatchError, bytes};
use libc::{PF_R, PF_W, PF_X, PT_GNU_EH_FRAME, PT_LOAD, dl_phdr_info};
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::{CStr, OsStr, c_void};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

const PAGE_BYTES: usize = 4096;
/// How every linker begins `.eh_frame_hdr`: version 1, then the encodings of a pointer, of the count and of the table.
const TABLE_FORMAT: [u8; 4] = [1, 0x1b, 0x03, 0x3b];

pub(crate) struct Object {
    /// What the addresses in the file are relative to.
    pub(crate) base: usize,
    pub(crate) code: Range<usize>,
    is_writable: bool,
    /// The table that unwinding uses, which lists internal functions too. Each entry begins with a function's distance
    /// from `table_origin`, in rising order.
    functions: &'static [[i32; 2]],
    table_origin: usize,
}

impl Object {
    /// Each part of the C library, `libc.so.6` first.
    pub(crate) fn c_library() -> Result<Vec<Self>, PatchError> {
        let part = |(name, inside): (_, Option<*mut u8>)| {
            let part = Self::around(inside.ok_or(PatchError::MissingPart(name))? as usize);
            part.filter(|it| !it.functions.is_empty()).ok_or(PatchError::NoFunctionTable)
        };
        cutline_guest::c_library::landmarks().map(part).collect()
    }

    /// The object that has code at `address`. It must stay loaded while the result is used.
    pub(crate) fn around(address: usize) -> Option<Self> {
        let mut found = None;
        for_each_loaded(&mut |object| {
            // SAFETY: the loader describes a loaded object.
            found = found
                .take()
                .or_else(|| unsafe { Self::segments_of(object) }.find(|it| it.code.contains(&address)));
        });
        found
    }

    /// One for each segment that holds code.
    ///
    /// # Safety
    /// `object` must describe a loaded object.
    unsafe fn segments_of(object: &dl_phdr_info) -> impl Iterator<Item = Self> {
        let base = object.dlpi_addr as usize;
        // SAFETY: the caller's promise.
        let headers = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        let span = move |it: &libc::Elf64_Phdr| {
            base + it.p_vaddr as usize..base + (it.p_vaddr + it.p_memsz) as usize
        };
        let is_code =
            |it: &&libc::Elf64_Phdr| it.p_type == PT_LOAD && it.p_flags & (PF_R | PF_X) == PF_R | PF_X;
        let table = headers.iter().find(|it| it.p_type == PT_GNU_EH_FRAME).map(span);
        // SAFETY: the table is loaded, and has as many entries as its header says.
        let (functions, table_origin) = unsafe {
            let table = table.filter(|table| table.len() >= 12 && bytes(table).starts_with(&TABLE_FORMAT));
            table.map_or((&[][..], 0), |Range { start, .. }| {
                (std::slice::from_raw_parts((start + 12) as _, *((start + 8) as *const u32) as usize), start)
            })
        };
        headers.iter().filter(is_code).map(move |it| Self {
            base,
            code: span(it),
            is_writable: it.p_flags & PF_W != 0,
            functions,
            table_origin,
        })
    }

    /// Like [`Object::function_around`], but code ahead of every listed function counts as one function too.
    pub(crate) fn range_around(&self, address: usize) -> Range<usize> {
        self.function_around(address).unwrap_or_else(|| {
            let mut starts =
                self.functions.iter().map(|it| self.table_origin.wrapping_add_signed(it[0] as isize));
            self.code.start..starts.find(|&start| start > address).unwrap_or(usize::MAX).min(self.code.end)
        })
    }

    /// From the start of the function that holds `address` to the start of the next.
    pub(crate) fn function_around(&self, address: usize) -> Option<Range<usize>> {
        let start_of = |entry: &[i32; 2]| self.table_origin.wrapping_add_signed(entry[0] as isize);
        let next = self.functions.partition_point(|entry| start_of(entry) <= address);
        let start = start_of(self.functions.get(next.checked_sub(1)?)?);
        let end = self.functions.get(next).map_or(usize::MAX, start_of).min(self.code.end);
        (self.code.contains(&start) && address < end).then_some(start..end)
    }

    /// Up to the end of the last function. Older linkers put constants after that, into the same segment.
    pub(crate) fn listed_code(&self) -> Range<usize> {
        let Some(&[start, description]) = self.functions.last() else { return self.code.clone() };
        let at = |distance: i32| self.table_origin.wrapping_add_signed(distance as isize);
        // SAFETY: the table points to the function's description, in which its length is the fourth word.
        let len_bytes = unsafe { (at(description) as *const u32).add(3).read_unaligned() };
        self.code.start..(at(start) + len_bytes as usize).min(self.code.end)
    }

    /// Runs `work` with the object's code writable. The code stays executable throughout.
    pub(crate) fn while_writable(&self, work: impl FnOnce()) -> Result<(), PatchError> {
        if self.is_writable {
            work();
            return Ok(());
        }
        let start = self.code.start - self.code.start % PAGE_BYTES;
        let access = MprotectFlags::READ | MprotectFlags::EXEC;
        // SAFETY: the pages end with the access that the loader gave them.
        let protect = |access| unsafe { mprotect(start as _, self.code.end - start, access) };
        protect(access | MprotectFlags::WRITE)?;
        work();
        Ok(protect(access)?)
    }
}

/// Each object's code, with its file. None if there are others that the loader does not list, as under `dlmopen`.
pub(crate) fn all_loaded() -> Option<Vec<(PathBuf, Object)>> {
    let (mut all, mut listed, mut loaded) = (Vec::new(), 0, 0);
    for_each_loaded(&mut |object| {
        (listed, loaded) = (listed + 1, object.dlpi_adds.wrapping_sub(object.dlpi_subs));
        // SAFETY: the loader describes a loaded object, whose name is terminated.
        let (name, segments) = unsafe { (CStr::from_ptr(object.dlpi_name), Object::segments_of(object)) };
        let path = OsStr::from_bytes(if name.is_empty() { b"/proc/self/exe" } else { name.to_bytes() });
        all.extend(segments.map(|segment| (path.into(), segment)));
    });
    (listed == loaded).then_some(all)
}

fn for_each_loaded(mut work: &mut dyn FnMut(&dl_phdr_info)) {
    unsafe extern "C" fn visit(object: *mut dl_phdr_info, _: usize, work: *mut c_void) -> i32 {
        // SAFETY: the loader describes a loaded object, and hands on the pointer from below.
        unsafe { (*work.cast::<&mut dyn FnMut(&dl_phdr_info)>())(&*object) };
        0
    }
    // SAFETY: `visit` is given the type that it expects.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut work).cast()) };
}
