//! Keeps an input that is open at a cut reachable, by a hard link in the journal, whoever replaces or removes it.
//!
//! In a plain run a rank goes on reading the version that it has opened. With the link a restored rank does so too,
//! and the name stays with the new version. Beside the link `inputs/ID` lies an empty `inputs/ID.EPOCH` for each
//! snapshot that needs it.
//!
//! An input without a hash is proved the same by its time of change. So the same directory tells when cutline or the job
//! has moved that time. A note that cannot be written only makes a restore stop where it could have gone on.
//!
//! ```text
//! ID.0.0        a link to BEFORE.AFTER, the file's times of change around the making of its pin
//! ID.1.EPOCH    that snapshot has no hash of the file
//! ID.2.EPOCH    and the job itself has written, renamed or removed it around that cut or since
//! ```

use super::file_manager::FileManager;
use super::undo_log::{parent, sync_path, unless_absent};
use crate::places::Domain;
use cutline_private::{Anchor, Missing, is_numbered};
use cutline_protocol::{Block, Epoch};
use cutline_undo::disk::{entries, make_directory, open_mark};
use cutline_undo::identity::{FileId, Inode, RawPath, Status};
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

const PIN_TIMES: &str = "0.0";
const UNHASHED: u8 = 1;
const CHANGED_BY_JOB: u8 = 2;

impl FileManager {
    /// Pins `file` for the snapshot of `epoch`. None if it is no longer at `path`, or no link can be made, as to another file
    /// system or to a colleague's file. A pin is not synced, since without it a restore only stops where it could have gone on.
    pub fn pin_input(&self, path: &Path, file: FileId, epoch: Epoch, is_large: bool) -> Option<InputPin> {
        let inode = Inode::open(path).ok()?.filter(|it| it.id == file)?;
        let domain = self.layout.domain(path, inode.file_system.medium());
        let journal = self.layout.journal(domain).filter(|_| domain != Domain::Local)?;
        let pin = journal.input_pin_path(inode.id);
        let directory = cutline_private::directory(pin.parent()?, Missing::Create).ok()?;
        // First, so that a commit which comes in between leaves the link alone.
        open_mark(&pin.with_extension(epoch.to_string())).ok()?;
        journal.announce_input_pin(&inode).ok()?;
        let name = pin.file_name()?;
        let link =
            || rustix::fs::linkat(CWD, inode.magic_link(), directory.as_fd(), name, AtFlags::SYMLINK_FOLLOW);
        let before = inode.status().ok()?;
        match times::pin(&journal.entrance(), &inode, link) {
            Ok(()) if is_large => _ = note_pin_times(&pin, before, &inode),
            Ok(()) | Err(Errno::EXIST) => {}
            Err(_) => return None,
        }
        Some(InputPin { domain, file: inode.id })
    }

    /// The times of change that the large file at `path` had just before it was pinned, and just after.
    pub fn pin_times(&self, path: &Path) -> Option<[u64; 2]> {
        let (journal, file) = self.find_input(path)?;
        let note = cutline_undo::link::read(journal.input_pin_path(file?).with_extension(PIN_TIMES)).ok()?;
        let (before, after) = note.to_str()?.split_once('.')?;
        Some([before.parse().ok()?, after.parse().ok()?])
    }

