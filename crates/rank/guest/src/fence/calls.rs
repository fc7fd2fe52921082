//! Keeps system calls from noticing fences. Where a store would fault, the kernel fails the call instead.
//!
//! Most calls have then done nothing, and are made again. Those in [`outputs`](super::outputs) would have had their
//! effect, so they are made once, and no fence stands in their way from their start to their end.

#![allow(non_upper_case_globals, reason = "the names of system calls are the C library's")]

use super::outputs::{for_each_output, is_repeatable, span};
use super::{admit, any_stands, is_in_use, lift, vacate};
use crate::CriticalSection;
use crate::detour::Arguments;
use crate::syscall::bare;
use libc::*;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, compiler_fence};

/// The call that a thread is making and must not repeat. It is kept by value, since a handler may jump out of the call.
struct CallInProgress {
    is_set: AtomicBool,
    number: AtomicI64,
    arguments: [AtomicUsize; 6],
}

crate::per_thread!(unsafe fn call_in_progress() -> &CallInProgress = "cutline_call_in_progress");

impl CallInProgress {
    #[inline]
    fn get(&self) -> Option<(c_long, Arguments)> {
        let call = || (self.number.load(Relaxed), self.arguments.each_ref().map(|it| it.load(Relaxed)));
        self.is_set.load(Relaxed).then(call)
    }

    #[inline]
    fn set(&self, call: Option<(c_long, Arguments)>) {
        // A signal handler that comes in between, and makes a call of its own, overwrites the fields.
        while self.get() != call {
            self.is_set.store(false, Relaxed);
            compiler_fence(SeqCst);
            if let Some((number, arguments)) = call {
                self.number.store(number, Relaxed);
                self.arguments.iter().zip(arguments).for_each(|(slot, it)| slot.store(it, Relaxed));
                compiler_fence(SeqCst);
                self.is_set.store(true, Relaxed);
            }
            compiler_fence(SeqCst);
        }
    }
}

/// `enter` enters the kernel.
///
/// # Safety
/// The arguments must be right for the call.
#[inline]
pub(crate) unsafe fn make(
    number: c_long,
    arguments: Arguments,
    enter: impl Fn(c_long, Arguments) -> isize,
) -> isize {
    // SAFETY: the caller's promise.
    unsafe {
        if matches!(number, SYS_mmap | SYS_munmap | SYS_mremap | SYS_mprotect | SYS_madvise) {
            return rearrange(number, arguments);
        }
        if !is_repeatable(number) {
            return make_once(number, arguments, enter);
        }
        loop {
            let result = enter(number, arguments);
            if result != -EFAULT as isize || !is_in_use() || only_reads(number) || !admit(&arguments) {
                return result;
            }
        }
    }
}

#[inline]
fn make_once(number: c_long, arguments: Arguments, enter: impl Fn(c_long, Arguments) -> isize) -> isize {
    // If this is a signal handler, the kernel may restart the call that it has interrupted.
    let interrupted = call_in_progress().get();
    let begin = |call| {
        call_in_progress().set(call);
        if any_stands() {
            make_way();
        }
    };
    begin(Some((number, arguments)));
    let result = enter(number, arguments);
    // No cut comes behind a shield, and our own code may be taking a panel down.
    if CriticalSection::is_raised() {
        call_in_progress().set(interrupted)
    } else {
        begin(interrupted)
    }
    result
}

/// Whether a thread that has just sat out a cut has to [`make_way`] before it goes on.
pub fn is_call_in_progress() -> bool {
    any_stands() && call_in_progress().get().is_some()
}

/// Lifts the fences from all that this thread's call in progress may write.
#[cold]
pub fn make_way() {
    if let Some((number, arguments)) = call_in_progress().get() {
        for_each_output(number, arguments, &lift);
    }
}

fn only_reads(number: c_long) -> bool {
    matches!(number, SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2)
}

/// No panel may outlive its mapping, or stand where the program sets the access itself.
unsafe fn rearrange(number: c_long, arguments: Arguments) -> isize {
    // Our own memory is never fenced.
    let (is_ours, _shield) = (CriticalSection::is_raised(), CriticalSection::raise());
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
