//! What one group of ranks has changed in some epochs: to sync it before a commit, and to know what to save.

use crate::disk::{ONE_BY_ONE_MAX, WholeDisks, parent, sync_open};
use crate::identity::{FileId, FileSystem, Inode, Status};
use crate::journal::Journal;
use crate::notes::Note;
use crate::record::Record;
use crate::records::Records;
use cutline_private::kinds::Names;
use cutline_protocol::{Block, Epoch, Incarnation};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

pub struct Changes {
    epochs: Vec<Records>,
    /// Those after them, whose pins may lead to a file that has been moved since.
    later: Vec<Records>,
    notes: Vec<Note>,
}

#[derive(Debug, Default)]
pub struct FileChange {
    /// Below this, only `overwritten` has changed.
    pub least_bytes: u64,
    pub overwritten: Vec<Range<u64>>,
}

/// What the job has done to a file. One that it has only named is still somebody else's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Handling {
    /// By a rename or a link.
    Named,
    Written,
}

impl Changes {
    /// Call this on the block's own machine, whose cache has the notes.
    pub fn read(
        journal: &Journal,
        incarnation: Incarnation,
        block: Block,
        epochs: Range<Epoch>,
    ) -> io::Result<Self> {
        let all = journal.epochs_from(epochs.start)?.into_iter().filter(|it| it.incarnation == incarnation);
        let (epochs, later): (Vec<_>, Vec<_>) = all.partition(|it| it.epoch < epochs.end);
        let mut notes = Vec::new();
        for records in &epochs {
            notes.extend(records.notes(Some(block))?.into_iter().flat_map(|(_, notes)| notes));
        }
        Ok(Self { epochs, later, notes })
    }

    /// The names that the block has made, removed or renamed, as paths of the moment.
    pub fn names(&self) -> BTreeSet<PathBuf> {
        self.paths(true)
    }

    /// Likewise, the files that it has changed in place or given a second name.
    pub fn modified(&self) -> BTreeSet<PathBuf> {
        self.paths(false)
    }

    /// Those of the names from which it has only taken a file away.
    pub fn emptied(&self) -> BTreeSet<PathBuf> {
        let mut is_emptied = BTreeMap::new();
        for note in &self.notes {
            if let Note::Touched { path, directory: Some(_), file, former } = note {
                *is_emptied.entry(path).or_insert(true) &= file.is_none() && former.is_some();
            }
        }
        is_emptied.into_iter().filter(|(_, it)| *it).map(|(path, _)| path.to_path_buf()).collect()
    }

    /// The files that the block has made, written, renamed or linked, and has not deleted, whatever they are called now.
    pub fn handled(&self) -> BTreeMap<FileId, Handling> {
        let handled = self.notes.iter().filter_map(|note| match note {
            Note::Written(file) => Some((*file, Handling::Written)),
            Note::Session(session) if session.is_creation => Some((session.file, Handling::Written)),
            Note::Touched { directory: Some(_), file, former, .. } => {
                Some((file.or(*former)?, Handling::Named))
            }
            _ => None,
        });
        // Of two entries for one file, the later stays.
        let mut handled = BTreeMap::from_iter(BTreeSet::from_iter(handled));
        for note in &self.notes {
            if let Note::Deleted(file) = note {
                handled.remove(file);
            }
        }
        handled
    }

    fn paths(&self, are_names: bool) -> BTreeSet<PathBuf> {
        let path = |note: &Note| match note {
            Note::Touched { path, directory, .. } if directory.is_some() == are_names => {
                Some(path.to_path_buf())
            }
            _ => None,
        };
        self.notes.iter().filter_map(path).collect()
    }

    /// The files that any block has changed, other than some that it has also created in these epochs.
    pub fn files(&self) -> io::Result<BTreeMap<FileId, FileChange>> {
        let mut files = BTreeMap::<_, FileChange>::new();
        let unbounded = || FileChange { least_bytes: u64::MAX, overwritten: Vec::new() };
        for records in &self.epochs {
            for record in records.all(&["inode", "bytes"])? {
                match record {
                    Record::Inode(file, original) => {
                        let least = &mut files.entry(file).or_insert_with(unbounded).least_bytes;
                        *least = original.map_or(0, |it| it.attributes.size_bytes).min(*least);
                    }
                    Record::Bytes { file, extent, .. } => {
                        files.entry(file).or_insert_with(unbounded).overwritten.push(extent.range);
                    }
                    Record::Name(..) | Record::Location(..) => {}
                }
            }
        }
        for note in &self.notes {
            if let Note::Session(session) = note
                && session.is_creation
            {
                files.entry(session.file).or_default().least_bytes = 0;
            }
        }
        Ok(files)
    }

