//! The clone's first work, if it has a [reserve](super::Reserve): it copies the program's memory before the program
//! gets there.
//!
//! The program's own faults copy a stretch in 512 steps, which take five times as long as the clone's one. A program that
//! sweeps its memory would go at less than half its pace. The copy replaces the clone's view of the stretch, and nothing
//! else changes: what is saved, and how, is decided afterwards, as if the program had written there.

use super::headroom::{Headroom, Pressure};
use super::pagemap::{EXCLUSIVE, IN_MEMORY, STRETCH_BYTES, STRETCH_PAGES, look_up};
use super::reserve::STRETCHES_MAX;
use crate::kernel::File;
use cutline_restorer::PAGE_BYTES;
use rustix::io;
use rustix::mm::{MremapFlags, mremap_fixed};
use std::ops::Range;

/// The clone looks for the program about so many times, since that takes a call for each stretch.
const ROUNDS: usize = 32;
const RUN_MIN: usize = 8;
const DONE: u32 = 0;

/// `stretches` are the starts of those that may be replaced, in order: readable, and of no file.
pub(super) fn copy_ahead(
    stretches: impl Iterator<Item = usize>,
    reserve: Range<usize>,
    pagemap: &File,
    headroom: &Headroom,
) -> io::Result<()> {
    let first_page = |start| look_up(pagemap, &(start..start + PAGE_BYTES), &mut [0]).map(|it| it[0]);
    let (mut numbers, mut count) = ([DONE; STRETCHES_MAX], 0);
    let in_memory = stretches.filter(|&start| first_page(start).is_ok_and(|entry| entry & IN_MEMORY != 0));
    for (number, start) in numbers.iter_mut().zip(in_memory) {
        (*number, count) = ((start / STRETCH_BYTES) as u32, count + 1);
    }
    let (numbers, mut rooms) = (&mut numbers[..count], reserve.step_by(STRETCH_BYTES));
    let run = (count / ROUNDS).max(RUN_MIN);
    // Programs mostly sweep upwards. So each round copies a run above every stretch that is no longer shared.
    let mut has_advanced = true;
    while numbers.iter().any(|&it| it != DONE) && headroom.pressure() == Pressure::None {
        let mut left = if !has_advanced || numbers[count - 1] == DONE { run } else { 0 };
        has_advanced = false;
        for number in numbers.iter_mut() {
            let start = *number as usize * STRETCH_BYTES;
            if *number == DONE || first_page(start)? & EXCLUSIVE != 0 {
                (*number, left) = (DONE, run);
            } else if left > 0 {
                (*number, left, has_advanced) = (DONE, left - 1, true);
                if is_whole_and_shared(start, pagemap)? {
                    let Some(room) = rooms.next() else { return Ok(()) };
                    replace(start, room)?;
                    rustix::thread::sched_yield();
                }
            }
        }
    }
    Ok(())
}

/// So reading it cannot fault, and its copy has the same pages.
fn is_whole_and_shared(start: usize, pagemap: &File) -> io::Result<bool> {
    let mut entries = [0; STRETCH_PAGES];
    let entries = look_up(pagemap, &(start..start + STRETCH_BYTES), &mut entries)?;
    Ok(entries.iter().all(|entry| entry & (IN_MEMORY | EXCLUSIVE) == IN_MEMORY))
}

/// Puts a copy in the place of the stretch at `start`, which lets go of the original. `room` is a stretch of our own.
pub(super) fn replace(start: usize, room: usize) -> io::Result<()> {
    // SAFETY: nobody else runs in the clone, and the stretch ends up with the same bytes. A move that fails may have
    // unmapped it, and so ends the snapshot.
    unsafe {
        // These stores go past the cache, which is the program's, and do not read the room first.
        std::arch::asm!(
            "2:",
            "movdqa xmm0, [{from} + {at}]", "movdqa xmm1, [{from} + {at} + 16]",
            "movdqa xmm2, [{from} + {at} + 32]", "movdqa xmm3, [{from} + {at} + 48]",
            "movntdq [{to} + {at}], xmm0", "movntdq [{to} + {at} + 16], xmm1",
            "movntdq [{to} + {at} + 32], xmm2", "movntdq [{to} + {at} + 48], xmm3",
            "add {at}, 64", "cmp {at}, {len}", "jb 2b", "sfence",
            from = in(reg) start, to = in(reg) room, at = inout(reg) 0usize => _, len = const STRETCH_BYTES,
            out("xmm0") _, out("xmm1") _, out("xmm2") _, out("xmm3") _, options(nostack),
        );
        mremap_fixed(room as _, STRETCH_BYTES, STRETCH_BYTES, MremapFlags::MAYMOVE, start as _).map(drop)
    }
}
