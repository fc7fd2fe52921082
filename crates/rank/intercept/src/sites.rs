//! Leads `syscall` instructions to the table without a trap, which would cost a microsecond.
//!
//! A jump to a stub is written a little ahead of each, where [`find_sites`](crate::find_sites) has found room. The stub
//! has a copy of the instructions from there up to the `syscall`, and then jumps to [`enter`]. The `syscall` itself
//! stays, so code that jumps straight to it still runs correctly, and its call is trapped.

use crate::dispatch::{Outcome, dispatch_from};
use crate::find_sites::{self, SYSCALL, Site};
use crate::object::Object;
use crate::patch::{self, PatchError};
use crate::table;
use cutline_guest::c_library;
use cutline_guest::detour::Arguments;
use cutline_image::continuity::waits;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::arch::naked_asm;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const NOP: u8 = 0x90;
const MOVABS_RCX: [u8; 2] = [0x48, 0xb9];
const STUB_END_BYTES: usize = MOVABS_RCX.len() + 8 + patch::FAR_JUMP_BYTES;

/// From glibc 2.41 on, one instruction makes every call at which a thread can be cancelled, and the library tells by a
/// thread's address whether it is waiting there. This is the address after that instruction, or zero.
static AFTER_CANCELLATION_POINT: AtomicUsize = AtomicUsize::new(0);

/// Stubs that are ready, and the jumps that will lead to them.
pub(crate) struct Rewrite {
    jumps: Vec<(usize, Vec<u8>)>,
    first_unaccounted: Option<usize>,
}

impl Rewrite {
    /// `replaced` are the functions that will never run again.
    pub(crate) fn of_c_library(library: &Object, replaced: &[usize]) -> Result<Self, PatchError> {
        let code = library.listed_code();
        // SAFETY: the library's code is readable, and nobody is changing it.
        let candidates = memchr::memmem::find_iter(unsafe { patch::bytes(&code) }, &SYSCALL);
        let mut functions = Vec::from_iter(
            candidates.filter_map(|offset| library.function_around(library.code.start + offset)),
        );
        functions.dedup();
        functions.retain(|function| !replaced.contains(&function.start));
        let sites_in = |function: &Range<usize>| {
            let function = function.start..function.end.min(code.end);
            // SAFETY: likewise.
            find_sites::in_function(unsafe { patch::bytes(&function) }, function.start)
        };
        let sites = Vec::from_iter(functions.iter().flat_map(sites_in));
        if let Some(site) = sites.iter().find(|site| is_cancellation_point(library, site)) {
            AFTER_CANCELLATION_POINT.store(site.address + SYSCALL.len(), Relaxed);
        }
        Self::new(library, &sites, enter as *const () as usize)
    }

    /// The stubs jump to `entry`, with the address after their `syscall` in `rcx`.
    pub(crate) fn new(object: &Object, sites: &[Site], entry: usize) -> Result<Self, PatchError> {
        let lead_in_of = |site: &Site| site.lead_in.as_ref().map(|it| it.address..site.address);
        let len_bytes =
            sites.iter().filter_map(lead_in_of).map(|it| it.len() + STUB_END_BYTES).sum::<usize>().max(1);
        // The kernel picks another place if this one is taken.
        let wanted = object.base.saturating_sub(len_bytes.next_multiple_of(4096));
        // SAFETY: it is a fresh mapping.
        let stubs = unsafe {
            mmap_anonymous(wanted as _, len_bytes, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE)?
        };
        let (mut rewrite, mut next) = (Self { jumps: Vec::new(), first_unaccounted: None }, stubs as usize);
        for site in sites {
            let stub = Stub::new(site, next, entry);
            let is_always_seen =
                stub.is_some() && site.lead_in.as_ref().is_some_and(|it| !it.can_be_bypassed);
            if !is_always_seen && !site.number.is_some_and(table::may_go_unseen) {
                rewrite.first_unaccounted.get_or_insert(site.address - object.base);
            }
            if let Some(Stub { code, jump }) = stub {
                // SAFETY: the mapping has room for every stub.
                unsafe { (next as *mut u8).copy_from_nonoverlapping(code.as_ptr(), code.len()) };
                next += code.len();
                rewrite.jumps.push(jump);
            }
        }
        // SAFETY: the mapping is ours, and complete.
        unsafe { mprotect(stubs, len_bytes, MprotectFlags::READ | MprotectFlags::EXEC)? };
        Ok(rewrite)
    }

    /// The offset of an instruction that only a trap would catch, and whose call the table must see.
    pub(crate) fn first_unaccounted(&self) -> Option<usize> {
        self.first_unaccounted
    }

    /// # Safety
    /// The object's code must be writable.
    pub(crate) unsafe fn apply(&self) {
        // SAFETY: the caller's promise, and nothing jumps into the bytes that change.
        self.jumps.iter().for_each(|(address, jump)| unsafe { patch::overwrite(*address, jump) });
    }
}

/// The function has no symbol. Apart from `syscall`, it is the only short one that takes a call's number from its caller.
fn is_cancellation_point(library: &Object, site: &Site) -> bool {
    const FUNCTION_BYTES_MAX: usize = 80;
    let is_syscall = |start: usize| c_library::find(c"syscall") == Some(start as *mut u8);
    site.number.is_none()
        && !c_library::is_split()
        && library
            .function_around(site.address)
            .is_some_and(|it| it.len() <= FUNCTION_BYTES_MAX && !is_syscall(it.start))
}

struct Stub {
    code: Vec<u8>,
    /// Where the jump to the stub goes, and its bytes.
    jump: (usize, Vec<u8>),
}

