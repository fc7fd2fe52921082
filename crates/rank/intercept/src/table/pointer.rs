//! The arguments of a call that point to memory which our own code reads or writes.

use cutline_guest::detour::Arguments;
use cutline_guest::pointers::{is_readable, is_string, is_writable, read};

/// The kernel reads no further than these, so a handler need not either.
const PATH_BYTES_MAX: usize = libc::PATH_MAX as usize;
const SETTING_BYTES_MAX: usize = 128 << 10;

/// The first number of each is the argument's position, counted from zero.
#[derive(Clone, Copy)]
pub enum Pointer {
    Path(usize),
    /// This many bytes are read.
    Reads(usize, usize),
    /// Likewise, and the pointer must not be null.
    Needs(usize, usize),
    /// This many bytes are written.
    Writes(usize, usize),
    /// A structure is read, whose size is in the second argument that is named.
    Sized(usize, usize),
    /// An array of `iovec`, whose count is in the next argument.
    Vectors(usize),
    /// A `msghdr` and its vectors.
    Message(usize),
    /// A list of strings that ends with a null pointer.
    Strings(usize),
}

impl Pointer {
    pub(crate) fn is_valid(self, arguments: &Arguments) -> bool {
        // Many calls allow a null pointer, and their handlers expect it.
        let if_given =
            |at: usize, is_valid: &dyn Fn(usize) -> bool| arguments[at] == 0 || is_valid(arguments[at]);
        match self {
            Self::Path(at) => if_given(at, &|path| is_string(path, PATH_BYTES_MAX)),
            Self::Reads(at, len_bytes) => if_given(at, &|address| is_readable(address, len_bytes)),
            Self::Needs(at, len_bytes) => is_readable(arguments[at], len_bytes),
            Self::Writes(at, len_bytes) => if_given(at, &|address| is_writable(address, len_bytes)),
            Self::Sized(at, size_at) => {
                is_readable(arguments[at], (arguments[size_at] as u32).min(128) as usize)
            }
            Self::Vectors(at) => are_vectors(arguments[at], arguments[at + 1] as u32 as usize),
            Self::Message(at) => read::<[usize; 7]>(arguments[at])
                .is_some_and(|[_name, _name_bytes, vectors, count, ..]| are_vectors(vectors, count)),
            Self::Strings(at) => if_given(at, &are_strings),
        }
    }
}

/// Too many are for the kernel to reject.
fn are_vectors(address: usize, count: usize) -> bool {
    count > libc::UIO_MAXIOV as usize || is_readable(address, count * size_of::<libc::iovec>())
}

fn are_strings(list: usize) -> bool {
    let entries = (list..).step_by(size_of::<usize>()).map(read::<usize>);
    entries
        .take_while(|entry| *entry != Some(0))
        .all(|entry| entry.is_some_and(|it| is_string(it, SETTING_BYTES_MAX)))
}
