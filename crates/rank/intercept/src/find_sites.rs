//! Finds a function's `syscall` instructions, and ahead of each a place for a jump.
//!
//! The instruction has two bytes, and a jump needs five. The safest place is one earlier instruction that is long
//! enough, usually the one that loads the call's number: then no instruction's start is lost, whoever jumps where.
//! Failing that, several short ones will do if none of the function's jumps can lead between them.

use crate::patch::{self, NEAR_JUMP_BYTES};
use crate::table;
use iced_x86::{Code, EncodingKind, FlowControl, Instruction, Mnemonic, OpKind, Register};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// `mov rax, 15; syscall`
const SIGRETURN: [u8; 9] = [0x48, 0xc7, 0xc0, 15, 0, 0, 0, 0x0f, 0x05];

const PADDING_BYTES_MAX: usize = 15;

/// One `syscall` instruction.
#[derive(Debug, PartialEq)]
pub(crate) struct Site {
    pub(crate) address: usize,
    pub(crate) lead_in: Option<LeadIn>,
    /// The call's number, if the code before the instruction says it.
    pub(crate) number: Option<u32>,
}

/// The instructions just before a `syscall`, whose first five bytes may be overwritten.
#[derive(Debug, PartialEq)]
pub(crate) struct LeadIn {
    pub(crate) address: usize,
    /// The length of the instructions that those five bytes touch.
    pub(crate) replaced_bytes: usize,
    /// Those five bytes lie within one instruction, so they can change while other threads run the function.
    pub(crate) is_one_instruction: bool,
    /// One of the function's jumps leads past their start.
    pub(crate) can_be_bypassed: bool,
}

/// `code` is one whole function, which lies at `address`.
pub(crate) fn in_function(code: &[u8], address: usize) -> Vec<Site> {
    // Debuggers and unwinders know the end of a signal handler by these bytes, so they stay. The table of functions
    // has it begin a byte early.
    if code.get(1..).is_some_and(|code| code.starts_with(&SIGRETURN)) {
        return Vec::new();
    }
    let instructions = Vec::from_iter(patch::decode(code, address));
    // Otherwise it holds data, which may have misled the decoder. The padding at its end may be anything.
    let is_understood = !instructions
        .iter()
        .any(|it| it.is_invalid() && it.ip() as usize + PADDING_BYTES_MAX < address + code.len());
    // A stub keeps only the lower 128 bits of each vector register.
    let uses_avx = instructions.iter().any(|it| it.encoding() != EncodingKind::Legacy);
    let calls = instructions.iter().enumerate().filter(|(_, it)| it.code() == Code::Syscall);
    let site = |(index, call): (usize, &Instruction)| Site {
        address: call.ip() as usize,
        lead_in: lead_in(&instructions, index).filter(|_| is_understood && !uses_avx),
        number: number_at(&instructions, index).filter(|_| is_understood),
    };
    calls.map(site).collect()
}

/// The address of each `syscall` instruction in `code`, and its call's number if that is known. Hand-written assembly
/// keeps tables among its code, in which the same two bytes occur by chance. A table is told by the invalid instructions
/// that soon turn up in it, but bytes that follow the loading of a call's number always count.
pub(crate) fn calls_among_data(code: &[u8], address: usize) -> Vec<(usize, Option<u32>)> {
    const NEIGHBOURS: usize = 64;
    let instructions = Vec::from_iter(patch::decode(code, address));
    let calls = instructions.iter().enumerate().filter(|(_, it)| it.code() == Code::Syscall);
    let call = |(index, call): (usize, &Instruction)| {
        let nearby =
            &instructions[index.saturating_sub(NEIGHBOURS)..instructions.len().min(index + NEIGHBOURS)];
        let is_data =
            |it: &Instruction| it.is_invalid() && it.ip() as usize + PADDING_BYTES_MAX < address + code.len();
        let number = number_at(&instructions, index);
        let is_code = number.is_some_and(|it| (it as usize) < table::NUMBERS) || !nearby.iter().any(is_data);
        is_code.then_some((call.ip() as usize, number))
    };
    calls.filter_map(call).collect()
}

