//! What a file manager removes when the job ends, or is given up.

use super::disk::Disk;
use super::error::without_advice;
use super::file_manager::{AFTER_THE_END, FileManager};
use super::first_use::FirstUse;
use super::originals::Originals;
use super::undo_log::{parent, sync_path, unless_absent};
use super::{earlier_runs, outputs, temporary};
use crate::places::{Directory, Layout, Places, Role};
use cutline_private::{is_own_directory, substitutes, with_retries};
use cutline_protocol::{Block, EarlierRun, Epoch, Incarnation, LeftFiles};
use cutline_undo::Missing;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long the removal of a journal waits for other nodes to read the lists of outputs in it.
const LISTING_PATIENCE: Duration = Duration::from_secs(10);
/// And for another node that is cleaning the same disk.
const CLEANING_PATIENCE: Duration = Duration::from_secs(60);

impl FileManager {
    /// The job's ranks have ended it in `incarnation`. So the files of any earlier one are no results, whichever node
    /// or `--dir` they were written under.
    pub fn handle_end(&self, incarnation: Incarnation) {
        self.last_incarnation.get_or_init(|| incarnation);
    }

    /// For a node that has ended with no blocks.
    fn is_abandoned(&self, disk: &Disk) -> io::Result<bool> {
        disk.is_abandoned(self.last_incarnation.get().copied(), &self.places.signature())
    }

    /// When the job has ended with 0, and before the journal is removed: all its output files that this machine can
    /// see. None if another node has removed the journal already.
    pub fn all_outputs(&self, hosted: &[Block]) -> io::Result<Option<BTreeSet<PathBuf>>> {
        let (mut all, mut disks, mut is_whole) = (BTreeSet::new(), Vec::new(), true);
        for (domain, journal) in outputs::journals(&self.layout) {
            let disk = Disk::of(&journal);
            // A block that has gone on to another disk has left only unfinished work here.
            let blocks = if domain.travels() { disk.last_ended_blocks()? } else { disk.last_blocks()? };
            // One that had ended here may have been run again there, and these files are then about to be removed.
            if !(domain.travels() && hosted.is_empty() && self.is_abandoned(&disk)?) {
                all.extend(outputs::all(&journal, |block| blocks.contains(&block))?);
            }
            if !disk.path.exists() {
                // A spare's own disk has never had one. It must still wait before it removes the shared journal.
                is_whole = false;
                continue;
            }
            hosted.iter().try_for_each(|block| disk.note_listed(*block))?;
            disks.push(disk);
        }
        // The other hosts get their chance. An error only ends the waiting.
        let deadline = Instant::now() + LISTING_PATIENCE;
        let is_awaited = |disk: &Disk| disk.awaits_listing().is_ok_and(|it| it);
        let is_in_use = |disk: &&Disk| !self.is_abandoned(disk).is_ok_and(|it| it);
        while disks.iter().filter(is_in_use).any(is_awaited) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(is_whole.then_some(all))
    }

