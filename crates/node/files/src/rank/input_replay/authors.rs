//! Tells whose doing it is that redone work finds something else at a path than the lost work did.
//!
//! The job's own changes are shown as they are, since its ranks need not be in the same order as they were. A change is the
//! job's only if the very name that decides the answer still has what the job has left there.

use super::super::process::settings;
use super::names::{LINKS_MAX, links_from};
use super::stop;
use cutline_protocol::Epoch;
use cutline_undo::identity::{RawPath, Status};
use cutline_undo::reads::{HandledNames, Kept, Lost, Read, Standing, directory_of, name_at};
use cutline_undo::{Journal, disk};
use rustix::fs::FileType;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

/// A directory may never stand still.
const VERDICTS_MAX: usize = 8;

/// Adds to the note of a look at `name` what [`Authors`] is going to need.
pub(super) fn complete(read: &mut Read, name: &Path, journal: &Journal) -> io::Result<()> {
    let end = end_of(name);
    let standing = journal.standing(settings().incarnation, &end, None)?;
    read.is_disturbed = matches!(standing, Standing::Taken | Standing::Disturbed);
    let way = journal.way_to(settings().incarnation, &end, standing)?;
    // Another rank may have moved a directory since the look. The way is then unknown.
    let found = super::what_is_named(&end, false)?.map(|it| it.0.id);
    if (found == (read.kept != Kept::Absence).then_some(read.file)
        || FileType::from_raw_mode(read.mode).is_symlink())
        && way.directories.first().copied() == directory_of(&end)
    {
        read.way = way;
    }
    read.end = (end != name).then(|| end.as_path().into());
    Ok(())
}

/// The usual case, which needs no list: the redone work has itself just put there what is at `name`.
pub(super) fn is_just_filled(lost: &Lost, name: &Path) -> io::Result<bool> {
    Ok(lost.journal.standing(settings().incarnation, name, None)? == Standing::AsLeft)
}

/// The name at which the kernel's way through `path` ends: the first that is missing, or else the file's.
pub(super) fn end_of(path: &Path) -> PathBuf {
    let mut path = path.to_path_buf();
    for _ in 0..LINKS_MAX {
        let missing = path.ancestors().take_while(|it| Status::at(it).is_err()).last();
        let last = missing.map_or(&*path, disk::parent);
        match last.read_link() {
            Ok(target) if missing.is_none() || !last.exists() => path = disk::parent(last).join(target),
            _ => return missing.unwrap_or(&path).into(),
        }
    }
    path
}

/// A verdict takes several looks, so one against the job stands only if no name on the way to `name` has changed meanwhile.
fn unless_moving(name: &Path, is_own: impl Fn() -> io::Result<bool>) -> io::Result<bool> {
    let stamp = |it: Status| (it.inode(), it.changed_ns());
    let stamps =
        || Vec::from_iter(super::gaps::ways_to(name).iter().map(|it| Status::at(it).ok().map(stamp)));
    for _ in 0..VERDICTS_MAX {
        let before = stamps();
        match is_own()? {
            false if stamps() != before => {}
            verdict => return Ok(verdict),
        }
    }
    Ok(false)
}

pub(super) struct Authors<'a> {
    lost: &'a Lost,
    pub(super) handled: HandledNames<'a>,
    outputs: BTreeSet<RawPath>,
}

impl<'a> Authors<'a> {
    pub(super) fn read(lost: &'a Lost) -> io::Result<Self> {
        Ok(Self { lost, handled: lost.handled(), outputs: crate::agent::outputs_in(&lost.journal)? })
    }

    pub(super) fn has_outputs_in(&self, path: &Path) -> bool {
        self.outputs.range(RawPath::from(path)..).next().is_some_and(|it| it.starts_with(path))
    }

    fn standing(&self, path: &Path) -> io::Result<Standing> {
        if links_from(path).any(|it| settings().layout.excludes(&it)) {
            return Ok(Standing::AsLeft);
        }
        self.lost.journal.standing(settings().incarnation, path, Some(&self.handled))
    }

    /// Whether the job has put there what is at `path`.
    pub(super) fn has_job_filled(&self, path: &Path) -> io::Result<bool> {
        Ok(self.standing(path)? == Standing::AsLeft)
    }

    /// Whether the job accounts for there being nothing at `path`. Scripts may take its output, which has rules of its own.
    pub(super) fn has_job_emptied(&self, path: &Path) -> io::Result<bool> {
        Ok(matches!(self.standing(path)?, Standing::AsLeft | Standing::Taken) || self.has_outputs_in(path))
    }

