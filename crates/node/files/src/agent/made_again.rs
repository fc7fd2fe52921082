//! Keeps a whole copy of each file that the job has made again, outside the working directory.
//!
//! A script that had seen the file finished may copy it half made, and remove it at any later time, also after the job's
//! end. No reader can be seen, so every such file is copied: by the first snapshot that has it finished, and at the job's
//! end if the job has changed it since. The copy goes when the job itself removes the file.

use super::file_manager::FileManager;
use super::undo_log::{Journal, parent, sync_path, unless_absent};
use crate::places::Places;
use cutline_private::Anchor;
use cutline_protocol::{Epoch, Incarnation};
use cutline_undo::identity::{FileId, Inode, RawPath, hash_path};
use cutline_undo::{
    Notice, Output, Redone, RedoneList, RollbackError, Survey, Watch, Watched, disk, parallel,
};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io};

const ROOM_RETRY: Duration = Duration::from_millis(500);
const TRIES_PER_WARNING: usize = 120;
/// In the place of a snapshot, when all blocks have ended.
pub(super) const THE_END: Epoch = Epoch(u64::MAX);
/// Stands for the list among the journal's locks. Several nodes may share a disk.
const LIST_LOCK: FileId = FileId(0);

impl FileManager {
    /// Comes before the snapshot `cut` is saved.
    pub(super) fn keep_made_again(
        &self,
        journal: &Journal,
        (incarnation, cut): (Incarnation, Epoch),
        survey: &Survey,
    ) -> io::Result<()> {
        let copied = Mutex::default();
        self.awaiting_room((incarnation, cut), || {
            self.try_to_keep_made_again(journal, (incarnation, cut), survey, &copied)
        })
    }

    /// A full disk must not end the run. A snapshot is given up, since a suspension would wait for it without a limit.
    /// For the same reason the end waits without the list's lock.
    pub(super) fn awaiting_room(
        &self,
        (incarnation, cut): (Incarnation, Epoch),
        mut keep: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut tries = 0;
        loop {
            let kept = keep();
            let Some(directory) = full_place(&kept) else { return kept };
            if cut != THE_END {
                let directory = directory.display();
                return Err(io::Error::new(
                    io::ErrorKind::StorageFull,
                    format!("{directory} is full; make room there for the kept files"),
                ));
            }
            if tries % TRIES_PER_WARNING == 0 {
                self.add_notices(vec![Notice::NoRoom(directory.clone())]);
            }
            self.permit(incarnation)?;
            tries += 1;
            std::thread::sleep(ROOM_RETRY);
        }
    }

    /// `copied` has the paths that earlier tries have dealt with.
    fn try_to_keep_made_again(
        &self,
        journal: &Journal,
        (incarnation, cut): (Incarnation, Epoch),
        survey: &Survey,
        copied: &Mutex<BTreeSet<PathBuf>>,
    ) -> io::Result<()> {
        if journal.read_redone()?.is_empty() {
            return Ok(());
        }
        let _alone = journal.lock_directory(incarnation, LIST_LOCK)?;
        let (before, watch) = (journal.read_redone()?, Watch::read(journal, incarnation)?);
        let outputs =
            BTreeMap::from_iter(survey.0.values().flat_map(|it| [(&*it.first_path, it), (&*it.path, it)]));
        let mut list = before.clone();
        // A file with several names changes under all of them.
        let mut last_changes = BTreeMap::new();
        for (file, epoch) in survey.0.values().filter_map(|it| it.occupant.zip(it.epochs.last().copied())) {
            last_changes.entry(file).and_modify(|it| *it = epoch.max(*it)).or_insert(epoch);
        }
        let place = |kept_files: PathBuf| Inode::open(parent(&kept_files)).ok().flatten().map(|it| it.id);
        let removed = follow_renames(&mut list, &outputs);
        let last_place = (cut == THE_END).then(|| place(self.places.choose_kept_files()));
        let copied = || copied.lock().unwrap_or_else(PoisonError::into_inner);
        let keep = |&(listed, redone): &(&RawPath, &Redone)| {
            let (output, watched, mut redone) =
                (outputs.get(&**listed).copied(), watch.state_of(listed)?, redone.clone());
            let path = output.map_or(&**listed, |it| &it.path);
            let last_change = (output.and_then(|it| it.epochs.last()))
                .max(redone.file.and_then(|it| last_changes.get(&it)))
                .copied();
            redone.has_changed |= redone.place.is_some() && last_place.is_some_and(|it| it != redone.place);
            if let Some(source) = advance(&mut redone, (path, output), &watched, (last_change, cut))?
                && !copied().contains(path)
            {
                redone.place = place(keep_copy(&self.places, path, &source, &|| self.permit(incarnation))?);
                copied().insert(path.into());
            }
            io::Result::Ok((listed.clone(), redone))
        };
        // Each copy waits for two syncs, and a disk makes many of those at once in the time of one.
        let staying = Vec::from_iter(list.iter().filter(|(path, _)| !removed.contains(&***path)));
        list.extend(parallel::allow(|| parallel::map(&staying, keep))?);
        self.permit(incarnation)?;
        for path in &removed {
            let places = [self.places.choose_kept_files()].into_iter().chain(self.places.second_kept_files());
            places.into_iter().try_for_each(|place| remove_copy(&place, path))?;
        }
        // At the end, a loss may yet have the job go on from the last commit.
        if list == before || cut == THE_END { Ok(()) } else { journal.write_redone(&list) }
    }
}

