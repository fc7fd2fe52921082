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
use cutline_guest::stack::with_room;
use cutline_guest::{CriticalSection, private};
use cutline_protocol::Epoch;
use cutline_undo::identity::{FileId, Status, identify};
use cutline_undo::reads::{Kept, Limit, Read};
use rustix::fd::{AsRawFd, BorrowedFd, RawFd};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// For one file between two cuts. Beyond that, any further change of the file stops redone work.
const HASHED_BYTES_MAX: u64 = 16 << 20;

static HAS_NOTED_INHERITED: AtomicBool = AtomicBool::new(false);

/// The version of a file that the notes or the snapshot prove.
#[derive(Clone, Copy, Default)]
pub(in super::super) struct Covered {
    size_bytes: u64,
    modified_ns: u64,
    /// See [`Read::is_as_opened`].
    is_as_opened: bool,
    /// The file's time of modification at the last cut.
    cut_ns: u64,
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

    /// Where the bytes begin that this does not prove.
    fn first_new_byte(&self, status: Status) -> u64 {
        if self.is(status) || self.size_bytes < status.size_bytes() { self.size_bytes } else { 0 }
    }

    /// The snapshot may never commit, and then proves nothing. So a change before the cut still needs its span.
    fn at_cut(self, status: Status) -> Self {
        let is_provable = status.size_bytes() - self.first_new_byte(status) <= HASHED_BYTES_MAX / 2;
        let mut next = Self { cut_ns: status.modified_ns(), ..Self::of(status) };
        if is_provable && !self.is_written && !self.is_final {
            (next.size_bytes, next.modified_ns, next.is_as_opened) =
                (self.size_bytes, self.modified_ns, self.is_as_opened);
        }
        next
    }

    fn is(&self, status: Status) -> bool {
        (self.size_bytes, self.modified_ns) == (status.size_bytes(), status.modified_ns())
    }
}

/// In the pause, for all the files that the rank has open.
pub(in super::super) fn note_open_at_cut(all: &[(RawFd, FileId, Status)]) {
    let watch = &mut *WATCH.lock();
    let covered = |file| watch.covered.get(&file).copied().unwrap_or_default();
    watch.covered = all.iter().map(|&(_, file, now)| (file, covered(file).at_cut(now))).collect();
    watch.open_at_cut = all.iter().map(|it| (it.0, it.1)).collect();
}

/// Comes after an open whose note proves the file as it is with `status`, or else only its start, as it was `grown_from`.
pub(super) fn handle_open(fd: RawFd, status: Status, grown_from: Option<&Read>) -> io::Result<()> {
    let Some(subject) = known::subject(fd)?.filter(|_| owns_memory()) else { return Ok(()) };
    note_inherited(fd)?;
    let noted_in = (!is_writable(borrow(fd))).then(|| page().epoch());
    let mut covered = Covered { noted_in, is_as_opened: true, ..Covered::of(status) };
    if let Some(first) = grown_from {
        (covered.size_bytes, covered.modified_ns) = (first.size_bytes, first.modified_ns);
    }
    // An older descriptor would get no copy of this version.
    let has_changed =
        WATCH.lock().covered.get(&subject.file).is_some_and(|it| !(it.is_as_opened && it.is(status)));
    let is_older = |it: &BorrowedFd| {
        it.as_raw_fd() != fd && Status::glance(it).is_ok_and(|it| it.inode() == status.inode())
    };
    if !(has_changed && !is_written(subject) && open_descriptors()?.iter().any(is_older)) {
        cover(subject.file, covered);
    }
    Ok(())
}