    /// For a look that finds something at `name`, where the lost work has found nothing.
    pub(super) fn has_job_brought(&self, name: &Path) -> io::Result<bool> {
        unless_moving(name, || self.brought(name))
    }

    fn brought(&self, name: &Path) -> io::Result<bool> {
        let read = &self.lost.entry.read;
        let missing = read.end.as_deref().unwrap_or(name);
        // It is a symbolic link that leads nowhere, as it did then.
        if end_of(name) == missing && Status::at(missing).is_err() {
            return Ok(true);
        }
        let is_in_doubt = read.is_disturbed && !self.lost.own.has_lost_a_file();
        Ok(!is_in_doubt && (self.has_job_filled(missing)? || self.has_job_rerouted(name, missing)?))
    }

    /// For a look that finds nothing at `name`, or another file than the lost work.
    pub(super) fn has_job_displaced(&self, name: &Path) -> io::Result<bool> {
        unless_moving(name, || self.displaced(name))
    }

    fn displaced(&self, name: &Path) -> io::Result<bool> {
        let (read, end) = (&self.lost.entry.read, end_of(name));
        // What the job has not put into a directory that it has made is somebody else's.
        let was_foreign = read.is_disturbed
            || !self.lost.own.has_recorded(read.file)
                && read.way.placed.is_some_and(|it| !self.lost.own.has_moved_directory(it));
        if read.is_disturbed && !self.lost.own.has_recorded(read.file) {
            return Ok(false);
        }
        let is_as_left = match Status::at(&end) {
            Ok(_) => self.has_job_filled(&end)?,
            Err(_) => self.has_job_emptied(&end)? || self.has_outputs_in(&read.real),
        };
        Ok(is_as_left || (!was_foreign && self.has_job_rerouted(name, &end)?))
    }

    /// Whether `step` is not on the way that `name` took in the lost work, and only the job has had a hand in the present one.
    fn has_job_rerouted(&self, name: &Path, step: &Path) -> io::Result<bool> {
        let read = &self.lost.entry.read;
        // Another rank may have moved a directory away and back since the look.
        let is_back = || {
            let found = super::what_is_at(name)?.map(|it| it.0.id);
            io::Result::Ok(
                found == (read.kept != Kept::Absence).then(|| self.lost.present_id(read.file)).transpose()?,
            )
        };
        let ways = super::gaps::ways_to(name);
        let mut then = read.end.as_deref().unwrap_or(name).ancestors().zip(&read.way.directories);
        if let Some((_, directory)) = then.find(|it| it.0 == step)
            && Some(self.lost.present_id(*directory)?) == directory_of(step)
            && ways.iter().any(|it| name_at(it) == name_at(step))
            && !is_back()?
            && !self.has_job_filled(step)?
            && Some(self.lost.present_id(*directory)?) == directory_of(step)
        {
            return Ok(false);
        }
        let mut is_touched = false;
        for step in ways {
            match self.standing(&step)? {
                Standing::AsLeft => is_touched = true,
                Standing::Untouched if !self.is_newcomer(&step)? => {}
                _ => return Ok(false),
            }
        }
        Ok(is_touched)
    }

    /// For a name that the job has not changed.
    fn is_newcomer(&self, path: &Path) -> io::Result<bool> {
        let Some((file, status)) = super::what_is_named(path, false)? else { return Ok(false) };
        // The job's changes and the rollback's move the stamps too. A rank may also have filled the name since it was asked about.
        Ok(self.lost.is_older_than(&file, status)?
            && !self.lost.entry.read.way.directories.contains(&file.id)
            && !self.handled.has_file(file.id)
            && !self.lost.journal.is_successor(file.id)?
            && self.lost.journal.recorded_from(Epoch(0), &[file.id].into())?.is_empty()
            && !self.has_job_filled(path)?)
    }

    /// Comes before a change at `name` is hidden as somebody else's. If the job has changed a name on the way there, a rank that is
    /// ahead or behind may have led it into another directory, and that must not be hidden.
    pub(super) fn check_way(&self, name: &Path) -> io::Result<()> {
        let (end, ways) = (name_at(&end_of(name)), super::gaps::ways_to(name));
        for step in ways.iter().filter(|it| name_at(it) != end && !settings().layout.excludes(it)) {
            if self.standing(step)? != Standing::Untouched {
                let why = format!(
                    "that has been changed since, below {}, which the job has itself made or moved",
                    step.display()
                );
                return Err(io::Error::from_raw_os_error(-stop(name, &why) as i32));
            }
        }
        Ok(())
    }
}
