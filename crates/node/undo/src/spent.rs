//! Deletes the parts of a journal that no rollback can need any more.
//!
//! Deleting a record takes longer than undoing it. So a rollback only gives a large epoch the name `spent.*`, under which
//! nobody reads it, and the agent deletes that while the job runs. If it is interrupted, the next commit does.

use crate::disk::{self, Entry, entries, unless_absent};
use crate::identity::{Inode, Status};
use crate::journal::Journal;
use crate::parallel;
use crate::records::Records;
use cutline_private::Anchor;
use cutline_protocol::Incarnation;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

/// Fewer are deleted sooner than the ranks are loaded.
const LATER_RECORDS_MIN: usize = 256;
/// With less than this share of a disk free, the ranks may need the room at once.
const FREE_SHARE_MIN: u64 = 20;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Leaving {
    Nothing,
    /// For [`Journal::remove_set_aside`].
    LargeEpochs,
}

impl Journal {
    /// It goes on after an error, and returns the first.
    pub(crate) fn remove_spent(&self, leaving: Leaving) -> io::Result<()> {
        let (floor, mut spent) = (self.floor()?, Vec::new());
        let mut oldest = Incarnation(self.numbered("undone")?.last().map_or(0, |([by, _], _)| *by));
        for kind in ["noted", "marker", "epoch"] {
            let (valid, undone) = self.partition(self.listed(kind)?)?;
            let (needed, old): (Vec<_>, Vec<_>) = valid.into_iter().partition(|it| it.epoch >= floor);
            oldest = needed.iter().map(|it| it.incarnation).fold(oldest, Ord::min);
            for records in old.into_iter().chain(undone) {
                let path =
                    |kind| self.entrance().join(format!("{kind}.{}.{}", records.epoch, records.incarnation));
                // If this fails, the pins go with the rest.
                let links = (kind == "epoch").then(|| self.unpin_all(&records).ok()).flatten();
                let is_large = |links| links >= LATER_RECORDS_MIN;
                let may_wait =
                    leaving == Leaving::LargeEpochs && links.is_some_and(is_large) && self.has_room();
                spent.push((path(kind), may_wait.then(|| path("spent"))));
            }
        }
        let receipts = self.partition(self.listed("receipts")?)?.1;
        spent.extend(receipts.iter().map(|it| (it.receipts_directory(), None)));
        let incarnations = self.numbered("incarnation")?.into_iter();
        spent
            .extend(incarnations.filter(|([number, _], _)| *number < oldest.0).map(|(_, path)| (path, None)));
        // A rollback that has gone back to the floor or beyond has voided all that earlier ones did from there on.
        let undone = self.numbered("undone")?;
        let covering = undone.iter().rposition(|([_, from], _)| *from <= floor.0).unwrap_or(0);
        let covered = undone.into_iter().take(covering).flat_map(|(_, it)| [crate::link::spare_of(&it), it]);
        spent.extend(covered.map(|path| (path, None)));
        let remove = |(path, aside): &(PathBuf, Option<PathBuf>)| match aside {
            Some(aside) if rename(path, aside).is_ok() => Ok(()),
            _ => remove_tree(path),
        };
        let removed = spent.iter().map(remove).fold(Ok(()), Result::and).and(self.remove_spent_pins());
        if leaving == Leaving::Nothing { removed.and(self.remove_set_aside()) } else { removed }
    }

