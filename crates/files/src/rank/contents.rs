//! Records a file's shape and old bytes before they change.
//!
//! The first change in an epoch records the size, and that covers all appending. Bytes below that size are
//! copied when they are first overwritten, some more than needed, because each copy waits for the disk.

use super::known::{self, Subject};
use super::saved::{Reach, Saved};
use super::scribe::{Pen, Urgency};
use super::state::{State, page};
use super::turn::{self, Stall, Target};
use crate::identity::{RawPath, Status, kernel_name, magic_link};
use crate::journal::mend::label;
use crate::journal::read_or_zeros;
use crate::journal::record::Change;
use crate::places::Domain;
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{FileType, Mode, OFlags};
use std::ffi::{CStr, CString};
use std::ops::Range;

pub(super) const NO_BYTES: Range<u64> = 0..0;

impl State {
    /// For a write: the bytes below which `subject` needs protection, if appending to it is safe.
    pub(super) fn size_at_cut(&mut self, subject: Subject) -> Option<u64> {
        let scribe = self.scribe(subject.domain).ok().filter(|scribe| !scribe.owes_sync())?;
        let saved = scribe.covered()?.files.get_mut(&subject.file)?;
        saved.was_written = true;
        Some(saved.size_bytes)
    }

    pub(super) fn saved(&mut self, subject: Subject) -> Option<&mut Saved> {
        self.scribe(subject.domain).ok()?.covered()?.files.get_mut(&subject.file)
    }

    /// Makes it safe to change the shape of `fd`'s file, and its bytes in `range`.
    pub(super) fn protect(
        &mut self,
        fd: BorrowedFd,
        subject: Subject,
        range: Range<u64>,
    ) -> Result<(), Stall> {
        self.protect_with(Reach::Generous, fd, subject, range)
    }

    pub(super) fn protect_with(
        &mut self,
        reach: Reach,
        fd: BorrowedFd,
        subject: Subject,
        range: Range<u64>,
    ) -> Result<(), Stall> {
        if self.saved(subject).is_none() {
            self.record_shape(fd, subject)?;
        }
        let next_copy =
            |state: &mut Self| state.saved(subject).and_then(|saved| saved.next_copy(&range, reach));
        if let Some(copy) = next_copy(self) {
            self.with_reader(fd, subject.file, |state, reader| {
                Ok(state.record_bytes(reader, subject, copy))
            })??;
        }
        if next_copy(self).is_some() {
            return Err(Stall::Again);
        }
        Ok(self.scribe(subject.domain)?.pay_sync()?)
    }

    fn record_shape(&mut self, fd: BorrowedFd, subject: Subject) -> Result<(), Stall> {
        if subject.domain == Domain::Local && self.settings.layout.owner(&kernel_name(fd)?).is_none() {
            self.own_disk.allow_change(subject.domain, &kernel_name(fd)?);
        }
        // What was written until now will survive a rollback, whoever wrote it.
        let scribe = self.scribe(subject.domain)?;
        scribe.stamp(subject.file.0).around(|| ());
        let urgency = scribe.urgency(subject.file, &NO_BYTES);
        let (mut pen, path) = self.pen_and_name(fd, subject)?;
        let (file, status) = (subject.file, Status::of(fd)?);
        pen.note_device(status.inode().0);
        pen.write(Change::Reshaped { file, path, was: status.into() }, &[])?;
        let size_bytes = pen.first_size(file).unwrap_or(status.size_bytes());
        let size_bytes = if status.kind() == FileType::RegularFile { size_bytes } else { 0 };
        pen.finish(urgency.if_linked(status))?.files.insert(file, Saved::new(size_bytes));
        Ok(())
    }

    fn record_bytes(&mut self, reader: BorrowedFd, subject: Subject, range: Range<u64>) -> Result<(), Stall> {
        let urgency = self.scribe(subject.domain)?.urgency(subject.file, &range);
        let (mut pen, path) = self.pen_and_name(reader, subject)?;
        let (file, status) = (subject.file, Status::of(reader)?);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        read_or_zeros(reader, &mut bytes, range.start)?;
        let change = Change::Overwritten { file, path, offset: range.start, len_bytes: bytes.len() as u64 };
        pen.write(change, if bytes.iter().all(|byte| *byte == 0) { &[] } else { &bytes })?;
        if let Some(saved) = pen.finish(urgency.if_linked(status))?.files.get_mut(&file) {
            saved.add(range);
        }
        Ok(())
    }

