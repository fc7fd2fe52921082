//! A domain's files as they were at a cut, read while the job goes on changing them.
//!
//! A change is in the log before it is made. So whatever is read from a file is put right by the records
//! that the log holds *after* the reading, the earliest record about each byte having the last word.

use super::inventory::Inventory;
use crate::identity::{FileId, Medium, RawPath, Status, identify, magic_link, moved};
use crate::journal::head::Head;
use crate::journal::mend::{Labels, is_users, labels, parent};
use crate::journal::read_or_zeros;
use crate::journal::record::{Change, Remains, Shape};
use crate::journal::segment::{Entry, Segment};
use crate::journal::{Life, WholeDisks, sync, unless_absent};
use crate::places::{Domain, medium_at};
use cutline_protocol::Epoch;
use rustix::fd::AsFd;
use rustix::fs::FileType;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Beyond this many files, syncing their whole file system is quicker than syncing each.
const SYNCS_MAX: usize = 512;

/// What was at a path.
pub(super) enum Thing {
    Nothing,
    /// With its own time of modification.
    Link(RawPath, u64),
    /// A folder, or something else without contents.
    Bare(Shape, Labels),
    File(Contents),
}

pub(super) struct Contents {
    pub id: FileId,
    pub shape: Shape,
    pub labels: Labels,
    /// None if all that matters of the file is in the log.
    file: Option<File>,
}

/// What has become of a path since the cut.
enum Fate {
    Now(PathBuf),
    /// It has been created since, so there was nothing.
    Unborn,
    Removed(FileId, Shape, Remains),
}

pub(super) struct Past {
    life: Life,
    epoch: Epoch,
    read_bytes: u64,
    fates: BTreeMap<PathBuf, Fate>,
    /// The reverse of [`Fate::Now`].
    origins: BTreeMap<PathBuf, PathBuf>,
    shapes: BTreeMap<FileId, Shape>,
    /// A folder's time may change before the rest of its shape.
    dates: BTreeMap<FileId, u64>,
    old_bytes: BTreeMap<FileId, Vec<Entry>>,
    old_labels: BTreeMap<FileId, BTreeMap<Vec<u8>, Option<Vec<u8>>>>,
}

