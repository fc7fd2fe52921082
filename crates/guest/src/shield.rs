//! Marks the stretches in which a thread runs our code.
//!
//! A shielded thread is not parked for a cut until it lowers its shield, so an image never holds one of
//! our locks or a half-made change. Detours let a shielded thread through: its calls are ours.

use std::arch::{asm, global_asm};
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed, Ordering::SeqCst, compiler_fence};

/// Asks a thread to stop for a cut. Programs count real-time signals up from the lowest or down from the
/// highest, so this one is the least likely to be wanted.
pub const PARK_SIGNAL: i32 = 55;

/// Atomic only because a signal handler on the same thread looks at it.
#[repr(C)]
struct ThreadState {
    depth: AtomicU32,
    park_owed: AtomicBool,
}

// `thread_local!` in a shared library goes through `__tls_get_addr`, which may call malloc. This is the
// initial-exec model, which stable Rust cannot ask for: one addition, and safe in a signal handler.
global_asm!(
    ".pushsection .tbss,\"awT\",@nobits",
    ".globl cutline_thread_state",
    ".hidden cutline_thread_state",
    ".type cutline_thread_state, @object",
    ".balign 8",
    "cutline_thread_state: .zero 8",
    ".popsection",
);

#[inline]
fn this_thread() -> &'static ThreadState {
    let state: *const ThreadState;
    // SAFETY: this is the psABI's sequence for the address of an initial-exec variable. All zeros are a
    // valid `ThreadState`, and the reference never leaves this file, so it does not outlive the thread.
    unsafe {
        asm!(
            "mov {0}, qword ptr fs:[0]",
            "add {0}, qword ptr [rip + cutline_thread_state@GOTTPOFF]",
            out(reg) state,
            options(nostack, readonly, pure),
        );
        &*state
    }
}

/// Shields nest. Whoever sleeps behind one must lower it when the sleep is interrupted.
#[must_use]
pub struct Shield(PhantomData<*const ()>);

impl Shield {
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

    /// True if a cut is waiting for this thread to lower its shield.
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
}

impl Drop for Shield {
    #[inline]
    fn drop(&mut self) {
        let state = this_thread();
        let depth = state.depth.load(Relaxed) - 1;
        compiler_fence(SeqCst);
        state.depth.store(depth, Relaxed);
        compiler_fence(SeqCst);
        if depth == 0 && state.park_owed.load(Relaxed) {
            park_now();
        }
    }
}

#[cold]
fn park_now() {
    let (process, thread) = (rustix::process::getpid(), rustix::thread::gettid());
    let arguments = [process.as_raw_pid() as usize, thread.as_raw_pid() as usize, PARK_SIGNAL as usize];
    // SAFETY: sending a signal touches no memory, and the handler that deferred it is still installed.
    unsafe { crate::detour::syscall(libc::SYS_tgkill, arguments) };
}
