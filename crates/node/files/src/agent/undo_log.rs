//! What the agent needs from an undo journal, in the terms of the files that travel.

use super::holes::Holes;
use super::manifest::Shown;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::disk::entries;
use cutline_undo::identity::{FileId, Medium, RawPath, Time};
use rustix::fs::FileType;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

pub(super) use super::file_edits::{
    Labels, OUR_LABEL, Shape, label, make_empty, open_to_shape, put_back, redate, relabel, remove, reshape,
    unlocking,
};
pub(super) use cutline_undo::Journal;
pub(super) use cutline_undo::changes::FileChange;
pub(super) use cutline_undo::disk::{parent, sync as sync_path, unless_absent};

/// Opens a file of the journal as it is, or makes it.
pub(super) fn create_private(path: &Path) -> io::Result<fs::File> {
    cutline_undo::disk::open_or_create(path).map(fs::File::from)
}

/// The entries of `directory` that are called `kind.NUMBER`, perhaps with more after that, by number.
pub(super) fn numbered(directory: &Path, kind: &str) -> io::Result<Vec<(u64, PathBuf)>> {
    let number = |path: &Path| {
        path.file_name()?.to_str()?.strip_prefix(kind)?.strip_prefix('.')?.split('.').next()?.parse().ok()
    };
    let mut found =
        Vec::from_iter(entries(directory)?.into_iter().filter_map(|it| Some((number(&it.path)?, it.path))));
    found.sort();
    Ok(found)
}

/// Once the ranks have opened them. A file server would take them away with the name, so there they stay.
pub(super) fn remove_orphans(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let directory = journal.incarnation_directory(incarnation);
    if unless_absent(crate::places::medium_at(&directory))? != Some(Medium::Attached) {
        return Ok(());
    }
    let mut orphans =
        entries(&directory)?.into_iter().filter(|it| it.path.file_stem().is_some_and(|it| it == "nameless"));
    orphans.try_for_each(|entry| unless_absent(fs::remove_file(entry.path)).map(drop))
}

/// What happened during some epochs. Paths are those of the moment.
#[derive(Default)]
pub(super) struct Changes {
    /// The names that one block has made, removed, or renamed from or to. What lies below them need not be listed.
    pub names: BTreeSet<PathBuf>,
    /// What that block has changed in place, or has given a second name.
    pub modified: BTreeSet<PathBuf>,
    /// Those of `names` from which it has only taken a file away.
    pub emptied: BTreeSet<PathBuf>,
    pub handled: BTreeMap<FileId, cutline_undo::changes::Handling>,
}

pub(super) fn changes(
    journal: &Journal,
    incarnation: Incarnation,
    block: Block,
    epochs: Range<Epoch>,
) -> io::Result<Changes> {
    let changes = cutline_undo::changes::Changes::read(journal, incarnation, block, epochs)?;
    Ok(Changes {
        names: changes.names(),
        modified: changes.modified(),
        emptied: changes.emptied(),
        handled: changes.handled(),
    })
}

/// What any block has done to the bytes of files.
pub(super) fn changed_files(
    journal: &Journal,
    incarnation: Incarnation,
    block: Block,
    epochs: Range<Epoch>,
) -> io::Result<BTreeMap<FileId, FileChange>> {
    cutline_undo::changes::Changes::read(journal, incarnation, block, epochs)?.files()
}

/// Makes durable what `block` has changed during `epochs`, wherever it is now, and the directories that name it.
pub(super) fn sync(
    journal: &Journal,
    incarnation: Incarnation,
    block: Block,
    epochs: Range<Epoch>,
) -> io::Result<()> {
    cutline_undo::changes::Changes::read(journal, incarnation, block, epochs)?.sync()?;
    cutline_undo::synced::check_failures(journal, incarnation)
}

/// What was at a path.
pub(super) enum Entry {
    Absent,
    /// With its own time of modification.
    Symlink(RawPath, Time),
    /// A directory, or something else without contents.
    Other(Shape, Labels),
    File(Contents),
}

pub(super) struct Contents {
    pub id: FileId,
    pub shape: Shape,
    pub labels: Labels,
    bytes: Box<cutline_undo::Contents>,
}

impl From<cutline_undo::Contents> for Entry {
    fn from(found: cutline_undo::Contents) -> Self {
        let it = &found.attributes;
        let shape = Shape {
            mode: it.mode,
            owner: it.owner,
            group: it.group,
            size_bytes: it.size_bytes,
            modified: it.modified,
        };
        let labels = it.xattrs.clone().unwrap_or_default();
        match (&it.target, it.kind()) {
            (Some(target), _) => Self::Symlink(target.clone(), it.modified),
            (None, FileType::RegularFile) => {
                Self::File(Contents { id: found.id, shape, labels, bytes: found.into() })
            }
            (None, _) => Self::Other(shape, labels),
        }
    }
}

/// A journal's files as they were at a cut, read while the job goes on changing them.
pub(super) struct View(cutline_undo::View);

impl View {
    pub(super) fn at(journal: &Journal, incarnation: Incarnation, epoch: Epoch) -> Self {
        Self(cutline_undo::View::at(journal.clone(), incarnation, epoch))
    }

    pub(super) fn look_up(&mut self, path: &Path) -> io::Result<Entry> {
        self.look_up_shown(path).map(|(entry, _)| entry)
    }

    pub(super) fn look_up_shown(&mut self, path: &Path) -> io::Result<(Entry, Option<(FileId, Shown)>)> {
        let found = self.0.look_up(path)?;
        let shown = found
            .as_ref()
            .map(|it| (it.id, Shown { changed_ns: it.shown.0, number: it.shown.1, born_ns: it.shown.2 }));
        Ok((found.map_or(Entry::Absent, Entry::from), shown))
    }

    /// The names that were in a directory, and perhaps some that were not.
    pub(super) fn list(&mut self, directory: &Path) -> io::Result<BTreeSet<OsString>> {
        self.0.list(directory)
    }

    /// A file that had no name at the cut, and can be reached through `path`.
    pub(super) fn open_nameless(&mut self, path: &Path) -> io::Result<Entry> {
        self.0.open_nameless(path).map(Entry::from)
    }

    pub(super) fn holes(&self, contents: &Contents) -> io::Result<Holes> {
        Ok(Holes::around(self.0.data(&contents.bytes)?, contents.shape.size_bytes))
    }

    pub(super) fn read(&mut self, contents: &Contents, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read(&contents.bytes, offset, buffer)
    }
}
