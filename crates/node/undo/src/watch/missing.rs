//! What becomes of a watched file whose name has been taken.
//!
//! If the job still needs it, that is one more loss: the next rollback stops the run, or under `--if-taken redo` gives the
//! name back. A finished file is left for the agent, which puts it among the kept files.

use super::marks::{By, Kept, Mark, Stage, remove, version};
use super::{Lease, Watch};
use crate::attributes::Attributes;
use crate::disk::{self, entries, is_first, parent, unless_absent};
use crate::identity::{Inode, RawPath, Status, kernel_name};
use crate::records::random;
use crate::rollback::Notice;
use cutline_private::Anchor;
use cutline_protocol::Epoch;
use rustix::fd::AsFd;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// What the job does with a file whose name may have been taken.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Asks,
    HasOpen,
}

impl Watch {
    /// Fails unless the name leads to the job's file, or the job has no more need of that. True in the first case.
    pub(super) fn check_name(&self, mark: &mut Mark, how: Use, lease: Lease) -> io::Result<bool> {
        let Some(kept) = mark.missing()? else { return Ok(mark.state.kept.is_some()) };
        if self.let_go_if_displaced(mark)? {
            return Ok(false);
        }
        if kept.stage == Stage::Finished {
            // The job may go on in what a script has put there, as in a plain run.
            return mark.occupant()?.map_or(Ok(()), |_| self.end_at(mark)).map(|()| false);
        }
        // It may have come out shorter this time, and the job may be waiting for it to go. That is worth only one restore.
        if how == Use::Asks && mark.state.stays_pinned && (mark.state.closes_left, kept.writers) == (0, 0) {
            return Ok(false);
        }
        if kept.stage == Stage::Closed && gone_directory(&mark.path).is_some() {
            return lease().and_then(|()| self.journal.note_taken(&mark.path)).map(|()| false);
        }
        Err(self.report_taken(mark, lease))
    }

    /// True if the job itself has taken the name from its file. The watch on a path ends before such a call, but that call
    /// may have known the directory by the path that it had before another process moved it.
    pub(super) fn let_go_if_displaced(&self, mark: &mut Mark) -> io::Result<bool> {
        let kept = mark.state.kept.filter(|_| mark.state.is_in_moved_directory);
        let Some((kept, name)) = kept.and_then(|it| Some((it, crate::reads::name_at(&mark.path)?))) else {
            return Ok(false);
        };
        let work = self.journal.work(self.incarnation, Epoch(0)..Epoch(u64::MAX))?;
        let is_displaced = work.has_displaced(&name, kept.file)?;
        is_displaced.then(|| self.let_go(mark)).transpose().map(|_| is_displaced)
    }

    pub(super) fn report_taken(&self, mark: &mut Mark, lease: Lease) -> io::Error {
        let noted = lease().and_then(|()| self.journal.note_taken(&mark.path));
        noted.err().unwrap_or_else(|| self.give_up(mark))
    }

    /// Ends the watch. No file is dropped that has no other name.
    pub(super) fn end_at(&self, mark: &mut Mark) -> io::Result<()> {
        self.leave_to_agent(mark).and_then(|()| self.forget(mark))
    }

    /// If another program has taken or edited the file, its own copy may be short.
    pub(super) fn leave_to_agent(&self, mark: &mut Mark) -> io::Result<()> {
        let Some(kept) = mark.state.kept else { return Ok(()) };
        if mark.missing()?.is_none() && !self.has_left_its_copy(mark)? {
            return Ok(());
        }
        let Some(source) = self.source(kept) else {
            // There was no time or no room for a copy. That is worth one restore, but not one after another.
            let is_excused = kept.stage == Stage::Finished && mark.state.stays_pinned;
            return if is_excused { Ok(()) } else { Err(self.give_up(mark)) };
        };
        let whole = Anchor::private(&self.at(kept.file.0, "whole"))?;
        is_first(rustix::fs::link(&*Anchor::private(&source)?, &*whole))?;
        self.set(&self.at(kept.file.0, "left"), &RawPath::from(&mark.path))
    }

    /// Has each such file copied by `keep`, which gets a path that no other has, and returns where the copy is.
    pub fn hand_over(
        &self,
        keep: impl Fn(&Path, &Inode) -> io::Result<PathBuf>,
        tell: impl Fn(Notice),
    ) -> io::Result<()> {
        let file_of = |it: &disk::Entry| u64::from_str_radix(it.name().strip_suffix(".left")?, 16).ok();
        for file in entries(&self.journal.watch_directory())?.iter().filter_map(file_of) {
            let (left, whole) = (self.at(file, "left"), self.at(file, "whole"));
            // Another node with the same disk may be doing this too.
            if let Some((path, source)) = self.get::<RawPath>(&left)?.zip(Inode::open(&whole)?) {
                let copy = keep(&beside(&path, &format!("{:08x}", file as u32)), &source)?;
                tell(Notice::TakenWhenFinished { path: path.to_path_buf(), copy });
            }
            [whole, left].iter().try_for_each(|it| remove(it))?;
        }
        Ok(())
    }

