//! All that the agent needs from an undo journal: what a block has changed, how files were at a cut, and rollback.

use crate::RewindError;
use crate::identity::{FileId, Medium, RawPath, Status, identify, magic_link, moved};
use crate::journal::head::Head;
use crate::journal::mend::{is_users, labels};
use crate::journal::record::{Change, Record, Remains};
use crate::journal::segment::{self, Segment};
use crate::journal::stamps::Stamps;
use crate::journal::{Life, WholeDisks, read_or_zeros, undo};
use crate::places::medium_at;
use cutline_protocol::{Block, Epoch, Incarnation};
use rustix::fd::AsFd;
use rustix::fs::FileType;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

pub(super) use crate::journal::mend::{
    Labels, OUR_LABEL, label, make_empty, parent, put_back, redate, relabel, remove, reshape, set_labels,
    unlocking,
};
pub(super) use crate::journal::record::Shape;
pub(super) use crate::journal::stamps::PULSE;
pub(super) use crate::journal::{Journal, create_private, numbered, sync as sync_path, unless_absent};

/// Beyond this many files, syncing their whole file system is quicker than syncing each.
const SYNCS_MAX: usize = 512;

/// Makes the journal ready for the ranks of `incarnation`. Any number of nodes may do this at once.
pub(super) fn begin(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    journal.life(incarnation).begin()
}

/// Whether what [`begin`] made has been deleted.
pub(super) fn is_deleted(journal: &Journal, incarnation: Incarnation) -> bool {
    matches!(journal.life(incarnation).head_path().try_exists(), Ok(false))
}

/// Shows that the job is alive. It is called every [`PULSE`].
pub(super) fn show_life(journal: &Journal) -> io::Result<()> {
    Stamps::pulse(journal)
}

/// The oldest cut that the journal can go back to.
pub(super) fn floor(journal: &Journal) -> io::Result<Epoch> {
    journal.floor()
}

pub(super) fn forget_before(journal: &Journal, epoch: Epoch) -> io::Result<()> {
    journal.forget_before(epoch)
}

/// The error for records that a restore of `epoch` needs and that are gone, unless the user has waived them.
pub(super) fn report_loss(journal: &Journal, epoch: Epoch) -> Result<(), RewindError> {
    journal.excuse_loss(epoch)
}

/// Undoes all changes since the cut of `epoch`. If the snapshot `has_copies` of the files, one that has disappeared
/// from the disk is no error.
pub(super) fn roll_back(
    journal: &Journal,
    epoch: Epoch,
    incarnation: Incarnation,
    has_copies: bool,
    permit: &dyn Fn() -> Result<(), RewindError>,
) -> Result<(), RewindError> {
    undo::rewind(journal, epoch, incarnation, !has_copies, permit)
}

/// Where a restored rank looks for a file that had no name.
pub(super) fn orphan_path(journal: &Journal, incarnation: Incarnation, file: FileId) -> PathBuf {
    journal.life(incarnation).orphan_path(file)
}

/// Once the ranks have opened them. A file server would take them away with the name, so there they stay.
pub(super) fn remove_orphans(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let life = journal.life(incarnation);
    if !medium_at(&life.folder).is_ok_and(|it| it == Medium::Attached) {
        return Ok(());
    }
    let entries = fs::read_dir(&life.folder)?.flatten();
    let mut orphans = entries.filter(|it| it.file_name().to_string_lossy().starts_with("orphan."));
    orphans.try_for_each(|entry| unless_absent(fs::remove_file(entry.path())).map(drop))
}

/// What happened during some epochs. Paths are those of the moment.
#[derive(Default)]
pub(super) struct Changes {
    /// The names that one block has made, removed, or renamed from or to. What lies below them need not be listed.
    pub names: BTreeSet<PathBuf>,
    /// What that block has changed in place, or has given a second name.
    pub modified: BTreeSet<PathBuf>,
    /// What any block has done to the bytes of files.
    pub files: BTreeMap<FileId, FileChange>,
}

