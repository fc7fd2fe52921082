//! Stops redone work if an open input has lost bytes that came after the cut or the open, and that lost work may have read.
//!
//! The snapshot, or the note of the open, proves only the first version. So a read that finds the file changed notes a
//! *span*: the new bytes, with their hash. When a rank gets the file back or opens it again, it must have all of those
//! spans. From then on [`super::edits`] watches it.

use super::super::kernel::{borrow, is_writable, open_descriptors};
use super::super::known::{self, Subject};
use super::super::process::{owns_memory, page, settings};
use super::super::readers;
use super::super::recorders::RECORDERS;
use super::edits::WATCH;
use super::{InputReplay, ends, gaps, stop, syncing};
use crate::read_counts::ENDS;
use cutline_guest::CriticalSection;
use cutline_guest::stack::with_room;
use cutline_protocol::Epoch;
use cutline_undo::identity::{FileId, Status, identify};
use cutline_undo::reads::{Kept, Limit, Read};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use std::io;

/// For one file between two cuts. Beyond that, any further change of the file stops redone work.
const HASHED_BYTES_MAX: u64 = 16 << 20;

/// The version of a file that the notes or the snapshot prove.
#[derive(Clone, Copy, Default)]
pub(in super::super) struct Covered {
    size_bytes: u64,
    modified_ns: u64,
    /// The epoch in which a note says that the file is being read. The rest is about that epoch.
    noted_in: Option<Epoch>,
    hashed_bytes: u64,
    is_synced: bool,
    /// Then only its greatest size is needed, which a rollback compares with the receipts.
    is_written: bool,
    /// It needs no more notes.
    is_final: bool,
}

impl Covered {
    pub(in super::super) fn of(status: Status) -> Self {
        Self { size_bytes: status.size_bytes(), modified_ns: status.modified_ns(), ..Self::default() }
    }

    fn suffices_for(&self, status: Status) -> bool {
        self.is_final || self.is(status) || (self.is_written && status.size_bytes() <= self.size_bytes)
    }

    fn is(&self, status: Status) -> bool {
        (self.size_bytes, self.modified_ns) == (status.size_bytes(), status.modified_ns())
    }
}

/// In the pause, for all the files that the rank has open.
pub(in super::super) fn note_open_at_cut(all: impl Iterator<Item = (FileId, Status)>) {
    WATCH.lock().covered = all.map(|(file, status)| (file, Covered::of(status))).collect();
}

/// Comes after an open whose note proves the file as it is with `status`, or else only its start, as it was `grown_from`.
pub(super) fn handle_open(fd: RawFd, status: Status, grown_from: Option<&Read>) -> io::Result<()> {
    let Some(subject) = known::subject(fd)? else { return Ok(()) };
    let noted_in = (!is_writable(borrow(fd))).then(|| page().epoch());
    let mut covered = Covered { noted_in, ..Covered::of(status) };
    if let Some(first) = grown_from {
        (covered.size_bytes, covered.modified_ns) = (first.size_bytes, first.modified_ns);
    }
    // An older descriptor would get no copy of this version.
    let has_changed = WATCH.lock().covered.get(&subject.file).is_some_and(|it| !it.is(status));
    let is_older = |it: &BorrowedFd| {
        it.as_raw_fd() != fd && Status::glance(it).is_ok_and(|it| it.inode() == status.inode())
    };
    if !(has_changed && !is_written(subject) && open_descriptors()?.iter().any(is_older)) {
        cover(subject.file, covered);
    }
    Ok(())
}

/// By this process, since its cut.
fn is_written(Subject { file, domain, .. }: Subject) -> bool {
    owns_memory() && RECORDERS.lock().get(&domain).is_some_and(|it| it.has_changed(file))
}

fn cover(file: FileId, covered: Covered) {
    /// A file that is forgotten only costs a note.
    const FILES_MAX: usize = 16384;
    if owns_memory() {
        let all = &mut WATCH.lock().covered;
        (all.len() >= FILES_MAX).then(|| all.pop_first());
        all.insert(file, covered);
    }
}

/// Comes after a read that has got bytes. It is cheap.
pub(super) fn may_need_note(fd: RawFd) -> bool {
    let _shield = CriticalSection::raise();
    with_room(|| {
        let file = match known::subject(fd) {
            Ok(Some(subject)) => subject.file,
            other => return other.is_err(),
        };
        let covered =
            WATCH.lock().covered.get(&file).copied().filter(|it| it.noted_in == Some(page().epoch()));
        !covered
            .is_some_and(|it| it.is_final || Status::cached(borrow(fd)).is_ok_and(|now| it.suffices_for(now)))
    })
}

