//! When the job last changed each file, so that a later edit by somebody else can be told from its own.
//!
//! A table in a mapped file, by hash. Two files that share a slot can hide an edit, but never raise a false
//! alarm. The table is not synced: it outlives processes, but is not believed after the disk was remounted.
//! It needs one cache and one clock, so on a network file system its file is empty. Without the table there
//! is only the file's own time, which says when the job was last alive.

use super::{Journal, unless_absent};
use crate::identity::{Medium, Status};
use crate::page::now_ns;
use cutline_guest::private::Mapping;
use rustix::fs::{AtFlags, FallocateFlags, StatxFlags, Timespec, Timestamps, UTIME_NOW};
use rustix::time::ClockId;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

const SLOTS: usize = 1 << 14;
const DEVICES_MAX: usize = 64;
/// How long a call may have gone on, if its process died in it.
const CALL_NS_MAX: u64 = 30_000_000_000;
/// How often a running job shows that it is alive.
pub(crate) const PULSE: Duration = Duration::from_secs(10);
/// How long after its last pulse a job's writes may still arrive, from a network client's cache for one.
const AFTERLIFE_NS: u64 = 120_000_000_000;
const STATX_MNT_ID_UNIQUE: u32 = 0x4000;

#[repr(C)]
struct Table {
    mount: AtomicU64,
    /// When the table was begun. It knows nothing of earlier changes.
    since_ns: AtomicU64,
    /// The devices on which files have been changed, each plus one.
    devices: [AtomicU64; DEVICES_MAX],
    slots: [Slot; SLOTS],
}

#[repr(C)]
pub(crate) struct Slot {
    calls_in_progress: AtomicU64,
    changed_ns: AtomicU64,
}

impl Slot {
    pub(crate) fn around<T>(&self, change: impl FnOnce() -> T) -> T {
        self.calls_in_progress.fetch_add(1, SeqCst);
        self.changed_ns.fetch_max(now_ns(ClockId::RealtimeCoarse), SeqCst);
        let result = change();
        self.changed_ns.fetch_max(now_ns(ClockId::Realtime), SeqCst);
        self.calls_in_progress.fetch_sub(1, SeqCst);
        result
    }

    /// For a file that changes without any call.
    pub(crate) fn give_up(&self) {
        self.changed_ns.store(u64::MAX, SeqCst);
    }
}

pub(crate) struct Stamps(Mapping);

impl Stamps {
    pub(crate) fn path(journal: &Journal) -> PathBuf {
        journal.folder.join("stamps")
    }

    pub(crate) fn open(journal: &Journal) -> io::Result<Option<Self>> {
        let Some(file) = unless_absent(File::options().read(true).write(true).open(Self::path(journal)))?
        else {
            return Ok(None);
        };
        if file.metadata()?.len() < size_of::<Table>() as u64 {
            return Ok(None);
        }
        Ok(Some(Self(Mapping::shared(file, size_of::<Table>())?)))
    }

    /// The table, if it has seen every change that the job made.
    pub(crate) fn open_believable(journal: &Journal) -> io::Result<Option<Self>> {
        let mount = mount_of(journal)?;
        Ok(Self::open(journal)?.filter(|stamps| stamps.table().mount.load(SeqCst) == mount))
    }

    /// By the file system's own clock, and durably.
    pub(crate) fn pulse(journal: &Journal) -> io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let file = File::open(Self::path(journal))?;
        rustix::fs::futimens(&file, &Timestamps { last_access: now, last_modification: now })?;
        file.sync_all()
    }

    /// Nothing that was written later is the job's work. None if the user has deleted the file.
    pub(crate) fn horizon_ns(journal: &Journal) -> Option<u64> {
        Some(Status::at(&Self::path(journal)).ok()?.modified_ns() + AFTERLIFE_NS)
    }

    /// Starts afresh, while no rank runs.
    pub(crate) fn reset(journal: &Journal) -> io::Result<()> {
        unless_absent(fs::remove_file(Self::path(journal)))?;
        let file = super::create_private(&Self::path(journal))?;
        if Medium::of(&file)? != Medium::Attached {
            return Ok(());
        }
        // Allocated now, because a full disk would kill the process that first touched a page.
        if rustix::fs::fallocate(file, FallocateFlags::empty(), 0, size_of::<Table>() as u64).is_ok()
            && let Some(stamps) = Self::open(journal)?
        {
            stamps.table().since_ns.store(now_ns(ClockId::Realtime), SeqCst);
            stamps.table().mount.store(mount_of(journal)?, SeqCst);
        }
        Ok(())
    }

    /// `key` is a file's identity or, for one that is about to be created, the hash of its path.
    pub(crate) fn slot(&self, key: u64) -> &Slot {
        &self.table().slots[key as usize % SLOTS]
    }

    pub(crate) fn note_device(&self, device: u64) {
        let take = |place: &AtomicU64| place.compare_exchange(0, device + 1, SeqCst, SeqCst);
        self.table().devices.iter().any(|place| take(place).err().is_none_or(|held| held == device + 1));
    }

    pub(crate) fn knows_device(&self, device: u64) -> bool {
        self.table().devices.iter().any(|place| place.load(SeqCst) == device + 1)
    }

    /// Whether a file that was last written at `written_ns` can be the job's work.
    pub(crate) fn accounts_for(&self, key: u64, written_ns: u64) -> bool {
        let slot = self.slot(key);
        let slack_ns = if slot.calls_in_progress.load(SeqCst) > 0 { CALL_NS_MAX } else { 0 };
        written_ns
            <= slot.changed_ns.load(SeqCst).saturating_add(slack_ns).max(self.table().since_ns.load(SeqCst))
    }

    fn table(&self) -> &Table {
        // SAFETY: the mapping is aligned and large enough, and any bytes are valid atomics.
        unsafe { &*self.0.as_ptr().cast() }
    }
}

/// Differs after a reboot, and after the file system has been mounted again.
fn mount_of(journal: &Journal) -> io::Result<u64> {
    let wanted = StatxFlags::MNT_ID | StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE);
    let mount = rustix::fs::statx(rustix::fs::CWD, &journal.folder, AtFlags::empty(), wanted)?.stx_mnt_id;
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    Ok(xxhash_rust::xxh3::xxh3_64_with_seed(&boot, mount))
}
