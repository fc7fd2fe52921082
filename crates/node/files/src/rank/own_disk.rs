//! What a rank may do on its machine's own disks.
//!
//! Outside the directories that travel ([`Domain::Local`]) a named file would be lost with the machine. So what was
//! there before must not be changed, and the job may only make scratch files, which lose their names again. Nobody can
//! know that in advance: the agent looks at each cut.
//!
//! Inside those directories, a rank that shares its disk with a block from another machine lists the paths that it
//! uses. The agent compares the list with what the other block has changed, before anything is committed.
//!
//! A rank also tells its agent what it has seen outside the working directory, since a spare may have other files there.

use super::conflicts::Target;
use super::kernel::borrow;
use super::process::{Part, hooks, journal_fd, page, settings};
use super::{foreign_places, inputs};
use crate::page::Use;
use crate::places::{Domain, refusal_of_write};
use cutline_protocol::rank::FromRank;
use cutline_protocol::{Epoch, Look};
use cutline_undo::View;
use cutline_undo::disk::parent;
use cutline_undo::identity::{Medium, Status, hash_path, kernel_name};
use rustix::fd::{BorrowedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeSet;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

pub(super) static OWN_DISK: Part<OwnDisk> = Part::new(OwnDisk::new());

pub(super) struct OwnDisk {
    /// What the agent has been told already.
    listed: BTreeSet<Use>,
}

impl OwnDisk {
    pub(super) const fn new() -> Self {
        Self { listed: BTreeSet::new() }
    }

    pub(super) fn note(&mut self, used: Use) -> io::Result<()> {
        if !self.listed.contains(&used) {
            used.append(page(), journal_fd())?;
            self.listed.insert(used);
        }
        Ok(())
    }
}

/// Call this before a name is made. It does not return if that is refused. `is_like_scratch` says that what is made
/// would still be of use once it has lost its name.
pub(super) fn allow_creation(domain: Domain, path: &Path, is_like_scratch: bool) -> io::Result<()> {
    foreign_places::allow_name(path, true)?;
    // A job that has just begun loses nothing by hearing at once of a place that is unlikely to be for scratch files.
    let is_for_scratch = |directory: &Path| {
        let is_public = Status::at(directory).is_ok_and(|it| it.mode() & Mode::SVTX.bits() != 0);
        io::Result::Ok(is_public || is_scratch(directory)?)
    };
    if domain == Domain::Local
        && !is_like_scratch
        && page().epoch() == Epoch(0)
        && !is_for_scratch(parent(path))?
    {
        refuse(path);
    }
    Ok(())
}

/// Call this before a file that is called `old` gets the name `new` too, or instead.
pub(super) fn allow_naming(old: (Option<Domain>, &Path), (domain, new): (Domain, &Path)) -> io::Result<()> {
    foreign_places::allow_name(new, true)?;
    // What the job then did to the file would be recorded in the wrong journal.
    if domain == Domain::Local && !(is_deleted(old.1) || (old.0 == Some(Domain::Local) && is_scratch(old.1)?))
    {
        refuse(new);
    }
    Ok(())
}

/// Call this before what the kernel calls `path` is changed, removed or renamed.
pub(super) fn allow_change(domain: Domain, path: &Path) -> io::Result<()> {
    foreign_places::allow_name(path, false)?;
    if domain == Domain::Local
        && settings().layout.owner(path).is_none()
        && !is_deleted(path)
        && !is_scratch(path)?
    {
        refuse(path);
    }
    Ok(())
}

/// Likewise for an open file.
pub(super) fn allow_change_of(domain: Domain, fd: BorrowedFd) -> io::Result<()> {
    if domain == Domain::Local || foreign_places::may_have_copies() {
        allow_change(domain, &kernel_name(fd)?)
    } else {
        Ok(())
    }
}

fn refuse(path: &Path) {
    (hooks().refuse)(&refusal_of_write(path));
}

fn is_deleted(path: &Path) -> bool {
    path.as_os_str().as_bytes().ends_with(b" (deleted)")
}

/// Whether the name was free until a process of the job took it. The journal knows that of them all, and no commit
/// forgets it, since none comes while such a name is in use.
fn is_scratch(path: &Path) -> io::Result<bool> {
    let journal = settings().layout.nearest(Domain::Local).1;
    loop {
        let floor = journal.floor()?;
        let found = View::at(journal.clone(), settings().incarnation, floor).identify(path);
        if journal.floor()? == floor {
            return Ok(found?.is_none());
        }
    }
}

/// Call this before an operation.
pub(super) fn note_paths(targets: &[Target]) -> io::Result<()> {
    let is_named = |target: &&Target| matches!(target, Target::Path(..)) && page().lists_uses.load(SeqCst);
    for target in targets.iter().filter(is_named) {
        target.paths()?.iter().try_for_each(|path| OWN_DISK.lock().note(Use::Path(path.into())))?;
    }
    Ok(())
}

/// Call this before a file is opened in a way that creates or empties it.
pub(super) fn note_overwriting(file: Target) {
    let _shield = cutline_guest::CriticalSection::raise();
    if page().lists_uses.load(SeqCst) {
        for path in file.paths().unwrap_or_default() {
            // Without this entry the path only counts as used, which is the safe side.
            let _ = OWN_DISK.lock().note(Use::Overwritten((&path).into()));
        }
    }
}

/// Call this before a directory is listed.
pub(super) fn note_listing(directory: RawFd) -> io::Result<()> {
    let lists_uses = page().lists_uses.load(SeqCst);
    if !lists_uses && is_all_shared() {
        return Ok(());
    }
    let path = kernel_name(borrow(directory))?;
    tell_of_look(&path, Look::Listed);
    if lists_uses { OWN_DISK.lock().note(Use::Listing((&path).into())) } else { Ok(()) }
}

/// Call this, behind a shield, with the result of an open, or of a call that `only_looks`.
pub(super) fn note_look(name: &Path, result: isize, only_looks: bool) {
    match -result as i32 {
        _ if is_all_shared() => {}
        libc::ENOENT | libc::ENOTDIR => tell_of_look(name, Look::Absent),
        ..=0 if only_looks => tell_of_look(name, Look::Present),
        _ => {}
    }
}

/// But for the directories that travel.
fn is_all_shared() -> bool {
    settings().layout.domain("/".as_ref(), Medium::Attached) == Domain::Shared
}

fn tell_of_look(name: &Path, look: Look) {
    let is_inside = name.starts_with(&*settings().working_directory) && name.iter().all(|it| it != "..");
    // Each incarnation has another agent.
    let kind = u64::from(look == Look::Absent) + 2 * u64::from(look == Look::Listed);
    if is_inside
        || inputs::is_system_file(name.as_os_str().as_bytes())
        || inputs::is_told(hash_path(name) ^ (4 * settings().incarnation.0 + kind))
    {
        return;
    }
    let open = || rustix::fs::open(name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let file = (look == Look::Present).then(open).flatten().and_then(inputs::cached_version_of);
    if let Some(path) = inputs::absolute(libc::AT_FDCWD, name.as_os_str().as_bytes()) {
        inputs::tell(&FromRank::Looked(path, file.map_or(look, Look::File)));
    }
}
