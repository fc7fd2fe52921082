//! Decides whose doing it is that redone work finds something else than the lost work did.
//!
//! The job's own changes are shown as they are, since its ranks need not be in the same order as they were. Other people's are
//! hidden, or stop the run. A change is the job's only if a record names that very entry of a directory, or that very file.
//! A directory above it proves nothing, and nor does an older output, or a size and a time.

use super::super::kernel::borrow;
use super::super::known::Subject;
use super::super::process::{page, settings};
use super::super::recorders;
use super::names::{links_from, resolve};
use super::{edits, gaps};
use crate::agent::{handling_of, has_handled, is_any_output, is_as_written, outputs_in};
use cutline_protocol::Epoch;
use cutline_undo::changes::Handling;
use cutline_undo::identity::{FileId, Inode, RawPath, Status, kernel_name};
use cutline_undo::reads::{Handled, Kept, LINKS_MAX, Lost, Own, Waiting, name_at, steps_to};
use cutline_undo::{Journal, Name, disk};
use rustix::fd::RawFd;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Owner {
    Job,
    Other,
    /// The job has led the path into another directory, or its records may not reach far enough back. This is shown as it is.
    Unknown,
}

/// The entry at which a path has ended, then or now.
#[derive(PartialEq)]
struct End {
    entry: Name,
    is_filled: bool,
}

/// The entry that decides the answer for `path`: the first on the way that is missing, or else the file's. None unless
/// that has what was `found` there, since another rank may have changed a name meanwhile.
pub(super) fn end_of(path: &Path, found: Option<FileId>) -> Option<Name> {
    let mut path = path.to_path_buf();
    for _ in 0..LINKS_MAX {
        let missing = path.ancestors().take_while(|it| Status::at(it).is_err()).last();
        let last = missing.map_or(&*path, disk::parent);
        match last.read_link() {
            Ok(target) if missing.is_none() || !last.exists() => path = disk::parent(last).join(target),
            _ => {
                let end = missing.unwrap_or(&path);
                let (directory, name) = (Inode::open(&end.parent()?.join(".")).ok()??, end.file_name()?);
                let now = Inode::open_in(&directory.fd, name.as_ref()).ok()?.map(|it| it.id);
                return (now == found).then(|| Name { directory: directory.id, name: name.into() });
            }
        }
    }
    None
}

/// Whether the job has left `file` itself like this at some cut. A machine that it has come to has another file at that `path`.
pub(super) fn is_output(journal: &Journal, path: &Path, file: FileId, status: Status) -> io::Result<bool> {
    Ok(is_any_output(journal, status)?
        && (is_as_written(journal, Epoch(0), path, status)? || has_handled(journal, file)?))
}

/// Whether the job has given `file` a name and no bytes. It is then listed in whatever version others have made of it.
pub(super) fn is_only_named(journal: &Journal, file: FileId) -> io::Result<bool> {
    Ok(handling_of(journal, file)? == Some(Handling::Named))
}

/// Whether a record of this epoch says that the job has made or written the file of `fd`. It reads no other rank's notes,
/// so a no proves nothing.
pub(super) fn is_known_as_written(
    fd: RawFd,
    Subject { file, domain, is_remote }: Subject,
) -> io::Result<bool> {
    let records = settings().layout.nearest(domain).1.records(settings().incarnation, page().epoch());
    Ok(recorders::written_output(domain, file).is_some()
        || records.has_record_of_write(file)
        || match records.is_older(file)? {
            Some(is_older) => is_remote || !is_older,
            None => records.has_changed(file, &kernel_name(borrow(fd))?)?,
        })
}

/// The list comes last, since a file is listed before the commit that removes its records. It also comes before the ranks'
/// notes, since a file server can take half a minute over those that another client is writing (B665).
pub(super) fn may_ever_have_written(journal: &Journal, file: FileId) -> io::Result<bool> {
    Ok(edits::is_being_written(journal, file)?
        || has_handled(journal, file)?
        || Own::so_far(journal, settings().incarnation)?.has_written(file)
        || has_handled(journal, file)?)
}

/// Whether the job has changed the bytes of the file at `path`, in work that still counts.
pub(in super::super) fn is_written_by_job(path: &Path) -> io::Result<bool> {
    let Some(file) = Inode::open(path)? else { return Ok(false) };
    let Some(journal) = edits::journal_of(&file)? else { return Ok(false) };
    Ok(edits::is_being_written(&journal, file.id)?
        || handling_of(&journal, file.id)? == Some(Handling::Written))
}

