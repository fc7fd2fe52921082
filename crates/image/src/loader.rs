//! What we need from the dynamic loader.

use libc::{PT_LOAD, dl_phdr_info};
use std::ffi::c_void;
use std::ops::Range;

/// The addresses of the executable or library that holds `address`.
pub(crate) fn object_around(address: *const ()) -> Range<usize> {
    unsafe extern "C" fn visit(object: *mut dl_phdr_info, _: usize, sought: *mut c_void) -> i32 {
        // SAFETY: the loader describes a loaded object, and hands on the pointer from below.
        let (base, segments, sought) = unsafe {
            let segments = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            ((*object).dlpi_addr, segments, &mut *sought.cast::<Range<usize>>())
        };
        let mut loaded = segments.iter().filter(|segment| segment.p_type == PT_LOAD);
        let start = loaded.clone().next().map_or(0, |first| base + first.p_vaddr) as usize;
        let end = loaded.next_back().map_or(0, |last| base + last.p_vaddr + last.p_memsz) as usize;
        let found = (start..end).contains(&sought.start);
        if found {
            *sought = start & !0xfff..end.next_multiple_of(0x1000);
        }
        found.into()
    }
    let mut sought = address as usize..address as usize;
    // SAFETY: `visit` is given the type that it expects.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut sought).cast()) };
    sought
}
