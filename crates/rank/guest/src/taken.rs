//! Says in which life a call has taken a signal, so that its sender is translated by that life's table.
//!
//! Such a call may wait for ever, so a restore can come before it, within it or right after it.

use crate::detour::Arguments;
use crate::identity::{Ids, Pair, TABLE};
use std::arch::{asm, naked_asm};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

crate::per_thread!(unsafe fn last_table() -> &AtomicPtr<Pair> = "cutline_table_of_last_call");

/// Where [`call_and_load`] goes on after its `syscall`, and where it returns.
const LOAD_OFFSET: usize = 2;
const RETURN_OFFSET: usize = 9;

#[unsafe(naked)]
extern "C" fn call_and_load() {
    // Cancelling a thread unwinds through here.
    naked_asm!(".cfi_startproc", "syscall; mov rcx, [rip + {}]; ret", ".cfi_endproc", sym TABLE)
}

/// Like [`crate::detour::syscall`], for a call that may take a signal.
///
/// # Safety
/// The arguments must be right for the call.
#[inline]
pub unsafe fn syscall<const N: usize>(number: libc::c_long, arguments: [usize; N]) -> isize {
    let enter = |number: libc::c_long, [a, b, c, d, e, f]: Arguments| {
        let (result, table): (isize, *mut Pair);
        // SAFETY: the caller's promise. The routine changes no more than a system call does.
        unsafe {
            asm!(
                "call {}", sym call_and_load, inout("rax") number as isize => result,
                in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
                out("rcx") table, out("r11") _,
            );
        }
        last_table().store(table, Relaxed);
        result
    };
    let arguments = std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0));
    // SAFETY: the caller's promise.
    unsafe { crate::fence::calls::make(number, arguments, enter) }
}

/// The table under which this thread's last [`syscall`] has returned.
pub fn ids() -> Ids {
    Some(last_table().load(Relaxed)).filter(|it| !it.is_null()).map_or_else(Ids::now, |it| Ids(it))
}

/// What a signal handler has found on entry. It may make calls of its own, and be restored.
#[derive(Clone, Copy)]
pub struct Interruption {
    ids: Ids,
    last_table: *mut Pair,
}

impl Interruption {
    pub fn begin() -> Self {
        Self { ids: Ids::now(), last_table: last_table().load(Relaxed) }
    }

    pub fn end(self, context: &mut libc::ucontext_t) {
        last_table().store(self.last_table, Relaxed);
        let (start, registers) = (call_and_load as *const () as usize, &mut context.uc_mcontext.gregs);
        if registers[libc::REG_RIP as usize] as usize == start + LOAD_OFFSET {
            registers[libc::REG_RCX as usize] = self.ids.0 as i64;
            registers[libc::REG_RIP as usize] = (start + RETURN_OFFSET) as i64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offsets_are_those_of_the_routine() {
        // SAFETY: it is that long.
        let code = unsafe { *(call_and_load as *const [u8; RETURN_OFFSET + 1]) };
        assert_eq!((&code[..LOAD_OFFSET], code[RETURN_OFFSET]), (&[0x0f, 0x05][..], 0xc3));
    }
}
