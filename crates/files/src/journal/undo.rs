//! Puts a domain's files back as they were at a snapshot, by undoing the log from its end.
//!
//! It can be interrupted anywhere and run again. Most steps can simply be repeated. Those that bring a name
//! back cannot be, once earlier ones have been undone, so the log is shortened on both sides of each.

use super::head::Head;
use super::mend::{make_empty, parent, put_back, redate, relabel, remove, reshape, unlocking};
use super::record::{Change, Remains};
use super::segment::{Entry, Segment};
use super::stamps::Stamps;
use super::{Journal, Life, numbered, remove_numbered, sync, unless_absent};
use crate::RewindError;
use crate::identity::{FileId, Medium, Status, hash_path, is_folder};
use crate::places::medium_at;
use cutline_protocol::{Epoch, Incarnation};
use rustix::fs::FileType;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

/// Undoes what incarnations before `incarnation` did from epoch `target` on. `permit` is asked before each
/// step. Several nodes may call this for one journal: the first does the work. Unless it `needs_files`,
/// a file that has disappeared is no error.
pub(crate) fn rewind(
    journal: &Journal,
    target: Epoch,
    incarnation: Incarnation,
    needs_files: bool,
    permit: &dyn Fn() -> Result<(), RewindError>,
) -> Result<(), RewindError> {
    let failed = RewindError::at(&journal.folder);
    let current = journal.life(incarnation);
    let _alone = current.begin().and_then(|()| Head::for_rewinding(&current)).map_err(&failed)?;
    let done = current.folder.join("rewound");
    if done.exists() {
        return Ok(());
    }
    let lives = journal.lives().map_err(&failed)?.into_iter();
    let earlier: Vec<Life> =
        lives.filter(|(number, _)| *number < incarnation).map(|(_, life)| life).collect();
    let witnesses = witnesses(journal, target, incarnation).map_err(&failed)?;
    for (_, life, epoch) in &witnesses {
        let is_lost = Segment::open(life, *epoch).and_then(|it| it.map_or(Ok(true), |it| it.is_cut_short()));
        if is_lost.map_err(&failed)? {
            journal.excuse_loss(target)?;
        }
    }
    let stamps = Stamps::open_believable(journal).map_err(&failed)?;
    if stamps.is_none() {
        earlier.iter().try_for_each(|life| check_none_edited_since_death(journal, life, target))?;
        // From here on, the files that are newer than the job are those that this has put back.
        let _ = Stamps::pulse(journal);
    }
    for life in earlier.iter().rev() {
        let (kept, (empty, unsynced)) = (life.kept_files().map_err(&failed)?, Default::default());
        Undoing { journal, life, stamps: stamps.as_ref(), needs_files, permit, kept, empty, unsynced }
            .run(target)?;
    }
    permit()?;
    let dismissed =
        witnesses.iter().try_for_each(|(mark, ..)| unless_absent(fs::remove_file(mark)).map(drop));
    dismissed.and_then(|()| sync(&journal.folder)).map_err(&failed)?;
    earlier.iter().try_for_each(|life| bury(life, target)).map_err(&failed)?;
    Stamps::reset(journal).and_then(|()| super::create_private(&done).map(drop)).map_err(failed)
}

/// Each mark that speaks of a segment that is to be undone, with that segment.
fn witnesses(
    journal: &Journal,
    target: Epoch,
    before: Incarnation,
) -> io::Result<Vec<(PathBuf, Life, Epoch)>> {
    let needed = numbered(&journal.folder, "wrote")?.into_iter().filter(|(epoch, _)| *epoch >= target.0);
    let with_segment = |(epoch, mark): (u64, PathBuf)| {
        let writer = Incarnation(mark.extension()?.to_str()?.parse().ok()?);
        (writer < before).then(|| (mark, journal.life(writer), Epoch(epoch)))
    };
    Ok(needed.filter_map(with_segment).collect())
}

fn check_none_edited_since_death(journal: &Journal, life: &Life, target: Epoch) -> Result<(), RewindError> {
    let (Some(horizon_ns), failed) = (Stamps::horizon_ns(journal), RewindError::at(&life.folder)) else {
        return Ok(());
    };
    let is_edited = |path: &&Path| {
        Status::at(path).is_ok_and(|it| it.kind() == FileType::RegularFile && it.written_ns() > horizon_ns)
    };
    let records = life.records_from(target).map_err(failed)?;
    match records.iter().flat_map(|record| record.change.paths()).find(is_edited) {
        Some(path) => Err(RewindError::Edited { path: path.into(), stamps: Stamps::path(journal) }),
        None => Ok(()),
    }
}

