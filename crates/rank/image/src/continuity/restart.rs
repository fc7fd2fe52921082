//! Lets a handler decide afterwards that its signal should have failed a call with `EINTR`.
//!
//! The other way round is impossible, since a call that has failed has lost its number.

use libc::{REG_RAX, REG_RCX, REG_RIP, REG_RSI, ucontext_t};

const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// If the kernel is about to repeat a call because of `SA_RESTART`, fails the call as it would have without.
pub(super) fn undo(context: &mut ucontext_t) {
    let registers = &mut context.uc_mcontext.gregs;
    let [at, after, number, operation] =
        [REG_RIP, REG_RCX, REG_RAX, REG_RSI].map(|it| registers[it as usize]);
    // The instruction leaves its own end in `rcx`, and a restart steps back to its start.
    let has_stepped_back = after == at + SYSCALL.len() as i64;
    // SAFETY: that is the code which was interrupted.
    if has_stepped_back && can_fail(number, operation as i32) && unsafe { *(at as *const [u8; 2]) } == SYSCALL
    {
        (registers[REG_RIP as usize], registers[REG_RAX as usize]) = (after, (-libc::EINTR).into());
    }
}

/// The others are repeated whatever the handler's flags are.
fn can_fail(number: libc::c_long, operation: i32) -> bool {
    match number {
        libc::SYS_futex => {
            matches!(operation & libc::FUTEX_CMD_MASK, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET)
        }
        libc::SYS_fork | libc::SYS_vfork | libc::SYS_clone | libc::SYS_clone3 => false,
        libc::SYS_execve | libc::SYS_execveat | libc::SYS_ptrace => false,
        _ => true,
    }
}
