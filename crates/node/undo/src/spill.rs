//! A vector that moves into a scratch file once it is large, so that the kernel can write it out when memory is short.
//!
//! A rollback must not need memory that the running job did not, and the job may have made any number of writes.

use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::mm::{MapFlags, ProtFlags};
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// For all such vectors together, since each of many files has one.
const HEAP_BYTES_MAX: usize = 16 << 20;
/// A smaller vector is not worth a mapping, of which a process may have only some tens of thousands.
const FILE_BYTES_MIN: usize = 64 << 10;

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

/// For values that need no dropping. Without room for the file, they stay in memory.
pub(crate) enum Spill<T> {
    Heap(Vec<T>),
    File(Mapped<T>),
}

pub(crate) struct Mapped<T> {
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
        let capacity = match self {
            Self::Heap(values) => values.capacity(),
            Self::File(mapped) => mapped.capacity,
        };
        if self.len() == capacity {
            *self = self.with_room_for(4.max(2 * capacity));
        }
        match self {
            Self::Heap(values) => values.push(value),
            Self::File(mapped) => mapped.push(value),
        }
    }

    fn with_room_for(&self, capacity: usize) -> Self {
        let bytes = capacity * size_of::<T>();
        if bytes >= FILE_BYTES_MIN
            && HEAP_BYTES.load(Relaxed) + bytes > HEAP_BYTES_MAX
            && let Ok(mut mapped) = Mapped::with_capacity(capacity)
        {
            self.iter().cloned().for_each(|it| mapped.push(it));
            return Self::File(mapped);
        }
        let mut values = Vec::with_capacity(capacity);
        values.extend_from_slice(self);
        HEAP_BYTES.fetch_add(values.capacity() * size_of::<T>(), Relaxed);
        Self::Heap(values)
    }

    pub(crate) fn truncate(&mut self, len: usize) {
        match self {
            Self::Heap(values) => values.truncate(len),
            Self::File(mapped) => mapped.len = mapped.len.min(len),
        }
    }
}

impl<T> Drop for Spill<T> {
    fn drop(&mut self) {
        if let Self::Heap(values) = self {
            HEAP_BYTES.fetch_sub(values.capacity() * size_of::<T>(), Relaxed);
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
        Ok(Self { start: NonNull::new(start.cast()).expect("it is never zero"), len: 0, capacity })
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

#[test]
fn many_vectors_together_keep_little_on_the_heap() {
    let fill = |_| {
        let mut one = Spill::default();
        (0..1024).for_each(|it| one.push([it; 128]));
        one
    };
    let all: Vec<Spill<[u64; 128]>> = (0..3 * (HEAP_BYTES_MAX >> 20)).map(fill).collect();
    let on_heap = all.iter().filter(|it| matches!(it, Spill::Heap(_))).map(|it| size_of_val(&it[..]));
    assert!(on_heap.sum::<usize>() <= HEAP_BYTES_MAX);
}
