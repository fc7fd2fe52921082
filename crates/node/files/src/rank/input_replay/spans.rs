//! Stops redone work if an open input no longer has bytes that the lost work has read from it.
//!
//! The snapshot, or the note of the open, proves only the version that the file had then. So a read that gets any other bytes
//! notes their *span*, with its hash. When a rank gets the file back or repeats the open, it must have all those spans. From then on
//! [`super::edits`] watches it. Loads from a mapping cannot be noted, so a file that was mapped must not have been written at all.

use super::super::kernel::{borrow, open_descriptors};
use super::super::known::{self, Subject};
use super::super::process::{owns_memory, page, settings};
use super::super::readers;
use super::edits::WATCH;
use super::noting::COPY_BYTES_MAX;
use super::owners::{Owner, Owners, is_known_as_written};
use super::{InputReplay, answers, ends, gaps, inherited, syncing, what_is_at};
use crate::read_counts::ENDS;
use cutline_guest::CriticalSection;
use cutline_guest::stack::with_room;
use cutline_protocol::Epoch;
use cutline_undo::identity::{FileId, Status, identify, kernel_name};
use cutline_undo::reads::{Change, Kept, Limit, Lost, Own, Read, Version};
use rangemap::RangeSet;
use rustix::fd::{BorrowedFd, RawFd};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

/// A span is widened to such bounds, so that short reads need few notes.
const GRAIN_BYTES: u64 = COPY_BYTES_MAX[0];

/// What the notes or the snapshot prove of a file that the process has open.
#[derive(Clone, Default)]
pub(super) struct Proof {
    /// The file's size and time of modification, when it was last looked at.
    version: (u64, u64),
    bytes: RangeSet<u64>,
    /// See [`Kept::Span`].
    opened_ns: u64,
    /// The job is known to write it in this epoch, in which it therefore needs no proof.
    written_in: Option<Epoch>,
    mapped_in: Option<Epoch>,
    /// The last version of which a span has been synced.
    synced: Option<(u64, u64)>,
}

fn version(status: Status) -> (u64, u64) {
    (status.size_bytes(), status.modified_ns())
}

impl Proof {
    /// Of the first `size_bytes` of a file that has this `status`.
    fn new(status: Status, size_bytes: u64, opened_ns: u64) -> Self {
        let bytes = Some(0..size_bytes).into_iter().filter(|it| !it.is_empty()).collect();
        Self { version: version(status), bytes, opened_ns, ..Self::default() }
    }

    /// Forgets what may be outdated. A large file that has grown is taken to have been appended to.
    fn follow(&mut self, now: (u64, u64)) {
        let then = std::mem::replace(&mut self.version, now);
        if then != now && (now.0 <= then.0 || now.0 <= GRAIN_BYTES) {
            self.bytes.clear();
        }
    }

    /// The spans that a read of `range` needs.
    fn lacking(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let end = range.end.next_multiple_of(GRAIN_BYTES).min(self.version.0.max(range.end));
        let gaps = self.bytes.gaps(&(range.start / GRAIN_BYTES * GRAIN_BYTES..end)).collect::<Vec<_>>();
        gaps.into_iter().filter(|it| it.start < range.end && range.start < it.end).collect()
    }
}

fn set_proof(file: FileId, proof: Proof) {
    /// Beyond so many, those of files that have been closed are dropped.
    const FILES_STEP: usize = 4096;
    if !owns_memory() {
        return;
    }
    let is_new = WATCH.lock().proofs.insert(file, proof).is_none();
    let is_full = is_new && WATCH.lock().proofs.len().is_multiple_of(FILES_STEP);
    if let Some(Ok(open)) = is_full.then(open_descriptors) {
        let open = std::collections::BTreeSet::from_iter(open.into_iter().filter_map(|it| identify(it).ok()));
        WATCH.lock().proofs.retain(|file, _| open.contains(file));
    }
}

/// An open file has bytes that the rank had not got, which may be an answer.
fn note_new_bytes(real: &Path, file: FileId, status: Status) -> io::Result<()> {
    answers::handle_finding((real, &real.join(ENDS)), Some(Version::of(file, status)), answers::Lost::Nothing)
}

/// Comes after an open that has found `status`. Its note is that of the `lost` work, or else a new one.
pub(super) fn handle_open(fd: RawFd, status: Status, lost: Option<&Read>) -> io::Result<()> {
    let Some(subject) = known::subject(fd)? else { return Ok(()) };
    let (size_bytes, opened_ns) = lost.map_or(version(status), |it| (it.size_bytes, it.modified_ns));
    if status.size_bytes() > size_bytes {
        note_new_bytes(&kernel_name(borrow(fd))?, subject.file, status)?;
    }
    let last_ns =
        owns_memory().then(|| WATCH.lock().proofs.get(&subject.file).map(|it| it.opened_ns)).flatten();
    // Redone work would not get this version through an older descriptor.
    if last_ns == Some(opened_ns)
        || !inherited::has_older_descriptor((fd, subject), status, last_ns.is_some())?
    {
        set_proof(subject.file, Proof::new(status, size_bytes, opened_ns));
    }
    Ok(())
}

