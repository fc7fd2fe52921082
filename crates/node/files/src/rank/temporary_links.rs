//! Symbolic links that the job makes to where `$TMPDIR` leads.
//!
//! The kernel follows those without any call that names their target, so `former_temporary` cannot lead them on, and
//! after a restore they could end in another user's directory. So they are written by way of the link in `/tmp`, which
//! every machine checks. A mark in the spelling tells `readlink` to give back what the program had asked for.

use super::kernel::{as_path, borrow};
use super::process::{hooks, settings};
use crate::places::Domain;
use cutline_guest::CriticalSection;
use cutline_undo::identity::kernel_name;
use rustix::fd::{AsFd, BorrowedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

const WAS_ABSOLUTE: &[u8] = b"//.";
const WAS_RELATIVE: &[u8] = b"///.";
/// Slashes up to this fill the target to its own length, since programs size their buffers by `lstat`.
const END_OF_MARK: &[u8] = b"/.";

/// On one machine a link is written as it is, and `agent::moved_links` changes it. An error is the call's.
pub(super) fn note_for_moves(target: &CStr, directory: BorrowedFd) -> Result<(), Errno> {
    let (_shield, layout) = (CriticalSection::raise(), &settings().layout);
    cutline_guest::stack::with_room(|| {
        let Some((real, shared)) = layout.real_temporary.as_ref().zip(layout.journal(Domain::Shared)) else {
            return Ok(());
        };
        let directory = kernel_name(directory).ok().filter(|it| real.is_named_by(it, as_path(target)));
        directory.map_or(Ok(()), |it| crate::real_temporary::note_link_in(&shared, &it))
    })
}

/// What to write into the link at `place`, if not `target` itself.
pub(super) fn lasting_target(target: &CStr, place: (RawFd, &CStr)) -> Option<CString> {
    let _shield = CriticalSection::raise();
    let (temporary, link) =
        (settings().layout.temporary_directory(settings().block)?, &settings().temporary_link);
    let (mark, start) = match as_path(target).is_absolute() {
        true => (WAS_ABSOLUTE, Some(temporary.clone())),
        false => (WAS_RELATIVE, way_to(&temporary, place)),
    };
    let rest = start.as_ref().and_then(|it| target.to_bytes().strip_prefix(it.as_os_str().as_bytes()));
    let top = temporary.parent().and_then(Path::file_name);
    if rest.is_none() && as_path(target).iter().any(|name| Some(name) == top) {
        (hooks().refuse)(&format!(
            "makes a symbolic link to {}, which may be another user's after a restore; begin its target with $TMPDIR",
            target.to_string_lossy()
        ));
    }
    let (start, rest) = start.zip(rest)?;
    // Where `/tmp` cannot be written to there is no link.
    (matches!(rest, [] | [b'/', ..]) && std::fs::read_link(&**link).ok()? == temporary).then_some(())?;
    let mut head = [link.as_os_str().as_bytes(), mark].concat();
    head.resize(head.len().max(start.as_os_str().len().saturating_sub(END_OF_MARK.len())), b'/');
    CString::new([&head, END_OF_MARK, rest].concat()).ok()
}

/// After a `readlinkat` of `place` that has put `len` bytes into `buffer`. Returns the length to report.
pub(super) fn show_target(place: (RawFd, &CStr), buffer: &mut [u8], len: usize) -> usize {
    let _shield = CriticalSection::raise();
    let link = settings().temporary_link.as_os_str().as_bytes();
    let shown = || {
        // The buffer may have been too short for all of it.
        buffer[..len].starts_with(&link[..link.len().min(len)]).then_some(())?;
        let stored = rustix::fs::readlinkat(borrow(place.0), place.1, Vec::new()).ok()?;
        let marked = stored.to_bytes().strip_prefix(link)?;
        let temporary = settings().layout.temporary_directory(settings().block)?;
        let (start, filled) = match marked.strip_prefix(WAS_ABSOLUTE) {
            Some(filled) => (temporary, filled),
            None => (way_to(&temporary, place)?, marked.strip_prefix(WAS_RELATIVE)?),
        };
        let last_slash = filled.iter().position(|byte| *byte != b'/')?.checked_sub(1)?;
        Some([start.as_os_str().as_bytes(), filled[last_slash..].strip_prefix(END_OF_MARK)?].concat())
    };
    let Some(shown) = shown() else { return len };
    let len = shown.len().min(buffer.len());
    buffer[..len].copy_from_slice(&shown[..len]);
    len
}

/// The shortest relative path from the directory of `place`, as `ln -r` spells it. None from within, where links move along.
fn way_to(temporary: &Path, (from, path): (RawFd, &CStr)) -> Option<PathBuf> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let above = Path::new(".").join(as_path(path).parent()?);
    let directory =
        kernel_name(rustix::fs::openat(borrow(from), above, flags, Mode::empty()).ok()?.as_fd()).ok()?;
    let common =
        directory.components().zip(temporary.components()).take_while(|(one, other)| one == other).count();
    let up = directory.components().skip(common).map(|_| Component::ParentDir);
    (!directory.starts_with(temporary)).then(|| up.chain(temporary.components().skip(common)).collect())
}
