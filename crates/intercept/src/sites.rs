//! Leads `syscall` instructions to the table without a trap, which would cost a microsecond.
//!
//! The instruction has two bytes, and a jump needs five. So the nearest earlier instruction that is long enough, usually
//! the one that loads the call's number, is replaced by a jump to a stub. The stub has a copy of the instructions from
//! there up to the `syscall`, and then jumps to [`enter`]. No other byte changes, so code that jumps into the middle of
//! that stretch still runs correctly, and its call is trapped.

use crate::dispatch::{Outcome, dispatch};
use crate::object::Object;
use crate::patch::{self, NEAR_JUMP_BYTES, PatchError};
use crate::table;
use cutline_guest::detour::Arguments;
use iced_x86::{Code, Instruction, Mnemonic, OpKind, Register};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::arch::naked_asm;
use std::ops::Range;

const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// One `syscall` instruction.
#[derive(Debug, PartialEq)]
struct Site {
    address: usize,
    /// Where the instructions begin that a stub can run in their place.
    movable_from: Option<usize>,
    /// A jump in the function leads past the start of those instructions.
    can_be_bypassed: bool,
    /// The call's number, if the code before the instruction says it.
    number: Option<u32>,
}

/// Stubs that are ready, and the jumps that will lead to them.
pub(crate) struct Rewrite {
    jumps: Vec<(usize, [u8; NEAR_JUMP_BYTES])>,
    first_unaccounted: Option<usize>,
}

impl Rewrite {
    /// `replaced` are the functions that will never run again.
    pub(crate) fn of_c_library(library: &Object, replaced: &[usize]) -> Result<Self, PatchError> {
        // SAFETY: the library's code is readable, and nobody is changing it.
        let candidates = memchr::memmem::find_iter(unsafe { patch::bytes(&library.code) }, &SYSCALL);
        let mut functions = Vec::from_iter(
            candidates.filter_map(|offset| library.function_around(library.code.start + offset)),
        );
        functions.dedup();
        functions.retain(|function| !replaced.contains(&function.start));
        // SAFETY: likewise.
        let sites_in = |function: &Range<usize>| find(unsafe { patch::bytes(function) }, function.start);
        Self::new(library, &Vec::from_iter(functions.iter().flat_map(sites_in)), enter as *const () as usize)
    }

    fn new(object: &Object, sites: &[Site], entry: usize) -> Result<Self, PatchError> {
        let (mut stubs, mut starts) = (Vec::new(), Vec::new());
        for site in sites {
            starts.push(stubs.len());
            if let Some(from) = site.movable_from {
                // SAFETY: the object's code is readable.
                stubs.extend(unsafe { patch::bytes(&(from..site.address)) });
                // movabs rcx, the address after the instruction
                stubs.extend([0x48, 0xb9].into_iter().chain((site.address + SYSCALL.len()).to_le_bytes()));
                stubs.extend(patch::far_jump(entry));
            }
        }
        let stubs = place_near(object, &stubs)?;
        let mut rewrite = Self { jumps: Vec::new(), first_unaccounted: None };
        for (site, start) in sites.iter().zip(starts) {
            let jump =
                site.movable_from.and_then(|from| Some((from, patch::near_jump(from, stubs + start)?)));
            let is_always_seen = jump.is_some() && !site.can_be_bypassed;
            if !is_always_seen && !site.number.is_some_and(table::may_go_unseen) {
                rewrite.first_unaccounted.get_or_insert(site.address - object.base);
            }
            rewrite.jumps.extend(jump);
        }
        Ok(rewrite)
    }

    /// The offset of an instruction that only a trap would catch, and whose call the table must see.
    pub(crate) fn first_unaccounted(&self) -> Option<usize> {
        self.first_unaccounted
    }

    /// # Safety
    /// The object's code must be writable.
    pub(crate) unsafe fn apply(&self) {
        // SAFETY: the caller's promise, and each jump lies within one instruction.
        self.jumps.iter().for_each(|(address, jump)| unsafe { patch::overwrite(*address, jump) });
    }
}

/// Returns the address of an executable copy. The kernel picks another place if the one below the object is taken.
fn place_near(object: &Object, code: &[u8]) -> rustix::io::Result<usize> {
    let (len_bytes, access) = (code.len().max(1), ProtFlags::READ | ProtFlags::WRITE);
    let wanted = object.base.saturating_sub(len_bytes.next_multiple_of(4096));
    // SAFETY: the mapping is fresh, and long enough.
    unsafe {
        let start = mmap_anonymous(wanted as _, len_bytes, access, MapFlags::PRIVATE)?;
        start.cast::<u8>().copy_from_nonoverlapping(code.as_ptr(), code.len());
        mprotect(start, len_bytes, MprotectFlags::READ | MprotectFlags::EXEC)?;
        Ok(start as usize)
    }
}

