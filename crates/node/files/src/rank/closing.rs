//! Closing a descriptor, which ends the process's changes to its file and drops its locks on it.

use super::kernel::{borrow, open_descriptors, raw};
use super::known::{self, Subject};
use super::operation;
use super::process::{is_rank, owns_memory, page, settings};
use super::readers::{self, Reason};
use super::{contents, locks, recorders};
use cutline_guest::stack::with_room;
use cutline_guest::{CriticalSection, fd_owner, private};
use cutline_undo::Progress;
use cutline_undo::identity::Inode;
use rustix::fd::{AsRawFd, RawFd};
use rustix::fs::OFlags;
use std::io;
use std::sync::atomic::Ordering::SeqCst;

/// In place of a result: the call has not been made yet. No system call returns this.
const STILL_COPYING: isize = isize::MIN;

/// Programs that close every descriptor are told that ours were not open.
pub(super) fn close(fd: RawFd) -> isize {
    if private::is_ours(fd) {
        return -libc::EBADF as isize;
    }
    closing(fd, || raw(libc::SYS_close, [fd as usize, 0, 0, 0, 0, 0]))
}

/// Makes a call that closes `fd`.
pub(super) fn closing(fd: RawFd, call: impl Fn() -> isize) -> isize {
    super::input_replay::check_closed(fd);
    let call = || {
        known::forget(fd);
        let result = call();
        known::forget(fd);
        result
    };
    let (flags, may_unlock) = {
        let _shield = CriticalSection::raise();
        let flags = rustix::fs::fcntl_getfl(borrow(fd)).unwrap_or(OFlags::PATH);
        (flags, locks::may_hold_any() && with_room(|| !matches!(locks::subject(fd), Ok(None))))
    };
    let is_writable = flags.intersects(OFlags::RWMODE);
    if flags.contains(OFlags::PATH) || !(may_unlock || (is_writable && known::may_be_file(fd))) {
        return call();
    }
    // A network client sends its writes now, and a cut must not come before they have arrived.
    let attempt = || {
        if !owns_memory() {
            return Ok(call());
        }
        if is_writable && has_more_to_copy(fd)? {
            return Ok(STILL_COPYING);
        }
        let lockable = if locks::may_hold_any() { locks::subject(fd)? } else { None };
        // A lock of `fcntl` goes with any descriptor for its file, and the other kinds with their own.
        let was_locked = lockable.filter(|it| readers::is_kept(it.file, Reason::Locked));
        let may_be_locked =
            was_locked.is_some() || (locks::ever_locked_by_fcntl() && known::subject(fd)?.is_none());
        if let Some(subject) = lockable
            && (may_be_locked || !locks::held_by(borrow(fd)).is_ok_and(|it| it.is_empty()))
        {
            locks::claim(subject, &(0..u64::MAX))?;
        }
        lockable.map_or(Ok(()), |it| super::mapped_locks::note_closing(fd, it.file))?;
        let written = known::subject(fd)?.filter(|_| is_writable);
        if let Some(subject) = written {
            // It may have been open at the cut, and the checkpointer would come too late to pin it.
            let is_unsealed = page().epoch().0 > 0 && page().prepared.load(SeqCst) == page().epoch().0;
            if is_unsealed && is_rank() && recorders::open_output(subject.domain, subject.file).is_none() {
                let _ = super::snapshot::record_output(borrow(fd), None);
            }
            close_watched(fd, subject)?;
            // The program's close must succeed whatever becomes of this. The file then counts as open for longer.
            let _ = end_change(fd, subject);
        }
        let result = contents::fail_if_unsent(written, call());
        if let Some(subject) = was_locked.filter(|_| result != -libc::EBADF as isize) {
            // With the recorder held, since another thread may be reading old bytes through it.
            let _recorders = recorders::RECORDERS.lock();
            readers::release(subject.file, Reason::Locked);
        }
        Ok(result)
    };
    // Each part of a copy is an operation of its own, so that no cut waits for more than one.
    loop {
        match operation::change(&[], attempt) {
            STILL_COPYING => {}
            result => return result,
        }
    }
}