impl Past {
    /// Only `paths` can be asked about.
    pub(super) fn new<'a>(life: Life, epoch: Epoch, paths: impl Iterator<Item = &'a Path>) -> Self {
        let origins: BTreeMap<PathBuf, PathBuf> = paths.map(|path| (path.into(), path.into())).collect();
        let fates = origins.keys().map(|path| (path.clone(), Fate::Now(path.clone()))).collect();
        Self {
            life,
            epoch,
            read_bytes: 0,
            fates,
            origins,
            shapes: BTreeMap::new(),
            dates: BTreeMap::new(),
            old_bytes: BTreeMap::new(),
            old_labels: BTreeMap::new(),
        }
    }

    pub(super) fn look_up(&mut self, path: &Path) -> io::Result<Thing> {
        let _names_stand_still = self.follow_log()?;
        let now = match &self.fates[path] {
            Fate::Unborn => return Ok(Thing::Nothing),
            Fate::Now(now) if self.is_behind_a_link(now) => return Ok(Thing::Nothing),
            Fate::Now(now) => now.clone(),
            Fate::Removed(id, _, Remains::Kept) => self.life.kept_path(self.epoch, *id),
            Fate::Removed(id, shape, Remains::Target(target)) => {
                return Ok(Thing::Link(target.clone(), self.date(*id, *shape)));
            }
            Fate::Removed(id, shape, Remains::Shape | Remains::Twin(_)) => {
                return Ok(self.thing(*id, *shape, None));
            }
        };
        let Some(status) = unless_absent(Status::at(&now))? else { return Ok(Thing::Nothing) };
        match status.kind() {
            FileType::Symlink => {
                let id = status.id(medium_at(parent(&now))?, &now);
                Ok(Thing::Link((&fs::read_link(now)?).into(), self.date(id, status.into())))
            }
            FileType::RegularFile | FileType::Directory => self.open(&now),
            _ => Ok(Thing::Bare(status.into(), Labels::new())),
        }
    }

    /// A file that had no name at the cut, and can be reached through `path`.
    pub(super) fn look_at(&mut self, path: &Path) -> io::Result<Thing> {
        let _shapes_stand_still = self.follow_log()?;
        self.open(path)
    }

    pub(super) fn read(&mut self, contents: &Contents, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match &contents.file {
            Some(file) => read_or_zeros(file, buffer, offset)?,
            None => buffer.fill(0),
        }
        let Some(segment) = Segment::open(&self.life, self.epoch)? else { return self.check_is_open() };
        if segment.len_bytes()? > self.read_bytes {
            self.follow_log()?;
        }
        for entry in self.old_bytes.get(&contents.id).into_iter().flatten().rev() {
            let Change::Overwritten { offset: saved_at, len_bytes, .. } = entry.record.change else {
                continue;
            };
            let (start, end) =
                (offset.max(saved_at), (offset + buffer.len() as u64).min(saved_at + len_bytes));
            if start < end {
                let saved = segment.payload(entry)?;
                buffer[(start - offset) as usize..(end - offset) as usize]
                    .copy_from_slice(&saved[(start - saved_at) as usize..(end - saved_at) as usize]);
            }
        }
        self.check_is_open()
    }

    /// Makes durable what the block has changed in this domain, wherever it is now, and the folders that name it.
    pub(super) fn sync(&mut self, inventory: &Inventory, domain: Domain) -> io::Result<()> {
        let (paths, mut disks) = (Vec::from_iter(inventory.unsynced(domain)), WholeDisks::default());
        inventory.strays(domain).try_for_each(|stray| disks.sync_around(stray))?;
        for path in &paths {
            match self.look_up(path) {
                Ok(Thing::File(Contents { file: Some(file), .. })) => {
                    let is_one_of_many = paths.len() > SYNCS_MAX && Medium::of(&file)? == Medium::Attached;
                    if is_one_of_many { disks.sync(file) } else { file.sync_all() }
                }
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => disks.sync_around(path),
                other => other.map(drop),
            }?;
        }
        let folders = paths.iter().flat_map(|path| path.ancestors().take(2)).filter(|path| path.is_dir());
        folders.collect::<BTreeSet<_>>().into_iter().try_for_each(sync)
    }

    /// One that the job has put in a folder's place, and that leads to some other file.
    fn is_behind_a_link(&self, now: &Path) -> bool {
        now.ancestors().skip(1).any(|step| self.origins.contains_key(step) && step.is_symlink())
    }

    fn open(&self, path: &Path) -> io::Result<Thing> {
        let file =
            File::open(path).map_err(|it| io::Error::new(it.kind(), format!("{}: {it}", path.display())))?;
        Ok(self.thing(identify(file.as_fd())?, Status::of(&file)?.into(), Some(file)))
    }

    fn date(&self, id: FileId, present: Shape) -> u64 {
        *self.dates.get(&id).unwrap_or(&present.modified_ns)
    }

    fn thing(&self, id: FileId, present: Shape, file: Option<File>) -> Thing {
        let shape = *self.shapes.get(&id).unwrap_or(&present);
        let shape = Shape { modified_ns: self.date(id, shape), ..shape };
        let mut labels = file.as_ref().map(|file| labels(&magic_link(file.as_fd()))).unwrap_or_default();
        for (name, was) in self.old_labels.get(&id).into_iter().flatten() {
            labels.remove(name);
            labels.extend(was.clone().map(|value| (name.clone(), value)));
        }
        match FileType::from_raw_mode(shape.mode) {
            FileType::RegularFile => Thing::File(Contents { id, shape, labels, file }),
            _ => Thing::Bare(shape, labels),
        }
    }

    /// Once a later epoch is published its records go elsewhere, and this view would miss them.
    fn check_is_open(&self) -> io::Result<()> {
        match Head::open(&self.life)?.published()? {
            later if later > self.epoch => Err(io::Error::other(format!("snapshot {later} has begun"))),
            _ => Ok(()),
        }
    }

    /// Returns with the log locked.
    fn follow_log(&mut self) -> io::Result<Head> {
        self.check_is_open()?;
        let head = Head::in_order(&self.life)?;
        if let Some(segment) = Segment::open(&self.life, self.epoch)? {
            for entry in segment.entries(self.read_bytes)? {
                self.read_bytes = entry.end();
                if entry.record.epoch >= self.epoch {
                    self.take_in(entry);
                }
            }
        }
        Ok(head)
    }

    fn take_in(&mut self, entry: Entry) {
        match entry.record.change {
            Change::Reshaped { file, was, .. } => {
                self.shapes.entry(file).or_insert(was);
                self.dates.entry(file).or_insert(was.modified_ns);
            }
            Change::Dated { file, modified_ns, .. } => drop(self.dates.entry(file).or_insert(modified_ns)),
            Change::Overwritten { file, .. } => self.old_bytes.entry(file).or_default().push(entry),
            Change::Created { path } => self.settle_as_unborn(&path),
            Change::Removed { file, path, was, remains, .. } => {
                self.settle(&path, Fate::Removed(file, was, remains))
            }
            Change::Renamed { from, to, .. } => {
                self.settle_as_unborn(&to);
                for path in self.followed_under(&from) {
                    let now = moved(&path, &from, &to).expect("it is under that folder");
                    self.origins.insert(now.clone(), self.origins[&path].clone());
                    self.settle(&path, Fate::Now(now));
                }
            }
            Change::Labelled { file, name, was, .. } if is_users(&name) => {
                self.old_labels.entry(file).or_default().entry(name).or_insert(was);
            }
            Change::Labelled { .. }
            | Change::Carried { .. }
            | Change::Locked { .. }
            | Change::Mapped { .. } => {}
        }
    }

    /// Whatever was last known to be at `path` is no longer there.
    fn settle(&mut self, path: &Path, fate: Fate) {
        if let Some(origin) = self.origins.remove(path) {
            self.fates.insert(origin, fate);
        }
    }

    fn settle_as_unborn(&mut self, top: &Path) {
        self.followed_under(top).iter().for_each(|path| self.settle(path, Fate::Unborn));
    }

    fn followed_under(&self, top: &Path) -> Vec<PathBuf> {
        let from_top = self.origins.range(top.to_path_buf()..).map(|(path, _)| path);
        from_top.take_while(|path| path.starts_with(top)).cloned().collect()
    }
}
