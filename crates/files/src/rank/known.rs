//! What each of the program's descriptors refers to, remembered so that a `write` need not ask the kernel.

use super::state::{State, owns_memory};
use crate::identity::{FileId, Medium, Status, kernel_name};
use crate::places::Domain;
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{Dir, FileType, Mode, OFlags};
use std::io;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Acquire, Ordering::Relaxed, Ordering::Release};

/// A file or folder whose changes are journalled.
#[derive(Clone, Copy, Debug)]
pub(super) struct Subject {
    pub file: FileId,
    pub domain: Domain,
    /// Another machine may have a cache of its own for it.
    pub is_remote: bool,
}

struct Slot {
    /// The constants below, plus the domain's number.
    class: AtomicU32,
    file: AtomicU64,
}

const UNKNOWN: u32 = 0;
const OTHER: u32 = 1 << 20;
const SUBJECT: u32 = 2 << 20;
const REMOTE: u32 = 4 << 20;

/// Higher descriptors are looked up every time.
static SLOTS: [Slot; 4096] = [const { Slot { class: AtomicU32::new(UNKNOWN), file: AtomicU64::new(0) } }; _];

pub(super) fn borrow(fd: RawFd) -> BorrowedFd<'static> {
    // SAFETY: it is only passed to the kernel, which checks it. Negative numbers become one never open.
    unsafe { BorrowedFd::borrow_raw(if fd < 0 && fd != libc::AT_FDCWD { RawFd::MAX } else { fd }) }
}

pub(super) fn forget(fd: RawFd) {
    if let Some(slot) = SLOTS.get(fd as usize) {
        slot.class.store(UNKNOWN, Release);
    }
}

pub(super) fn forget_all() {
    SLOTS.iter().for_each(|slot| slot.class.store(UNKNOWN, Release));
}

/// True only if `fd` is known to be a pipe or the like. This needs no shield.
pub(super) fn is_other(fd: RawFd) -> bool {
    SLOTS.get(fd as usize).is_some_and(|slot| slot.class.load(Acquire) == OTHER)
}

/// True only if `fd` has been used, and found to be on a network file system.
pub(super) fn is_remote(fd: RawFd) -> bool {
    SLOTS.get(fd as usize).is_some_and(|slot| slot.class.load(Acquire) & REMOTE != 0)
}

/// None for a pipe, a device, an excluded file or a closed descriptor. The state must not be locked.
pub(super) fn subject(fd: RawFd) -> Option<Subject> {
    let slot = SLOTS.get(fd as usize);
    match slot.map(|slot| (slot.class.load(Acquire), slot.file.load(Relaxed))) {
        Some((OTHER, _)) => return None,
        Some((UNKNOWN, _)) | None => {}
        Some((class, file)) => {
            let domain = Domain::from_index((class % OTHER) as usize);
            return Some(Subject { file: FileId(file), domain, is_remote: class & REMOTE != 0 });
        }
    }
    let status = Status::glance(borrow(fd)).ok()?;
    // Held until the slot is set, since whoever has it may put another file under this number.
    let state = is_kept(status).then(State::lock);
    let subject = state.as_ref().map_or(Ok(None), |state| classify(state, borrow(fd))).ok()?;
    if let Some(slot) = slot.filter(|_| owns_memory()) {
        let class = |it: Subject| SUBJECT | it.domain.index() as u32 | if it.is_remote { REMOTE } else { 0 };
        slot.file.store(subject.map_or(0, |it| it.file.0), Relaxed);
        slot.class.store(subject.map_or(OTHER, class), Release);
    }
    subject
}

fn is_kept(status: Status) -> bool {
    matches!(status.kind(), FileType::RegularFile | FileType::Directory)
}

pub(super) fn classify(state: &State, fd: BorrowedFd) -> io::Result<Option<Subject>> {
    let (status, medium, path) = (Status::glance(fd)?, Medium::of(fd)?, kernel_name(fd)?);
    if !is_kept(status) || medium == Medium::Synthetic {
        return Ok(None);
    }
    let file = status.id(medium, &path);
    let domain = match state.domain_of(&path, medium) {
        // Without a name it cannot be opened again, so it has to be saved wherever it lies.
        None if state.name_of(fd, file)?.is_none() => Some(Domain::Local),
        domain => domain,
    };
    Ok(domain.map(|domain| Subject { file, domain, is_remote: medium != Medium::Attached }))
}

/// For a symbolic link itself, of which only the times can change. The state must not be locked.
pub(super) fn link(fd: BorrowedFd) -> Option<Subject> {
    let status = Status::glance(fd).ok().filter(|it| it.kind() == FileType::Symlink)?;
    let (medium, path) = (Medium::of(fd).ok()?, kernel_name(fd).ok()?);
    let domain = State::lock().domain_of(&path, medium)?;
    Some(Subject { file: status.id(medium, &path), domain, is_remote: medium != Medium::Attached })
}

/// Sends to the server what this process has written, so that the rank that cuts first sees it.
pub(super) fn flush_cached_writes() -> io::Result<()> {
    if !State::lock().scribes.iter().flatten().any(|scribe| scribe.is_remote()) {
        return Ok(());
    }
    for fd in open_descriptors()? {
        let is_writable = || rustix::fs::fcntl_getfl(fd).is_ok_and(|it| it.intersects(OFlags::RWMODE));
        if Status::glance(fd).is_ok_and(is_kept)
            && Medium::of(fd).is_ok_and(|it| it != Medium::Attached)
            && is_writable()
        {
            match rustix::fs::fdatasync(fd) {
                Ok(()) | Err(rustix::io::Errno::BADF | rustix::io::Errno::INVAL) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
    }
    Ok(())
}

/// In rising order, ours included.
pub(super) fn open_descriptors() -> io::Result<Vec<BorrowedFd<'static>>> {
    let folder =
        rustix::fs::open(c"/proc/thread-self/fd", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let (listing, mut numbers) = (folder.as_raw_fd(), Vec::new());
    for entry in Dir::new(folder)? {
        numbers.extend(entry?.file_name().to_str().ok().and_then(|name| name.parse::<RawFd>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers.into_iter().filter(|number| *number != listing).map(borrow).collect())
}
