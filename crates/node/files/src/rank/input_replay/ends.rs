//! Shows redone work the end of an open input where the lost work has seen it, although somebody has appended since.
//!
//! A rank *sees the end* of a file when a read comes out short, and when it asks for the size. Those sightings are
//! numbered and noted like opens. Until it has repeated one, redone work finds the file as long as it was then. Every read
//! that came before that sighting was within this length, so it gets the same bytes too.
//!
//! The notes are never waited for. Where they may be lost, [`super::edits`] stops at any growth.

use super::super::kernel::borrow;
use super::super::known::{self, Subject};
use super::super::operation;
use super::super::process::{page, settings};
use super::owners::{Owner, Owners, of_names};
use super::{
    Answer, InputReplay, domain_of_input, edits, growth, is_input, may_have_lost, spans, stamp, stop,
    syncing, with,
};
use crate::places::Domain;
use crate::read_counts::ENDS;
use cutline_undo::identity::{FileId, Medium, Status, kernel_name};
use cutline_undo::reads::{Kept, Lost, Own, Read};
use rustix::fd::RawFd;
use rustix::fs::OFlags;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// A file as a sighting has found it.
#[derive(Clone, Copy)]
pub(in super::super) struct End {
    pub size_bytes: u64,
    pub modified_ns: u64,
    pub mode: u32,
    pub has_name: bool,
}

