//! The way around our own interception: system calls that go straight to the kernel.

use std::ffi::c_long;

/// The arguments of a system call. The kernel ignores those that the call does not have.
pub type Arguments = [usize; 6];

/// Makes a system call without the C library, and past any [fence](crate::fence). A failure comes back as a
/// negated error number.
///
/// # Safety
/// The arguments must be right for the call.
#[inline]
pub unsafe fn syscall<const N: usize>(number: c_long, arguments: [usize; N]) -> isize {
    let arguments = std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0));
    // SAFETY: the caller's promise.
    unsafe {
        crate::fence::calls::make(number, arguments, |number, arguments| {
            crate::syscall::bare(number, arguments)
        })
    }
}

/// Likewise for a call that writes to no shared mapping. It uses no thread-local storage.
///
/// # Safety
/// The arguments must be right for the call.
#[inline]
pub unsafe fn unfenced_syscall<const N: usize>(number: c_long, arguments: [usize; N]) -> isize {
    // SAFETY: the caller's promise.
    unsafe { crate::syscall::bare(number, arguments) }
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

/// The most that the kernel reads or writes in one call.
pub const TRANSFER_BYTES_MAX: usize = 0x7fff_f000;

/// Repeats `transfer`, which is told how many bytes are done, until `len` are or it gets no further.
/// An error is the result only if nothing was transferred before it.
pub fn until_done(len: usize, mut transfer: impl FnMut(usize) -> isize) -> isize {
    let mut done = 0;
    loop {
        match transfer(done) {
            error @ ..0 if done == 0 => return error,
            ..=0 => return done as isize,
            count => done += count as usize,
        }
        if done >= len {
            return done as isize;
        }
    }
}
