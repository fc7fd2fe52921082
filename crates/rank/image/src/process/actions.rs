//! What happens on each signal, in the kernel's own terms.

use crate::kernel::call;
use libc::{siginfo_t, ucontext_t};
use rustix::io;

pub type Handler = extern "C" fn(i32, &mut siginfo_t, &mut ucontext_t);

const SA_RESTORER: u64 = 0x0400_0000;

/// The kernel's `struct sigaction`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Action {
    pub handler: usize,
    pub flags: u64,
    restorer: usize,
    pub mask: u64,
}

impl Action {
    pub fn new(handler: Handler, flags: u64, mask: u64) -> Self {
        Self::raw(handler as usize, flags | libc::SA_SIGINFO as u64, mask)
    }

    pub fn raw(handler: usize, flags: u64, mask: u64) -> Self {
        // Unwinders know a signal frame by exactly these bytes, and look up the one before them.
        #[unsafe(naked)]
        extern "C" fn restorer() {
            std::arch::naked_asm!("nop", "mov rax, 15", "syscall")
        }
        Self { handler, flags: flags | SA_RESTORER, restorer: restorer as *const () as usize + 1, mask }
    }

    pub fn of(signal: i32) -> io::Result<Self> {
        let mut action = Self::default();
        // SAFETY: this type is the kernel's `sigaction`.
        unsafe { call(libc::SYS_rt_sigaction, [signal as usize, 0, &raw mut action as usize, 8])? };
        Ok(action)
    }

    pub fn set(&self, signal: i32) -> io::Result<()> {
        let action = Self { mask: self.mask & !crate::kernel::NEVER_BLOCKED, ..*self };
        // SAFETY: this type is the kernel's `sigaction`.
        unsafe { call(libc::SYS_rt_sigaction, [signal as usize, &raw const action as usize, 0, 8]) }.map(drop)
    }

    pub fn has_handler(&self) -> bool {
        self.handler > libc::SIG_IGN
    }

    pub fn run(&self, signal: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
        if self.has_handler() {
            // SAFETY: the kernel passes these three to every handler, whether it takes them or not.
            unsafe { std::mem::transmute::<usize, Handler>(self.handler)(signal, info, context) }
        }
    }
}

pub(crate) fn catchable_signals() -> impl Iterator<Item = i32> {
    (1..=64).filter(|&signal| signal != libc::SIGKILL && signal != libc::SIGSTOP)
}

pub(super) struct Actions(Vec<Action>);

impl Actions {
    pub(super) fn note() -> io::Result<Self> {
        catchable_signals().map(Action::of).collect::<Result<_, _>>().map(Self)
    }

    pub(super) fn put_back(&self) -> io::Result<()> {
        catchable_signals().zip(&self.0).try_for_each(|(signal, action)| action.set(signal))
    }
}
