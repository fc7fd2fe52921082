//! Which disks a block saw where it began. In a plain run, two blocks meet in a file only if those were the same.

use crate::identity::{RawPath, moved};
use crate::places::{Domain, Layout};
use cutline_protocol::Block;
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vantage {
    /// The lowest of the blocks that met in the journal of its working folder, if that is a machine's own.
    pub home: Option<Block>,
    /// A later one covers an earlier.
    mounts: Vec<Mount>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mount {
    point: RawPath,
    /// A device of one running kernel. None for NFS, where any machine's disk may be behind it.
    device: Option<u64>,
    /// The folder of that device which appears at `point`.
    root: RawPath,
}

impl Vantage {
    pub(crate) fn here(home: Option<Block>) -> io::Result<Self> {
        let boot = std::fs::read("/proc/sys/kernel/random/boot_id")?;
        Ok(Self::parse(home, &boot, &std::fs::read("/proc/thread-self/mountinfo")?))
    }

    fn parse(home: Option<Block>, boot: &[u8], mountinfo: &[u8]) -> Self {
        let mount = |line: &[u8]| {
            let fields: Vec<_> = line.split(|byte| *byte == b' ').collect();
            let [_, _, device, root, point, ref rest @ ..] = fields[..] else { return None };
            let kind = rest.iter().skip_while(|field| **field != b"-").nth(1)?;
            let device = (!kind.starts_with(b"nfs")).then(|| xxh3_64_with_seed(device, xxh3_64(boot)));
            Some(Mount { point: unescape(point), device, root: unescape(root) })
        };
        Self { home, mounts: mountinfo.split(|byte| *byte == b'\n').filter_map(mount).collect() }
    }

    /// Whether there is evidence that `path`, which lies on one of this machine's disks, was one file to both.
    pub(crate) fn shares(&self, other: &Self, layout: &Layout, domain: Domain, path: &Path) -> bool {
        if domain == Domain::Working && self.home == other.home {
            return true;
        }
        let is_inside = layout.own_working_folder().is_some_and(|folder| path.starts_with(folder));
        !is_inside && !layout.is_declared_local(path) && self.had_one_file_with(other, path)
    }

    fn had_one_file_with(&self, other: &Self, path: &Path) -> bool {
        match (self.resolve(path), other.resolve(path)) {
            (Some((None, _)), _) | (_, Some((None, _))) => true,
            (ours, theirs) => ours.is_some() && ours == theirs,
        }
    }

    fn resolve(&self, path: &Path) -> Option<(Option<u64>, PathBuf)> {
        let above = self.mounts.iter().filter(|mount| path.starts_with(&*mount.point));
        let mount = above.max_by_key(|mount| mount.point.as_os_str().len())?;
        Some((mount.device, moved(path, &mount.point, &mount.root)?))
    }
}

/// The kernel writes white space and backslashes in octal.
fn unescape(field: &[u8]) -> RawPath {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte: u8, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsStr::from_bytes(&bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_shared_only_if_it_is_the_same_one_of_one_kernels_device() {
        let of = |boot: &[u8], mounts: &str| {
            Vantage::parse(None, boot, format!("1 0 8:1 / / rw - ext4 /dev/a rw\n{mounts}").as_bytes())
        };
        let host = of(b"one", "");
        for (other, is_shared) in [
            (of(b"one", ""), true),
            (of(b"two", ""), false),
            (of(b"one", "2 1 8:1 /private /my\\040data rw shared:1 - ext4 /dev/a rw"), false),
            (of(b"one", "2 1 8:1 /my\\040data /my\\040data rw - ext4 /dev/a rw"), true),
            (of(b"one", "2 1 0:9 / /my\\040data rw - tmpfs none rw"), false),
            (of(b"two", "2 1 0:9 / /my\\040data rw - nfs4 host:/ rw"), true),
        ] {
            assert_eq!(host.had_one_file_with(&other, Path::new("/my data/file")), is_shared, "{other:?}");
        }
    }
}
