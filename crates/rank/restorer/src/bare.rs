//! The little that a program needs from a C library: system calls, a way to fail, and `memcpy` and its kin.

#[path = "../../guest/src/syscall.rs"]
mod convention;

use core::arch::global_asm;
use core::fmt::{self, Write};
use cutline_restorer::EXIT_UNRESTORABLE;
use linux_raw_sys::general::{__NR_exit_group, __NR_read, __NR_write};

/// A failure comes back as a negated error number.
///
/// # Safety
/// The arguments must be right for the call.
pub(crate) unsafe fn syscall<const N: usize>(number: u32, arguments: [usize; N]) -> isize {
    // SAFETY: the caller's promise.
    unsafe { convention::bare(number.into(), arguments) }
}

/// A system call without which the restore cannot go on.
///
/// # Safety
/// As for [`syscall`].
pub(crate) unsafe fn must<const N: usize>(aim: &str, number: u32, arguments: [usize; N]) -> usize {
    // SAFETY: the caller's promise.
    let result = unsafe { syscall(number, arguments) };
    usize::try_from(result).unwrap_or_else(|_| fail(format_args!("cannot {aim} (error {})", -result)))
}

/// Reads until `buffer` is full or the file ends, and returns the count of bytes.
pub(crate) fn read_fully(aim: &str, fd: usize, buffer: &mut [u8]) -> usize {
    let mut filled = 0;
    while filled < buffer.len() {
        let rest = &mut buffer[filled..];
        // SAFETY: the kernel writes within `rest`.
        match unsafe { must(aim, __NR_read, [fd, rest.as_mut_ptr() as usize, rest.len()]) } {
            0 => break,
            count => filled += count,
        }
    }
    filled
}

pub(crate) fn fail(reason: fmt::Arguments) -> ! {
    let _ = writeln!(StandardError, "cutline-restorer: {reason}");
    loop {
        // SAFETY: ending the process touches no memory.
        unsafe { syscall(__NR_exit_group, [EXIT_UNRESTORABLE as usize]) };
    }
}

struct StandardError;

impl Write for StandardError {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        // SAFETY: the kernel reads within `text`.
        unsafe { syscall(__NR_write, [2, text.as_ptr() as usize, text.len()]) };
        Ok(())
    }
}

#[panic_handler]
fn panic(info: &core::panic::PanicInfo) -> ! {
    fail(format_args!("{info}"))
}

// The compiler calls these. Written in Rust, they would be compiled into calls to themselves.
global_asm!(
    ".globl memcpy, memset, memcmp, bcmp, rust_eh_personality",
    "memcpy: mov rax, rdi; mov rcx, rdx; rep movsb; ret",
    "memset: mov r8, rdi; mov eax, esi; mov rcx, rdx; rep stosb; mov rax, r8; ret",
    "memcmp: bcmp: mov rcx, rdx; xchg rsi, rdi; xor eax, eax; repe cmpsb; seta al; setb cl",
    "sub al, cl; movsx eax, al; ret",
    // Named by the precompiled `core`, and never called, as nothing unwinds.
    "rust_eh_personality: ud2",
);
