//! Recognises a file's bytes again, on this machine or on another.
//!
//! There is one rule. A file is the same if it is the very file and has not been touched, or if the hash of all its
//! bytes is the same. A file of which neither is known counts as different.

use cutline_protocol::FileVersion;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};
use xxhash_rust::xxh3::Xxh3;

/// A file of up to this size can be read again whenever there is a doubt about it.
pub(super) const SMALL_BYTES: u64 = 16 << 20;
const PIECE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    pub version: FileVersion,
    /// The inode's time of change, which no program can set. A new hard link moves it too, and other jobs make those,
    /// so a large file does not lose its hash by that.
    changed_ns: Option<i64>,
    /// Their number, which tells if a link has moved that time.
    links: u64,
    /// Of all its bytes.
    pub hash: Option<u128>,
}

impl From<FileVersion> for Fingerprint {
    fn from(version: FileVersion) -> Self {
        Self { version, changed_ns: None, links: 0, hash: None }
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
        Some(Self { version, changed_ns: Some(changed_ns), links: status.nlink(), hash: None })
    }

    pub(super) fn with_hash(self, hash: Option<u128>) -> Self {
        Self { hash, ..self }
    }

    /// Whether `now` is the very file, and nothing has happened to it.
    pub(super) fn is_untouched(&self, now: &Self) -> bool {
        self.version == now.version && (self.version.bytes > SMALL_BYTES || !self.has_other_ctime(now))
    }

    /// `cp -p` over a file can leave its size and its time of modification as they were, but not this.
    pub(super) fn has_other_ctime(&self, now: &Self) -> bool {
        self.changed_ns.is_some_and(|it| Some(it) != now.changed_ns)
    }

    /// Whether something has been done to the file that its size and its time hide, and that no hard link explains.
    /// A `chmod` explains nothing, since it may have followed a write. Beside its name and our pin, other jobs' pins may come and go.
    pub(super) fn may_be_overwritten(&self, now: &Self) -> bool {
        self.version == now.version && self.has_other_ctime(now) && self.links == now.links && now.links <= 2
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

/// Opening a file makes a network file system ask its server.
pub(super) fn open(path: &Path) -> io::Result<File> {
    // It may have become a named pipe.
    let file = rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    cutline_files::hide_reads(&file);
    Ok(file.into())
}

/// A hash of some pieces that are spread over a file's first `bytes`. It only ever shows that a file has been appended to
/// and not written anew, so it leaves out the header, where NetCDF and HDF5 count the records.
pub(super) fn sample(path: &Path, bytes: u64) -> io::Result<u64> {
    const PIECES: u64 = 64;
    let (file, mut state, mut piece) = (open(path)?, Box::new(Xxh3::new()), [0; 4096]);
    for index in 1..=PIECES {
        file.read_exact_at(&mut piece, (bytes / PIECES * index).saturating_sub(4096))?;
        state.update(&piece);
    }
    Ok(state.digest())
}

/// The hash of a file's first bytes, which is taken a piece at a time.
pub(super) struct Hashing {
    rest: io::Take<File>,
    state: Box<Xxh3>,
}

impl Hashing {
    pub(super) fn new(file: File, bytes: u64) -> Self {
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