/// The directory that has had no room for a copy, if that is why it was not `kept`.
pub(super) fn full_place(kept: &io::Result<()>) -> Option<&PathBuf> {
    let RollbackError::CannotKeep { directory, cause, .. } =
        kept.as_ref().err()?.get_ref()?.downcast_ref()?
    else {
        return None;
    };
    matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded).then_some(directory)
}

/// Lists the new names of the files that the job has renamed, and returns the paths that it has left empty.
fn follow_renames(list: &mut RedoneList, outputs: &BTreeMap<&Path, &Output>) -> BTreeSet<PathBuf> {
    let (mut removed, mut moved) = (BTreeSet::new(), BTreeSet::new());
    for (path, output) in outputs {
        let Some(redone) = list.get_mut(*path).filter(|it| it.needs_copy) else { continue };
        let files = output.files.iter().copied().filter(|_| redone.done_at.is_none()).chain(redone.file);
        moved.extend(files.filter(|it| Some(*it) != output.occupant));
        if output.is_emptied && output.occupant.is_none() && output.taken_from.is_none() {
            removed.insert(path.to_path_buf());
            (redone.file, redone.has_changed, redone.copied) = (None, false, None);
            if redone.done_at.is_some() && redone.unwatched_files == 0 {
                list.remove(*path);
            }
        }
    }
    for output in outputs.values().filter(|it| it.occupant.is_some_and(|file| moved.contains(&file))) {
        let renamed = Redone { done_at: Some(Epoch(0)), ..Redone::default() };
        let redone = list.entry((&output.path).into()).or_insert(renamed);
        (redone.needs_copy, redone.copied) = (true, redone.copied.filter(|it| Some(it.0) == output.occupant));
    }
    removed
}

/// Takes in what the job has done at `path` by `cut`, and returns the file to copy now, if any.
fn advance(
    redone: &mut Redone,
    (path, output): (&Path, Option<&Output>),
    watched: &Watched,
    (last_change, cut): (Option<Epoch>, Epoch),
) -> io::Result<Option<Inode>> {
    if last_change.is_some() && last_change >= redone.copied.map(|it| it.1) {
        let own = |it: &Output| it.occupant.filter(|file| it.taken_from.is_none() || it.files.contains(file));
        (redone.file, redone.has_changed) = (output.map_or(redone.file, own), true);
    }
    let is_at_rest = last_change < Some(cut) && *watched != Watched::Unfinished;
    // Once the job has gone beyond the lost work, a script takes the file as in a plain run. So one that grows for weeks
    // is not copied at each snapshot.
    let may_be_lost_work = redone.copied.is_none() || redone.unwatched_files > 0 || *watched != Watched::No;
    let is_due =
        redone.needs_copy && redone.has_changed && (cut == THE_END || (is_at_rest && may_be_lost_work));
    let has_begun = redone.has_changed && output.is_none_or(|it| it.epochs.first() < Some(&cut));
    if has_begun && (is_at_rest || *watched == Watched::No) {
        redone.done_at.get_or_insert(cut);
    }
    if !is_due {
        return Ok(None);
    }
    // The watch's copy is safe from a script that converts the file in place.
    let saved = if let Watched::Closed(Some(copy)) = watched { Inode::open(copy)? } else { None };
    let named = || match Inode::open(path) {
        // The job has closed the directory, to scripts as well.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(None),
        file => io::Result::Ok(file?.filter(|it| Some(it.id) == redone.file && it.glance.is_regular())),
    };
    let source = saved.map_or_else(named, |it| Ok(Some(it)))?;
    if source.is_some() {
        let file = redone.file.unwrap_or(FileId(0));
        let is_another = redone.copied.replace((file, cut)).is_some_and(|it| it.0 != file);
        (redone.unwatched_files, redone.has_changed) =
            (redone.unwatched_files.saturating_sub(is_another.into()), false);
    }
    Ok(source)
}

