//! The advice that `madvise` takes.

use super::row::Action::{Kernel, Run};
use super::row::Rule::{Journalled, Missing, Passes, Restored};
use super::row::{Commands, Group, Row, UNKNOWN_IN_RANK, UNKNOWN_REASON, groups};
use cutline_guest::detour::Arguments;
use cutline_guest::pointers::is_writable;

pub(super) const MADVISE: Commands = Commands {
    argument: 2,
    groups: groups! {
        Restored, Run(cutline_image::madvise), "Dropped pages, and memory that is kept from children.": [
            MADV_DONTNEED, MADV_DONTNEED_LOCKED, MADV_DONTFORK, MADV_DOFORK, MADV_WIPEONFORK, MADV_KEEPONFORK,
        ];
        Passes, Kernel, "They act at once, on where pages are.": [
            MADV_FREE, MADV_WILLNEED, MADV_COLD, MADV_PAGEOUT, MADV_POPULATE_READ, MADV_POPULATE_WRITE, MADV_COLLAPSE = 25,
        ];
        Journalled, Run(remove), "It counts as a store of zeros, and fails where the mapping allows none.": [MADV_REMOVE];
        Restored, Kernel, "Huge pages, reading ahead, merging equal pages, and what a core dump holds. For mapped files and shared memory these are [hints that a restore loses](proc.md#hints).": [
            MADV_HUGEPAGE, MADV_NOHUGEPAGE,
            MADV_NORMAL, MADV_RANDOM, MADV_SEQUENTIAL, MADV_MERGEABLE, MADV_UNMERGEABLE, MADV_DONTDUMP, MADV_DODUMP,
        ];
        Missing(libc::EINVAL), Kernel, "Guard pages of this kind could not be saved. Programs fall back on `mprotect`.": [
            MADV_GUARD_INSTALL = 102, MADV_GUARD_REMOVE = 103,
        ];
        Missing(libc::EINVAL), Kernel, "Libraries give this advice, which no kernel has, to find out whether they run in an emulator.": [
            MINUS_ONE = 0xffff_ffff,
        ];
        UNKNOWN_IN_RANK, Kernel, UNKNOWN_REASON: [OTHERS = 0 & 0];
    },
};

/// The file journal follows only the mappings that can be stored to.
unsafe fn remove(number: libc::c_long, arguments: Arguments) -> isize {
    let [start, len_bytes, ..] = arguments;
    let ends = [start, start.wrapping_add(len_bytes).wrapping_sub(1)];
    if len_bytes > 0 && !ends.into_iter().all(|end| is_writable(end, 1)) {
        return -libc::EACCES as isize;
    }
    // SAFETY: the program's own call.
    unsafe { (crate::hooks::hooks().file_call)(number, arguments) }
}
