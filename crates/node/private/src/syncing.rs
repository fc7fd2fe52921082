//! Makes the names in a directory durable, in the way that its kind of file system needs.

use crate::kinds::{Kind, Names};
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{AtFlags, Mode, OFlags, fstat, fsync, openat, unlinkat};
use rustix::io::{Errno, Result};
use rustix::rand::{GetRandomFlags, getrandom};
use std::io;
use std::path::Path;

/// Lustre makes a file with such a name without entering it in the directory, so that no program can meet it.
/// The number of the server that is to have it may follow, between two colons.
const NAMELESS: &str = ".\x0c\x13\x14\x12:VOLATILE";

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
    match sync_each_stripe(directory) {
        // The job may have closed the directory, or removed it. The one above is most likely on the same servers.
        Err(Errno::ACCESS | Errno::PERM | Errno::NOENT) => {
            let above = openat(directory, "..", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let (here, there) = (fstat(directory)?, fstat(&above)?);
            let is_top = there.st_dev != here.st_dev || there.st_ino == here.st_ino;
            if is_top { Ok(()) } else { sync_new_file(above.as_fd(), kind) }
        }
        synced => synced,
    }
}

/// Each server of a striped directory commits only its own share of the names.
fn sync_each_stripe(directory: BorrowedFd) -> Result<()> {
    let servers = match crate::stripes::servers_of(directory) {
        // It is open only as a path.
        Err(Errno::BADF) => {
            let readable = openat(directory, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
            crate::stripes::servers_of(readable.as_fd())?
        }
        servers => servers?,
    };
    if servers.is_empty() {
        return sync_nameless(directory, "");
    }
    servers.iter().try_for_each(|server| sync_nameless(directory, &format!("{server:#x}")))
}

fn sync_nameless(directory: BorrowedFd, server: &str) -> Result<()> {
    let mut random = [0; 4];
    getrandom(&mut random, GetRandomFlags::empty())?;
    let name = format!("{NAMELESS}:{server}:{:04X}", u32::from_le_bytes(random) >> 1);
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let file = openat(directory, &name, flags, Mode::RUSR | Mode::WUSR)?;
    // For a server that does not know such names.
    let _ = unlinkat(directory, &name, AtFlags::empty());
    fsync(file)
}
