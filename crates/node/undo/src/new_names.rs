//! The latest names that the job has made on a machine's own disk, for a journal that is put back from a backup.
//!
//! A backup of a running job copies each file at another moment. A commit moves the knowledge of a new name from the
//! records to the list of originals, so the backup may miss it in both. This log keeps it at one path from before the
//! file exists. It also shows that the journal is a copy: a link beside it holds its identity.
//!
//! Nothing but a copy needs the log, so it is not synced, and an entry that there is no room for is left out.

use crate::disk::{is_first, unless_absent};
use crate::identity::{Inode, Status, kernel_name};
use crate::journal::Journal;
use cutline_private::OFlags;
use rustix::fd::BorrowedFd;
use rustix::process::{Resource, getrlimit};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// Tens of thousands of names, which is far more than a job makes while it is being backed up.
const KEPT_BYTES: u64 = 1 << 20;

/// Each entry is `UNIX_SECONDS PATH\0`, with the path relative to the directory that holds the journal.
pub struct NewNames {
    root: PathBuf,
    log: PathBuf,
}

impl NewNames {
    pub fn of(journal: &Journal) -> Self {
        let root = crate::disk::parent(&journal.directory).into();
        Self { root, log: journal.directory.join("disk/new-names") }
    }

    /// For a process of the job. None in a journal that keeps no such log.
    pub(crate) fn find(journal: &Journal) -> Option<Self> {
        Some(Self::of(journal)).filter(|it| Status::at(&it.log).is_ok())
    }

    /// Before `name` is made in `directory`.
    pub(crate) fn add(&self, directory: BorrowedFd, name: &Path) -> io::Result<()> {
        // A write beyond that limit would kill the program.
        if getrlimit(Resource::Fsize).current.is_some_and(|bytes| bytes < KEPT_BYTES << 10) {
            return Ok(());
        }
        let path = kernel_name(directory)?.join(name);
        let Ok(path) = path.strip_prefix(&self.root) else { return Ok(()) };
        let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let entry = [format!("{seconds} ").as_bytes(), path.as_os_str().as_bytes(), b"\0"].concat();
        cutline_private::file(&self.log, OFlags::WRONLY | OFlags::APPEND)?.write(&entry).map(drop)
    }

    /// When the journal was copied here, by the disk's clock. None if it is the original.
    pub fn copied_ns(&self) -> io::Result<Option<u64>> {
        let link = unless_absent(crate::link::read(self.identity_link()))?;
        let Some((link, log)) = link.zip(Inode::open(&self.log)?) else { return Ok(None) };
        (link != *log.id.to_string()).then(|| Ok(log.status()?.changed_ns())).transpose()
    }

    /// Each path, with the time at which the job last made it.
    pub fn read(&self) -> io::Result<BTreeMap<PathBuf, u64>> {
        let parse = |entry: &[u8]| {
            let (seconds, path) =
                entry.strip_suffix(b"\0")?.split_at(entry.iter().position(|it| *it == b' ')?);
            let unix_ns = str::from_utf8(seconds).ok()?.parse::<u64>().ok()?.checked_mul(1_000_000_000)?;
            Some((OsStr::from_bytes(&path[1..]).into(), unix_ns))
        };
        Ok(cutline_private::read_file(&self.log)?.split_inclusive(|it| *it == 0).filter_map(parse).collect())
    }

    /// Starts the log if there is none.
    pub fn begin(&self) -> io::Result<()> {
        // A log that has been purged or lost is no sign of a copy.
        if !cutline_private::exists(&self.log)? {
            unless_absent(std::fs::remove_file(self.identity_link()))?;
        }
        let log = Inode::new(cutline_private::append_to_file(&self.log)?)?;
        is_first(crate::link::make(log.id.to_string(), self.identity_link())).map(drop)
    }

    /// Makes a copy the original, once all that it may have missed has been dealt with.
    pub fn adopt(&self) -> io::Result<()> {
        unless_absent(std::fs::remove_file(self.identity_link())).and_then(|_| self.begin())
    }

    /// Drops the oldest entries of a long log. That is done in place, to keep its identity.
    pub fn trim(&self) -> io::Result<()> {
        let log = cutline_private::file(&self.log, OFlags::RDWR)?;
        let length = log.metadata()?.len();
        if length < 2 * KEPT_BYTES {
            return Ok(());
        }
        let mut tail = vec![0; KEPT_BYTES as usize];
        log.read_exact_at(&mut tail, length - KEPT_BYTES)?;
        let whole = tail.splitn(2, |it| *it == 0).nth(1).unwrap_or_default();
        log.write_all_at(whole, 0).and_then(|()| log.set_len(whole.len() as u64))
    }

    fn identity_link(&self) -> PathBuf {
        self.log.with_extension("id")
    }
}
