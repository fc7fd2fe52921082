//! Follows a thread's frames outwards, by the tables that the compiler has left for exceptions.

use crate::modules::{Memory, Module};
use addr2line::gimli::{
    BaseAddresses, CfaRule, EhFrame, EhFrameHdr, EvaluationResult, LittleEndian, Location, Register,
    RegisterRule, UnwindContext, UnwindExpression, UnwindSection, Value,
};

/// By DWARF's numbers for x86-64.
pub(crate) type Registers = [Option<u64>; 17];
pub(crate) const STACK_POINTER: usize = 7;
pub(crate) const RETURN_ADDRESS: usize = 16;
/// Of an endless recursion, the innermost are enough.
const FRAMES_MAX: usize = 256;

/// An address in each frame's present instruction. It is an error if the tables do not lead to the outermost frame.
pub(crate) fn walk(
    memory: &Memory,
    modules: &[Module],
    mut registers: Registers,
) -> Result<Vec<u64>, Vec<u64>> {
    let (mut addresses, mut was_interrupted) = (Vec::new(), true);
    while let Some(next) = registers[RETURN_ADDRESS].filter(|_| addresses.len() < FRAMES_MAX) {
        // A return address may already belong to the next line, or the next function.
        let address = if was_interrupted { next } else { next.wrapping_sub(1) };
        addresses.push(address);
        let module = modules.iter().find(|it| it.holds(address));
        let by_table = || step(memory, module?, address, &registers);
        let Some(caller) = leave_handler(memory, next, &registers).or_else(by_table) else {
            return Err(addresses);
        };
        (registers, was_interrupted) = caller;
    }
    Ok(addresses)
}

/// The code by which cutline's signal handlers return has no table. The kernel has left all registers on the stack.
fn leave_handler(memory: &Memory, code: u64, registers: &Registers) -> Option<(Registers, bool)> {
    /// `mov rax, SYS_rt_sigreturn; syscall`
    const RETURN: [u8; 9] = [0x48, 0xc7, 0xc0, 15, 0, 0, 0, 0x0f, 0x05];
    /// Where `mcontext_t` has each register.
    const SLOTS: [usize; 17] = [13, 12, 14, 11, 9, 8, 10, 15, 0, 1, 2, 3, 4, 5, 6, 7, 16];
    memory.get::<[u8; 9]>(code).ok().filter(|it| *it == RETURN)?;
    let context = registers[STACK_POINTER]? + std::mem::offset_of!(libc::ucontext_t, uc_mcontext) as u64;
    let saved: [u64; 17] = memory.get(context).ok()?;
    Some((SLOTS.map(|slot| Some(saved[slot])), true))
}

/// The caller's registers, and whether a signal has interrupted it.
fn step(memory: &Memory, module: &Module, address: u64, registers: &Registers) -> Option<(Registers, bool)> {
    let (index_address, index) = module.unwind_index(memory)?;
    let bases = BaseAddresses::default().set_eh_frame_hdr(index_address);
    let index = EhFrameHdr::new(index, LittleEndian).parse(&bases, 8).ok()?;
    let table_address = index.eh_frame_ptr().direct().ok()?;
    let table = EhFrame::new(module.unwind_table(memory, table_address)?, LittleEndian);
    let (bases, mut context) = (bases.set_eh_frame(table_address), UnwindContext::new());
    let entry = index.table()?.fde_for_address(&table, &bases, address, EhFrame::cie_from_offset).ok()?;
    let row = entry.unwind_info_for_address(&table, &bases, &mut context, address).ok()?;

    let value_of = |register: Register| *registers.get(usize::from(register.0))?;
    let evaluate = |expression: &UnwindExpression<usize>, initial: Option<u64>| {
        let mut evaluation = expression.get(&table).ok()?.evaluation(entry.cie().encoding());
        initial.inspect(|&value| evaluation.set_initial_value(value));
        let mut need = evaluation.evaluate();
        loop {
            need = match need.ok()? {
                EvaluationResult::RequiresRegister { register, .. } => {
                    evaluation.resume_with_register(Value::Generic(value_of(register)?))
                }
                EvaluationResult::RequiresMemory { address, .. } => {
                    evaluation.resume_with_memory(Value::Generic(memory.get(address).ok()?))
                }
                EvaluationResult::Complete => break,
                _ => return None,
            }
        }
        if let Location::Address { address } = evaluation.as_result().first()?.location {
            Some(address)
        } else {
            None
        }
    };
    let frame = match row.cfa() {
        CfaRule::RegisterAndOffset { register, offset } => value_of(*register)?.wrapping_add_signed(*offset),
        CfaRule::Expression(expression) => evaluate(expression, None)?,
    };
    let mut caller = *registers;
    (caller[STACK_POINTER], caller[RETURN_ADDRESS]) = (Some(frame), None);
    for (register, rule) in row.registers() {
        let Some(slot) = caller.get_mut(usize::from(register.0)) else { continue };
        *slot = match rule {
            RegisterRule::SameValue => value_of(*register),
            RegisterRule::Register(other) => value_of(*other),
            RegisterRule::Offset(offset) => memory.get(frame.wrapping_add_signed(*offset)).ok(),
            RegisterRule::ValOffset(offset) => Some(frame.wrapping_add_signed(*offset)),
            RegisterRule::Expression(it) => evaluate(it, Some(frame)).and_then(|at| memory.get(at).ok()),
            RegisterRule::ValExpression(it) => evaluate(it, Some(frame)),
            _ => None,
        };
    }
    Some((caller, entry.is_signal_trampoline()))
}