/// Comes after a read that has got bytes. It is cheap.
pub(super) fn may_need_note(fd: RawFd) -> bool {
    let _shield = CriticalSection::raise();
    with_room(|| {
        let file = match known::subject(fd) {
            Ok(Some(subject)) if owns_memory() => subject.file,
            other => return other.is_err(),
        };
        let known = WATCH.lock().proofs.get(&file).map(|it| {
            (it.written_in, Some(it.version).filter(|_| it.bytes.gaps(&(0..it.version.0)).next().is_none()))
        });
        known.is_none_or(|(written_in, proved)| {
            written_in != Some(page().epoch())
                && (proved.is_none() || proved != Status::cached(borrow(fd)).ok().map(version))
        })
    })
}

/// Comes before a file is mapped.
pub(in super::super) fn handle_mapping(fd: RawFd) -> isize {
    if known::may_be_file(fd) { ends::with_input(fd, |it, file| it.note_span(fd, file, None)) } else { 0 }
}

impl InputReplay {
    /// Comes before the program learns the result of a read of `range`, or else before it maps the file.
    pub(super) fn note_span(
        &mut self,
        fd: RawFd,
        subject @ Subject { file, .. }: Subject,
        range: Option<Range<u64>>,
    ) -> io::Result<()> {
        let (status, epoch) = (Status::cached(borrow(fd))?, Some(page().epoch()));
        // Nothing is known of a descriptor that a program has inherited.
        let known = WATCH.lock().proofs.get(&file).cloned();
        let inherit = || inherited::opened_ns(fd, file, status).map(|it| Proof::new(status, 0, it));
        let mut proof = known.map_or_else(inherit, Ok)?;
        proof.follow(version(status));
        let spans = range.as_ref().map(|it| proof.lacking(it));
        if proof.written_in == epoch || spans.as_ref().map_or(proof.mapped_in == epoch, Vec::is_empty) {
            return Ok(());
        }
        let Some((domain, real)) = self.place_of_input(fd, file)? else {
            set_proof(file, Proof { written_in: epoch, ..proof });
            return Ok(());
        };
        let opened_ns = proof.opened_ns;
        let note = |kept| Read { kept, is_own: true, ..Read::of_file(&real.join(ENDS), &real, file, status) };
        let mut notes = Vec::new();
        if is_known_as_written(fd, subject)? {
            // A rollback has to know that the job reads this file too.
            notes.push(note(Kept::ReadBack));
            proof = Proof { written_in: epoch, ..Proof::new(status, status.size_bytes(), opened_ns) };
        } else if let Some(spans) = spans {
            note_new_bytes(&real, file, status)?;
            for span in spans {
                let mut read =
                    Read { size_bytes: span.end, ..note(Kept::Span { start: span.start, opened_ns }) };
                match readers::with(file, borrow(fd), |reader| read.take_hash(reader)) {
                    // Its mode has been changed, and the program's own descriptor still serves.
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                    result => result?,
                }
                notes.push(read);
                proof.bytes.insert(span);
            }
            page().reads.syncs(domain).has_unsynced_input.store(true, SeqCst);
        } else {
            notes.push(note(Kept::Mapping { opened_ns }));
            proof.mapped_in = epoch;
            page().reads.syncs(domain).has_unsynced_input.store(true, SeqCst);
        }
        for read in &notes {
            self.append(domain, read, (0, true, Limit::default()), &[])?;
            (read.kept == Kept::ReadBack).then(|| self.sync_if_read_back(domain, read)).transpose()?;
        }
        // Nothing else would show after a power cut that this version has been used.
        if status.modified_ns() != opened_ns && notes.iter().any(|it| matches!(it.kept, Kept::Span { .. })) {
            match proof.synced.replace(version(status)) == Some(version(status)) {
                true => page().reads.syncs(domain).mark(|| syncing::logs(domain))?,
                false => self.sync(domain)?,
            }
        }
        set_proof(file, proof);
        Ok(())
    }

    /// For a file that a restored rank has got back, and that had `cut_bytes`. It may be a copy of the one that was open `then`.
    pub(super) fn check_restored(
        &mut self,
        fd: BorrowedFd,
        (then, cut_bytes): (Option<FileId>, u64),
    ) -> io::Result<()> {
        let (file, status) = (identify(fd)?, Status::cached(fd)?);
        let opened_ns = WATCH.lock().proofs.get(&file).map_or(status.modified_ns(), |it| it.opened_ns);
        set_proof(file, Proof::new(status, cut_bytes, opened_ns));
        if status.size_bytes() > cut_bytes {
            note_new_bytes(&kernel_name(fd)?, file, status)?;
        }
        if let Some(then) = then.filter(|it| *it != file) {
            let opened_ns = WATCH.lock().proofs.get(&then).map_or(opened_ns, |it| it.opened_ns);
            self.check_spans(fd, (then, opened_ns), page().epoch())?;
        }
        self.check_spans(fd, (file, opened_ns), page().epoch())
    }

