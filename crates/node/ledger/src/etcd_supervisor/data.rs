//! The folder in which an etcd member keeps its data, and the room that it needs.

use super::membership::{Membership, Seat};
use super::memory::make_private_folder;
use rustix::fs::{FallocateFlags, fallocate};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// etcd begins by setting 64 MB aside for its log.
const DISK_BYTES_MIN: u64 = 100 << 20;
/// Far more than the database grows between two compactions.
const HEADROOM_BYTES: u64 = 16 << 20;

pub(super) fn path(folder: &Path, membership: &Membership, seat: &Seat) -> PathBuf {
    folder.join("data").join(format!("{:016x}-{:016x}", membership.ledger, seat.id.0))
}

/// A member that finds its data gone gives up its seat for good, so an error must not pass for that.
pub(super) fn exists(folder: &Path, membership: &Membership, seat: &Seat) -> io::Result<bool> {
    path(folder, membership, seat).join("member/wal").try_exists()
}

pub(super) fn all(folder: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder.join("data")).into_iter().flatten().flatten().map(|data| data.path())
}

/// Whatever else is there belongs to a spent seat, or to a proposal that lapsed.
pub(super) fn keep_only(folder: &Path, kept: Option<&Path>) -> io::Result<()> {
    for data in all(folder).filter(|data| kept != Some(data) && cutline_private::is_numbered(data)) {
        let _ = cutline_private::remove_all(&data);
    }
    // etcd syncs what is inside its folder, but not the folder's own name.
    kept.map_or(Ok(()), |kept| make_private_folder(&kept.join("member")))
}

pub(super) fn check_room(folder: &Path) -> io::Result<()> {
    match rustix::fs::statvfs(folder) {
        Ok(disk) if disk.f_bavail * disk.f_frsize < DISK_BYTES_MIN && all(folder).next().is_none() => Err(
            io::Error::other(format!("it takes {} MB free in {}", DISK_BYTES_MIN >> 20, folder.display())),
        ),
        _ => Ok(()),
    }
}

/// etcd dies if its database cannot grow, so the blocks beyond its end are claimed while there are some.
pub(super) fn reserve_headroom(data: &Path) -> io::Result<()> {
    let database = File::options().write(true).open(data.join("member/snap/db"))?;
    Ok(fallocate(&database, FallocateFlags::KEEP_SIZE, 0, database.metadata()?.len() + HEADROOM_BYTES)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_spent_seats_are_removed_if_a_link_has_taken_their_folders_place() {
        let top = tempfile::tempdir().unwrap();
        let [precious, spent] =
            ["home/thesis", "home/0000000000000007-0000000000000001"].map(|name| top.path().join(name));
        [&precious, &spent].into_iter().for_each(|it| fs::create_dir_all(it).unwrap());
        std::os::unix::fs::symlink("home", top.path().join("data")).unwrap();
        keep_only(top.path(), None).unwrap();
        assert!(precious.exists() && !spent.exists());
    }
}
