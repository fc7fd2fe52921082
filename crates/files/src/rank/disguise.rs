//! Hides from the program what cutline has changed: inode numbers, counts of links, and its entries in `/proc`.
//!
//! Fortran's runtime and HDF5 tell whether a file is open already by its inode number. A file that has moved
//! to another machine has a new one, and its old one may since have been given to a different file.

use super::state::State;
use crate::identity::Status;
use cutline_guest::identity::{is_restored, known_pid};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// A device and an inode number.
pub(super) type Inode = (u64, u64);

static ANY: AtomicBool = AtomicBool::new(false);

/// The kernel takes a restored process for the restorer.
static EXECUTABLE: OnceLock<CString> = OnceLock::new();

/// Both are by the real inode.
#[derive(Default)]
pub(super) struct Disguises {
    numbers: BTreeMap<Inode, Inode>,
    /// Names in the journal that this process knows the file to have had. A commit may have removed them.
    hidden_links: BTreeMap<Inode, BTreeSet<PathBuf>>,
}

impl Disguises {
    pub(super) fn set(&mut self, pairs: impl Iterator<Item = (Inode, Inode)>) {
        self.numbers = pairs.filter(|(real, shown)| real != shown).collect();
        ANY.fetch_or(!self.numbers.is_empty(), SeqCst);
    }

    /// For a file that has taken another's place while that was open.
    pub(super) fn succeed(&mut self, old: Inode, new: Inode) {
        if old != new {
            let shown = self.shown(old);
            self.numbers.remove(&old);
            self.numbers.insert(new, shown);
            ANY.store(true, SeqCst);
        }
    }

    pub(super) fn hide_link(&mut self, real: Inode, link: PathBuf) {
        self.hidden_links.entry(real).or_default().insert(link);
        ANY.store(true, SeqCst);
    }

    /// Forgets the links that a commit has removed. They are looked for while the state is not locked.
    pub(super) fn tidy() {
        let links = State::lock().disguises.hidden_links.clone();
        for (real, links) in links.iter().filter(|(_, links)| links.iter().all(|link| !link.exists())) {
            let known = &mut State::lock().disguises.hidden_links;
            if known.get(real) == Some(links) {
                known.remove(real);
            }
        }
    }

    fn hidden_count(&self, real: Inode) -> u32 {
        let links = self.hidden_links.get(&real).into_iter().flatten();
        links.filter(|link| Status::at(link).is_ok_and(|it| it.inode() == real)).count() as u32
    }

    pub(super) fn shown(&self, real: Inode) -> Inode {
        let mut shown = real;
        while self.numbers.values().any(|taken| *taken == shown) {
            shown.1 = shown.1.wrapping_add(1 << 48);
        }
        self.numbers.get(&real).copied().unwrap_or(shown)
    }
}

/// # Safety
/// The kernel must just have filled in a `stat` at `address`.
pub(super) unsafe fn in_stat(address: usize) {
    if ANY.load(SeqCst) {
        // SAFETY: the caller's promise.
        let stat = unsafe { &mut *(address as *mut libc::stat) };
        let (disguises, real) = (&State::lock().disguises, (stat.st_dev, stat.st_ino));
        (stat.st_dev, stat.st_ino) = disguises.shown(real);
        stat.st_nlink = stat.st_nlink.saturating_sub(disguises.hidden_count(real).into());
    }
}

/// # Safety
/// The kernel must just have filled in a `statx` at `address`.
pub(super) unsafe fn in_statx(address: usize) {
    if ANY.load(SeqCst) {
        // SAFETY: the caller's promise.
        let stat = unsafe { &mut *(address as *mut libc::statx) };
        let real = (libc::makedev(stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino);
        let disguises = &State::lock().disguises;
        stat.stx_nlink = stat.stx_nlink.saturating_sub(disguises.hidden_count(real));
        let (device, number) = disguises.shown(real);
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
        let mut disguises = Disguises::default();
        disguises.set([((1, 20), (1, 10)), ((1, 21), (1, 11 + (1 << 48))), ((1, 22), (1, 11))].into_iter());
        assert_eq!(disguises.shown((1, 20)), (1, 10));
        let shown: std::collections::BTreeSet<_> =
            (0..30).map(|number| disguises.shown((1, number))).collect();
        assert_eq!(shown.len(), 30);
    }
}