#[derive(Default)]
pub(super) struct FileChange {
    /// The least size that the file is known to have had. Bytes from there on may have changed without a record.
    pub least_bytes: Option<u64>,
    pub overwritten: Vec<Range<u64>>,
    /// It has lost a name, so its identity may have been given to another file.
    pub is_removed: bool,
}

pub(super) fn changes(
    journal: &Journal,
    incarnation: Incarnation,
    block: Block,
    epochs: Range<Epoch>,
) -> io::Result<Changes> {
    let mut changes = Changes::default();
    let records = journal.life(incarnation).records_from(epochs.start)?;
    for Record { block: writer, change, .. } in records.into_iter().filter(|it| it.epoch < epochs.end) {
        let paths = if moves_name(&change) { &mut changes.names } else { &mut changes.modified };
        paths.extend(change.paths().filter(|_| writer == block).map(PathBuf::from));
        let Some(file) = change.file().map(|file| changes.files.entry(file).or_default()) else { continue };
        match change {
            Change::Reshaped { was, .. } => {
                file.least_bytes = Some(was.size_bytes.min(file.least_bytes.unwrap_or(u64::MAX)))
            }
            Change::Overwritten { offset, len_bytes, .. } => {
                file.overwritten.push(offset..offset + len_bytes)
            }
            Change::Removed { .. } => file.is_removed = true,
            _ => {}
        }
    }
    Ok(changes)
}

fn moves_name(change: &Change) -> bool {
    matches!(change, Change::Created { .. } | Change::Removed { .. } | Change::Renamed { .. })
}

/// Makes durable what `block` has changed during `epochs`, wherever it is now, and the directories that name it.
pub(super) fn sync(
    journal: &Journal,
    incarnation: Incarnation,
    block: Block,
    epochs: Range<Epoch>,
) -> io::Result<()> {
    let (mut view, mut disks) = (View::at(journal, incarnation, epochs.start), WholeDisks::default());
    drop(view.follow_log()?);
    let mut written = BTreeMap::new();
    for (index, (_, entry)) in view.records.iter().enumerate() {
        if entry.record.block == block && entry.record.epoch < epochs.end {
            written.extend(entry.record.change.paths().map(|path| ((path.to_path_buf(), index + 1), ())));
        }
    }
    let (mut synced, mut directories) = (BTreeSet::new(), BTreeSet::new());
    for (path, next) in written.keys() {
        directories.insert(parent(path).to_path_buf());
        let names_stand_still = view.follow_log()?;
        let now = match view.trace(path, *next).0 {
            Fate::Now(now) => now,
            Fate::Removed(_, Change::Removed { has_twins: true, .. }) => {
                drop(names_stand_still);
                disks.sync_around(path)?;
                continue;
            }
            Fate::Removed(segment, Change::Removed { file, .. }) => view.life.kept_path(segment, file),
            Fate::Removed(..) | Fate::Unborn => continue,
        };
        directories.insert(parent(&now).to_path_buf());
        let is_kept = |it: Status| matches!(it.kind(), FileType::RegularFile | FileType::Directory);
        let Some(status) = Status::at(&now).ok().filter(|it| is_kept(*it)) else { continue };
        let opened = synced.insert(status.inode()).then(|| File::open(&now));
        drop(names_stand_still);
        match opened.map(unless_absent).transpose().map(Option::flatten) {
            Ok(Some(file)) if synced.len() > SYNCS_MAX && Medium::of(&file)? == Medium::Attached => {
                disks.sync(file)?
            }
            Ok(file) => file.map_or(Ok(()), |file| file.sync_all())?,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => disks.sync_around(&now)?,
            Err(error) => return Err(error),
        }
    }
    directories.iter().filter(|path| path.is_dir()).try_for_each(|path| sync_path(path))
}

/// What was at a path.
pub(super) enum Entry {
    Absent,
    /// With its own time of modification.
    Symlink(RawPath, u64),
    /// A directory, or something else without contents.
    Other(Shape, Labels),
    File(Contents),
}

