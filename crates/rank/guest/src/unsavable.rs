//! Why this process cannot be saved, if it has made a call whose effect no restore would bring back.
//!
//! Such effects outlast `fork` and `exec`, and so does the reason.

use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};

/// Holds the reason, for the programs that such a process starts or turns into.
pub const VARIABLE: &str = "CUTLINE_UNSAVABLE";

static REASON: AtomicPtr<String> = AtomicPtr::new(std::ptr::null_mut());

/// The first reason stays. It goes on from the process's name.
pub fn note(describe: impl FnOnce() -> String) {
    if reason().is_none() {
        REASON.store(Box::leak(Box::new(describe())), SeqCst);
    }
}

pub fn reason() -> Option<&'static str> {
    // SAFETY: it is null or comes from `Box::leak`.
    unsafe { REASON.load(SeqCst).as_ref() }.map(String::as_str)
}

/// Called once in each program that a rank starts.
pub fn inherit() {
    if let Ok(reason) = std::env::var(VARIABLE) {
        note(|| reason);
    }
}
