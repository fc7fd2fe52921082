//! The identities of local files that this process has met, so that one `statx` finds them again.
//!
//! A file is remembered only once the clock has moved on from its birth. Whichever file gets its inode number later is
//! then born at another time, so the number and the time of birth stand for the handle.

use super::{EXT4, FileId, FileSystem, Status, XFS};
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64;

/// An identity, its file system's type, and a hash of both and the key. So a slot that two threads have mixed matches nothing.
static SLOTS: [[AtomicU64; 3]; 512] = [const { [const { AtomicU64::new(0) }; _] }; _];

fn hash(words: &[u64; 4]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn slot_of(status: Status) -> Option<(u64, &'static [AtomicU64; 3])> {
    let key = hash(&[status.inode().0, status.inode().1, status.born_ns()?, status.0.stx_mnt_id]);
    Some((key, &SLOTS[key as usize % SLOTS.len()]))
}

pub(super) fn recall(status: Status) -> Option<(FileId, FileSystem)> {
    let (key, slot) = slot_of(status)?;
    let [id, magic, check] = slot.each_ref().map(|it| it.load(Relaxed));
    (check == hash(&[key, id, magic, 0])).then_some((FileId(id), FileSystem { magic: magic as u32, salt: 0 }))
}

/// The caller holds the file open, so its number has not been given to another yet.
pub(super) fn remember(status: Status, FileId(id): FileId, file_system: FileSystem) {
    let (now, magic) = (clock_gettime(ClockId::RealtimeCoarse), u64::from(file_system.magic));
    let is_past = |born_ns| (1..now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64).contains(&born_ns);
    if [EXT4, XFS].contains(&file_system.magic)
        && status.born_ns().is_some_and(is_past)
        && let Some((key, slot)) = slot_of(status)
    {
        slot.iter().zip([id, magic, hash(&[key, id, magic, 0])]).for_each(|(to, it)| to.store(it, Relaxed));
    }
}

pub(super) fn forget_all() {
    SLOTS.iter().flatten().for_each(|it| it.store(0, Relaxed));
}

#[cfg(test)]
mod tests {
    use crate::identity::Inode;

    #[test]
    fn a_file_that_gets_the_number_of_a_deleted_one_has_another_identity() {
        let (folder, mut seen) = (tempfile::tempdir().unwrap(), std::collections::BTreeSet::new());
        let path = folder.path().join("file");
        for round in 0..200 {
            let file = std::fs::File::create(&path).unwrap();
            let id = Inode::new(&file).unwrap().id;
            if round % 50 == 0 {
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
            assert_eq!([(); 2].map(|()| Inode::new(&file).unwrap().id), [id; 2]);
            assert!(seen.insert(id));
            std::fs::remove_file(&path).unwrap();
        }
    }
}
