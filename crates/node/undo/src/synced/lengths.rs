//! How long the job has left each local file, so that a process notices a truncation before its own call hides it.
//!
//! `incarnation.3/lengths/FILE` holds a [`Length`]. Only running processes read it, so it is not synced. It changes under
//! its [`Lock`], which a process also holds for all of a truncation.

use crate::disk::{entries, unless_absent, write_all_at};
use crate::identity::FileId;
use crate::journal::Journal;
use cutline_protocol::{Epoch, Incarnation};
use rustix::fd::{AsFd, OwnedFd};
use rustix::fs::FlockOperation;
use std::io;
use std::path::{Path, PathBuf};

/// The generation while the job truncates the file, and that of a slot which has lost its name.
pub(crate) const SHORTENING: u64 = u64::MAX - 1;
pub(crate) const REMOVED: u64 = u64::MAX;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Length {
    /// The file has at least so many.
    pub size_bytes: u64,
    /// The last in which the job has changed the file.
    pub epoch: Epoch,
    /// Each truncation draws a new one, by which a write learns that it may have been cut off. Before the first it is 0.
    pub generation: u64,
}

/// Where one file's length is kept.
pub(crate) struct Slot(pub Box<dyn AsFd + Send>);

pub(crate) fn path(journal: &Journal, incarnation: Incarnation, file: FileId) -> PathBuf {
    directory(journal, incarnation).join(file.to_string())
}

pub(crate) fn open(journal: &Journal, path: &Path) -> io::Result<OwnedFd> {
    journal.way.with_parents(path, 1, &|| journal.way.open_or_create(path))
}

impl Slot {
    pub(crate) fn find(journal: &Journal, path: &Path) -> io::Result<Option<Self>> {
        let opened = journal.way.open_existing(path);
        Ok(unless_absent(opened)?.map(|it| Self(Box::new(it))))
    }

    /// Without the lock, it may be a mix of two.
    pub(crate) fn read(&self) -> io::Result<Length> {
        let mut words = [[0; 8]; 3];
        rustix::io::pread(&self.0, words.as_flattened_mut(), 0)?;
        let [size_bytes, epoch, generation] = words.map(u64::from_le_bytes);
        Ok(Length { size_bytes, epoch: Epoch(epoch), generation })
    }

    pub(crate) fn lock(self) -> io::Result<Lock> {
        self.lock_by(FlockOperation::LockExclusive)
    }

    pub(crate) fn try_lock(self) -> io::Result<Lock> {
        self.lock_by(FlockOperation::NonBlockingLockExclusive)
    }

    fn lock_by(self, how: FlockOperation) -> io::Result<Lock> {
        rustix::io::retry_on_intr(|| rustix::fs::flock(&self.0, how))?;
        let (length, mut lock) = (self.read(), Lock { slot: Some(self), length: Length::default() });
        lock.length = length?;
        Ok(lock)
    }
}

/// No other process of the job shortens the file while this is kept.
pub struct Lock {
    slot: Option<Slot>,
    pub(crate) length: Length,
}

impl Lock {
    pub(crate) fn write(&mut self, length: Length) -> io::Result<()> {
        if let Some(slot) = self.slot.as_ref().filter(|_| length != self.length) {
            let words = [length.size_bytes, length.epoch.0, length.generation].map(u64::to_le_bytes);
            write_all_at(&slot.0, words.as_flattened(), 0)?;
            self.length = length;
        }
        Ok(())
    }

    /// Whoever has the slot open learns of it.
    pub(crate) fn remove(mut self, journal: &Journal, path: &Path) -> io::Result<()> {
        if self.length.generation != REMOVED {
            self.write(Length { generation: REMOVED, ..self.length })?;
        }
        // Also for a process that has died here. The name may be a later slot's by now.
        let own = crate::identity::Status::glance(&self.slot.as_ref().expect("it is locked").0)?;
        let is_named = unless_absent(journal.way.status(path))?.is_some_and(|it| it.inode() == own.inode());
        if is_named { journal.way.remove(path).map(drop) } else { Ok(()) }
    }

    pub(crate) fn release(&mut self) -> Option<Slot> {
        // A child may have inherited the descriptor. An unlock cannot fail.
        self.slot.take().inspect(|it| _ = rustix::fs::flock(&it.0, FlockOperation::Unlock))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        self.release();
    }
}

fn directory(journal: &Journal, incarnation: Incarnation) -> PathBuf {
    journal.incarnation_directory(incarnation).join("lengths")
}

/// Removes the lengths of files that the job has not changed since `floor`.
pub(super) fn sweep(journal: &Journal, incarnation: Incarnation, floor: Epoch) -> io::Result<()> {
    let is_old = |it: Length| it.epoch < floor && it != Length::default();
    for entry in entries(&directory(journal, incarnation))? {
        if let Some(slot) = Slot::find(journal, &entry.path)?
            && is_old(slot.read()?)
            && let Ok(lock) = slot.try_lock()
            && is_old(lock.length)
        {
            lock.remove(journal, &entry.path)?;
        }
    }
    Ok(())
}
