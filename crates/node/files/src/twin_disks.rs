//! Finds the mounted copies of one ext4 image. Their files have the same identities, so one journal cannot tell them apart.

use cutline_undo::identity::{RawPath, Status};
use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

/// A disk on which the job must change nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Twin {
    pub device: u64,
    point: RawPath,
    other: RawPath,
}

impl Twin {
    /// One that is mounted read-only, as for a backup, does not count. Nor does the disk of the `working` directory.
    pub(crate) fn find_all(working: &Path) -> Vec<Self> {
        let list = std::fs::read_to_string("/proc/thread-self/mountinfo").unwrap_or_default();
        let describe = |line: &str| {
            let (head, tail) = line.split_once(" - ")?;
            let (point, options) = head.split(' ').nth(4).zip(head.split(' ').nth(5))?;
            (tail.starts_with("ext4 ") && options.starts_with("rw")).then_some(())?;
            Some((head.split(' ').nth(2)?.to_owned(), PathBuf::from(point.replace("\\040", " "))))
        };
        let mounts = Vec::from_iter(list.lines().filter_map(describe));
        if mounts.iter().all(|it| it.0 == mounts[0].0) {
            return Vec::new();
        }
        let identify = |(numbers, point): (String, PathBuf)| {
            // Another mount may hide it.
            let device = Status::at(&point).ok()?.inode().0;
            (numbers == format!("{}:{}", major(device), minor(device))).then_some(())?;
            Some((rustix::fs::statvfs(&point).ok()?.f_fsid, device, point))
        };
        let disks = Vec::from_iter(mounts.into_iter().filter_map(identify));
        let own = Status::at(working).ok().map(|it| it.inode().0);
        let pair = |(uuid, device, point): &(u64, u64, PathBuf)| {
            let (.., other) = disks.iter().find(|it| it.0 == *uuid && it.1 != *device)?;
            Some(Self { device: *device, point: point.into(), other: other.into() })
        };
        disks.iter().filter(|it| it.0 != 0 && Some(it.1) != own).filter_map(pair).collect()
    }

    /// It goes on from the words that name the rank.
    pub(crate) fn refusal(&self) -> String {
        format!(
            "changes a file in {0}, but {0} and {1} are copies of one disk, whose files cannot be told apart; give one a new \
             UUID with `tune2fs -U random`",
            self.point.display(),
            self.other.display()
        )
    }
}
