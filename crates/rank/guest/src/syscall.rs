//! The kernel's calling convention. The restorer, which cannot link this crate, compiles this file too.

/// Makes a system call and nothing else. A failure comes back as a negated error number.
///
/// # Safety
/// The arguments must be right for the call.
#[inline]
pub(crate) unsafe fn bare<const N: usize>(number: i64, arguments: [usize; N]) -> isize {
    let argument = |index: usize| arguments.get(index).copied().unwrap_or(0);
    let result: isize;
    // SAFETY: this is the kernel's calling convention; the call's effects are the caller's concern.
    unsafe {
        core::arch::asm!(
            "syscall",
            inlateout("rax") number as isize => result,
            in("rdi") argument(0), in("rsi") argument(1), in("rdx") argument(2),
            in("r10") argument(3), in("r8") argument(4), in("r9") argument(5),
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
    }
    result
}
