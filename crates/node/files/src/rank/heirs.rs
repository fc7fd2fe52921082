//! A model that exits before its wrapper leaves a copy of itself, its *heir*, which still runs the model's file.
//!
//! A call that fails only for that reason would have succeeded under `mpirun`, so it ends the job.

use super::kernel::borrow;
use super::process::hooks;
use cutline_guest::CriticalSection;
use cutline_guest::stack::with_room;
use rustix::fd::RawFd;
use rustix::fs::{AtFlags, Stat};
use std::ffi::CStr;
use std::path::{Path, PathBuf};

/// An heir's name and whole command line.
pub const HEIR_NAME: &CStr = c"cutline-heir";

/// Whether `process`, a directory in `/proc`, is an heir or a clone that writes an image. This comes behind a shield.
pub(super) fn is_copy(process: &Path) -> bool {
    with_room(|| is_named(process, &[HEIR_NAME, c"cutline-writer"]))
}

fn is_named(process: &Path, names: &[&CStr]) -> bool {
    let name = std::fs::read(process.join("comm")).unwrap_or_default();
    names.iter().any(|it| it.to_bytes() == name.trim_ascii_end())
}

/// Those of all ranks on this machine.
fn heirs() -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .map(|it| it.path())
        .filter(|it| is_named(it, &[HEIR_NAME]))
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
