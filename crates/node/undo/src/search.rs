//! Finds a name of an open file.
//!
//! The kernel knows one, unless the file has lost the name by which it was opened, or was renamed on another machine.
//! Its other name is then nearly always close by, so the search goes outwards, and gives up before long.

use crate::disk::entries;
use crate::identity::{Inode, Status, kernel_name};
use rustix::fd::AsFd;
use std::collections::VecDeque;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const ENTRIES_MAX: usize = 20_000;

/// The kernel's name for the file, if that leads to it.
pub fn known_name(file: &Inode<impl AsFd>) -> io::Result<Option<PathBuf>> {
    known_name_from(file, kernel_name(file.fd.as_fd())?)
}

/// Likewise, given what the kernel has just called it.
pub fn known_name_from(file: &Inode<impl AsFd>, mut name: PathBuf) -> io::Result<Option<PathBuf>> {
    loop {
        crate::fresh::ask_about(file.file_system, rustix::fs::CWD, &name);
        if leads_to(&name, file.glance)? {
            return Ok(Some(name).filter(|name| !is_placeholder(name)));
        }
        // It may have been renamed between the two looks.
        let again = kernel_name(file.fd.as_fd())?;
        if std::mem::replace(&mut name, again) == name {
            return Ok(None);
        }
    }
}

pub fn leads_to(path: &Path, file: Status) -> io::Result<bool> {
    match Status::at(path) {
        Ok(status) => Ok(status.inode() == file.inode()),
        Err(error) => match error.raw_os_error() {
            Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP | libc::ESTALE | libc::ENAMETOOLONG) => Ok(false),
            _ => Err(error),
        },
    }
}

/// Whether a network client has made this name up, to keep alive a file that was deleted while open.
pub fn is_placeholder(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    let number = name.strip_prefix(b".nfs").or(name.strip_prefix(b".fuse_hidden"));
    number.is_some_and(|it| !it.is_empty() && it.iter().all(u8::is_ascii_hexdigit))
}

/// Looks around `start` for an entry that `is_it` accepts, given its path and the inode number in the listing.
/// Journals are passed over, and so is whatever cannot be listed.
pub fn near(start: &Path, is_it: impl Fn(&Path, u64) -> bool) -> Option<PathBuf> {
    let mut entries_left = ENTRIES_MAX;
    let device = start.ancestors().skip(1).find_map(|it| Status::at(it).ok())?.inode().0;
    let is_in_reach = |directory: &Path| {
        Status::at(directory).is_ok_and(|it| it.inode().0 == device)
            && Status::at(&directory.join("job-is-alive")).is_err()
    };
    for (searched, top) in start.ancestors().zip(start.ancestors().skip(1)) {
        let mut directories = VecDeque::from([top.to_path_buf()]);
        while let Some(directory) = directories.pop_front() {
            for entry in
                is_in_reach(&directory).then(|| entries(&directory).ok()).flatten().unwrap_or_default()
            {
                entries_left = entries_left.checked_sub(1)?;
                if !is_placeholder(&entry.path) && is_it(&entry.path, entry.inode_number) {
                    return Some(entry.path);
                }
                directories.extend((entry.is_directory() && entry.path != searched).then_some(entry.path));
            }
        }
    }
    None
}

/// A name of a file for which [`known_name`] has none.
pub fn other_name(file: &Inode<impl AsFd>) -> io::Result<Option<PathBuf>> {
    // The inode numbers in a network file system's listing may be made up.
    let is_it = |path: &Path, number| {
        (file.file_system.is_remote() || number == file.glance.inode().1)
            && leads_to(path, file.glance).unwrap_or(false)
    };
    Ok(near(&kernel_name(file.fd.as_fd())?, is_it))
}