    /// The files that this machine can see and that any block had written by its last snapshot, or whose name or mode it
    /// had changed. Each has the sizes and the times of modification with which the blocks have left it.
    pub fn outputs_so_far(&self) -> io::Result<BTreeMap<PathBuf, Vec<(u64, u64)>>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (_, journal) in outputs::journals(&self.layout) {
            for (path, version) in outputs::last_versions(&journal)? {
                all.entry(path.to_path_buf()).or_default().push(version);
            }
        }
        Ok(all)
    }

    /// When the job has ended in `incarnation`: tells the next run where its files are, and removes the journal.
    /// Returns how each of the two went.
    pub fn note_run_and_remove_journal(
        &self,
        left: &LeftFiles,
        incarnation: Incarnation,
        hosted: &[Block],
    ) -> (io::Result<()>, io::Result<()>) {
        let own =
            self.layout.directories.iter().filter(|it| !it.role.is_temporary() && !left.blocks.is_empty());
        // Only the journal knows which blocks are here. If a node that shares the directory is removing it just now,
        // that one has read it whole.
        let read = |directory: &Directory| {
            let here = with_retries(|| Disk::of(&directory.journal()).running(incarnation))?;
            Ok((directory.path.to_path_buf(), EarlierRun { job: self.places.job, left: left.clone(), here }))
        };
        let notes: Vec<io::Result<_>> = own.filter(|it| it.path.exists()).map(read).collect();
        let write =
            |(path, note): &(PathBuf, EarlierRun)| with_retries(|| earlier_runs::add(path, note.clone()));
        let unwritten =
            Vec::from_iter(notes.into_iter().filter(|it| !it.as_ref().is_ok_and(|it| write(it).is_ok())));
        let removed = with_retries(|| self.remove_journal(hosted));
        // On a full disk, the journal has now made room.
        let errors =
            Vec::from_iter(unwritten.into_iter().filter_map(|note| note.and_then(|it| write(&it)).err()));
        // A directory that we may not write has none of the job's files, and must not hide another's error.
        let worst = errors.into_iter().max_by_key(|it| it.kind() != io::ErrorKind::PermissionDenied);
        (worst.map_or(Ok(()), Err), removed)
    }

    /// When the job is over for good. `hosted` are the blocks that ended on this node.
    pub fn remove_journal(&self, hosted: &[Block]) -> io::Result<()> {
        // A snapshot that is still being saved would make the journal anew.
        let _alone = self.lock_disks();
        self.extend_lease(AFTER_THE_END, Duration::MAX);
        let mut own =
            self.layout.directories.iter().filter(|it| !it.role.is_temporary() && hosted.is_empty());
        // Until the journals are gone, or a second spare with the same disk would clean it under the first.
        let disks = own.clone().map(|it| Disk::of(&it.journal()));
        let abandoned = disks.filter(|disk| self.is_abandoned(disk).is_ok_and(|it| it));
        let _locks = Vec::from_iter(abandoned.map(|disk| disk.lock_for_the_end(CLEANING_PATIENCE)));
        let cleaned = own.try_for_each(|directory| self.remove_stale_copies(directory));
        remove_all(&self.places, &self.layout).and(cleaned)
    }

    /// When the job is over for good: removes what the node has left of the journals, if it was killed as it emptied them.
    pub fn finish_removal(places: &Places) -> io::Result<()> {
        let layout = Layout::find(places);
        let doomed = layout.journals().map(|(_, it)| it.directory.with_added_extension(places.signature()));
        doomed.filter(|it| is_own_directory(it)).try_for_each(|it| remove_journal(&it).map(drop))
    }

    /// When the ranks have stopped, however the run has ended. A resumed job gets these files from its snapshot.
    pub fn remove_temporary_files(&self) -> io::Result<()> {
        let _alone = self.lock_disks();
        self.roster().advance_to(AFTER_THE_END);
        remove_temporary(&self.places, &self.layout)
    }

    /// When no node of the job is left on this machine. Others use the real `$TMPDIR` too, and nobody cleans up there
    /// after a job that is never resumed. So a journal that knows of no file goes, and a resume from `snapshot` makes another.
    pub fn remove_idle_temporary_journal(places: &Places, snapshot: Epoch) -> io::Result<()> {
        let layout = Layout::find(places);
        let Some(journal) = layout.directory(&Role::RealTemporary).map(Directory::journal) else {
            return Ok(());
        };
        let has_carried = || io::Result::Ok(Originals::read(&Disk::of(&journal))?.paths().next().is_some());
        if !is_own_directory(&journal.directory) || !journal.is_idle(snapshot)? || has_carried()? {
            return Ok(());
        }
        remove_at_once(&journal.directory, places, remove_journal)
    }

    /// When the whole job has stopped, and may be resumed after a reboot.
    pub fn rest(&self) -> io::Result<()> {
        self.layout.journals().try_for_each(|(_, journal)| journal.rest())
    }

    /// When it has stopped for a suspension, so that the resume does not warn as after a failure.
    pub fn note_suspended(&self, hosted: &[Block]) -> io::Result<()> {
        let is_ours = |domain| hosted.iter().any(|block| super::watch_poller::is_patrolled(domain, *block));
        let mut journals =
            outputs::journals(&self.layout).filter(|it| is_ours(it.0) && it.1.directory.exists());
        journals.try_for_each(|it| it.1.note_suspended())
    }

    /// When the program has failed by itself after a commit. The user may mend an input, so redone work has to ask.
    pub fn give_up_reads(&self) -> io::Result<()> {
        self.layout.journals().try_for_each(|(_, journal)| journal.give_up_reads())
    }

    /// When a job with no commit has been refused. The user may mend an input, and a new command has to read that.
    pub fn forget_reads(&self) -> io::Result<()> {
        self.layout.journals().try_for_each(|(_, journal)| journal.forget_reads())
    }

    /// Likewise, when the user has interrupted a job that has no commit.
    pub fn forget_reads_in(places: &Places) -> io::Result<()> {
        Layout::find(places).journals().try_for_each(|(_, journal)| journal.forget_reads())
    }

    /// Removes what a job that is being given up has left among its files. `node` is as for [`on_machine`](Self::on_machine).
    /// An error may hold [`RollbackError::Awaits`](crate::RollbackError::Awaits).
    pub fn discard(places: &Places, node: Option<&str>) -> io::Result<()> {
        let layout = Layout::find(places);
        // Any other error must not keep a damaged journal from being removed.
        if let Err(error @ crate::RollbackError::Awaits(_)) = Self::fence_for_good(&layout, node) {
            return Err(io::Error::other(error));
        }
        remove_all(places, &layout)
    }

    /// Cleans a directory whose blocks have all gone on to other disks, so that nobody takes their old files for
    /// results. A node that shares this disk and took a block over has left a newer note, so its files are safe.
    fn remove_stale_copies(&self, directory: &Directory) -> io::Result<()> {
        let journal = directory.journal();
        if !self.is_abandoned(&Disk::of(&journal))? {
            return Ok(());
        }
        super::copied_directory::require_original(&journal).map_err(io::Error::other)?;
        let rolled_back = self.roll_back(&journal, journal.floor()?, AFTER_THE_END, Missing::IsInSnapshot);
        if rolled_back.is_err() {
            // The user hears of the first error, since nobody can say that this has found them all.
            let _ =
                cutline_undo::remove_new_files(&journal, AFTER_THE_END, &|| self.await_lease(AFTER_THE_END));
        }
        let removed = self.remove_unrecorded(directory, AFTER_THE_END);
        // Even without the rollback, this removes all that a snapshot has listed.
        self.clean(directory, AFTER_THE_END, Epoch(0), &BTreeSet::new()).and(removed)?;
        rolled_back.map_err(|error| {
            let (path, cause) = (directory.path.display(), without_advice(&error));
            io::Error::other(format!(
                "{path} may hold old files of the job, which are not its results: {cause}"
            ))
        })
    }
}

