//! The handler for system calls that the kernel has trapped: those of inline assembly, of the dynamic loader, of a second
//! C library and of the vDSO. The signal frame holds all of the caller's registers, so the call is made from here.

use crate::dispatch::{Outcome, dispatch};
use crate::refusal::refuse;
use crate::{hot_sites, in_place, sigsys, user_dispatch};
use cutline_guest::detour::{self, syscall};
use cutline_image::continuity::handlers;
use libc::{
    REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP, siginfo_t, ucontext_t,
};
use rustix::fs::{Dir, Mode, OFlags};
use rustix::io;

/// The `si_code` of a trapped call.
const SYS_USER_DISPATCH: i32 = 2;
/// An `si_code` that the kernel does not use. It asks a thread to have its calls trapped.
const ENABLE: i32 = -0x6375;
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

/// Libraries whose constructors ran before ours may have started threads, as OpenBLAS does. One that has the signal
/// blocked gets it when it next changes its mask.
pub(crate) fn enable_in_earlier_threads() -> io::Result<()> {
    // SAFETY: the variable is one byte.
    if detour::find(c"__libc_single_threaded").is_some_and(|flag| unsafe { *flag } != 0) {
        return Ok(());
    }
    // SAFETY: all zeros are a valid `siginfo_t`.
    let info = siginfo_with_code(unsafe { std::mem::zeroed() }, ENABLE);
    let process = rustix::process::getpid().as_raw_pid() as usize;
    for entry in Dir::new(rustix::fs::open(c"/proc/self/task", OFlags::CLOEXEC, Mode::empty())?)? {
        let thread = entry?.file_name().to_str().ok().and_then(|name| name.parse::<usize>().ok());
        if let Some(thread) = thread.filter(|&thread| thread != process) {
            let arguments = [process, thread, libc::SIGSYS as usize, &raw const info as usize];
            // SAFETY: the kernel only reads `info`. The call fails only for a thread that has ended.
            unsafe { syscall(libc::SYS_rt_tgsigqueueinfo, arguments) };
        }
    }
    Ok(())
}

fn siginfo_with_code(mut info: siginfo_t, code: i32) -> siginfo_t {
    info.si_code = code;
    info
}

/// Entered with every other signal blocked.
extern "C" fn on_sigsys(_: i32, info: &mut siginfo_t, context: &mut ucontext_t) {
    match info.si_code {
        SYS_USER_DISPATCH => {}
        ENABLE => return user_dispatch::enable_in_this_thread(),
        _ => return sigsys::deliver_to_program(info, context),
    }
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
    // SAFETY: the program's own call.
    handlers::outside_handler(context, |context| match unsafe { dispatch(number, arguments) } {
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
