//! A witness's extended attributes. On a file system that has none, each is a small file beside the witness.

use crate::disk::{self, unless_absent};
use crate::identity::kernel_name;
use rustix::fd::BorrowedFd;
use rustix::fs::{Mode, XattrFlags};
use rustix::io::Errno;
use std::io;
use std::path::PathBuf;

/// Returns its length, which is 0 if there is none.
pub(super) fn get(witness: BorrowedFd, name: &str, value: &mut [u8]) -> io::Result<usize> {
    match rustix::fs::fgetxattr(witness, name, &mut *value) {
        Err(Errno::NODATA) => Ok(0),
        Err(Errno::OPNOTSUPP) => {
            let file = unless_absent(disk::open_existing(&file_of(witness, name)?))?;
            file.map_or(Ok(0), |it| Ok(rustix::io::pread(it, value, 0)?))
        }
        len => Ok(len?),
    }
}

pub(super) fn set(witness: BorrowedFd, name: &str, value: &[u8], flags: XattrFlags) -> io::Result<()> {
    match rustix::fs::fsetxattr(witness, name, value, flags) {
        Err(Errno::OPNOTSUPP) => {
            let file = disk::open_or_create(&file_of(witness, name)?)?;
            disk::write_all_at(&file, value, 0)?;
            rustix::fs::ftruncate(&file, value.len() as u64)?;
            // The agent may be watching the witness for a change of its attributes.
            Ok(rustix::fs::fchmod(witness, Mode::RUSR | Mode::WUSR)?)
        }
        result => Ok(result?),
    }
}

pub(super) fn sync(witness: BorrowedFd, name: &str) -> io::Result<()> {
    match rustix::fs::fgetxattr(witness, name, &mut [0u8; 0][..]) {
        Err(Errno::OPNOTSUPP) => disk::sync(&file_of(witness, name)?),
        _ => Ok(rustix::fs::fsync(witness)?),
    }
}

/// Comes before the witness loses its name, which the next one may get at once.
pub(super) fn remove_files(witness: BorrowedFd, names: &[&str]) -> io::Result<()> {
    if rustix::fs::fgetxattr(witness, names[0], &mut [0u8; 0][..]) != Err(Errno::OPNOTSUPP) {
        return Ok(());
    }
    names.iter().try_for_each(|name| unless_absent(std::fs::remove_file(file_of(witness, name)?)).map(drop))
}

fn file_of(witness: BorrowedFd, name: &str) -> io::Result<PathBuf> {
    Ok(kernel_name(witness)?.with_added_extension(name))
}