pub(super) struct Contents {
    pub id: FileId,
    pub shape: Shape,
    pub labels: Labels,
    /// None if all that matters of the file is in the log.
    file: Option<File>,
}

/// What has become of a path.
enum Fate {
    Now(PathBuf),
    /// It has been created since, so there was nothing.
    Unborn,
    /// By this record, in this segment.
    Removed(Epoch, Change),
}

/// A journal's files as they were at a cut, read while the job goes on changing them.
///
/// A change is in the log before it is made. So whatever is read from a file is put right by the records that the
/// log holds *after* the reading, the earliest record about each byte having the last word.
pub(super) struct View {
    life: Life,
    epoch: Epoch,
    /// The segment that is being read, and how far.
    position: (Epoch, u64),
    /// Each with its segment.
    records: Vec<(Epoch, segment::Entry)>,
    by_name: BTreeMap<PathBuf, Vec<usize>>,
    by_file: BTreeMap<FileId, Vec<usize>>,
}

impl View {
    pub(super) fn at(journal: &Journal, incarnation: Incarnation, epoch: Epoch) -> Self {
        let (records, by_name, by_file) = Default::default();
        Self { life: journal.life(incarnation), epoch, position: (epoch, 0), records, by_name, by_file }
    }

    /// The caller has seen that all above `path` were directories.
    pub(super) fn look_up(&mut self, path: &Path) -> io::Result<Entry> {
        let _names_stand_still = self.follow_log()?;
        let now = match self.trace(path, 0).0 {
            Fate::Now(now) => now,
            Fate::Removed(segment, Change::Removed { file, was, remains, .. }) => match remains {
                Remains::Kept => self.life.kept_path(segment, file),
                Remains::Target(target) => {
                    return Ok(Entry::Symlink(target, self.shape(file, was).modified_ns));
                }
                Remains::Shape | Remains::Twin(_) => return Ok(self.entry(file, was, None)),
            },
            Fate::Removed(..) | Fate::Unborn => return Ok(Entry::Absent),
        };
        let Some(status) = unless_absent(Status::at(&now))? else { return Ok(Entry::Absent) };
        match status.kind() {
            FileType::Symlink => {
                let shape = self.shape(status.id(medium_at(parent(&now))?, &now), status.into());
                Ok(Entry::Symlink((&fs::read_link(now)?).into(), shape.modified_ns))
            }
            FileType::RegularFile | FileType::Directory => self.open(&now),
            _ => Ok(Entry::Other(status.into(), Labels::new())),
        }
    }

    /// The names that were in a directory, and perhaps some that were not.
    pub(super) fn list(&mut self, directory: &Path) -> io::Result<BTreeSet<OsString>> {
        let _names_stand_still = self.follow_log()?;
        let (fate, places) = self.trace(directory, 0);
        let mut names = BTreeSet::new();
        if let Fate::Now(now) = fate {
            for entry in unless_absent(fs::read_dir(now))?.into_iter().flatten() {
                names.insert(entry?.file_name());
            }
        }
        for place in places {
            let below = self.by_name.range(place.clone()..).map_while(|(it, _)| it.strip_prefix(&place).ok());
            names.extend(below.filter_map(|it| it.iter().next()).map(OsString::from));
        }
        Ok(names)
    }

    /// A file that had no name at the cut, and can be reached through `path`.
    pub(super) fn open_nameless(&mut self, path: &Path) -> io::Result<Entry> {
        let _shapes_stand_still = self.follow_log()?;
        self.open(path)
    }

    pub(super) fn read(&mut self, contents: &Contents, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match &contents.file {
            Some(file) => read_or_zeros(file, buffer, offset)?,
            None => buffer.fill(0),
        }
        drop(self.follow_log()?);
        for (segment, entry) in self.about(contents.id).rev() {
            let Change::Overwritten { offset: saved_at, len_bytes, .. } = entry.record.change else {
                continue;
            };
            let (start, end) =
                (offset.max(saved_at), (offset + buffer.len() as u64).min(saved_at + len_bytes));
            if start < end {
                let saved =
                    Segment::open(&self.life, *segment)?.ok_or(io::ErrorKind::NotFound)?.payload(entry)?;
                buffer[(start - offset) as usize..(end - offset) as usize]
                    .copy_from_slice(&saved[(start - saved_at) as usize..(end - saved_at) as usize]);
            }
        }
        Ok(())
    }

