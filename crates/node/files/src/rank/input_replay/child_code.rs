//! Stops redone work whose child would run other code than in the lost work.
//!
//! The kernel and the loader open a child's program and libraries, unseen. So the child counts each as an open of its own. Only
//! then does it show whether the job has built that file itself, as it may have, and differently each time.

use super::super::kernel::{as_path, nap_ns};
use super::super::operation;
use super::{Answer, InputReplay, c_path, is_due, judge, name_of, stop, what_is_at, with};
use cutline_undo::identity::Status;
use rustix::fd::AsFd;
use std::ffi::{CStr, c_char};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// No copy could take the place of these files, so none is made.
pub(super) static IS_NOTING_CODE: AtomicBool = AtomicBool::new(false);

/// When a child starts, and has only one thread.
pub(in super::super) fn note_child_code(libraries: &[PathBuf], of_the_system: &[PathBuf]) {
    IS_NOTING_CODE.store(true, SeqCst);
    for name in program().iter().chain(libraries).filter_map(|it| name_of(libc::AT_FDCWD, &c_path(it))) {
        insist(&name, note);
    }
    IS_NOTING_CODE.store(false, SeqCst);
    for name in of_the_system.iter().filter(|it| super::system_files::is_covered(it)) {
        insist(name, InputReplay::meet_unopened);
    }
}

fn insist(name: &Path, note: fn(&mut InputReplay, &Path) -> io::Result<()>) {
    while let Err(error) = with(|it| note(it, name)) {
        let Some(wait_ns) = operation::wait_after(&error, || name.display().to_string()) else { break };
        nap_ns(wait_ns);
    }
    super::super::process::warn(None);
}

/// As it was spelt, since a link on the way may be pointed elsewhere. None for one of the operating system's.
fn program() -> Option<PathBuf> {
    let is_systems =
        |path: &Path| ["/usr/bin", "/usr/sbin", "/bin", "/sbin"].iter().any(|it| path.starts_with(it));
    let real = std::fs::read_link("/proc/self/exe").ok().filter(|it| !is_systems(it))?;
    // SAFETY: the kernel gives every program the path of its `execve`, which stays on its first stack.
    let spelt = as_path(unsafe { CStr::from_ptr(libc::getauxval(libc::AT_EXECFN) as *const c_char) });
    // Otherwise that is a script, which its interpreter is going to open.
    Some(if spelt.canonicalize().is_ok_and(|it| it == real) { spelt.into() } else { real })
}

fn note(replay: &mut InputReplay, name: &Path) -> io::Result<()> {
    let Ok(file) = std::fs::File::open(name) else { return Ok(()) };
    match is_due(name).then(|| replay.covering(name)).transpose()?.flatten() {
        None => replay.note(name, file.as_fd(), Status::cached(&file)?, false)?,
        Some(lost) => {
            if matches!(judge(&lost, what_is_at(name)?, &mut None)?, Answer::Instead(_) | Answer::Stop(_)) {
                stop(name, "that code has been changed since");
            }
        }
    }
    replay.count_redone(name);
    Ok(())
}