/// No script takes such a file, so it needs no copy.
pub(super) fn is_temporary(domain: crate::places::Domain) -> bool {
    settings().layout.travelling().any(|(it, top)| it == domain && top.role.is_temporary())
}

/// Copies the next part of a large output.
fn has_more_to_copy(fd: RawFd) -> io::Result<bool> {
    let is_output = |it: &Subject| {
        !is_temporary(it.domain)
            && recorders::open_output(it.domain, it.file).is_some()
            && !readers::is_kept(it.file, Reason::Mapped)
    };
    let (Some(subject), fd) = (known::subject(fd)?.filter(is_output), borrow(fd)) else { return Ok(false) };
    let progress = recorders::with(subject.domain, |recorder| {
        if !recorder.was_open_at_cut(subject.file) {
            return Ok(Progress::Done);
        }
        contents::record(recorder, fd, subject)?;
        recorder.copy_before_close(&Inode::new(fd)?, || readers::lend(subject.file, fd))
    });
    match progress {
        Err(error) if !page().is_leased() => Err(error),
        // The program's close must succeed whatever becomes of this.
        progress => Ok(progress.is_ok_and(|it| it == Progress::MoreToSave)),
    }
}

/// Fails if what the process has written has gone to a file that cannot be given its name back.
fn close_watched(fd: RawFd, subject: Subject) -> io::Result<()> {
    if settings().watched.is_empty() || recorders::open_output(subject.domain, subject.file).is_none() {
        return Ok(());
    }
    let (file, is_mapped) = (Inode::new(borrow(fd))?, readers::is_kept(subject.file, Reason::Mapped));
    recorders::with(subject.domain, |recorder| match is_mapped {
        true => recorder.hold_watched(&file).map(drop),
        false => recorder.before_closing_watched(&file),
    })
}

/// Notes how the file is left, so that a later edit by somebody else shows, and makes it fit for `gzip`.
fn end_change(fd: RawFd, subject: Subject) -> io::Result<()> {
    if recorders::open_output(subject.domain, subject.file).is_none()
        || readers::is_kept(subject.file, Reason::Mapped)
    {
        return Ok(());
    }
    recorders::with(subject.domain, |recorder| {
        // Another thread may be writing through another descriptor.
        if operation::is_the_only_one() {
            contents::record(recorder, borrow(fd), subject)?;
            // A rollback counts on the bytes of a closed file, which a server may not have been sent, or may refuse.
            if subject.is_remote {
                contents::send(borrow(fd), "at the close of a file")?;
            }
            recorder.end_change(subject.file, borrow(fd))?;
            if recorder.release_pins(subject.file, borrow(fd))? {
                page().closed_outputs.add(subject.file);
            }
        }
        Ok(())
    })
}

/// `close_range`, which has to go round our own descriptors.
pub(super) fn close_range(first: u32, last: u32, flags: usize) -> isize {
    if first > last {
        return -libc::EINVAL as isize;
    }
    let open = {
        let _shield = CriticalSection::raise();
        open_descriptors()
    };
    let Ok(open) = open else { return -libc::ENOMEM as isize };
    let inside = open.iter().map(AsRawFd::as_raw_fd).filter(|fd| (first..=last).contains(&(*fd as u32)));
    for fd in inside.filter(|fd| !private::is_ours(*fd) && !fd_owner::is_unclaimed(*fd)) {
        match flags as u32 & libc::CLOSE_RANGE_CLOEXEC {
            0 => {
                fd_owner::note_closing(fd);
                close(fd)
            }
            _ => raw(
                libc::SYS_fcntl,
                [fd as usize, libc::F_SETFD as usize, libc::FD_CLOEXEC as usize, 0, 0, 0],
            ),
        };
    }
    0
}
