//! Gives redone work the delivery that was [`Waiting`] at the loss, after those that the lost work had taken.

use super::super::process::settings;
use super::sources::Purpose;
use super::{InputReplay, check_replay, with};
use crate::agent::{is_any_output, is_name_of_output};
use crate::places::Domain;
use cutline_protocol::Incarnation;
use cutline_undo::identity::{FileId, Inode, Status};
use cutline_undo::reads::{Kept, Lost, Own, Waiting};
use cutline_undo::{Journal, Name, disk};
use std::io;
use std::path::{Path, PathBuf};

/// Comes before the job removes `name`. Returns the name of the file that is to take its place.
pub(in super::super) fn next_delivery(
    domain: Domain,
    directory: &Inode,
    name: &Path,
) -> io::Result<Option<PathBuf>> {
    let now = settings().incarnation;
    match settings().layout.journal(domain).filter(|_| now > Incarnation(1)) {
        Some(journal) => with(|it| it.waiting(&journal)?.next(directory, name, now)),
        None => Ok(None),
    }
}

/// For the `file` that the rollback has put back, and that the job is about to remove again.
fn is_edited(lost: &Lost, inode: &Inode, now: Status) -> io::Result<bool> {
    let (read, file) = (&lost.entry.read, inode.id);
    if !lost.own.has_written(read.file) {
        return Ok((now.size_bytes(), now.modified_ns()) != (read.size_bytes, read.modified_ns));
    }
    // The job's own change has given it a new time, so it counts what that change has found.
    let so_far = Own::so_far(&lost.journal, settings().incarnation)?;
    // The job may write other bytes this time, such as a date. Then the file still has the time that it has left.
    let may_differ = || match read.hash {
        Some(_) => Ok(!super::has_same_bytes(lost, inode).unwrap_or(true)),
        // A commit has taken the note of that time into its lists.
        None => is_any_output(&lost.journal, now).map(|is_listed| !is_listed && !so_far.has_left_open(file)),
    };
    if !so_far.has_left(file, now.modified_ns()) && may_differ()? {
        return Ok(true);
    }
    let found_ns = so_far.found_ns(file);
    let is_first_change = !lost.handled()?.has_committed_write(file);
    let times = found_ns.zip(lost.own.found_ns(read.file)).filter(|_| is_first_change);
    Ok(now.size_bytes() != read.size_bytes || times.is_some_and(|(now_ns, then_ns)| now_ns != then_ns))
}

/// Whether [`is_edited`] cannot tell. An item that is too large for a hash, and that the job is still writing, may have any time.
fn may_hide_edit(lost: &Lost, path: &Path) -> io::Result<bool> {
    let read = &lost.entry.read;
    let is_unhashed = read.hash.is_none() && lost.own.has_written(read.file);
    let Some((file, now)) = super::what_is_named(path, false)?.filter(|_| is_unhashed) else {
        return Ok(false);
    };
    Ok((file.id == read.file || lost.was_rebuilt_as(file.id)?)
        && now.modified_ns() != read.modified_ns
        && Own::so_far(&lost.journal, settings().incarnation)?.has_left_open(file.id))
}

impl InputReplay {
    /// A commit may fall between a removal's count and the removal itself, so earlier findings are kept.
    fn waiting(&mut self, journal: &Journal) -> io::Result<&Waiting> {
        let (read_in, waiting) = self.waiting.entry(journal.directory.clone()).or_default();
        if *read_in != settings().incarnation {
            let earlier = std::mem::replace(waiting, journal.waiting()?);
            waiting.add(earlier);
            *read_in = settings().incarnation;
        }
        Ok(waiting)
    }

    /// Comes before the job repeats the `lost` work's call on `path`, where it has `found` a file. True if that is a later delivery, and
    /// the one to be removed has gone already.
    pub(super) fn is_removed_already(
        &mut self,
        (path, found): (&Path, Option<FileId>),
        lost: &Lost,
        purpose: Purpose,
    ) -> io::Result<bool> {
        let (read, is_removal) = (&lost.entry.read, matches!(purpose, Purpose::Removal));
        if read.kept != Kept::Source
            || !(is_removal || matches!(purpose, Purpose::Naming { moves: true, .. }))
        {
            return Ok(false);
        }
        let directory = Inode::open(&disk::parent(path).join(".")).ok().flatten();
        let Some((directory, name)) = directory.zip(path.file_name()) else { return Ok(false) };
        let waiting = self.waiting(&lost.journal)?;
        let has_next = waiting.has_name(&Name { directory: directory.id, name: name.into() });
        if (((has_next && !is_removal)
            || waiting.lacks_any(lost, (&directory, name.as_ref()), settings().incarnation)?)
            && !is_name_of_output(&lost.journal, &read.real)?)
            || (has_next && may_hide_edit(lost, path)?)
        {
            super::stop_for_outsider(&format!(
                "is redoing lost work that had taken {0} away, and another file was delivered under that name since, which the \
                 restore has set aside; add --exclude {0} and deliver the files again from the one that is there, or start anew \
                 with --fresh",
                path.display()
            ));
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        // A script takes the file that was put back for its last delivery.
        if has_next
            && let Some((file, now)) = super::what_is_named(path, false)?
            && (file.id == read.file || lost.was_rebuilt_as(file.id)?)
            && is_edited(lost, &file, now)?
        {
            let aside = waiting.next(&directory, name.as_ref(), settings().incarnation)?;
            super::stop_for_outsider(&format!(
                "is redoing lost work that had read {0}, and it has been edited in the place of the next delivery, which is {1}; \
                 make the edit there, put the earlier {0} back (with cp -p) and run the same command again, or start anew with \
                 --fresh",
                path.display(),
                aside.map_or("set aside".into(), |it| path.with_file_name(it).display().to_string())
            ));
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        has_next.then(|| check_replay(lost, path, "been delivered again")).transpose()?;
        Ok(is_removal
            && lost.was_delivered()
            && found.is_some_and(|it| it != read.file && waiting.has_file(it)))
    }
}
