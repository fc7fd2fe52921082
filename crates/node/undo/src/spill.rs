//! A vector that moves into a scratch file once it is large, so that the kernel can write it out when memory is short.
//!
//! A rollback must not need memory that the running job did not, and the job may have made any number of writes.

use rustix::fd::OwnedFd;
use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::mm::{MapFlags, MremapFlags, ProtFlags};
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

const HEAP_BYTES_MAX: usize = 16 << 20;

/// For values that need no dropping. Without room for the file, they stay in memory.
pub(crate) enum Spill<T> {
    Heap(Vec<T>),
    File(Mapped<T>),
}

pub(crate) struct Mapped<T> {
    file: OwnedFd,
    start: NonNull<T>,
    len: usize,
    capacity: usize,
}

// SAFETY: it owns its values, as a vector does.
unsafe impl<T: Send> Send for Mapped<T> {}
// SAFETY: likewise.
unsafe impl<T: Sync> Sync for Mapped<T> {}

impl<T> Default for Spill<T> {
    fn default() -> Self {
        const { assert!(!std::mem::needs_drop::<T>() && size_of::<T>() > 0) };
        Self::Heap(Vec::new())
    }
}

impl<T: Clone> Spill<T> {
    pub(crate) fn push(&mut self, value: T) {
        if let Self::Heap(values) = self
            && values.len() == values.capacity()
            && size_of_val(&values[..]) >= HEAP_BYTES_MAX
            && let Ok(mut mapped) = Mapped::with_capacity(2 * values.len())
        {
            values.iter().cloned().for_each(|it| mapped.push(it));
            *self = Self::File(mapped);
        }
        if let Self::File(mapped) = self
            && mapped.len == mapped.capacity
            && mapped.grow().is_err()
        {
            *self = Self::Heap(self.to_vec());
        }
        match self {
            Self::Heap(values) => values.push(value),
            Self::File(mapped) => mapped.push(value),
        }
    }

    pub(crate) fn truncate(&mut self, len: usize) {
        match self {
            Self::Heap(values) => values.truncate(len),
            Self::File(mapped) => mapped.len = mapped.len.min(len),
        }
    }
}

impl<T> Mapped<T> {
    fn with_capacity(capacity: usize) -> rustix::io::Result<Self> {
        let (flags, bytes) = (OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC, capacity * size_of::<T>());
        // `/tmp` is often memory itself.
        let open = |directory| rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR);
        let file = open("/var/tmp".into()).or_else(|_| open(std::env::temp_dir()))?;
        // A store to a hole of a full disk would kill the process.
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes as u64)?;
        let both = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks an address that nothing else uses.
        let start =
            unsafe { rustix::mm::mmap(std::ptr::null_mut(), bytes, both, MapFlags::SHARED, &file, 0) }?;
        Ok(Self { file, start: NonNull::new(start.cast()).expect("it is never zero"), len: 0, capacity })
    }

    fn grow(&mut self) -> rustix::io::Result<()> {
        let bytes = self.capacity * size_of::<T>();
        rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, 2 * bytes as u64)?;
        // SAFETY: this is our own mapping, and nothing borrows from it.
        let start = unsafe {
            rustix::mm::mremap(self.start.as_ptr().cast(), bytes, 2 * bytes, MremapFlags::MAYMOVE)
        }?;
        (self.start, self.capacity) =
            (NonNull::new(start.cast()).expect("it is never zero"), 2 * self.capacity);
        Ok(())
    }

    fn push(&mut self, value: T) {
        assert!(self.len < self.capacity);
        // SAFETY: that place lies in the mapping, which is aligned to a page.
        unsafe { self.start.add(self.len).write(value) };
        self.len += 1;
    }
}

impl<T> Drop for Mapped<T> {
    fn drop(&mut self) {
        // SAFETY: this is our own mapping, and nothing borrows from it.
        let _ = unsafe { rustix::mm::munmap(self.start.as_ptr().cast(), self.capacity * size_of::<T>()) };
    }
}

impl<T> Deref for Spill<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Self::Heap(values) => values,
            // SAFETY: so many values have been written, and no other process has the file.
            Self::File(it) => unsafe { std::slice::from_raw_parts(it.start.as_ptr(), it.len) },
        }
    }
}

impl<T> DerefMut for Spill<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Heap(values) => values,
            // SAFETY: as above, and this borrow is the only one.
            Self::File(it) => unsafe { std::slice::from_raw_parts_mut(it.start.as_ptr(), it.len) },
        }
    }
}

#[test]
fn values_outlast_the_move_to_a_file_and_its_growth() {
    let (mut all, count) = (Spill::default(), 5 * HEAP_BYTES_MAX / 1024);
    (0..count).rev().for_each(|it| all.push([it; 128]));
    all.truncate(count - 1);
    all.sort_unstable();
    assert!(matches!(all, Spill::File(_)) && all.iter().copied().eq((1..count).map(|it| [it; 128])));
}
