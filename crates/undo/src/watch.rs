//! Watches the names of finished files that somebody may have been reading when a rollback cut them back.
//!
//! `gzip` deletes the name when it has done, whatever is there by then. A model that opens its history file for each
//! record would go on in an empty one. So if it finds that such a name has vanished, the job is restored once more, and
//! if that does not bring the file back, it stops. The watch ends when the file is as long as it was before.

use crate::RollbackError;
use crate::disk::{self, entries, is_first, make_directory, unless_absent};
use crate::identity::{Status, hash_path, kernel_name};
use crate::journal::Journal;
use rustix::fd::BorrowedFd;
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// A directory of links called `HASH.STATE`, whose targets are `BYTES:PATH`.
pub struct Watch {
    directory: PathBuf,
    /// Only a rollback adds any, so ranks look once.
    hashes: BTreeSet<u64>,
    /// Read when they are first needed.
    paths: Option<Vec<PathBuf>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The job has yet to create the file.
    Awaited,
    There,
    /// The job has found it gone, and is being restored.
    Missed,
    Lost,
}

use State::*;

impl Watch {
    pub(crate) fn read(journal: &Journal) -> io::Result<Self> {
        let directory = journal.directory.join("watched");
        Status::fresh(&journal.directory).and_then(|_| unless_absent(Status::fresh(&directory)))?;
        let hash = |it: &disk::Entry| u64::from_str_radix(it.name().split('.').next()?, 16).ok();
        Ok(Self { hashes: entries(&directory)?.iter().filter_map(hash).collect(), paths: None, directory })
    }

    fn mark(&self, hash: u64, state: State) -> PathBuf {
        self.directory.join(format!("{hash:x}.{state:?}"))
    }

    fn find(&self, hash: u64) -> io::Result<Option<(State, u64, PathBuf)>> {
        if self.hashes.contains(&hash) {
            Status::fresh(&self.directory)?;
            for state in [Awaited, There, Missed, Lost] {
                let Some(target) = unless_absent(fs::read_link(self.mark(hash, state)))? else { continue };
                let mut parts = target.as_os_str().as_bytes().splitn(2, |byte| *byte == b':');
                let bytes = parts.next().and_then(|it| str::from_utf8(it).ok()?.parse().ok());
                return Ok(bytes
                    .zip(parts.next())
                    .map(|(bytes, path)| (state, bytes, OsStr::from_bytes(path).into())));
            }
        }
        Ok(None)
    }

    fn change(&self, hash: u64, from: State, to: State) -> io::Result<()> {
        unless_absent(fs::rename(self.mark(hash, from), self.mark(hash, to))).map(drop)
    }

    /// Comes before the rollback changes the file, which has `size_bytes`.
    pub(crate) fn add(&mut self, path: &Path, size_bytes: u64) -> io::Result<()> {
        let (hash, mut target) = (hash_path(path), OsString::from(format!("{size_bytes}:")));
        target.push(path);
        if self.find(hash)?.is_none() {
            make_directory(&self.directory)?;
            match rustix::fs::symlink(target, self.mark(hash, There)) {
                Err(rustix::io::Errno::NAMETOOLONG) => {}
                made => _ = (is_first(made)?, self.hashes.insert(hash)),
            }
        }
        Ok(())
    }

    /// Comes before a rollback clears a name that the job will create again.
    pub(crate) fn await_creation(&self, path: &Path) -> io::Result<()> {
        let hash = hash_path(path);
        match self.find(hash)? {
            Some((state @ (There | Missed), ..)) => self.change(hash, state, Awaited),
            _ => Ok(()),
        }
    }

    /// Comes after a rollback.
    pub(crate) fn review(&self) -> Result<(), RollbackError> {
        let review = |hash: u64| {
            let Some((state, _, path)) = self.find(hash)? else { return Ok(None) };
            let is_there = unless_absent(Status::fresh(&path))?.is_some();
            let next = match state {
                Lost => Lost,
                _ if is_there => There,
                Missed => Lost,
                state => state,
            };
            if next != state {
                self.change(hash, state, next)?;
            }
            io::Result::Ok((next == Lost).then_some(path))
        };
        let all = self.hashes.iter().map(|hash| review(*hash)).collect::<io::Result<Vec<_>>>();
        let all = all.and_then(|all| disk::sync(&self.directory).map(|()| all));
        let lost = all.map_err(RollbackError::at(&self.directory))?.into_iter().flatten().next();
        lost.map_or(Ok(()), |path| Err(RollbackError::Vanished(path)))
    }

    fn retried(&self, hash: u64) -> PathBuf {
        self.directory.join(format!("{hash:x}.retried"))
    }

    pub fn has(&self, path: &Path) -> bool {
        self.hashes.contains(&hash_path(path))
    }

    /// Comes before the job creates a file at `path`. It fails if the job `would_continue` one that should be there.
    pub fn check_creation(&self, path: &Path, would_continue: bool) -> io::Result<()> {
        const GONE: &str = "another program has removed it while the job was making it again";
        let hash = hash_path(path);
        let state = || io::Result::Ok(self.find(hash)?.map(|it| it.0));
        // Other ranks may be creating or removing this name too. They mark it after the one and before the other, so
        // only a file that is missing between two sights of the same mark was removed by somebody else.
        let before = state()?;
        if unless_absent(Status::fresh(path))?.is_some() || state()? != before {
            return Ok(());
        }
        match before {
            None | Some(Awaited) => Ok(()),
            Some(There) if !would_continue => self.end(path),
            Some(There) => {
                let is_again = !is_first(rustix::fs::symlink("retried", self.retried(hash)))?;
                self.change(hash, There, if is_again { Lost } else { Missed })
                    .and(Err(io::Error::other(GONE)))
            }
            Some(Missed) => Err(io::Error::other(GONE)),
            Some(Lost) => Err(io::Error::new(io::ErrorKind::Unsupported, GONE)),
        }
    }

    /// Comes after the job has created a file at `path`.
    pub fn note_creation(&self, path: &Path) -> io::Result<()> {
        if self.has(path) {
            self.change(hash_path(path), Awaited, There)?;
            // Another rank may have removed it already, and found no mark to remove.
            if unless_absent(Status::fresh(path))?.is_none() {
                self.end(path)?;
            }
        }
        Ok(())
    }

    /// Comes when the job closes a file that it has written.
    pub(crate) fn check_close(&self, fd: BorrowedFd) -> io::Result<()> {
        if self.hashes.is_empty() {
            return Ok(());
        }
        let path = kernel_name(fd)?;
        match self.find(hash_path(&path))? {
            Some((There, size_bytes, _)) if Status::of(fd)?.size_bytes() >= size_bytes => self.end(&path),
            _ => Ok(()),
        }
    }

    /// Comes before the job renames a directory.
    pub fn end_below(&mut self, directory: &Path) -> io::Result<()> {
        if self.paths.is_none() {
            let found = self.hashes.iter().filter_map(|hash| self.find(*hash).transpose());
            self.paths = Some(found.map(|it| Ok(it?.2)).collect::<io::Result<_>>()?);
        }
        self.paths.iter().flatten().filter(|it| it.starts_with(directory)).try_for_each(|it| self.end(it))
    }

    /// Comes before the job itself removes or renames `path`.
    pub fn end(&self, path: &Path) -> io::Result<()> {
        let hash = hash_path(path);
        for mark in [self.mark(hash, There), self.retried(hash)].iter().filter(|_| self.has(path)) {
            Status::fresh(&self.directory).and_then(|_| unless_absent(fs::remove_file(mark)))?;
        }
        Ok(())
    }
}
