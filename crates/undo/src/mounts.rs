//! Tells whether a disk may have lost what was not synced: after a reboot, or because it has been mounted anew.

use crate::disk::entries;
use crate::identity::Status;
use std::ffi::OsString;
use std::path::Path;
use std::{fs, io};

/// For each mount of these, the kernel makes a directory with a higher inode number than any before.
const KINDS: [&str; 3] = ["/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/f2fs"];

pub(crate) fn boot() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().into())
}

fn disk_of(file: Status) -> Option<OsString> {
    let (major, minor) = (rustix::fs::major(file.inode().0), rustix::fs::minor(file.inode().0));
    Some(fs::read_link(format!("/sys/dev/block/{major}:{minor}")).ok()?.file_name()?.into())
}

/// None for a file system of another kind.
pub(crate) fn mount_number(file: Status) -> Option<u64> {
    let disk = disk_of(file)?;
    let of_kind = |kind| Status::at(&Path::new(kind).join(&disk)).ok();
    KINDS.into_iter().find_map(of_kind).map(|status| status.inode().1)
}

/// Whether `file` is on an ext4 without a journal of its own, which writes names and inodes in any order.
pub(crate) fn is_unordered(file: Status) -> bool {
    let task =
        disk_of(file).and_then(|disk| fs::read(Path::new(KINDS[0]).join(disk).join("journal_task")).ok());
    task.is_some_and(|it| it.starts_with(b"<none>"))
}

/// A machine's boot and its newest mount at some moment, as `BOOT.NUMBER`. A link to that needs no block of a full disk.
#[derive(Default)]
pub(crate) struct Mounts(pub String);

impl Mounts {
    pub(crate) fn now() -> io::Result<Self> {
        // What cannot be listed only makes a later rollback more wary.
        let all = KINDS.into_iter().flat_map(|kind| entries(Path::new(kind)).unwrap_or_default());
        Ok(Self(format!("{}.{}", boot()?, all.map(|it| it.inode_number).max().unwrap_or(0))))
    }

    /// Whether the local disk with `file` has been mounted ever since.
    pub(crate) fn still_have(&self, file: Status) -> io::Result<bool> {
        let newest = self.0.strip_prefix(&(boot()? + ".")).and_then(|it| it.parse::<u64>().ok());
        Ok(newest.is_some_and(|newest| mount_number(file).is_none_or(|it| it <= newest)))
    }
}
