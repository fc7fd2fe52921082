//! Lets a rank grow memory that the kernel has come to hold as several regions through our doing.
//!
//! A mapping whose parts differed in access is restored in pieces, and only a part of it may have been given our advice
//! of huge pages. The kernel would have joined the parts again once they were alike, but now it does not, and `mremap`
//! takes only what lies in one region.

use super::kernel::{Arguments, raw};
use super::memory_map::{self, Line};
use cutline_guest::{CriticalSection, HAS_ADVISED_REGIONS, identity};
use libc::{MAP_ANONYMOUS, MAP_NORESERVE, MAP_PRIVATE, MREMAP_FIXED, MREMAP_MAYMOVE, SYS_mremap};
use std::sync::atomic::Ordering::SeqCst;

/// After `mremap` has failed with `EFAULT`. `None` if it would have without us too.
pub(super) fn grow_in_pieces([start, old_len, new_len, flags, destination, _]: Arguments) -> Option<isize> {
    let _shield = CriticalSection::raise();
    let [old_len, new_len] =
        [old_len, new_len].map(|len| len.checked_next_multiple_of(rustix::param::page_size()));
    let (end, growth) = (start.checked_add(old_len?)?, new_len?.checked_sub(old_len?)?);
    let is_fixed = flags as i32 & MREMAP_FIXED != 0;
    let may_be_ours = identity::has_aliases() || HAS_ADVISED_REGIONS.load(SeqCst);
    if !may_be_ours || flags as i32 & !(MREMAP_MAYMOVE | MREMAP_FIXED) != 0 {
        return None;
    }
    let map = memory_map::read().ok()?;
    let lines =
        Vec::from_iter(Line::all(&map).filter(|it| it.addresses.start < end && start < it.addresses.end));
    let pieces =
        Vec::from_iter(lines.iter().map(|it| it.addresses.start.max(start)..it.addresses.end.min(end)));
    // The parts of a file have to follow each other there too.
    let kind = |it: &Line| {
        let shift = (it.inode != 0).then(|| it.offset.wrapping_sub(it.addresses.start as u64));
        (it.access, it.is_shared, it.device, it.inode, shift)
    };
    let is_alike = lines.iter().all(|it| kind(it) == kind(&lines[0]));
    if !is_alike || pieces.iter().map(|piece| piece.len()).sum::<usize>() != end - start {
        return None;
    }
    let (last, others) = pieces.split_last()?;
    let home = if is_fixed {
        destination as isize
    } else {
        let in_place = raw(SYS_mremap, [last.start, last.len(), last.len() + growth, 0, 0, 0]);
        if in_place >= 0 || flags as i32 & MREMAP_MAYMOVE == 0 {
            return Some(if in_place >= 0 { start as isize } else { in_place });
        }
        let reservation = (MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE) as usize;
        raw(libc::SYS_mmap, [0, end - start + growth, 0, reservation, usize::MAX, 0])
    };
    if home < 0 {
        return Some(home);
    }
    let carry = |piece: &std::ops::Range<usize>, growth: usize| {
        let (how, to) = ((MREMAP_MAYMOVE | MREMAP_FIXED) as usize, home as usize + piece.start - start);
        raw(SYS_mremap, [piece.start, piece.len(), piece.len() + growth, how, to, 0])
    };
    // The last goes first, since it alone needs more memory, and nothing has changed if that is refused.
    let grown = carry(last, growth);
    if grown < 0 {
        raw(libc::SYS_munmap, [home as usize, end - start + growth, 0, 0, 0, 0]);
        return Some(grown);
    }
    if others.iter().any(|piece| carry(piece, 0) < 0) {
        (super::process::hooks().fail)("could move only a part of its memory; is vm.max_map_count too low?");
    }
    Some(home)
}
