//! Creating, deleting and renaming.
//!
//! Each happens while the log is held, so the order of the records is the order of the changes. It is durable
//! before any later record, since those speak of files by the names that it gave them. A deleted file is kept
//! by a hard link in the journal. Only where no link can be made are its bytes copied.

use super::contents::NO_BYTES;
use super::known::{self, Subject};
use super::place::{Place, as_path, place};
use super::saved::Saved;
use super::scribe::{Pen, Urgency};
use super::state::State;
use super::turn::{self, Stall, Target};
use super::twins;
use crate::identity::{FileId, Medium, Status, hash_path, identify, kernel_name, magic_link};
use crate::journal::mend::labels;
use crate::journal::record::{Change, Remains};
use crate::journal::sync;
use crate::places::Domain;
use rustix::fd::{AsFd, BorrowedFd, RawFd};
use rustix::fs::{FileType, Mode, OFlags};
use std::ffi::CStr;
use std::io;
use std::path::Path;

/// Opens nothing, and so needs no permission and leaves locks alone.
const PINNED: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

/// `mkdir`, `mknod` or `symlink`: a call that makes `path` and fails if it exists.
pub(super) fn create(folder: RawFd, path: &CStr, call: impl Fn() -> isize) -> isize {
    turn::take(&[Target::Path(folder, path)], || {
        let mut state = State::lock();
        let place = place!(&state, folder, as_path(path), call);
        state.create(&place, false, &call)
    })
}

/// `linkat`, with its flags.
pub(super) fn link(
    source: Target,
    (folder, path): (RawFd, &CStr),
    flags: i32,
    call: impl Fn() -> isize,
) -> isize {
    let how = if flags & libc::AT_SYMLINK_FOLLOW == 0 { OFlags::NOFOLLOW } else { OFlags::empty() };
    turn::take(&[Target::Path(folder, path), source], || {
        // The kernel looks for the source first.
        let pinned = match source {
            Target::Fd(fd) => rustix::fs::open(magic_link(known::borrow(fd)), PINNED, Mode::empty()),
            Target::Path(folder, path) => {
                rustix::fs::openat(known::borrow(folder), path, PINNED | how, Mode::empty())
            }
        };
        let pinned = match pinned {
            Ok(pinned) => pinned,
            Err(errno) => return Ok(-errno.raw_os_error() as isize),
        };
        let mut state = State::lock();
        let place = place!(&state, folder, as_path(path), call);
        if place.occupant().is_none() && place.may_write() && state.is_only_kept(pinned.as_fd())? {
            return Ok(-libc::ENOENT as isize);
        }
        let is_temporary = state.own_disk.is_temporary(&kernel_name(pinned.as_fd())?);
        // The file's first name goes into the log, so that the two travel together.
        if let Some(subject) = known::classify(&state, pinned.as_fd())?.filter(|it| it.domain.travels()) {
            state.protect(pinned.as_fd(), subject, NO_BYTES)?;
        }
        let result = state.create(&place, is_temporary, &call)?;
        if let Some((file, _)) = place.occupant().filter(|_| result == 0) {
            state.aliases.note(file, place.path);
        }
        Ok(result)
    })
}

/// `unlink` or `rmdir`.
pub(super) fn remove(folder: RawFd, path: &CStr, call: impl Fn() -> isize) -> isize {
    turn::take(&[Target::Path(folder, path)], || {
        let mut state = State::lock();
        let place = place!(&state, folder, as_path(path), call);
        let Some(domain) = place.domain else { return Ok(call()) };
        if place.occupant().is_some() && place.may_write() {
            state.own_disk.allow_change(domain, &place.path);
        }
        state.recording_removal(&place, domain, |pen| {
            let is_newborn =
                place.occupant().is_some_and(|(file, it)| it.links() == 1 && pen.is_newborn(file));
            if is_newborn {
                return pen.then(Urgency::Never, || turn::leased(&call));
            }
            pen.then(Urgency::BeforeChange, || turn::leased(&call)).inspect(|_| place.make_durable(pen))
        })
    })
}

