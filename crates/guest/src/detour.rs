//! Takes over a function of the C library by writing a jump over its first bytes.
//!
//! Preloading a symbol misses the library's calls to itself: `fflush` reaches `write`, and `exit` reaches
//! `_exit`, without any lookup. A detour catches those too. The original is gone afterwards, so this suits
//! the thin wrappers of system calls, whose replacement can make the call itself.

use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::{CStr, c_long};

const PAGE_BYTES: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum DetourError {
    #[error("the C library has no function {0:?}")]
    Missing(&'static CStr),
    #[error("cannot patch {0:?} in the C library: {1}")]
    Protected(&'static CStr, rustix::io::Errno),
}

/// Sends every call of the C library's `name`, under any of its aliases, to `replacement`.
///
/// # Safety
/// `replacement` must be an `extern "C"` function with the same signature and contract, and no other
/// thread may be running.
pub unsafe fn install(name: &'static CStr, replacement: *const ()) -> Result<(), DetourError> {
    let entry = find(name).ok_or(DetourError::Missing(name))?;
    // SAFETY: the library aligns its functions to 16 bytes; the rest is the caller's promise.
    unsafe { redirect(entry, replacement) }.map_err(|errno| DetourError::Protected(name, errno))
}

/// Writes a jump to `replacement` over the function at `entry`.
///
/// # Safety
/// As for [`install`], and the function must have 13 bytes to itself.
pub unsafe fn redirect(entry: *mut u8, replacement: *const ()) -> rustix::io::Result<()> {
    // movabs r11, replacement; jmp r11. No call passes anything in r11.
    let mut jump = [0x49, 0xbb, 0, 0, 0, 0, 0, 0, 0, 0, 0x41, 0xff, 0xe3];
    jump[2..10].copy_from_slice(&(replacement as usize).to_le_bytes());

    let offset = entry as usize % PAGE_BYTES;
    let (pages, length) = (entry.wrapping_sub(offset).cast(), offset + jump.len());
    let code = MprotectFlags::READ | MprotectFlags::EXEC;
    // SAFETY: the pages are code and stay executable throughout. Nobody is running the bytes that change,
    // as the caller is the only thread.
    unsafe {
        mprotect(pages, length, code | MprotectFlags::WRITE)?;
        entry.copy_from_nonoverlapping(jump.as_ptr(), jump.len());
        mprotect(pages, length, code)
    }
}

/// The C library's own definition of `name`, whoever else defines one.
pub fn find(name: &CStr) -> Option<*mut u8> {
    // SAFETY: the strings are terminated, and `RTLD_NOLOAD` runs no constructor.
    let entry = unsafe {
        let library = libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        libc::dlsym(library, name.as_ptr())
    };
    (!entry.is_null()).then_some(entry.cast())
}

/// Makes a system call without the C library, and past any [fence](crate::fence). A failure comes back as a
/// negated error number.
///
/// # Safety
/// The arguments must be right for the call.
#[inline]
pub unsafe fn syscall<const N: usize>(number: c_long, arguments: [usize; N]) -> isize {
    let arguments = std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0));
    // SAFETY: the caller's promise.
    unsafe { crate::fence::calls::make(number, arguments) }
}

/// Turns the result of [`syscall`] into what a C caller expects: -1 and `errno` on failure.
#[inline]
pub fn c_result(result: isize) -> isize {
    if !(-4095..0).contains(&result) {
        return result;
    }
    // SAFETY: the C library keeps one `errno` for each thread, for as long as the thread lives.
    unsafe { *libc::__errno_location() = -result as i32 };
    -1
}
