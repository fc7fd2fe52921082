//! The endpoint's lock. It is taken four times for each message and hardly ever fought over.
//!
//! So it costs one atomic exchange where a mutex costs two, and whoever finds it taken just yields. The
//! checkpointer goes first: a thread that polls would otherwise have the lock again before the checkpointer has looked.

use rustix::thread::sched_yield;
use std::cell::UnsafeCell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// Some microseconds: longer than most stays inside.
const CHECKPOINTER_SPINS: u32 = 256;

pub(crate) struct Lock<T> {
    is_taken: AtomicBool,
    checkpointer_waits: AtomicBool,
    value: UnsafeCell<T>,
}

// SAFETY: one thread at a time gets at the value.
unsafe impl<T: Send> Sync for Lock<T> {}

pub(crate) struct Guard<'a, T>(&'a Lock<T>);

impl<T> Drop for Guard<'_, T> {
    #[inline]
    fn drop(&mut self) {
        self.0.is_taken.store(false, Release);
    }
}

impl<T> Guard<'_, T> {
    #[inline]
    pub(crate) fn value(&mut self) -> &mut T {
        // SAFETY: we changed the flag from false, so nobody else has the value until this is dropped.
        unsafe { &mut *self.0.value.get() }
    }
}

impl<T> Lock<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { is_taken: false.into(), checkpointer_waits: false.into(), value: value.into() }
    }

    #[inline]
    pub(crate) fn take(&self) -> Guard<'_, T> {
        while self.checkpointer_waits.load(Relaxed) || self.is_taken.swap(true, Acquire) {
            std::hint::cold_path();
            sched_yield();
        }
        Guard(self)
    }

    pub(crate) fn take_ahead_of_others(&self) -> Guard<'_, T> {
        self.checkpointer_waits.store(true, Relaxed);
        // If the checkpointer yielded to another rank, this one would stand still until that gave the core back.
        (0..CHECKPOINTER_SPINS)
            .take_while(|_| self.is_taken.load(Relaxed))
            .for_each(|_| std::hint::spin_loop());
        while self.is_taken.swap(true, Acquire) {
            sched_yield();
        }
        self.checkpointer_waits.store(false, Relaxed);
        Guard(self)
    }
}
