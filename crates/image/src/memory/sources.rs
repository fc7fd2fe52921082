//! Data files in private mappings, which the clone reads some time after the cut.
//!
//! If the job rewrites one meanwhile, the image gets bytes from its own future. Such an image is given up,
//! and from then on these mappings are copied in the pause.

use super::maps::{self, Region};
use rustix::fs::stat;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static ONE_HAS_CHANGED: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, PartialEq)]
struct Version {
    inode: u64,
    size_bytes: i64,
    modified: (i64, u64),
}

pub(super) struct Sources {
    programs: BTreeSet<Vec<u8>>,
    /// By path.
    versions: BTreeMap<Vec<u8>, Option<Version>>,
}

impl Sources {
    /// Programs and system files are taken on trust: there are hundreds, perhaps on a slow file server.
    pub(super) fn among(maps: &[u8]) -> Self {
        let programs: BTreeSet<_> =
            maps::regions(maps).filter(Region::is_code).map(|region| region.name.to_vec()).collect();
        let files = maps::regions(maps).filter(|region| region.file_offset.is_some() && !region.is_shared);
        let data = files
            .map(|region| region.name)
            .filter(|name| !programs.contains(*name) && !name.starts_with(b"/usr/"));
        Self { versions: data.map(|name| (name.to_vec(), version(name))).collect(), programs }
    }

    pub(super) fn holds_data(&self, region: &Region) -> bool {
        region.file_offset.is_some() && !region.is_shared_anonymous() && !self.programs.contains(region.name)
    }

    pub(super) fn size_bytes(&self, region: &Region) -> Option<u64> {
        Some((*self.versions.get(region.name)?)?.size_bytes as u64)
    }

    pub(super) fn must_copy(&self, region: &Region) -> bool {
        ONE_HAS_CHANGED.load(SeqCst) && !region.is_shared && self.versions.contains_key(region.name)
    }

    /// For when the clone has read them all. A path that now names another file says nothing.
    pub(super) fn changed(&self) -> Option<String> {
        let differs = |then: Version, now: Version| then.inode == now.inode && then != now;
        let (path, _) = self
            .versions
            .iter()
            .find(|&(path, then)| then.zip(version(path)).is_some_and(|(then, now)| differs(then, now)))?;
        let was_copied = ONE_HAS_CHANGED.swap(true, SeqCst);
        (!was_copied).then(|| String::from_utf8_lossy(path).into())
    }
}

fn version(path: &[u8]) -> Option<Version> {
    let file = stat(path).ok()?;
    Some(Version {
        inode: file.st_ino,
        size_bytes: file.st_size,
        modified: (file.st_mtime, file.st_mtime_nsec),
    })
}
