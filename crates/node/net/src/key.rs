//! The job's key: 32 random bytes, kept as hexadecimal text in a file that only its owner can read.

use cutline_private::{Links, Untrusted};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::retry_on_intr;
use rustix::rand::{GetRandomFlags, getrandom};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

/// The one secret of a job. Every other secret is derived from it.
#[derive(Clone)]
pub struct Key([u8; 32]);

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read the key {path}: {cause}; `cutline key {path}` makes one")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error(
        "cannot trust the key {path}: {cause}; make your own with `cutline key`, where only you can write"
    )]
    Untrusted { path: PathBuf, cause: io::Error },
    #[error("cannot write the key {path}: {cause}")]
    Unwritable { path: PathBuf, cause: io::Error },
    #[error("{path} exists already, and a job may depend on it; remove it, or choose another name")]
    Exists { path: PathBuf },
    #[error("the key {path} is open to other users (mode {mode:03o}); run `chmod 600 {path}`")]
    Loose { path: PathBuf, mode: u32 },
    #[error("{path} is not a cutline key; make one with `cutline key FILE` and copy it to every machine")]
    Malformed { path: PathBuf },
}

impl Key {
    /// Draws a key that is kept nowhere.
    pub fn generate() -> Key {
        let mut bytes = [0; 32];
        let filled = retry_on_intr(|| getrandom(&mut bytes, GetRandomFlags::empty()));
        assert_eq!(filled, Ok(32), "the kernel supplies random bytes");
        Key(bytes)
    }

    /// Draws a key and saves it durably. The file appears whole or not at all, and replaces nothing.
    pub fn create(path: impl AsRef<Path>) -> Result<Key, KeyError> {
        let key = Key::generate();
        key.save(path.as_ref()).map(|()| key)
    }

    /// Likewise for a key that is at hand.
    pub fn save(&self, path: &Path) -> Result<(), KeyError> {
        // `tempfile` hides the number of an error, so any is worth a second attempt.
        self.write(path).or_else(|_| self.write(path)).map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => KeyError::Exists { path: path.to_owned() },
            _ => KeyError::Unwritable { path: path.to_owned(), cause },
        })
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Key, KeyError> {
        let path = path.as_ref().to_owned();
        let (mode, text) = match cutline_private::with_retries(|| read_start(&path)) {
            Ok(found) => found,
            Err(cause) if Untrusted::behind(&cause).is_some() => {
                return Err(KeyError::Untrusted { path, cause });
            }
            Err(cause) => return Err(KeyError::Unreadable { path, cause }),
        };
        let Ok(key) = blake3::Hash::from_hex(text.trim_ascii()) else {
            return Err(KeyError::Malformed { path });
        };
        if mode & 0o077 != 0 {
            return Err(KeyError::Loose { path, mode });
        }
        Ok(Key(key.into()))
    }

    /// A secret for one purpose, which tells nothing about the key or about any other purpose's.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::keyed_hash(&self.0, purpose.as_bytes()).into()
    }

    /// The key of one job, from a key that serves many.
    pub fn subkey(&self, job: &str) -> Key {
        Key(self.derive(&format!("job {job}")))
    }

    /// Lets its holder look at the job and ask for snapshots, but not take part in it.
    pub fn for_operators(&self) -> [u8; 32] {
        self.derive("operators")
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        writeln!(file, "{}", blake3::Hash::from(self.0))?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)?;
        File::open(folder).and_then(|folder| folder.sync_all()).or_else(|unsynced| {
            // The next attempt must write it again, and not take it for saved.
            std::fs::remove_file(&path).and(Err(unsynced))
        })
    }
}

/// A file's permissions and as much of it as could be a key. Whoever owns it knows the key, whatever its mode is.
fn read_start(path: &Path) -> io::Result<(u32, Vec<u8>)> {
    // Another user's named pipe, or their lease on a file, must not hold this up.
    let flags = OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty()).or_else(|errno| {
        std::fs::metadata(path)
            .and_then(|it| cutline_private::check_owner(it.uid(), path))
            .and(Err(errno.into()))
    })?);
    let status = file.metadata()?;
    cutline_private::check_owner(status.uid(), path)?;
    // What the shell's `<(...)` or `<<<` gives has no name to check.
    if status.file_type().is_fifo() {
        // A named pipe reads as empty until its writer has come.
        retry_on_intr(|| poll(&mut [PollFd::new(&file, PollFlags::IN)], None))?;
        rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
    } else if status.nlink() > 0 {
        cutline_private::check_way(&file, path, Links::Own)?;
    }
    let mode = status.mode() & 0o777;
    let mut text = Vec::new();
    file.take(128).read_to_end(&mut text)?;
    Ok((mode, text))
}

/// For a secret that was derived from another key.
impl From<[u8; 32]> for Key {
    fn from(secret: [u8; 32]) -> Key {
        Key(secret)
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(secret)")
    }
}
