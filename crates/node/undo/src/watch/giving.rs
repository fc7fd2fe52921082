//! Brings back a file whose name has been taken: under that name, or beside it.

use super::marks::{By, Kept, Mark, Stage, version};
use super::{Lease, Watch};
use crate::attributes::Attributes;
use crate::disk::{self, is_first, parent, unless_absent};
use crate::gate::Change;
use crate::identity::{Inode, RawPath, Status, moved};
use crate::record::Key;
use crate::recorder::pins::is_impossible;
use crate::records::random;
use cutline_private::Anchor;
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, CWD};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// How often a name is given back to a job that only asks for it. It may be waiting for the name to go.
const REPEATS_MAX: u8 = 16;

/// What the job does with a file whose name may have been taken.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Asks,
    HasOpen,
}

/// What has been done, for the user to hear of.
#[derive(Serialize, Deserialize)]
pub(super) enum News {
    PutBack(RawPath),
    Displaced(RawPath),
    Beside(RawPath),
    Spare(RawPath),
}

impl Watch {
    /// Sees to it that the name leads to the job's file, unless the job has no more need of that. True if it does.
    pub(super) fn put_back(&self, mark: &mut Mark, how: Use, lease: Lease) -> io::Result<bool> {
        let Some(kept) = mark.missing()? else { return Ok(mark.state.kept.is_some()) };
        if kept.stage == Stage::Finished {
            // The job may go on in what a script has put there, as in a plain run.
            return mark.occupant()?.map_or(Ok(()), |_| self.end_at(mark, lease)).map(|()| false);
        }
        let (source, mut kept) = self.look_at_source(mark, kept)?;
        if how == Use::Asks && kept.repeats >= REPEATS_MAX {
            return Ok(false);
        }
        self.journal.note_taken(&mark.path)?;
        if gone_directory(&mark.path).is_some() {
            // Only a rollback can tell whether the directory may be made again without its other files.
            return if kept.stage == Stage::Unfinished { Err(mark.taken()) } else { Ok(false) };
        }
        (kept.returns, kept.repeats) = (kept.returns + 1, kept.repeats.saturating_add(1));
        self.tell(mark, News::PutBack((&mark.path).into()))?;
        let name = Anchor::direct(&mark.path)?;
        // The mark first, so that a call which is under way is made again, whatever becomes of this process.
        let give = |mark: &mut Mark, kept: Kept, file: &Inode| {
            self.keep(mark, kept).and_then(|()| lease())?;
            while !self.with_ticket(Change::Creation(&mark.path), || is_first(link(file, &name)))? {
                self.set_aside(mark)?;
            }
            Ok(())
        };
        match kept.by {
            By::Pin => give(mark, kept, &source),
            _ => with_copy_beside(&name, mark.hash, &source, |copy| {
                let stands_for = kept.stands_for.or(Some(kept.file));
                give(mark, Kept { file: copy.id, stands_for, ..kept }, copy)
            }),
        }?;
        disk::sync(parent(&mark.path)).map(|()| true)
    }

    /// Gives the job's file a name beside its own, if that has been taken.
    pub(super) fn put_beside(&self, mark: &mut Mark, lease: Lease) -> io::Result<()> {
        let Some(kept) = mark.missing()? else { return Ok(()) };
        if kept.by == By::Nothing && kept.stage == Stage::Finished {
            // There was no time or no room for a copy. That is worth one restore, but not one after another.
            return if mark.state.stays_pinned { Ok(()) } else { Err(self.give_up(mark)) };
        }
        let (source, kept) = self.look_at_source(mark, kept)?;
        if kept.is_beside { Ok(()) } else { self.give_beside(mark, kept, (&source, true), lease) }
    }

