//! Resolves a path one name at a time, so that the owner of every symbolic link on the way is seen.

use crate::{Missing, Untrusted};
use rustix::fd::{AsRawFd, OwnedFd};
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, PROC_SUPER_MAGIC, Stat, chmod, fstat, fstatfs, mkdirat, openat,
    readlinkat, stat, unlinkat,
};
use rustix::io::Errno;
use rustix::process::geteuid;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

/// The kernel's own limit.
const LINKS_MAX: usize = 40;
/// Needs no permission on the directory itself. `DIRECTORY` also makes an automounter mount it.
const STEP: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
pub(crate) const READ: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

pub(crate) struct Found {
    /// Opened with `O_PATH`.
    pub(crate) directory: OwnedFd,
    /// The way to it leads down from a directory of this user's that nobody else may search.
    pub(crate) is_unreachable_by_others: bool,
}

/// Which symbolic links may lie on the way to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Links {
    /// This user's and root's.
    Own,
    /// Of those, only the ones that no other user can have given their name.
    Fixed,
}

pub(crate) fn resolve(path: &Path, missing: Missing) -> io::Result<Found> {
    walk(path, missing, Links::Own, false)
}

/// Opens a file of any type with `O_PATH`.
pub(crate) fn resolve_file(path: &Path, trusted: Links) -> io::Result<OwnedFd> {
    walk(path, Missing::Fail, trusted, true).map(|found| found.directory)
}

/// Opens a file that the user has named for output, as a shell's `>` or `>>` would, but through no other user's link.
pub fn open_output(path: &Path, flags: OFlags) -> io::Result<File> {
    let (mut path, flags) = (path.to_owned(), flags | OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC);
    for _ in 0..LINKS_MAX {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
        let directory = resolve(parent, Missing::Fail)?.directory;
        // `/dev/stdout` leads to a link of the kernel's, whose text need not be a path.
        let is_kernels = fstatfs(&directory)?.f_type == PROC_SUPER_MAGIC;
        let flags = if is_kernels { flags } else { flags | OFlags::NOFOLLOW };
        match crate::despite_a_rival(flags, || openat(&directory, name, flags, Mode::from_raw_mode(0o666))) {
            Err(Errno::LOOP) => path = parent.join(read_trusted_link(&directory, name, parent)?),
            opened => return Ok(opened?.into()),
        }
    }
    Err(Errno::LOOP.into())
}

/// Makes the directories that such a file is to lie in, as `mkdir -p` would, but through no other user's link.
pub fn create_output_directory(path: &Path) -> io::Result<()> {
    match (resolve(path, Missing::Fail), path.parent().zip(path.iter().next_back())) {
        (Err(absent), Some((parent, name))) if absent.kind() == io::ErrorKind::NotFound => {
            create_output_directory(parent)?;
            match mkdirat(resolve(parent, Missing::Fail)?.directory, name, Mode::from_raw_mode(0o777)) {
                Err(Errno::EXIST) => Ok(()),
                made => Ok(made?),
            }
        }
        (found, _) => found.map(drop),
    }
}

