//! Hides from the program what cutline has changed: inode numbers, counts of links, and its entries in `/proc`.
//!
//! Fortran's runtime and HDF5 tell whether a file is open already by its inode number. A file that has moved
//! to another machine has a new one, and its old one may since have been given to a different file.

use super::conflicts::Target;
use super::kernel::borrow;
use super::known;
use super::process::{Part, settings};
use crate::places::Domain;
use cutline_guest::identity::{is_restored, known_pid};
use cutline_undo::identity::{Inode, magic_link};
use rustix::fs::{FileType, Mode, OFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// A device and an inode number.
pub(super) type InodeNumber = (u64, u64);

/// Spares most programs the lock.
static ANY: AtomicBool = AtomicBool::new(false);

/// The kernel takes a restored process for the restorer.
static EXECUTABLE: OnceLock<CString> = OnceLock::new();

pub(super) struct Disguises {
    /// By the real number.
    numbers: BTreeMap<InodeNumber, InodeNumber>,
    /// The files that this process has deleted, and that a link in the journal may keep alive.
    kept_alive: BTreeSet<InodeNumber>,
    /// When each journal was created.
    journals_created_ns: BTreeMap<Domain, u64>,
}

pub(super) static DISGUISES: Part<Disguises> = Part::new(Disguises::new());

impl Disguises {
    const fn new() -> Self {
        Self { numbers: BTreeMap::new(), kept_alive: BTreeSet::new(), journals_created_ns: BTreeMap::new() }
    }

    fn shown(&self, real: InodeNumber) -> InodeNumber {
        let mut shown = real;
        while self.numbers.values().any(|taken| *taken == shown) {
            shown.1 = shown.1.wrapping_add(1 << 48);
        }
        self.numbers.get(&real).copied().unwrap_or(shown)
    }
}

pub(super) fn handle_restore() {
    *DISGUISES.lock() = Disguises::new();
}

/// Takes each real number with the one to show.
pub(super) fn set(pairs: impl Iterator<Item = (InodeNumber, InodeNumber)>) {
    let numbers = &mut DISGUISES.lock().numbers;
    *numbers = pairs.filter(|(real, shown)| real != shown).collect();
    ANY.fetch_or(!numbers.is_empty(), SeqCst);
}

/// For a file that has taken another's place while that was open.
pub(super) fn succeed(old: InodeNumber, new: InodeNumber) {
    if old != new {
        let disguises = &mut *DISGUISES.lock();
        let shown = disguises.shown(old);
        disguises.numbers.remove(&old);
        disguises.numbers.insert(new, shown);
        ANY.store(true, SeqCst);
    }
}

pub(super) fn shown(real: InodeNumber) -> InodeNumber {
    if ANY.load(SeqCst) { DISGUISES.lock().shown(real) } else { real }
}

pub(super) fn note_kept_alive(real: InodeNumber) {
    DISGUISES.lock().kept_alive.insert(real);
    ANY.store(true, SeqCst);
}

/// At a cut.
pub(super) fn forget_closed(open: BTreeSet<InodeNumber>) {
    DISGUISES.lock().kept_alive.retain(|it| open.contains(it));
}

/// What a call of the `stat` family has found.
struct Seen {
    real: InodeNumber,
    mode: u32,
    links: u32,
    changed_ns: u64,
}

/// The count of links without the journal's. `follows` says whether the call has followed a last symbolic link.
fn name_count(target: Target, follows: bool, seen: Seen) -> io::Result<u32> {
    let is_kept_alive = || ANY.load(SeqCst) && DISGUISES.lock().kept_alive.contains(&seen.real);
    let may_count_ours =
        seen.links > 1 || (seen.links == 1 && matches!(target, Target::Fd(_)) && is_kept_alive());
    if FileType::from_raw_mode(seen.mode) == FileType::Directory || !may_count_ours {
        return Ok(seen.links);
    }
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let opened = match target {
        Target::Path(from, path) if follows => rustix::fs::openat(borrow(from), path, flags, Mode::empty()),
        Target::Path(from, path) => {
            rustix::fs::openat(borrow(from), path, flags | OFlags::NOFOLLOW, Mode::empty())
        }
        Target::Fd(fd) => rustix::fs::open(magic_link(borrow(fd)), flags, Mode::empty()),
        Target::Lock(..) | Target::Met(_) => return Ok(seen.links),
    };
    // It may have been removed or replaced since the call.
    let Some(inode) = opened.ok().map(Inode::new).transpose()?.filter(|it| it.glance.inode() == seen.real)
    else {
        return Ok(seen.links);
    };
    let with_journal =
        |subject: known::Subject| Some((subject.domain, settings().layout.journal(subject.domain)?));
    let Some((domain, journal)) = known::classify(&inode)?.and_then(with_journal) else {
        return Ok(seen.links);
    };
    // Software is often installed as hard links, and thousands of its files are looked at when it starts.
    let known = DISGUISES.lock().journals_created_ns.get(&domain).copied();
    let created_ns = known.map_or_else(|| journal.created_ns(), Ok)?;
    DISGUISES.lock().journals_created_ns.insert(domain, created_ns);
    if seen.changed_ns < created_ns { Ok(seen.links) } else { Ok(journal.count_names(&inode)?.1) }
}

fn nanoseconds(seconds: i64, nanoseconds: i64) -> u64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds).max(0) as u64
}

