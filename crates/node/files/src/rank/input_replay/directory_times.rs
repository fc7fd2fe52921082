//! Lets the time of a directory move between the same looks as in the lost work, where the process changes names there too.
//!
//! Its own changes have new times, so the old ones cannot be shown. But if no other process of the job changes that directory, and
//! this one has not between two looks, then any move between those is another program's. It is made again, or hidden.

use super::super::kernel::nap_ns;
use super::super::process::{owns_memory, settings};
use super::{InputReplay, what_is_at, with};
use cutline_protocol::Incarnation;
use cutline_undo::identity::{FileId, Inode};
use cutline_undo::reads::{Appearance, Lost, Own, Read};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};
use std::io;
use std::path::Path;

/// Bounds a rank's memory.
const DIRECTORIES_MAX: usize = 4096;

/// What one process has done to one directory. It is part of the image.
#[derive(Clone, Copy, Default)]
pub(super) struct Changes {
    count: u64,
    last_in: Incarnation,
    /// For the last redone look since the last change: the time that the lost work saw, and what was shown.
    last_look: Option<(u64, Appearance)>,
}

/// Comes before the process changes a name in `directory`. It makes no call.
pub(in super::super) fn count_change(directory: FileId) {
    if owns_memory() {
        with(|it| {
            (it.changes.len() > DIRECTORIES_MAX).then(|| it.changes.clear());
            let count = it.count_of_changes(directory) + 1;
            it.changes.insert(directory, Changes { count, last_in: settings().incarnation, last_look: None });
        });
    }
}

/// Gives `directory` another time than `old_ns`. That may take a tick of its clock, and some file systems count in two seconds.
fn touch(directory: &Inode, old_ns: u64) -> io::Result<()> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    for _ in 0..2100 {
        if rustix::fs::utimensat(CWD, directory.magic_link(), &times, AtFlags::empty()).is_err()
            || directory.status()?.modified_ns() != old_ns
        {
            break;
        }
        nap_ns(1_000_000);
    }
    Ok(())
}

impl InputReplay {
    pub(super) fn count_of_changes(&self, directory: FileId) -> u64 {
        self.changes.get(&directory).map_or(0, |it| it.count)
    }

    /// Comes before the `lost` look at `name` is repeated. Returns what to show, unless that is what is there.
    pub(super) fn follow_time(&mut self, name: &Path, lost: &Lost) -> io::Result<Option<Appearance>> {
        let read = &lost.entry.read;
        let is_in_step = |it: &&Changes| it.count == read.context && it.last_in > lost.incarnation;
        let Some(&changes) = self.changes.get(&read.file).filter(is_in_step) else { return Ok(None) };
        let Some((directory, now)) = what_is_at(name)?.filter(|it| it.0.id == read.file) else {
            return Ok(None);
        };
        let mut instead = None;
        if let Some((then_ns, shown)) = changes.last_look
            && (then_ns == read.modified_ns) != (shown.modified_ns == now.modified_ns())
            && !(read.is_during_cut || lost.is_given_up() || lost.journal.is_remote()?)
            && lost.own.has_one_changer(read.file)
            && Own::so_far(&lost.journal, settings().incarnation)?.has_one_changer(read.file)
        {
            match then_ns == read.modified_ns {
                true => instead = Some(shown),
                false => touch(&directory, shown.modified_ns)?,
            }
        }
        let present = Read::of_file(name, name, read.file, directory.status()?).appearance();
        let shown = instead.unwrap_or(Appearance { inode: read.inode, ..present });
        self.changes.insert(read.file, Changes { last_look: Some((read.modified_ns, shown)), ..changes });
        Ok(instead)
    }
}
