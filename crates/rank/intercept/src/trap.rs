//! The handler for system calls that the kernel has trapped: those of inline assembly, of the dynamic loader, of a second
//! C library and of the vDSO. The signal frame holds all of the caller's registers, so the call is made from here.

use crate::dispatch::{Outcome, dispatch_from};
use crate::refusal::refuse;
use crate::{hot_sites, in_place, sigsys};
use cutline_guest::detour::syscall;
use cutline_guest::signal_stack;
use cutline_image::continuity::handlers;
use libc::{
    REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP, siginfo_t, ucontext_t,
};
use rustix::io;

/// The `si_code` of a trapped call.
const SYS_USER_DISPATCH: i32 = 2;
const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;

/// The beginning of a `siginfo_t` for `SIGSYS`.
#[repr(C)]
struct Trapped {
    header: [i32; 4],
    address: usize,
    number: i32,
    architecture: u32,
}

pub(crate) fn install() -> io::Result<()> {
    sigsys::install(on_sigsys)
}

/// Entered with every other signal blocked.
extern "C" fn on_sigsys(_: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    if info.si_code != SYS_USER_DISPATCH {
        return sigsys::deliver_to_program(info, context);
    }
    signal_stack::go_on_with_room(make_call, info, context);
}

extern "C" fn make_call(_: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    // SAFETY: this is how the kernel fills in the information for a trapped call.
    let Trapped { number, architecture, .. } = unsafe { (&raw const *info).cast::<Trapped>().read() };
    if architecture != AUDIT_ARCH_X86_64 {
        let reason = "is a 32-bit system call, made with `int 0x80`";
        refuse(format_args!("system call {number}"), reason, "build the program for x86-64 alone");
    }
    let number = libc::c_long::from(number);
    let arguments = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9];
    let arguments = arguments.map(|register| context.uc_mcontext.gregs[register as usize] as usize);
    let after_call = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
    if handlers::is_in_vdso(context) {
        // SAFETY: the vDSO asks the kernel what it could not answer by itself, and its caller translates the answer.
        return set(context, REG_RAX, unsafe { syscall(number, arguments) } as usize);
    }
    let stack = context.uc_mcontext.gregs[REG_RSP as usize] as usize;
    // SAFETY: the program's own call.
    handlers::outside_handler(context, |context| match unsafe { dispatch_from(stack, number, arguments) } {
        Outcome::Done(result) => {
            set(context, REG_RAX, result as usize);
            hot_sites::count_trap(after_call, number);
        }
        Outcome::ChildOnStack(stack) => {
            set(context, REG_RAX, 0);
            set(context, REG_RSP, stack);
        }
        Outcome::InPlace => set(context, REG_RIP, in_place::trampoline_to(after_call)),
    });
}

fn set(context: &mut ucontext_t, register: i32, value: usize) {
    context.uc_mcontext.gregs[register as usize] = value as i64;
}
