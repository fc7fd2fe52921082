//! A `flock` or an `F_OFD_SETLK` lasts as long as any mapping that was made through its descriptor.

use super::CaptureError;
use super::process::page;
use super::readers::{self, Reason};
use super::views::{self, MAPPED};
use cutline_descriptors::Unsupported;
use cutline_guest::{CriticalSection, fence};
use cutline_undo::identity::{FileId, kernel_name};
use rustix::fd::{BorrowedFd, RawFd};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// `/proc/locks` comes a page at a time, so a line can be skipped or repeated while others lock. So many readings must agree.
const READINGS: u32 = 4;

fn flag(file: FileId) -> &'static AtomicBool {
    &page().locked[file.0 as usize % page().locked.len()]
}

pub(super) fn note_locking(file: FileId) {
    flag(file).store(true, SeqCst);
}

/// Whether a process of the rank may have locked the file.
pub(super) fn may_be_locked(file: FileId) -> bool {
    flag(file).load(SeqCst)
}

/// For a program that has exited but stays to be saved: takes away its mappings of the files that may be locked.
pub(super) fn release() -> io::Result<()> {
    let _shield = CriticalSection::raise();
    if !MAPPED.lock().keys().any(|file| flag(*file).load(SeqCst)) {
        return Ok(());
    }
    fence::lift(0..usize::MAX);
    let views = views::list(&mut MAPPED.lock())?;
    for (view, _) in views.iter().filter(|(view, _)| flag(view.file).load(SeqCst)) {
        // The loader still walks its libraries, and has mapped them through descriptors that nobody could lock.
        if views.iter().any(|(it, _)| it.file == view.file && is_code(it)) {
            continue;
        }
        let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
        // SAFETY: the mapping is the program's, which never runs again.
        unsafe {
            mmap_anonymous(view.addresses.start as _, view.addresses.len(), ProtFlags::empty(), flags)
        }?;
    }
    Ok(())
}

pub(super) fn is_code(view: &views::View) -> bool {
    !view.is_shared && view.access.contains(ProtFlags::EXEC)
}

/// The locks of these kinds in `/proc/locks` or in a descriptor's `fdinfo`, which describe them in the same words.
fn listed_in(path: &str) -> io::Result<Vec<String>> {
    let lock = |line: &str| Some(line[line.find(": FLOCK ").or(line.find(": OFDLCK "))?..].to_owned());
    Ok(std::fs::read_to_string(path)?.lines().filter_map(lock).collect())
}

fn shown_by(fd: RawFd) -> io::Result<Vec<String>> {
    listed_in(&format!("/proc/thread-self/fdinfo/{fd}"))
}

/// Comes before the program closes `fd`.
pub(super) fn note_closing(fd: RawFd, file: FileId) -> io::Result<()> {
    if flag(file).load(SeqCst) && readers::is_kept(file, Reason::Mapped) {
        let locks = shown_by(fd)?;
        MAPPED.lock().entry(file).and_modify(|it| it.closed_with.extend(locks));
    }
    Ok(())
}

/// At a cut. A restore takes only those locks again that the `open` descriptors show, which are no duplicates.
pub(super) fn check(
    file: FileId,
    reader: BorrowedFd,
    open: impl Iterator<Item = RawFd>,
) -> Result<(), CaptureError> {
    let mut mapped = MAPPED.lock();
    let Some(suspects) = mapped.get_mut(&file).map(|it| &mut it.closed_with).filter(|it| !it.is_empty())
    else {
        return Ok(());
    };
    let shown = open.map(shown_by).collect::<io::Result<Vec<_>>>()?.concat();
    let count = |lock: &String, among: &[String]| among.iter().filter(|it| *it == lock).count();
    let (mut counts, mut agreeing) = (Vec::new(), 0);
    while agreeing < READINGS {
        let held = listed_in("/proc/locks")?;
        let before = std::mem::replace(&mut counts, suspects.iter().map(|lock| count(lock, &held)).collect());
        agreeing = if counts == before { agreeing + 1 } else { 1 };
    }
    if suspects.iter().zip(&counts).all(|(lock, &held)| held <= count(lock, &shown)) {
        // One that a descriptor still shows is noted again when that is closed.
        suspects.clear();
        return Ok(());
    }
    let resource = format!("a lock that only its mapping of {} holds", kernel_name(reader)?.display());
    Err(Unsupported::new(resource, "unlock the file before it is closed, or keep it open").into())
}
