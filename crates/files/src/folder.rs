//! Lists a folder without the C library, whose `opendir` calls `malloc`. Inside a rank the lock of that may be held
//! by a thread that is parked for a cut, or that is forking and waits for a lock of ours.

use crate::identity::Status;
use rustix::fs::{Dir, DirEntry, FileType, Mode, OFlags};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

pub(crate) struct Entry {
    pub path: PathBuf,
    pub inode_number: u64,
    kind: FileType,
}

impl Entry {
    pub(crate) fn is_folder(&self) -> bool {
        match self.kind {
            FileType::Unknown => Status::at(&self.path).is_ok_and(|it| it.kind() == FileType::Directory),
            kind => kind == FileType::Directory,
        }
    }
}

pub(crate) fn entries(folder: &Path) -> io::Result<impl Iterator<Item = io::Result<Entry>> + use<>> {
    let listing = Dir::new(rustix::fs::open(folder, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)?;
    let is_dots = |entry: &DirEntry| [c".", c".."].contains(&entry.file_name());
    let folder = folder.to_path_buf();
    Ok(listing.filter(move |entry| !entry.as_ref().is_ok_and(is_dots)).map(move |entry| {
        let entry = entry?;
        let path = folder.join(OsStr::from_bytes(entry.file_name().to_bytes()));
        Ok(Entry { path, inode_number: entry.ino(), kind: entry.file_type() })
    }))
}
