//! Finds out whether an address that the program gives can be used, so that a bad one gives `EFAULT` and no crash.
//!
//! The kernel is asked, once for each page, with a system call that touches the page and has no effect. Catching the
//! fault instead would need a handler for `SIGSEGV` that the program could neither block nor replace.

use crate::detour::syscall;

const PAGE_BYTES: usize = 4096;

pub fn is_readable(address: usize, len_bytes: usize) -> bool {
    all_pages(address, len_bytes, |word| {
        // SAFETY: the kernel reads the set, and only then rejects the first argument.
        unsafe { syscall(libc::SYS_rt_sigprocmask, [usize::MAX, word, 0, 8]) != -libc::EFAULT as isize }
    })
}

/// `None` if the bytes at `address` cannot be read.
pub fn read<T: zerocopy::FromBytes>(address: usize) -> Option<T> {
    // SAFETY: the bytes can be read, and any bytes are a `T`.
    is_readable(address, size_of::<T>()).then(|| unsafe { (address as *const T).read_unaligned() })
}

pub fn is_writable(address: usize, len_bytes: usize) -> bool {
    let (operation, unused) = ((libc::FUTEX_WAKE_OP | libc::FUTEX_PRIVATE_FLAG) as usize, 0u32);
    let add_nothing = libc::FUTEX_OP(libc::FUTEX_OP_ADD, 0, libc::FUTEX_OP_CMP_EQ, -2048) as u32 as usize;
    all_pages(address, len_bytes, |word| {
        let arguments = [&raw const unused as usize, operation, 0, 0, word, add_nothing];
        // SAFETY: the kernel adds zero to the word, atomically. At worst a waiter wakes early, which any may.
        unsafe { syscall(libc::SYS_futex, arguments) != -libc::EFAULT as isize }
    })
}

/// Whether a string can be read up to its terminator, or for `bytes_max` if it is longer.
pub fn is_string(address: usize, bytes_max: usize) -> bool {
    let mut next = address;
    while next - address < bytes_max {
        if !is_readable(next, 1) {
            return false;
        }
        let rest_of_page = PAGE_BYTES - next % PAGE_BYTES;
        // SAFETY: the page can be read.
        if unsafe { libc::strnlen(next as _, rest_of_page) } < rest_of_page {
            return true;
        }
        next += rest_of_page;
    }
    true
}

/// Calls `test` with an aligned, non-null word of each page, except the one of the stack that this function runs on.
#[inline]
fn all_pages(address: usize, len_bytes: usize, test: impl Fn(usize) -> bool) -> bool {
    let Some(end) = address.checked_add(len_bytes) else { return false };
    let own_page = &raw const end as usize / PAGE_BYTES;
    len_bytes == 0
        || (address / PAGE_BYTES..end.div_ceil(PAGE_BYTES))
            .all(|page| page == own_page || test((page * PAGE_BYTES).max(address & !7).max(8)))
}
