//! Checks a directory's owner and mode.

use crate::Untrusted;
use crate::walk::{Found, READ};
use rustix::fd::OwnedFd;
use rustix::fs::{
    AtFlags, Dir, FileType, Mode, OFlags, StatxFlags, fchmod, fstat, makedev, openat, statat, statx, unlinkat,
};
use rustix::io::Errno;
use rustix::process::geteuid;
use rustix::rand::{GetRandomFlags, getrandom};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// With an access control list, the group's bit covers every user and group that the list names.
const WRITABLE_BY_OTHERS: Mode = Mode::WGRP.union(Mode::WOTH);

/// Returns a descriptor that is open for reading. `path` is only for messages.
pub(crate) fn require_private(found: &Found, path: &Path) -> io::Result<OwnedFd> {
    judge_private(found, path, take_write_permission)
}

/// Likewise, but it changes no mode.
pub(crate) fn require_fit(found: &Found, path: &Path) -> io::Result<()> {
    judge_private(found, path, |directory, mode, owner, path| {
        if owner == 0 && !geteuid().is_root() {
            return Err(writable_by_others(path, mode));
        }
        require_own_entries(directory, owner, path)
    })
    .map(drop)
}

fn judge_private(
    found: &Found,
    path: &Path,
    make_private: fn(&OwnedFd, Mode, u32, &Path) -> io::Result<()>,
) -> io::Result<OwnedFd> {
    let Found { directory: found, is_unreachable_by_others } = found;
    let status = fstat(found)?;
    let owner = status.st_uid;
    require_own(owner, found, path)?;
    let directory = openat(found, ".", READ, Mode::empty())?;
    let mode = Mode::from_raw_mode(status.st_mode);
    if !mode.intersects(WRITABLE_BY_OTHERS) || *is_unreachable_by_others {
        return Ok(directory);
    }
    if !mode.contains(Mode::SVTX) {
        make_private(&directory, mode, owner, path)?;
    } else if statat(&directory, "..", AtFlags::empty())?.st_dev != status.st_dev {
        // A disk that was mounted for the job, as a new tmpfs is. Others cannot replace what we put there, and it is
        // refused from the moment at which they add something.
        require_own_entries(&directory, geteuid().as_raw(), path)?;
    } else {
        return Err(writable_by_others(path, mode));
    }
    Ok(directory)
}

/// Changes nothing, and accepts a directory that others could write to as long as none has.
pub(crate) fn require_untouched(found: &Found, path: &Path) -> io::Result<()> {
    let status = fstat(&found.directory)?;
    require_own(status.st_uid, &found.directory, path)?;
    if !Mode::from_raw_mode(status.st_mode).intersects(WRITABLE_BY_OTHERS) || found.is_unreachable_by_others {
        return Ok(());
    }
    // Root's is a disk that was mounted for the job.
    let user = if status.st_uid == 0 { geteuid().as_raw() } else { status.st_uid };
    require_own_entries(&openat(&found.directory, ".", READ, Mode::empty())?, user, path)
}

/// By what this machine has cached, which for an open directory is never another directory's.
pub(crate) fn is_plainly_private(directory: &OwnedFd) -> io::Result<bool> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = statx(directory, "", flags, StatxFlags::MODE | StatxFlags::UID)?;
    let device = makedev(status.stx_dev_major, status.stx_dev_minor);
    let is_own =
        status.stx_uid == geteuid().as_raw() || STORED_AS.load(Relaxed) == pack(device, status.stx_uid);
    Ok(is_own && !Mode::from_raw_mode(status.stx_mode.into()).intersects(WRITABLE_BY_OTHERS))
}

/// `owner` is that of `path`, which lies on the file system of `directory`.
pub(crate) fn require_own(owner: u32, directory: &OwnedFd, path: &Path) -> io::Result<()> {
    if owner != 0 && owner != geteuid().as_raw() {
        if owner_of_new_file(directory) != Ok(owner) {
            return Err(Untrusted::OtherOwner { path: path.into(), owner }.into());
        }
        STORED_AS.store(pack(fstat(directory)?.st_dev, owner), Relaxed);
    }
    Ok(())
}

/// The last answer of [`owner_of_new_file`] that was needed, with its device.
static STORED_AS: AtomicU64 = AtomicU64::new(u64::MAX);

fn pack(device: u64, owner: u32) -> u64 {
    device << 32 | u64::from(owner)
}

fn writable_by_others(path: &Path, mode: Mode) -> io::Error {
    // A path through one of our descriptors would mean nothing to the user.
    let real = path.starts_with("/proc").then(|| path.canonicalize().ok()).flatten();
    Untrusted::WritableByOthers { path: real.unwrap_or_else(|| path.into()), mode: mode.as_raw_mode() }.into()
}

/// A network file system may store this user's files under another number, as NFS does with root's.
fn owner_of_new_file(directory: &OwnedFd) -> rustix::io::Result<u32> {
    let mut random = [0; 8];
    getrandom(&mut random, GetRandomFlags::empty())?;
    let name = format!(".owner-{:016x}", u64::from_le_bytes(random));
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let status = fstat(openat(directory, &name, flags, Mode::RUSR)?);
    unlinkat(directory, &name, AtFlags::empty())?;
    Ok(status?.st_uid)
}

/// A directory that others do use is left as it is.
fn take_write_permission(directory: &OwnedFd, mode: Mode, owner: u32, path: &Path) -> io::Result<()> {
    require_own_entries(directory, owner, path)?;
    match fchmod(directory, mode - WRITABLE_BY_OTHERS) {
        // It is root's.
        Err(Errno::PERM) => {}
        changed => changed?,
    }
    if Mode::from_raw_mode(fstat(directory)?.st_mode).intersects(WRITABLE_BY_OTHERS) {
        return Err(writable_by_others(path, mode));
    }
    // Somebody may have been quick. The old mode comes back then, so that the next attempt looks again.
    require_own_entries(directory, owner, path).or_else(|planted| {
        fchmod(directory, mode)?;
        Err(planted)
    })
}

/// A hard link has the owner of the file that it leads to, so any user may have made one.
fn require_own_entries(directory: &OwnedFd, owner: u32, path: &Path) -> io::Result<()> {
    for entry in Dir::read_from(directory)? {
        let name = entry?.file_name().to_owned();
        let status = match statat(directory, &name, AtFlags::SYMLINK_NOFOLLOW) {
            _ if *name == *c".." => continue,
            Err(Errno::NOENT) => continue,
            status => status?,
        };
        let is_linked = status.st_nlink > 1 && FileType::from_raw_mode(status.st_mode) != FileType::Directory;
        if is_linked || (status.st_uid != owner && status.st_uid != 0) {
            return Err(
                Untrusted::PlantedEntry { path: path.join(OsStr::from_bytes(name.to_bytes())) }.into()
            );
        }
    }
    Ok(())
}
