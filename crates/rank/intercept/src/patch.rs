//! Overwrites code with jumps.

use iced_x86::{Decoder, DecoderOptions, Instruction};
use std::ffi::CStr;
use std::ops::Range;

/// `movabs r11, target; jmp r11`. Neither a function nor a system call is passed anything in `r11`.
pub(crate) const FAR_JUMP_BYTES: usize = 13;
/// `jmp` with a displacement of four bytes.
pub(crate) const NEAR_JUMP_BYTES: usize = 5;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum PatchError {
    #[error("it has no function {0:?}")]
    Missing(&'static CStr),
    #[error("its part {0:?} cannot be loaded")]
    MissingPart(&'static CStr),
    #[error("its function {0:?} does not begin with {FAR_JUMP_BYTES} bytes of instructions of its own")]
    TooShort(&'static CStr),
    #[error("it has no table of its functions (.eh_frame_hdr)")]
    NoFunctionTable,
    #[error("its code cannot be changed ({0})")]
    Protected(#[from] rustix::io::Errno),
}

pub(crate) fn far_jump(target: usize) -> [u8; FAR_JUMP_BYTES] {
    let mut jump = [0x49, 0xbb, 0, 0, 0, 0, 0, 0, 0, 0, 0x41, 0xff, 0xe3];
    jump[2..10].copy_from_slice(&target.to_le_bytes());
    jump
}

/// None if the target is more than 2 GB away.
pub(crate) fn near_jump(address: usize, target: usize) -> Option<[u8; NEAR_JUMP_BYTES]> {
    let [a, b, c, d] =
        i32::try_from(target.wrapping_sub(address + NEAR_JUMP_BYTES) as isize).ok()?.to_le_bytes();
    Some([0xe9, a, b, c, d])
}

/// The instructions of `code`, which lies at `address`.
pub(crate) fn decode(code: &[u8], address: usize) -> impl Iterator<Item = Instruction> {
    Decoder::with_ip(64, code, address as u64, DecoderOptions::NONE).into_iter()
}

/// What `code`, which has no jumps and lies at `from`, has to be at `to`. None if its data is out of reach from there.
pub(crate) fn moved(code: &[u8], from: usize, to: usize) -> Option<Vec<u8>> {
    let (mut copy, mut decoder) =
        (code.to_vec(), Decoder::with_ip(64, code, from as u64, DecoderOptions::NONE));
    while decoder.can_decode() {
        let (start, instruction) = (decoder.position(), decoder.decode());
        if instruction.is_ip_rel_memory_operand() {
            let distance = instruction.ip_rel_memory_address().wrapping_sub((to + decoder.position()) as u64);
            let field = start + decoder.get_constant_offsets(&instruction).displacement_offset();
            copy[field..field + 4].copy_from_slice(&i32::try_from(distance as i64).ok()?.to_le_bytes());
        }
    }
    Some(copy)
}

/// Whether a far jump can replace the function whose bytes these are, up to the start of the next one.
pub(crate) fn has_room_for_far_jump(function: &[u8]) -> bool {
    let is_overwritten = |instruction: &Instruction| instruction.ip() < FAR_JUMP_BYTES as u64;
    function.len() >= FAR_JUMP_BYTES
        && decode(function, 0).take_while(is_overwritten).all(|it| !it.is_invalid())
}

/// # Safety
/// The range must be readable, and must not change while the slice is used.
pub(crate) unsafe fn bytes<'a>(range: &Range<usize>) -> &'a [u8] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }
}

/// A thread that arrives at `address` meanwhile spins there until the new code is whole.
///
/// # Safety
/// The bytes must be writable, and no thread may be about to run an instruction that begins inside them.
pub(crate) unsafe fn overwrite(address: usize, code: &[u8]) {
    const JUMP_TO_ITSELF: u16 = u16::from_le_bytes([0xeb, 0xfe]);
    let (head, tail) = code.split_first_chunk().expect("a jump is longer than two bytes");
    // SAFETY: the caller's promise. It is one instruction, so that the two bytes change together.
    let set_head = |head: u16| unsafe {
        std::arch::asm!("mov [{}], {:x}", in(reg) address, in(reg) head, options(nostack))
    };
    set_head(JUMP_TO_ITSELF);
    // SAFETY: the caller's promise.
    unsafe { (address as *mut u8).add(2).copy_from_nonoverlapping(tail.as_ptr(), tail.len()) };
    set_head(u16::from_le_bytes(*head));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `mov eax, 39; syscall; ret`
    const GETPID: [u8; 8] = [0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0xc3];
    const PADDING: [u8; 8] = [0x0f, 0x1f, 0x84, 0, 0, 0, 0, 0];

    #[test]
    fn a_function_fits_only_if_its_padding_keeps_the_next_one_away() {
        assert!(has_room_for_far_jump(&[GETPID, PADDING].concat()));
        assert!(!has_room_for_far_jump(&GETPID));
    }

    #[test]
    fn moved_code_reaches_the_same_data_or_is_not_moved() {
        // nop; and dword [rip + 0x100], 0x7f
        let at = |distance: i32| [&[0x90, 0x83, 0x25][..], &distance.to_le_bytes(), &[0x7f]].concat();
        assert_eq!(moved(&at(0x100), 0x5000, 0x4000), Some(at(0x1100)));
        assert_eq!(moved(&at(0x100), 0x5000, 1 << 32), None);
    }

    #[test]
    fn a_function_that_is_followed_by_data_does_not_fit() {
        assert!(!has_room_for_far_jump(&[GETPID, [0x06; 8]].concat()));
    }
}