fn walk(path: &Path, missing: Missing, trusted: Links, may_be_file: bool) -> io::Result<Found> {
    let mut remaining = Vec::from_iter(path.iter().rev().map(OsStr::to_owned));
    let start =
        if path.is_absolute() { remaining.pop().expect("it begins with the root") } else { ".".into() };
    let (mut here, mut walked, mut links) =
        (openat(CWD, &start, STEP, Mode::empty())?, PathBuf::from(start), 0);
    let mut is_unreachable_by_others = false;
    let mut pin = crate::pin::above(path).map(|(pin, rest)| (pin, rest.iter().count()));
    while let Some(name) = remaining.pop() {
        let parent = fstat(&here)?;
        is_unreachable_by_others |= parent.st_uid == geteuid().as_raw() && parent.st_mode & 0o011 == 0;
        is_unreachable_by_others &= name != ".." && name != "/";
        let next = match openat(&here, &name, STEP, Mode::empty()) {
            Err(Errno::NOENT) if missing == Missing::Create => create(&here, &name),
            Err(Errno::NOTDIR) if may_be_file && remaining.is_empty() => open_unless_link(&here, &name),
            opened => opened,
        };
        match next {
            Ok(next) => {
                // The names of a link come before the rest, so this is the first step that ends at the pinned name.
                pin.take_if(|(_, rest)| remaining.len() == *rest)
                    .map_or(Ok(()), |(pin, _)| pin.check(&next))?;
                (here, walked) = (next, walked.join(name))
            }
            Err(Errno::NOTDIR) if links == LINKS_MAX => return Err(Errno::LOOP.into()),
            Err(Errno::NOTDIR) => {
                let target = read_trusted_link(&here, &name, &walked)?;
                if trusted == Links::Fixed && !is_unreachable_by_others && lets_others_rename(&parent) {
                    return Err(Untrusted::MovableLink { path: walked.join(name) }.into());
                }
                remaining.extend(target.iter().rev().map(OsStr::to_owned));
                links += 1;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(Found { directory: here, is_unreachable_by_others })
}

fn open_unless_link(parent: &OwnedFd, name: &OsStr) -> rustix::io::Result<OwnedFd> {
    let file = openat(parent, name, STEP - OFlags::DIRECTORY, Mode::empty())?;
    if FileType::from_raw_mode(fstat(&file)?.st_mode) == FileType::Symlink {
        Err(Errno::NOTDIR)
    } else {
        Ok(file)
    }
}

/// Whether another user can rename what this one has in a directory.
pub(crate) fn lets_others_rename(directory: &Stat) -> bool {
    let is_sticky = directory.st_mode & Mode::SVTX.bits() != 0;
    ![0, geteuid().as_raw()].contains(&directory.st_uid) || (directory.st_mode & 0o022 != 0 && !is_sticky)
}

fn create(parent: &OwnedFd, name: &OsStr) -> rustix::io::Result<OwnedFd> {
    let is_new = match mkdirat(parent, name, Mode::RWXU) {
        Err(Errno::EXIST) => false,
        made => made.map(|()| true)?,
    };
    let directory = openat(parent, name, STEP, Mode::empty())?;
    let status = fstat(&directory)?;
    let mode = Mode::from_raw_mode(status.st_mode);
    // In a rank the umask is the program's, and Fortran's runtime forbids searching for a moment.
    if !mode.contains(Mode::RWXU) && (is_new || status.st_uid == geteuid().as_raw()) {
        // An `O_PATH` descriptor cannot be given to `fchmod`, and the name may lead elsewhere by now.
        chmod(format!("/proc/self/fd/{}", directory.as_raw_fd()), mode | Mode::RWXU)?;
    }
    // A directory whose name is lost in a power cut takes everything in it along.
    let synced = match openat(parent, ".", READ, Mode::empty()) {
        Err(Errno::ACCESS) => openat(&directory, ".", READ, Mode::empty())
            .and_then(|it| crate::sync_file_system(&it).and_then(|_| crate::sync_names(&it))),
        parent => parent.and_then(crate::sync_names_unseen),
    };
    if synced.is_err() && is_new {
        // The next attempt must make it again, and not take it for durable. If this fails, another process is using it.
        let _ = unlinkat(parent, name, AtFlags::REMOVEDIR);
    }
    synced.map(|()| directory)
}

/// The owner and the target are read through one descriptor, so they are those of the same link.
fn read_trusted_link(parent: &OwnedFd, name: &OsStr, parent_path: &Path) -> io::Result<PathBuf> {
    let link = openat(parent, name, STEP - OFlags::DIRECTORY, Mode::empty())?;
    let status = fstat(&link)?;
    if FileType::from_raw_mode(status.st_mode) != FileType::Symlink {
        return Err(Errno::NOTDIR.into());
    }
    let owner = status.st_uid;
    if owner != 0 && owner != geteuid().as_raw() && !is_unmapped_root(owner, parent)? {
        return Err(Untrusted::OtherUsersLink { path: parent_path.join(name), owner }.into());
    }
    Ok(OsString::from_vec(readlinkat(&link, "", Vec::new())?.into_bytes()).into())
}

/// Inside a user namespace, root shows as `nobody`, like every other user outside it. Its links are then told from
/// theirs by lying where only their owner can write.
fn is_unmapped_root(owner: u32, parent: &OwnedFd) -> io::Result<bool> {
    let parent = fstat(parent)?;
    Ok(owner == stat("/proc")?.st_uid && owner == parent.st_uid && parent.st_mode & 0o022 == 0)
}
