//! Carries out the code that compilers put on the stack when a nested procedure is passed as an argument.
//!
//! Such a trampoline loads constants into registers and jumps. Nothing else is understood, so it makes no system call.

use cutline_guest::pointers::is_readable;
use libc::{
    REG_R8, REG_R9, REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15, REG_RAX, REG_RBP, REG_RBX, REG_RCX,
    REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP,
};

/// By their numbers in an instruction.
const REGISTERS: [i32; 16] = [
    REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI, REG_R8, REG_R9, REG_R10, REG_R11,
    REG_R12, REG_R13, REG_R14, REG_R15,
];
/// GCC's longest has 28 bytes, and LLVM's 23.
const BYTES_MAX: usize = 32;
const ENDBR64: [u8; 4] = [0xf3, 0x0f, 0x1e, 0xfa];

type Registers = [libc::greg_t; 23];

/// Does to `registers` what the code at their instruction pointer would, up to its jump. False if it is no trampoline.
pub(crate) fn run(registers: &mut Registers) -> bool {
    let start = registers[REG_RIP as usize] as usize;
    // SAFETY: the bytes are readable.
    let code = is_readable(start, BYTES_MAX).then(|| unsafe { (start as *const [u8; BYTES_MAX]).read() });
    code.and_then(|code| interpret(&code, registers)).is_some()
}

fn interpret(code: &[u8], registers: &mut Registers) -> Option<()> {
    let mut code = code.strip_prefix(&ENDBR64).unwrap_or(code);
    loop {
        let (prefix, rest) = match code {
            [prefix @ (0x41 | 0x48 | 0x49), rest @ ..] => (*prefix, rest),
            _ => (0, code),
        };
        let register = |byte: u8| REGISTERS[usize::from((prefix & 1) << 3 | byte & 7)] as usize;
        match rest {
            // mov register, constant
            [opcode @ 0xb8..=0xbf, rest @ ..] => {
                let (constant, mut word) = (rest.get(..if prefix & 8 == 0 { 4 } else { 8 })?, [0; 8]);
                word[..constant.len()].copy_from_slice(constant);
                (registers[register(*opcode)], code) = (i64::from_le_bytes(word), &rest[constant.len()..]);
            }
            // jmp register
            [0xff, operand @ 0xe0..=0xe7, ..] => {
                registers[REG_RIP as usize] = registers[register(*operand)];
                return Some(());
            }
            _ => return None,
        }
    }
}
