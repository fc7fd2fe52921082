//! Makes names and whole file systems durable, in the way that each kind of file system needs.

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

/// For one of cutline's own directories, or one in which the job is not at work. A name may show in it for a moment.
pub fn sync_directory(path: impl AsRef<Path>) -> io::Result<()> {
    Ok(sync_names(std::fs::File::open(path)?)?)
}

/// Likewise for a directory that is open for reading.
pub fn sync_names(directory: impl AsFd) -> Result<()> {
    fsync(&directory)?;
    match Kind::behind(&directory)? {
        Kind { names: Names::BySyncOrNewFile, .. } => match sync_nameless(directory.as_fd(), "") {
            // The names may be what makes room, or lie in a directory that takes no new ones.
            Err(Errno::NOSPC | Errno::DQUOT | Errno::ACCESS | Errno::PERM | Errno::NOENT | Errno::INVAL) => {
                Ok(())
            }
            synced => synced,
        },
        kind => sync_new_file(directory.as_fd(), kind),
    }
}

/// Likewise for a directory that the job may be listing or removing, and in which no name must show.
///
/// On FUSE these names may become durable only with the next [`sync_names`] on that server, as at a commit.
pub fn sync_names_unseen(directory: impl AsFd) -> Result<()> {
    fsync(&directory)?;
    sync_new_file(directory.as_fd(), Kind::behind(&directory)?)
}

/// Syncs the file system that holds this open file. It makes only system calls.
#[must_use = "false means that each file and directory still has to be synced by itself"]
#[allow(clippy::disallowed_methods, reason = "this is the one place that knows where the call counts")]
pub fn sync_file_system(file: impl AsFd) -> Result<bool> {
    rustix::fs::syncfs(&file)?;
    Ok(Kind::behind(file)?.syncs_whole)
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
