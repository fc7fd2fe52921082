//! Makes the names in a directory durable, in the way that its kind of file system needs.

use crate::kinds::{Kind, Names};
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{AtFlags, Mode, OFlags, fstat, fsync, openat, unlinkat};
use rustix::io::{Errno, Result};
use rustix::rand::{GetRandomFlags, getrandom};
use std::io;
use std::path::Path;

/// Lustre makes a file with such a name without entering it in the directory, so that no program can meet it.
const NAMELESS: &str = ".\x0c\x13\x14\x12:VOLATILE::";

pub fn sync_directory(path: impl AsRef<Path>) -> io::Result<()> {
    Ok(sync_names(std::fs::File::open(path)?)?)
}

/// Likewise for a directory that is open for reading.
pub fn sync_names(directory: impl AsFd) -> Result<()> {
    fsync(&directory)?;
    sync_new_file(directory.as_fd(), Kind::behind(&directory)?)
}

/// What has to follow the `fsync` of a directory. A server that commits a new file commits all its earlier changes too.
pub fn sync_new_file(directory: BorrowedFd, kind: Kind) -> Result<()> {
    if kind.names != Names::ByNewFile {
        return Ok(());
    }
    let mut random = [0; 4];
    getrandom(&mut random, GetRandomFlags::empty())?;
    let name = format!("{NAMELESS}{:04X}", u32::from_le_bytes(random) >> 1);
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    match openat(directory, &name, flags, Mode::RUSR | Mode::WUSR) {
        Ok(file) => {
            // For a server that does not know such names.
            let _ = unlinkat(directory, &name, AtFlags::empty());
            fsync(file)
        }
        // The job may have closed the directory, or removed it. The one above is most likely on the same server.
        Err(Errno::ACCESS | Errno::PERM | Errno::NOENT) => {
            let above = openat(directory, "..", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let (here, there) = (fstat(directory)?, fstat(&above)?);
            let is_top = there.st_dev != here.st_dev || there.st_ino == here.st_ino;
            if is_top { Ok(()) } else { sync_new_file(above.as_fd(), kind) }
        }
        Err(errno) => Err(errno),
    }
}