impl Stub {
    /// None if the site has no room for a jump, or `address`, where the stub is to lie, is too far from it.
    fn new(site: &Site, address: usize, entry: usize) -> Option<Self> {
        let lead_in = site.lead_in.as_ref()?;
        // SAFETY: it is part of a loaded object's code.
        let original = unsafe { patch::bytes(&(lead_in.address..site.address)) };
        let mut code = patch::moved(original, lead_in.address, address)?;
        code.extend(MOVABS_RCX.into_iter().chain((site.address + SYSCALL.len()).to_le_bytes()));
        code.extend(patch::far_jump(entry));
        // With whole instructions after the jump, the function can be decoded again for another of its sites.
        let mut jump = patch::near_jump(lead_in.address, address)?.to_vec();
        jump.resize(lead_in.replaced_bytes, NOP);
        Some(Self { code, jump: (lead_in.address, jump) })
    }
}

/// The caller's registers, as [`enter`] keeps them on the stack.
#[repr(C)]
struct Registers {
    arguments: Arguments,
    number_then_result: isize,
    stack: usize,
    next_instruction: usize,
}

unsafe extern "C" fn make_call(caller: &mut Registers) {
    // SAFETY: the program's own call. The kernel reads only the lower half of the number.
    let call = || unsafe {
        dispatch_from(caller.stack, (caller.number_then_result as i32).into(), caller.arguments)
    };
    let is_cancellable = caller.next_instruction == AFTER_CANCELLATION_POINT.load(Relaxed);
    // SAFETY: no frame of ours has anything to drop while a call waits.
    match if is_cancellable { unsafe { waits::cancellable(call) } } else { call() } {
        Outcome::Done(result) => caller.number_then_result = result,
        Outcome::ChildOnStack(stack) => (caller.number_then_result, caller.stack) = (0, stack),
        Outcome::InPlace
            if matches!(
                caller.number_then_result as i64,
                libc::SYS_vfork | libc::SYS_clone | libc::SYS_clone3
            ) =>
        {
            caller.next_instruction = crate::in_place::trampoline_to(caller.next_instruction)
        }
        // The instruction itself is still there.
        Outcome::InPlace => caller.next_instruction -= SYSCALL.len(),
    }
}

/// Stands for a `syscall` instruction, the address after which is in `rcx`. It keeps the red zone and every register
/// that a system call keeps, but not the flags, which the C library's assembly gives up. A call for
/// which the table has nothing to do is made at once.
#[unsafe(naked)]
extern "C" fn enter() {
    naked_asm!(
        // Cancelling a thread unwinds through here.
        ".cfi_startproc",
        ".cfi_def_cfa rsp, 0",
        ".cfi_register rip, rcx",
        "lea rsp, [rsp - 128]",
        ".cfi_def_cfa_offset 128",
        "push rcx",
        ".cfi_def_cfa_offset 136",
        ".cfi_offset rip, -136",
        "cmp rcx, [rip + {after_cancellation_point}]",
        "je 4f",
        "cmp eax, {numbers}",
        "jae 4f",
        "lea r11, [rip + {needs_nothing}]",
        "mov ecx, eax",
        "cmp byte ptr [r11 + rcx], 0",
        "jne 3f",
        // `FUTEX_WAIT` and `FUTEX_WAKE` are 0 and 1, with or without the flag for a private futex.
        "cmp eax, {futex}",
        "jne 4f",
        "test esi, ~0x81",
        "jnz 4f",
        "3: push rax",
        ".cfi_def_cfa_offset 144",
        "syscall",
        "pop r11",
        ".cfi_def_cfa_offset 136",
        // The call has done nothing. A fence may be the cause, which the long way sees to.
        "cmp rax, -{efault}",
        "cmove rax, r11",
        "je 4f",
        ".cfi_remember_state",
        "pop rcx",
        ".cfi_def_cfa_offset 128",
        ".cfi_register rip, rcx",
        "lea rsp, [rsp + 128]",
        ".cfi_def_cfa_offset 0",
        "jmp rcx",
        ".cfi_restore_state",
        "4: mov rcx, [rsp]",
        "lea r11, [rsp + 136]",
        "push rbp",
        ".cfi_def_cfa_offset 144",
        ".cfi_offset rbp, -144",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "and rsp, -16",
        "sub rsp, 80 + 256",
        "mov [rsp], rdi; mov [rsp + 8], rsi; mov [rsp + 16], rdx",
        "mov [rsp + 24], r10; mov [rsp + 32], r8; mov [rsp + 40], r9",
        "mov [rsp + 48], rax; mov [rsp + 56], r11; mov [rsp + 64], rcx",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        "movaps [rsp + 80 + 16 * \\n], xmm\\n",
        ".endr",
        "mov rdi, rsp",
        "lea r11, [rip + {make_call}]",
        "call {call_with_room}",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        "movaps xmm\\n, [rsp + 80 + 16 * \\n]",
        ".endr",
        "mov rdi, [rsp]; mov rsi, [rsp + 8]; mov rdx, [rsp + 16]",
        "mov r10, [rsp + 24]; mov r8, [rsp + 32]; mov r9, [rsp + 40]",
        "mov rax, [rsp + 48]; mov r11, [rsp + 56]; mov rcx, [rsp + 64]",
        "mov rbp, [rbp]",
        ".cfi_def_cfa r11, 0",
        ".cfi_register rip, rcx",
        ".cfi_same_value rbp",
        "mov rsp, r11",
        "jmp rcx",
        ".cfi_endproc",
        make_call = sym make_call,
        call_with_room = sym cutline_guest::signal_stack::call_with_room,
        after_cancellation_point = sym AFTER_CANCELLATION_POINT,
        numbers = const table::NUMBERS,
        needs_nothing = sym table::NEEDS_NOTHING,
        futex = const libc::SYS_futex,
        efault = const libc::EFAULT,
    )
}
