//! The format of a process image, shared by the code that writes one and the restorer that reads it.
//!
//! An image is a [`Header`], then [`Record`]s: the regions in order of address, those of their pages that are
//! not all zeros in any order, and at last an end. It describes only memory. Threads, signals and clocks
//! are noted *in* that memory, and put back by the code at the header's entry point.

#![no_std]

#[path = "../../guest/src/syscall.rs"]
mod convention;
mod home;
mod numa;
mod survey;

use core::ffi::CStr;
use core::ops::Range;

pub use home::HOME;
pub use numa::NumaPolicy;
pub use survey::{Step, Survey};

/// Where the kernel's vDSO and its data pages lie in a restored process.
pub const VDSO_HOME: Range<usize> = HOME.end..HOME.end + (16 << 20);
pub const USER_SPACE_END: usize = 0x7fff_ffff_f000;
pub const MAGIC: [u8; 8] = *b"cutimage";
pub const VERSION: u64 = 4;
pub const PAGE_BYTES: usize = 4096;
/// The most that one record fills.
pub const WINDOW_PAGES: usize = 64;
pub const WINDOW_BYTES: usize = WINDOW_PAGES * PAGE_BYTES;
pub const PATH_BYTES_MAX: usize = 4096;
/// The name of the empty `memfd` that stands for pages which could not be read. Touching one gives `SIGBUS`, as it did.
pub const UNREADABLE_NAME: &CStr = c"cutline-unreadable";
/// The name of the `memfd` in which the restored ranks of a block share their programs and libraries.
pub const SHARED_COPY_NAME: &CStr = c"cutline-shared-copy";
/// Its room for pages, nearly all of which stays empty.
pub const SHARED_COPY_PAGES_BYTES: usize = 1 << 62;
pub const SHARED_COPY_BYTES: usize = SHARED_COPY_PAGES_BYTES + SHARED_COPY_PAGES_BYTES / PAGE_BYTES;
/// The exit code of a restore that failed: `EX_DATAERR`.
pub const EXIT_UNRESTORABLE: i32 = 65;

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Header {
    pub magic: [u8; 8],
    pub version: u64,
    /// An `extern "C" fn(argument: usize, vdso: usize) -> !` in the image, called once memory is back.
    pub entry: usize,
    pub argument: usize,
    pub stack_top: usize,
    pub thread_pointer: usize,
    /// What `PR_GET_THP_DISABLE` returned. This and the next decide how memory is filled, so the restorer sets them.
    pub huge_pages_disabled: usize,
    /// The main thread's.
    pub numa_policy: NumaPolicy,
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Record {
    pub kind: u64,
    pub start: usize,
    pub end: usize,
    pub detail: u64,
}

impl Record {
    /// Maps `start..end`. `detail` holds [`traits`].
    pub const REGION: u64 = 1;
    /// Fills up to 64 pages of an earlier region. Page `i` follows if bit `i` of `detail` is set.
    pub const PAGES: u64 = 2;
    pub const END: u64 = 3;
    /// Gives the last region a [`NumaPolicy`], whose mode is in `start` and whose nodes are in `detail`.
    pub const NUMA_POLICY: u64 = 4;
    /// Names the file for the [`Self::FILE_PAGES`] that follow. Its path follows, in `end` bytes; none stands for the
    /// shared copy. An address plus `detail`, wrapping, is an offset in it. The pages end by the address in `start`.
    pub const FILE: u64 = 5;
    /// Like [`Self::PAGES`], for pages that the program has not changed. Those that it has may follow as `PAGES`.
    pub const FILE_PAGES: u64 = 6;
    /// The pages `start..end` of an earlier region lie beyond the end of their file, or that is gone.
    pub const UNREADABLE: u64 = 7;
}

/// Stored as it lies in memory. A crate could do this, but any other user of that crate in the workspace
/// might switch on its `std` feature, and the restorer would no longer link.
///
/// # Safety
/// The type must be all integers, with no padding.
pub unsafe trait Plain: Copy + Default {
    fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: every byte is initialised, and any bytes are a valid value.
        unsafe { core::slice::from_raw_parts_mut((&raw mut *self).cast(), size_of::<Self>()) }
    }
}

// SAFETY: every field has eight bytes.
unsafe impl Plain for Header {}
// SAFETY: likewise.
unsafe impl Plain for Record {}

/// What there is to know about a region. The first three are the kernel's `PROT_*`.
pub mod traits {
    use linux_raw_sys::general::{
        MADV_DONTDUMP, MADV_HUGEPAGE, MADV_MERGEABLE, MADV_NOHUGEPAGE, MADV_RANDOM, MADV_SEQUENTIAL,
    };

    pub const READ: u64 = 1;
    pub const WRITE: u64 = 2;
    pub const EXECUTE: u64 = 4;
    pub const GROWS_DOWN: u64 = 8;
    /// It counts against the machine's limit on committed memory: it was mapped without `MAP_NORESERVE`.
    pub const RESERVED: u64 = 16;
    /// `MAP_DROPPABLE`: a forked child must find it empty, since the C library keeps its random numbers there.
    pub const DROPPABLE: u64 = 32;

    /// The advice that comes back: each trait, its flag in `smaps`, and the `MADV_*` that sets it.
    pub const ADVICE: [(u64, &str, u32); 6] = [
        (1 << 8, "hg", MADV_HUGEPAGE),
        (1 << 9, "nh", MADV_NOHUGEPAGE),
        (1 << 10, "dd", MADV_DONTDUMP),
        (1 << 11, "mg", MADV_MERGEABLE),
        (1 << 12, "sr", MADV_SEQUENTIAL),
        (1 << 13, "rr", MADV_RANDOM),
    ];
}

/// The stretches of consecutive set bits, lowest first.
pub fn runs(mut bits: u64) -> impl Iterator<Item = Range<usize>> {
    core::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let end = start + (bits >> start).trailing_ones();
        bits &= u64::MAX.unbounded_shl(end);
        Some(start as usize..end as usize)
    })
}

#[cfg(test)]
mod tests {
    use super::runs;

    #[test]
    fn runs_cover_exactly_the_set_bits() {
        assert!(runs(0).next().is_none());
        assert!(runs(u64::MAX).eq(core::iter::once(0..64)));
        assert!(runs(0b1101 | 1 << 63).eq([0..1, 2..4, 63..64]));
    }
}
