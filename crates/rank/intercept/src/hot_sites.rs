//! Spares the trap to a library that waits and wakes by inline assembly, as GCC's OpenMP runtime does at every barrier.
//!
//! A `syscall` instruction that has been trapped a few times for `futex` or `sched_yield` is rewritten like those of the
//! C library. Nothing is known of the code around it, so its stub keeps every register and the flags, and runs no code
//! but [`wait_or_wake`]. If rewriting is not possible, the instruction goes on being trapped.

use crate::find_sites::{self, SYSCALL};
use crate::object::Object;
use crate::patch;
use crate::sites::Rewrite;
use cutline_guest::CriticalSection;
use std::arch::naked_asm;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::SeqCst};

const TRAPS_BEFORE_REWRITING: u16 = 16;

/// By the instruction's address. The counts wrap, so instructions that share one all get their turn.
static TRAPS: [AtomicU16; 509] = [const { AtomicU16::new(0) }; _];
/// One thread rewrites at a time, and the others do not wait for it.
static IS_BUSY: AtomicBool = AtomicBool::new(false);

pub(crate) fn count_trap(after_call: usize, number: libc::c_long) {
    if !matches!(number, libc::SYS_futex | libc::SYS_sched_yield) {
        return;
    }
    // Again at each doubling, since another thread may have been rewriting.
    let traps = TRAPS[after_call % TRAPS.len()].fetch_add(1, SeqCst);
    if traps >= TRAPS_BEFORE_REWRITING && traps.is_power_of_two() {
        let _shield = CriticalSection::raise();
        if !IS_BUSY.swap(true, SeqCst) {
            rewrite(after_call - SYSCALL.len());
            IS_BUSY.store(false, SeqCst);
        }
    }
}

/// For a forked child, which must not ask the loader: another thread may have held its lock.
pub(crate) fn stop_rewriting() {
    IS_BUSY.store(true, SeqCst);
}

fn rewrite(address: usize) -> Option<()> {
    let object = Object::around(address)?;
    let function = object.function_around(address)?;
    // SAFETY: this thread is running that code, so it stays loaded, and no other thread is changing it.
    let mut sites = find_sites::in_function(unsafe { patch::bytes(&function) }, function.start);
    sites.retain(|site| {
        site.address == address && site.lead_in.as_ref().is_some_and(|it| it.is_one_instruction)
    });
    sites.first()?;
    let rewrite = Rewrite::new(&object, &sites, wait_or_wake as *const () as usize).ok()?;
    // SAFETY: the code is writable.
    object.while_writable(|| unsafe { rewrite.apply() }).ok()
}

/// Stands for a `syscall` instruction, the address after which is in `rcx`. It makes `sched_yield`, `FUTEX_WAIT` and
/// `FUTEX_WAKE`, whose rows say that they pass, and goes back to the instruction itself with any other call.
#[unsafe(naked)]
extern "C" fn wait_or_wake() {
    naked_asm!(
        ".cfi_startproc",
        ".cfi_def_cfa rsp, 0",
        ".cfi_register rip, rcx",
        "lea rsp, [rsp - 128]",
        ".cfi_def_cfa_offset 128",
        "push rcx",
        ".cfi_def_cfa_offset 136",
        ".cfi_offset rip, -136",
        "pushfq",
        ".cfi_def_cfa_offset 144",
        "cmp eax, {sched_yield}",
        "je 2f",
        "cmp eax, {futex}",
        "jne 3f",
        // The two operations are 0 and 1, with or without the flag for a private futex.
        "test esi, ~0x81",
        "jz 2f",
        "3: sub qword ptr [rsp + 8], 2",
        "jmp 4f",
        "2: syscall",
        "4: popfq",
        ".cfi_def_cfa_offset 136",
        "pop rcx",
        ".cfi_def_cfa_offset 128",
        ".cfi_register rip, rcx",
        "lea rsp, [rsp + 128]",
        ".cfi_def_cfa_offset 0",
        "jmp rcx",
        ".cfi_endproc",
        sched_yield = const libc::SYS_sched_yield,
        futex = const libc::SYS_futex,
    )
}
