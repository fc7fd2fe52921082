//! The names, such as `.nfs12ab`, that a client makes up for a file that is deleted while a process on its machine holds it.
//!
//! That process may be one of cutline's, or its machine may die, and the name would then keep the job from removing its
//! directory. So such files are deleted inside the journal. A rename over a file that the job has open, for one, still leaves a
//! placeholder among the job's files, and a rollback removes that.

use crate::disk::{entries, make_directory, parent, unless_absent};
use crate::identity::{FileId, Inode, RawPath, Status};
use crate::journal::Journal;
use crate::record::Key;
use crate::records::{Records, random};
use crate::search::{is_placeholder, leads_to};
use cutline_private::Anchor;
use cutline_protocol::Incarnation;
use rustix::fd::AsFd;
use rustix::fs::CWD;
use std::io;
use std::path::{Path, PathBuf};

/// In the directory of an incarnation. What a process holds there is [the job's](Journal::holds_nameless_at).
const REMOVED: &str = "nameless.removed";
const KIND: &str = "placeholder";
const OPENED: &str = "opened";

impl Journal {
    /// Whether the kernel knows a file by `path` because the job has [deleted it](Self::delete_inside) there.
    pub fn is_deleted_inside(path: &Path) -> bool {
        parent(path).ends_with(REMOVED)
    }

    /// Takes `name` out of `directory`, and deletes it in the journal. After an error nothing has been changed.
    pub fn delete_inside(
        &self,
        incarnation: Incarnation,
        directory: impl AsFd,
        name: &Path,
    ) -> io::Result<()> {
        let path = self.incarnation_directory(incarnation).join(format!("{REMOVED}/{:x}", random()?));
        make_directory(parent(&path))?;
        let path = Anchor::private(&path)?;
        rustix::fs::renameat(directory, name, CWD, &*path)?;
        // If it stays, it goes with the incarnation.
        let _ = rustix::fs::unlink(&*path);
        Ok(())
    }

    /// How many links only keep `file` alive for other processes, which was `opened_as` a name that it has lost.
    pub(crate) fn count_placeholders(&self, file: &Inode<impl AsFd>, opened_as: &Path) -> io::Result<u32> {
        let list =
            |directory: &Path| unless_absent(Status::fresh(directory)).and_then(|_| entries(directory));
        let mut links = Vec::new();
        if !opened_as.starts_with(&self.directory) {
            // The directory may have gone too, or be closed.
            links = list(parent(opened_as)).unwrap_or_default();
            links.retain(|it| is_placeholder(&it.path));
        }
        for (_, incarnation) in self.numbered("incarnation")? {
            unless_absent(Status::fresh(&incarnation))?;
            links.extend(list(&incarnation.join(REMOVED))?);
        }
        links.retain(|it| it.path.file_name() != opened_as.file_name());
        links.iter().try_fold(0, |count, it| Ok(count + u32::from(leads_to(&it.path, file.glance)?)))
    }
}

impl Records {
    /// For a `file` that a process has opened for reading and writing, as Fortran opens one that it only reads.
    ///
    /// No snapshot can be taken while such a file is open and its server has forgotten it. One that is new in this epoch would
    /// get no pin when another machine removes it.
    pub fn note_opened(&self, file: FileId) -> io::Result<()> {
        self.create(&Key::of_file(file, OPENED), &()).map(drop)
    }

    /// Whether that has been noted.
    pub(crate) fn may_be_held(&self, file: &Inode<impl AsFd>) -> io::Result<bool> {
        let key = Key::of_file(file.id, OPENED);
        let can_be = file.glance.is_regular() && file.file_system.kind().makes_placeholders;
        Ok(can_be && self.refresh(&key).and_then(|()| self.has_link(&key))?)
    }

    /// For a `file` that was open at this epoch's cut and had no name then, and that the kernel knew by `path`.
    ///
    /// Its pin, or the placeholder of another machine, may go while it is still open, and the server would then forget it.
    /// So each epoch gets a pin of its own. This machine's placeholder lasts, and is noted in case the machine does not.
    pub fn hold_nameless(&self, file: &Inode<impl AsFd>, path: &Path) -> io::Result<()> {
        if is_placeholder(path) {
            self.create(&Key::of_file(file.id, KIND), &(file.id, RawPath::from(path)))?;
        } else if file.file_system.kind().makes_placeholders && file.status()?.links() > 0 {
            crate::recorder::pins::pin(self, file)?;
        }
        Ok(())
    }
}

/// For a rollback: removes the placeholders that `epochs` have noted, and those in `directories` whose file `is_the_jobs`.
pub(crate) fn clear(
    epochs: &[Records],
    directories: impl Iterator<Item = PathBuf>,
    is_the_jobs: impl Fn(FileId) -> bool,
) -> io::Result<()> {
    let mut due = Vec::<(FileId, RawPath)>::new();
    for records in epochs {
        due.extend(records.all(&[KIND])?);
    }
    // What cannot be listed or looked at was not the job's.
    let listed = directories.flat_map(|it| entries(&it).unwrap_or_default());
    for entry in listed.filter(|it| is_placeholder(&it.path)) {
        let file = Inode::open(&entry.path).ok().flatten().map(|it| it.id).filter(|it| is_the_jobs(*it));
        due.extend(file.map(|it| (it, RawPath::from(&entry.path))));
    }
    for (file, path) in due {
        // This machine refuses if it still needs the placeholder, and then removes it in its own time.
        let _ = Anchor::unchecked(&path).and_then(|at| {
            Inode::expect(&at, file)?;
            std::fs::remove_file(&*at)
        });
    }
    Ok(())
}