/// A program may have inherited descriptors of any version. So their files get an entry before its first open does.
fn note_inherited(opened: RawFd) -> io::Result<()> {
    if !HAS_NOTED_INHERITED.load(SeqCst) {
        for fd in open_descriptors()?
            .into_iter()
            .filter(|it| it.as_raw_fd() != opened && !private::is_ours(it.as_raw_fd()))
        {
            // Another thread may have closed it.
            if let Some(file) =
                Status::glance(fd).ok().filter(Status::is_regular).and_then(|_| identify(fd).ok())
            {
                WATCH.lock().covered.entry(file).or_default();
            }
        }
        HAS_NOTED_INHERITED.store(true, SeqCst);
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
        if all.len() >= FILES_MAX {
            all.clear();
            HAS_NOTED_INHERITED.store(false, SeqCst);
        }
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

/// Stops unless `fd` has each span that lost work has noted from `epoch` on. Its first version had `first_bytes`, and
/// the identity and time of modification `first`, or else is that of the cut. Returns whether there were any.
pub(super) fn check(
    state: &mut InputReplay,
    fd: BorrowedFd,
    epoch: Epoch,
    (first_bytes, first): (u64, Option<(FileId, u64)>),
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
    let at_cut = || {
        let watch = WATCH.lock();
        let original = watch.open_at_cut.get(&fd.as_raw_fd()).copied().unwrap_or(file);
        Some((original, watch.covered.get(&original)?.cut_ns))
    };
    // A copy of the first version may have taken its place.
    let (original, first_ns) = first.or_else(at_cut).unzip();
    let mut proved = std::collections::BTreeSet::from_iter(first_ns.map(|it| (first_bytes, it)));
    let spans =
        original.filter(|it| *it != file).into_iter().chain([file]).filter_map(|it| all.get(&it)).flatten();
    for (domain, incarnation, _, read) in
        spans.filter(|it| it.2 >= epoch && !settings().layout.excludes(&it.3.real))
    {
        let version = (read.size_bytes, read.modified_ns);
        let is_new = match read.kept {
            Kept::MAPPED => false,
            Kept::Span { start } if read.hash.is_some() && start < read.size_bytes => {
                proved.insert(version);
                true
            }
            _ if read.hash.is_none() && read.size_bytes > first_bytes => true,
            // The change was too large to be hashed.
            _ => {
                let is_large = read.size_bytes > HASHED_BYTES_MAX / 2;
                is_large && !read.is_as_opened && first_ns.is_some() && !proved.contains(&version)
            }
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
        let journal = settings().layout.nearest(*domain).1;
        // That the job has written the first version does not account for another that has come and gone.
        let is_put_back = first_ns == Some(now.modified_ns()) && first_ns != Some(read.modified_ns);
        let is_own = || {
            let is_undone =
                (is_put_back || read.file != file) && journal.has_lately_handled(None, read.file)?;
            io::Result::Ok(is_undone || (!is_put_back && ends::is_own(&journal, file, now)?))
        };
        if !is_there && !is_own()? {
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
            is_as_opened: then.is_as_opened && then.is(status),
            ..Covered::of(status)
        };
        let is_written = covered.is_written;
        let Some((domain, real)) = self.place_of_input(fd, file)? else {
            cover(file, Covered { is_final: true, ..covered });
            return Ok(());
        };
        let start = then.first_new_byte(status);
        let mut read = Read {
            kept: Kept::Span { start },
            is_own: true,
            is_as_opened: covered.is_as_opened,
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
        // Nothing else shows an edit that has been read through an older descriptor.
        let has_news = !then.is(status) || read.size_bytes > HASHED_BYTES_MAX / 2;
        let may_be_edit = has_news && !has_grown && !read.is_as_opened && read.is_unchanged;
        if (may_be_edit || (has_grown && !covered.is_synced)) && !is_written {
            self.sync(domain)?;
            covered.is_synced |= has_grown;
        }
        if has_grown && !is_written {
            page().reads.syncs(domain).mark(|| syncing::logs(domain))?;
        }
        cover(file, covered);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, UNIX_EPOCH};

    /// B993.
    #[test]
    fn a_cut_proves_no_change_since_it_may_never_commit() {
        let file = tempfile::tempfile().unwrap();
        let version = |size_bytes, seconds| {
            file.set_len(size_bytes).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
            Status::of(&file).unwrap()
        };
        let opened = Covered { is_as_opened: true, ..Covered::of(version(4, 1)) };
        for (now, start, is_as_opened) in
            [(version(4, 1), 4, true), (version(4, 2), 0, false), (version(6, 3), 4, false)]
        {
            let covered = opened.at_cut(now);
            assert_eq!(
                (covered.first_new_byte(now), covered.is_as_opened && covered.is(now)),
                (start, is_as_opened)
            );
        }
        assert!(!opened.at_cut(version(1 << 30, 4)).is_as_opened);
    }
}
