//! The system calls that have an effect before they write their results, and where those go. At a fence such a call
//! would stop short, or lose a datagram, a signal, a child's status or a timer's old value.
//!
//! `rt_sigprocmask` and `rt_sigaction` are of that kind too, but their handlers give the kernel private memory.

#![allow(non_upper_case_globals, reason = "the names of system calls are the C library's")]

use crate::detour::Arguments;
use crate::pointers::read;
use Output::{Buffer, DescriptorSet, Message, Messages, Structure, Vectors};
use libc::*;
use std::ops::Range;

/// `rusage` is the largest.
const STRUCTURE_BYTES_MAX: usize = 256;

/// The number is the argument's position, counted from zero.
#[derive(Clone, Copy)]
enum Output {
    Structure(usize),
    /// Its length is in the next argument.
    Buffer(usize),
    /// An array of `iovec`, whose count is in the next argument.
    Vectors(usize),
    Message(usize),
    /// An array of `mmsghdr`, whose count is in the next argument.
    Messages(usize),
    /// An `fd_set` of as many bits as the first argument says.
    DescriptorSet(usize),
}

const fn outputs(number: c_long) -> &'static [Output] {
    match number {
        SYS_read | SYS_pread64 | SYS_getdents64 => &[Buffer(1)],
        SYS_getrandom => &[Buffer(0)],
        SYS_readv | SYS_preadv | SYS_preadv2 | SYS_vmsplice | SYS_process_vm_readv => &[Vectors(1)],
        SYS_process_vm_writev => &[Vectors(3)],
        SYS_sendfile => &[Structure(2)],
        SYS_splice | SYS_copy_file_range | SYS_wait4 => &[Structure(1), Structure(3)],
        SYS_recvfrom => &[Buffer(1), Structure(4), Structure(5)],
        SYS_recvmsg => &[Message(1)],
        SYS_recvmmsg | SYS_sendmmsg => &[Messages(1)],
        SYS_accept | SYS_accept4 => &[Structure(1), Structure(2)],
        // It clears the error that `SO_ERROR` reports.
        SYS_getsockopt => &[Structure(3), Structure(4)],
        SYS_waitid => &[Structure(2), Structure(4)],
        SYS_rt_sigtimedwait | SYS_nanosleep => &[Structure(1)],
        SYS_setitimer => &[Structure(2)],
        SYS_timer_settime | SYS_timerfd_settime | SYS_prlimit64 | SYS_clock_nanosleep => &[Structure(3)],
        // Their results overwrite their arguments.
        SYS_select | SYS_pselect6 => &[DescriptorSet(1), DescriptorSet(2), DescriptorSet(3), Structure(4)],
        _ => &[],
    }
}

/// Whether the call has done nothing when it fails with `EFAULT`.
#[inline]
pub const fn is_repeatable(number: c_long) -> bool {
    outputs(number).is_empty()
}

/// Any pointer may be bad, and is then left to the kernel.
pub(super) fn for_each_output(number: c_long, arguments: Arguments, visit: &dyn Fn(Range<usize>)) {
    let bytes = |start: usize, len_bytes: usize| {
        if start != 0 {
            visit(span(start, len_bytes));
        }
    };
    let array = |start: usize, count: usize, each_bytes: usize| {
        (0..count.min(UIO_MAXIOV as usize)).map(move |index| start.wrapping_add(index * each_bytes))
    };
    let vectors = |start: usize, count: usize| {
        let vectors = array(start, count, size_of::<iovec>()).map_while(read::<[usize; 2]>);
        vectors.for_each(|[base, len_bytes]| bytes(base, len_bytes));
    };
    let message = |start: usize| {
        // The words of a `msghdr`.
        if let Some([name, _, vector, count, control, control_bytes, _]) = read::<[usize; 7]>(start) {
            bytes(start, size_of::<mmsghdr>());
            bytes(name, STRUCTURE_BYTES_MAX);
            vectors(vector, count);
            bytes(control, control_bytes);
        }
    };
    let count = |at: usize| arguments[at] as u32 as usize;
    for output in outputs(number) {
        match *output {
            Structure(at) => bytes(arguments[at], STRUCTURE_BYTES_MAX),
            Buffer(at) => bytes(arguments[at], arguments[at + 1]),
            Vectors(at) => vectors(arguments[at], count(at + 1)),
            Message(at) => message(arguments[at]),
            Messages(at) => array(arguments[at], count(at + 1), size_of::<mmsghdr>()).for_each(message),
            DescriptorSet(at) => bytes(arguments[at], count(0).div_ceil(64) * 8),
        }
    }
}

pub(super) fn span(start: usize, len_bytes: usize) -> Range<usize> {
    start..start.saturating_add(len_bytes)
}