/// The sites of the function whose code lies at `address`.
fn find(code: &[u8], address: usize) -> Vec<Site> {
    let instructions = Vec::from_iter(patch::decode(code, address));
    // Its wider registers are not saved, and the decoder may have lost its way.
    let uses_avx = instructions.iter().any(Instruction::is_invalid);
    let site = |index: usize| {
        let (before, call) = (&instructions[..index], instructions[index].ip());
        let number = constant_in(Register::RAX, before);
        let movable =
            before.iter().rev().take_while(|it| is_movable(it)).find(|it| it.len() >= NEAR_JUMP_BYTES);
        // Debuggers and unwinders know the end of a signal handler by its bytes.
        let movable = movable.filter(|_| !uses_avx && number != Some(libc::SYS_rt_sigreturn as u32));
        let leads_into =
            |from: u64| instructions.iter().any(|it| (from + 1..=call).contains(&it.near_branch_target()));
        Site {
            address: call as usize,
            movable_from: movable.map(|it| it.ip() as usize),
            can_be_bypassed: movable.is_some_and(|it| leads_into(it.ip())),
            number: number.filter(|_| !uses_avx),
        }
    };
    (0..instructions.len()).filter(|&index| instructions[index].code() == Code::Syscall).map(site).collect()
}

/// Whether the instruction does the same at any address, and always goes on to the next.
fn is_movable(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    !instruction.is_ip_rel_memory_operand()
        && matches!(
            instruction.mnemonic(),
            Mov | Movsxd
                | Movsx
                | Movzx
                | Movaps
                | Movups
                | Movd
                | Movq
                | Movdqa
                | Movdqu
                | Pxor
                | Lea
                | Xor
                | Or
                | And
                | Not
                | Neg
                | Add
                | Sub
                | Sbb
                | Shl
                | Shr
                | Sar
                | Cmp
                | Test
                | Push
                | Pop
                | Nop
                | Endbr64
                | Cmove
                | Cmovne
                | Sete
                | Setne
        )
}

/// The constant that `instructions` last put into `register`, in the order of their addresses. That is how compilers
/// load a call's number, even when they do it ahead of a loop and by way of another register.
fn constant_in(register: Register, instructions: &[Instruction]) -> Option<u32> {
    let widened = |it: Register| match (Register::EAX..=Register::R15D).contains(&it) {
        true => Register::RAX + (it as u32 - Register::EAX as u32),
        false => it,
    };
    let sets_it = |it: &Instruction| {
        let is_result =
            register == Register::RAX && matches!(it.mnemonic(), Mnemonic::Call | Mnemonic::Syscall);
        let only_reads =
            matches!(it.mnemonic(), Mnemonic::Cmp | Mnemonic::Test | Mnemonic::Push | Mnemonic::Pop);
        is_result || (widened(it.op0_register()) == register && !only_reads)
    };
    let index = instructions.iter().rposition(sets_it)?;
    let last = &instructions[index];
    match (last.mnemonic(), last.op1_kind()) {
        (Mnemonic::Mov, OpKind::Register) => {
            constant_in(widened(last.op1_register()), &instructions[..index])
        }
        (Mnemonic::Mov, _) => last.try_immediate(1).ok().map(|value| value as u32),
        (Mnemonic::Xor, OpKind::Register) if last.op0_register() == last.op1_register() => Some(0),
        _ => None,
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
    match unsafe { dispatch((caller.number_then_result as i32).into(), caller.arguments) } {
        Outcome::Done(result) => caller.number_then_result = result,
        Outcome::ChildOnStack(stack) => (caller.number_then_result, caller.stack) = (0, stack),
        // The instruction itself is still there.
        Outcome::InPlace => caller.next_instruction -= SYSCALL.len(),
    }
}

/// Stands for a `syscall` instruction, the address after which is in `rcx`. It keeps the red zone and every register
/// that a system call keeps, but not the flags, which the C library's assembly gives up.
#[unsafe(naked)]
extern "C" fn enter() {
    naked_asm!(
        // Cancelling a thread unwinds through here.
        ".cfi_startproc",
        ".cfi_def_cfa rsp, 0",
        ".cfi_register rip, rcx",
        "mov r11, rsp",
        "lea rsp, [rsp - 128]",
        ".cfi_def_cfa_offset 128",
        "push rcx",
        ".cfi_def_cfa_offset 136",
        ".cfi_offset rip, -136",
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
        "call {make_call}",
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
    )
}
