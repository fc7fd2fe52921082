//! Anonymous memory mapped as shared. A clone would see it go on changing, so it is copied in the pause.

use crate::kernel;
use cutline_restorer::{PAGE_BYTES, traits};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::io;
use std::ops::Range;

pub(super) struct SharedCopy {
    start: usize,
    bytes: Vec<u8>,
    traits: u64,
}

impl SharedCopy {
    pub(super) fn take(range: Range<usize>, traits: u64) -> io::Result<Self> {
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(range.len())?;
        if traits & traits::READ != 0 {
            // SAFETY: the range is mapped and readable, and no other thread is running.
            bytes.extend_from_slice(unsafe { std::slice::from_raw_parts(range.start as _, range.len()) });
        } else {
            let memory = kernel::open(c"/proc/thread-self/mem")?;
            bytes.resize(range.len(), 0);
            for (page, address) in bytes.chunks_mut(PAGE_BYTES).zip(range.clone().step_by(PAGE_BYTES)) {
                rustix::io::pread(&memory, page, address as u64)?;
            }
        }
        Ok(Self { start: range.start, bytes, traits })
    }

    pub(super) fn range(&self) -> Range<usize> {
        self.start..self.start + self.bytes.len()
    }

    pub(super) fn put_back(&self) -> io::Result<()> {
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED_NOREPLACE);
        // SAFETY: the image left this range out, and the kernel refuses if anything else has taken it.
        unsafe {
            let start = mmap_anonymous(self.start as _, self.bytes.len(), access, flags)?;
            start.cast::<u8>().copy_from_nonoverlapping(self.bytes.as_ptr(), self.bytes.len());
            Ok(mprotect(start, self.bytes.len(), MprotectFlags::from_bits_retain(self.traits as u32))?)
        }
    }
}
