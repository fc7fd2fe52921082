//! Descriptors and mappings that belong to us, not to the program.
//!
//! None of them survives a restore. The values that own them do, being in the image, so each remembers
//! the life that made it and does nothing when it is dropped in a later one.

use crate::CriticalSection;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use rustix::io;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap, mmap_anonymous, mprotect, munlock, munmap};
use rustix::process::{Resource, getrlimit};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_void;
use std::ops::Range;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

/// Ours start here, so that the program is given the low numbers that a plain run would give it.
const FIRST_FD: RawFd = crate::JOURNAL_FD + 1;
static LOWEST_FD: AtomicI32 = AtomicI32::new(FIRST_FD);
/// Or here, if the program's have grown beyond that. It may close any of those, and then ask for that number again.
static FIRST_UNUSED_FD: AtomicI32 = AtomicI32::new(FIRST_FD);

struct Registry {
    life: u64,
    fds: BTreeSet<RawFd>,
    mappings: BTreeMap<usize, usize>,
}

static REGISTRY: Mutex<Registry> =
    Mutex::new(Registry { life: 0, fds: BTreeSet::new(), mappings: BTreeMap::new() });

fn with_registry<T>(work: impl FnOnce(&mut Registry) -> T) -> T {
    let _shield = CriticalSection::raise();
    work(&mut REGISTRY.lock().unwrap_or_else(PoisonError::into_inner))
}

/// Runs `work` while no other thread uses the list of what is ours, as `fork` needs if the child is to close anything.
pub fn while_locked<T>(work: impl FnOnce() -> T) -> T {
    with_registry(|_| work())
}

/// The first thing to do in a restored process.
pub fn begin_new_life() {
    crate::fence::forget_all();
    crate::fd_owner::begin_new_life();
    with_registry(|registry| {
        registry.life += 1;
        registry.fds.clear();
        registry.mappings.clear();
    });
}

/// The kernel has given the program `fd` as the lowest free number.
#[inline]
pub fn note_lowest_free(fd: RawFd) {
    (fd >= FIRST_FD).then(|| FIRST_UNUSED_FD.fetch_max(fd + 1, Relaxed));
}

pub fn is_ours(fd: RawFd) -> bool {
    [crate::AGENT_FD, crate::JOURNAL_FD, crate::LIBRARY_FD, crate::TREE_FD].contains(&fd)
        || (fd >= LOWEST_FD.load(Relaxed) && with_registry(|registry| registry.fds.contains(&fd)))
}

/// The addresses that an image leaves out.
pub fn mappings() -> Vec<Range<usize>> {
    with_registry(|registry| registry.mappings.iter().map(|(&start, &end)| start..end).collect())
}

/// Writes to a `memfd` of ours, within its size. Beyond the program's `ulimit -f`, a plain write would end the process.
pub fn write_at(file: BorrowedFd, bytes: &[u8], offset: u64) -> io::Result<()> {
    let end = offset + bytes.len() as u64;
    if getrlimit(Resource::Fsize).current.is_none_or(|limit| end <= limit) {
        return (io::pwrite(file, bytes, offset)? == bytes.len()).then_some(()).ok_or(io::Errno::NOMEM);
    } else if end > rustix::fs::fstat(file)?.st_size as u64 {
        return Err(io::Errno::FBIG);
    }
    let (_shield, skipped) = (CriticalSection::raise(), offset as usize % 4096);
    let access = ProtFlags::READ | ProtFlags::WRITE;
    let mapping = Mapping::new(file, offset - skipped as u64, skipped + bytes.len(), access)?;
    // SAFETY: the mapping is that long, and the file has its pages.
    unsafe { mapping.as_ptr().add(skipped).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    Ok(())
}

#[derive(Debug)]
pub struct Fd {
    number: RawFd,
    life: u64,
}

impl Fd {
    /// Moves a descriptor out of the program's way. Keep a shield up from its creation until this returns.
    pub fn adopt(fd: OwnedFd) -> io::Result<Self> {
        with_registry(|registry| {
            let unused = io::fcntl_dupfd_cloexec(&fd, FIRST_UNUSED_FD.load(Relaxed));
            let number = match unused.or_else(|_| io::fcntl_dupfd_cloexec(&fd, FIRST_FD)) {
                // The program has lowered its limit, so ours go just below that.
                Err(io::Errno::INVAL | io::Errno::MFILE) => {
                    let limit =
                        getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(FIRST_FD as u64) as RawFd;
                    let (step, mut first) = ((limit / 4).clamp(1, 32), limit);
                    // Each file that the program locks or maps takes one of ours, so we may need half of all.
                    loop {
                        first -= step;
                        LOWEST_FD.fetch_min(first, Relaxed);
                        match io::fcntl_dupfd_cloexec(&fd, first) {
                            Err(io::Errno::MFILE) if first > limit / 2 => {}
                            result => break result,
                        }
                    }
                }
                result => result,
            };
            let number = number?.into_raw_fd();
            registry.fds.insert(number);
            Ok(Self { number, life: registry.life })
        })
    }
}

impl AsFd for Fd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: open until dropped. Owners replace their descriptors after a restore, before any use.
        unsafe { BorrowedFd::borrow_raw(self.number) }
    }
}