    /// The name is looked up while the log is held, so that it is right for that place in it.
    fn pen_and_name(
        &mut self,
        fd: BorrowedFd,
        subject: Subject,
    ) -> Result<(Pen<'_>, Option<RawPath>), Stall> {
        self.scribe(subject.domain)?;
        let pen = self.scribes[subject.domain.index()].as_mut().expect("just checked").pen()?;
        if subject.is_remote {
            self.aliases.follow(pen.life(), &pen.head, page().epoch())?;
        }
        let name = match self.aliases.name_of(&self.settings.layout, fd, subject.file)? {
            None => self.aliases.search(&self.settings.layout, fd, subject.file)?,
            name => name,
        };
        Ok((pen, name.as_ref().map(RawPath::from)))
    }
}

/// Makes a call that changes the shape of `fd`'s file and its bytes in `range`, and does not block.
pub(super) fn change(fd: RawFd, range: Range<u64>, call: impl Fn() -> isize) -> isize {
    let subject = || known::subject(fd).or_else(|| known::link(known::borrow(fd)));
    turn::take(&[Target::Fd(fd)], || change_now(fd, subject(), range.clone(), &call))
}

/// As [`change`], for a call that names its file. `flags` may say not to follow a link. `call` is given a
/// path to use in place of the program's, which another rank may give to a different file at any moment.
pub(super) fn change_at(
    folder: RawFd,
    path: &CStr,
    flags: usize,
    range: Range<u64>,
    call: impl Fn(Option<&CStr>) -> isize,
) -> isize {
    let follows = flags as i32 & libc::AT_SYMLINK_NOFOLLOW == 0;
    // Closing a descriptor of this kind leaves the program's locks alone.
    let how = OFlags::PATH | OFlags::CLOEXEC | if follows { OFlags::empty() } else { OFlags::NOFOLLOW };
    turn::take(&[Target::Path(folder, path)], || {
        let fd = match rustix::fs::openat(known::borrow(folder), path, how, Mode::empty()) {
            Ok(fd) => fd,
            Err(errno) => return Ok(-errno.raw_os_error() as isize),
        };
        let (subject, pinned) = (known::classify(&State::lock(), fd.as_fd())?, pinned_path(fd.as_fd()));
        let subject = subject.or_else(|| known::link(fd.as_fd()));
        change_now(fd.as_raw_fd(), subject, range.clone(), &|| call(subject.map(|_| &*pinned)))
    })
}

pub(super) fn pinned_path(fd: BorrowedFd) -> CString {
    CString::new(magic_link(fd).into_os_string().into_encoded_bytes()).unwrap_or_default()
}

/// Makes a call that sets or removes the extended attribute `name`.
pub(super) fn relabel(target: Target, name: &CStr, call: impl Fn() -> isize) -> isize {
    turn::take(&[target], || {
        let path = match target {
            Target::Fd(fd) => pinned_path(known::borrow(fd)),
            Target::Path(_, path) => path.into(),
        };
        let Ok(fd) = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
            return Ok(call());
        };
        let (mut state, fd, name) = (State::lock(), fd.as_fd(), name.to_bytes());
        let Some(subject) = known::classify(&state, fd)? else { return Ok(call()) };
        state.protect(fd, subject, NO_BYTES)?;
        let (mut pen, path) = state.pen_and_name(fd, subject)?;
        pen.write(
            Change::Labelled {
                file: subject.file,
                path,
                name: name.into(),
                was: label(&magic_link(fd), name),
            },
            &[],
        )?;
        pen.then(Urgency::BeforeChange, || turn::leased(&call))
    })
}

fn change_now(
    fd: RawFd,
    subject: Option<Subject>,
    range: Range<u64>,
    call: &impl Fn() -> isize,
) -> Result<isize, Stall> {
    let Some(subject) = subject else { return Ok(call()) };
    let mut state = State::lock();
    state.protect(known::borrow(fd), subject, range)?;
    let stamp = state.scribe(subject.domain)?.stamp(subject.file.0);
    drop(state);
    stamp.on(call)
}
