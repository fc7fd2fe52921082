//! The time of change that a file would have without the journal's pins, which proves that nobody has edited an input.
//! What the program is shown is in [`crate::shown`].
//!
//! Whoever makes or removes a pin notes in `times/INODE` which time that has given the file, and which it had before. The
//! note holds only while the file has that very time, so any other change shows. A clock's tick can hide one, so the
//! file must also look the same, and have the name under which it was last pinned.

use crate::disk::{make_directory, unless_absent};
use crate::identity::{Inode, Status, hash_path, kernel_name};
use crate::shown;
use cutline_private::Anchor;
use rustix::fd::AsFd;
use std::path::{Path, PathBuf};
use std::{fs, io};
use xxhash_rust::xxh3::xxh3_64;

/// Short enough for a link that is kept in its inode.
struct Note {
    real_ns: u64,
    shown_ns: u64,
    look: u32,
    name: u32,
}

impl Note {
    fn read(path: &Path) -> Option<Self> {
        let target = crate::link::read(path).ok()?;
        let mut numbers = target.to_str()?.split('.').map(|it| u64::from_str_radix(it, 16).ok());
        let mut next = || numbers.next().flatten();
        Some(Self { real_ns: next()?, shown_ns: next()?, look: next()? as u32, name: next()? as u32 })
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        make_directory(crate::disk::parent(path))?;
        let (Self { real_ns, shown_ns, look, name }, path) = (self, Anchor::private(path)?);
        unless_absent(fs::remove_file(&*path))?;
        crate::link::make(format!("{real_ns:x}.{shown_ns:x}.{look:x}.{name:x}"), &*path)
            .map_err(std::io::Error::from)
    }

    fn holds_for(&self, now: Status, name: u32) -> bool {
        (self.real_ns, self.look, self.name) == (now.changed_ns(), look(now), name)
    }
}

pub(crate) fn look(it: Status) -> u32 {
    let parts = [it.modified_ns(), it.size_bytes(), it.mode().into(), it.owner().into(), it.group().into()];
    xxh3_64(parts.map(u64::to_le_bytes).as_flattened()) as u32
}

fn name_of(file: &Inode<impl AsFd>) -> Option<u32> {
    kernel_name(file.fd.as_fd()).ok().map(|it| hash_path(&it) as u32)
}

fn note_path(journal: &Path, inode_number: u64) -> PathBuf {
    journal.join(format!("times/{inode_number:016x}"))
}

/// Runs `change`, which adds so many links to `file`. On a file server the notes would cost too many requests.
fn noting<T, E>(
    journal: &Path,
    file: &Inode<impl AsFd>,
    (added, name): (i32, Option<u32>),
    change: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    let is_noted = file.glance.is_regular() && !file.file_system.is_remote();
    let Some(Ok(before)) = is_noted.then(|| file.status()) else { return change() };
    let (done, path) = (change()?, note_path(journal, before.inode().1));
    let note = || {
        let (after, last) = (file.status().ok()?, Note::read(&path));
        if after.links() == 0 {
            return last.and_then(|_| fs::remove_file(&*Anchor::private(&path).ok()?).ok());
        }
        let name = name.or(last.as_ref().map(|it| it.name))?;
        let shown_ns =
            last.filter(|it| it.holds_for(before, name)).map_or(before.changed_ns(), |it| it.shown_ns);
        let is_only_change =
            (before.links().checked_add_signed(added), look(before)) == (Some(after.links()), look(after));
        let note = Note { real_ns: after.changed_ns(), shown_ns, look: look(after), name };
        is_only_change.then(|| note.write(&path).ok())?
    };
    note();
    Ok(done)
}

/// Runs `link`, which pins `file` in the journal whose directory that is.
pub fn pin<T, E>(
    journal: &Path,
    file: &Inode<impl AsFd>,
    link: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    shown::pin(journal, file, || noting(journal, file, (1, name_of(file)), link))
}

/// Removes the pin at `path`, if it is there.
pub fn unpin(journal: &Path, path: &Path) -> io::Result<()> {
    let remove = || unless_absent(Anchor::private(path).and_then(|it| fs::remove_file(&*it))).map(drop);
    // A network client would not delete a file that we have open.
    shown::unpin(journal, path, || {
        match Inode::open(path).ok().flatten().filter(|it| !it.file_system.is_remote()) {
            Some(file) => noting(journal, &file, (-1, None), remove),
            None => remove(),
        }
    })
}

/// What to show for a file with this inode number and time of change. `open` is called only if a note may apply.
pub fn shown_ns(
    journal: &Path,
    (inode_number, real_ns): (u64, u64),
    open: impl FnOnce() -> Option<Inode>,
) -> Option<u64> {
    let note = Note::read(&note_path(journal, inode_number)).filter(|it| it.real_ns == real_ns)?;
    let file = open()?;
    note.holds_for(file.status().ok()?, name_of(&file)?).then_some(note.shown_ns)
}

/// Likewise for a file whose directory has been renamed, and which so has another path than when it was pinned.
pub(crate) fn shown_ns_at_any_path(journal: &Path, now: Status) -> Option<u64> {
    Note::read(&note_path(journal, now.inode().1))
        .filter(|it| it.holds_for(now, it.name))
        .map(|it| it.shown_ns)
}

/// The time of change that the making or the removal of its last pin has given the file, whether or not it still has that.
pub(crate) fn pinned_ns(journal: &Path, now: Status) -> Option<u64> {
    Note::read(&note_path(journal, now.inode().1)).map(|it| it.real_ns)
}