    /// `fd` stands for the `original` that the lost work had open in `epoch`, and that had its time of modification `opened_ns`.
    pub(super) fn check_spans(
        &mut self,
        fd: BorrowedFd,
        (original, opened_ns): (FileId, u64),
        epoch: Epoch,
    ) -> io::Result<()> {
        self.lost()?;
        for lost in self.lost_spans.get(&original).into_iter().flatten().filter(|it| it.epoch >= epoch) {
            let (Kept::Span { opened_ns: then_ns, .. } | Kept::Mapping { opened_ns: then_ns }) =
                lost.entry.read.kept
            else {
                continue;
            };
            let is_of_another_open = || {
                let is_open = |it: &Read| it.is_file() && (it.file, it.modified_ns) == (original, then_ns);
                let opens = lost.journal.lost_notes(settings().rank, |it| is_open(&it.read));
                opens.map(|it| !it.is_empty())
            };
            if let Some(file) = find_change(fd, lost)?
                && (then_ns == opened_ns || !is_of_another_open()?)
                && Owners::read(lost, &Own::so_far(&lost.journal, settings().incarnation)?)?
                    .of_bytes(file, Status::cached(fd)?)?
                    == Owner::Other
            {
                super::stop_for_outsider(&format!(
                    "is redoing lost work that had {0} open or mapped, and that file has grown or changed, so it may not \
                     have the bytes that were read; add --exclude {0} to have it read what is there, or start anew with --fresh",
                    lost.entry.read.real.display()
                ));
            }
        }
        Ok(())
    }
}

/// The file that is not as the `lost` note says, if any.
fn find_change(fd: BorrowedFd, lost: &Lost) -> io::Result<Option<FileId>> {
    let read = &lost.entry.read;
    if let Kept::Mapping { opened_ns } = read.kept {
        let now = what_is_at(&read.real)?.filter(|it| it.0.id == read.file);
        let is_handled = || {
            Owners::read(lost, &Own::so_far(&lost.journal, settings().incarnation)?)?.has_handled(read.file)
        };
        let has_changed = |(file, now): (_, Status)| {
            let versions = [read.version(), Version::of(read.file, now)];
            io::Result::Ok(
                now.modified_ns() != read.modified_ns
                    || (now.size_bytes() == read.size_bytes
                        && lost.journal.change_between(versions, &file, &is_handled)? == Change::Hidden),
            )
        };
        let is_written = (read.modified_ns != opened_ns && read.modified_ns != Status::of(fd)?.modified_ns())
            || now.map_or(Ok(false), has_changed)?;
        return Ok(is_written.then_some(read.file));
    }
    let file = identify(fd)?;
    // A power cut can keep a new time, and take the bytes.
    let is_new = matches!(read.kept, Kept::Span { opened_ns, .. } if opened_ns != read.modified_ns)
        && read.hash.is_some();
    // Only the first span of each version is synced, so a large file may have had more that are lost.
    let may_lack_spans = is_new && read.size_bytes >= GRAIN_BYTES && gaps::has_come_after(lost.incarnation);
    if may_lack_spans && file == read.file && Status::of(fd)?.modified_ns() != read.modified_ns {
        return Ok(Some(file));
    }
    let is_there = (!is_new && file == read.file && Status::of(fd)?.modified_ns() == read.modified_ns)
        || readers::with(file, fd, |reader| read.is_start_of(reader, &lost.journal))
            .or_else(|it| if it.kind() == io::ErrorKind::PermissionDenied { Ok(false) } else { Err(it) })?;
    Ok((!is_there).then_some(file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_may_be_new_need_a_span() {
        const LARGE: u64 = 4 * GRAIN_BYTES;
        for (then_bytes, now, read, span) in [
            (4, (4, 1), 0..4, None),
            (4, (4, 2), 1..2, Some(0..4)),
            (4, (6, 2), 0..1, Some(0..6)),
            (LARGE, (LARGE + 9, 2), 0..LARGE, None),
            (LARGE, (LARGE + 9, 2), 7..LARGE + 1, Some(LARGE..LARGE + 9)),
            (LARGE, (LARGE, 2), GRAIN_BYTES + 1..GRAIN_BYTES + 2, Some(GRAIN_BYTES..2 * GRAIN_BYTES)),
        ] {
            let bytes = std::iter::once(0..then_bytes).collect();
            let mut proof = Proof { version: (then_bytes, 1), bytes, ..Proof::default() };
            proof.follow(now);
            assert_eq!(proof.lacking(&read), Vec::from_iter(span));
        }
    }
}
