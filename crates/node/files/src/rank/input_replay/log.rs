//! A process's handle on its rank's log of reads, and its memory of the last entry for each path.

use super::{Place, Stamp};
use crate::page::now_ns;
use cutline_guest::private::{Fd, Mapping};
use cutline_undo::identity::Inode;
use rustix::fd::{AsFd, BorrowedFd, OwnedFd};
use rustix::time::ClockId;
use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Release};
use xxhash_rust::xxh3::xxh3_128;

/// In each tick of the coarse clock, so many counts are written by a call before any is stored. A store to a disk that has
/// failed gives `SIGBUS` and no error, and the first to a clean page costs about as much as these calls.
const CALLS_IN_A_TICK: u32 = 8;

pub(super) struct Log {
    fd: Fd,
    mapping: Option<Mapping>,
    /// False once that is known not to work.
    may_map: bool,
    tick_ns: u64,
    calls_in_tick: u32,
}

impl AsFd for Log {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

impl Log {
    pub(super) fn new(fd: OwnedFd) -> io::Result<Self> {
        Ok(Self { fd: Fd::adopt(fd)?, mapping: None, may_map: true, tick_ns: 0, calls_in_tick: 0 })
    }

    /// Sets the count of the entry at `offset` in the kernel's cache, where it outlives the process as a write would.
    /// False if it has to be written instead.
    pub(super) fn store_count(&mut self, offset: u64, count: u64) -> bool {
        let tick_ns = now_ns(ClockId::MonotonicCoarse);
        if std::mem::replace(&mut self.tick_ns, tick_ns) != tick_ns {
            self.calls_in_tick = 0;
        }
        if self.calls_in_tick < CALLS_IN_A_TICK {
            self.calls_in_tick += 1;
            return false;
        }
        let end = offset as usize + size_of::<u64>();
        if self.may_map && self.mapping.as_ref().is_none_or(|it| it.len_bytes() < end) {
            let is_safe = Inode::new(&self.fd).is_ok_and(|it| it.file_system.overwrites_in_place());
            self.mapping = is_safe.then(|| Mapping::shared(&self.fd, end.next_power_of_two()).ok()).flatten();
            self.may_map = self.mapping.is_some();
        }
        let Some(mapping) = &self.mapping else { return false };
        // SAFETY: the entry has been written, begins with its count at a multiple of 64 bytes, and lies within the mapping.
        unsafe { AtomicU64::from_ptr(mapping.as_ptr().add(offset as usize).cast()) }
            .store(count.to_le(), Release);
        true
    }
}

/// The last entry for each path. It has no place if the file is excluded.
pub(super) struct Noted(HashMap<Key, (Stamp, Option<Place>), BuildHasherDefault<LowHalf>>);

/// The hash of a path.
type Key = u128;

/// A [`Key`] needs no more hashing.
#[derive(Default)]
struct LowHalf(u64);

impl Hasher for LowHalf {
    fn write(&mut self, key: &[u8]) {
        self.0 = u64::from_ne_bytes(*key.first_chunk().expect("a key has 16 bytes"));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl Noted {
    pub(super) const fn new() -> Self {
        Self(HashMap::with_hasher(BuildHasherDefault::new()))
    }

    pub(super) fn get(&self, key: &Path) -> Option<&(Stamp, Option<Place>)> {
        self.0.get(&xxh3_128(key.as_os_str().as_bytes()))
    }

    pub(super) fn insert(&mut self, key: &Path, last: (Stamp, Option<Place>)) {
        self.0.insert(xxh3_128(key.as_os_str().as_bytes()), last);
    }
}
