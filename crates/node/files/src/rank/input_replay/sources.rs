//! Stops redone work that would rename, link or remove another file than the lost work did, or read another symbolic link.
//!
//! The source of a `rename` or a `link` is an input like any other. Its uses are numbered by the path as the program
//! spells it, so it makes no difference whether somebody exchanges two files, their directories, or links to those.

use super::super::kernel::as_path;
use super::super::operation::{self, Stall};
use super::super::process::{page, settings};
use super::super::readers;
use super::names::{RETRIES_MAX, check_delivery, resolve};
use super::owners::{Owner, Owners, end_of, has_outputs_in, is_output};
use super::{InputReplay, Stamp, answers, has_same_bytes, is_due, may_hash, name_of, stamp, with};
use crate::places::Domain;
use crate::read_counts::{LOOKS, SOURCES};
use cutline_undo::identity::{Inode, Status, real_path};
use cutline_undo::reads::{Kept, Lost, Own, Read, directory_of};
use rustix::fd::{AsFd, RawFd};
use rustix::fs::FileType;
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Copy)]
pub(in super::super) enum Purpose<'a> {
    /// `rename`, which `moves`, or `link`, which `follows` a last symbolic link or not.
    Naming {
        to: (RawFd, &'a CStr),
        moves: bool,
        follows: bool,
    },
    Removal,
    /// By `readlink`, `realpath` finds the input that a link is pointed at.
    LinkRead,
}

/// The call is to succeed without being made.
pub(in super::super) const DONE: isize = 1;

/// Comes before the call. An error or [`DONE`] takes its place.
///
/// If nothing is there, a file may yet come before the call. So that is then made by `try_in_vain`, which gives None instead of
/// taking a file, and is noted afterwards.
pub(in super::super) fn handle_source(
    (from, path): (RawFd, &CStr),
    purpose: Purpose,
    try_in_vain: impl Fn() -> Option<isize>,
) -> isize {
    const UNDECIDED: isize = DONE + 1;
    let Some(name) = name_of(from, path) else { return 0 };
    let (follows, mut retries) = (matches!(purpose, Purpose::Naming { follows: true, .. }), 0..RETRIES_MAX);
    loop {
        let (may_wait, mut begun_in) =
            (!matches!(purpose, Purpose::LinkRead) && retries.next().is_some(), None);
        let mut look = |it: &mut InputReplay| {
            begun_in = Some(settings().incarnation);
            if matches!(purpose, Purpose::LinkRead) && !it.is_link_to_input(&name, &name.join(SOURCES))? {
                return Ok(0);
            }
            match super::what_is_named(&name, follows)? {
                None if may_wait => Ok(UNDECIDED),
                found => it.take(&name, found, purpose),
            }
        };
        let result = match operation::change(&[], || Ok::<_, Stall>(with(&mut look)?)) {
            UNDECIDED => try_in_vain(),
            result => return result,
        };
        let Some(result) = result else { continue };
        let note = |it: &mut InputReplay| match result < 0 && begun_in != Some(settings().incarnation) {
            true => Ok(UNDECIDED),
            false => it.take(&name, None, purpose),
        };
        match operation::change(&[], || Ok::<_, Stall>(with(note)?)) {
            UNDECIDED => {}
            _ if result == 0 => return DONE,
            error @ ..0 => return error,
            _ => return result,
        }
    }
}

impl InputReplay {
    /// `realpath` also asks about each directory on the way. Each machine points the link behind `$TMPDIR` at its own.
    fn is_link_to_input(&mut self, name: &Path, key: &Path) -> io::Result<bool> {
        let lost = is_due(key).then(|| self.covering(key)).transpose()?.flatten();
        let was_link = lost.is_some_and(|it| FileType::from_raw_mode(it.entry.read.mode).is_symlink());
        Ok((was_link || name.is_symlink()) && *name != *settings().temporary_link)
    }

    fn take(&mut self, name: &Path, found: Option<(Inode, Status)>, purpose: Purpose) -> io::Result<isize> {
        let key = name.join(SOURCES);
        // A delivery that has gone with the lost work may have come again, and the look has counted that.
        let is_counted = is_due(&key) && answers::has_just_found(&name.join(LOOKS));
        if !is_counted && !matches!(purpose, Purpose::LinkRead) {
            self.note_finding(name, &key, found.as_ref())?;
        }
        if matches!(purpose, Purpose::Removal | Purpose::Naming { moves: true, .. }) {
            answers::handle_finding((name, &name.join(LOOKS)), None, answers::Lost::Nothing)?;
        }
        if let Some(lost) = is_due(&key).then(|| self.covering(&key)).transpose()?.flatten() {
            let file = found.as_ref().map(|it| it.0.id);
            let result = match lost.entry.read.kept == Kept::Absence
                && !settings().is_begun_anew
                && self.has_come_from_outside(&key, file)?
            {
                true => -libc::ENOENT as isize,
                false if self.is_removed_already((name, file), &lost, purpose)? => DONE,
                false => {
                    compare(name, &lost, found.as_ref(), purpose)?.unwrap_or_else(|| stop(name, purpose))
                }
            };
            self.count_redone(&key);
            return Ok(result);
        }
        let describe = || {
            let Some((domain, real)) = resolve(name)? else { return Ok(None) };
            let Some((file, status)) = &found else {
                let absence = Read::without_file(&key, &real, 0, Kept::Absence, &[]);
                return Ok(Some((domain, Read { end: end_of(name, None), ..absence })));
            };
            let mut read = Read { kept: Kept::Source, ..Read::of_file(&key, &real, file.id, *status) };
            read.directory =
                (!is_placed_by_job(domain, [name, &real])?).then(|| directory_of(name)).flatten();
            // A directory above it that the job has moved does not make it the job's.
            let (journal, epoch) = (settings().layout.nearest(domain).1, page().epoch());
            read.end = end_of(name, Some(file.id));
            if let Some(entry) = &read.end
                && journal.has_record_of_entry(epoch, settings().incarnation, entry)?
            {
                read.end = None;
            }
            if !status.is_regular() {
                read.hash = hash_of_link(name);
            } else if (read.directory.is_some() || read.end.is_some())
                && (!matches!(purpose, Purpose::Removal)
                    || read.size_bytes <= super::noting::COPY_BYTES_MAX[0])
                && may_hash(read.size_bytes)
            {
                // A file can be moved that cannot be read.
                let _ = readers::with(file.id, file.fd.as_fd(), |fd| read.take_hash(fd));
            }
            Ok(Some((domain, read)))
        };
        let version = found.as_ref().map_or(Stamp::default(), |it| stamp(it.1));
        self.note_name(&key, version, &[], describe).map(|()| 0)
    }
}

