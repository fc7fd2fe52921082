//! What one group of ranks has changed in some epochs: to sync it before a commit, and to know what to save.

use crate::disk::{WholeDisks, parent, sync_all};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::notes::Note;
use crate::record::Record;
use crate::records::Records;
use cutline_protocol::{Block, Epoch, Incarnation};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::PathBuf;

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

    /// Makes it all durable. Where a file or a directory has been moved since, its whole file system is synced.
    pub fn sync(&self) -> io::Result<()> {
        let mut files = BTreeMap::<_, BTreeSet<_>>::new();
        for note in &self.notes {
            if let Note::Touched { path, directory, file } = note {
                for (id, path) in [(file, &**path), (directory, parent(path))] {
                    id.inspect(|id| _ = files.entry(*id).or_default().insert(path.to_path_buf()));
                }
            }
        }
        for note in &self.notes {
            if let Note::Deleted(file) = note {
                files.remove(file);
            }
        }
        let (mut paths, mut disks) = (BTreeMap::new(), WholeDisks::default());
        for (file, names) in files {
            let pins = self.later.iter().chain(&self.epochs).map(|records| records.pin_path(file));
            let found =
                |path: PathBuf| Some((Inode::open(&path).ok()??, path)).filter(|(it, _)| it.id == file);
            match names.iter().cloned().chain(pins).find_map(found) {
                Some((inode, path)) if inode.glance.is_regular() || inode.glance.is_directory() => {
                    paths.insert(path, file);
                }
                // A link or a pipe cannot be opened to sync it.
                _ => names.iter().try_for_each(|name| disks.sync_around(name))?,
            }
        }
        sync_all(&paths.keys().cloned().collect(), &mut disks)?;
        // The job runs on, and may have renamed something between our finding it and our syncing it.
        let mut moved = paths.iter().filter(|(path, file)| identity(path) != Some(**file));
        moved.try_for_each(|(path, _)| disks.sync_around(path))
    }
}

/// None also after an error, which only costs a sync of the whole file system.
fn identity(path: &std::path::Path) -> Option<FileId> {
    Some(Inode::open(path).ok()??.id)
}
