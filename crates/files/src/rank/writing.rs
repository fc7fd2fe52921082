//! One call that writes to a file: what has to be recorded first, and how it stands to a cut.

use super::conflicts::Target;
use super::contents;
use super::kernel::borrow;
use super::known::{self, Subject};
use super::operation::{self, Cut, Stall, leased};
use super::process::owns_memory;
use super::recorders;
use cutline_undo::Reach;
use rustix::fd::{BorrowedFd, RawFd};
use rustix::fs::OFlags;
use std::cell::Cell;
use std::io;

/// A call that writes up to `len` bytes to `fd`.
#[derive(Clone, Copy)]
pub(super) struct Write<'a> {
    pub fd: RawFd,
    /// None for where the descriptor stands.
    pub offset: Option<u64>,
    pub len: usize,
    /// Empty for a copy from another descriptor, which cannot append.
    pub memory: &'a [libc::iovec],
}

impl Write<'_> {
    /// For a call that cannot be made twice, such as a copy from `source`.
    pub(super) fn once(self, source: Option<RawFd>, call: impl Fn() -> isize) -> isize {
        let targets = [Target::Fd(self.fd), Target::Fd(source.unwrap_or(self.fd))];
        operation::change(&targets[..1 + usize::from(source.is_some())], || {
            self.attempt(&Cell::new(None), &call)
        })
    }

    /// For a call that writes from memory. `again` writes so many of the same bytes at the offset that it is given.
    pub(super) fn repeatable(self, call: impl Fn() -> isize, again: impl Fn(u64, usize) -> isize) -> isize {
        if rustix::fs::fcntl_getfl(borrow(self.fd)).is_ok_and(|flags| flags.contains(OFlags::APPEND)) {
            return self.once(None, call);
        }
        let start = Cell::new(None);
        match operation::overwrite(&[Target::Fd(self.fd)], || self.attempt(&start, &call)) {
            (count @ 1.., Some(Cut::Restored)) => {
                start.get().map_or(count, |start| again(start, count as usize))
            }
            (count @ 1.., Some(Cut::Passed)) => {
                start.get().inspect(|start| self.note_after_cut(*start..start + count as u64));
                count
            }
            (result, _) => result,
        }
    }

    /// A rollback to the cut that a write has straddled undoes it, and would not know the bytes for the job's.
    fn note_after_cut(self, range: std::ops::Range<u64>) {
        let _shield = cutline_guest::Shield::raise();
        if let Ok(Some(subject)) = known::subject(self.fd) {
            // Without the note, such a rollback only keeps a needless copy.
            let _ = recorders::with(subject.domain, |it| it.expect_write(subject.file, &range, false));
        }
    }

    /// Notes in `start` where the bytes go, unless they are appended.
    fn attempt(self, start: &Cell<Option<u64>>, call: &impl Fn() -> isize) -> Result<isize, Stall> {
        let (Some(subject), fd) = (known::subject(self.fd)?, borrow(self.fd)) else { return Ok(call()) };
        let flags = rustix::fs::fcntl_getfl(fd)?;
        let result = match (flags.intersects(OFlags::RWMODE), flags.contains(OFlags::APPEND)) {
            (false, _) => return Ok(call()),
            (true, true) => self.append(fd, subject, call)?,
            (true, false) => self.overwrite(fd, subject, start, call)?,
        };
        contents::send_to_server(fd, subject);
        Ok(result)
    }

    /// Notes where the bytes land, so that a rollback can tell them from those that another job appends.
    fn append(self, fd: BorrowedFd, subject: Subject, call: &impl Fn() -> isize) -> Result<isize, Stall> {
        recorders::with(subject.domain, |recorder| {
            contents::record(recorder, fd, subject)?;
            recorder.claim_end(subject.file)?;
            // A call with an offset of its own appends too, but does not tell where.
            recorder.begin_change(subject.file, fd, self.offset.is_none())?;
            recorder.expect_append(subject.file, self.len as u64)?;
            let result = leased(call);
            let count = result.as_ref().map_or(0, |count| (*count).max(0) as u64);
            let byte = |piece: libc::iovec| {
                // SAFETY: only the first `count` bytes are looked at, and the kernel has just read those.
                (0..piece.iov_len).map(move |at| unsafe { &*piece.iov_base.cast::<u8>().add(at) })
            };
            let bytes = self.memory.iter().copied().flat_map(byte);
            // The bytes have been written. If this fails, they count as a write under way until the next append.
            let _ = rustix::fs::tell(fd).map(|end| recorder.note_append(subject.file, (end, count), bytes));
            if count > 0 && subject.is_remote && owns_memory() {
                // If this fails, a rollback only cannot tell whose the log's last lines are.
                let _ = recorder.finish_append(subject.file, || contents::send(fd, "after an append"));
            }
            result
        })
    }

    fn overwrite(
        self,
        fd: BorrowedFd,
        subject: Subject,
        start: &Cell<Option<u64>>,
        call: &impl Fn() -> isize,
    ) -> Result<isize, Stall> {
        let done = recorders::with(subject.domain, |recorder| {
            let size_at_cut = contents::record(recorder, fd, subject)?;
            let offset = self.offset.map_or_else(|| rustix::fs::tell(fd), Ok)?;
            let range = offset..offset.saturating_add(self.len as u64);
            contents::save(recorder, (subject.file, fd), &range, Reach::Generous)?;
            if range.end > size_at_cut {
                recorder.claim_end(subject.file)?;
            }
            recorder.begin_change(subject.file, fd, false)?;
            recorder.expect_write(subject.file, &range, false)?;
            recorder.note_write(subject.file, &range);
            start.set(Some(offset));
            // With the recorder still held, so that no other thread's write moves the descriptor's offset.
            (self.offset.is_none() && offset < size_at_cut).then(|| leased(call)).transpose()
        })?;
        let result = done.map_or_else(|| leased(call), Ok)?;
        if result > 0 && !subject.is_remote && owns_memory() {
            // The bytes have been written. If this fails, another program's write may go unnoticed.
            let _ = recorders::with(subject.domain, |recorder| {
                io::Result::Ok(operation::is_the_only_one().then(|| recorder.begin_idling(subject.file)))
            });
        }
        Ok(result)
    }
}
