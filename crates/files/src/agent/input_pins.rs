//! Keeps an input that is open at a cut reachable, by a hard link in the journal, whoever replaces or removes it.
//!
//! In a plain run a rank goes on reading the version that it has opened. With the link a restored rank does so too,
//! and the name stays with the new version. Beside the link `inputs/ID` lies an empty `inputs/ID.EPOCH` for each
//! snapshot that needs it.

use super::custodian::Custodian;
use super::undo_log::create_private;
use crate::places::Domain;
use cutline_private::{Missing, is_numbered};
use cutline_protocol::{Block, Epoch};
use cutline_undo::disk::entries;
use cutline_undo::identity::{FileId, Inode};
use cutline_undo::{Journal, times};
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, CWD};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InputPin {
    domain: Domain,
    file: FileId,
}

impl Custodian {
    /// Pins `file` for the snapshot of `epoch`. None if it is no longer at `path`, or no link can be made, as to another file
    /// system or to a colleague's file. A pin is not synced, since without it a restore only stops where it could have gone on.
    pub fn pin_input(&self, path: &Path, file: FileId, epoch: Epoch) -> Option<InputPin> {
        let inode = Inode::open(path).ok()?.filter(|it| it.id == file)?;
        let domain = self.layout.domain(path, inode.file_system.medium());
        let journal = self.layout.journal(domain).filter(|_| domain != Domain::Local)?;
        let pin = journal.input_pin_path(inode.id);
        let directory = cutline_private::directory(pin.parent()?, Missing::Create).ok()?;
        // First, so that a commit which comes in between leaves the link alone.
        create_private(&pin.with_extension(epoch.to_string())).ok()?;
        journal.announce_input_pin(&inode).ok()?;
        let name = pin.file_name()?;
        let link =
            || rustix::fs::linkat(CWD, inode.magic_link(), directory.as_fd(), name, AtFlags::SYMLINK_FOLLOW);
        match times::pin(&journal.entrance(), &inode, link) {
            Ok(()) | Err(Errno::EXIST) => Some(InputPin { domain, file: inode.id }),
            Err(_) => None,
        }
    }

    /// Where the pinned file is, if this machine has it.
    pub fn pinned_path(&self, pin: InputPin) -> Option<PathBuf> {
        Some(self.layout.journal(pin.domain)?.input_pin_path(pin.file))
    }

    /// Has the ranks of `block` open the pinned file in place of `path`, as a file that has no name any more. This
    /// comes after [`load`](Self::load), and before they are attached.
    pub fn substitute_input(&self, block: Block, path: &Path, pin: InputPin) -> io::Result<()> {
        let (journal, incarnation) = (self.layout.nearest(pin.domain).1, self.roster().incarnation);
        let nameless = journal.nameless_path(incarnation, pin.file);
        match std::fs::hard_link(journal.input_pin_path(pin.file), &nameless) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            Ok(()) | Err(_) => {}
        }
        let mut roster = self.roster();
        roster.blocks.entry(block).or_default().substitutes.insert(path.into(), (&nameless).into());
        Ok(())
    }
}

/// Removes the pins that only snapshots before `epoch` need. Any number of nodes may do this at once.
pub(super) fn forget_before(journal: &Journal, epoch: Epoch) -> io::Result<()> {
    let all = entries(&journal.input_pins_directory())?;
    let snapshot = |path: &Path| path.extension()?.to_str()?.parse().ok().map(Epoch);
    let needed = all.iter().filter(|entry| snapshot(&entry.path).is_some_and(|it| it >= epoch));
    let needed = BTreeSet::from_iter(needed.flat_map(|it| [it.path.clone(), it.path.with_extension("")]));
    let mut spent = all.iter().filter(|entry| !needed.contains(&entry.path) && is_numbered(&entry.path));
    spent.try_for_each(|entry| times::unpin(&journal.entrance(), &entry.path))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn only_pins_are_removed_if_a_link_has_taken_their_directorys_place() {
        let top = tempfile::tempdir().unwrap();
        let journal = Journal::at(&top.path().join("journal"), cutline_protocol::Secret([1; 32]));
        let (home, link) = (top.path().join("home"), journal.input_pins_directory());
        [&home, &journal.directory].into_iter().for_each(|it| fs::create_dir(it).unwrap());
        std::os::unix::fs::symlink(&home, &link).unwrap();
        let (precious, pin) = (home.join("thesis.tex"), journal.input_pin_path(FileId(7)));
        [&precious, &pin].into_iter().for_each(|it| fs::write(it, "").unwrap());
        forget_before(&journal, Epoch(1)).unwrap();
        assert!(precious.exists() && !pin.exists());

        fs::write(&pin, "").unwrap();
        // Only root can give a link away.
        if std::os::unix::fs::lchown(&link, Some(54_321), None).is_ok() {
            assert!(forget_before(&journal, Epoch(1)).is_err() && pin.exists());
        }
    }
}
