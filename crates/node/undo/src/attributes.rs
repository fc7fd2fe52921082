//! All that a rollback restores of a file, other than its bytes and its names.

use crate::identity::{Inode, RawPath, Status, Time, exchanged, identify, magic_link, read_link};
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{
    AtFlags, CWD, FileType, Gid, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT, Uid, XattrFlags,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

/// The extended attributes that a user sets: those called `user.*`, and POSIX access control lists.
pub type Xattrs = BTreeMap<Vec<u8>, Vec<u8>>;

/// On a working directory. It speaks of that very directory, and so is neither rolled back nor carried along.
pub const OWN_XATTR: &[u8] = b"user.cutline";

const ACL_PREFIX: &[u8] = b"system.posix_acl_";

/// Who may do what with a file. A mode means something else under another owner or group, so the three go together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// With the type.
    pub mode: u32,
    pub owner: u32,
    pub group: u32,
}

impl Rights {
    pub fn of(status: Status) -> Self {
        Self { mode: status.mode(), owner: status.owner(), group: status.group() }
    }

    /// Sets them as far as this user may, with the `wanted` extended attributes. What cannot be set opens the file to
    /// nobody new, and makes it run as nobody new.
    pub fn give_to(self, file: &Inode<impl AsFd>, wanted: Option<&Xattrs>) -> io::Result<()> {
        let (path, now) = (file.magic_link(), self.set_owners(file)?);
        if file.glance.kind() == FileType::Symlink {
            return Ok(());
        }
        let mut keeps_group_bits = now.group == self.group;
        if let Some(mut wanted) = wanted.cloned() {
            // Its entry for the file's group would speak of another one.
            wanted.retain(|name, _| keeps_group_bits || !name.starts_with(ACL_PREFIX));
            if xattrs(&path)?.as_ref() != Some(&wanted) {
                grant_to_owner(file)?;
                // With a list, the group's bits are the most that anybody on it may do.
                keeps_group_bits &= set_xattrs(&path, &wanted)?;
            }
        }
        let mut mode = self.mode;
        if !keeps_group_bits {
            mode &= !0o070 | (mode & 0o007) << 3;
        }
        if !file.glance.is_directory() && (now.owner, now.group) != (self.owner, self.group) {
            mode &= !(Mode::SUID | Mode::SGID).bits();
        }
        if file.status()?.mode() != mode {
            unless_anothers(rustix::fs::chmod(&path, Mode::from_raw_mode(mode)))?;
        }
        Ok(())
    }

    /// Only root can give a file away, and a colleague's may belong to a group that this user is not in.
    fn set_owners(self, file: &Inode<impl AsFd>) -> io::Result<Self> {
        let chown = |owner, group| match rustix::fs::chownat(&file.fd, "", owner, group, AtFlags::EMPTY_PATH)
        {
            Ok(()) | Err(Errno::PERM | Errno::ACCESS | Errno::INVAL | Errno::OPNOTSUPP | Errno::NOSYS) => {
                file.status().map(Self::of)
            }
            Err(errno) => Err(errno.into()),
        };
        let mut now = Self::of(file.status()?);
        if now.group != self.group {
            now = chown(None, Some(Gid::from_raw(self.group)))?;
        }
        if now.owner != self.owner {
            now = chown(Some(Uid::from_raw(self.owner)), None)?;
        }
        Ok(now)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// With the type.
    pub mode: u32,
    pub owner: u32,
    pub group: u32,
    /// Zero for all but regular files.
    pub size_bytes: u64,
    pub modified: Time,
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
            owner: status.owner(),
            group: status.group(),
            size_bytes: if status.is_regular() { status.size_bytes() } else { 0 },
            modified: status.modified(),
            xattrs: if is_link { None } else { xattrs(&magic_link(fd))? },
            target: is_link.then(|| read_link(fd, Path::new(""))).transpose()?.as_ref().map(RawPath::from),
        })
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.mode)
    }

    pub fn rights(&self) -> Rights {
        Rights { mode: self.mode, owner: self.owner, group: self.group }
    }

    /// As [`create_private`], and also a link.
    pub fn create(&self, path: &Path) -> io::Result<Inode> {
        let Some(target) = &self.target else { return create_private(path, self.kind()) };
        rustix::fs::symlink(&**target, path)?;
        open_new(path, FileType::Symlink)
    }

    /// Sets those that differ, other than the size.
    pub fn apply(&self, file: &Inode) -> io::Result<()> {
        self.rights().give_to(file, self.xattrs.as_ref())?;
        if file.status()?.modified() != self.modified {
            set_modified(file, self.modified)?;
        }
        Ok(())
    }
}

/// The attributes that only a call for that purpose changes. A write clears some other bits of the mode, and a new file
/// inherits its access control lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Labels {
    pub permissions: u16,
    /// A hash of those called `user.*`, or zero for none. None if the file's mode did not let us read them.
    pub xattrs: Option<u64>,
}

