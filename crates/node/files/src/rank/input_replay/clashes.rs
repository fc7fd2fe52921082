//! Creations that have failed in the lost work because somebody else had the name, as with a lock, or for lack of
//! their directory.
//!
//! Only those are numbered. A creation that has succeeded has an undo record, by which the rollback clears its name.

use super::super::operation::{self, Stall};
use super::super::process::settings;
use super::names::{is_software, resolve};
use super::owners::{Owner, Owners, end_of, has_outputs_in};
use super::sources::is_placed_by_job;
use super::{InputReplay, Stamp, check_replay, is_due, name_of, stop, what_is_named, with};
use crate::read_counts::{CLASHES, MISSES};
use cutline_undo::disk::parent;
use cutline_undo::reads::{Kept, Own, Read, directory_of};
use rustix::fd::RawFd;
use std::cell::Cell;
use std::ffi::CStr;
use std::io;
use std::path::{Path, PathBuf};

// The incarnation in which this thread's present call has found its name taken, or 0.
cutline_guest::per_thread!(unsafe fn clashed_in() -> &Cell<u64> = "cutline_clashed_in");

/// Whether the present call had found its name taken before the cut from which the rank has been restored. It must then
/// fail, since the name may have been freed long after. This is also asked after each call, so that the next one starts afresh.
pub(in super::super) fn take_earlier_clash() -> bool {
    let then = clashed_in().take();
    then != 0 && then != settings().incarnation.0
}

/// Comes before a call that fails if `path` exists. Any result but 0 takes the place of the call's.
pub(in super::super) fn handle_creation(from: RawFd, path: &CStr) -> isize {
    let Some(name) = name_of(from, path).filter(|it| !is_software(it)) else { return 0 };
    operation::change(&[], || Ok::<_, Stall>(with(|it| it.meet(&name))?))
}

/// Likewise before one that makes `path` unless it exists.
pub(super) fn handle_possible_creation(from: RawFd, path: &CStr) -> isize {
    let Some(name) = name_of(from, path).filter(|it| !is_software(it)) else { return 0 };
    operation::change(&[], || Ok::<_, Stall>(with(|it| it.meet_directory(parent(&name)))?))
}

impl InputReplay {
    fn meet_directory(&mut self, directory: &Path) -> io::Result<isize> {
        let key = directory.join(MISSES);
        if directory.metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound) {
            let absence = |(domain, real): (_, PathBuf)| {
                let read = Read::without_file(&key, &real, 0, Kept::Absence, &[]);
                (domain, Read { end: end_of(directory, None), ..read })
            };
            return self
                .note_name(&key, Stamp::default(), &[], || Ok(resolve(directory)?.map(absence)))
                .map(|()| 0);
        }
        let may_be_redone = is_due(&key) && !settings().is_begun_anew;
        let Some(lost) = may_be_redone.then(|| self.covering(&key)).transpose()?.flatten() else {
            return Ok(0);
        };
        let Some((found, _)) = what_is_named(directory, true)? else { return Ok(0) };
        let so_far = Own::so_far(&lost.journal, settings().incarnation)?;
        // A rank that had not cut yet may have made it, and no list of outputs has a directory. Or the user has, as a cure.
        let is_hidden = !lost.entry.read.is_during_cut
            && !lost.is_given_up()
            && Owners::read(&lost, &so_far)?.of_path(directory, Some(found.id))? == Owner::Other;
        self.count_redone(&key);
        Ok(if is_hidden { -libc::ENOENT as isize } else { 0 })
    }

    fn meet(&mut self, name: &Path) -> io::Result<isize> {
        let (key, found) = (name.join(CLASHES), what_is_named(name, false)?);
        if let Some((file, status)) = found {
            clashed_in().set(settings().incarnation.0);
            let describe = || {
                let Some((domain, real)) = resolve(name)? else { return Ok(None) };
                let directory =
                    (!is_placed_by_job(domain, [name, &real])?).then(|| directory_of(name)).flatten();
                Ok(Some((
                    domain,
                    Read { kept: Kept::Presence, directory, ..Read::of_file(&key, &real, file.id, status) },
                )))
            };
            return self.note_name(&key, (status.inode(), 0, 0, 1), &[], describe).map(|()| 0);
        }
        if let error @ ..0 = self.meet_directory(parent(name))? {
            return Ok(error);
        }
        self.note_made(name);
        let may_be_redone = is_due(&key) && !settings().is_begun_anew;
        let lost = may_be_redone.then(|| self.covering(&key)).transpose()?.flatten();
        let Some(lost) = lost.filter(|it| it.entry.read.directory.is_some()) else { return Ok(0) };
        let (read, own) = (&lost.entry.read, Own::so_far(&lost.journal, settings().incarnation)?);
        // Another rank may be ahead or behind this time.
        if lost.own.has_recorded(read.file)
            || own.has_moved(name)
            || own.has_moved(&read.real)
            || lost.is_overtaken()?
            || has_outputs_in(&lost.journal, &read.real)?
        {
            return Ok(0);
        }
        if !lost.own.has_moved(name) && !lost.own.has_moved(&read.real) {
            return Ok(stop(name, "that has been removed since"));
        }
        check_replay(&lost, name, "gone")?;
        self.count_redone(&key);
        Ok(-libc::EEXIST as isize)
    }
}