/// For the instruction with this index.
fn lead_in(function: &[Instruction], index: usize) -> Option<LeadIn> {
    let (before, call) = (&function[..index], function[index].ip());
    let last_branch = before.iter().rposition(|it| it.flow_control() != FlowControl::Next);
    let straight = &before[last_branch.map_or(0, |last| last + 1)..];
    let can_be_bypassed = |first: &Instruction| {
        function.iter().any(|it| (first.ip() + 1..=call).contains(&it.near_branch_target()))
    };
    let has_jump_table = || function.iter().any(|it| it.flow_control() == FlowControl::IndirectBranch);
    let long = straight.iter().rfind(|it| it.len() >= NEAR_JUMP_BYTES);
    let several = || {
        let first = straight.iter().rfind(|it| call - it.ip() >= NEAR_JUMP_BYTES as u64);
        first.filter(|first| !can_be_bypassed(first) && !has_jump_table())
    };
    let first = long.filter(|first| !can_be_bypassed(first)).or_else(several).or(long)?;
    let last = straight.iter().find(|it| it.next_ip() >= first.ip() + NEAR_JUMP_BYTES as u64)?;
    Some(LeadIn {
        replaced_bytes: (last.next_ip() - first.ip()) as usize,
        address: first.ip() as usize,
        is_one_instruction: first.len() >= NEAR_JUMP_BYTES,
        can_be_bypassed: can_be_bypassed(first),
    })
}

/// The number of the call that the instruction with this index makes.
fn number_at(function: &[Instruction], index: usize) -> Option<u32> {
    constant_in(Register::RAX, &function[..index]).or_else(|| constant_on_every_path(function, index))
}

/// What an instruction leaves in a register.
enum Effect {
    Unchanged,
    Constant(u32),
    CopyOf(Register),
    Unknown,
}

fn effect_on(register: Register, it: &Instruction) -> Effect {
    let is_result = register == Register::RAX && matches!(it.mnemonic(), Mnemonic::Call | Mnemonic::Syscall);
    let only_reads = matches!(it.mnemonic(), Mnemonic::Cmp | Mnemonic::Test | Mnemonic::Push | Mnemonic::Pop);
    if !is_result && (it.op0_register().full_register() != register || only_reads) {
        return Effect::Unchanged;
    }
    match (it.mnemonic(), it.op1_kind()) {
        (Mnemonic::Mov, OpKind::Register) => Effect::CopyOf(it.op1_register().full_register()),
        (Mnemonic::Mov, _) => {
            it.try_immediate(1).map_or(Effect::Unknown, |value| Effect::Constant(value as u32))
        }
        (Mnemonic::Xor, OpKind::Register) if it.op0_register() == it.op1_register() => Effect::Constant(0),
        _ => Effect::Unknown,
    }
}

/// The constant that `instructions` last put into `register`, in the order of their addresses. That is how compilers
/// load a call's number, even when they do it ahead of a loop and by way of another register.
fn constant_in(mut register: Register, instructions: &[Instruction]) -> Option<u32> {
    for it in instructions.iter().rev() {
        match effect_on(register, it) {
            Effect::Unchanged => {}
            Effect::Constant(value) => return Some(value),
            Effect::CopyOf(source) => register = source,
            Effect::Unknown => break,
        }
    }
    None
}

