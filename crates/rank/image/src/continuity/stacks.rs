//! Tells [`signal_stack`] of each thread, and of the stacks that the C library makes.

use cutline_guest::signal_stack;
use libc::{pthread_attr_t, pthread_key_t, ucontext_t};
use rustix::process::{Resource, getrlimit};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;

/// Stands for a main stack without a limit. The kernel maps nothing else that near to it.
const MAIN_BYTES_MAX: u64 = 1 << 36;

static AT_THREAD_EXIT: OnceLock<pthread_key_t> = OnceLock::new();

/// For the main thread, once `sigaltstack` is intercepted.
pub fn begin_process() {
    extern "C" fn end_thread(_: *mut std::ffi::c_void) {
        signal_stack::end_thread();
    }
    let mut key = 0;
    // SAFETY: the destructor is sound on any thread.
    if unsafe { libc::pthread_key_create(&mut key, Some(end_thread)) } == 0 {
        AT_THREAD_EXIT.get_or_init(|| key);
    }
    signal_stack::begin_thread();
    let limit_bytes = getrlimit(Resource::Stack).current.unwrap_or(u64::MAX).min(MAIN_BYTES_MAX);
    signal_stack::note_stack((&raw const key as usize).saturating_sub(limit_bytes as usize)..usize::MAX);
}

/// For every other thread, before it runs any of the program's code.
pub fn begin_thread() {
    signal_stack::begin_thread();
    // SAFETY: the value only has to be other than null. For an early key this allocates nothing.
    AT_THREAD_EXIT.get().map(|&key| unsafe { libc::pthread_setspecific(key, std::ptr::dangling()) });
}

/// How large the stack of a new thread will be.
///
/// # Safety
/// The attributes are null or valid.
pub(super) unsafe fn size_of_new(attributes: *const pthread_attr_t) -> usize {
    // SAFETY: the caller's promise, and all zeros are what `pthread_attr_init` makes of the size: the default.
    unsafe {
        let (defaults, mut bytes) = (std::mem::zeroed(), 0);
        libc::pthread_attr_getstacksize(attributes.as_ref().unwrap_or(&defaults), &mut bytes);
        bytes
    }
}

/// For a new thread, whose descriptor lies at the top of its stack.
pub(super) fn note_size(bytes: usize) {
    // SAFETY: asking has no effect.
    let top = unsafe { libc::pthread_self() } as usize;
    signal_stack::note_stack(top.saturating_sub(bytes)..top);
}

/// It takes any number of arguments, and they all go on to the C library's.
#[unsafe(naked)]
pub extern "C" fn makecontext() {
    extern "C" fn note(context: &ucontext_t) -> usize {
        static ORIGINAL: AtomicUsize = AtomicUsize::new(0);
        signal_stack::note_coroutine(context.uc_stack.ss_sp as usize);
        super::next_definition(&ORIGINAL, "makecontext\0")
    }
    std::arch::naked_asm!(
        "push rax; push rdi; push rsi; push rdx; push rcx; push r8; push r9",
        "call {}; mov r11, rax",
        "pop r9; pop r8; pop rcx; pop rdx; pop rsi; pop rdi; pop rax",
        "jmp r11",
        sym note,
    )
}