pub(super) fn has_outputs_in(journal: &Journal, path: &Path) -> io::Result<bool> {
    outputs_in(journal).map(|all| has_any_in(&all, path))
}

fn has_any_in(all: &BTreeSet<RawPath>, path: &Path) -> bool {
    all.range(RawPath::from(path)..).next().is_some_and(|it| it.starts_with(path))
}

/// What the job has done since one log of lost work was begun.
pub(super) struct Owners<'a> {
    lost: &'a Lost,
    so_far: &'a Own,
    handled: Handled,
    /// Of every loss whose work is still being redone. After going back, one may have come before this log.
    all_lost: Vec<Own>,
    waiting: Waiting,
    outputs: BTreeSet<RawPath>,
}

impl<'a> Owners<'a> {
    /// `so_far` comes first, since a commit drops records only once the rest has what they said.
    pub(super) fn read(lost: &'a Lost, so_far: &'a Own) -> io::Result<Self> {
        let (handled, journal) = (lost.handled()?, &lost.journal);
        let all_lost = journal.all_lost_changes()?;
        Ok(Self {
            lost,
            so_far,
            handled,
            waiting: Waiting::of(&all_lost),
            all_lost,
            outputs: outputs_in(journal)?,
        })
    }

    /// For a path that has been `found` to lead to another file than in the lost work, or to one for none, or to none for one.
    pub(super) fn of_path(&self, path: &Path, found: Option<FileId>) -> io::Result<Owner> {
        let read = &self.lost.entry.read;
        if self.was_waiting(found) {
            return Ok(Owner::Other);
        }
        if self.lost.is_overtaken()? {
            return Ok(Owner::Job);
        }
        let then = read.end.clone().map(|entry| End { entry, is_filled: read.kept != Kept::Absence });
        let now = end_of(path, found).map(|entry| End { entry, is_filled: found.is_some() });
        // A symbolic link leads nowhere, as it did then.
        if now.as_ref().is_some_and(|it| !it.is_filled) && now == then {
            return Ok(Owner::Unknown);
        }
        self.compare(&Vec::from_iter([path.into()].into_iter().chain(links_from(&read.real))), [then, now])
    }

    /// For a `name` that only one of the two listings has. `directory` is the one that is listed now.
    pub(super) fn of_listed(&self, directory: FileId, name: &OsStr, has_come: bool) -> io::Result<Owner> {
        let read = &self.lost.entry.read;
        let found = has_come.then(|| Inode::open(&read.real.join(name)).ok()?).flatten();
        if self.was_waiting(found.map(|it| it.id)) {
            return Ok(Owner::Other);
        }
        let end =
            |directory, is_filled| Some(End { entry: Name { directory, name: name.into() }, is_filled });
        self.compare(&[read.real.join(name)], [end(read.file, !has_come), end(directory, has_come)])
    }

    /// For the `file` at the path now, which has another size, time or mode than the lost work has seen there.
    pub(super) fn of_file(&self, path: &Path, file: FileId, status: Status) -> io::Result<Owner> {
        let (read, journal) = (&self.lost.entry.read, &self.lost.journal);
        let real = links_from(&read.real).last().unwrap_or_default();
        // The lists have no modes, and no other attributes.
        let is_same_version = (file, status.size_bytes(), status.modified_ns())
            == (read.file, read.size_bytes, read.modified_ns);
        let is_written = self.has_written(file)?
            || (!status.is_regular() && self.has_recorded(file))
            || ((!is_same_version || self.may_lack_records()?)
                && is_output(journal, &real, file, status)?
                && !(file == read.file && is_only_named(journal, file)?));
        Ok(match () {
            () if is_written || is_excluded(path) => Owner::Job,
            // A rename gives the job the names, and not the bytes.
            () if file != read.file => self.of_path(path, Some(file))?,
            () if self.may_lack_records()?
                && (has_any_in(&self.outputs, &real) || self.lost.own.has_moved(&real)) =>
            {
                Owner::Unknown
            }
            () => Owner::Other,
        })
    }

    /// For an open `file` that is not as the lost work has seen it, or the one that it stands for.
    pub(super) fn of_bytes(&self, file: FileId, status: Status) -> io::Result<Owner> {
        let (then, journal) = (self.lost.entry.read.file, &self.lost.journal);
        Ok(match () {
            () if self.has_written(file)? || self.has_written(then)? => Owner::Job,
            () if (file != then || self.may_lack_records()?)
                && (handling_of(journal, file)? == Some(Handling::Written)
                    || is_any_output(journal, status)?) =>
            {
                Owner::Unknown
            }
            () => Owner::Other,
        })
    }

