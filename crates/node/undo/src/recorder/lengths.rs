//! Notices that another program has cut a local file short, before the job's next write or truncation hides that.
//!
//! Each write that lengthens a file shares its end with the job's other processes (see [`lengths`]).

use super::{Changing, Recorder};
use crate::identity::{FileId, Inode, Status};
use crate::records::random;
use crate::synced::lengths::{self, Length, Lock, REMOVED, SHORTENING, Slot};
use crate::synced::{self, Proof};
use std::collections::BTreeMap;
use std::io;

/// So many slots stay open. The descriptors count against the program's limit.
const OPEN_MAX: usize = 8;

/// What one process knows in one epoch.
#[derive(Default)]
pub(super) struct Lengths {
    looks: BTreeMap<FileId, Look>,
    pub open: BTreeMap<FileId, Slot>,
}

/// What it has found before its latest write.
#[derive(Clone, Copy, Default)]
struct Look {
    generation: u64,
    is_to_be_shared: bool,
    /// A write may have been made before the look that has found this generation, and so before a truncation.
    may_be_overtaken: bool,
}

impl Recorder {
    /// Comes before a write up to `end`, which has found `size_bytes`.
    pub(super) fn check_length(&mut self, to: Changing, size_bytes: u64, end: u64) -> io::Result<()> {
        let last = self.lengths.looks.get(&to.file).copied();
        if (last.is_some() && end <= size_bytes && to.is_only_thread)
            || to.is_remote
            || self.output.file_system.is_remote()
        {
            return Ok(());
        }
        let seen = self.lengths.open.get(&to.file).map(Slot::read).transpose()?;
        let generation = match seen.filter(|it| it.size_bytes <= size_bytes && it.generation < SHORTENING) {
            Some(length) => length.generation,
            None => {
                let lock = self.compare_length(to)?;
                self.release_length(to.file, lock).generation
            }
        };
        let may_be_overtaken = last.is_some_and(|it| it.may_be_overtaken) || !to.is_only_thread;
        self.lengths.looks.insert(to.file, Look { generation, is_to_be_shared: true, may_be_overtaken });
        Ok(())
    }

    /// For a write that has been made, and is about to be logged again.
    pub(super) fn doubt_length(&mut self, file: FileId) {
        self.lengths.looks.entry(file).and_modify(|it| it.may_be_overtaken = true);
    }

    /// Comes after the write, which has ended at `end`.
    pub(super) fn note_length(&mut self, to: Changing, end: u64) -> io::Result<()> {
        let look = self.lengths.looks.get(&to.file).filter(|it| it.is_to_be_shared);
        let Some(&look) = look else { return Ok(()) };
        let mut lock = self.lock_length(to.file)?;
        let Length { size_bytes, epoch, generation } = lock.length;
        let may_be_cut = look.may_be_overtaken || generation != look.generation;
        let end = if may_be_cut { end.min(Status::cached(to.fd)?.size_bytes()) } else { end };
        let epoch = epoch.max(self.output.records.epoch);
        lock.write(Length { size_bytes: size_bytes.max(end), epoch, generation })?;
        self.release_length(to.file, lock);
        self.lengths.looks.insert(to.file, Look { is_to_be_shared: look.may_be_overtaken, ..look });
        Ok(())
    }

    /// Comes before a call that leaves at least `kept_bytes`, if there are so many.
    pub(super) fn begin_shortening(&mut self, to: Changing, kept_bytes: u64) -> io::Result<Lock> {
        let mut lock = self.compare_length(to)?;
        lock.write(Length {
            size_bytes: lock.length.size_bytes.min(kept_bytes),
            epoch: lock.length.epoch.max(self.output.records.epoch),
            generation: SHORTENING,
        })?;
        Ok(lock)
    }

    /// Comes after that call.
    pub fn end_shortening(&mut self, to: Changing, mut lock: Lock) -> io::Result<()> {
        let size_bytes = Status::cached(to.fd)?.size_bytes();
        lock.write(Length { size_bytes, generation: random()?, ..lock.length })
    }

    /// For a file that has lost its last name. Others may still have it open, so no generation may come back.
    pub(super) fn forget_length(&mut self, file: FileId) -> io::Result<()> {
        self.lengths.looks.remove(&file);
        let lock = self.lock_length_if_any(file)?.filter(|it| it.length.generation == 0);
        lock.map_or(Ok(()), |it| it.remove(&self.output.journal, &self.length_path(file)))
    }

    /// For a file that comes from where the job's truncations were not seen.
    pub(super) fn void_length(&mut self, file: FileId) -> io::Result<()> {
        let Some(mut lock) = self.lock_length_if_any(file)? else { return Ok(()) };
        lock.write(Length { size_bytes: 0, epoch: self.output.records.epoch, generation: random()? })
    }

    /// Keeps the proof if the file is shorter than the job has left it. The lock has a length that holds now.
    fn compare_length(&mut self, to: Changing) -> io::Result<Lock> {
        let mut lock = self.lock_length(to.file)?;
        if lock.length == Length::default() {
            return Ok(lock);
        }
        let (journal, incarnation) = (&self.output.journal, self.output.records.incarnation);
        synced::keep_if_short(journal, incarnation, (to.file, to.fd))?;
        let (left, size_bytes) = (lock.length, Status::cached(to.fd)?.size_bytes());
        // Without a handle, it may be a new file that has got the identity of a deleted one.
        if size_bytes < left.size_bytes && !to.is_remote && Inode::new(to.fd)?.has_handle {
            // Another job's rollback takes its own lines out of a log. The notes tell, unless a power cut takes them.
            let is_certain = size_bytes == 0 || self.open_output(to.file) != Some(true);
            let proof = if is_certain { Proof::Always } else { Proof::AfterPowerCut };
            synced::note_cut(journal, (incarnation, left.epoch), to.file, proof)?;
        }
        // The second is left by a process that has died in its truncation.
        if size_bytes < left.size_bytes || left.generation == SHORTENING {
            lock.write(Length {
                size_bytes: size_bytes.min(left.size_bytes),
                generation: random()?,
                ..left
            })?;
        }
        Ok(lock)
    }

    fn lock_length(&mut self, file: FileId) -> io::Result<Lock> {
        loop {
            let slot = match self.lengths.open.remove(&file) {
                Some(slot) => slot,
                None => Slot(
                    self.output.writer.keep(lengths::open(&self.output.journal, &self.length_path(file))?)?,
                ),
            };
            match slot.lock()? {
                lock if lock.length.generation == REMOVED => {
                    lock.remove(&self.output.journal, &self.length_path(file))?
                }
                lock => return Ok(lock),
            }
        }
    }

    fn lock_length_if_any(&self, file: FileId) -> io::Result<Option<Lock>> {
        let slot = if self.output.file_system.is_remote() {
            None
        } else {
            Slot::find(&self.output.journal, &self.length_path(file))?
        };
        slot.map(Slot::lock).transpose()
    }

    fn release_length(&mut self, file: FileId, mut lock: Lock) -> Length {
        if self.lengths.open.len() == OPEN_MAX {
            self.lengths.open.pop_first();
        }
        self.lengths.open.extend(lock.release().map(|it| (file, it)));
        lock.length
    }

    fn length_path(&self, file: FileId) -> std::path::PathBuf {
        lengths::path(&self.output.journal, self.output.records.incarnation, file)
    }
}