/// `made-again/DIRECTORY.HASH/NAME`, which is short however long `path` is.
pub(super) fn copy_path(kept_files: &Path, path: &Path) -> PathBuf {
    let directory = parent(path).file_name().unwrap_or_default().to_string_lossy();
    let directory =
        format!("{}.{:016x}", &directory[..directory.floor_char_boundary(100)], hash_path(parent(path)));
    kept_files.join("made-again").join(directory).join(path.file_name().unwrap_or_default())
}

/// Durably, and in the place of any earlier copy of `path`. Returns the job's directory that has taken it.
pub(super) fn keep_copy(
    places: &Places,
    path: &Path,
    source: &Inode,
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<PathBuf> {
    let first = places.choose_kept_files();
    let copied = copy_to(places, &first, path, source, permit);
    let Some(second) = places.second_kept_files().filter(|it| *it != first) else {
        return copied.map(|()| first);
    };
    let (taker, other) = match copied {
        Ok(()) => (first, second),
        Err(_) => permit()
            .and_then(|()| copy_to(places, &second, path, source, permit))
            .map(|()| (second, first))?,
    };
    // If this fails, a needless copy stays.
    let _ = (!places.is_in_hung_archive(&other)).then(|| remove_copy(&other, path));
    Ok(taker)
}

fn copy_to(
    places: &Places,
    kept_files: &Path,
    path: &Path,
    source: &Inode,
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<()> {
    let source = match disk::open_uncached(&source.magic_link()) {
        // No script of the user's can have read it either.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(()),
        source => source?,
    };
    // An empty file is a signal, of which no copy can be short.
    if source.metadata()?.len() == 0 {
        return Ok(());
    }
    let target = copy_path(kept_files, path);
    let draft = target.with_file_name(format!(".{:016x}.partial", super::temporary::random()));
    let [written, renamed] = [draft.clone(), draft.clone()];
    let (done, whole) = std::sync::mpsc::channel();
    let write = move || {
        let copy = cutline_private::create_file(&written)?;
        disk::copy_keeping_holes(&source, &copy, u64::MAX).map(|()| _ = done.send(copy))
    };
    let sync = move || whole.recv().map_err(io::Error::other)?.sync_all();
    let rename = move || {
        fs::rename(&*Anchor::private(&renamed)?, &*Anchor::private(&target)?)?;
        sync_path(parent(&target))
    };
    let drafted = places
        .unless_it_hangs(kept_files, write)
        .and_then(|()| places.sync_unless_it_hangs(kept_files, sync))
        .and_then(|()| permit());
    drafted.and_then(|()| places.sync_unless_it_hangs(kept_files, rename)).map_err(|cause| {
        use io::ErrorKind::{
            NotADirectory, PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull,
        };
        let _ = (!places.is_in_hung_archive(&draft)).then(|| fs::remove_file(&draft));
        match cause.kind() {
            StorageFull | QuotaExceeded | PermissionDenied | ReadOnlyFilesystem | NotADirectory => {
                io::Error::other(RollbackError::CannotKeep {
                    path: path.into(),
                    directory: kept_files.into(),
                    cause,
                })
            }
            _ => cause,
        }
    })
}

fn remove_copy(kept_files: &Path, path: &Path) -> io::Result<()> {
    let copy = copy_path(kept_files, path);
    if copy.exists() {
        unless_absent(Anchor::private(&copy).and_then(|it| fs::remove_file(&*it)))?;
    }
    Ok(())
}