/// Stops unless `fd` has each span that lost work has noted from `epoch` on. Its first version had `first_bytes`. Returns
/// whether there were any.
pub(super) fn check(
    state: &mut InputReplay,
    fd: BorrowedFd,
    epoch: Epoch,
    first_bytes: u64,
) -> io::Result<bool> {
    if state.lost_spans.is_none() {
        let mut all = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (domain, journal) in settings().layout.journals() {
            for (incarnation, epoch, read) in journal.lost_spans(settings().rank)? {
                all.entry(read.file).or_default().push((domain, incarnation, epoch, read));
            }
        }
        state.lost_spans = Some(all);
    }
    let Some(all) = state.lost_spans.as_ref().filter(|it| !it.is_empty()) else { return Ok(false) };
    let (file, mut has_any) = (identify(fd)?, false);
    let spans = all.get(&file).into_iter().flatten();
    for (domain, incarnation, _, read) in
        spans.filter(|it| it.2 >= epoch && !settings().layout.excludes(&it.3.real))
    {
        let is_new = match read.kept {
            Kept::Span { start } if read.hash.is_some() => start < read.size_bytes,
            _ => read.size_bytes > first_bytes,
        };
        if !is_new {
            continue;
        }
        let now = Status::of(fd)?;
        let is_untouched = (now.size_bytes(), now.modified_ns()) == (read.size_bytes, read.modified_ns);
        let is_there = match read.hash {
            // Only the first of them is synced.
            _ if gaps::has_come_after(*incarnation) && read.size_bytes > first_bytes && !is_untouched => {
                false
            }
            Some(_) => readers::with(file, fd, |reader| read.is_span_of(reader)).or_else(|error| {
                if error.kind() == io::ErrorKind::PermissionDenied { Ok(is_untouched) } else { Err(error) }
            })?,
            None => is_untouched,
        };
        if !is_there && !ends::is_own(&settings().layout.nearest(*domain).1, file, now)? {
            stop(
                &read.real,
                "that file had grown or changed while it was open, and has been changed again since",
            );
        }
        has_any |= is_there;
    }
    Ok(has_any)
}

impl InputReplay {
    /// Comes after a read that has got bytes, and before the program learns its result.
    pub(super) fn note_span(&mut self, fd: RawFd, subject: Subject) -> io::Result<()> {
        let (file, status, epoch) = (subject.file, Status::cached(borrow(fd))?, page().epoch());
        let then = WATCH.lock().covered.get(&file).copied().unwrap_or_default();
        let is_noted = then.noted_in == Some(epoch);
        if is_noted && then.suffices_for(status) {
            return Ok(());
        }
        let mut covered = Covered {
            noted_in: Some(epoch),
            hashed_bytes: if is_noted { then.hashed_bytes } else { 0 },
            is_synced: is_noted && then.is_synced,
            is_written: is_written(subject),
            ..Covered::of(status)
        };
        let is_written = covered.is_written;
        let Some((domain, real)) = self.place_of_input(fd, file)? else {
            cover(file, Covered { is_final: true, ..covered });
            return Ok(());
        };
        let start =
            if then.is(status) || then.size_bytes < status.size_bytes() { then.size_bytes } else { 0 };
        let mut read = Read {
            kept: Kept::Span { start },
            is_own: true,
            is_unchanged: ends::is_unchanged(domain, file)?,
            ..Read::of_file(&real.join(ENDS), &real, file, status)
        };
        covered.hashed_bytes += read.size_bytes - start;
        if !is_written && covered.hashed_bytes <= HASHED_BYTES_MAX {
            match readers::with(file, borrow(fd), |reader| read.take_hash_of_span(reader)) {
                // Its mode has been changed, and the program's own descriptor still serves.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
        // A large file's first span may have nothing new.
        covered.is_final = !is_written && read.hash.is_none() && start > 0;
        if covered.hashed_bytes > HASHED_BYTES_MAX && start == 0 {
            covered.hashed_bytes -= read.size_bytes;
        }
        self.append(domain, &read, (0, true, Limit::default()), &[])?;
        // After a power cut, that one note is enough to stop at any later change.
        let has_grown = then.modified_ns != 0 && then.size_bytes < read.size_bytes;
        if has_grown && !covered.is_synced && read.is_unchanged && !is_written {
            self.sync(domain)?;
            covered.is_synced = true;
        }
        if has_grown && !is_written {
            page().reads.syncs(domain).mark(|| syncing::logs(domain))?;
        }
        cover(file, covered);
        Ok(())
    }
}