/// Removes a life, all but the records that an even earlier snapshot would need.
fn bury(life: &Life, target: Epoch) -> io::Result<()> {
    remove_numbered(&life.folder, &["log", "kept"], |epoch| epoch >= target.0)?;
    for entry in unless_absent(fs::read_dir(&life.folder))?.into_iter().flatten().flatten() {
        if !["log.", "kept."].iter().any(|kind| entry.file_name().to_string_lossy().starts_with(kind)) {
            let _ = fs::remove_file(entry.path());
        }
    }
    let _ = fs::remove_dir(&life.folder);
    Ok(())
}

struct Undoing<'a> {
    journal: &'a Journal,
    life: &'a Life,
    stamps: Option<&'a Stamps>,
    needs_files: bool,
    permit: &'a dyn Fn() -> Result<(), RewindError>,
    /// Where to find the files that were written to after they had been deleted.
    kept: BTreeMap<FileId, PathBuf>,
    /// Whether each file was empty at first, as new ones are. Then none of its old bytes matter.
    empty: BTreeMap<FileId, bool>,
    unsynced: BTreeSet<PathBuf>,
}

impl Undoing<'_> {
    fn run(mut self, target: Epoch) -> Result<(), RewindError> {
        let mut segments = Vec::new();
        for epoch in self.life.segments_from(target).map_err(RewindError::at(&self.life.folder))? {
            segments.extend(self.read(epoch, target)?.map(|(segment, entries)| (epoch, segment, entries)));
        }
        for (epoch, segment, entries) in segments.iter().rev() {
            for entry in entries.iter().rev() {
                let moves_name =
                    matches!(entry.record.change, Change::Removed { .. } | Change::Renamed { .. });
                if moves_name {
                    self.settle(segment, entry.end())?;
                }
                (self.permit)()?;
                self.undo(*epoch, segment, entry)?;
                if moves_name {
                    self.settle(segment, entry.start)?;
                }
            }
            self.settle(segment, 0)?;
        }
        Ok(())
    }

    /// The records of one segment that are to be undone, and what can be learnt from them in advance.
    fn read(&mut self, epoch: Epoch, target: Epoch) -> Result<Option<(Segment, Vec<Entry>)>, RewindError> {
        let path = self.life.segment_path(epoch);
        let Some(segment) = Segment::open(self.life, epoch).map_err(RewindError::at(&path))? else {
            return Ok(None);
        };
        let Some(mut entries) = segment.surviving_entries().map_err(RewindError::at(&path))? else {
            return Err(RewindError::Damaged(path));
        };
        entries.retain(|entry| entry.record.epoch >= target);
        for entry in &entries {
            if let Change::Removed { path, remains: Remains::Shape, has_twins: true, .. } =
                &entry.record.change
            {
                self.journal.excuse_parting(target, path)?;
            }
        }
        entries.retain(|entry| match entry.record.change {
            Change::Reshaped { file, was, .. } => {
                self.empty.insert(file, *self.empty.get(&file).unwrap_or(&(was.size_bytes == 0)));
                true
            }
            Change::Overwritten { file, .. } => self.empty.get(&file) != Some(&true),
            _ => true,
        });
        Ok(Some((segment, entries)))
    }

    /// Makes what has been undone durable, and only then forgets the records from `end` on.
    fn settle(&mut self, segment: &Segment, end: u64) -> Result<(), RewindError> {
        for path in std::mem::take(&mut self.unsynced) {
            sync(&path).map_err(RewindError::at(&path))?;
        }
        (self.permit)()?;
        let shorten =
            || if segment.len_bytes()? > end { segment.cut_off(end).and(segment.sync()) } else { Ok(()) };
        shorten().map_err(RewindError::at(&self.life.folder))
    }

    fn undo(&mut self, epoch: Epoch, segment: &Segment, entry: &Entry) -> Result<(), RewindError> {
        match &entry.record.change {
            Change::Dated { folder, modified_ns, .. } => {
                redate(folder, *modified_ns);
                Ok(())
            }
            Change::Reshaped { file, path, was } => {
                self.mend(*file, path.as_deref(), |path| reshape(path, *was))
            }
            Change::Overwritten { file, path, offset, .. } => {
                let damaged = |_| RewindError::Damaged(self.life.segment_path(epoch));
                let bytes = segment.payload(entry).map_err(damaged)?;
                self.mend(*file, path.as_deref(), |path| put_back(path, *offset, &bytes))
            }
            Change::Labelled { file, path, name, was } => {
                self.mend(*file, path.as_deref(), |path| relabel(path, name, was.as_deref()))
            }
            Change::Created { path } => {
                self.unsynced.extend(path.parent().map(Path::to_path_buf));
                self.unless_edited(path, remove).map(drop)
            }
            Change::Removed { file, path, was, remains, .. } if Status::at(path).is_err() => {
                self.unsynced.extend(path.parent().map(Path::to_path_buf));
                let remake = || match remains {
                    Remains::Kept => fs::hard_link(self.life.kept_path(epoch, *file), &**path),
                    Remains::Target(target) => std::os::unix::fs::symlink(&**target, &**path),
                    Remains::Twin(twin) if Status::at(twin).is_ok() => fs::hard_link(&**twin, &**path),
                    Remains::Shape | Remains::Twin(_) => make_empty(path, was.mode),
                };
                fs::create_dir_all(parent(path))
                    .and_then(|()| self.stamping(hash_path(path), || unlocking(&[parent(path)], remake)))
                    .map_err(RewindError::at(path))?;
                if FileType::from_raw_mode(was.mode) != FileType::RegularFile {
                    redate(path, was.modified_ns);
                }
                self.adopt(path);
                Ok(())
            }
            Change::Renamed { from, to, .. } if Status::at(from).is_err() => {
                self.unsynced.extend([from, to].iter().filter_map(|it| it.parent()).map(Path::to_path_buf));
                // A folder that changes its parent is itself written to.
                let folders: Vec<_> =
                    [parent(from), parent(to), to].into_iter().filter(|it| is_folder(it)).collect();
                unless_absent(unlocking(&folders, || fs::rename(&**to, &**from)))
                    .map(drop)
                    .map_err(RewindError::at(from))
            }
            // Either it never happened, or it has been undone already.
            Change::Removed { .. } | Change::Renamed { .. } => Ok(()),
            Change::Locked { .. } | Change::Mapped { .. } => Ok(()),
        }
    }

    fn mend(
        &mut self,
        file: FileId,
        path: Option<&Path>,
        change: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<(), RewindError> {
        // A file that had no name at the cut is in the snapshot itself.
        let is_named = path.is_some();
        let Some(path) = path.or(self.kept.get(&file).map(|it| &**it)).map(Path::to_path_buf) else {
            return Ok(());
        };
        // The last commit may be dropping a kept file this instant. If a name needs it, that will show.
        let is_mended = match self.unless_edited(&path, change) {
            Err(RewindError::Io { source, .. }) if source.kind() == io::ErrorKind::NotFound => false,
            outcome => outcome?,
        };
        if !is_mended && is_named && self.needs_files && self.empty.get(&file) != Some(&true) {
            return Err(RewindError::Missing(path));
        }
        // A symbolic link cannot be opened, and what it leads to is not ours to open.
        self.unsynced.insert(if path.is_symlink() { parent(&path).into() } else { path });
        Ok(())
    }

    /// False if there is nothing at `path`.
    fn unless_edited(
        &self,
        path: &Path,
        change: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<bool, RewindError> {
        let Some(status) = unless_absent(Status::at(path)).map_err(RewindError::at(path))? else {
            return Ok(false);
        };
        let file = status.id(Medium::Attached, path);
        // A disk that has been attached again under another number gives all its files new identities.
        let is_ours = |stamps: &Stamps| match stamps.knows_device(status.inode().0) {
            true => {
                [file.0, hash_path(path)].iter().any(|key| stamps.accounts_for(*key, status.written_ns()))
            }
            false => {
                Stamps::horizon_ns(self.journal).is_none_or(|horizon_ns| status.written_ns() <= horizon_ns)
            }
        };
        if let Some(stamps) = self.stamps
            && status.kind() == FileType::RegularFile
            && medium_at(path).is_ok_and(|medium| medium == Medium::Attached)
            && !is_ours(stamps)
        {
            return Err(RewindError::Edited { path: path.into(), stamps: Stamps::path(self.journal) });
        }
        self.stamping(file.0, || change(path)).map(|()| true).map_err(RewindError::at(path))
    }

    /// Counts the file at `path` as the job's own work.
    fn adopt(&self, path: &Path) {
        if let Ok(status) = Status::at(path) {
            self.stamping(status.id(Medium::Attached, path).0, || ());
        }
    }

    fn stamping<T>(&self, key: u64, change: impl FnOnce() -> T) -> T {
        match self.stamps {
            Some(stamps) => stamps.slot(key).around(change),
            None => change(),
        }
    }
}
