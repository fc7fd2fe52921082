//! `getrandom`, which the kernel ends early for any signal, and so would for a cut or a look at the stack.

use cutline_guest::detour::{Arguments, TRANSFER_BYTES_MAX, syscall, until_done};
use libc::c_long;

/// # Safety
/// The arguments must be right for the call.
pub unsafe fn getrandom(number: c_long, [buffer, len, flags, ..]: Arguments) -> isize {
    // Before Linux 5.6 this kind is short when the kernel has no more, and would then wait.
    let least = if flags as u32 & libc::GRND_RANDOM == 0 { len.min(TRANSFER_BYTES_MAX) } else { 0 };
    // SAFETY: the program's own call, for the part of its buffer that is left.
    until_done(least, |done| unsafe { syscall(number, [buffer.wrapping_add(done), len - done, flags]) })
}