impl Labels {
    pub(crate) fn new(mode: u32, xattrs: Option<&Xattrs>) -> Self {
        use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
        let hash = |all: &Xattrs| {
            let users = all.iter().filter(|(name, _)| !name.starts_with(ACL_PREFIX));
            users.fold(0, |sum, (name, value)| sum ^ xxh3_64_with_seed(value, xxh3_64(name)))
        };
        Self { permissions: (mode & 0o777) as u16, xattrs: xattrs.map(hash) }
    }

    pub(crate) fn of(fd: BorrowedFd) -> io::Result<Self> {
        Ok(Self { xattrs: Self::xattrs_of(fd)?, ..Self::new(Status::of(fd)?.mode(), None) })
    }

    pub(crate) fn xattrs_of(fd: BorrowedFd) -> io::Result<Option<u64>> {
        // Few files have any, and a descriptor that can say so spares a walk through `/proc`.
        match rustix::fs::flistxattr_query(fd) {
            Ok(0) => Ok(Some(0)),
            _ => Ok(Self::new(0, xattrs(&magic_link(fd))?.as_ref()).xattrs),
        }
    }
}

/// Makes an empty file, a directory or a pipe at `path`, which only its owner can use as yet.
pub fn create_private(path: &Path, kind: FileType) -> io::Result<Inode> {
    let mode = Mode::RUSR | Mode::WUSR;
    let made = match kind {
        FileType::RegularFile => {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            Inode::expect(path, identify(rustix::fs::open(path, flags, mode)?.as_fd())?)?
        }
        FileType::Directory => rustix::fs::mkdir(path, Mode::RWXU).map(|()| open_new(path, kind))??,
        _ => rustix::fs::mknodat(CWD, path, kind, mode, 0).map(|()| open_new(path, kind))??,
    };
    grant_to_owner(&made).map(|()| made)
}

/// Only a regular file is made and opened in one step.
fn open_new(path: &Path, kind: FileType) -> io::Result<Inode> {
    let made = Inode::open(path)?.ok_or(Errno::NOENT)?;
    let (status, name) = (made.status()?, crate::identity::kernel_name(made.fd.as_fd())?);
    let is_it = status.kind() == kind && cutline_private::check_owner(status.owner(), &name).is_ok();
    if is_it { Ok(made) } else { Err(exchanged()) }
}

/// Only a file's owner can set its mode and its time. So the job has not set those of a colleague's file either.
fn unless_anothers(result: rustix::io::Result<()>) -> io::Result<()> {
    if result == Err(Errno::PERM) { Ok(()) } else { Ok(result?) }
}

/// Lets us change a file or directory that the job has made read-only. The caller sets its mode afterwards.
pub fn grant_to_owner(file: &Inode<impl AsFd>) -> io::Result<()> {
    let status = file.status()?;
    let mode = status.mode() | if status.is_directory() { 0o700 } else { 0o600 };
    if mode == status.mode() {
        Ok(())
    } else {
        unless_anothers(rustix::fs::chmod(file.magic_link(), Mode::from_raw_mode(mode)))
    }
}

pub fn set_modified(file: &Inode, Time { seconds, nanoseconds }: Time) -> io::Result<()> {
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec: seconds, tv_nsec: nanoseconds.into() },
    };
    // This leads to the file itself, also if that is a symbolic link.
    let set = |times| unless_anothers(rustix::fs::utimensat(CWD, file.magic_link(), times, AtFlags::empty()));
    set(&times)?;
    if !file.file_system.is_remote() || file.status()?.modified() == (Time { seconds, nanoseconds }) {
        return Ok(());
    }
    // `bindfs` ignores a call that sets only one of the two, and reports success.
    let now = rustix::fs::fstat(&file.fd)?;
    let both = Timestamps {
        last_access: Timespec { tv_sec: now.st_atime, tv_nsec: now.st_atime_nsec as _ },
        ..times
    };
    set(&both)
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
        let is_users = |name: &&[u8]| name.starts_with(b"user.") || name.starts_with(ACL_PREFIX);
        for name in
            names[..len].split(|byte| *byte == 0).filter(is_users).filter(|name| !name.starts_with(OWN_XATTR))
        {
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

/// False if this file system cannot hold an access control list that is among them.
pub fn set_xattrs(path: &Path, wanted: &Xattrs) -> io::Result<bool> {
    let (present, mut has_lists) = (xattrs(path)?.unwrap_or_default(), true);
    for name in present.keys().filter(|name| !wanted.contains_key(*name)) {
        unless_anothers(rustix::fs::removexattr(path, &name[..]))?;
    }
    for (name, value) in wanted.iter().filter(|(name, value)| present.get(*name) != Some(value)) {
        match rustix::fs::setxattr(path, &name[..], value, XattrFlags::empty()) {
            Err(Errno::OPNOTSUPP | Errno::INVAL) if name.starts_with(ACL_PREFIX) => has_lists = false,
            result => unless_anothers(result)?,
        }
    }
    Ok(has_lists)
}