pub(super) fn rename(
    from: (RawFd, &CStr),
    to: (RawFd, &CStr),
    flags: u32,
    call: impl Fn() -> isize,
) -> isize {
    // Few file systems can exchange two names, so callers are ready to do without.
    if flags & !libc::RENAME_NOREPLACE != 0 {
        return -libc::EINVAL as isize;
    }
    turn::take(&[Target::Path(from.0, from.1), Target::Path(to.0, to.1)], || {
        let mut state = State::lock();
        let (from, to) =
            (place!(&state, from.0, as_path(from.1), call), place!(&state, to.0, as_path(to.1), call));
        let identity = |place: &Place| place.occupant().map(|(file, _)| file);
        if from.occupant().is_some() && from.device == to.device && from.may_write() && to.may_write() {
            from.domain.inspect(|domain| state.own_disk.allow_change(*domain, &from.path));
            to.domain.inspect(|domain| state.own_disk.allow_creation(*domain, &to.path, false));
        }
        match (from.domain, to.domain) {
            (None, None) => Ok(call()),
            (Some(domain), Some(other)) if domain == other && from.device == to.device => {
                let stamp = state.scribe(domain)?.stamp(identity(&from).map_or(0, |file| file.0));
                state.recording_removal(&to, domain, |pen| {
                    if let Err(stall) = from.confirm(pen) {
                        pen.take_back()?;
                        return Err(stall);
                    }
                    match identity(&from) {
                        None => return pen.take_back().map(|()| -libc::ENOENT as isize).map_err(Stall::from),
                        // The kernel does nothing for two names of one file.
                        file if file == identity(&to) => {
                            return pen.take_back().map(|()| call()).map_err(Stall::from);
                        }
                        Some(file) => {
                            let has_twins = from.occupant().is_some_and(|(_, status)| status.has_twins());
                            pen.write(
                                Change::Renamed { file, from: from.raw(), to: to.raw(), has_twins },
                                &[],
                            )?
                        }
                    }
                    let result = pen.then(Urgency::BeforeChange, || stamp.on(&call))?;
                    make_move_durable(&from, &to, pen);
                    Ok(result)
                })
            }
            _ if from.device != to.device => Ok(-libc::EXDEV as isize),
            _ => state.move_between_domains(&from, &to, &call),
        }
    })
}

impl State {
    /// `may_be_temporary` says that what is made would still be of use once it has lost its name.
    pub(super) fn create(
        &mut self,
        place: &Place,
        may_be_temporary: bool,
        call: impl Fn() -> isize,
    ) -> Result<isize, Stall> {
        let Some(domain) = place.domain.filter(|_| place.may_write()) else { return Ok(call()) };
        if place.occupant().is_some() {
            return Ok(-libc::EEXIST as isize);
        }
        self.own_disk.allow_creation(domain, &place.path, may_be_temporary);
        let scribe = self.scribe(domain)?;
        let stamp = scribe.stamp(hash_path(&place.path));
        let mut pen = scribe.pen()?;
        place.confirm(&pen)?;
        if place.occupant().is_some() {
            return Ok(-libc::EEXIST as isize);
        }
        pen.note_device(place.device);
        pen.write(Change::Created { path: place.raw() }, &[])?;
        let result = if place.medium == Medium::Attached {
            // The record is true whatever happens next, so others can go on while it is synced.
            pen.finish(Urgency::BeforeChange)?;
            scribe.pay_sync()?;
            pen = scribe.pen()?;
            if pen.moved_names.iter().any(|moved| place.path.starts_with(&**moved)) {
                return Err(Stall::Again);
            }
            place.confirm(&pen)?;
            stamp.on(&call)?
        } else {
            // A network client may only believe that nothing is there, and then the record must go.
            pen.then(Urgency::BeforeChange, || stamp.on(&call))?
        };
        if let Some((file, status)) = place.occupant().filter(|_| result >= 0) {
            place.make_durable(&pen);
            note_birth(pen, place, file, status);
            self.scribe(domain)?.stamp(file.0).around(|| ());
        }
        Ok(result)
    }

    /// Whether a file has no name but in a journal. The program has deleted it, and the kernel would give it no other.
    fn is_only_kept(&self, fd: BorrowedFd) -> io::Result<bool> {
        let (status, layout) = (Status::of(fd)?, &self.settings.layout);
        Ok(status.kind() == FileType::RegularFile
            && status.links() > 0
            && Medium::of(fd)? == Medium::Attached
            && self.name_of(fd, identify(fd)?)?.is_none()
            && !twins::has_name(layout, fd)?)
    }

