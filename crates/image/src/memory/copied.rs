//! Memory that a clone would see go on changing, and that is therefore copied in the pause.

use super::maps::Region;
use crate::kernel;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::io;
use std::ops::Range;

pub(super) struct Copied {
    start: usize,
    bytes: Vec<u8>,
    traits: u64,
    sharing: MapFlags,
}

impl Copied {
    /// Read through the kernel, which minds neither protection nor pages beyond the end of a file.
    pub(super) fn take(region: &Region, part: Range<usize>) -> io::Result<Self> {
        let (memory, mut bytes, mut filled) = (kernel::open(c"/proc/thread-self/mem")?, Vec::new(), 0);
        bytes.try_reserve_exact(part.len())?;
        bytes.resize(part.len(), 0);
        while let Ok(count @ 1..) =
            rustix::io::pread(&memory, &mut bytes[filled..], (part.start + filled) as u64)
        {
            filled += count;
        }
        if filled < part.len() && !region.is_beyond_its_file(part.start + filled) {
            return Err(rustix::io::Errno::IO.into());
        }
        let sharing = if region.is_shared { MapFlags::SHARED } else { MapFlags::PRIVATE };
        Ok(Self { start: part.start, bytes, traits: region.traits, sharing })
    }

    pub(super) fn range(&self) -> Range<usize> {
        self.start..self.start + self.bytes.len()
    }

    pub(super) fn put_back(&self) -> io::Result<()> {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, self.sharing | MapFlags::FIXED_NOREPLACE);
        // SAFETY: the image left this range out, and the kernel refuses if anything else has taken it.
        unsafe {
            let start = mmap_anonymous(self.start as _, self.bytes.len(), access, flags)?;
            start.cast::<u8>().copy_from_nonoverlapping(self.bytes.as_ptr(), self.bytes.len());
            Ok(mprotect(start, self.bytes.len(), MprotectFlags::from_bits_retain(self.traits as u32))?)
        }
    }
}
