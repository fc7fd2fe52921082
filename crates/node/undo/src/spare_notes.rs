//! Room for the notes of [`crate::shown`] on a disk that has none for another name.
//!
//! The file whose locks give the turns has blocks set aside beyond its end. It has one byte until a note is written
//! there, so a job whose disk has never been full pays one `stat` to learn that.

use crate::disk::{open_or_create, parent, read_or_zeros, write_all_at};
use crate::identity::Status;
use rustix::fd::OwnedFd;
use rustix::fs::{FallocateFlags, Timespec, Timestamps, UTIME_NOW};
use std::path::Path;

pub(crate) const FILE: &str = "times/lock";
/// A slot has the inode number, and then a [`Spare`].
const SLOT_BYTES: usize = 32;
const TABLE_BYTES: usize = 512 * SLOT_BYTES;

#[derive(Clone, Copy)]
pub(crate) struct Spare {
    pub shown_ns: u64,
    pub until_ns: u64,
    pub look: u32,
}

pub(crate) fn reserve(file: &OwnedFd) {
    if rustix::fs::fstat(file).is_ok_and(|it| it.st_blocks < (TABLE_BYTES / 512) as i64) {
        // Without it, only a note on a full disk is lost.
        let _ = rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, 0, TABLE_BYTES as u64);
    }
}

struct Slot {
    file: OwnedFd,
    position: usize,
    number: u64,
    spare: Spare,
}

impl Slot {
    /// The one that stands for the link `note`, or else a free one if it `may_be_new`.
    fn find(note: &Path, may_be_new: bool) -> Option<Self> {
        let path = parent(note).join(Path::new(FILE).file_name()?);
        Status::at(&path).ok().filter(|it| may_be_new || it.size_bytes() > 1)?;
        let number = u64::from_str_radix(note.file_stem()?.to_str()?, 16).ok()?;
        let (file, mut bytes) = (open_or_create(&path).ok()?, vec![0; TABLE_BYTES]);
        read_or_zeros(&file, &mut bytes, 0).ok()?;
        let words = Vec::from_iter(bytes.as_chunks::<8>().0.iter().map(|it| u64::from_le_bytes(*it)));
        let slots = words.as_chunks::<4>().0;
        // Each file looks from a place of its own, so that two seldom take the same free slot at once.
        let search = |wanted: u64| {
            (0..slots.len())
                .map(|step| (number as usize % slots.len() + step) % slots.len())
                .find(|it| slots[*it][0] == wanted)
        };
        let position = search(number).or_else(|| search(0).filter(|_| may_be_new))?;
        let [_, shown_ns, until_ns, look] = slots[position];
        Some(Self { file, position, number, spare: Spare { shown_ns, until_ns, look: look as u32 } })
    }

    fn store(&self) -> Option<()> {
        let words = [self.number, self.spare.shown_ns, self.spare.until_ns, self.spare.look.into()];
        write_all_at(
            &self.file,
            words.map(u64::to_le_bytes).as_flattened(),
            (self.position * SLOT_BYTES) as u64,
        )
        .ok()
    }
}

pub(crate) fn read(note: &Path) -> Option<Spare> {
    Slot::find(note, false).map(|it| it.spare)
}

pub(crate) fn write(note: &Path, spare: Spare) -> Option<()> {
    Slot { spare, ..Slot::find(note, true)? }.store()
}

/// With no time, the note holds until now, by the clock of its file system.
pub(crate) fn hold_until(note: &Path, time_ns: Option<u64>) -> Option<()> {
    let mut slot = Slot::find(note, false)?;
    slot.spare.until_ns = time_ns.or_else(|| {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        rustix::fs::futimens(&slot.file, &Timestamps { last_access: now, last_modification: now }).ok()?;
        Some(Status::of(&slot.file).ok()?.modified_ns())
    })?;
    slot.store()
}

pub(crate) fn remove(note: &Path) {
    Slot::find(note, false).and_then(|it| Slot { number: 0, ..it }.store());
}
