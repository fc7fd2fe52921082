//! Keeps the program from noticing that it was stopped, or that it now lives in another process.
//!
//! These are handlers of system calls, and a few replacements for functions of the C library. The table of
//! `cutline-intercept` leads to them. A handler takes a call's number and arguments, and returns what the kernel would.

pub mod addressed;
pub mod cancel;
pub mod clocks;
pub mod deadlines;
pub mod deaths;
pub mod faults;
mod group_signal;
pub mod handlers;
pub mod host_name;
pub mod ids;
pub mod notice;
pub mod other_trees;
pub mod pthread;
pub mod random;
mod restart;
mod senders;
pub mod stacks;
pub mod timerfd;
pub mod usage;
pub mod waits;

pub use crate::process::actions::{Action, Handler};

/// Calls the function that an interposer hides. It is looked up on first use, since a process that
/// is no part of the job skips our setup.
macro_rules! original {
    ($name:ident($($argument:expr),*) -> $result:ty) => {{
        static ENTRY: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
        let entry = $crate::continuity::next_definition(&ENTRY, concat!(stringify!($name), "\0"));
        std::mem::transmute::<usize, unsafe extern "C" fn($(original!(@any $argument)),*) -> $result>(entry)($($argument),*)
    }};
    (@any $argument:expr) => { _ };
}

use original;

fn next_definition(cache: &std::sync::atomic::AtomicUsize, name: &str) -> usize {
    use std::sync::atomic::Ordering::Relaxed;
    if cache.load(Relaxed) == 0 {
        // SAFETY: `original!` terminates the name.
        let entry = unsafe {
            match name {
                // Before glibc 2.36, `dlsym` would find the version for conditions of another layout.
                "pthread_cond_timedwait\0" => {
                    libc::dlvsym(libc::RTLD_NEXT, name.as_ptr().cast(), c"GLIBC_2.3.2".as_ptr())
                }
                _ => libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()),
            }
        };
        if entry.is_null() {
            let name = name.trim_end_matches('\0');
            cutline_guest::complain(format_args!("the program calls {name}, which this C library lacks"));
            std::process::abort();
        }
        cache.store(entry as usize, Relaxed);
    }
    cache.load(Relaxed)
}

pub(crate) fn install() {
    host_name::install();
    ids::install();
    pthread::install();
    handlers::install();
}
