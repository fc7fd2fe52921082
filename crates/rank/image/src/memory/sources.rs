//! Files in private mappings, which the clone reads some time after the cut.
//!
//! If the job rewrites one meanwhile, the image gets bytes from its own future. The clone looks for that before it
//! ends the image. Such an image is given up, and from then on these mappings are copied in the pause.

use super::maps::{self, Region};
use crate::kernel;
use cutline_guest::private::Fd;
use cutline_guest::{CriticalSection, PrivateView, is_system_file};
use cutline_restorer::{SHARED_COPY_NAME, UNREADABLE_NAME};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{Mode, OFlags, Stat, fstat, open};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Mutex;

/// After so many images, all libraries that the program could unload are copied, and not just those that have changed.
const LIBRARY_CHANGES_MAX: u32 = 3;

/// A file's inode and name.
type Key = (u64, Vec<u8>);

/// What the process knows from earlier snapshots.
struct Experience {
    has_data_changed: bool,
    changed_libraries: BTreeSet<Vec<u8>>,
    library_changes: u32,
    /// There are hundreds, perhaps on a slow file server, so each is looked at once before a cut. None if its name led elsewhere.
    libraries: BTreeMap<Key, Option<Stat>>,
}

static EXPERIENCE: Mutex<Experience> = Mutex::new(Experience {
    has_data_changed: false,
    changed_libraries: BTreeSet::new(),
    library_changes: 0,
    libraries: BTreeMap::new(),
});

fn with_experience<T>(work: impl FnOnce(&mut Experience) -> T) -> T {
    let _shield = CriticalSection::raise();
    work(&mut EXPERIENCE.lock().unwrap())
}

pub(crate) fn while_locked<T>(work: impl FnOnce() -> T) -> T {
    with_experience(|_| work())
}

struct Source {
    /// Where its first region begins.
    address: usize,
    /// Through this it can be looked at whatever becomes of its name. A library that came with the program has none.
    fd: Option<RawFd>,
    /// None if there is no way to the file.
    status: Option<Stat>,
    is_copied: bool,
}

pub(super) struct Sources {
    programs: BTreeSet<Vec<u8>>,
    files: BTreeMap<Key, Source>,
    /// For the data that the file journal does not follow.
    opened: Vec<Fd>,
}

/// What the clone compares. It lies outside the heap.
#[derive(Clone, Copy)]
pub(super) struct Check {
    address: usize,
    pub(super) fd: Option<RawFd>,
    version: Version,
}

type Version = (i64, i64, u64);

fn version(status: Stat) -> Version {
    (status.st_size, status.st_mtime, status.st_mtime_nsec)
}

