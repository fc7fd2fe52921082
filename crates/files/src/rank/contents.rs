//! Records a file's shape and old bytes before they change.
//!
//! The first change in an epoch records the size, and that covers all appending. Bytes below that size are
//! copied when they are first overwritten, some more than needed, because each copy waits for the disk.

use super::known::{self, Subject};
use super::scribe::Pen;
use super::state::{State, name_of};
use super::turn::{self, Stall, Target};
use crate::identity::{RawPath, Status};
use crate::journal::read_or_zeros;
use crate::journal::record::Change;
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use rustix::fs::{FileType, Mode, OFlags};
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::Range;

const GRAIN_BYTES: u64 = 64 << 10;
/// The most that is copied without giving a cut its chance.
const COPY_BYTES_MAX: u64 = 4 << 20;

pub(super) const NO_BYTES: Range<u64> = 0..0;

/// How much is copied beside the bytes that are asked for.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    Generous,
    /// The bytes next to them may be in the mapping of a rank that has not cut yet.
    Exact,
}

/// How much of one file can be undone already.
pub(super) struct Saved {
    /// What lies beyond this did not exist at the cut.
    pub size_bytes: u64,
    /// Ends by starts. They neither overlap nor touch.
    ranges: BTreeMap<u64, u64>,
}

impl Saved {
    pub(super) fn new(size_bytes: u64) -> Self {
        Self { size_bytes, ranges: BTreeMap::new() }
    }

    /// What to copy next so that `wanted` can be overwritten. The longer a run of saved bytes is, the further
    /// the copy reads ahead of it.
    fn next_copy(&self, wanted: &Range<u64>, reach: Reach) -> Option<Range<u64>> {
        let before = self.ranges.range(..=wanted.start).next_back().map_or(0..0, |(start, end)| *start..*end);
        let (start, needed_end) = (wanted.start.max(before.end), wanted.end.min(self.size_bytes));
        if start >= needed_end {
            return None;
        }
        let run_bytes = if before.end >= wanted.start { before.end - before.start } else { 0 };
        let (start, end) = match reach {
            Reach::Exact => (start, needed_end),
            Reach::Generous => (
                before.end.max(start / GRAIN_BYTES * GRAIN_BYTES),
                needed_end.max(start + run_bytes).next_multiple_of(GRAIN_BYTES),
            ),
        };
        let next_saved = self.ranges.range(start..).next().map_or(u64::MAX, |(start, _)| *start);
        Some(start..end.min(start + COPY_BYTES_MAX).min(next_saved).min(self.size_bytes))
    }

    fn add(&mut self, copied: Range<u64>) {
        let before = self.ranges.range(..copied.start).next_back().filter(|(_, end)| **end == copied.start);
        let start = before.map_or(copied.start, |(start, _)| *start);
        let end = self.ranges.remove(&copied.end).unwrap_or(copied.end);
        self.ranges.insert(start, end);
    }
}

impl State {
    /// The bytes below which `subject` needs protection, if its shape is on record.
    pub(super) fn size_at_cut(&mut self, subject: Subject) -> Option<u64> {
        Some(self.saved(subject)?.size_bytes)
    }

    fn saved(&mut self, subject: Subject) -> Option<&mut Saved> {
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
        next_copy(self).map_or(Ok(()), |_| Err(Stall::Again))
    }

    fn record_shape(&mut self, fd: BorrowedFd, subject: Subject) -> Result<(), Stall> {
        // What was written until now will survive a rollback, whoever wrote it.
        self.scribe(subject.domain)?.stamp(subject.file.0).around(|| ());
        let (mut pen, path) = self.pen_and_name(fd, subject)?;
        let (file, status) = (subject.file, Status::of(fd)?);
        pen.write(Change::Reshaped { file, path, was: status.into() }, &[])?;
        let size_bytes = pen.first_size(file).unwrap_or(status.size_bytes());
        let size_bytes = if status.kind() == FileType::RegularFile { size_bytes } else { 0 };
        // A file with no link at all is gone when the power is.
        pen.finish(status.links() > 0)?.files.insert(file, Saved::new(size_bytes));
        Ok(())
    }