    /// Returns once no epoch below the floor pins a file. Another node may be removing those, or may have died in doing so.
    pub fn await_spent_pins(&self) -> io::Result<()> {
        const PATIENCE: Duration = Duration::from_secs(10);
        let (floor, began) = (self.floor()?, std::time::Instant::now());
        let is_left = || {
            Status::fresh(&self.entrance())?;
            io::Result::Ok(self.all_epochs()?.iter().any(|it| it.epoch < floor))
        };
        while is_left()? {
            if began.elapsed() > PATIENCE {
                return self.remove_spent(Leaving::Nothing);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        self.remove_spent_pins()
    }

    /// Whether a rollback has left anything for [`remove_set_aside`](Self::remove_set_aside).
    pub fn has_set_aside(&self) -> bool {
        self.numbered("spent").is_ok_and(|it| !it.is_empty())
    }

    /// It needs no lease, and any number of nodes may do it at any time.
    pub fn remove_set_aside(&self) -> io::Result<()> {
        self.numbered("spent")?.iter().map(|(_, path)| remove_tree(path)).fold(Ok(()), Result::and)
    }

    /// One by one, for the sake of the files' [times](crate::shown). Returns how many links the epoch had.
    fn unpin_all(&self, records: &Records) -> io::Result<usize> {
        let all = records.listing()?;
        let pins = Vec::from_iter(all.iter().filter(|it| it.name().ends_with(".pin")));
        parallel::map(&pins, |it| crate::times::unpin(&self.entrance(), &it.path))?;
        Ok(all.len() + records.stems()?.len())
    }

    fn has_room(&self) -> bool {
        rustix::fs::statvfs(self.entrance()).is_ok_and(|it| {
            it.f_bavail >= it.f_blocks / FREE_SHARE_MIN && it.f_favail >= it.f_files / FREE_SHARE_MIN
        })
    }
}

fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(&*Anchor::private(from)?, &*Anchor::private(to)?)
}

/// Removes a file or a directory with all that is in it, which others may be removing too.
pub(crate) fn remove_tree(path: &Path) -> io::Result<()> {
    persist(path, || {
        let path = &*Anchor::private(path)?;
        crate::records::remove_shards(path).and_then(|()| remove(path))
    })
}

/// Likewise for a path that leads through an open directory.
pub(crate) fn remove_anchored(path: &Path) -> io::Result<()> {
    persist(path, || remove(path))
}

fn remove(path: &Path) -> io::Result<()> {
    if !disk::is_directory(path) {
        return fs::remove_file(path);
    }
    // What this leaves is met again below, with its error.
    let _ = remove_inside(path, |_| true);
    fs::remove_dir_all(path)
}

/// Removes the entries that are `due`, many at once: a disk may take a millisecond to free a block.
pub(crate) fn remove_inside(directory: &Path, is_due: fn(&Entry) -> bool) -> io::Result<()> {
    /// So few directories could not keep the threads busy, so each of them gets all.
    const FEW: usize = 8;
    // Through the descriptor, so that no link can lead elsewhere.
    let Some(opened) = Inode::open(directory)?.filter(|it| it.glance.is_directory()) else { return Ok(()) };
    let due = entries(&opened.magic_link())?.into_iter().filter(is_due);
    let (directories, files): (Vec<_>, Vec<_>) = due.partition(Entry::is_directory);
    parallel::map(&files, |it| unless_absent(fs::remove_file(&it.path)))?;
    match directories.len() <= FEW {
        true => directories.iter().try_for_each(|it| remove(&it.path)),
        false => parallel::map(&directories, |it| fs::remove_dir_all(&it.path)).map(drop),
    }
}

fn persist(path: &Path, remove: impl Fn() -> io::Result<()>) -> io::Result<()> {
    /// A network client renames a file that it still has open, and deletes it a moment after that is closed.
    const TRIES: u32 = 20;
    let is_passing = |error: &io::Error| {
        matches!(error.raw_os_error(), Some(libc::ENOTEMPTY | libc::EBUSY | libc::ESTALE | libc::ENOENT))
    };
    let mut tries = 0;
    loop {
        match remove() {
            Err(_) if unless_absent(Status::fresh(path)).is_ok_and(|it| it.is_none()) => return Ok(()),
            Err(error) if is_passing(&error) && tries < TRIES => tries += 1,
            result => {
                return result.map_err(|it| io::Error::new(it.kind(), format!("{}: {it}", path.display())));
            }
        }
        std::thread::sleep(Duration::from_millis(5) * tries);
    }
}