impl End {
    fn of(read: &Read) -> Self {
        Self { size_bytes: read.size_bytes, modified_ns: read.modified_ns, mode: read.mode, has_name: false }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(in super::super) enum Reading {
    /// It comes out short only at the end, and can be given a smaller length.
    Plain,
    /// Likewise, and what it has read too much can be taken back.
    IntoMemory,
    /// Its length cannot be changed.
    Fixed,
    /// It can also come out short because a pipe is full.
    IntoPipe,
}

/// Makes a `call` that reads so many bytes, of the `len` that the program wants, at `offset` or where `fd` stands.
#[inline(never)] // Its frame would lie on the program's stack during every other call too.
pub(in super::super) fn read_within(
    (fd, offset, len): (RawFd, Option<u64>, usize),
    kind: Reading,
    call: impl FnOnce(usize) -> isize,
) -> isize {
    let position = |count: u64| offset.map_or_else(|| rustix::fs::tell(borrow(fd)), |it| Ok(it + count));
    let mut allowed = len;
    if may_have_lost() && kind != Reading::Fixed {
        let shorten = |it: &mut InputReplay, file| {
            allowed = match it.former_end(fd, file)? {
                // A direct read takes only whole blocks.
                Some(end) if !rustix::fs::fcntl_getfl(borrow(fd))?.contains(OFlags::DIRECT) => {
                    end.size_bytes.saturating_sub(position(0)?).min(len as u64) as usize
                }
                _ => len,
            };
            Ok(())
        };
        if let error @ ..0 = with_input(fd, shorten) {
            return error;
        }
    }
    let result = call(allowed);
    let Ok(mut count) = u64::try_from(result) else { return result };
    let mut is_at_end = count < len as u64 && (count == 0 || kind != Reading::IntoPipe);
    let may_be_new = count > 0 && spans::may_need_note(fd);
    let needs_note = is_at_end || may_be_new;
    let settle = |it: &mut InputReplay, file: Subject| {
        // A restore may have come since the length was chosen.
        if kind == Reading::IntoMemory
            && count > 0
            && let Some(end) = it.former_end(fd, file)?
            && let excess @ 1.. = position(count)?.saturating_sub(end.size_bytes).min(count)
            && !rustix::fs::fcntl_getfl(borrow(fd))?.contains(OFlags::DIRECT)
        {
            if offset.is_none() {
                rustix::fs::seek(borrow(fd), rustix::fs::SeekFrom::Current(-(excess as i64)))?;
            }
            (count, is_at_end) = (count - excess, true);
        }
        let reached = position(count)?;
        if count > 0 && it.former_end(fd, file)?.is_some_and(|end| reached > end.size_bytes) {
            return Err(has_grown(fd));
        }
        if may_be_new && count > 0 {
            it.note_span(fd, file, Some(reached.saturating_sub(count)..reached))?;
        }
        if is_at_end { it.note_end(fd, file, reached) } else { Ok(()) }
    };
    match if needs_note || may_have_lost() { with_input(fd, settle) } else { 0 } {
        error @ ..0 => error,
        _ => count as isize,
    }
}

/// Comes after a call that has told the program of the end of `fd`, with this `result`. `told_bytes` is the size that
/// follows from it, if any does. `mend` gives the result for an earlier end, or None if it cannot.
pub(in super::super) fn handle_size(
    (fd, result): (RawFd, isize),
    told_bytes: Option<u64>,
    mut mend: impl FnMut(End) -> Option<isize>,
) -> isize {
    let mut mended = result;
    let settle = |it: &mut InputReplay, file: Subject| {
        edits::check_read(fd, file)?;
        let told_bytes =
            told_bytes.map_or_else(|| Status::cached(borrow(fd)).map(|it| it.size_bytes()), Ok)?;
        if let Some(end) = it.former_end(fd, file)?.filter(|it| it.size_bytes < told_bytes) {
            mended = mend(end).ok_or_else(|| has_grown(fd))?;
        } else if let Some(end) = it.former_attributes(fd, file)? {
            mended = mend(end).unwrap_or(result);
        }
        if let Some(end) = it.former_name(fd, file)?.filter(|it| it.size_bytes <= told_bytes) {
            mended = mend(end).unwrap_or(mended);
        }
        it.note_end(fd, file, told_bytes)
    };
    match if result >= 0 && known::may_be_file(fd) { with_input(fd, settle) } else { 0 } {
        error @ ..0 => error,
        _ => mended,
    }
}

/// The ranks need not be in the same order as they were.
fn is_own(lost: &Lost, file: FileId, now: Status) -> io::Result<bool> {
    let so_far = Own::so_far(&lost.journal, settings().incarnation)?;
    Ok(Owners::read(lost, &so_far)?.of_bytes(file, now)? != Owner::Other)
}

/// A restored rank gets a file that has lost its name from the journal.
fn has_name(fd: RawFd) -> io::Result<bool> {
    let name = kernel_name(borrow(fd))?;
    Ok(!name.as_os_str().as_encoded_bytes().ends_with(b" (deleted)")
        && settings().layout.owner(&name).is_none())
}

fn has_grown(fd: RawFd) -> io::Error {
    match kernel_name(borrow(fd)) {
        Ok(name) => io::Error::from_raw_os_error(-stop(&name, "that file has grown since") as i32),
        Err(error) => error,
    }
}

/// Runs `work` if `fd` is open for reading a regular file that is not excluded. An error comes back negated.
pub(super) fn with_input(
    fd: RawFd,
    mut work: impl FnMut(&mut InputReplay, Subject) -> io::Result<()>,
) -> isize {
    let mut attempt = || {
        if let Some(file) = known::subject(fd)?
            && Status::glance(borrow(fd))?.is_regular()
            && !rustix::fs::fcntl_getfl(borrow(fd))?.intersects(OFlags::WRONLY | OFlags::PATH)
        {
            with(|it| work(it, file))?;
        }
        io::Result::Ok(0)
    };
    match operation::change(&[], || Ok(attempt()?)) {
        operation::JOB_HAS_ENDED => 0,
        result => result,
    }
}

impl InputReplay {
    /// The lost work's next sighting of `file`. Its identity counts first, since a script may have renamed it.
    fn next_sighting(&mut self, fd: RawFd, file: FileId) -> io::Result<Option<Arc<Lost>>> {
        if !may_have_lost() {
            return Ok(None);
        }
        if self.lost_ends.is_none() {
            let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
            for (key, all) in self.lost()?.iter().filter(|(key, _)| key.ends_with(ENDS)) {
                all.iter().for_each(|it| _ = keys.entry(it.entry.read.file).or_default().insert(key.clone()));
            }
            self.lost_ends = Some(keys);
        }
        let keys = self.lost_ends.iter().filter_map(|it| it.get(&file)).flatten();
        let is_to_come = |it: &&Arc<Lost>| it.entry.read.file == file && super::is_to_come(&it.entry);
        let first_of = |key| {
            self.lost.as_ref()?.get(key)?.iter().filter(is_to_come).min_by_key(|it| it.entry.numbers.start)
        };
        let Some(next) = keys.filter_map(first_of).min_by_key(|it| it.entry.read.size_bytes).cloned() else {
            // A spare's own disk has a copy, and a rollback may have had to make one. What the kernel calls a file with no
            // name says nothing about which file that is.
            let is_nameless = || Status::cached(borrow(fd)).map(|it| it.links() == 0);
            return match self.lost_ends.as_ref().is_some_and(BTreeMap::is_empty) || is_nameless()? {
                true => Ok(None),
                false => self.covering(&kernel_name(borrow(fd))?.join(ENDS)),
            };
        };
        page().reads.counter(&next.entry.read.path).count.fetch_max(next.entry.numbers.start, SeqCst);
        Ok(Some(next))
    }

    /// None if the program is to find the file as it is.
    fn former_end(&mut self, fd: RawFd, subject: Subject) -> io::Result<Option<End>> {
        let Some(lost) = self.next_sighting(fd, subject.file)? else { return Ok(None) };
        let (read, now) = (&lost.entry.read, Status::of(borrow(fd))?);
        let end = Some(End::of(read));
        if now.size_bytes() <= read.size_bytes {
            return Ok(end);
        }
        let version = (lost.entry.numbers.start, Some(stamp(now)));
        if let Some((.., answer)) = self.answers.get(&*read.path).filter(|it| (it.0, it.1) == version) {
            return Ok(end.filter(|_| *answer == Answer::Grown));
        }
        let is_own = is_own(&lost, subject.file, now)?;
        if !is_own {
            super::check_replay(&lost, &read.real, "grown")?;
        }
        let answer = if is_own { Answer::AsItIs } else { Answer::Grown };
        self.answers.insert(read.path.to_path_buf(), (version.0, version.1, answer));
        Ok(end.filter(|_| !is_own))
    }

    /// Likewise for a file to which somebody has only given another time or mode.
    fn former_attributes(&mut self, fd: RawFd, Subject { file, .. }: Subject) -> io::Result<Option<End>> {
        let Some(lost) = self.next_sighting(fd, file)? else { return Ok(None) };
        let (read, now) = (&lost.entry.read, Status::cached(borrow(fd))?);
        if (file, now.size_bytes()) != (read.file, read.size_bytes)
            || (now.modified_ns(), now.mode()) == (read.modified_ns, read.mode)
            || settings().is_begun_anew
            || lost.is_given_up()
        {
            return Ok(None);
        }
        let version = (lost.entry.numbers.start, Some(stamp(now)));
        if self.answers.get(&*read.path).is_none_or(|it| (it.0, it.1) != version) {
            let answer = if is_own(&lost, file, now)? { Answer::AsItIs } else { Answer::Hidden };
            self.answers.insert(read.path.to_path_buf(), (version.0, version.1, answer));
        }
        Ok((self.answers[&*read.path].2 == Answer::Hidden).then(|| End::of(read)))
    }

    /// Likewise for one that somebody has removed or replaced.
    fn former_name(&mut self, fd: RawFd, Subject { file, .. }: Subject) -> io::Result<Option<End>> {
        let is_it = |it: &Arc<Lost>| it.entry.read.file == file && it.entry.read.links > 0;
        let Some(lost) = self.next_sighting(fd, file)?.filter(is_it) else { return Ok(None) };
        let is_hidden = !has_name(fd)? && of_names(&lost)? == Owner::Other;
        Ok(is_hidden.then(|| End { has_name: true, ..End::of(&lost.entry.read) }))
    }

    /// None if `file` is no input.
    pub(super) fn place_of_input(
        &mut self,
        fd: RawFd,
        file: FileId,
    ) -> io::Result<Option<(Domain, PathBuf)>> {
        self.follow_cut();
        if let Entry::Vacant(new) = self.end_keys.entry(file) {
            let real = kernel_name(borrow(fd))?;
            let domain = domain_of_input(&real, Medium::of(borrow(fd))?).filter(|_| is_input(&real));
            new.insert(domain.map(|it| (it, real)));
        }
        Ok(self.end_keys[&file].clone())
    }

    fn note_end(&mut self, fd: RawFd, Subject { file, .. }: Subject, size_bytes: u64) -> io::Result<()> {
        if let Some(lost) = self.next_sighting(fd, file)? {
            let read = &lost.entry.read;
            let now = Status::cached(borrow(fd))?;
            // The rank that had written to it may not have got so far yet.
            let was_own = lost.own.has_written(read.file);
            if now.size_bytes() < read.size_bytes && !was_own && !is_own(&lost, file, now)? {
                stop(&read.real, "that file was longer then");
            }
            self.count_redone(&read.path);
            return Ok(());
        }
        let Some((domain, real)) = self.place_of_input(fd, file)? else {
            if settings().incarnation.0 > 1 && !growth::may_see_end(Status::cached(borrow(fd))?) {
                let original = growth::original_of(Status::cached(borrow(fd))?)?;
                stop(&original.map_or_else(|| kernel_name(borrow(fd)), Ok)?, &growth::describe(borrow(fd)));
            }
            return Ok(());
        };
        let (key, status) = (real.join(ENDS), Status::cached(borrow(fd))?);
        // A read may have begun beyond the end.
        let (size_bytes, links) = (size_bytes.min(status.size_bytes()), u32::from(has_name(fd)?));
        page().reads.syncs(domain).mark(|| syncing::logs(domain))?;
        self.note_name(
            &key,
            (status.inode(), size_bytes, status.modified_ns(), u64::from(status.mode() << 1 | links)),
            &[],
            || {
                Ok(Some((
                    domain,
                    Read { kept: Kept::End, size_bytes, links, ..Read::of_file(&key, &real, file, status) },
                )))
            },
        )
    }

    /// Passes over the next sightings at `real` for as long as they are obsolete. Returns their number.
    pub(super) fn skip_ends(&mut self, real: &Path, is_obsolete: impl Fn(&Read) -> bool) -> io::Result<u64> {
        let (key, mut skipped) = (real.join(ENDS), 0);
        while let Some(lost) = self.covering(&key)?.filter(|it| is_obsolete(&it.entry.read)) {
            let first = page().reads.counter(&key).count.fetch_max(lost.entry.numbers.end, SeqCst);
            skipped += lost.entry.numbers.end.saturating_sub(first);
            self.pass(&key, lost.entry.numbers.end - 1);
        }
        Ok(skipped)
    }
}