impl Sources {
    /// System files are taken on trust. `views` are in the order of their addresses.
    pub(super) fn among(maps: &[u8], views: &[PrivateView]) -> io::Result<Self> {
        let mut all = Self { programs: programs_among(maps), files: BTreeMap::new(), opened: Vec::new() };
        for region in maps::regions(maps).filter(may_change) {
            let Entry::Vacant(place) = all.files.entry(key(&region)) else { continue };
            let view = views.get(views.partition_point(|it| it.addresses.end <= region.range.start));
            let mut fd = view.filter(|it| it.addresses.contains(&region.range.start)).map(|it| it.reader);
            let (status, is_copied) = if all.programs.contains(region.name) {
                let is_suspect = |it: &mut Experience| {
                    it.library_changes >= LIBRARY_CHANGES_MAX || it.changed_libraries.contains(region.name)
                };
                // A restore runs on those that came with the program, before any copy is back in its place.
                (library_status(&region, fd), fd.is_some() && with_experience(is_suspect))
            } else {
                if fd.is_none()
                    && let Ok(file) = open(region.name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
                {
                    all.opened.push(Fd::adopt(file)?);
                    fd = all.opened.last().map(AsRawFd::as_raw_fd);
                }
                (fd.and_then(status_of), with_experience(|it| it.has_data_changed))
            };
            place.insert(Source { address: region.range.start, fd, status, is_copied });
        }
        Ok(all)
    }

    pub(super) fn holds_data(&self, region: &Region) -> bool {
        region.file_offset.is_some() && !region.is_shared_anonymous() && !self.programs.contains(region.name)
    }

    /// At the cut.
    pub(super) fn size_bytes(&self, region: &Region) -> Option<u64> {
        region.size_bytes_in(&self.files.get(&key(region))?.status?)
    }

    /// Whether the file ends before `address` by now.
    pub(super) fn ends_before(&self, region: &Region, address: usize) -> bool {
        let size_bytes =
            self.files.get(&key(region)).and_then(|it| region.size_bytes_in(&status_of(it.fd?)?));
        size_bytes.is_some_and(|it| it <= region.offset_of(address))
    }

    pub(super) fn must_copy(&self, region: &Region) -> bool {
        !region.is_shared && self.files.get(&key(region)).is_some_and(|it| it.is_copied)
    }

    /// For the files that the clone reads, in the order of their addresses.
    pub(super) fn checks(&self) -> Vec<Check> {
        let check =
            |it: &Source| Some(Check { address: it.address, fd: it.fd, version: version(it.status?) });
        let mut checks = Vec::from_iter(self.files.values().filter(|it| !it.is_copied).filter_map(check));
        checks.sort_by_key(|it| it.address);
        checks
    }

    /// Comes once the clone has its own descriptors.
    pub(super) fn close(&mut self) {
        self.opened.clear();
    }

    /// For when the clone has found a change. Names a file that may have been the one.
    pub(super) fn learn_of_change(&self) -> String {
        let differs = |name: &[u8], source: &Source| {
            source.status.is_some_and(|then| rustix::fs::stat(name).map(version) != Ok(version(then)))
        };
        let suspects =
            Vec::from_iter(self.files.iter().filter(|(key, it)| !it.is_copied && differs(&key.1, it)));
        let (libraries, data): (Vec<&Key>, Vec<_>) =
            suspects.into_iter().map(|(key, _)| key).partition(|key| self.programs.contains(&key.1));
        with_experience(|it| {
            it.has_data_changed |= !data.is_empty() || libraries.is_empty();
            it.library_changes += u32::from(!libraries.is_empty());
            it.changed_libraries.extend(libraries.iter().map(|key| key.1.clone()));
            it.libraries.retain(|key, _| !libraries.contains(&key));
        });
        let name = data.iter().chain(&libraries).next().map(|key| String::from_utf8_lossy(&key.1));
        name.map_or("a mapped file".into(), |name| format!("the mapped file {name}"))
    }
}

/// Spares the pause its looks at libraries. What has happened to one before this is no change after the cut.
pub(super) fn look_ahead() {
    with_experience(|it| it.libraries.clear());
    let maps = kernel::read(c"/proc/thread-self/maps").unwrap_or_default();
    maps::regions(&maps)
        .filter(|it| it.is_code() && may_change(it))
        .for_each(|it| _ = library_status(&it, None));
}

/// For the clone, once it has read them all. A file that no longer answers may have changed too.
pub(super) fn has_any_changed(checks: &[Check], smaps: &[u8]) -> bool {
    let mut regions = maps::regions(smaps);
    checks.iter().any(|check| match check.fd {
        Some(fd) => status_of(fd).map(version) != Some(check.version),
        // A library that has been replaced or removed keeps its bytes.
        None => (regions.find(|it| it.range.end > check.address).and_then(|it| it.status_by_name()))
            .is_some_and(|now| version(now) != check.version),
    })
}

fn programs_among(maps: &[u8]) -> BTreeSet<Vec<u8>> {
    let is_program = |it: &Region| it.is_code() || is_restored_copy(it);
    maps::regions(maps).filter(is_program).map(|it| it.name.to_vec()).collect()
}

fn is_restored_copy(region: &Region) -> bool {
    region.is_memfd(SHARED_COPY_NAME) || region.is_memfd(UNREADABLE_NAME)
}

fn may_change(region: &Region) -> bool {
    region.file_offset.is_some()
        && !(region.is_shared || is_restored_copy(region) || is_system_file(region.name))
}

fn library_status(region: &Region, fd: Option<RawFd>) -> Option<Stat> {
    let known = with_experience(|it| it.libraries.get(&key(region)).copied());
    known.filter(|it| it.is_some() || fd.is_none()).unwrap_or_else(|| {
        let status = fd.map_or_else(|| region.status_by_name(), status_of);
        with_experience(|it| it.libraries.insert(key(region), status));
        status
    })
}

fn status_of(fd: RawFd) -> Option<Stat> {
    // SAFETY: it is open while the program is frozen, and the clone keeps it.
    fstat(unsafe { BorrowedFd::borrow_raw(fd) }).ok()
}

fn key(region: &Region) -> Key {
    (region.inode, region.name.to_vec())
}
