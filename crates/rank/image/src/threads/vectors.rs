//! Carries a thread's vector registers over to a processor that stores them differently.
//!
//! A signal frame holds them in the XSAVE layout of the processor that took the signal. Given a frame that
//! does not fit its own, the kernel does not complain: it zeroes the upper halves of the registers.

use crate::kernel::call;
use cutline_guest::taken::Interruption;
use libc::ucontext_t;
use std::arch::asm;
use std::arch::x86_64::{__cpuid, __cpuid_count, _xgetbv};
use std::ops::Range;
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering::SeqCst};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The x87 and SSE registers and the header, which every processor stores alike.
const FIXED_BYTES: usize = 576;
const NOTE_OFFSET: usize = 464;
const NOTE_MAGIC: u32 = 0x4650_5853;
const END_MAGIC: u32 = 0x4650_5845;
const TILE_DATA: usize = 18;
const ARCH_GET_XCOMP_PERM: usize = 0x1022;
const ARCH_REQ_XCOMP_PERM: usize = 0x1023;

/// The kernel's `_fpx_sw_bytes`, then the first word of the XSAVE header.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Note {
    magic: u32,
    bytes_with_end_magic: u32,
    components: u64,
    bytes: u32,
    padding: [u32; 7],
    components_in_use: u64,
}

/// Where each component lies. The range is empty if the processor has none such.
#[derive(PartialEq)]
struct Layout([Range<usize>; 32]);

/// Room for every component but the tiles.
#[repr(align(64))]
struct Area([u8; 3072]);

static RESTORES: AtomicU64 = AtomicU64::new(0);
static LAYOUT: AtomicPtr<Layout> = AtomicPtr::new(std::ptr::null_mut());

pub(crate) fn enabled_components() -> u64 {
    // SAFETY: the bit says that the kernel has enabled the instruction.
    if __cpuid(1).ecx >> 27 & 1 == 1 { unsafe { _xgetbv(0) } } else { 0 }
}

/// Says when, and under which layout, a signal frame was made.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    restores: u64,
    layout: &'static Layout,
    interruption: Interruption,
}

#[inline]
pub(crate) fn restores() -> u64 {
    RESTORES.load(SeqCst)
}

impl Stamp {
    pub(crate) fn now() -> Self {
        Self {
            restores: RESTORES.load(SeqCst),
            // SAFETY: set before any handler is installed, to a value that is never freed.
            layout: unsafe { &*LAYOUT.load(SeqCst) },
            interruption: Interruption::begin(),
        }
    }
}

impl Layout {
    fn here() -> Self {
        let enabled = enabled_components();
        Self(std::array::from_fn(|component| {
            if component < 2 || enabled >> component & 1 == 0 {
                return 0..0;
            }
            let answer = __cpuid_count(0xd, component as u32);
            answer.ebx as usize..(answer.ebx + answer.eax) as usize
        }))
    }

    /// The last one is never freed, as a handler that is still running may refer to it.
    fn adopt(self) {
        LAYOUT.store(Box::leak(Box::new(self)), SeqCst);
    }
}

pub(super) fn install() {
    Layout::here().adopt();
}

/// Whether the program has the kernel's leave to use AMX tiles.
pub(crate) struct Permission(u64);

impl Permission {
    pub(crate) fn note() -> Self {
        let mut components = 0;
        // SAFETY: the kernel writes one word, unless it is too old to know of tiles.
        let _ = unsafe { call(libc::SYS_arch_prctl, [ARCH_GET_XCOMP_PERM, &raw mut components as usize]) };
        Self(components)
    }
}

/// Adapts a restored process to this processor.
pub(crate) fn move_in(permission: &Permission) -> rustix::io::Result<()> {
    RESTORES.fetch_add(1, SeqCst);
    if permission.0 >> TILE_DATA & 1 == 1 {
        // SAFETY: this only allows more instructions.
        unsafe { call(libc::SYS_arch_prctl, [ARCH_REQ_XCOMP_PERM, TILE_DATA])? };
    }
    let here = Layout::here();
    if here != *Stamp::now().layout {
        here.adopt();
        crate::loader::make_room_for_registers(size_of::<Area>())?;
    }
    Ok(())
}

/// A new thread has no room for AMX tiles until it uses them, so they cannot be handed to it.
pub(crate) fn holds_tiles(context: &ucontext_t) -> bool {
    saved(context).is_some_and(|(note, _)| note.components & note.components_in_use & 1 << TILE_DATA != 0)
}

