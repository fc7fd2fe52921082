//! Leads a process on whose working directory has been renamed by [`super::crossing`].
//!
//! That makes a new directory and deletes the old one, under a hidden name. The kernel keeps that name for whoever is
//! still inside. So the name shows what has happened, and a note in the journal says where the directory is now.

use super::captured::Busy;
use super::crossing::{Call, refuse};
use super::kernel::{as_path, borrow};
use super::process::{hooks, settings};
use super::{inputs, virtual_stat};
use crate::places::Domain;
use cutline_guest::{CriticalSection, stack};
use cutline_private::Anchor;
use cutline_undo::disk::make_directory;
use cutline_undo::identity::{Status, kernel_name};
use cutline_undo::link;
use rustix::fd::RawFd;
use rustix::fs::{AtFlags, Timespec};
use std::ffi::{CStr, CString, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

const HIDDEN: &str = ".moving.";
/// Another process may be in the middle of the rename. A wait of a minute is made of these.
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
const NAPS: u32 = 6000;

/// It has the directory's number, so that no later rename uses it while somebody is left in there.
pub(super) fn hidden_name((from, path): (RawFd, &CStr)) -> CString {
    let status = rustix::fs::statat(borrow(from), path, AtFlags::SYMLINK_NOFOLLOW);
    let number = status.map_or(0, |it| virtual_stat::shown((it.st_dev, it.st_ino)).1);
    let thread = (hooks().known_id)(rustix::thread::gettid().as_raw_pid());
    CString::new(format!("{HIDDEN}{}.{thread}.{number:016x}", settings().rank)).expect("it has no zero byte")
}

fn note_path(hidden: &OsStr) -> Option<PathBuf> {
    let journal = [Domain::Shared, Domain::Local].into_iter().find_map(|it| settings().layout.journal(it))?;
    Some(journal.entrance().join("times").join(OsStr::from_bytes(&hidden.as_bytes()[1..])))
}

fn number_at(path: &Path) -> Option<u64> {
    Status::at(path).ok().filter(Status::is_directory).map(|it| virtual_stat::shown(it.inode()).1)
}

/// Says that what was called `hidden` is now at `place`. Without the note, the job ends if it uses the old directory.
pub(super) fn note(hidden: &CStr, (from, path): (RawFd, &CStr)) {
    let _shield = CriticalSection::raise();
    stack::with_room(|| {
        let place = inputs::absolute(from, path.to_bytes())?;
        let number = number_at(OsStr::from_bytes(&place).as_ref())?;
        let note = note_path(as_path(hidden).as_os_str())?;
        make_directory(note.parent()?).ok()?;
        let (note, target) = (Anchor::private(&note).ok()?, [number.to_string().as_bytes(), &place].concat());
        // Lost work may have left one.
        let _ = rustix::fs::unlink(&*note);
        link::make(OsStr::from_bytes(&target), &*note).ok()
    });
}

/// The hidden name above the directory `from`, and the way down from there.
fn hidden_above(from: RawFd) -> Option<(PathBuf, PathBuf)> {
    let name = match from {
        libc::AT_FDCWD => rustix::fs::readlink(c"/proc/thread-self/cwd", Vec::new()).ok()?.into_bytes(),
        _ => kernel_name(borrow(from)).ok()?.into_os_string().into_encoded_bytes(),
    };
    let mut parts = Path::new(OsStr::from_bytes(name.strip_suffix(b" (deleted)").unwrap_or(&name))).iter();
    let is_ours = |it: &&OsStr| {
        let words =
            it.to_str().and_then(|it| it.strip_prefix(HIDDEN)).map(|it| Vec::from_iter(it.split('.')));
        matches!(words.as_deref(), Some([_, _, number]) if number.len() == 16)
    };
    Some((parts.find(is_ours)?.into(), parts.collect()))
}

/// None if there is no note yet, and nothing inside if the directory has gone from there too.
fn successor((hidden, below): &(PathBuf, PathBuf)) -> Option<Option<CString>> {
    let note = link::read(note_path(hidden.as_os_str())?).ok()?.into_os_string().into_encoded_bytes();
    let (number, top) = note.split_at(note.iter().position(|byte| *byte == b'/')?);
    let top = Path::new(OsStr::from_bytes(top));
    let is_same = number_at(top).is_some_and(|it| it.to_string().as_bytes() == number);
    Some(CString::new(top.join(below).as_os_str().as_bytes()).ok().filter(|_| is_same))
}

/// At a cut, since a restore may give a deleted directory another name. So the cut waits for the rename to end.
pub(super) fn catch_up() -> Result<(), Busy> {
    let Some(left) = hidden_above(libc::AT_FDCWD) else { return Ok(()) };
    if let Some(now) = successor(&left).ok_or(Busy::Renaming)? {
        let _ = rustix::process::chdir(&*now);
    }
    Ok(())
}

/// Whether `path` can be found from a deleted directory, so that no error would show that it starts in the wrong one.
pub(super) fn succeeds_anywhere(path: &CStr) -> bool {
    path.to_bytes().starts_with(b".")
        && matches!(
            as_path(path).components().find(|it| *it != Component::CurDir),
            None | Some(Component::ParentDir)
        )
}

/// For a call whose `path` starts at `from`. True if that was the working directory, and now is its successor.
#[cold]
pub(super) fn follow(call: Call, from: RawFd, path: &CStr) -> bool {
    fn shielded<T>(work: impl FnOnce() -> T) -> T {
        let _shield = CriticalSection::raise();
        stack::with_room(work)
    }
    let is_relative = !path.is_empty() && !as_path(path).is_absolute();
    let Some(left) = is_relative.then(|| shielded(|| hidden_above(from))).flatten() else { return false };
    let look = |_| {
        let found = shielded(|| successor(&left));
        found.is_none().then(|| rustix::thread::nanosleep(&NAP));
        found
    };
    let now = (from == libc::AT_FDCWD).then(|| (0..NAPS).find_map(look)).flatten().flatten();
    if now.is_some_and(|it| call(libc::SYS_chdir, [it.as_ptr() as usize, 0, 0, 0, 0, 0]) == 0) {
        return true;
    }
    // A shell looks at "." whenever it starts, also in a directory that the job has removed.
    if path != c"." {
        refuse(c"a directory", "goes on using it by a descriptor, or after it has moved once more");
    }
    false
}
