//! Tells whether a path outside the directories that travel leads to the same disk as it did elsewhere.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Machine {
    node: String,
    /// A new machine may have the name of an old one, but has its own root directory.
    root: Option<(u64, Option<SystemTime>)>,
    boot: String,
    /// For each mount point, the device and the directory of it that is mounted there.
    mounts: BTreeMap<String, String>,
}

impl Machine {
    /// What cannot be found out makes it look like another machine, which is the safe guess.
    pub(super) fn this(node: &str) -> Self {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let mount = |line: &str| match Vec::from_iter(line.split(' '))[..] {
            [_, _, device, root, point, ..] => {
                Some((point.replace("\\040", " "), format!("{device} {root}")))
            }
            _ => None,
        };
        Self {
            node: node.into(),
            root: fs::metadata("/").ok().map(|it| (it.ino(), it.created().ok())),
            boot: read("/proc/sys/kernel/random/boot_id"),
            mounts: read("/proc/self/mountinfo").lines().filter_map(mount).collect(),
        }
    }

    /// Also after a reboot.
    pub(super) fn is_same_node(&self, other: &Self) -> bool {
        (&self.node, self.root) == (&other.node, other.root)
    }

    /// The same for those that are [the same node](Self::is_same_node).
    pub(super) fn node(&self) -> u32 {
        xxh3_64(format!("{:?}", (&self.node, self.root)).as_bytes()) as u32
    }

    /// The same for nodes on one host that find the very same directory there.
    pub(super) fn place(&self, directory: &Path) -> Option<u32> {
        let status = fs::metadata(directory).ok()?;
        Some(xxh3_64(format!("{:?}", (&self.boot, status.dev(), status.ino())).as_bytes()) as u32)
    }

    /// As two nodes on one host do.
    pub(super) fn shares(&self, other: &Self, path: &Path) -> bool {
        let mount = |machine: &Self| {
            path.ancestors().find_map(|point| Some((point, machine.mounts.get(point.to_str()?)?.clone())))
        };
        !self.boot.is_empty()
            && self.boot == other.boot
            && mount(self).is_some()
            && mount(self) == mount(other)
    }
}