/// Ends a signal handler that began at `then`, with every signal blocked. Returns if the usual way out will do.
pub(crate) fn leave_handler(context: &mut ucontext_t, then: Stamp) {
    let now = Stamp::now();
    then.interruption.end(context);
    cutline_guest::signal_stack::leave_handler(context);
    if then.restores != now.restores {
        cutline_guest::identity::reconsider_call(context);
    }
    let has_room_for_tiles = || saved(context).is_some_and(|(note, _)| note.components >> TILE_DATA & 1 == 1);
    if then.restores != now.restores && (then.layout != now.layout || has_room_for_tiles()) {
        leave_with_new_area(context, then.layout);
    }
}

#[inline(never)] // Keeps the area off small stacks that do not need it.
fn leave_with_new_area(context: &mut ucontext_t, then: &Layout) {
    let Some((note, old)) = saved(context) else { return };
    let mut area = Area([0; _]);
    translate(note, old, then, Stamp::now().layout, &mut area);
    context.uc_mcontext.fpregs = area.0.as_mut_ptr().cast();
    // SAFETY: this is what returning from the handler does. The area outlives the call, which reads it.
    unsafe {
        asm!("mov rsp, {}", "syscall", in(reg) context, in("rax") libc::SYS_rt_sigreturn, options(noreturn))
    }
}

fn saved(context: &ucontext_t) -> Option<(Note, &[u8])> {
    let area = context.uc_mcontext.fpregs.cast::<u8>();
    // SAFETY: the kernel saves at least 512 bytes, and if the magic is there, as many as the note says.
    unsafe {
        (area.add(NOTE_OFFSET).cast::<u32>().read() == NOTE_MAGIC).then(|| {
            let note = area.add(NOTE_OFFSET).cast::<Note>().read();
            let bytes = std::slice::from_raw_parts(area, note.bytes as usize);
            (note, bytes)
        })
    }
}

fn translate(mut note: Note, old: &[u8], then: &Layout, now: &Layout, Area(new): &mut Area) {
    new[..FIXED_BYTES].copy_from_slice(&old[..FIXED_BYTES]);
    let (mut carried, mut end) = (0b11, FIXED_BYTES);
    for (component, (from, to)) in then.0.iter().zip(&now.0).enumerate() {
        if (note.components & note.components_in_use) >> component & 1 == 1 && !to.is_empty() {
            new[to.clone()].copy_from_slice(&old[from.clone()]);
            (carried, end) = (carried | 1 << component, end.max(to.end));
        }
    }
    (note.components, note.components_in_use) = (carried, note.components_in_use & carried);
    (note.bytes, note.bytes_with_end_magic) = (end as u32, end as u32 + 4);
    new[NOTE_OFFSET..][..size_of::<Note>()].copy_from_slice(note.as_bytes());
    new[end..][..4].copy_from_slice(END_MAGIC.as_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;
    use zerocopy::FromZeros;

    const UPPER_HALVES: usize = 2;
    const BOUNDS: usize = 3;
    const MASKS: usize = 5;

    fn layout(components: &[(usize, Range<usize>)]) -> Layout {
        let find = |wanted| components.iter().find(|component| component.0 == wanted);
        Layout(std::array::from_fn(|index| find(index).map_or(0..0, |component| component.1.clone())))
    }

    #[test]
    fn registers_follow_their_component_to_its_new_place() {
        let intel = layout(&[(UPPER_HALVES, 576..832), (BOUNDS, 960..1024), (MASKS, 1088..1152)]);
        let amd = layout(&[(UPPER_HALVES, 576..832), (MASKS, 832..896)]);
        let old: Vec<u8> = (0..1152).map(|index| (index % 251) as u8).collect();
        let note = Note {
            magic: NOTE_MAGIC,
            components: 0b10_1111,
            components_in_use: 0b10_1110,
            ..Note::new_zeroed()
        };

        let mut new = Area([0; _]);
        translate(note, &old, &intel, &amd, &mut new);
        assert_eq!(new.0[..NOTE_OFFSET], old[..NOTE_OFFSET]);
        assert_eq!(new.0[576..896], [&old[576..832], &old[1088..1152]].concat());
        let (note, _) = Note::read_from_prefix(&new.0[NOTE_OFFSET..]).unwrap();
        assert_eq!((note.components, note.components_in_use, note.bytes), (0b10_0111, 0b10_0110, 896));
        assert_eq!(new.0[896..900], END_MAGIC.to_le_bytes());
    }
}
