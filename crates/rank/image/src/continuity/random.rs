//! `getrandom`, which the kernel ends early for any signal, and so would for a cut or a look at the stack.

use cutline_guest::detour::{Arguments, TRANSFER_BYTES_MAX, syscall, until_done};
use libc::c_long;

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn getrandom(number: c_long, [buffer, len, flags, ..]: Arguments) -> isize {
    // Before Linux 5.6 this kind is also short when the kernel has no more, and the rest must not be waited for.
    let later =
        if flags as u32 & libc::GRND_RANDOM == 0 { flags } else { flags | libc::GRND_NONBLOCK as usize };
    until_done(len.min(TRANSFER_BYTES_MAX), |done| {
        // SAFETY: the program's own call, for the part of its buffer that is left.
        unsafe {
            syscall(number, [buffer.wrapping_add(done), len - done, if done == 0 { flags } else { later }])
        }
    })
}