    /// For the inputs of which the snapshot of `epoch` has no hash. Each is the file at its path, unless it is given.
    /// Returns those whose time of change the job has lately moved. A pin that one of them has is kept.
    pub fn note_unhashed_inputs<'a>(
        &self,
        inputs: impl Iterator<Item = (&'a Path, Option<FileId>)>,
        epoch: Epoch,
    ) -> BTreeSet<&'a Path> {
        let (mut touched, mut unsynced) = (BTreeSet::new(), BTreeSet::new());
        for (path, given) in inputs {
            let Some((journal, found)) = self.find_input(path) else { continue };
            let Some(file) = given.or(found) else { continue };
            unsynced.extend(mark(&journal, file, UNHASHED, epoch));
            // The next commit removes the link that such a record has.
            if journal.recorded_from(Epoch(0), &[file].into()).is_ok_and(|it| !it.is_empty()) {
                unsynced.extend(mark(&journal, file, CHANGED_BY_JOB, epoch));
                touched.insert(path);
            }
            touched.extend(journal.input_pin_path(file).exists().then_some(path));
        }
        unsynced.iter().for_each(|it| _ = sync_path(it));
        touched
    }

    /// For the open files that have just been made from the piece of `epoch`, and so are other files than it knows.
    pub(super) fn note_placed_inputs(&self, paths: &BTreeSet<RawPath>, epoch: Epoch) {
        let found = paths.iter().filter_map(|it| self.find_input(it));
        let marked = found.filter_map(|(journal, file)| mark(&journal, file?, CHANGED_BY_JOB, epoch));
        BTreeSet::from_iter(marked).iter().for_each(|it| _ = sync_path(it));
    }

    /// For an input of which the snapshot of `epoch` has no hash: whether it is the job that has moved its time of change.
    pub fn is_changed_by_job(&self, path: &Path, epoch: Epoch) -> bool {
        let find = |(journal, file): (_, Option<_>)| Some(mark_path(&journal, file?, CHANGED_BY_JOB, epoch));
        self.find_input(path).and_then(find).is_some_and(|it| Status::fresh(&it).is_ok())
    }

    /// The journal for what `path` leads to, and the file that is there.
    fn find_input(&self, path: &Path) -> Option<(Journal, Option<FileId>)> {
        let real = path.ancestors().find_map(|it| it.canonicalize().ok())?;
        let inode = Inode::open(&real).ok()??;
        let domain = self.layout.domain(&real, inode.file_system.medium());
        let journal = self.layout.journal(domain).filter(|_| domain != Domain::Local)?;
        Some((journal, inode.glance.is_regular().then_some(inode.id)))
    }

    /// Where the pinned file is, if this machine has it.
    pub fn pinned_path(&self, pin: InputPin) -> Option<PathBuf> {
        Some(self.layout.journal(pin.domain)?.input_pin_path(pin.file))
    }

    /// Whether the pin was on a disk that this machine does not have, such as the `$TMPDIR` of an earlier allocation.
    pub fn has_stayed_behind(&self, pin: InputPin) -> bool {
        pin.domain != Domain::Shared && !self.pinned_path(pin).is_some_and(|it| it.exists())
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

fn note_pin_times(pin: &Path, before: Status, file: &Inode) -> io::Result<()> {
    let (note, after) = (Anchor::private(&pin.with_extension(PIN_TIMES))?, file.status()?);
    unless_absent(std::fs::remove_file(&*note))?;
    cutline_undo::link::make(format!("{}.{}", before.changed_ns(), after.changed_ns()), &*note)?;
    sync_path(parent(pin))
}

fn mark_path(journal: &Journal, file: FileId, kind: u8, epoch: Epoch) -> PathBuf {
    journal.input_pin_path(file).with_extension(format!("{kind}.{epoch}"))
}

/// Returns the directory that has to be synced.
fn mark(journal: &Journal, file: FileId, kind: u8, epoch: Epoch) -> Option<PathBuf> {
    let directory = journal.input_pins_directory();
    make_directory(&directory).and_then(|()| open_mark(&mark_path(journal, file, kind, epoch))).ok()?;
    Some(directory)
}

/// Comes before a rollback to `epoch`, which removes the records that show what the job has changed.
pub(super) fn note_changes_since(journal: &Journal, epoch: Epoch) {
    let parse = |path: &Path| {
        let (file, snapshot) = path.file_name()?.to_str()?.split_once(&format!(".{UNHASHED}."))?;
        Some((FileId(u64::from_str_radix(file, 16).ok()?), Epoch(snapshot.parse().ok()?)))
    };
    let all = entries(&journal.input_pins_directory()).unwrap_or_default();
    let unhashed = Vec::from_iter(all.iter().filter_map(|it| parse(&it.path)));
    let changed = journal.recorded_from(epoch, &unhashed.iter().map(|it| it.0).collect()).unwrap_or_default();
    let changed = unhashed.into_iter().filter(|(file, _)| changed.contains(file));
    let marked = changed.filter_map(|(file, snapshot)| mark(journal, file, CHANGED_BY_JOB, snapshot));
    BTreeSet::from_iter(marked).iter().for_each(|it| _ = sync_path(it));
}

/// Removes the pins that only snapshots before `epoch` need. Any number of nodes may do this at once.
pub(super) fn forget_before(journal: &Journal, epoch: Epoch) -> io::Result<()> {
    let all = entries(&journal.input_pins_directory())?;
    let snapshot = |path: &Path| path.extension()?.to_str()?.parse().ok().map(Epoch);
    let needed = all.iter().filter(|entry| snapshot(&entry.path).is_some_and(|it| it >= epoch));
    let with_pin = |mark: &Path| {
        let pin = mark.with_file_name(mark.file_prefix().unwrap_or_default());
        [mark.to_owned(), pin.with_extension(PIN_TIMES), pin]
    };
    let needed = BTreeSet::from_iter(needed.flat_map(|it| with_pin(&it.path)));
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