    fn record_bytes(&mut self, reader: BorrowedFd, subject: Subject, range: Range<u64>) -> Result<(), Stall> {
        let (mut pen, path) = self.pen_and_name(reader, subject)?;
        let (file, status) = (subject.file, Status::of(reader)?);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        read_or_zeros(reader, &mut bytes, range.start)?;
        let change = Change::Overwritten { file, path, offset: range.start, len_bytes: bytes.len() as u64 };
        pen.write(change, if bytes.iter().all(|byte| *byte == 0) { &[] } else { &bytes })?;
        if let Some(saved) = pen.finish(status.links() > 0)?.files.get_mut(&file) {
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
        let pen = self.scribes[subject.domain as usize].as_mut().expect("just checked").pen()?;
        let name = name_of(&self.settings.layout, &self.linked_as, fd, subject.file)?;
        Ok((pen, name.as_ref().map(RawPath::from)))
    }
}

/// Makes a call that changes the shape of `fd`'s file and its bytes in `range`, and does not block.
pub(super) fn change(fd: RawFd, range: Range<u64>, call: impl Fn() -> isize) -> isize {
    turn::take(&[Target::Fd(fd)], || change_now(fd, known::subject(fd), range.clone(), &call))
}

/// As [`change`], for a call that names its file. `flags` may say not to follow a link.
pub(super) fn change_at(
    folder: RawFd,
    path: &CStr,
    flags: usize,
    range: Range<u64>,
    call: impl Fn() -> isize,
) -> isize {
    let follow =
        if flags as i32 & libc::AT_SYMLINK_NOFOLLOW != 0 { OFlags::NOFOLLOW } else { OFlags::empty() };
    turn::take(&[Target::Path(folder, path)], || {
        // Closing a descriptor of this kind leaves the program's locks alone.
        match rustix::fs::openat(
            known::borrow(folder),
            path,
            OFlags::PATH | OFlags::CLOEXEC | follow,
            Mode::empty(),
        ) {
            Ok(fd) => {
                let subject = known::classify(&State::lock(), known::borrow(fd.as_raw_fd()))?;
                change_now(fd.as_raw_fd(), subject, range.clone(), &call)
            }
            Err(errno) => Ok(-errno.raw_os_error() as isize),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    fn cover(saved: &mut Saved, wanted: Range<u64>) -> Vec<Range<u64>> {
        std::iter::from_fn(|| {
            saved.next_copy(&wanted, Reach::Generous).inspect(|copy| saved.add(copy.clone()))
        })
        .collect()
    }

    #[test]
    fn every_old_byte_is_copied_before_it_changes_and_none_twice() {
        const SIZE_BYTES: u64 = (40 << 20) + 123;
        let (mut saved, mut copies, mut random) = (Saved::new(SIZE_BYTES), Vec::new(), 1u64);
        for _ in 0..400 {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let start = (random >> 20) % (SIZE_BYTES + 99_000);
            let wanted = start..start + (random >> 50) * (random >> 60);
            copies.extend(cover(&mut saved, wanted.clone()));
            let overlap =
                |copy: &Range<u64>| copy.end.min(wanted.end).saturating_sub(copy.start.max(wanted.start));
            assert_eq!(copies.iter().map(overlap).sum::<u64>(), overlap(&(0..SIZE_BYTES)));
        }
        copies.extend(cover(&mut saved, 0..u64::MAX));
        assert_eq!(copies.iter().map(|copy| copy.end - copy.start).sum::<u64>(), SIZE_BYTES);
    }

    #[test]
    fn rewriting_a_file_in_small_steps_waits_for_the_disk_seldom() {
        let mut saved = Saved::new(64 << 20);
        let copies: usize =
            (0..64 << 8).map(|page| cover(&mut saved, page << 12..(page + 1) << 12).len()).sum();
        assert!(copies < 30, "{copies} copies");
    }
}
