//! Turns itself into the process whose image arrives on a pipe.
//!
//! The old process may have used any address that an ordinary program would, so this one is not ordinary.
//! It is linked at [`HOME`](cutline_restorer::HOME) with no C library, and runs on a stack of its own there.
//! It moves the kernel's vDSO next door, unmaps everything else, reads the image into place and jumps into
//! it. The code that it lands in unmaps the restorer and brings the threads back. No step needs a privilege.

#![no_std]
#![no_main]

mod bare;
mod files;
mod load;
mod vacate;

use core::arch::{asm, naked_asm};
use cutline_restorer::Header;
use linux_raw_sys::general::{__NR_arch_prctl, __NR_rt_sigprocmask, ARCH_SET_FS, SIG_SETMASK};

const STACK_BYTES: usize = 128 << 10;

#[repr(align(16))]
struct Stack(#[expect(dead_code, reason = "used through the stack pointer")] [u8; STACK_BYTES]);

static mut STACK: Stack = Stack([0; STACK_BYTES]);

#[unsafe(naked)]
#[unsafe(no_mangle)]
extern "C" fn _start() -> ! {
    naked_asm!("lea rsp, [rip + {} + {}]", "call {}", sym STACK, const STACK_BYTES, sym restore)
}

extern "C" fn restore() -> ! {
    let every_signal = u64::MAX;
    let arguments = [SIG_SETMASK as usize, &raw const every_signal as usize, 0, 8];
    // SAFETY: the call only reads the mask. Each thread gets its own back when it is thawed.
    unsafe { bare::must("block signals", __NR_rt_sigprocmask, arguments) };

    let header = load::header();
    let vdso = vacate::all_but_home();
    load::memory(&header);
    enter(&header, vdso)
}

fn enter(header: &Header, vdso: usize) -> ! {
    // SAFETY: the restorer has no thread-local variables, and the image is whole, so its entry point is
    // ready to be called on the stack that it set aside.
    unsafe {
        bare::must("set the thread pointer", __NR_arch_prctl, [ARCH_SET_FS as usize, header.thread_pointer]);
        asm!(
            "mov rsp, {}", "call {}",
            in(reg) header.stack_top, in(reg) header.entry, in("rdi") header.argument, in("rsi") vdso,
            options(noreturn),
        )
    }
}