/// Goes on after an error, and returns the first.
fn remove_all(places: &Places, layout: &Layout) -> io::Result<()> {
    let own = Vec::from_iter(layout.directories.iter().filter(|it| it.role != Role::Temporary));
    let made = own.iter().filter(|it| Disk::of(&it.journal()).was_made().is_ok_and(|it| it));
    let made = Vec::from_iter(made);
    let mut results = vec![remove_temporary(places, layout)];
    results.push(unless_absent(fs::remove_file(FileManager::hosting_note(places))).map(drop));
    results.extend(own.iter().map(|directory| FirstUse::of(places, &directory.path).remove()));
    results.extend(layout.journals().map(|(_, it)| remove_at_once(&it.directory, places, remove_journal)));
    results.extend(
        layout.left_journal(places.job).map(|it| remove_at_once(&it.directory, places, remove_journal)),
    );
    if let Some(directory) = layout.directory(&Role::RealTemporary) {
        results.push(temporary::remove_former_names_beside(&directory.journal().directory));
    }
    // This fails, as it should, if the job has put anything there.
    made.iter().for_each(|directory| drop(fs::remove_dir(&*directory.path)));
    results.into_iter().collect()
}

fn remove_temporary(places: &Places, layout: &Layout) -> io::Result<()> {
    let Some(directory) = layout.directory(&Role::Temporary) else { return Ok(()) };
    let mut all = BTreeSet::from_iter(substitutes(&directory.path));
    // Also if it is gone, since an earlier attempt may have got as far as renaming it.
    if directory.path.symlink_metadata().is_err() || is_own_directory(&directory.path) {
        all.insert(directory.path.to_path_buf());
    }
    all.iter()
        .map(|path| remove_at_once(path, places, temporary::remove_blocks))
        .fold(temporary::remove_links(places.job), Result::and)
}

fn remove_journal(directory: &Path) -> io::Result<bool> {
    cutline_undo::parallel::allow(|| cutline_undo::remove_journals_files(directory, ""))
}

/// Durably. Of several nodes that do this to one directory, one does the work, and none sees it half removed.
/// `remove` takes only what is the job's, since a colleague may have given one of the user's directories this name. It
/// says whether that was all.
fn remove_at_once(
    directory: &Path,
    places: &Places,
    remove: fn(&Path) -> io::Result<bool>,
) -> io::Result<()> {
    let mut doomed = directory.with_added_extension(places.signature());
    if !(is_own_directory(&doomed) && remove(&doomed)?) && doomed.symlink_metadata().is_ok() {
        doomed.add_extension(format!("{:016x}", temporary::random()));
    }
    if unless_absent(fs::rename(directory, &doomed))?.is_none() {
        return Ok(());
    }
    if !remove(&doomed)? {
        let doomed = doomed.display();
        return Err(io::Error::other(format!(
            "{doomed} holds files that are not cutline's, and has been kept"
        )));
    }
    sync_path(parent(directory))
}
