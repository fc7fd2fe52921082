//! What we need from the dynamic loader.

use libc::{Elf64_Phdr, PF_X, PT_LOAD, PT_TLS, dl_phdr_info};
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::c_void;
use std::ops::Range;
use std::sync::OnceLock;

/// `and rsp, -64; sub rsp, [rip + ...]`
const MAKING_ROOM: [u8; 7] = [0x48, 0x83, 0xe4, 0xc0, 0x48, 0x2b, 0x25];
/// The loader saves a few integer registers in the same area.
const INTEGER_REGISTERS_BYTES: usize = 128;

/// While it binds a function, the loader saves the vector registers in as much stack as the first machine
/// needed. The variables that say how much have no symbols, so they are found by the code that uses them.
static SAVE_AREA_SIZES: OnceLock<Vec<usize>> = OnceLock::new();

pub(crate) fn install() {
    thread_local_bytes();
    // SAFETY: asking has no effect.
    let loader = unsafe { libc::getauxval(libc::AT_BASE) } as usize;
    let code = segments_around(loader).into_iter().filter(|(_, flags)| flags & PF_X != 0);
    let variables = code.flat_map(|(range, _)| {
        // SAFETY: the loader's code is readable and stays mapped.
        let bytes = unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) };
        bytes.windows(MAKING_ROOM.len() + 4).filter_map(|window| {
            let distance = i32::from_le_bytes(window.strip_prefix(&MAKING_ROOM)?.try_into().ok()?);
            Some((window.as_ptr_range().end as usize).wrapping_add_signed(distance as isize))
        })
    });
    SAVE_AREA_SIZES.get_or_init(|| variables.collect());
}

/// For a process that has moved to a processor with other registers.
pub(crate) fn make_room_for_registers(size_bytes: usize) -> rustix::io::Result<()> {
    let variables = SAVE_AREA_SIZES.get().filter(|found| !found.is_empty());
    for &address in variables.ok_or(rustix::io::Errno::NOTSUP)? {
        let size = address as *mut usize;
        // SAFETY: the size may grow at any moment, as the loader keeps the old stack pointer apart.
        unsafe {
            mprotect((address & !0xfff) as _, 0x1000, MprotectFlags::READ | MprotectFlags::WRITE)?;
            *size = (*size).max((size_bytes + INTEGER_REGISTERS_BYTES).next_multiple_of(64));
        }
    }
    Ok(())
}

/// At least the size of the thread-local variables of all that is loaded, such as OpenMP's `threadprivate` data.
///
/// Only what is loaded at the start lies on a thread's stack. So this is asked then: a forked child must not ask the
/// loader, which another thread may have been changing.
pub(crate) fn thread_local_bytes() -> usize {
    static ANSWER: OnceLock<usize> = OnceLock::new();
    *ANSWER.get_or_init(add_up_thread_locals)
}

fn add_up_thread_locals() -> usize {
    unsafe extern "C" fn add(object: *mut dl_phdr_info, _: usize, total: *mut c_void) -> i32 {
        // SAFETY: the loader describes a loaded object, and hands on the pointer from below.
        unsafe {
            let headers = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            for header in headers.iter().filter(|header| header.p_type == PT_TLS) {
                *total.cast::<u64>() += header.p_memsz + 2 * header.p_align;
            }
        }
        0
    }
    let mut total = 0u64;
    // SAFETY: `add` is given the type that it expects.
    unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut total).cast()) };
    total as usize
}

/// The pages of the executable or library that holds `address`.
pub(crate) fn object_around(address: *const ()) -> Range<usize> {
    let segments = segments_around(address as usize);
    let (first, last) = (segments.first(), segments.last());
    first.map_or(0, |first| first.0.start & !0xfff)
        ..last.map_or(0, |last| last.0.end.next_multiple_of(0x1000))
}

/// The addresses and flags of each loaded segment of the object that holds `address`.
fn segments_around(address: usize) -> Vec<(Range<usize>, u32)> {
    type Search = (usize, Vec<(Range<usize>, u32)>);
    unsafe extern "C" fn visit(object: *mut dl_phdr_info, _: usize, search: *mut c_void) -> i32 {
        // SAFETY: the loader describes a loaded object, and hands on the pointer from below.
        let (base, headers, (address, found)) = unsafe {
            let headers = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            ((*object).dlpi_addr, headers, &mut *search.cast::<Search>())
        };
        let segment = |header: &Elf64_Phdr| {
            let start = (base + header.p_vaddr) as usize;
            (start..start + header.p_memsz as usize, header.p_flags)
        };
        *found = headers.iter().filter(|header| header.p_type == PT_LOAD).map(segment).collect();
        if !found.iter().any(|(range, _)| range.contains(address)) {
            found.clear();
        }
        (!found.is_empty()).into()
    }
    let mut search: Search = (address, Vec::new());
    // SAFETY: `visit` is given the type that it expects.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
    search.1
}