    /// For a `path` that the lost work was refused. The note has the file or the directory whose mode was why.
    pub(super) fn of_refusal(&self, path: &Path) -> io::Result<Owner> {
        let obstacle = self.lost.entry.read.file;
        if self.has_recorded(obstacle) || self.has_written(obstacle)? {
            Ok(Owner::Unknown)
        } else {
            self.of_way(path)
        }
    }

    /// For a file or a directory that the lost work was not allowed to write to, and that the job may write to now.
    pub(super) fn of_mode(&self) -> io::Result<Owner> {
        let read = &self.lost.entry.read;
        let is_changed = self.all_lost.iter().chain([self.so_far]).any(|it| it.has_surely_written(read.file))
            || edits::is_being_written(&self.lost.journal, read.file)?
            || self.handled.has_committed_write(read.file);
        let is_unknown = is_excluded(&read.real) || is_changed || self.may_lack_records()?;
        Ok(if is_unknown { Owner::Unknown } else { Owner::Other })
    }

    /// For a change of any name on the way to `path`.
    pub(super) fn of_way(&self, path: &Path) -> io::Result<Owner> {
        let is_changed = |step: &PathBuf| name_at(step).is_some_and(|it| self.may_have_changed(&it));
        let is_unknown =
            is_excluded(path) || steps_to(path).iter().any(is_changed) || self.may_lack_records()?;
        Ok(if is_unknown { Owner::Unknown } else { Owner::Other })
    }

    /// For the source of a rename, a link or a removal, which has been `found` to be another file. The lost work's record of
    /// that entry is that very call's, and excuses nothing.
    pub(super) fn of_source(&self, path: &Path, found: Option<FileId>) -> io::Result<Owner> {
        let then = self.lost.entry.read.end.clone();
        if found.is_some() && then.as_ref().map_or(Ok(false), |it| is_lost_delivery(self.lost, path, it))? {
            return Ok(Owner::Other);
        }
        let Some(entry) = then.filter(|it| Some(it) == end_of(path, found).as_ref()) else {
            return Ok(Owner::Unknown);
        };
        Ok(match () {
            () if self.so_far.has_entry(&entry) || self.handled.has_committed_entry(&entry) => Owner::Job,
            () if self.may_lack_records()? => Owner::Unknown,
            () => Owner::Other,
        })
    }

    /// Whether the job has written, linked or renamed `file`, or given it other attributes.
    pub(super) fn has_handled(&self, file: FileId) -> io::Result<bool> {
        Ok(self.has_recorded(file) || self.may_lack_records()? || has_handled(&self.lost.journal, file)?)
    }

    /// Whether a snapshot has listed an output at `path`, or below it.
    pub(super) fn has_output(&self, path: &Path) -> bool {
        has_any_in(&self.outputs, path)
    }

    fn was_waiting(&self, found: Option<FileId>) -> bool {
        found.is_some_and(|it| self.waiting.has_file(it))
    }

    fn has_recorded(&self, file: FileId) -> bool {
        self.all_lost.iter().chain([self.so_far]).any(|it| it.has_recorded(file))
            || self.handled.has_file(file)
    }

    fn has_written(&self, file: FileId) -> io::Result<bool> {
        Ok(self.all_lost.iter().chain([self.so_far]).any(|it| it.has_written(file))
            || edits::is_being_written(&self.lost.journal, file)?
            || self.handled.has_committed_write(file))
    }

