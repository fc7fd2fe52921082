//! The ledger of a job on one machine: a folder, shared without a lock.
//!
//! `entries/` holds immutable files named `SEQUENCE-NONCE`. `head/` holds one empty file, the baton, which
//! bears the name of the newest. A swap writes its entry and then renames the baton. The rename is the
//! compare-and-swap: it fails if the old name is gone, and no name ever comes back. Nobody holds anything
//! between two system calls, so a process that is killed or frozen at any instant delays no other.
//!
//! The file of the entry that was replaced last is kept as `spare`, and the next is written over it. So a full
//! disk does not keep a job from being restored, or from ending.

use crate::{Entry, Swap, Unavailable};
use cutline_private::{Missing, OFlags, with_retries};
use cutline_protocol::envelope::Format;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

const FORMAT: Format = Format { magic: *b"cutledgr", version: 1 };
/// A look fails only when a swap overtakes it, so this many failures mean that a file is missing.
const LOOKS_MAX: usize = 1000;
/// Entries grow, and the spare must have room for the next.
const ENTRY_PADDING_BYTES: usize = 16 << 10;

pub(crate) struct Embedded {
    head: PathBuf,
    entries: PathBuf,
    /// The highest sequence number that this process knows to be durable.
    synced: AtomicU64,
    has_sync_failed: AtomicBool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Name {
    sequence: u64,
    nonce: u64,
}

impl Name {
    fn parse(file: &fs::DirEntry) -> Option<Self> {
        let name = file.file_name();
        let (sequence, nonce) = name.to_str()?.split_once('-')?;
        Some(Self { sequence: sequence.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
    }

    fn within(self, folder: &Path) -> PathBuf {
        folder.join(format!("{}-{:016x}", self.sequence, self.nonce))
    }
}

impl Embedded {
    pub(crate) fn at(path: &Path) -> Self {
        Self {
            head: path.join("head"),
            entries: path.join("entries"),
            synced: AtomicU64::new(0),
            has_sync_failed: false.into(),
        }
    }

    pub(crate) fn exists(&self) -> bool {
        !matches!(self.head.try_exists(), Ok(false))
    }

    pub(crate) fn create(path: &Path) -> Result<Self, Unavailable> {
        let ledger = Self::at(path);
        with_retries(|| ledger.lay_first_baton(path)).map_err(|error| ledger.unavailable(error))?;
        Ok(ledger)
    }

    /// A folder cannot be renamed over one that is not empty, so of many creators exactly one succeeds.
    fn lay_first_baton(&self, path: &Path) -> io::Result<()> {
        cutline_private::directory(&self.entries, Missing::Create)?;
        if !self.exists() {
            let draft = path.join(format!("head-{:016x}", crate::nonce()));
            cutline_private::directory(&draft, Missing::Create)?;
            create_private(&Name { sequence: 0, nonce: 0 }.within(&draft))?.sync_all()?;
            sync_folder(&draft)?;
            if let Err(error) = fs::rename(&draft, &self.head) {
                fs::remove_dir_all(&draft)?;
                if !self.exists() {
                    return Err(error);
                }
            }
        }
        self.sync_names(path)?;
        sync_folder(&path.join(".."))
    }

    pub(crate) fn read(&self) -> Result<Option<Entry>, Unavailable> {
        self.newest().map_err(|error| self.unavailable(error))
    }

    pub(crate) fn newest(&self) -> io::Result<Option<Entry>> {
        with_retries(|| until_found(|| self.look()))
    }

    pub(crate) fn swap(&self, entry: &Entry) -> Result<Swap, Unavailable> {
        self.pass_baton(entry).map_err(|error| self.unavailable(error))
    }

    fn look(&self) -> io::Result<Option<Entry>> {
        let name = self.baton()?;
        if name.sequence == 0 {
            return Ok(None);
        }
        let sealed = cutline_private::read_file(&name.within(&self.entries))?;
        if self.baton()? != name {
            // Its file may have been used again while we read.
            return Err(ErrorKind::NotFound.into());
        }
        let (bytes, _) = FORMAT.open(&sealed).map_err(|why| {
            io::Error::other(format!("entry {} cannot be used, because {why}", name.sequence))
        })?;
        // Its writer may have frozen before syncing, and a power cut must not take back what was read.
        self.make_durable(name)?;
        Ok(Some(Entry { sequence: name.sequence, bytes: bytes.to_vec() }))
    }

    fn pass_baton(&self, entry: &Entry) -> io::Result<Swap> {
        let old = until_found(|| self.baton())?;
        if old.sequence + 1 != entry.sequence {
            return Ok(Swap::Conflict);
        }
        let new = Name { sequence: entry.sequence, nonce: crate::nonce() };
        let path = new.within(&self.entries);
        let passed = self
            .write_entry(&path, entry)
            .and_then(|()| sync_folder(&self.entries))
            .and_then(|()| fs::rename(old.within(&self.head), new.within(&self.head)));
        match passed {
            Ok(()) => self.make_durable(new)?,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Swap::Conflict),
            Err(error) => {
                self.make_spare(&path);
                return Err(error);
            }
        }
        self.make_spare(&old.within(&self.entries));
        self.collect_all_before(new);
        Ok(Swap::Applied)
    }

    fn write_entry(&self, path: &Path, entry: &Entry) -> io::Result<()> {
        let mut file = match fs::rename(self.spare(), path) {
            Ok(()) => cutline_private::file(path, OFlags::WRONLY)?,
            Err(_) => create_private(path)?,
        };
        file.write_all(&FORMAT.seal(&entry.bytes))?;
        // On a full disk the entry does without its padding.
        let _ = file.write_all(&[0; ENTRY_PADDING_BYTES]);
        file.sync_all()
    }

    /// Only for a file that nobody will write again, and that the baton durably does not name.
    fn make_spare(&self, path: &Path) {
        // If this fails, the file is collected as garbage, and the next entry gets a new one.
        let _ = fs::rename(path, self.spare());
    }

    fn spare(&self) -> PathBuf {
        self.entries.join("spare")
    }

    fn baton(&self) -> io::Result<Name> {
        let files = fs::read_dir(&self.head)?.collect::<io::Result<Vec<_>>>()?;
        let names = files.iter().filter_map(Name::parse);
        names.max_by_key(|name| name.sequence).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn make_durable(&self, name: Name) -> io::Result<()> {
        if self.synced.load(Ordering::Acquire) < name.sequence {
            self.sync_names(&self.head)?;
            self.synced.fetch_max(name.sequence, Ordering::Release);
        }
        Ok(())
    }

    /// After a failed sync, a second one would find nothing to write. So the directory is first changed again.
    fn sync_names(&self, directory: &Path) -> io::Result<()> {
        if self.has_sync_failed.load(Ordering::Acquire) {
            let marker = directory.join(format!("resync.{:016x}", crate::nonce()));
            create_private(&marker).and_then(|_| fs::remove_file(marker))?;
        }
        let synced = sync_folder(directory);
        self.has_sync_failed.store(synced.is_err(), Ordering::Release);
        synced
    }

    /// What cannot be removed now is met again after the next swap. Drafts of rivals go too: the baton has passed their number, so they can no longer win.
    fn collect_all_before(&self, newest: Name) {
        let Ok(spare) = cutline_private::Anchor::unchecked(&self.spare()) else { return };
        for file in fs::read_dir(spare.with_file_name("")).into_iter().flatten().flatten() {
            if Name::parse(&file).is_some_and(|name| name.sequence <= newest.sequence && name != newest) {
                let _ = fs::remove_file(file.path());
            }
        }
    }

    fn unavailable(&self, error: io::Error) -> Unavailable {
        Unavailable(format!("{}: {error}", self.head.parent().unwrap_or(&self.head).display()))
    }
}

fn until_found<T>(look: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let overtaken = |outcome: &io::Result<T>| matches!(outcome, Err(e) if e.kind() == ErrorKind::NotFound);
    let mut looks = std::iter::repeat_with(look).take(LOOKS_MAX);
    looks
        .find(|outcome| !overtaken(outcome))
        .unwrap_or_else(|| Err(io::Error::other("its newest entry is gone")))
}

fn create_private(path: &Path) -> io::Result<File> {
    cutline_private::file(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)
}

pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    cutline_private::sync_directory(folder)
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn ledger_entry() {
        let (folder, entry) = (cutline_fuzz::scratch_folder(), Entry { sequence: 1, bytes: "record".into() });
        let ledger = Embedded::create(folder.path()).unwrap();
        assert_eq!(ledger.swap(&entry), Ok(Swap::Applied));
        let file = ledger.baton().unwrap().within(&ledger.entries);
        cutline_fuzz::check("ledger_entry", &[FORMAT.seal(&entry.bytes)], |bytes| {
            fs::write(&file, bytes).unwrap();
            ledger.read().map(|read| assert_eq!(read.as_ref(), Some(&entry))).is_ok()
        });
    }
}