    /// Follows what was at `path` before record `next` through the log. Also returns each path that it has had.
    fn trace(&self, path: &Path, mut next: usize) -> (Fate, Vec<PathBuf>) {
        let mut places = vec![path.to_path_buf()];
        loop {
            let now = places.last().expect("it begins with one").clone();
            let first_about = |step: &Path| {
                let indices = self.by_name.get(step)?;
                indices.get(indices.partition_point(|index| *index < next)).copied()
            };
            let Some(index) = now.ancestors().filter_map(first_about).min() else {
                return (Fate::Now(now), places);
            };
            let (segment, entry) = &self.records[index];
            match &entry.record.change {
                Change::Renamed { from, to, .. } if now.starts_with(&**from) => {
                    places.extend(moved(&now, from, to))
                }
                change @ Change::Removed { path, .. } if **path == *now => {
                    return (Fate::Removed(*segment, change.clone()), places);
                }
                _ => return (Fate::Unborn, places),
            }
            next = index + 1;
        }
    }

    fn about(&self, file: FileId) -> impl DoubleEndedIterator<Item = &(Epoch, segment::Entry)> {
        self.by_file.get(&file).into_iter().flatten().map(|index| &self.records[*index])
    }

    fn open(&self, path: &Path) -> io::Result<Entry> {
        let file =
            File::open(path).map_err(|it| io::Error::new(it.kind(), format!("{}: {it}", path.display())))?;
        Ok(self.entry(identify(file.as_fd())?, Status::of(&file)?.into(), Some(file)))
    }

    fn shape(&self, id: FileId, present: Shape) -> Shape {
        self.about(id).rev().fold(present, |shape, (_, entry)| match entry.record.change {
            Change::Reshaped { was, .. } => was,
            Change::Dated { modified_ns, .. } => Shape { modified_ns, ..shape },
            _ => shape,
        })
    }

    fn entry(&self, id: FileId, present: Shape, file: Option<File>) -> Entry {
        let shape = self.shape(id, present);
        let mut labels = file.as_ref().map(|file| labels(&magic_link(file.as_fd()))).unwrap_or_default();
        for (_, entry) in self.about(id).rev() {
            if let Change::Labelled { name, was, .. } = &entry.record.change
                && is_users(name)
            {
                labels.remove(name);
                labels.extend(was.clone().map(|value| (name.clone(), value)));
            }
        }
        match FileType::from_raw_mode(shape.mode) {
            FileType::RegularFile => Entry::File(Contents { id, shape, labels, file }),
            _ => Entry::Other(shape, labels),
        }
    }

    /// Returns with the log locked.
    fn follow_log(&mut self) -> io::Result<Head> {
        let head = Head::in_order(&self.life)?;
        for epoch in (self.position.0.0..=head.published()?.0).map(Epoch) {
            if epoch != self.position.0 {
                self.position = (epoch, 0);
            }
            let Some(segment) = Segment::open(&self.life, epoch)? else { continue };
            for entry in segment.entries(self.position.1)? {
                self.position.1 = entry.end();
                if entry.record.epoch >= self.epoch {
                    self.take_in(epoch, entry);
                }
            }
        }
        Ok(head)
    }

    fn take_in(&mut self, segment: Epoch, entry: segment::Entry) {
        let (index, change) = (self.records.len(), &entry.record.change);
        for path in change.paths().filter(|_| moves_name(change)) {
            self.by_name.entry(path.into()).or_default().push(index);
        }
        if let Some(file) = if let Change::Dated { file, .. } = change { Some(*file) } else { change.file() }
        {
            self.by_file.entry(file).or_default().push(index);
        }
        self.records.push((segment, entry));
    }
}