    /// Whether another program has written into the file since the job finished it. It may have read it too early.
    pub(super) fn has_left_its_copy(&self, mark: &Mark) -> io::Result<bool> {
        let is_copied =
            |it: &Kept| (it.stage, it.writers) == (Stage::Finished, 0) && matches!(it.by, By::Copy { .. });
        let Some(kept) = mark.state.kept.filter(is_copied).filter(|_| mark.state.minds_edits()) else {
            return Ok(false);
        };
        let file = match Inode::open(&mark.path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
            file => file?.filter(|it| it.id == kept.file),
        };
        let Some((file, copy)) = file.zip(unless_absent(Status::fresh(&self.copy_path(kept)))?) else {
            return Ok(false);
        };
        let now = file.status()?;
        // A file server may set the time after the copy has been made, when the last bytes arrive.
        Ok(match (mark.state.is_log, file.file_system.is_remote()) {
            (true, _) => now.size_bytes() < copy.size_bytes(),
            (false, true) => now.size_bytes() != copy.size_bytes(),
            (false, false) => {
                now.size_bytes() != copy.size_bytes() || kept.left.is_some_and(|it| it != version(now))
            }
        })
    }

    /// For a rollback, which has found the name taken, and has no record of it. The journal has the file at `source`.
    pub(super) fn give_back(
        &self,
        mark: &mut Mark,
        kept: Kept,
        [source, name]: [&Path; 2],
    ) -> io::Result<()> {
        let source = Anchor::private(source)?;
        if kept.by == By::Pin {
            rustix::fs::link(&*source, name)?;
            return disk::sync(parent(&mark.path));
        }
        let draft = name.with_file_name(format!("{}{:x}", super::asides::DRAFT_PREFIX, mark.hash));
        unless_absent(fs::remove_file(&draft))?;
        let file = copy(&Inode::open(&source)?.ok_or_else(|| mark.taken())?, &draft, true)?;
        let left = Some(version(file.status()?));
        let next = Kept { file: file.id, left: kept.left.and(left), ..kept };
        // In this order, since the mark must have a copy wherever this is interrupted.
        is_first(rustix::fs::link(&*source, &*Anchor::private(&self.copy_path(next))?))?;
        self.keep(mark, next)?;
        fs::rename(&draft, name).and_then(|()| disk::sync(parent(&mark.path)))
    }

    /// Likewise before that. What somebody else has put at the name gets one beside it.
    pub(super) fn set_aside(&self, mark: &Mark, name: &Path) -> io::Result<Option<Notice>> {
        if mark.occupant()?.is_none() {
            return Ok(None);
        }
        let now = beside(&mark.path, &format!("set-aside-{}-{:08x}", self.incarnation, random()? as u32));
        self.journal.note_aside(&now)?;
        let moved =
            unless_absent(fs::rename(name, name.with_file_name(now.file_name().unwrap_or_default())))?;
        Ok(moved.map(|()| Notice::SetAside { path: mark.path.clone(), now }))
    }
}

/// Holds on to the directory of `path`. None if that has gone, or a symbolic link has taken a place on the way there.
pub(super) fn anchor(path: &Path) -> io::Result<Option<Anchor>> {
    let Some(name) = unless_absent(Anchor::direct(path))? else { return Ok(None) };
    let directory =
        Inode::open(&parent(&name).join("."))?.map(|it| kernel_name(it.fd.as_fd())).transpose()?;
    Ok(directory.is_some_and(|it| it == parent(path)).then_some(name))
}

/// The topmost of the directories above `path` that are not there.
pub(crate) fn gone_directory(path: &Path) -> Option<&Path> {
    path.ancestors().skip(1).take_while(|it| !it.is_dir()).last()
}

/// Within the 255 bytes that a name may have.
fn beside(path: &Path, suffix: &str) -> PathBuf {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    path.with_file_name(format!("{}.{suffix}", &name[..name.floor_char_boundary(200)]))
}

/// With the attributes that the file has.
pub(super) fn copy(from: &Inode<impl AsFd>, to: &Path, is_synced: bool) -> io::Result<Inode> {
    let source = disk::open_uncached(&from.magic_link())?;
    let attributes = Attributes::read(source.as_fd(), Status::of(&source)?)?;
    let copy = attributes.create(to)?;
    let target = File::options().write(true).open(copy.magic_link())?;
    disk::copy_keeping_holes(&source, &target, attributes.size_bytes)?;
    // A file server sets the time when the bytes arrive.
    if is_synced || copy.file_system.is_remote() {
        target.sync_all()?;
    }
    attributes.apply(&copy).map(|()| copy)
}