    /// Comes when the watch is about to end, and the job has not gone on with the file. A program that has read it half
    /// made may still remove it. The kept files have it in any case, but a reader that is seen gets a copy where the user will look.
    pub(super) fn leave_copy(&self, mark: &mut Mark, lease: Lease) -> io::Result<()> {
        let Some(kept) = mark.state.kept.filter(|it| !it.is_beside) else { return Ok(()) };
        let is_edited = self.has_left_its_copy(mark)?;
        let is_due = is_edited || (mark.state.was_seen_closed && self.was_read(mark)?);
        let file = if is_due && mark.missing()?.is_none() { Inode::open(&mark.path)? } else { None };
        let Some(file) = file.filter(|it| it.id == kept.file) else { return Ok(()) };
        // What is at the name may be a script's conversion by now.
        let (source, kept) =
            if kept.by == By::Nothing { (file, kept) } else { self.look_at_source(mark, kept)? };
        self.give_beside(mark, kept, (&source, is_edited), lease)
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

    fn give_beside(
        &self,
        mark: &mut Mark,
        kept: Kept,
        (source, is_taken): (&Inode, bool),
        lease: Lease,
    ) -> io::Result<()> {
        // A directory that has gone is not made again: a script would pack it again, without its other files.
        let path = gone_directory(&mark.path).and_then(|it| moved(&mark.path, it, &beside(it, "made-again")));
        let path = path.unwrap_or(mark.path.clone());
        lease()?;
        while let Some(directory) = gone_directory(&path) {
            if crate::Journal::may_have_aside(directory.file_name().unwrap_or_default()) {
                self.journal.note_aside(directory)?;
            }
            fs::create_dir(&*Anchor::direct(directory)?)?;
        }
        let anchor = Anchor::direct(&path)?;
        let give = |file: &Inode| {
            let mut suffix = format!("made-again-{}", self.incarnation);
            let create = |suffix: &str| {
                self.journal.note_aside(&beside(&path, suffix))?;
                self.with_ticket(Change::Creation(&beside(&path, suffix)), || {
                    is_first(link(file, &beside(&anchor, suffix)))
                })
            };
            while !lease().and_then(|()| create(&suffix))? {
                suffix = format!("made-again-{}-{:08x}", self.incarnation, random()? as u32);
            }
            io::Result::Ok(beside(&path, &suffix))
        };
        // With a second link, `gzip` would refuse the file that still has its name.
        let name = match (is_taken || source.id != kept.file).then(|| give(source)) {
            Some(Err(error)) if error.raw_os_error().is_some_and(is_impossible) => None,
            given => given,
        };
        let name = name.unwrap_or_else(|| with_copy_beside(&anchor, mark.hash, source, give))?;
        self.tell(mark, if is_taken { News::Beside } else { News::Spare }((&name).into()))?;
        [&name, parent(&name), parent(parent(&name))].into_iter().try_for_each(disk::sync)?;
        self.keep(mark, Kept { is_beside: true, ..kept })
    }

    /// Where the journal has the file. What has been counted for another version of it begins again.
    fn look_at_source(&self, mark: &Mark, kept: Kept) -> io::Result<(Inode, Kept)> {
        let source = Anchor::private(&self.source(kept).ok_or_else(|| mark.taken())?)?;
        let source = Inode::open(&source)?.ok_or_else(|| mark.taken())?;
        let version = version(source.status()?);
        let changed = Kept { version, repeats: 0, is_beside: false, ..kept };
        Ok((source, if kept.version == version { kept } else { changed }))
    }

    /// Ends the watch. No file is dropped that has no other name.
    pub(super) fn end_at(&self, mark: &mut Mark, lease: Lease) -> io::Result<()> {
        match mark.missing()? {
            Some(_) => self.put_beside(mark, lease),
            None => self.check_stand_in(mark),
        }?;
        self.forget(mark)
    }

    /// A rollback could not tell the changes of a copy from those of the file that it stands for.
    pub(super) fn check_stand_in(&self, mark: &mut Mark) -> io::Result<()> {
        let Some(original) = mark.state.kept.and_then(|it| it.stands_for) else { return Ok(()) };
        for records in self.journal.epochs_from(self.journal.floor()?)? {
            records.refresh(&Key::of_file(original, "inode"))?;
            if records.original(original)?.is_some() {
                return Err(self.give_up(mark));
            }
        }
        Ok(())
    }

    /// What somebody else has put at the name gets one beside it.
    pub(super) fn set_aside(&self, mark: &Mark) -> io::Result<()> {
        let Some(theirs) = mark.occupant()? else { return Ok(()) };
        // A rank may have opened it just now.
        self.set(&self.at(theirs.id.0, "mark"), &mark.hash)?;
        let aside = beside(&mark.path, &format!("set-aside-{}-{:08x}", self.incarnation, random()? as u32));
        self.journal.note_aside(&aside)?;
        self.tell(mark, News::Displaced((&aside).into()))?;
        let rename =
            |name: Anchor| fs::rename(&*name, name.with_file_name(aside.file_name().unwrap_or_default()));
        self.with_ticket(Change::Destructive, || {
            unless_absent(Anchor::direct(&mark.path).and_then(rename)).map(drop)
        })
    }

    fn with_ticket<T>(&self, change: Change, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.journal.with_ticket((self.incarnation, self.machine), change, work)
    }

    /// Of each kind, only a mark's latest news waits.
    fn tell(&self, mark: &Mark, news: News) -> io::Result<()> {
        let kind = match news {
            News::PutBack(_) => "news.0",
            News::Displaced(_) => "news.1",
            News::Beside(_) => "news.2",
            News::Spare(_) => "news.3",
        };
        self.set(&self.at(mark.hash, kind), &news)
    }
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

fn link(file: &Inode, name: &Path) -> rustix::io::Result<()> {
    rustix::fs::linkat(CWD, file.magic_link(), CWD, name, AtFlags::SYMLINK_FOLLOW)
}

/// Lends `work` a durable copy of `source`, which lies beside `name`.
fn with_copy_beside<T>(
    name: &Anchor,
    hash: u64,
    source: &Inode,
    work: impl FnOnce(&Inode) -> io::Result<T>,
) -> io::Result<T> {
    let draft = name.with_file_name(format!("{}{hash:x}", super::asides::DRAFT_PREFIX));
    let remove = || unless_absent(fs::remove_file(&draft));
    let done = remove().and_then(|_| copy(source, &draft, true)).and_then(|copy| work(&copy));
    remove().and(done)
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
