//! The host name that a rank first saw, which it keeps on every machine, since programs name files after it.
//!
//! The agent puts the name into the environment of a rank that starts. So the image carries it, and so does every
//! program that the rank starts, even after it has moved.

use cutline_guest::HOST_NAME_VARIABLE;
use cutline_guest::detour::{Arguments, syscall};
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;

static FIRST_SEEN: OnceLock<Vec<u8>> = OnceLock::new();

pub(crate) fn install() {
    if let Some(name) = std::env::var_os(HOST_NAME_VARIABLE) {
        FIRST_SEEN.get_or_init(|| name.into_vec());
    }
}

/// None in a process that no agent has started.
pub fn first_seen() -> Option<&'static [u8]> {
    FIRST_SEEN.get().map(Vec::as_slice)
}

/// `gethostname` makes this call too.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn uname(number: libc::c_long, arguments: Arguments) -> isize {
    // SAFETY: the program's own call.
    let result = unsafe { syscall(number, arguments) };
    if let (0, Some(name)) = (result, first_seen()) {
        // SAFETY: the kernel has just filled the structure in.
        let field = unsafe { &mut (*(arguments[0] as *mut libc::utsname)).nodename };
        field.fill(0);
        let room = field.len() - 1;
        field[..room].iter_mut().zip(name).for_each(|(to, from)| *to = *from as libc::c_char);
    }
    result
}