/// Whether the job has, as far back as a rollback can go, changed one of the `paths`, or a directory above it.
pub(super) fn is_placed_by_job(domain: Domain, paths: [&Path; 2]) -> io::Result<bool> {
    let paths = BTreeSet::from_iter(paths.into_iter().flat_map(Path::ancestors));
    settings().layout.nearest(domain).1.has_record_of_any(
        page().epoch(),
        settings().incarnation,
        paths.into_iter().rev(),
    )
}

fn hash_of_link(name: &Path) -> Option<u128> {
    name.read_link().ok().map(|it| xxh3_128(it.as_os_str().as_bytes()))
}

/// None if the work has to stop.
fn compare(
    name: &Path,
    lost: &Lost,
    found: Option<&(Inode, Status)>,
    purpose: Purpose,
) -> io::Result<Option<isize>> {
    let read = &lost.entry.read;
    if read.kept == Kept::Absence {
        let owner = |file| {
            let so_far = Own::so_far(&lost.journal, settings().incarnation)?;
            Owners::read(lost, &so_far)?.of_path(name, Some(file))
        };
        let new = found.filter(|_| !settings().is_begun_anew);
        let is_hidden = new.map(|it| owner(it.0.id)).transpose()? == Some(Owner::Other);
        is_hidden.then(|| super::check_replay(lost, name, "come")).transpose()?;
        return Ok(Some(if is_hidden { -libc::ENOENT as isize } else { 0 }));
    }
    if let Some(then) = read.end.as_ref().filter(|_| found.is_none()) {
        check_delivery(lost, name, then)?;
    }
    let is_same = match found {
        // The job had put it there, and the rank that did so may be behind this time.
        _ if read.directory.is_none() && read.end.is_none() => true,
        // `--exclude` follows symbolic links to where they lead now.
        _ if real_path(name).is_ok_and(|it| settings().layout.excludes(&it)) => true,
        // Scripts may do as they please with output that the job only clears away.
        _ if matches!(purpose, Purpose::Removal)
            && found.is_none_or(|it| it.0.id != read.file)
            && has_outputs_in(&lost.journal, &read.real)? =>
        {
            true
        }
        // Its bytes are compared when it is read.
        Some((file, _)) if file.id == read.file || lost.was_rebuilt_as(file.id)? => true,
        Some((file, status)) if status.is_regular() => {
            is_output(&lost.journal, &read.real, file.id, *status)?
                || has_same_bytes(lost, file).unwrap_or(false)
        }
        // On a machine's own disk, a block that comes back brings its directories with it.
        Some((_, status)) if status.is_directory() => {
            has_outputs_in(&lost.journal, &read.real)? && resolve(name)?.is_some_and(|it| it.0.travels())
        }
        Some(_) => hash_of_link(name) == read.hash,
        None => crate::agent::is_name_of_output(&lost.journal, &read.real)?,
    };
    // Whatever the job itself has put under this name was compared when it was taken from its last. Ranks need not be in
    // the same order as they were.
    let is_moved = || {
        let own = Own::so_far(&lost.journal, settings().incarnation)?;
        let is_written = found.is_some_and(|it| own.has_written(it.0.id));
        let may_be_moved = read.directory.is_none()
            || own.has_moved(name)
            || own.has_moved(&read.real)
            || lost.is_overtaken()?;
        let owner = || Owners::read(lost, &own)?.of_source(name, found.map(|it| it.0.id));
        io::Result::Ok(is_written || (may_be_moved && owner()? != Owner::Other))
    };
    Ok((is_same || is_moved()?).then_some(0))
}

fn stop(name: &Path, purpose: Purpose) -> isize {
    let (from, to) = match purpose {
        Purpose::Naming { to, .. } => to,
        Purpose::Removal => {
            return super::stop(name, "somebody has replaced or removed it before the job could");
        }
        Purpose::LinkRead => return super::stop(name, "that link has been changed since"),
    };
    super::stop_for_outsider(&format!(
        "is redoing lost work that had moved or linked {0} to {1}, and somebody has exchanged or removed the first since; put \
         it back and run the same command again, or add --exclude {0} to have it take what is there, or start anew with --fresh",
        name.display(),
        name_of(from, to).as_deref().unwrap_or(as_path(to)).display()
    ));
    -libc::EIO as isize
}
