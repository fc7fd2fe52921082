//! A place in a thread's execution from which a new thread can go on, in a process restored from an image.

use std::arch::naked_asm;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A stack pointer. The registers that a call must preserve lie just above it.
#[derive(Default)]
#[repr(transparent)]
pub(crate) struct ResumePoint(AtomicUsize);

#[derive(PartialEq)]
#[repr(u8)]
pub(crate) enum Life {
    Same = 0,
    Restored = 1,
}

impl ResumePoint {
    /// Runs `work`. In an image taken meanwhile, the rest of `work` is skipped and this returns
    /// [`Life::Restored`]. Unlike with `setjmp`, each process sees one return, so the compiler is not misled.
    pub(crate) fn during(&self, mut work: &mut dyn FnMut()) -> Life {
        extern "C" fn run(work: &mut &mut dyn FnMut()) {
            work();
        }
        mark_and_call(&mut work, run, self)
    }

    /// Free stack just below the mark, aligned for a call.
    pub(crate) fn stack_top(&self) -> usize {
        self.0.load(Relaxed)
    }
}

#[unsafe(naked)]
extern "C" fn mark_and_call(
    work: &mut &mut dyn FnMut(),
    run: extern "C" fn(&mut &mut dyn FnMut()),
    bookmark: &ResumePoint,
) -> Life {
    naked_asm!(
        "push rbp; push rbx; push r12; push r13; push r14; push r15; push rax",
        "mov [rdx], rsp",
        "call rsi",
        "add rsp, 56",
        "xor eax, eax",
        "ret",
    )
}

/// Abandons this thread's stack and returns from the [`ResumePoint::during`] that the image caught.
///
/// # Safety
/// The thread that set the bookmark must be gone, and this one must have its thread pointer.
#[unsafe(naked)]
pub(crate) unsafe extern "C" fn go_on_from(bookmark: &ResumePoint) -> ! {
    naked_asm!(
        "mov rsp, [rdi]",
        "pop rax; pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "mov eax, 1",
        "ret",
    )
}

/// Calls `clone`. The new thread or process runs `start(argument)` on `stack_top`, and the caller gets its
/// id or a negated error number.
///
/// # Safety
/// The arguments must be right for `clone`, and `start` must be sound in what it makes.
#[unsafe(naked)]
pub(crate) unsafe extern "C" fn clone_onto(
    flags: usize,
    stack_top: usize,
    thread_pointer: usize,
    start: *const (),
    argument: *const (),
) -> isize {
    naked_asm!(
        // The call has no use for rdx and r10 here, and hands them on to the child.
        "mov r10, r8; mov r8, rdx; mov rdx, rcx",
        "mov eax, {clone}",
        "syscall",
        "test rax, rax",
        "jz 2f",
        "ret",
        "2: mov rdi, r10",
        "call rdx",
        "ud2",
        clone = const libc::SYS_clone,
    )
}