    /// Records how to bring back whatever is at `place`, and hands the pen on to what is to remove it.
    fn recording_removal(
        &mut self,
        place: &Place,
        domain: Domain,
        then: impl FnOnce(&mut Pen) -> Result<isize, Stall>,
    ) -> Result<isize, Stall> {
        let mut copied = None;
        loop {
            self.scribe(domain)?;
            let mut pen = self.scribes[domain.index()].as_mut().expect("just checked").pen()?;
            place.confirm(&pen)?;
            let Some((file, status)) = place.occupant() else { return then(&mut pen) };
            let remains = match status.kind() {
                FileType::Symlink => Remains::Target((&std::fs::read_link(&place.path)?).into()),
                FileType::RegularFile if status.links() == 1 && pen.first_size(file) == Some(0) => {
                    Remains::Shape
                }
                FileType::RegularFile if copied == Some(file) => {
                    twins::remains(&self.settings.layout, &place.path, status)
                }
                FileType::RegularFile if keep(&place.path, &pen.kept_path(file))? => {
                    self.disguises.hide_link(status.inode(), pen.kept_path(file));
                    Remains::Kept
                }
                FileType::RegularFile => {
                    drop(pen);
                    self.copy_whole(place, domain, file)?;
                    copied = Some(file);
                    continue;
                }
                _ => Remains::Shape,
            };
            record_removal(&mut pen, place, file, status, remains)?;
            return then(&mut pen);
        }
    }

    fn copy_whole(&mut self, place: &Place, domain: Domain, file: FileId) -> Result<(), Stall> {
        let Ok(fd) = rustix::fs::open(&place.path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
            return Err(Stall::Again);
        };
        self.protect(
            fd.as_fd(),
            Subject { file, domain, is_remote: place.medium != Medium::Attached },
            0..u64::MAX,
        )
    }

    /// To one journal this is a removal, and to the other a creation. A link would not keep the old contents,
    /// since the first journal will not hear of later changes.
    fn move_between_domains(
        &mut self,
        from: &Place,
        to: &Place,
        call: &impl Fn() -> isize,
    ) -> Result<isize, Stall> {
        let Some((file, status)) = from.occupant() else { return Ok(call()) };
        if status.kind() != FileType::RegularFile {
            return Ok(-libc::EXDEV as isize);
        }
        if let Some(domain) = from.domain {
            self.copy_whole(from, domain, file)?;
            let remains = twins::remains(&self.settings.layout, &from.path, status);
            let mut pen = self.scribe(domain)?.pen()?;
            record_removal(&mut pen, from, file, status, remains)?;
            pen.finish(Urgency::BeforeChange)?;
            self.scribe(domain)?.pay_sync()?;
        }
        known::forget_all();
        let Some(domain) = to.domain else {
            let pen = self.scribe(from.domain.expect("one of the two is journalled"))?.pen()?;
            return turn::leased(call).inspect(|_| from.make_durable(&pen));
        };
        let stamp = self.scribe(domain)?.stamp(file.0);
        self.recording_removal(to, domain, |pen| {
            pen.note_device(to.device);
            pen.write(Change::Created { path: to.raw() }, &[])?;
            pen.then(Urgency::BeforeChange, || stamp.on(call)).inspect(|_| make_move_durable(from, to, pen))
        })
    }
}

fn make_move_durable(from: &Place, to: &Place, held: &Pen) {
    to.make_durable(held);
    if from.path.parent() != to.path.parent() {
        from.make_durable(held);
    }
}

pub(super) fn record_removal(
    pen: &mut Pen,
    place: &Place,
    file: FileId,
    status: Status,
    remains: Remains,
) -> Result<(), Stall> {
    let is_made_anew = matches!(remains, Remains::Shape | Remains::Twin(_));
    for (name, value) in is_made_anew.then(|| labels(&place.path)).into_iter().flatten() {
        pen.write(Change::Labelled { file, path: Some(place.raw()), name, was: Some(value) }, &[])?;
    }
    let has_twins = status.has_twins();
    pen.write(Change::Removed { file, path: place.raw(), was: status.into(), remains, has_twins }, &[])
}

/// Spares a new file's first write a second wait for the disk. If this fails, that is all that is lost.
pub(super) fn note_birth(mut pen: Pen, place: &Place, file: FileId, status: Status) {
    let is_blank = status.kind() == FileType::RegularFile && status.links() == 1 && status.size_bytes() == 0;
    if is_blank
        && pen.write(Change::Reshaped { file, path: Some(place.raw()), was: status.into() }, &[]).is_ok()
        && let Ok(covered) = pen.finish(Urgency::Never)
    {
        covered.files.insert(file, Saved::newborn());
    }
}

/// False if no link can be made, as across file systems.
pub(super) fn keep(path: &Path, kept: &Path) -> io::Result<bool> {
    match std::fs::hard_link(path, kept) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Err(error),
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Ok(false),
        _ => sync(kept.parent().unwrap_or(kept)).map(|()| true),
    }
}
