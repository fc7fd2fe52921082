//! Hides from the program what a restore has changed: inode numbers, and its own entries in `/proc`.
//!
//! Fortran's runtime and HDF5 tell whether a file is open already by its inode number. A file that has moved
//! to another machine has a new one, and its old one may since have been given to a different file.

use super::state::State;
use cutline_guest::identity::{is_restored, known_pid};
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// A device and an inode number.
pub(super) type Inode = (u64, u64);

static ANY: AtomicBool = AtomicBool::new(false);

/// The kernel takes a restored process for the restorer.
static EXECUTABLE: OnceLock<CString> = OnceLock::new();

/// What the program is shown, by the real inode.
#[derive(Default)]
pub(super) struct Disguises(BTreeMap<Inode, Inode>);

impl Disguises {
    pub(super) fn set(&mut self, pairs: impl Iterator<Item = (Inode, Inode)>) {
        self.0 = pairs.filter(|(real, shown)| real != shown).collect();
        ANY.store(!self.0.is_empty(), SeqCst);
    }

    pub(super) fn shown(&self, real: Inode) -> Inode {
        let mut shown = real;
        while self.0.values().any(|taken| *taken == shown) {
            shown.1 = shown.1.wrapping_add(1 << 48);
        }
        self.0.get(&real).copied().unwrap_or(shown)
    }
}

/// # Safety
/// The kernel must just have filled in a `stat` at `address`.
pub(super) unsafe fn in_stat(address: usize) {
    if ANY.load(SeqCst) {
        // SAFETY: the caller's promise.
        let stat = unsafe { &mut *(address as *mut libc::stat) };
        (stat.st_dev, stat.st_ino) = State::lock().disguises.shown((stat.st_dev, stat.st_ino));
    }
}

/// # Safety
/// The kernel must just have filled in a `statx` at `address`.
pub(super) unsafe fn in_statx(address: usize) {
    if ANY.load(SeqCst) {
        // SAFETY: the caller's promise.
        let stat = unsafe { &mut *(address as *mut libc::statx) };
        let real = (libc::makedev(stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino);
        let (device, number) = State::lock().disguises.shown(real);
        (stat.stx_dev_major, stat.stx_dev_minor, stat.stx_ino) =
            (libc::major(device), libc::minor(device), number);
    }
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
        let disguises =
            Disguises([((1, 20), (1, 10)), ((1, 21), (1, 11 + (1 << 48))), ((1, 22), (1, 11))].into());
        assert_eq!(disguises.shown((1, 20)), (1, 10));
        let shown: std::collections::BTreeSet<_> =
            (0..30).map(|number| disguises.shown((1, number))).collect();
        assert_eq!(shown.len(), 30);
    }
}
