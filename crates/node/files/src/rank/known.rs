//! What each of the program's descriptors refers to, remembered so that a `write` need not ask the kernel.
//!
//! An error in finding out is always an error. It is never taken to mean that the descriptor is no file.

use super::kernel::borrow;
use super::process::{owns_memory, settings};
use crate::places::Domain;
use cutline_guest::CriticalSection;
use cutline_undo::identity::{FileId, Inode, Medium, Status, kernel_name};
use cutline_undo::search;
use rustix::fd::{AsFd, RawFd};
use rustix::fs::FileType;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Acquire, Ordering::Relaxed, Ordering::Release};

/// A file, directory or symbolic link whose changes are journalled.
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

pub(super) fn forget(fd: RawFd) {
    if let Some(slot) = SLOTS.get(fd as usize) {
        slot.class.store(UNKNOWN, Release);
    }
}

pub(super) fn forget_all() {
    SLOTS.iter().for_each(|slot| slot.class.store(UNKNOWN, Release));
}

pub(super) fn remember(fd: RawFd, subject: Option<Subject>) {
    if let Some(slot) = SLOTS.get(fd as usize).filter(|_| owns_memory()) {
        let class = |it: Subject| SUBJECT | it.domain.index() as u32 | if it.is_remote { REMOTE } else { 0 };
        slot.file.store(subject.map_or(0, |it| it.file.0), Relaxed);
        slot.class.store(subject.map_or(OTHER, class), Release);
    }
}

/// None if nothing is remembered.
fn recall(fd: RawFd) -> Option<Option<Subject>> {
    let slot = SLOTS.get(fd as usize)?;
    match (slot.class.load(Acquire), slot.file.load(Relaxed)) {
        (UNKNOWN, _) => None,
        (OTHER, _) => Some(None),
        (class, file) => {
            let domain = Domain::from_index((class % OTHER) as usize);
            Some(Some(Subject { file: FileId(file), domain, is_remote: class & REMOTE != 0 }))
        }
    }
}

/// False for what may block, such as a pipe, and for whatever else is known to need no journal. After an error it is
/// true, so that the operation asks again and reports it. This needs no shield.
pub(super) fn may_be_file(fd: RawFd) -> bool {
    recall(fd).map_or_else(
        || {
            let _shield = CriticalSection::raise();
            let is_other = || {
                let status = Status::glance(borrow(fd))?;
                io::Result::Ok(!has_contents(status) || Medium::of(borrow(fd))? == Medium::Synthetic)
            };
            match is_other() {
                Ok(true) => remember(fd, None),
                Err(error) if error.raw_os_error() == Some(libc::EBADF) => {}
                Ok(false) | Err(_) => return true,
            }
            false
        },
        |subject| subject.is_some(),
    )
}

/// None for a pipe, a device, an excluded file or a closed descriptor. Call it within an operation.
pub(super) fn subject(fd: RawFd) -> io::Result<Option<Subject>> {
    if let Some(subject) = recall(fd) {
        return Ok(subject);
    }
    match Inode::new(borrow(fd)) {
        Err(error) if error.raw_os_error() == Some(libc::EBADF) => Ok(None),
        inode => classify(&inode?).inspect(|subject| remember(fd, *subject)),
    }
}

pub(super) fn has_contents(status: Status) -> bool {
    matches!(status.kind(), FileType::RegularFile | FileType::Directory | FileType::Symlink)
}

pub(super) fn classify(inode: &Inode<impl AsFd>) -> io::Result<Option<Subject>> {
    classify_named(inode, || kernel_name(inode.fd.as_fd()))
}

/// `name` gives the kernel's.
pub(super) fn classify_named<P: AsRef<Path>>(
    inode: &Inode<impl AsFd>,
    name: impl FnOnce() -> io::Result<P>,
) -> io::Result<Option<Subject>> {
    let medium = inode.file_system.medium();
    if !has_contents(inode.glance) || medium == Medium::Synthetic {
        return Ok(None);
    }
    let domain = match domain_of(name()?.as_ref(), medium) {
        // Without a name it cannot be opened again, so it has to be saved wherever it lies.
        None if search::known_name(inode)?.is_none() => Some(Domain::Local),
        domain => domain,
    };
    Ok(domain.map(|domain| Subject { file: inode.id, domain, is_remote: medium != Medium::Attached }))
}

/// None for what is not the job's to roll back.
pub(super) fn domain_of(path: &Path, medium: Medium) -> Option<Domain> {
    let layout = &settings().layout;
    (medium != Medium::Synthetic && !layout.excludes(path) && !super::own_output::is_view(path))
        .then(|| layout.domain(path, medium))
}
