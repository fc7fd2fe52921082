//! All that a rollback restores of a file, other than its bytes and its names.

use crate::identity::{RawPath, Status, magic_link, read_link};
use rustix::fd::BorrowedFd;
use rustix::fs::{AtFlags, CWD, FileType, Mode, Timespec, Timestamps, UTIME_OMIT, XattrFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

/// The extended attributes that a user sets: those called `user.*`, and POSIX access control lists.
pub type Xattrs = BTreeMap<Vec<u8>, Vec<u8>>;

/// On a working directory. It speaks of that very directory, and so is neither rolled back nor carried along.
pub const OWN_XATTR: &[u8] = b"user.cutline";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// With the type.
    pub mode: u32,
    pub group: u32,
    /// Zero for all but regular files.
    pub size_bytes: u64,
    pub modified_ns: u64,
    /// None if the file's mode did not let us read them.
    pub xattrs: Option<Xattrs>,
    /// Of a symbolic link.
    pub target: Option<RawPath>,
}

impl Attributes {
    pub fn read(fd: BorrowedFd, status: Status) -> io::Result<Self> {
        let is_link = status.kind() == FileType::Symlink;
        Ok(Self {
            mode: status.mode(),
            group: status.group(),
            size_bytes: if status.is_regular() { status.size_bytes() } else { 0 },
            modified_ns: status.modified_ns(),
            xattrs: if is_link { None } else { xattrs(&magic_link(fd))? },
            target: is_link.then(|| read_link(fd, Path::new(""))).transpose()?.as_ref().map(RawPath::from),
        })
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.mode)
    }

    /// Makes an empty file, a directory, a link or a pipe at `path`, which only its owner can use as yet.
    pub fn create(&self, path: &Path) -> io::Result<()> {
        match (self.kind(), &self.target) {
            (_, Some(target)) => return Ok(rustix::fs::symlink(&**target, path)?),
            (FileType::Directory, _) => rustix::fs::mkdir(path, Mode::RWXU),
            (kind, _) => rustix::fs::mknodat(CWD, path, kind, Mode::RUSR | Mode::WUSR, 0),
        }?;
        match rustix::fs::chown(path, None, Some(rustix::fs::Gid::from_raw(self.group))) {
            // A colleague's file may belong to a group that this user is not in.
            Ok(()) | Err(Errno::PERM | Errno::INVAL) => grant_to_owner(path),
            Err(errno) => Err(errno.into()),
        }
    }

    /// Sets those that differ, other than the size.
    pub fn apply(&self, path: &Path) -> io::Result<()> {
        if let Some(wanted) = &self.xattrs
            && xattrs(path)?.as_ref() != Some(wanted)
        {
            grant_to_owner(path)?;
            set_xattrs(path, wanted)?;
        }
        let status = Status::fresh(path)?;
        if status.mode() != self.mode && self.target.is_none() {
            unless_anothers(rustix::fs::chmod(path, Mode::from_raw_mode(self.mode)))?;
        }
        if status.modified_ns() != self.modified_ns {
            set_modified(path, self.modified_ns)?;
        }
        Ok(())
    }
}

/// Only a file's owner can set its mode and its time. So the job has not set those of a colleague's file either.
fn unless_anothers(result: rustix::io::Result<()>) -> io::Result<()> {
    if result == Err(Errno::PERM) { Ok(()) } else { Ok(result?) }
}

/// Lets us change a file or directory that the job has made read-only. The caller sets its mode afterwards.
pub fn grant_to_owner(path: &Path) -> io::Result<()> {
    let status = Status::at(path)?;
    let mode = status.mode() | if status.is_directory() { 0o700 } else { 0o600 };
    if mode == status.mode() {
        Ok(())
    } else {
        unless_anothers(rustix::fs::chmod(path, Mode::from_raw_mode(mode)))
    }
}

pub fn set_modified(path: &Path, modified_ns: u64) -> io::Result<()> {
    let (seconds, nanoseconds) = (modified_ns / 1_000_000_000, modified_ns % 1_000_000_000);
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec: seconds as i64, tv_nsec: nanoseconds as i64 },
    };
    unless_anothers(rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW))
}

/// None if the file's mode does not let us read them.
pub fn xattrs(path: &Path) -> io::Result<Option<Xattrs>> {
    /// The kernel's limit, for a value and for the list of names.
    const BYTES_MAX: usize = 1 << 16;
    if matches!(rustix::fs::listxattr_query(path), Ok(0) | Err(Errno::OPNOTSUPP)) {
        return Ok(Some(Xattrs::new()));
    }
    let read = || {
        let (mut names, mut value, mut found) = (vec![0; BYTES_MAX], vec![0; BYTES_MAX], Xattrs::new());
        let len = rustix::fs::listxattr(path, &mut names[..])?;
        let is_users = |name: &&[u8]| name.starts_with(b"user.") || name.starts_with(b"system.posix_acl_");
        for name in names[..len].split(|byte| *byte == 0).filter(is_users).filter(|name| *name != OWN_XATTR) {
            match rustix::fs::getxattr(path, name, &mut value[..]) {
                Err(Errno::NODATA | Errno::OPNOTSUPP) => {}
                len => drop(found.insert(name.into(), value[..len?].into())),
            }
        }
        rustix::io::Result::Ok(found)
    };
    match read() {
        Err(Errno::ACCESS) => Ok(None),
        found => Ok(Some(found?)),
    }
}

pub fn set_xattrs(path: &Path, wanted: &Xattrs) -> io::Result<()> {
    let present = xattrs(path)?.unwrap_or_default();
    for name in present.keys().filter(|name| !wanted.contains_key(*name)) {
        unless_anothers(rustix::fs::removexattr(path, &name[..]))?;
    }
    for (name, value) in wanted.iter().filter(|(name, value)| present.get(*name) != Some(value)) {
        unless_anothers(rustix::fs::setxattr(path, &name[..], value, XattrFlags::empty()))?;
    }
    Ok(())
}
