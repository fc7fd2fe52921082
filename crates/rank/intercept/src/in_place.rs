//! Makes a call with the caller's own registers and stack, after the signal handler has returned.
//!
//! `rt_sigreturn` reads the stack, and the child of `vfork` or a new thread
//! cannot return through the handler. The instruction has to lie in our code, and what follows it has to find the
//! way back with no register and no stack to go by. So each place that makes such calls is given a trampoline of its own.

use crate::refusal::refuse;
use crate::sigsys::OURS;
use crate::user_dispatch::{OWN_CODE, PR_SET_SYSCALL_USER_DISPATCH};
use std::arch::naked_asm;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The C library has five such places.
const TRAMPOLINES: usize = 256;
/// `syscall`, `mov rcx, [rip + ...]`, and a `jmp` with a displacement of four bytes.
const TRAMPOLINE_BYTES: usize = 2 + 7 + 5;
/// The code that all of them go on with.
const TAIL_BYTES: usize = 192;

/// Where each trampoline goes on, or zero if it is free. None is ever given back.
static DESTINATIONS: [AtomicUsize; TRAMPOLINES] = [const { AtomicUsize::new(0) }; _];

/// The address of code that makes the system call in `rax` and then jumps to `destination`.
pub(crate) fn trampoline_to(destination: usize) -> usize {
    let claim = |slot: &AtomicUsize| {
        slot.compare_exchange(0, destination, SeqCst, SeqCst).err().is_none_or(|it| it == destination)
    };
    let Some(index) = DESTINATIONS.iter().position(claim) else {
        refuse("clone", "it has done from too many places in its code", "use the C library's functions");
    };
    trampolines as *const () as usize + index * TRAMPOLINE_BYTES
}

/// No restore may come between a call and the translation of its result.
pub(crate) fn install() {
    let start = trampolines as *const () as usize;
    cutline_image::forbid_parking_in(start..start + TRAMPOLINES * TRAMPOLINE_BYTES + TAIL_BYTES);
}

/// A child's id is turned into the one that the program is to know.
///
/// A result of zero may mean that this is a new thread or process, whose calls are not trapped yet and whose handlers
/// may have been reset. Seeing to that does no harm otherwise. `rcx` and `r11` are lost in any system call.
#[unsafe(naked)]
extern "C" fn trampolines() {
    naked_asm!(
        ".set .Lcutline_trampoline, 0",
        ".rept {count}",
        "syscall",
        "mov rcx, [rip + {destinations} + 8 * .Lcutline_trampoline]",
        ".byte 0xe9",
        ".long 2f - . - 4",
        ".set .Lcutline_trampoline, .Lcutline_trampoline + 1",
        ".endr",
        // Nothing here may change the flags.
        "2: xchg rax, rcx",
        "jrcxz 3f",
        "xchg rax, rcx",
        "lea rsp, [rsp - 128]; pushfq",
        "mov r11, [rip + {ids}]",
        "4: cmp dword ptr [r11], 0; je 5f",
        "add r11, 8; cmp eax, [r11 - 8]; jne 4b",
        "mov eax, [r11 - 4]",
        "5: popfq; lea rsp, [rsp + 128]",
        "jmp rcx",
        "3: lea rsp, [rsp - 128]",
        "push rax; push rdi; push rsi; push rdx; push r10; push r8",
        "mov eax, {sigaction}; mov edi, {sigsys}; lea rsi, [rip + {action}]; mov edx, 0; mov r10d, 8",
        "syscall",
        "mov eax, {prctl}; mov edi, {dispatch}; mov rsi, [rip + {own_code} + 16]; mov r8d, 0",
        "mov rdx, [rip + {own_code}]; mov r10, [rip + {own_code} + 8]",
        "syscall",
        "pop r8; pop r10; pop rdx; pop rsi; pop rdi; pop rcx",
        "lea rsp, [rsp + 128]",
        "mov eax, 0",
        "jmp rcx",
        ".org 2b + {tail}, 0xcc",
        tail = const TAIL_BYTES,
        ids = sym cutline_guest::identity::TABLE,
        count = const TRAMPOLINES,
        destinations = sym DESTINATIONS,
        sigaction = const libc::SYS_rt_sigaction,
        sigsys = const libc::SIGSYS,
        action = sym OURS,
        prctl = const libc::SYS_prctl,
        dispatch = const PR_SET_SYSCALL_USER_DISPATCH,
        own_code = sym OWN_CODE,
    )
}
