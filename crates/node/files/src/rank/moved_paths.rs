//! Leads the paths of a job that has been moved or copied to where it is now.
//!
//! The original may still be there, and even be running. So it is not enough to follow a path that fails, or one that
//! begins with the old name: a symbolic link or a `..` can lead there too. Each path is resolved as the kernel would.

use super::conflicts::Target;
use super::kernel::{as_path, borrow};
use super::process::{hooks, settings};
use cutline_undo::identity::{kernel_name, moved};
use cutline_undo::reads::LINKS_MAX;
use rustix::fd::RawFd;
use rustix::io::Errno;
use std::ffi::{CStr, CString, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

/// Where a file is now that the kernel called `path` in a former place.
pub(super) fn relocate(path: &Path) -> Option<PathBuf> {
    settings().moves.iter().find_map(|(former, now)| moved(path, former, now))
}

/// Where `path` leads now, if it passes through a former place. It begins in `from`, or else is the target of a new link.
pub(super) fn follow(from: Option<RawFd>, path: &CStr, follows_last: bool) -> Option<CString> {
    let _shield = cutline_guest::CriticalSection::raise();
    (!settings().moves.is_empty()).then_some(())?;
    let has_slash = path.to_bytes().ends_with(b"/");
    let found = cutline_guest::stack::with_room(|| {
        let start = match from {
            None => return relocate(as_path(path)),
            Some(_) if as_path(path).is_absolute() => PathBuf::new(),
            Some(libc::AT_FDCWD) => as_path(&rustix::process::getcwd(Vec::new()).ok()?).into(),
            Some(from) => kernel_name(borrow(from)).ok()?,
        };
        resolve(start, as_path(path), follows_last || has_slash)
    });
    let mut bytes = found?.into_os_string().into_vec();
    bytes.extend(has_slash.then_some(b'/'));
    CString::new(bytes).ok()
}

/// For `execveat`.
pub fn follow_program(directory: RawFd, path: &CStr) -> Option<CString> {
    super::process::is_attached().then(|| follow(Some(directory), path, true))?
}

/// Whether an operation was begun in a former place, with paths that were right there. Ask behind a shield.
pub(super) fn is_outdated(targets: &[Target]) -> bool {
    let is_former =
        |it: &Target| matches!(*it, Target::Path(from, path) if follow(Some(from), path, false).is_some());
    !settings().moves.is_empty() && targets.iter().any(is_former)
}

/// Before a `program` starts whose paths cannot be followed.
pub(super) fn guard_original(program: &Path) {
    let is_other = |(former, now): &&(_, cutline_undo::identity::RawPath)| {
        let former: &cutline_undo::identity::RawPath = former;
        cutline_undo::identity::real_path(former).is_ok_and(|it| it != **now)
            && **now == *settings().working_directory
    };
    if let Some((former, _)) = settings().moves.iter().find(is_other) {
        (hooks().doubt)(&format!(
            "starts {}, which is excluded and may be given a path in {}, from where this job was copied; rename that \
             directory, and resume",
            program.display(),
            former.display()
        ));
    }
}

/// `at` has no symbolic links. None unless the way has passed through a former place.
fn resolve(mut at: PathBuf, path: &Path, follows_last: bool) -> Option<PathBuf> {
    let steps = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let (mut pending, mut links, mut has_moved) = (steps(path), 0..LINKS_MAX, false);
    while let Some(step) = pending.pop() {
        if step == ".." {
            at.pop();
            continue;
        } else if step == "." {
            continue;
        }
        at.push(step);
        if let Some((_, now)) = settings().moves.iter().find(|(former, _)| **former == at) {
            (at, has_moved) = (now.to_path_buf(), true);
        }
        // Its links lead to what is open, and that is in the right place.
        if at == Path::new("/proc") || (pending.is_empty() && !follows_last) {
            break;
        }
        match rustix::fs::readlink(&at, Vec::new()) {
            Ok(target) => {
                links.next()?;
                at.pop();
                pending.extend(steps(as_path(&target)));
            }
            Err(Errno::INVAL) => {}
            // The call is going to fail here.
            Err(_) if pending.last().is_some_and(|next| next == "..") => break,
            // The directories above a former place may have gone with it.
            Err(_) => {}
        }
    }
    at.extend(pending.iter().rev());
    has_moved.then_some(at)
}
