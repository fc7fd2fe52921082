//! The few ways in which a file that has travelled is put in place. Each can be repeated.

use cutline_private::{Anchor, check_owner};
use cutline_undo::attributes::{Rights, create_private, grant_to_owner, set_modified};
use cutline_undo::disk::{is_directory, parent, read_or_zeros, remove_unless_used, unless_absent};
use cutline_undo::identity::{Inode, Status, Time, kernel_name};
use rustix::fd::AsFd;
use rustix::fs::{FileType, Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub mode: u32,
    pub owner: u32,
    pub group: u32,
    pub size_bytes: u64,
    pub modified: Time,
}

impl Shape {
    fn rights(self) -> Rights {
        Rights { mode: self.mode, owner: self.owner, group: self.group }
    }

    /// Whoever owns a file can read it, whatever its mode is. A directory that everybody may read hides nothing.
    pub(crate) fn check_owner(self, present: Status, path: &Path) -> io::Result<()> {
        let is_public = present.is_directory() && self.mode & 0o005 == 0o005;
        if is_public || present.owner() == self.owner { Ok(()) } else { check_owner(present.owner(), path) }
    }
}

/// Opens what is at `path` itself, and fails if a link on the way may be another user's doing.
fn open_directly(path: &Path) -> io::Result<Inode> {
    Ok(Inode::open(&Anchor::direct(path)?)?.ok_or(rustix::io::Errno::NOENT)?)
}

/// Opens the file that is to get `shape`. Until it has, it is open to nobody whom that would keep out.
pub(crate) fn open_to_shape(path: &Path, shape: Shape) -> io::Result<Inode> {
    let file = open_directly(path)?;
    let present = file.status()?;
    if present.kind() != FileType::from_raw_mode(shape.mode) {
        return Err(io::Error::other("somebody has put another file in its place"));
    }
    shape.check_owner(present, path)?;
    let is_wider = present.mode() & !shape.mode & 0o077 != 0;
    if is_wider || (present.group() != shape.group && present.mode() & 0o070 != 0) {
        // A colleague's file keeps its mode.
        let _ = fs::set_permissions(file.magic_link(), Permissions::from_mode(present.mode() & !0o077));
    }
    Ok(file)
}

/// Whether no symbolic link lies on the way to `path`. One that has taken a directory's place leads to another file.
pub(crate) fn is_direct(path: &Path) -> bool {
    let opened = rustix::fs::open(parent(path), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    opened.is_ok_and(|fd| kernel_name(fd.as_fd()).is_ok_and(|name| name == parent(path)))
}

/// A directory in which somebody else has put something stays.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    let remove = || {
        let path = &*Anchor::direct(path)?;
        if is_directory(path) { remove_unless_used(path).map(drop) } else { fs::remove_file(path) }
    };
    unless_absent(unlocking(&[parent(path)], remove)).map(drop)
}

/// The job may have made a file or directory read-only since. Its mode is put right after what is in it.
pub(crate) fn unlocking<T>(paths: &[&Path], work: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match work() {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            paths.iter().for_each(|path| drop(open_directly(path).and_then(|it| grant_to_owner(&it))));
            work()
        }
        result => result,
    }
}

/// Only its owner can use it until it is reshaped.
pub(crate) fn make_empty(path: &Path, mode: u32) -> io::Result<()> {
    create_private(path, FileType::from_raw_mode(mode)).map(drop)
}

pub(crate) fn reshape(file: &Inode, shape: Shape, labels: &Labels) -> io::Result<()> {
    let status = file.status()?;
    if status.is_regular() && status.size_bytes() != shape.size_bytes {
        open_to_mend(file)?.set_len(shape.size_bytes)?;
    }
    shape.rights().give_to(file, Some(labels))?;
    // Only a file's owner may set its times, and the job may have written to a colleague's.
    let _ = set_modified(file, shape.modified);
    Ok(())
}

pub(crate) fn redate(path: &Path, modified: Time) {
    let _ = open_directly(path).and_then(|file| set_modified(&file, modified));
}

/// Sets or removes an extended attribute, unless it is right already.
pub(crate) fn relabel(path: &Path, name: &[u8], value: Option<&[u8]>) -> io::Result<()> {
    let change = || match value {
        _ if label(path, name).as_deref() == value => Ok(()),
        Some(value) => rustix::fs::setxattr(path, name, value, rustix::fs::XattrFlags::empty()),
        None => rustix::fs::removexattr(path, name),
    };
    match change() {
        Err(rustix::io::Errno::ACCESS) => {
            let set_mode = |mode| fs::set_permissions(path, Permissions::from_mode(mode));
            let mode = fs::metadata(path)?.permissions().mode();
            set_mode(mode | 0o600).and_then(|()| Ok(change()?)).and(set_mode(mode))
        }
        result => Ok(result?),
    }
}

/// The extended attributes that belong to the user, as against the system, and access control lists.
pub(crate) type Labels = BTreeMap<Vec<u8>, Vec<u8>>;

/// On a working directory. It speaks of that very directory, and so is neither rolled back nor carried along.
pub(crate) const OUR_LABEL: &[u8] = cutline_undo::attributes::OWN_XATTR;

pub(crate) fn label(path: &Path, name: &[u8]) -> Option<Vec<u8>> {
    let mut value = vec![0; 1 << 16];
    rustix::fs::getxattr(path, name, &mut value[..]).ok().map(|len| value[..len].to_vec())
}

/// Writes only if the bytes differ, which keeps holes holes.
pub(crate) fn put_back(file: &Inode, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let (file, mut present) = (open_to_mend(file)?, vec![0; bytes.len()]);
    read_or_zeros(&file, &mut present, offset)?;
    if present == bytes { Ok(()) } else { file.write_all_at(bytes, offset) }
}

pub(crate) fn open_to_mend(file: &Inode) -> io::Result<File> {
    let open = || File::options().read(true).write(true).open(file.magic_link());
    match open() {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            grant_to_owner(file).and_then(|()| open())
        }
        opened => opened,
    }
}
