//! Descriptors that the kernel knows nothing of.
//!
//! MPICH talks to its process manager through a descriptor, and opens a named shared segment even when it
//! is alone on its node. Real ones would be state outside the image. So it is given numbers that no real
//! descriptor can have, and the few functions of the C library that it uses on them look for those first.

use crate::pmi::wire;
use crate::symbols::Foreign;
use libc::{MAP_ANONYMOUS, MAP_PRIVATE, mode_t, off_t};
use std::ffi::{CStr, c_char, c_int, c_void};

pub(crate) const PMI_FD: c_int = c_int::MAX - 1;
const SEGMENT_FD: c_int = c_int::MAX - 2;

/// Exports `$name`, which goes to `$ours` if `$register` holds `$fd`, and else to the C library's own
/// function by another of its names. Jumps leave no frame for a thread's cancellation to unwind through.
macro_rules! divert {
    ($name:ident: if $register:literal == $fd:ident { $ours:path } else { $alias:literal }) => {
        const _: () = {
            #[unsafe(naked)]
            #[unsafe(export_name = stringify!($name))]
            unsafe extern "C" fn diversion() {
                std::arch::naked_asm!(
                    concat!("cmp ", $register, ", {fd}"),
                    "je {ours}",
                    concat!("jmp qword ptr [rip + ", $alias, "@GOTPCREL]"),
                    fd = const $fd,
                    ours = sym $ours,
                )
            }
        };
    };
}

divert!(read: if "edi" == PMI_FD { read_reply } else { "__read" });
divert!(write: if "edi" == PMI_FD { write_request } else { "__write" });
divert!(ftruncate: if "edi" == SEGMENT_FD { size_segment } else { "ftruncate64" });
divert!(mmap: if "r8d" == SEGMENT_FD { map_segment } else { "mmap64" });

unsafe extern "C" fn read_reply(_: c_int, buffer: *mut u8, capacity: usize) -> usize {
    // SAFETY: the contract of `read`.
    wire::read(unsafe { std::slice::from_raw_parts_mut(buffer, capacity) })
}

unsafe extern "C" fn write_request(_: c_int, bytes: *const u8, len: usize) -> usize {
    // SAFETY: the contract of `write`.
    wire::write(unsafe { std::slice::from_raw_parts(bytes, len) });
    len
}

#[unsafe(no_mangle)]
unsafe extern "C" fn shm_open(name: *const c_char, flags: c_int, mode: mode_t) -> c_int {
    static REAL: Foreign = Foreign::named("shm_open\0");
    // SAFETY: the contract of `shm_open`, which is passed on.
    unsafe {
        if CStr::from_ptr(name).to_bytes().starts_with(b"/mpich_shm_") {
            return SEGMENT_FD;
        }
        REAL.get::<unsafe extern "C" fn(*const c_char, c_int, mode_t) -> c_int>()(name, flags, mode)
    }
}

extern "C" fn size_segment(_: c_int, _: off_t) -> c_int {
    0
}

unsafe extern "C" fn map_segment(hint: *mut c_void, len: usize, protection: c_int) -> *mut c_void {
    // SAFETY: without `MAP_FIXED` a new mapping disturbs nothing.
    unsafe { libc::mmap64(hint, len, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) }
}