    /// `paths` are the spellings of one path.
    fn compare(&self, paths: &[PathBuf], [then, now]: [Option<End>; 2]) -> io::Result<Owner> {
        if paths.iter().any(|it| is_excluded(it)) {
            return Ok(Owner::Job);
        }
        let is_output = paths.iter().any(|it| has_any_in(&self.outputs, it));
        let steps = paths.iter().flat_map(|it| steps_to(it));
        let changed = Vec::from_iter(steps.filter(|it| name_at(it).is_some_and(|it| self.has_changed(&it))));
        if (is_output || !changed.is_empty()) && self.may_lack_records()? {
            return Ok(Owner::Unknown);
        }
        // Nothing records these, so they come and go with their directory.
        let is_unrecorded = paths.iter().any(|it| gaps::is_ours(it) || disk::is_python_cache(it));
        if let Some(now) = now.as_ref().filter(|_| !is_unrecorded && !changed.is_empty())
            && self.is_changed_since_rollback(paths, now)?
        {
            return Ok(Owner::Other);
        }
        let [then, now] = [then, now].map(|it| it.filter(|_| !is_unrecorded));
        if self.is_delivery(then.as_ref(), false)? || self.is_delivery(now.as_ref(), true)? {
            return Ok(Owner::Other);
        }
        let ends = Vec::from_iter([then, now].into_iter().flatten());
        // The user has chosen to go on as if that file had never been removed.
        let is_refilled = |it: &End| it.is_filled && self.lost.own.is_refilled(&it.entry);
        if ends.iter().any(|it| self.has_changed(&it.entry)) || ends.last().is_some_and(is_refilled) {
            return Ok(Owner::Job);
        }
        if (is_output || !changed.is_empty()) && ends.iter().any(|it| self.may_have_changed(&it.entry)) {
            return Ok(Owner::Unknown);
        }
        let is_same_entry = match &ends[..] {
            [then, now] => self.is_same_entry(&then.entry, &now.entry)?,
            _ => false,
        };
        if changed.is_empty() || is_same_entry {
            return Ok(Owner::Other);
        }
        for step in changed {
            if self.is_exchanged(&step)? {
                return Ok(Owner::Other);
            }
        }
        Ok(Owner::Unknown)
    }

    /// Whether only another program can have changed names in the directory of `end`, which the job has moved into the path.
    fn is_changed_since_rollback(&self, paths: &[PathBuf], end: &End) -> io::Result<bool> {
        let mut above = paths.iter().flat_map(|it| it.ancestors().skip(1));
        let open = |it| Some((it, Inode::open(&Path::join(it, ".")).ok()??));
        let found = above.find_map(|it| open(it).filter(|it| it.1.id == end.entry.directory));
        let Some((path, directory)) = found else { return Ok(false) };
        let Ok(status) = directory.status() else { return Ok(false) };
        // A file that is older than that has not come with the change.
        let come_ns = Status::at(&path.join(&*end.entry.name)).map_or(u64::MAX, |it| it.changed_ns());
        let may_lack_record = |it: io::Result<std::fs::DirEntry>| {
            let is_plain = |it: std::fs::FileType| it.is_file() || it.is_dir() || it.is_symlink();
            it.ok()
                .filter(|it| it.file_type().is_ok_and(is_plain))
                .map(|it| it.path())
                .is_none_or(|it| gaps::is_ours(&it) || disk::is_python_cache(&it) || is_excluded(&it))
        };
        let (journal, changed_ns) = (&self.lost.journal, status.modified_ns().min(come_ns));
        Ok(status.modified_ns() <= status.changed_ns()
            && journal.is_unexplained(settings().incarnation, directory.id, changed_ns)?
            && !self.has_written(directory.id)?
            && path.read_dir().is_ok_and(|mut all| !all.any(may_lack_record)))
    }

    /// A rollback makes a directory again that the job has removed. Commits in between would know it by yet another identity.
    fn is_same_entry(&self, then: &Name, now: &Name) -> io::Result<bool> {
        let is_comparable =
            self.lost.incarnation.0 + 1 == settings().incarnation.0 || !self.handled.has_commits();
        Ok(then == now
            || (then.name == now.name
                && self.lost.entry.read.kept == Kept::Listing
                && is_comparable
                && self.lost.successor_of(then.directory)? == now.directory))
    }

    fn has_changed(&self, entry: &Name) -> bool {
        self.lost.own.has_entry(entry)
            || self.so_far.has_entry(entry)
            || self.handled.has_committed_entry(entry)
            || (self.lost.entry.read.kept == Kept::Listing && self.handled.has_entry(entry))
    }

    /// Also in work that has come long before or after the note.
    fn may_have_changed(&self, entry: &Name) -> bool {
        self.has_changed(entry)
            || self.handled.has_entry(entry)
            || self.all_lost.iter().any(|it| it.has_entry(entry))
    }

