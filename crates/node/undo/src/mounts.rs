//! Tells whether a disk may have lost what was not synced: after a reboot, or because it has been mounted anew.

use crate::disk::entries;
use crate::identity::{EXT4, OVERLAY, Status};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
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

/// Whether `path` may be on an ext4 without a journal of its own, which writes names and inodes in any order. One that a
/// container hides counts as such.
pub(crate) fn is_unordered(path: &Path) -> io::Result<bool> {
    let has_journal =
        |disk: &Path| fs::read(disk.join("journal_task")).is_ok_and(|it| !it.starts_with(b"<none>"));
    let (file, disks) = (Status::at(path)?, Path::new(KINDS[0]));
    match rustix::fs::statfs(path)? {
        it if it.f_type as u32 == EXT4 => Ok(!disk_of(file).is_some_and(|it| has_journal(&disks.join(it)))),
        overlay if overlay.f_type as u32 == OVERLAY => {
            // The path is the one that the overlay's maker saw, and may lead elsewhere here.
            let is_it = |upper: &PathBuf| {
                rustix::fs::statfs(upper)
                    .is_ok_and(|it| it.f_type != overlay.f_type && it.f_blocks == overlay.f_blocks)
            };
            match upper_layer(file).filter(is_it) {
                Some(upper) => is_unordered(&upper.join(".")),
                // Then it may be any of the machine's.
                None if entries("/sys/fs".as_ref())
                    .unwrap_or_default()
                    .iter()
                    .all(|it| it.name() == "cgroup") =>
                {
                    Ok(true)
                }
                None => Ok(!entries(disks)
                    .is_ok_and(|all| all.iter().all(|it| it.name() == "features" || has_journal(&it.path)))),
            }
        }
        _ => Ok(false),
    }
}

/// Whether `path` is known to be on such an ext4, and that is not the disk from which the system runs. Many virtual
/// machines have no other disk than that one, and in a container there is no telling which it is.
pub fn is_on_unordered_data_disk(path: &Path) -> bool {
    let disk = |path: &Path| Status::at(path).ok().and_then(disk_of);
    let Some((own, system)) = disk(path).zip(disk("/".as_ref())) else { return false };
    own != system && Path::new(KINDS[0]).join(own).exists() && is_unordered(path).is_ok_and(|it| it)
}

/// Of the overlay on which `directory` lies.
fn upper_layer(directory: Status) -> Option<PathBuf> {
    let device =
        format!("{}:{}", rustix::fs::major(directory.inode().0), rustix::fs::minor(directory.inode().0));
    let mounts = fs::read_to_string("/proc/thread-self/mountinfo").ok()?;
    let options = mounts.lines().find(|it| it.split(' ').nth(2) == Some(&device))?.rsplit(' ').next()?;
    options.split(',').find_map(|it| it.strip_prefix("upperdir=")).map(PathBuf::from)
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
