//! The locks under which the calls on one name take turns. Each is one byte of a file in the journal.

use crate::disk::{open_existing, open_mark};
use crate::identity::hash_path;
use crate::journal::DirectoryLock;
use crate::record::Name;
use crate::recorder::output::{Kept, Output};
use rustix::fd::AsFd;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

/// A rename takes two locks.
const KEPT_MAX: usize = 2;

/// A process's descriptors for that file which hold no lock. Each lock has its own, which keeps threads apart too.
#[derive(Default)]
pub(crate) struct NameLocks {
    free: Arc<Mutex<Vec<Kept>>>,
    boot: Option<String>,
}

/// It ends when it is dropped.
pub(crate) struct NameLock {
    file: Option<Kept>,
    free: Arc<Mutex<Vec<Kept>>>,
    /// Two locks with the same reach exclude each other, whatever the file system and its options.
    pub reach: u32,
}

impl NameLocks {
    /// It fails with `Interrupted` if somebody has the lock. None if the file system has no locks.
    pub(crate) fn lock(&mut self, output: &Output, name: &Name) -> io::Result<Option<NameLock>> {
        let kept = self.free.lock().unwrap_or_else(PoisonError::into_inner).pop();
        // A purge may have taken the file, and other processes then have its successor.
        let kept =
            kept.and_then(|it| Some((rustix::fs::fstat(it.as_fd()).ok().filter(|it| it.st_nlink > 0)?, it)));
        let open = || {
            let path = output.journal.incarnation_directory(output.records.incarnation).join("name-locks");
            // Nothing is read from it or written to it, so only its making needs a look at the directory.
            let file = open_existing(&path).or_else(|_| open_mark(&path))?;
            io::Result::Ok((rustix::fs::fstat(&file)?, output.writer.keep(file)?))
        };
        let (status, file) = kept.map_or_else(open, Ok)?;
        let boot = self.boot.take().map_or_else(crate::mounts::boot, Ok)?;
        let place = format!("{} {} {}", self.boot.insert(boot), status.st_dev, status.st_ino);
        let byte = ((hash_path(&name.name) ^ name.directory.0) >> 2) as i64;
        let locked = DirectoryLock::set(file.as_fd(), (libc::F_OFD_SETLK, libc::F_WRLCK), byte);
        let reach = xxhash_rust::xxh3::xxh3_64(place.as_bytes()) as u32;
        let lock = NameLock { file: Some(file), free: self.free.clone(), reach };
        let Err(error) = locked else { return Ok(Some(lock)) };
        match error.raw_os_error() {
            Some(libc::ENOSYS | libc::ENOLCK) => Ok(None),
            Some(libc::EAGAIN) => Err(io::ErrorKind::Interrupted.into()),
            _ => Err(error),
        }
    }
}

impl Drop for NameLock {
    fn drop(&mut self) {
        let unlock =
            |it: &Kept| DirectoryLock::set(it.as_fd(), (libc::F_OFD_SETLKW, libc::F_UNLCK), 0).is_ok();
        let file = self.file.take().filter(unlock);
        let mut free = self.free.lock().unwrap_or_else(PoisonError::into_inner);
        let has_room = free.len() < KEPT_MAX;
        free.extend(file.filter(|_| has_room));
    }
}
