//! Recognises a file's bytes again, on this machine or on another.
//!
//! There is one rule. A file is the same if its identity, size, time of modification and time of change are, or if the
//! hash of all its bytes is. A file of which neither is known counts as different.

use cutline_files::{FileId, FileManager, identify};
use cutline_protocol::{Epoch, FileVersion};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use xxhash_rust::xxh3::Xxh3;

/// A file of up to this size can be read again whenever there is a doubt about it.
pub(super) const SMALL_BYTES: u64 = 16 << 20;
const PIECE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    pub version: FileVersion,
    /// The inode's time of change, which no program can set. None for a file that is known only from a rank's word.
    changed_ns: Option<i64>,
    /// Of all its bytes.
    pub hash: Option<u128>,
}

impl From<FileVersion> for Fingerprint {
    fn from(version: FileVersion) -> Self {
        Self { version, changed_ns: None, hash: None }
    }
}

impl Fingerprint {
    /// Without a hash. `None` if there is no regular file to be seen.
    pub(super) fn at(path: &Path) -> Option<Self> {
        Self::of(&open(path).ok()?)
    }

    /// Without a hash. `None` unless it is a regular file.
    pub(super) fn of(file: &File) -> Option<Self> {
        let (version, status) = (cutline_files::version_of(file)?, file.metadata().ok()?);
        let changed_ns = status.ctime().wrapping_mul(1_000_000_000).wrapping_add(status.ctime_nsec());
        Some(Self { version, changed_ns: Some(changed_ns), hash: None })
    }

    pub(super) fn with_hash(self, hash: Option<u128>) -> Self {
        Self { hash, ..self }
    }

    /// Whether `now` is the very file, and nothing has happened to it.
    pub(super) fn is_untouched(&self, now: &Self) -> bool {
        self.version == now.version && self.changed_ns.is_none_or(|it| Some(it) == now.changed_ns)
    }

    /// As it was just after the job had pinned the file at `path`, if it was like this just before.
    pub(super) fn after_pin(self, file_manager: &FileManager, path: &Path) -> Self {
        match (self.version.bytes > SMALL_BYTES).then(|| file_manager.pin_times(path)).flatten() {
            Some([before, after]) if self.changed_ns == Some(before as i64) => {
                Self { changed_ns: Some(after as i64), ..self }
            }
            _ => self,
        }
    }

    /// Whether a file without a hash has been changed by the job itself, and `now`, at `path`, is what the restore of
    /// `epoch` has made of it. The undo journal then answers for its bytes, as it does for any output's.
    pub(super) fn is_rolled_back(
        &self,
        now: &Self,
        file_manager: &FileManager,
        path: &Path,
        epoch: Epoch,
    ) -> bool {
        let is_rebuilt = || path.canonicalize().and_then(|it| file_manager.is_made_by_rollback(&it));
        self.hash.is_none()
            && FileVersion { id: self.version.id, ..now.version } == self.version
            && (file_manager.is_changed_by_job(path, epoch)
                || (now.version.id != self.version.id && is_rebuilt().is_ok_and(|it| it)))
    }

    /// Whether somebody may have written to the very file, which is `now` at `path`, since the snapshot of `epoch`.
    pub(super) fn may_be_written(
        &self,
        now: &Self,
        file_manager: &FileManager,
        path: &Path,
        epoch: Epoch,
    ) -> io::Result<bool> {
        match self.changed_ns.filter(|_| self.version == now.version && !self.is_untouched(now)) {
            Some(changed_ns) => file_manager.may_hide_an_edit(path, changed_ns as u64, epoch),
            None => Ok(self.version.modified_ns != now.version.modified_ns),
        }
    }

    /// For a file that has come to `path` with the job's directory. Without a hash, its size and time have to do.
    /// With one, even a file that was only renamed is held against that, since the loss of its pin has touched it.
    pub(super) fn after_move(self, path: &Path) -> Self {
        let is_alike = |now: &Self| FileVersion { id: self.version.id, ..now.version } == self.version;
        let as_another = Self { version: FileVersion { id: !self.version.id, ..self.version }, ..self };
        Self::at(path).filter(|now| self.hash.is_none() && is_alike(now)).unwrap_or(as_another)
    }

    /// Whether they are known to have the same bytes.
    pub(super) fn is_same(&self, now: &Self) -> bool {
        self.is_untouched(now) || (self.hash.is_some() && self.hash == now.hash)
    }
}

/// By the clock that gives files their times.
pub(super) fn now_ns() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
}

/// Whether what is at `path` was there before `then_ns`. Not if nothing is there. A program can set a file's time of
/// modification, so that counts only where the file system keeps no time of birth.
pub(super) fn is_older(path: &Path, then_ns: i64) -> bool {
    let born = path.metadata().and_then(|it| it.created().or_else(|_| it.modified()));
    born.is_ok_and(|it| it < UNIX_EPOCH + Duration::from_nanos(then_ns as u64))
}

/// Whether the `version` that a rank has found at `path` was made and written on this machine after `then_ns`.
pub(super) fn is_made_since(path: &Path, version: FileVersion, then_ns: i64) -> bool {
    (then_ns..=now_ns()).contains(&version.modified_ns) && !is_older(path, then_ns)
}

/// Opening a file makes a network file system ask its server.
pub(super) fn open(path: &Path) -> io::Result<File> {
    // It may have become a named pipe.
    let file = rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    cutline_files::hide_reads(&file);
    Ok(file.into())
}

/// The hash of a file's first bytes, which is taken a piece at a time.
pub(super) struct Hashing {
    rest: io::Take<File>,
    state: Box<Xxh3>,
}

impl Hashing {
    pub(super) fn new(file: File, bytes: u64) -> Self {
        // If this fails, the file is read as any program would read it.
        let _ = cutline_files::page_cache::bypass(&file);
        Self { rest: file.take(bytes), state: Box::default() }
    }

    pub(super) fn file(&self) -> &File {
        self.rest.get_ref()
    }

    /// Returns the hash once there is nothing more to read.
    pub(super) fn step(&mut self) -> io::Result<Option<u128>> {
        let mut piece = vec![0; self.rest.limit().min(PIECE_BYTES) as usize];
        let read = self.rest.read(&mut piece)?;
        self.state.update(&piece[..read]);
        Ok((read == 0 || self.rest.limit() == 0).then(|| self.state.digest128()))
    }

    pub(super) fn finish(&mut self) -> io::Result<u128> {
        loop {
            if let Some(hash) = self.step()? {
                return Ok(hash);
            }
        }
    }
}

pub(super) fn id_at(path: &Path) -> Option<FileId> {
    identify(open(path).ok()?.as_fd()).ok()
}
