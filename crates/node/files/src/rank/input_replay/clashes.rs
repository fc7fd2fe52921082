//! Creations that have failed in the lost work because somebody else had the name, as with a lock.
//!
//! Only those are numbered. A creation that has succeeded has an undo record, by which the rollback clears its name.

use super::super::operation::{self, Stall};
use super::super::process::settings;
use super::names::{is_software, resolve};
use super::owners::has_outputs_in;
use super::sources::is_placed_by_job;
use super::{InputReplay, check_replay, is_due, name_of, stop, what_is_named, with};
use crate::read_counts::CLASHES;
use cutline_undo::reads::{Kept, Own, Read, directory_of};
use rustix::fd::RawFd;
use std::ffi::CStr;
use std::io;
use std::path::Path;

/// Comes before a call that fails if `path` exists. Any result but 0 takes the place of the call's.
pub(in super::super) fn handle_creation(from: RawFd, path: &CStr) -> isize {
    let Some(name) = name_of(from, path).filter(|it| !is_software(it)) else { return 0 };
    operation::change(&[], || Ok::<_, Stall>(with(|it| it.meet(&name))?))
}

impl InputReplay {
    fn meet(&mut self, name: &Path) -> io::Result<isize> {
        let (key, found) = (name.join(CLASHES), what_is_named(name, false)?);
        if let Some((file, status)) = found {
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