/// Follows the function's jumps backwards, for code in which an exit that restores the register lies in between.
fn constant_on_every_path(function: &[Instruction], call: usize) -> Option<u32> {
    use FlowControl::{IndirectBranch, Return, UnconditionalBranch};
    let mut jumps = BTreeMap::<u64, Vec<usize>>::new();
    for (index, it) in function.iter().enumerate() {
        jumps.entry(it.near_branch_target()).or_default().push(index);
    }
    let (mut found, mut seen, mut open) = (None, BTreeSet::new(), vec![(call, Register::RAX)]);
    while let Some((index, register)) = open.pop() {
        // At the function's start, the register holds what the caller has passed.
        let is_padding = |it: &Instruction| it.mnemonic() == Mnemonic::Nop;
        let above = function[..index].iter().rposition(|it| !is_padding(it))?;
        let falls = !matches!(function[above].flow_control(), Return | UnconditionalBranch | IndirectBranch);
        let jumps =
            function[above + 1..=index].iter().filter_map(|it| jumps.get(&it.ip())).flatten().copied();
        let mut before = Vec::from_iter(jumps);
        // A call that never returns, as for a failed assertion, is followed by padding and then by the target of a jump.
        let is_dead_end =
            function[above].mnemonic() == Mnemonic::Call && above + 1 < index && !before.is_empty();
        before.extend((falls && !is_dead_end).then_some(above));
        // Then it is entered through a table, or from a part of the function that lies elsewhere.
        if before.is_empty() {
            return None;
        }
        for index in before.into_iter().filter(|&index| seen.insert((index, register))) {
            let it = &function[index];
            let is_popped = it.mnemonic() == Mnemonic::Pop && it.op0_register() == register;
            match effect_on(register, it) {
                Effect::Unchanged if !is_popped => open.push((index, register)),
                Effect::CopyOf(source) => open.push((index, source)),
                Effect::Constant(value) if *found.get_or_insert(value) == value => {}
                _ => return None,
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    const AT: usize = 0x1000;
    const MOV_EAX_202: &[u8] = &[0xb8, 202, 0, 0, 0];
    const MOV_R8D_202: &[u8] = &[0x41, 0xb8, 202, 0, 0, 0];
    const MOV_EAX_R8D: &[u8] = &[0x44, 0x89, 0xc0];
    const XOR_EDI_EDI: &[u8] = &[0x31, 0xff];

    fn jump_back(bytes: i8) -> [u8; 2] {
        [0xeb, (-bytes - 2) as u8]
    }

    fn only_site(pieces: &[&[u8]]) -> Site {
        let [site] = in_function(&pieces.concat(), AT).try_into().unwrap();
        site
    }

    #[test]
    fn the_jump_replaces_the_nearest_instruction_that_is_long_enough() {
        let site = only_site(&[MOV_R8D_202, MOV_EAX_202, XOR_EDI_EDI, &SYSCALL]);
        assert_eq!(
            site.lead_in,
            Some(LeadIn {
                address: AT + 6,
                replaced_bytes: 5,
                is_one_instruction: true,
                can_be_bypassed: false
            })
        );
        assert_eq!((site.address, site.number), (AT + 13, Some(202)));
    }

    #[test]
    fn in_a_loop_it_replaces_several_short_ones() {
        let site = only_site(&[MOV_R8D_202, XOR_EDI_EDI, MOV_EAX_R8D, &SYSCALL, &jump_back(7)]);
        assert_eq!(site.lead_in.map(|it| (it.address, it.can_be_bypassed)), Some((AT + 6, false)));
        assert_eq!(site.number, Some(202));
    }

    #[test]
    fn but_never_one_that_is_the_target_of_a_jump() {
        let site = only_site(&[MOV_R8D_202, XOR_EDI_EDI, MOV_EAX_R8D, &SYSCALL, &jump_back(5)]);
        assert_eq!(site.lead_in.map(|it| (it.address, it.can_be_bypassed)), Some((AT, true)));
    }

    /// As in GCC 16's OpenMP runtime.
    #[test]
    fn the_number_is_followed_past_an_exit_that_restores_its_register() {
        let (load_r8, leave, jump_over_exit) = ([0x4c, 0x8b, 0x04, 0x24], [0xc3], [0x74, 5]);
        let exit_and_call = [&jump_over_exit[..], &load_r8, &leave, MOV_EAX_R8D, &SYSCALL].concat();
        assert_eq!(only_site(&[MOV_R8D_202, &exit_and_call]).number, Some(202));
        let jump_over_loading = [0x74, 6];
        assert_eq!(only_site(&[&jump_over_loading, MOV_R8D_202, &exit_and_call]).number, None);
    }

    #[test]
    fn the_same_two_bytes_inside_another_instruction_are_no_call() {
        assert_eq!(in_function(&[0xb8, 0x0f, 0x05, 0, 0, 0xc3], AT), []);
    }

    #[test]
    fn a_function_that_uses_avx_is_left_alone() {
        let vzeroupper = [0xc5, 0xf8, 0x77];
        assert_eq!(only_site(&[&vzeroupper, MOV_EAX_202, &SYSCALL]).lead_in, None);
    }
}
