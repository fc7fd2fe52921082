//! Marks the stretches in which a thread runs our code.
//!
//! A shielded thread is not parked for a cut until it lowers its shield, so an image never holds one of
//! our locks or a half-made change. A shielded thread's system calls are ours, and are neither journalled nor refused.

use rustix::process::{Pid, getpid};
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed, Ordering::SeqCst, compiler_fence};

/// Asks a thread to stop for a cut. The C library reserves this signal for `setuid`, so it lets no program
/// block it, wait for it or handle it, and leaves it open in its own helper threads.
pub const PARK_SIGNAL: i32 = 33;

/// Atomic only because a signal handler on the same thread looks at it. Assembly code reads the depth.
#[repr(C)]
struct ThreadState {
    depth: AtomicU32,
    park_owed: AtomicBool,
    /// The signal whose handler has interrupted our code, or 0, and the depth at which it did.
    interruption: [AtomicU32; 2],
}

crate::per_thread!(unsafe fn this_thread() -> &ThreadState = "cutline_thread_state");

/// Shields nest. Whoever sleeps behind one must lower it when the sleep is interrupted.
#[must_use]
pub struct CriticalSection(PhantomData<*const ()>);

impl CriticalSection {
    #[inline]
    pub fn raise() -> Self {
        let state = this_thread();
        state.depth.store(state.depth.load(Relaxed) + 1, Relaxed);
        compiler_fence(SeqCst);
        Self(PhantomData)
    }

    #[inline]
    pub fn is_raised() -> bool {
        this_thread().depth.load(Relaxed) > 0
    }

    /// True if a cut, or one of the program's signal handlers, is waiting for this thread to lower its shield.
    #[inline]
    pub fn park_is_owed() -> bool {
        this_thread().park_owed.load(Relaxed)
    }

    /// For the handler of [`PARK_SIGNAL`]. If this returns true the handler should return at once: the
    /// signal will come again when the shield is lowered.
    pub fn defers_parking() -> bool {
        let deferred = Self::is_raised();
        this_thread().park_owed.store(deferred, Relaxed);
        deferred
    }

    /// Runs the program's handler for a signal that could not wait for the shield to come down. If the handler leaves
    /// by `longjmp`, the shield stays up, and the thread counts as interrupted from then on.
    pub fn run_handler(signal: i32, handler: impl FnOnce()) {
        let state = this_thread();
        let before = state.interruption.each_ref().map(|word| word.load(Relaxed));
        let set =
            |words: [u32; 2]| state.interruption.iter().zip(words).for_each(|(to, it)| to.store(it, SeqCst));
        if Self::is_raised() {
            set([signal as u32, state.depth.load(Relaxed)]);
        }
        handler();
        set(before);
    }

    /// The signal, if the program's own code is running behind a shield: see [`CriticalSection::run_handler`].
    #[inline]
    pub fn interruption() -> Option<i32> {
        let state = this_thread();
        let [signal, depth] = state.interruption.each_ref().map(|word| word.load(Relaxed));
        (signal != 0 && depth == state.depth.load(Relaxed)).then_some(signal as i32)
    }
}

impl Drop for CriticalSection {
    #[inline]
    fn drop(&mut self) {
        let state = this_thread();
        let depth = state.depth.load(Relaxed) - 1;
        compiler_fence(SeqCst);
        state.depth.store(depth, Relaxed);
        compiler_fence(SeqCst);
        if depth == 0 && state.park_owed.load(Relaxed) {
            ask_to_park(rustix::thread::gettid());
        }
    }
}

/// Sends [`PARK_SIGNAL`] to a thread of this process, as `SI_QUEUE`; the C library's own come as `SI_TKILL`.
#[cold]
pub fn ask_to_park(thread: Pid) {
    // SAFETY: all zeros are a valid `siginfo_t`.
    let mut info: libc::siginfo_t = unsafe { std::mem::zeroed() };
    info.si_code = libc::SI_QUEUE;
    let (process, thread) = (getpid().as_raw_pid() as usize, thread.as_raw_pid() as usize);
    let arguments = [process, thread, PARK_SIGNAL as usize, &raw const info as usize];
    // SAFETY: the kernel only reads `info`.
    unsafe { crate::detour::syscall(libc::SYS_rt_tgsigqueueinfo, arguments) };
}