pub(super) fn in_stat(target: Target, follows: bool, stat: &mut libc::stat) -> io::Result<()> {
    let (real, changed_ns) = ((stat.st_dev, stat.st_ino), nanoseconds(stat.st_ctime, stat.st_ctime_nsec));
    let seen = Seen { real, mode: stat.st_mode, links: stat.st_nlink as u32, changed_ns };
    stat.st_nlink = name_count(target, follows, seen)?.into();
    (stat.st_dev, stat.st_ino) = shown(real);
    Ok(())
}

pub(super) fn in_statx(target: Target, follows: bool, stat: &mut libc::statx) -> io::Result<()> {
    let real = (libc::makedev(stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino);
    let has_time = stat.stx_mask & libc::STATX_CTIME != 0;
    let changed_ns =
        if has_time { nanoseconds(stat.stx_ctime.tv_sec, stat.stx_ctime.tv_nsec.into()) } else { u64::MAX };
    stat.stx_nlink = name_count(
        target,
        follows,
        Seen { real, mode: stat.stx_mode.into(), links: stat.stx_nlink, changed_ns },
    )?;
    let (device, number) = shown(real);
    (stat.stx_dev_major, stat.stx_dev_minor, stat.stx_ino) =
        (libc::major(device), libc::minor(device), number);
    Ok(())
}

pub(super) fn note_executable() {
    let _ = rustix::fs::readlink(c"/proc/self/exe", Vec::new()).map(|path| EXECUTABLE.set(path));
}

/// What `path` has to be turned into, if it lies in a restored process's own part of `/proc`.
pub(super) fn own_proc_path(path: &CStr) -> Option<CString> {
    let (process, rest) = path.to_str().ok()?.strip_prefix("/proc/")?.split_once('/')?;
    // `realpath` first turns "self" into the kernel's number.
    let is_self = process == "self" || process.parse() == Ok(rustix::process::getpid().as_raw_pid());
    match (is_restored(), is_self, process.parse() == Ok(known_pid())) {
        (true, true, _) | (true, _, true) if rest == "exe" => EXECUTABLE.get().cloned(),
        (true, _, true) => CString::new(format!("/proc/self/{rest}")).ok(),
        _ => None,
    }
}

/// Answers `readlink`, if it is about a restored process's own program.
///
/// # Safety
/// `capacity` bytes at `buffer` must be writable.
pub(super) unsafe fn read_own_exe(link: &CStr, buffer: usize, capacity: usize) -> Option<isize> {
    let target = own_proc_path(link).filter(|target| Some(target) == EXECUTABLE.get())?;
    let len = target.count_bytes().min(capacity as u32 as usize);
    // SAFETY: the caller's promise.
    unsafe { (buffer as *mut libc::c_char).copy_from_nonoverlapping(target.as_ptr(), len) };
    Some(len as isize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_files_are_ever_shown_the_same_inode() {
        let numbers = [((1, 20), (1, 10)), ((1, 21), (1, 11 + (1 << 48))), ((1, 22), (1, 11))].into();
        let disguises = Disguises { numbers, ..Disguises::new() };
        assert_eq!(disguises.shown((1, 20)), (1, 10));
        let shown: std::collections::BTreeSet<_> =
            (0..30).map(|number| disguises.shown((1, number))).collect();
        assert_eq!(shown.len(), 30);
    }
}
