//! Recognises a file's bytes again, on this machine or on another.

use super::files::version_at;
use cutline_protocol::FileVersion;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use xxhash_rust::xxh3::Xxh3;

const PIECE_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    pub version: FileVersion,
    /// So many bytes have been hashed: all of the file, or pieces that are spread evenly over it, or none.
    hashed_bytes: u64,
    hash: u128,
}

/// How a file compares with a fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Comparison {
    Same,
    /// Its size and the sampled bytes are the same, but not its time of modification.
    Similar,
    /// It has all the bytes that it had, and more after them.
    Longer,
    Different,
    Missing,
}

impl Fingerprint {
    /// For a file of which only the size and the time are known.
    pub(super) fn without_hash(version: FileVersion) -> Self {
        Self { version, hashed_bytes: 0, hash: Xxh3::new().digest128() }
    }

    /// Reads at most `bytes_max`. None unless `path` has `version` from the first byte to the last.
    pub(super) fn take(path: &Path, version: FileVersion, bytes_max: u64) -> Option<Self> {
        let hashed_bytes = version.bytes.min(bytes_max);
        let hash = hash(path, version.bytes, hashed_bytes).ok()?;
        (version_at(path) == Some(version)).then_some(Self { version, hashed_bytes, hash })
    }

    pub(super) fn hashed_bytes(&self) -> u64 {
        self.hashed_bytes
    }

    /// Returns the file's present version too. An error is one that may pass, and says nothing about the file.
    pub(super) fn compare(&self, path: &Path) -> io::Result<(Comparison, FileVersion)> {
        let file = match open(path) {
            Err(error) if is_absent(&error) => return Ok((Comparison::Missing, self.version)),
            file => file?,
        };
        let Some(found) = cutline_files::version_of(&file) else {
            return Ok((Comparison::Different, self.version));
        };
        let is_sampled = self.hashed_bytes < found.bytes;
        let was_hashed_whole = self.hashed_bytes == self.version.bytes;
        let comparison = if found.bytes > self.version.bytes && was_hashed_whole {
            let has_old_bytes = hash(path, self.hashed_bytes, self.hashed_bytes)? == self.hash;
            if has_old_bytes { Comparison::Longer } else { Comparison::Different }
        } else if found.bytes != self.version.bytes {
            Comparison::Different
        } else if found == self.version {
            Comparison::Same
        } else if hash(path, found.bytes, self.hashed_bytes)? != self.hash {
            Comparison::Different
        } else if is_sampled && found.modified_ns != self.version.modified_ns {
            Comparison::Similar
        } else {
            Comparison::Same
        };
        Ok((comparison, found))
    }
}

fn is_absent(error: &io::Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound};
    matches!(error.kind(), NotFound | NotADirectory)
}

fn open(path: &Path) -> io::Result<File> {
    // It may have become a named pipe.
    Ok(rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn hash(path: &Path, file_bytes: u64, hashed_bytes: u64) -> io::Result<u128> {
    let (file, mut hash, mut buffer) = (open(path)?, Box::new(Xxh3::new()), vec![0; PIECE_BYTES as usize]);
    let pieces = hashed_bytes.div_ceil(PIECE_BYTES);
    for piece in 0..pieces {
        // The gaps between the pieces are equal, so the first and the last bytes of the file are among them.
        let skipped =
            u128::from(file_bytes - hashed_bytes) * u128::from(piece) / u128::from(pieces.max(2) - 1);
        let buffer = &mut buffer[..(hashed_bytes - piece * PIECE_BYTES).min(PIECE_BYTES) as usize];
        file.read_exact_at(buffer, piece * PIECE_BYTES + skipped as u64)?;
        hash.update(buffer);
    }
    Ok(hash.digest128())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_the_same_and_a_sample_covers_both_ends() {
        let directory = cutline_fuzz::scratch_folder();
        let (original, copy) = (directory.path().join("original"), directory.path().join("copy"));
        let bytes = vec![7; 1_000_003];
        std::fs::write(&original, &bytes).unwrap();
        File::open(&original).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        for (bytes_max, changed, expected) in [
            (u64::MAX, None, Comparison::Same),
            (u64::MAX, Some(200_000), Comparison::Different),
            (64 << 10, None, Comparison::Similar),
            (64 << 10, Some(0), Comparison::Different),
            (64 << 10, Some(1_000_002), Comparison::Different),
        ] {
            let fingerprint =
                Fingerprint::take(&original, version_at(&original).unwrap(), bytes_max).unwrap();
            let mut bytes = bytes.clone();
            changed.inspect(|at| bytes[*at] = 8);
            std::fs::write(&copy, bytes).unwrap();
            assert_eq!(fingerprint.compare(&copy).unwrap().0, expected, "{bytes_max} {changed:?}");
        }
    }
}
