//! One pin serves a file for as long as the job keeps it open, whatever the number of snapshots.
//!
//! A pin that comes or goes costs a dozen requests, since it moves the file's time of change (see [`crate::shown`]). So a
//! process that has written a file and holds it across a cut gives it a *standing* pin, `held/FILE.pin`, in the place of one in
//! each epoch. That goes when a copy replaces it at the close, or else when no epoch has a record of the file any more.

use crate::disk::{entries, is_first, make_directory, parent, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::recorder::pins::is_impossible;
use crate::records::Records;
use crate::search::leads_to;
use crate::times;
use cutline_private::Anchor;
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, CWD};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

fn directory(journal: &Path) -> PathBuf {
    journal.join("held")
}

pub(crate) fn path(journal: &Path, file: FileId) -> PathBuf {
    directory(journal).join(format!("{file}.pin"))
}

impl Records {
    pub(crate) fn standing_pin(&self, file: FileId) -> PathBuf {
        path(parent(&self.directory), file)
    }

    /// The paths of which one may be a pin of `file` for this epoch.
    pub(crate) fn pins(&self, file: FileId) -> [PathBuf; 2] {
        [self.pin_path(file), self.standing_pin(file)]
    }

    /// Comes after the file's record, so that [`Journal::remove_spent_pins`] leaves the pin alone. True if it had none.
    pub(crate) fn pin_for_good(&self, file: &Inode<impl AsFd>) -> io::Result<bool> {
        let path = self.standing_pin(file.id);
        if leads_to(&path, file.glance)? {
            return Ok(false);
        }
        make_directory(parent(&path))?;
        let link = || {
            let to = Anchor::private(&path)?;
            is_first(rustix::fs::linkat(CWD, file.magic_link(), CWD, &*to, AtFlags::SYMLINK_FOLLOW))
        };
        match times::pin(parent(&self.directory), file, link) {
            Err(error) if error.raw_os_error().is_some_and(is_impossible) => Ok(false),
            linked => linked.map(|_| true),
        }
    }
}

impl Journal {
    pub(crate) fn standing_pins(&self) -> io::Result<Vec<crate::disk::Entry>> {
        let directory = directory(&self.entrance());
        unless_absent(Status::fresh(&directory)).and_then(|_| entries(&directory))
    }

    /// Removes the standing pins of the files that have no record any more.
    pub(crate) fn remove_spent_pins(&self) -> io::Result<()> {
        let file = |name: &str, kind| u64::from_str_radix(name.strip_suffix(kind)?, 16).ok().map(FileId);
        let mut spent =
            BTreeSet::from_iter(self.standing_pins()?.iter().filter_map(|it| file(it.name(), ".pin")));
        let floor = if spent.is_empty() { return Ok(()) } else { self.floor()? };
        for records in self.epochs_from(floor)?.iter().rev() {
            if !spent.is_empty() {
                records
                    .listing()?
                    .iter()
                    .filter_map(|it| file(it.name(), ".inode"))
                    .for_each(|it| _ = spent.remove(&it));
            }
        }
        // A network client's listings may be old.
        let recorded = self.recorded_from(floor, &spent)?;
        let entrance = self.entrance();
        spent.difference(&recorded).try_for_each(|it| times::unpin(&entrance, &path(&entrance, *it)))
    }
}