impl AsRawFd for Fd {
    fn as_raw_fd(&self) -> RawFd {
        self.number
    }
}

impl Drop for Fd {
    fn drop(&mut self) {
        with_registry(|registry| {
            if registry.life == self.life && registry.fds.remove(&self.number) {
                // SAFETY: this life opened it, and nothing else owns it.
                unsafe { io::close(self.number) };
            }
        });
    }
}

/// Memory that is left out of the image.
#[derive(Debug)]
pub struct Mapping {
    start: NonNull<u8>,
    len_bytes: usize,
    life: u64,
}

// SAFETY: a `Mapping` only hands out a raw pointer; its users order their own accesses.
unsafe impl Send for Mapping {}
// SAFETY: likewise.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps the start of a file, shared with every other process that maps it.
    pub fn shared(file: impl AsFd, len_bytes: usize) -> io::Result<Self> {
        Self::new(file, 0, len_bytes, ProtFlags::READ | ProtFlags::WRITE)
    }

    /// Anonymous memory, which has no pages yet, even if the program has asked for all memory to be locked.
    pub fn fresh(start: usize, len_bytes: usize) -> io::Result<Self> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED_NOREPLACE;
        // SAFETY: the kernel refuses if anything lies there, and nothing else is changed.
        unsafe {
            let mapping = Self::register(len_bytes, || {
                mmap_anonymous(start as _, len_bytes, ProtFlags::empty(), flags)
            })?;
            munlock(mapping.as_ptr().cast(), len_bytes)?;
            mprotect(mapping.as_ptr().cast(), len_bytes, MprotectFlags::READ | MprotectFlags::WRITE)?;
            Ok(mapping)
        }
    }

    /// Keeps a file in existence without taking a descriptor. Its bytes cannot be reached.
    pub fn pin(file: impl AsFd) -> io::Result<Self> {
        Self::new(file, 0, 1, ProtFlags::empty())
    }

    fn new(file: impl AsFd, offset: u64, len_bytes: usize, access: ProtFlags) -> io::Result<Self> {
        // Borrowed, because dropping an `Fd` takes the registry too.
        let file = file.as_fd();
        // SAFETY: the kernel picks an address that nothing else uses.
        Self::register(len_bytes, || unsafe {
            mmap(null_mut(), len_bytes, access, MapFlags::SHARED, file, offset)
        })
    }

    fn register(len_bytes: usize, map: impl FnOnce() -> io::Result<*mut c_void>) -> io::Result<Self> {
        with_registry(|registry| {
            let start = map()?;
            registry.mappings.insert(start as usize, start as usize + len_bytes.next_multiple_of(4096));
            let start = NonNull::new(start.cast()).expect("the kernel never picks address zero");
            Ok(Self { start, len_bytes, life: registry.life })
        })
    }

    pub fn as_ptr(&self) -> *mut u8 {
        self.start.as_ptr()
    }

    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        with_registry(|registry| {
            if registry.life == self.life {
                registry.mappings.remove(&(self.as_ptr() as usize));
                // SAFETY: this life mapped exactly this range, and its owner is done with it.
                let _ = unsafe { munmap(self.as_ptr().cast(), self.len_bytes) };
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B3660.
    #[test]
    fn a_number_that_the_program_has_had_is_not_taken() {
        let adopt = || Fd::adopt(std::fs::File::open("/dev/null").unwrap().into()).unwrap().as_raw_fd();
        note_lowest_free(FIRST_FD + 10);
        assert!(adopt() > FIRST_FD + 10);
        // Unless there is no other.
        note_lowest_free(RawFd::MAX - 1);
        assert!(adopt() <= FIRST_FD + 10);
    }
}