    /// Whether `end` has a file in a directory that the job has made, under a name that it has never changed.
    fn is_delivery(&self, end: Option<&End>, is_now: bool) -> io::Result<bool> {
        let Some(End { entry, is_filled: true }) = end.filter(|it| !self.may_have_changed(&it.entry)) else {
            return Ok(false);
        };
        let directory = entry.directory;
        // The rollback may have kept a directory of the lost work in the place of an older one, and put that one's files in it.
        Ok(self.so_far.has_made(directory)
            || self.handled.has_made(directory)
            || (self.lost.own.has_made(directory)
                && !(is_now && self.lost.journal.is_successor(directory)?)))
    }

    /// A rank that had not cut yet may have changed its output after the note, and the commit has dropped that record. Nor is
    /// there one of the files that an agent has brought back from another machine.
    fn may_lack_records(&self) -> io::Result<bool> {
        let read = &self.lost.entry.read;
        Ok(read.is_during_cut
            || self.lost.is_handled_incomplete()
            || may_be_brought(self.lost, |it| self.may_have_changed(it))?
            || resolve(&read.real)?.is_some_and(|it| it.0.travels() && !is_rolled_back_in_place(it.0)))
    }

    /// Whether `step` is another directory than the redone work has last put there.
    fn is_exchanged(&self, step: &Path) -> io::Result<bool> {
        // The check for task farms also judges opens that have been redone.
        let is_due = self.lost.entry.read.kept == Kept::Listing || super::is_to_come(&self.lost.entry);
        self.lost.journal.is_exchanged(settings().incarnation, step, (self.lost, is_due))
    }
}

/// Whether an agent has brought a file to the path of the `lost` read, to the way there, or below it. Where a name on the way
/// `is_changed` by the job, the file may have been brought under another path.
fn may_be_brought(lost: &Lost, is_changed: impl Fn(&Name) -> bool) -> io::Result<bool> {
    let (brought, read) = (lost.brought()?, &lost.entry.read);
    let is_on_way =
        |step: &PathBuf| brought.contains(step.as_path()) || name_at(step).is_some_and(|it| is_changed(&it));
    Ok(!brought.is_empty()
        && (links_from(&read.real).any(|it| has_any_in(&brought, &it))
            || [&read.real, &read.path].into_iter().any(|it| steps_to(it).iter().any(is_on_way))))
}

/// For a machine's own directory. Its agent tells the logs of lost work if it does anything more.
fn is_rolled_back_in_place(domain: crate::places::Domain) -> bool {
    settings().layout.travelling().any(|(it, _)| it == domain)
}

/// For a directory that has other names than the `lost` work has seen, or a file that has. The job records either first.
pub(super) fn of_names(lost: &Lost) -> io::Result<Owner> {
    if lost.own.has_recorded(lost.entry.read.file) { Ok(Owner::Unknown) } else { of_names_so_far(lost) }
}

/// Likewise for a directory that the job had not yet changed at the `lost` look. What it has done there later is undone, and
/// so excuses nothing. Only a file server's client may have missed another's record.
pub(super) fn of_directory(lost: &Lost) -> io::Result<Owner> {
    let was_unchanged = !lost.entry.read.is_own && lost.is_of_first_epoch() && !lost.journal.is_remote()?;
    if was_unchanged { of_names_so_far(lost) } else { of_names(lost) }
}

fn of_names_so_far(lost: &Lost) -> io::Result<Owner> {
    let (read, file) = (&lost.entry.read, lost.entry.read.file);
    let is_unknown = read.is_during_cut
        || !lost.journal.recorded_from(Epoch(0), &[file].into())?.is_empty()
        || lost.handled()?.has_file(file)
        || lost.is_handled_incomplete()
        || may_be_brought(lost, |it| lost.own.has_entry(it))?;
    Ok(if is_unknown { Owner::Unknown } else { Owner::Other })
}

/// Whether `path` is missing because the rollback has removed a directory of the lost work, in which that had found somebody
/// else's file at the entry `then`.
pub(super) fn is_lost_delivery(lost: &Lost, path: &Path, then: &Name) -> io::Result<bool> {
    let is_unrecorded = path.ancestors().any(|it| gaps::is_ours(it) || disk::is_python_cache(it));
    if !lost.own.has_taken_delivery(then) || is_unrecorded || is_excluded(path) {
        return Ok(false);
    }
    // It may have come again, and another rank may be ahead this time.
    Ok(!lost.journal.has_record_of_name(path)? && !lost.handled()?.has_name(path))
}

/// `--exclude` follows a symbolic link to where it leads now.
fn is_excluded(path: &Path) -> bool {
    links_from(path).any(|it| settings().layout.excludes(&it))
}
