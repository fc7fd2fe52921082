//! Keeps system calls from noticing fences. Where a store would fault, the kernel fails the call instead.

#![allow(non_upper_case_globals, reason = "the names of system calls are the C library's")]

use super::{admit, any_stands, is_in_use, lift, vacate};
use crate::Shield;
use crate::syscall::bare;
use libc::*;
use std::ops::Range;

type Arguments = [usize; 6];

/// # Safety
/// The arguments must be right for the call.
#[inline]
pub(crate) unsafe fn make(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: the caller's promise. A call that is refused an address has done nothing, and may be repeated.
    unsafe {
        if matches!(number, SYS_mmap | SYS_munmap | SYS_mremap | SYS_mprotect | SYS_madvise) {
            return rearrange(number, arguments);
        }
        loop {
            if any_stands() {
                make_way(number, arguments);
            }
            let result = bare(number, arguments);
            // The buffer was not known to `make_way`, or a cut came while the call was waiting.
            if result != -EFAULT as isize || !is_in_use() || only_reads(number) || !admit(&arguments) {
                return result;
            }
        }
    }
}

fn only_reads(number: c_long) -> bool {
    matches!(number, SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2)
}

fn span(start: usize, len_bytes: usize) -> Range<usize> {
    start..start.saturating_add(len_bytes)
}

/// For calls that would stop short at a fence, or lose what they had to deliver.
#[cold]
unsafe fn make_way(number: c_long, [a, b, c, d, e, f]: Arguments) {
    let lift_vectors = |vectors: *const iovec, count: usize| {
        for index in 0..if vectors.is_null() { 0 } else { count.min(UIO_MAXIOV as usize) } {
            // SAFETY: the caller passes that many vectors, for the kernel to read.
            let vector = unsafe { *vectors.add(index) };
            lift(span(vector.iov_base as usize, vector.iov_len));
        }
    };
    let lift_records = |records: &[usize]| records.iter().for_each(|&record| lift(span(record, 256)));
    match number {
        SYS_read | SYS_pread64 | SYS_getdents64 => lift(span(b, c)),
        SYS_getrandom => lift(span(a, b)),
        SYS_readv | SYS_preadv | SYS_preadv2 => lift_vectors(b as _, c as u32 as usize),
        SYS_recvfrom => {
            lift(span(b, c));
            lift_records(&[e, f]);
        }
        SYS_recvmsg if b != 0 => {
            // SAFETY: the caller passes a header, for the kernel to read.
            let header = unsafe { *(b as *const msghdr) };
            lift_vectors(header.msg_iov, header.msg_iovlen);
            lift(span(header.msg_control as usize, header.msg_controllen));
            lift_records(&[b, header.msg_name as usize]);
        }
        SYS_wait4 | SYS_rt_sigtimedwait => lift_records(&[b, d]),
        _ => {}
    }
}

/// No panel may outlive its mapping, or stand where the program sets the access itself.
unsafe fn rearrange(number: c_long, arguments: Arguments) -> isize {
    // Our own memory is never fenced.
    let (is_ours, _shield) = (Shield::is_raised(), Shield::raise());
    if any_stands() && !is_ours {
        let [start, len_bytes, third, flags, destination, _] = arguments;
        let pages = span(start, len_bytes.checked_next_multiple_of(4096).unwrap_or(0));
        match number {
            SYS_munmap if start.is_multiple_of(4096) => vacate(pages),
            SYS_mmap if flags as c_int & MAP_FIXED == 0 => {}
            SYS_madvise if ![MADV_REMOVE, MADV_POPULATE_WRITE].contains(&(third as c_int)) => {}
            SYS_mremap => {
                // With an old length of zero it makes a second view, of the new length.
                lift(span(start, if len_bytes == 0 { third } else { len_bytes }));
                lift(span(destination, if flags as c_int & MREMAP_FIXED != 0 { third } else { 0 }));
            }
            _ => lift(pages),
        }
    }
    // SAFETY: the caller's promise.
    unsafe { bare(number, arguments) }
}
