//! The few ways in which a file that has travelled is put in place. Each can be repeated.

use cutline_undo::disk::{is_directory, parent, read_or_zeros, unless_absent};
use cutline_undo::identity::{Status, kernel_name};
use rustix::fd::AsFd;
use rustix::fs::{CWD, FileType, Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub mode: u32,
    pub size_bytes: u64,
    pub modified_ns: u64,
}

/// Whether no symbolic link lies on the way to `path`. One that has taken a directory's place leads to another file.
pub(crate) fn is_direct(path: &Path) -> bool {
    let opened = rustix::fs::open(parent(path), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    opened.is_ok_and(|fd| kernel_name(fd.as_fd()).is_ok_and(|name| name == parent(path)))
}

/// A directory in which somebody else has put something stays.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    match unlocking(&[parent(path)], || {
        if is_directory(path) { fs::remove_dir(path) } else { fs::remove_file(path) }
    }) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
        result => unless_absent(result).map(drop),
    }
}

/// The job may have made a file or directory read-only since. Its mode is put right after what is in it.
pub(crate) fn unlocking<T>(paths: &[&Path], work: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match work() {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            for (path, status) in paths.iter().filter_map(|path| Some((path, Status::at(path).ok()?))) {
                let needed = if status.kind() == FileType::Directory { 0o700 } else { 0o600 };
                let _ = fs::set_permissions(path, Permissions::from_mode(status.mode() | needed));
            }
            work()
        }
        result => result,
    }
}

pub(crate) fn make_empty(path: &Path, mode: u32) -> io::Result<()> {
    match FileType::from_raw_mode(mode) {
        FileType::Directory => fs::create_dir(path)?,
        FileType::RegularFile => drop(File::create_new(path)?),
        kind => rustix::fs::mknodat(CWD, path, kind, Mode::empty(), 0)?,
    }
    fs::set_permissions(path, Permissions::from_mode(mode))
}

pub(crate) fn reshape(path: &Path, shape: Shape) -> io::Result<()> {
    let status = Status::at(path)?;
    if status.kind() == FileType::RegularFile && status.size_bytes() != shape.size_bytes {
        open_to_mend(path)?.set_len(shape.size_bytes)?;
    }
    if Status::at(path)?.mode() != shape.mode {
        fs::set_permissions(path, Permissions::from_mode(shape.mode))?;
    }
    redate(path, shape.modified_ns);
    Ok(())
}

pub(crate) fn redate(path: &Path, modified_ns: u64) {
    // Only a file's owner may set its times, and the job may have written to a colleague's.
    let _ = cutline_undo::attributes::set_modified(path, modified_ns);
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

/// The extended attributes that belong to the user, as against the system.
pub(crate) type Labels = BTreeMap<Vec<u8>, Vec<u8>>;

/// On a working directory. It speaks of that very directory, and so is neither rolled back nor carried along.
pub(crate) const OUR_LABEL: &[u8] = cutline_undo::attributes::OWN_XATTR;

pub(crate) fn is_users(name: &[u8]) -> bool {
    name.starts_with(b"user.") && name != OUR_LABEL
}

fn labels(path: &Path) -> Labels {
    let mut names = vec![0; rustix::fs::listxattr_query(path).map_or(0, |len| len * 2)];
    let len = if names.is_empty() { 0 } else { rustix::fs::listxattr(path, &mut names[..]).unwrap_or(0) };
    let names = names[..len].split(|byte| *byte == 0).filter(|name| is_users(name));
    names.filter_map(|name| Some((name.into(), label(path, name)?))).collect()
}

pub(crate) fn set_labels(path: &Path, wanted: &Labels) -> io::Result<()> {
    let present = labels(path);
    present
        .keys()
        .chain(wanted.keys())
        .try_for_each(|name| relabel(path, name, wanted.get(name).map(|it| &**it)))
}

pub(crate) fn label(path: &Path, name: &[u8]) -> Option<Vec<u8>> {
    let mut value = vec![0; 1 << 16];
    rustix::fs::getxattr(path, name, &mut value[..]).ok().map(|len| value[..len].to_vec())
}

/// Writes only if the bytes differ, which keeps holes holes.
pub(crate) fn put_back(path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let (file, mut present) = (open_to_mend(path)?, vec![0; bytes.len()]);
    read_or_zeros(&file, &mut present, offset)?;
    if present == bytes { Ok(()) } else { file.write_all_at(bytes, offset) }
}

fn open_to_mend(path: &Path) -> io::Result<File> {
    unlocking(&[path], || File::options().read(true).write(true).open(path))
}
