//! Notes what the files of uncommitted work have on a local disk. No power cut can take that, so if it is gone
//! afterwards, another program has taken it.
//!
//! ```text
//! incarnation.3/synced/FILE.pending   the agent is about to sync the file
//! incarnation.3/synced/FILE.done      this much of it is durable
//! incarnation.3/synced/FILE.void      a process is taking that back
//! incarnation.3/synced/FILE.7.gone    somebody has shortened the file, who may be another job's rollback
//! incarnation.3/synced/FILE.7.taken   somebody has taken the job's bytes out of it
//! incarnation.3/synced/syncing        a sync is under way, or has failed if nobody holds the directory's lock
//! ```
//!
//! A process of the job opens a session, takes the file's [lock](lengths::Lock), takes both notes back, and
//! only then shortens the file. The agent makes `pending` before it looks for that lock or for open sessions, and then
//! at the file. So it sees the one or the other or their result, or it fails to rename its note.

pub(crate) mod lengths;

use crate::codec::{decode, encode};
use crate::disk::{self, entries, make_directory, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::notes::{Note, Run, Stamp};
use crate::past::Past;
use crate::receipts::{Account, log};
use cutline_private::Anchor;
use cutline_protocol::{Epoch, Incarnation, SyncFailed};
use rustix::fd::BorrowedFd;
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const SYNCING: &str = "syncing";
/// The agent that is syncing may be frozen. A snapshot then fails, so that this node is free for the restore.
const SYNC_TIMEOUT: Duration = Duration::from_secs(30);

/// Orders a write and a sync on one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) struct Moment(u64);

impl Moment {
    pub(crate) fn now() -> Self {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        Self(now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64)
    }
}

/// When it stops a rollback that a file has been found shorter.
pub(crate) enum Proof {
    Always,
    AfterPowerCut,
}

/// What a file has had on its disk, and the job cannot take away without taking this note back.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Durable {
    file: FileId,
    epoch: Epoch,
    size_bytes: u64,
    /// The writes that had returned by then are durable, and so are their receipts.
    synced_at: Moment,
    /// The job's first and last lines in a log.
    runs: Vec<Run>,
}

impl Durable {
    fn new(file: FileId, epoch: Epoch, size_bytes: u64) -> Self {
        Self { file, epoch, size_bytes, synced_at: Moment::default(), runs: Vec::new() }
    }

    pub(crate) fn is_gone_from(&self, inode: &Inode) -> io::Result<bool> {
        let size_bytes = inode.status()?.size_bytes();
        if size_bytes < self.size_bytes {
            return Ok(true);
        }
        let file = disk::open_unseen(&inode.magic_link())?;
        crate::rollback::lacks_a_run(&file, &Vec::from_iter(&self.runs), size_bytes)
    }

    fn read(journal: &Journal, path: &Path) -> io::Result<Option<Self>> {
        let target = unless_absent(rustix::fs::readlink(path, Vec::new()))?;
        Ok(target.and_then(|it| decode(&journal.key, "synced", &cobs::decode_vec(it.as_bytes()).ok()?).ok()))
    }

    fn encode(&self, journal: &Journal) -> Vec<u8> {
        cobs::encode_vec(&encode(&journal.key, "synced", self))
    }
}

fn directory(journal: &Journal, incarnation: Incarnation) -> PathBuf {
    journal.incarnation_directory(incarnation).join("synced")
}

/// Whether an agent of this machine has failed in a sync, or died in one. The kernel reports a lost write only once.
pub fn has_failed(journal: &Journal, incarnation: Incarnation) -> io::Result<bool> {
    let directory = directory(journal, incarnation);
    let is_marked = || unless_absent(Status::at(&directory.join(SYNCING))).map(|it| it.is_some());
    if !is_marked()? {
        return Ok(false);
    }
    let lock = File::open(&directory)?;
    match rustix::fs::flock(&lock, FlockOperation::NonBlockingLockShared) {
        Err(Errno::WOULDBLOCK) => Ok(false),
        result => result.map_err(Into::into).and_then(|()| is_marked()),
    }
}

