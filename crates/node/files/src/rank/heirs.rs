//! A model that exits before its wrapper leaves a copy of itself, its *heir*, which still runs the model's file.
//!
//! A call that fails only for that reason would have succeeded under `mpirun`, so it ends the job.

use super::kernel::borrow;
use super::process::{hooks, page};
use crate::proc_stat::field;
use cutline_guest::CriticalSection;
use cutline_guest::stack::with_room;
use rustix::fd::RawFd;
use rustix::fs::{AtFlags, Stat};
use std::ffi::CStr;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

/// An heir's name and whole command line. A rank that has finished takes the name too.
pub const HEIR_NAME: &CStr = c"cutline-heir";

/// Whether the process that the kernel calls `pid` is to be kept from the program: it is an heir or a clone that writes
/// an image, or it has just gone and may have been one. This comes behind a shield.
pub(super) fn is_hidden(pid: i32) -> bool {
    with_room(|| {
        let stat = match std::fs::read(format!("/proc/{pid}/stat")) {
            Ok(stat) => stat,
            Err(error) => return matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)),
        };
        let is_named = |name: &CStr| {
            stat.splitn(2, |byte| *byte == b'(').last().is_some_and(|it| it.starts_with(name.to_bytes()))
        };
        // The clone does not have its name yet in its first moment. No process that has called `exec` lacks an exit signal.
        let is_bare_clone = field(&stat, 38) == Some(0) && field(&stat, 4) != Some(0);
        is_named(HEIR_NAME)
            || is_named(c"cutline-writer")
            || (is_bare_clone && !page().tree.ever_enrolled.contains(pid))
    })
}

/// Whether the process that the kernel calls `pid` has [`HEIR_NAME`]. This comes behind a shield.
pub fn is_heir(pid: i32) -> bool {
    with_room(|| has_heirs_name(format!("/proc/{pid}").as_ref()))
}

fn has_heirs_name(process: &Path) -> bool {
    std::fs::read(process.join("comm")).is_ok_and(|name| name.trim_ascii_end() == HEIR_NAME.to_bytes())
}

/// Whether this process has adopted its rank's heir, and has no child besides that the program could wait for.
pub(super) fn is_only_child() -> bool {
    let _shield = CriticalSection::raise();
    let children = || {
        String::from_iter(
            entries("/proc/self/task").filter_map(|it| std::fs::read_to_string(it.join("children")).ok()),
        )
    };
    rustix::process::child_subreaper().is_ok_and(|it| it.is_some())
        && with_room(|| {
            let children = Vec::from_iter(children().split_whitespace().filter_map(|it| it.parse().ok()));
            children.contains(&page().tree.leader.load(SeqCst)) && children.into_iter().all(is_hidden)
        })
}

/// Those of all ranks on this machine.
pub(super) fn heirs() -> impl Iterator<Item = PathBuf> {
    entries("/proc").filter(|it| has_heirs_name(it))
}

fn entries(directory: &str) -> impl Iterator<Item = PathBuf> {
    cutline_undo::disk::entries(directory.as_ref()).into_iter().flatten().map(|it| it.path)
}

/// After a call on `path` has failed with `ETXTBSY`.
#[cold]
pub(super) fn refuse_if_running(from: RawFd, path: &CStr) {
    let _shield = CriticalSection::raise();
    with_room(|| refuse_if_heirs(from, path));
}

fn refuse_if_heirs(from: RawFd, path: &CStr) {
    let id = |stat: Stat| (stat.st_dev, stat.st_ino);
    let file = rustix::fs::statat(borrow(from), path, AtFlags::empty()).map(id).ok();
    let mut programs = heirs().filter_map(|heir| rustix::fs::stat(heir.join("exe")).map(id).ok());
    // If the name has gone meanwhile, it may have been any of them.
    if programs.any(|program| file.is_none_or(|it| it == program)) {
        (hooks().refuse)(&format!(
            "writes to {}, an MPI program that has exited, but whose file cutline keeps busy until the job ends; remove \
             the file first, or replace it with `mv`",
            path.to_string_lossy()
        ));
    }
}
