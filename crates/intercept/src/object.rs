//! A loaded library or executable: where its code is, and where each of its functions begins.

use crate::patch::{PatchError, bytes};
use libc::{PF_X, PT_GNU_EH_FRAME, PT_LOAD, dl_phdr_info};
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::c_void;
use std::ops::Range;

const PAGE_BYTES: usize = 4096;
/// How every linker begins `.eh_frame_hdr`: version 1, then the encodings of a pointer, of the count and of the table.
const TABLE_FORMAT: [u8; 4] = [1, 0x1b, 0x03, 0x3b];

pub(crate) struct Object {
    /// What the addresses in the file are relative to.
    pub(crate) base: usize,
    pub(crate) code: Range<usize>,
    /// The table that unwinding uses, which lists internal functions too. Each entry begins with a function's distance
    /// from `table_origin`, in rising order.
    functions: &'static [[i32; 2]],
    table_origin: usize,
}

impl Object {
    pub(crate) fn c_library() -> Result<Self, PatchError> {
        let inside = cutline_guest::detour::find(c"write").ok_or(PatchError::Missing(c"write"))?;
        Self::around(inside as usize).filter(|it| !it.functions.is_empty()).ok_or(PatchError::NoFunctionTable)
    }

    /// The object that has code at `address`. It must stay loaded while the result is used.
    pub(crate) fn around(address: usize) -> Option<Self> {
        unsafe extern "C" fn visit(object: *mut dl_phdr_info, _: usize, search: *mut c_void) -> i32 {
            // SAFETY: the loader describes a loaded object, and hands on the pointer from below.
            unsafe {
                let (address, found) = &mut *search.cast::<(usize, Option<Object>)>();
                *found = Object::if_around(&*object, *address);
                found.is_some().into()
            }
        }
        let mut search: (usize, Option<Self>) = (address, None);
        // SAFETY: `visit` is given the type that it expects.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
        search.1
    }

    /// # Safety
    /// `object` must describe a loaded object.
    unsafe fn if_around(object: &dl_phdr_info, address: usize) -> Option<Self> {
        let base = object.dlpi_addr as usize;
        // SAFETY: the caller's promise. The table has as many entries as its header says.
        unsafe {
            let headers = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
            let span =
                |it: &libc::Elf64_Phdr| base + it.p_vaddr as usize..base + (it.p_vaddr + it.p_memsz) as usize;
            let is_code = |it: &&libc::Elf64_Phdr| it.p_type == PT_LOAD && it.p_flags == libc::PF_R | PF_X;
            let code = headers.iter().filter(is_code).map(span).find(|code| code.contains(&address))?;
            let table = headers.iter().find(|it| it.p_type == PT_GNU_EH_FRAME).map(span);
            let table = table.filter(|table| table.len() >= 12 && bytes(table).starts_with(&TABLE_FORMAT));
            let functions = table.as_ref().map_or(&[][..], |table| {
                std::slice::from_raw_parts(
                    (table.start + 12) as _,
                    *((table.start + 8) as *const u32) as usize,
                )
            });
            Some(Self { base, code, functions, table_origin: table.map_or(0, |table| table.start) })
        }
    }

    /// From the start of the function that holds `address` to the start of the next.
    pub(crate) fn function_around(&self, address: usize) -> Option<Range<usize>> {
        let start_of = |entry: &[i32; 2]| self.table_origin.wrapping_add_signed(entry[0] as isize);
        let next = self.functions.partition_point(|entry| start_of(entry) <= address);
        let start = start_of(self.functions.get(next.checked_sub(1)?)?);
        let end = self.functions.get(next).map_or(usize::MAX, start_of).min(self.code.end);
        (self.code.contains(&start) && address < end).then_some(start..end)
    }

    /// The code stays executable throughout.
    pub(crate) fn while_writable(&self, work: impl FnOnce()) -> Result<(), PatchError> {
        let start = self.code.start - self.code.start % PAGE_BYTES;
        let access = MprotectFlags::READ | MprotectFlags::EXEC;
        // SAFETY: the pages end with the access that the loader gave them.
        let protect = |access| unsafe { mprotect(start as _, self.code.end - start, access) };
        protect(access | MprotectFlags::WRITE)?;
        work();
        Ok(protect(access)?)
    }
}
