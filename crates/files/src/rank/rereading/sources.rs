//! Stops redone work that would rename or link another file than the lost work did.
//!
//! The source of a `rename` or a `link` is an input like any other. Its uses are numbered by the path as the program
//! spells it, so it makes no difference whether somebody exchanges two files, their directories, or links to those.

use super::super::kernel::as_path;
use super::super::operation::{self, Stall};
use super::super::process::{hooks, page, settings};
use super::super::readers;
use super::names::{OwnNames, resolve};
use super::{Rereading, Stamp, has_same_bytes, is_due, may_hash, name_of, stamp, with};
use crate::agent::is_any_output;
use crate::places::Domain;
use crate::read_counts::SOURCES;
use cutline_protocol::Epoch;
use cutline_undo::identity::{FileId, Inode, Status};
use cutline_undo::reads::{Kept, Lost, Own, Read, directory_of};
use rustix::fd::{AsFd, RawFd};
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use xxhash_rust::xxh3::xxh3_128;

/// Comes before the call, which `follows` a last symbolic link or not. Any result but 0 takes the place of the call's.
pub(in super::super) fn handle_source(
    (from, path): (RawFd, &CStr),
    to: (RawFd, &CStr),
    follows: bool,
) -> isize {
    let Some(name) = name_of(from, path) else { return 0 };
    operation::change(&[], || Ok::<_, Stall>(with(|it| it.take(&name, to, follows))?))
}

impl Rereading {
    fn take(&mut self, name: &Path, to: (RawFd, &CStr), follows: bool) -> io::Result<isize> {
        let key = name.join(SOURCES);
        let found = super::what_is_named(name, follows)?;
        if let Some(lost) = is_due(&key).then(|| self.covering(&key)).transpose()?.flatten() {
            let file = found.as_ref().map(|it| it.0.id);
            let result = match lost.entry.read.kept == Kept::Absence
                && !settings().is_begun_anew
                && self.has_come_from_outside(&key, file)?
            {
                true => -libc::ENOENT as isize,
                false => compare(name, &lost, found.as_ref())?.unwrap_or_else(|| stop(name, to)),
            };
            self.count_redone(&key);
            return Ok(result);
        }
        let describe = || {
            let Some((domain, real)) = resolve(name)? else { return Ok(None) };
            let Some((file, status)) = &found else {
                return Ok(Some((domain, Read::without_file(&key, &real, 0, Kept::Absence, &[]))));
            };
            let mut read = Read { kept: Kept::Source, ..Read::of_file(&key, &real, file.id, *status) };
            read.directory =
                (!is_placed_by_job(domain, [name, &real])?).then(|| directory_of(name)).flatten();
            if !status.is_regular() {
                read.hash = hash_of_link(name);
            } else if read.directory.is_some() && may_hash(read.size_bytes) {
                // A file can be moved that cannot be read.
                let _ = readers::with(file.id, file.fd.as_fd(), |fd| read.take_hash(fd));
            }
            Ok(Some((domain, read)))
        };
        let version = found.as_ref().map_or(Stamp::default(), |it| stamp(it.1));
        self.note_name(&key, version, &[], describe).map(|()| 0)
    }
}

/// Whether the job has lately changed one of the `paths`, or a directory above it.
fn is_placed_by_job(domain: Domain, paths: [&Path; 2]) -> io::Result<bool> {
    let (journal, previous) =
        (settings().layout.nearest(domain).1, Epoch(page().previous_epoch.load(SeqCst)));
    for path in BTreeSet::from_iter(paths.into_iter().flat_map(Path::ancestors)).into_iter().rev() {
        for epoch in BTreeSet::from([previous, page().epoch()]).into_iter().rev() {
            if journal.records(settings().incarnation, epoch).has_changed(FileId(0), path)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn hash_of_link(name: &Path) -> Option<u128> {
    name.read_link().ok().map(|it| xxh3_128(it.as_os_str().as_bytes()))
}

/// None if the work has to stop.
fn compare(name: &Path, lost: &Lost, found: Option<&(Inode, Status)>) -> io::Result<Option<isize>> {
    let read = &lost.entry.read;
    if read.kept == Kept::Absence {
        let is_new = found.is_some() && !settings().is_begun_anew;
        let is_hidden = is_new && !OwnNames::read(lost)?.include(name, &read.real) && !lost.is_overtaken()?;
        return Ok(Some(if is_hidden { -libc::ENOENT as isize } else { 0 }));
    }
    let is_same = match found {
        // The job had put it there, and the rank that did so may be behind this time.
        _ if read.directory.is_none() => true,
        // Its bytes are compared when it is read.
        Some((file, _)) if file.id == read.file || lost.was_rebuilt_as(file.id)? => true,
        Some((file, status)) if status.is_regular() => {
            is_any_output(&lost.journal, *status)? || has_same_bytes(lost, file).unwrap_or(false)
        }
        // On a machine's own disk, a block that comes back brings its directories with it.
        Some((_, status)) if status.is_directory() => {
            OwnNames::read(lost)?.has_outputs_in(&read.real)
                && resolve(name)?.is_some_and(|it| it.0.travels())
        }
        Some(_) => hash_of_link(name) == read.hash,
        None => crate::agent::is_name_of_output(&lost.journal, &read.real)?,
    };
    // Whatever the job itself has put under this name was compared when it was taken from its last. Ranks need not be in
    // the same order as they were.
    let is_moved = || {
        let own = Own::so_far(&lost.journal, settings().incarnation)?;
        let is_written = found.is_some_and(|it| own.has_written(it.0.id));
        io::Result::Ok(is_written || own.has_moved(name) || own.has_moved(&read.real) || lost.is_overtaken()?)
    };
    Ok((is_same || is_moved()?).then_some(0))
}

fn stop(name: &Path, (from, to): (RawFd, &CStr)) -> isize {
    (hooks().doubt)(&format!(
        "is redoing lost work that had moved or linked {0} to {1}, and somebody has exchanged or removed the first since; put \
         it back and run the same command again, or add --exclude {0} to have it take what is there, or start anew with --fresh",
        name.display(),
        name_of(from, to).as_deref().unwrap_or(as_path(to)).display()
    ));
    -libc::EIO as isize
}
