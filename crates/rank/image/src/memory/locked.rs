//! Memory that the program has locked, with `mlock` or `mlockall`.
//!
//! A clone inherits no locks, so they have to be noted in the pause. Finding them takes a walk over every page, and
//! that is done only if the kernel says that something is locked.

use super::maps;
use crate::kernel::{self, call};
use cutline_restorer::PAGE_BYTES;
use libc::{MCL_FUTURE, MCL_ONFAULT, MLOCK_ONFAULT};
use rustix::io;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};
use std::ops::Range;

#[derive(Default)]
pub(super) struct Locked {
    /// Each with its flags for `mlock2`.
    ranges: Vec<(Range<usize>, u32)>,
    /// The flags for `mlockall`, if mappings that are yet to be made will be locked.
    future: Option<i32>,
}

impl Locked {
    pub(super) fn note() -> io::Result<Self> {
        // A page that is mapped now shows what `mlockall` has asked for the future.
        // SAFETY: the kernel picks an unused address.
        let probe = unsafe {
            mmap_anonymous(std::ptr::null_mut(), PAGE_BYTES, ProtFlags::empty(), MapFlags::PRIVATE)?
        };
        let locked = Self::note_beside(probe as usize);
        // SAFETY: nothing refers to the page.
        unsafe { munmap(probe, PAGE_BYTES)? };
        locked
    }

    fn note_beside(probe: usize) -> io::Result<Self> {
        let mut locked = Self::default();
        let status = kernel::read(c"/proc/thread-self/status")?;
        let mut lines = status.split(|&byte| byte == b'\n');
        if lines.any(|line| line.starts_with(b"VmLck:") && line.ends_with(b" 0 kB")) {
            return Ok(locked);
        }
        let smaps = kernel::read(c"/proc/thread-self/smaps")?;
        for region in maps::regions(&smaps).filter(|region| region.has_flag("lo")) {
            let is_on_fault = region.has_flag("lf");
            if region.range.contains(&probe) {
                locked.future = Some(MCL_FUTURE | if is_on_fault { MCL_ONFAULT } else { 0 });
            }
            locked.ranges.push((region.range, if is_on_fault { MLOCK_ONFAULT } else { 0 }));
        }
        Ok(locked)
    }

    /// Call it once the files are mapped again. Errors are ignored: this machine may allow less to be locked, which
    /// changes no result, and some of the ranges were cutline's own and are gone.
    pub(super) fn put_back(&self) {
        // SAFETY: locking changes no byte.
        unsafe {
            for (range, flags) in &self.ranges {
                let _ = call(libc::SYS_mlock2, [range.start, range.len(), *flags as usize]);
            }
            self.future.map(|flags| call(libc::SYS_mlockall, [flags as usize]));
        }
    }
}