    /// The files and directories that have been changed and may still exist, each with the names that it has had.
    fn unsynced(&self) -> BTreeMap<FileId, BTreeSet<PathBuf>> {
        let mut files = BTreeMap::<_, BTreeSet<_>>::new();
        for note in &self.notes {
            if let Note::Touched { path, directory, file, .. } = note {
                for (id, path) in [(file, &**path), (directory, parent(path))] {
                    id.inspect(|id| _ = files.entry(*id).or_default().insert(path.to_path_buf()));
                }
            }
        }
        for note in &self.notes {
            // On FUSE and SMB, a new file may have been given the deleted one's identity.
            if let Note::Deleted(file) = note
                && !files.get(file).into_iter().flatten().any(|name| open_if_it_is(name, *file).is_some())
            {
                files.remove(file);
            }
        }
        files
    }

    /// Makes it all durable. Where a file or a directory has been moved since, its whole file system is synced if that works.
    pub fn sync(&self) -> io::Result<()> {
        let files = self.unsynced();
        let (is_one_by_one, mut disks) = (files.len() <= ONE_BY_ONE_MAX, WholeDisks::default());
        let (mut moved, mut directories) = (BTreeMap::new(), Vec::new());
        for (file, names) in &files {
            let mut sync_whole = || {
                names.iter().try_fold(true, |works, name| io::Result::Ok(disks.sync_whole(name)? && works))
            };
            if !is_one_by_one && sync_whole()? {
                continue;
            }
            let pins = self.later.iter().chain(&self.epochs).flat_map(|records| records.pins(*file));
            // Through the descriptor, because the job runs on and may give the name to another file at any moment.
            match names.iter().cloned().chain(pins).find_map(|path| open_if_it_is(&path, *file)) {
                Some(opened) if Status::glance(&opened)?.is_directory() => sync_open(&opened)?,
                Some(opened) => {
                    sync_open(&opened)?;
                    // There a file's second sync leaves its new mode out.
                    if FileSystem::behind(&opened)?.kind().names == Names::ByNewFile {
                        directories.extend(names);
                    }
                }
                None if sync_whole()? => {}
                None => {
                    names.iter().try_for_each(|name| disks.sync_around(name))?;
                    let is_there = |name: &PathBuf| Inode::expect(name, *file).is_ok();
                    moved.extend(names.first().filter(|_| !names.iter().any(is_there)).map(|it| (*file, it)));
                }
            }
        }
        directories.into_iter().try_for_each(|name| disks.sync_directory_of(name))?;
        self.sync_moved(moved)
    }

    /// Searches for files and directories, each near the name that it had, and syncs those that are found.
    fn sync_moved(&self, mut moved: BTreeMap<FileId, &PathBuf>) -> io::Result<()> {
        for records in if moved.is_empty() { &[][..] } else { &self.later } {
            for note in records.notes(None)?.into_iter().flat_map(|(_, notes)| notes) {
                if let Note::Deleted(file) = note {
                    moved.remove(&file);
                }
            }
        }
        let Some(start) = moved.values().next().copied() else { return Ok(()) };
        let (moved, outcome) = (RefCell::new(moved), RefCell::new(Ok(())));
        crate::search::near(start, |path, _| {
            let found =
                Inode::open(path).ok().flatten().filter(|it| moved.borrow_mut().remove(&it.id).is_some());
            if let Some(Err(error)) = found.and_then(|it| open_if_it_is(path, it.id)).map(|it| sync_open(&it))
            {
                *outcome.borrow_mut() = Err(error);
            }
            moved.borrow().is_empty()
        });
        outcome.into_inner()
    }
}

/// None also for a link or a pipe, and after an error. That only costs a sync of the whole file system.
fn open_if_it_is(path: &Path, file: FileId) -> Option<File> {
    let inode = Inode::open(path).ok()??;
    let is_it = inode.id == file && (inode.glance.is_regular() || inode.glance.is_directory());
    is_it.then(|| File::open(inode.magic_link()).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_has_been_given_a_deleted_ones_identity_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let [scratch, result] = ["scratch", "result"].map(|name| directory.path().join(name));
        let file = Inode::new(File::create(&result).unwrap()).unwrap().id;
        let written = |path: &PathBuf| Note::Touched {
            path: path.into(),
            directory: None,
            file: Some(file),
            former: None,
        };
        let is_synced =
            |notes| Changes { epochs: Vec::new(), later: Vec::new(), notes }.unsynced().contains_key(&file);
        assert!(!is_synced(vec![written(&scratch), Note::Deleted(file)]));
        assert!(is_synced(vec![written(&scratch), Note::Deleted(file), written(&result)]));
    }
}
