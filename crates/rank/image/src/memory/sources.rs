//! Data files in private mappings, which the clone reads some time after the cut.
//!
//! If the job rewrites one meanwhile, the image gets bytes from its own future. Such an image is given up,
//! and from then on these mappings are copied in the pause.

use super::maps::{self, Region};
use crate::kernel;
use cutline_guest::is_system_file;
use cutline_guest::private::Fd;
use cutline_restorer::{SHARED_COPY_NAME, UNREADABLE_NAME};
use rustix::fs::{Dir, DirEntry, Mode, OFlags, Stat, fstat, open, openat, readlinkat};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static ONE_HAS_CHANGED: AtomicBool = AtomicBool::new(false);

/// Held, so that it can be looked at whatever becomes of its name.
struct Source {
    file: Fd,
    status: Stat,
}

pub(super) struct Sources {
    programs: BTreeSet<Vec<u8>>,
    /// By inode and name. None if there is no way to the file.
    data: BTreeMap<(u64, Vec<u8>), Option<Source>>,
}

impl Sources {
    /// Programs and system files are taken on trust: there are hundreds, perhaps on a slow file server.
    pub(super) fn among(maps: &[u8]) -> io::Result<Self> {
        let is_program =
            |it: &Region| it.is_code() || it.is_memfd(SHARED_COPY_NAME) || it.is_memfd(UNREADABLE_NAME);
        let programs: BTreeSet<_> =
            maps::regions(maps).filter(is_program).map(|it| it.name.to_vec()).collect();
        let files = maps::regions(maps).filter(|region| region.file_offset.is_some() && !region.is_shared);
        let mut data = BTreeMap::new();
        for region in files.filter(|it| !programs.contains(it.name) && !is_system_file(it.name)) {
            if let Entry::Vacant(place) = data.entry(key(&region)) {
                place.insert(Source::behind(&region)?);
            }
        }
        Ok(Self { programs, data })
    }

    pub(super) fn holds_data(&self, region: &Region) -> bool {
        region.file_offset.is_some() && !region.is_shared_anonymous() && !self.programs.contains(region.name)
    }

    /// At the cut.
    pub(super) fn size_bytes(&self, region: &Region) -> Option<u64> {
        region.size_bytes_in(&self.of(region)?.status)
    }

    /// Whether the file ends before `address` by now.
    pub(super) fn ends_before(&self, region: &Region, address: usize) -> bool {
        let size_bytes = self.of(region).and_then(|source| region.size_bytes_in(&fstat(&source.file).ok()?));
        size_bytes.is_some_and(|it| it <= region.offset_of(address))
    }

    pub(super) fn must_copy(&self, region: &Region) -> bool {
        ONE_HAS_CHANGED.load(SeqCst) && !region.is_shared && self.data.contains_key(&key(region))
    }

    fn of(&self, region: &Region) -> Option<&Source> {
        self.data.get(&key(region))?.as_ref()
    }

    /// For when the clone has read them all. A file that no longer answers may have changed too.
    pub(super) fn changed(&self) -> Option<String> {
        let version = |status: Stat| (status.st_size, status.st_mtime, status.st_mtime_nsec);
        let differs = |source: &Source| fstat(&source.file).map(version) != Ok(version(source.status));
        let ((_, path), _) = self.data.iter().find(|(_, source)| source.as_ref().is_some_and(differs))?;
        let was_copied = ONE_HAS_CHANGED.swap(true, SeqCst);
        (!was_copied).then(|| String::from_utf8_lossy(path).into())
    }
}

fn key(region: &Region) -> (u64, Vec<u8>) {
    (region.inode, region.name.to_vec())
}

impl Source {
    fn behind(region: &Region) -> io::Result<Option<Self>> {
        const HOW: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
        // The file journal keeps a descriptor for each file that is mapped.
        let reach_deleted = || {
            let folder = kernel::open(c"/proc/thread-self/fd").ok()?;
            let is_alike = |link: &DirEntry| {
                readlinkat(&folder, link.file_name(), Vec::new()).is_ok_and(|it| it.as_bytes() == region.name)
            };
            let alike = Dir::read_from(&folder).ok()?.flatten().filter(is_alike);
            let mut files =
                alike.filter_map(|link| openat(&folder, link.file_name(), HOW, Mode::empty()).ok());
            files.find(|file| fstat(file).is_ok_and(|status| status.st_ino == region.inode))
        };
        let Some(file) = open(region.name, HOW, Mode::empty()).ok().or_else(reach_deleted) else {
            return Ok(None);
        };
        let file = Fd::adopt(file)?;
        Ok(fstat(&file).ok().map(|status| Self { file, status }))
    }
}