/// Comes after a commit's own syncs, and waits for the one in the background that may have been told of their error.
pub fn check_failures(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let current = || unless_absent(fs::read_link(directory(journal, incarnation).join(SYNCING)));
    let (first, began) = (current()?, Instant::now());
    while first.is_some() && current()? == first {
        if has_failed(journal, incarnation)? {
            return Err(SyncFailed(io::Error::from_raw_os_error(libc::EIO)).into());
        } else if began.elapsed() > SYNC_TIMEOUT {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "an earlier sync of an output has not ended",
            ));
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// Durably, for a file that lacks bytes with which the job had left it in `epoch`.
pub(crate) fn note_cut(
    journal: &Journal,
    (incarnation, epoch): (Incarnation, Epoch),
    file: FileId,
    proof: Proof,
) -> io::Result<()> {
    let directory = directory(journal, incarnation);
    let kind = if matches!(proof, Proof::Always) { "taken" } else { "gone" };
    let target = Durable::new(file, epoch, 0).encode(journal);
    make_directory(&directory)?;
    let at = Anchor::private(&directory.join(format!("{file}.{epoch}.{kind}")))?;
    disk::is_first(rustix::fs::symlink(OsStr::from_bytes(&target), &*at))?;
    disk::sync(&directory).and_then(|()| disk::sync(disk::parent(&directory)))
}

/// Comes before a call of the job that could hide a truncation of another program. If a process of the job has shortened the
/// file meanwhile, it has taken the note first.
pub(crate) fn keep_if_short(
    journal: &Journal,
    incarnation: Incarnation,
    (file, fd): (FileId, BorrowedFd),
) -> io::Result<()> {
    let directory = directory(journal, incarnation);
    let [done, gone] = ["done", "gone"].map(|it| directory.join(format!("{file}.{it}")));
    if let Some(note) = Durable::read(journal, &done)?
        && Status::of(fd)?.size_bytes() < note.size_bytes
        && unless_absent(rustix::fs::rename(&done, &gone))?.is_some()
    {
        disk::sync(&directory)?;
    }
    Ok(())
}

/// Comes after the job has opened a session in which it may write over the lines of a log.
pub(crate) fn take_back_lines(journal: &Journal, incarnation: Incarnation, file: FileId) -> io::Result<()> {
    for kind in ["pending", "done", "void"] {
        let path = directory(journal, incarnation).join(format!("{file}.{kind}"));
        if Durable::read(journal, &path)?.is_some_and(|it| !it.runs.is_empty()) {
            return take_back(journal, incarnation, file, false);
        }
    }
    Ok(())
}

/// Comes before the job shortens `file`. If that `is_ordered` with changes in the journal, nothing is synced.
pub(crate) fn take_back(
    journal: &Journal,
    incarnation: Incarnation,
    file: FileId,
    is_ordered: bool,
) -> io::Result<()> {
    let directory = directory(journal, incarnation);
    let [pending, done, void] = ["pending", "done", "void"].map(|it| directory.join(format!("{file}.{it}")));
    unless_absent(rustix::fs::unlink(&pending))?;
    if is_ordered {
        return unless_absent(rustix::fs::unlink(&done)).map(drop);
    }
    // Another process may have taken it, and not yet have synced that.
    unless_absent(rustix::fs::rename(&done, &void))?;
    if unless_absent(Status::at(&void))?.is_some() {
        disk::sync(&directory)?;
    }
    Ok(())
}

/// What no power cut can have taken from the files of the lost work.
#[derive(Default)]
pub(crate) struct Evidence {
    pub notes: BTreeMap<FileId, Durable>,
    /// A process of the job has found these cut short.
    pub taken: BTreeSet<FileId>,
}

impl Evidence {
    pub(crate) fn read(journal: &Journal, past: &Past) -> io::Result<Self> {
        let mut this = Self::default();
        for incarnation in BTreeSet::from_iter(past.epochs.iter().map(|it| it.incarnation)) {
            let is_lost =
                |epoch| past.epochs.iter().any(|it| (it.incarnation, it.epoch) == (incarnation, epoch));
            let read = |entry: disk::Entry| Durable::read(journal, &entry.path).map(|note| (entry, note));
            for (entry, note) in crate::parallel::look(entries(&directory(journal, incarnation))?, read)? {
                let Some(note) = note.filter(|it| is_lost(it.epoch)) else {
                    continue;
                };
                match entry.name().rsplit('.').next() {
                    Some("taken") => _ = this.taken.insert(note.file),
                    Some("gone") => {
                        _ = this.notes.insert(note.file, Durable { size_bytes: u64::MAX, ..note })
                    }
                    Some("done") => _ = this.notes.entry(note.file).or_insert(note),
                    _ => {}
                }
            }
        }
        Ok(this)
    }

    /// The receipts of those files, in which only the writes that have been synced count as made.
    pub(crate) fn receipts(&self, past: &Past) -> io::Result<BTreeMap<FileId, Account>> {
        let account = |it: &Durable| (it.file, Account::after_power_cut(it.synced_at));
        let mut accounts = BTreeMap::from_iter(self.notes.values().map(account));
        log::read_into(&mut accounts, &past.epochs, &past.successors).map(|()| accounts)
    }
}

/// A file that the job has written.
#[derive(Default)]
struct Written {
    epoch: Epoch,
    /// As each process has left it in that epoch, and what they have appended then.
    left: Vec<Stamp>,
    runs: Vec<Run>,
    paths: BTreeSet<PathBuf>,
    /// The logs of receipts of all who have changed it, in any epoch, and whether they have only appended.
    logs: BTreeSet<(Epoch, u64)>,
    was_always_log: bool,
    is_overwritten: bool,
    is_open: bool,
}

impl Written {
    fn all(journal: &Journal, incarnation: Incarnation) -> io::Result<BTreeMap<FileId, Self>> {
        let (mut files, mut last_sessions) = (BTreeMap::<_, Self>::new(), BTreeMap::new());
        let mut paths = BTreeMap::<_, BTreeSet<_>>::new();
        let (mut logs, mut overwritten) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for records in
            journal.epochs_from(journal.floor()?)?.iter().filter(|it| it.incarnation == incarnation)
        {
            for (writer, notes) in records.notes(None)? {
                for note in notes {
                    match note {
                        Note::Session(it) => {
                            last_sessions.insert((it.file, writer), it);
                            if it.is_unwritten {
                                continue;
                            }
                            logs.entry(it.file).or_default().insert((records.epoch, writer));
                            overwritten.extend((!it.only_appends).then_some(it.file));
                            let new = || Self { epoch: records.epoch, ..Self::default() };
                            let file = files.entry(it.file).or_insert_with(new);
                            if file.epoch < records.epoch {
                                *file = new();
                            }
                            file.left.extend(it.left);
                            file.is_overwritten |= !it.only_appends;
                        }
                        Note::Run(run) if !run.range.is_empty() => {
                            let file = files.get_mut(&run.file).filter(|it| it.epoch == records.epoch);
                            file.into_iter().for_each(|it| it.runs.push(run.clone()));
                        }
                        Note::Touched { path, file: Some(file), .. } => {
                            paths.entry(file).or_default().insert(path.to_path_buf());
                        }
                        _ => {}
                    }
                }
            }
        }
        for session in last_sessions.values().filter(|it| it.left.is_none()) {
            let Some(file) = files.get_mut(&session.file) else { continue };
            (file.is_open, file.is_overwritten) = (true, file.is_overwritten || !session.only_appends);
        }
        for (id, it) in &mut files {
            (it.paths, it.logs) = (paths.remove(id).unwrap_or_default(), logs.remove(id).unwrap_or_default());
            it.was_always_log = !overwritten.contains(id);
        }
        Ok(files)
    }

    /// None unless it is on a local disk.
    fn find(&self, file: FileId) -> Option<(Inode, Status)> {
        let inode = self.paths.iter().find_map(|path| Inode::open(path).ok()?.filter(|it| it.id == file))?;
        let now = inode.status().ok().filter(|it| it.is_regular())?;
        (!inode.file_system.is_remote()).then_some((inode, now))
    }

    /// What a sync that begins now would make durable.
    fn describe(&self, file: FileId, now: Status) -> Durable {
        if self.is_overwritten {
            let is_the_jobs = self.is_open || self.left.iter().any(|it| it.matches(now.into()));
            let size_bytes = if is_the_jobs { now.size_bytes() } else { 0 };
            return Durable { synced_at: Moment::now(), ..Durable::new(file, self.epoch, size_bytes) };
        }
        let first = self.runs.iter().min_by_key(|it| it.range.start);
        let last = self.runs.iter().max_by_key(|it| it.range.start);
        let mut runs = Vec::from_iter(first.into_iter().chain(last).cloned());
        runs.dedup_by(|later, earlier| later.range.start < earlier.range.end);
        runs.iter_mut().for_each(|it| it.pending_bytes = 0);
        // Another job's rollback takes its own lines out of a log, so its size says nothing.
        Durable { runs, ..Durable::new(file, self.epoch, 0) }
    }

    /// Whether somebody has taken any of the job's lines out of a log.
    fn lacks_lines(&self, inode: &Inode, now: Status) -> io::Result<bool> {
        let mut runs = Vec::from_iter(self.runs.iter().filter(|_| self.was_always_log));
        runs.sort_by_key(|it| it.range.start);
        let has_shrunk = runs.windows(2).any(|it| it[1].range.start < it[0].range.end);
        if !has_shrunk {
            runs.drain(..runs.len().saturating_sub(1));
        }
        crate::rollback::lacks_a_run(&disk::open_unseen(&inode.magic_link())?, &runs, now.size_bytes())
    }
}

/// Syncs and notes the files that have grown since the last call. `permit` is asked before each.
pub fn note_written(
    journal: &Journal,
    incarnation: Incarnation,
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<()> {
    let directory = directory(journal, incarnation);
    let written = if journal.is_remote()? { return Ok(()) } else { Written::all(journal, incarnation)? };
    if !written.is_empty() {
        permit().and_then(|()| make_directory(&directory))?;
    }
    // Several nodes of one machine share a journal.
    let Some(lock) = unless_absent(File::open(&directory))? else { return Ok(()) };
    rustix::fs::flock(&lock, FlockOperation::NonBlockingLockExclusive)?;
    if unless_absent(Status::at(&directory.join(SYNCING)))?.is_some() {
        return Err(io::Error::from_raw_os_error(libc::EIO));
    }
    let anchor = |file: FileId, kind| Anchor::private(&directory.join(format!("{file}.{kind}")));
    let (floor, mut noted) = (journal.floor()?, BTreeMap::new());
    lengths::sweep(journal, incarnation, floor)?;
    let mut gone = BTreeSet::new();
    for entry in entries(&directory)? {
        let note = Durable::read(journal, &entry.path)?;
        match note.filter(|it| it.epoch >= floor) {
            Some(note) if entry.name().ends_with(".done") => _ = noted.insert(note.file, note),
            Some(note) if [".gone", ".taken"].iter().any(|it| entry.name().ends_with(it)) => {
                _ = gone.insert((note.file, note.epoch))
            }
            _ => remove(&entry.path, &lock)?,
        }
    }
    let slot = |file| lengths::Slot::find(journal, &lengths::path(journal, incarnation, file));
    let was_filled = |file| {
        io::Result::Ok(slot(file)?.map(|it| it.read()).transpose()?.is_some_and(|it| it.size_bytes > 0))
    };
    let mut pending = Vec::new();
    for (file, it) in &written {
        let Some((inode, now)) = it.find(*file) else { continue };
        let (old, note) = (noted.get(file).filter(|old| old.epoch == it.epoch), it.describe(*file, now));
        if old
            .is_some_and(|old| it.is_overwritten && old.runs.is_empty() && old.size_bytes == note.size_bytes)
            || gone.contains(&(*file, it.epoch))
            || (!it.is_overwritten && note.runs.is_empty())
            || (now.size_bytes() == 0 && !was_filled(*file)?)
        {
            continue;
        }
        let target = note.encode(journal);
        let is_same = old.is_some_and(|old| old.encode(journal) == target);
        // A note that no longer holds is the evidence.
        if !is_same && noted.get(file).is_none_or(|old| matches!(old.is_gone_from(&inode), Ok(false))) {
            permit()?;
            rustix::fs::symlink(OsStr::from_bytes(&target), &*anchor(*file, "pending")?)?;
            pending.push(note);
        }
    }
    if pending.is_empty() {
        return Ok(());
    }
    pending.retain(|it| slot(it.file).is_ok_and(|it| it.is_none_or(|it| it.try_lock().is_ok())));
    let (written, mut due) = (Written::all(journal, incarnation)?, Vec::new());
    for note in &pending {
        let it = written.get(&note.file).filter(|it| note.runs.is_empty() || !it.is_overwritten);
        let Some((it, (inode, now))) = it.and_then(|it| Some((it, it.find(note.file)?))) else { continue };
        // The job may have made it unreadable.
        if it.lacks_lines(&inode, now).is_ok_and(|it| it) {
            // A truncation by the job would have taken that note back.
            if unless_absent(fs::remove_file(&*anchor(note.file, "pending")?))?.is_some() {
                permit().and_then(|()| {
                    note_cut(journal, (incarnation, it.epoch), note.file, Proof::AfterPowerCut)
                })?;
            }
        } else if matches!(note.is_gone_from(&inode), Ok(false)) {
            // Then one commit of the file system serves them all.
            log::start_writing(&inode.magic_link());
            due.push((note.file, it));
        }
    }
    let logs = due.iter().filter(|(_, it)| it.is_overwritten).flat_map(|(_, it)| it.logs.iter().copied());
    let logs = log::paths(journal, incarnation, &logs.collect())?;
    logs.iter().for_each(|it| log::start_writing(it));
    for log in logs {
        let Some(opened) = unless_absent(File::open(log))? else { continue };
        permit().and_then(|()| {
            sync_marked(&directory, FileId(crate::records::random()?), || opened.sync_data())
        })?;
    }
    for (file, it) in due {
        let Some(Ok(opened)) = it.find(file).map(|it| disk::open_unseen(&it.0.magic_link())) else {
            continue;
        };
        permit()?;
        sync_marked(&directory, file, || opened.sync_data())?;
        unless_absent(fs::rename(&*anchor(file, "pending")?, &*anchor(file, "done")?))?;
    }
    disk::sync(&directory).and_then(|()| disk::sync(disk::parent(&directory)))
}

/// The mark comes first, since a disk that has failed may take none.
fn sync_marked(directory: &Path, file: FileId, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let mark = Anchor::private(&directory.join(SYNCING))?;
    rustix::fs::symlink(file.to_string(), &*mark)?;
    sync().and_then(|()| fs::remove_file(&*mark))
}

/// A `void` stays until the rename that has made it is durable.
fn remove(note: &Path, directory: &File) -> io::Result<()> {
    if note.extension().is_some_and(|it| it == "void") {
        directory.sync_all()?;
    }
    unless_absent(fs::remove_file(&*Anchor::private(note)?)).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_waits_for_another_agents_sync_and_shares_its_error() {
        for fails in [false, true] {
            let place = tempfile::tempdir().unwrap();
            let journal = Journal::at(&place.path().join("journal"), cutline_protocol::Secret([1; 32]));
            let directory = directory(&journal, Incarnation(1));
            journal.begin(Incarnation(1)).and_then(|()| make_directory(&directory)).unwrap();
            let lock = File::open(&directory).unwrap();
            lock.lock().unwrap();
            std::thread::scope(|scope| {
                let mut commit = None;
                let outcome = sync_marked(&directory, FileId(1), || {
                    assert!(!has_failed(&journal, Incarnation(1)).unwrap());
                    commit = Some(scope.spawn(|| check_failures(&journal, Incarnation(1))));
                    if fails { Err(Errno::IO.into()) } else { Ok(()) }
                });
                drop(lock);
                assert_eq!((outcome.is_err(), commit.unwrap().join().unwrap().is_err()), (fails, fails));
            });
        }
    }
}
