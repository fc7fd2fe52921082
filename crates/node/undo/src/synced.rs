//! Notes what the files of uncommitted work have on a local disk. No power cut can take that, so if it is gone
//! afterwards, another program has taken it.
//!
//! ```text
//! incarnation.3/synced/FILE.pending   the agent is about to sync the file
//! incarnation.3/synced/FILE.done      this much of it is durable
//! incarnation.3/synced/FILE.void      a process is taking that back
//! incarnation.3/synced/FILE.gone      a process has found the file shorter than that
//! incarnation.3/synced/syncing        a sync is under way, or has failed if nobody holds the directory's lock
//! incarnation.3/synced/failure        the error of that sync, if the disk has still taken it
//! ```
//!
//! A process of the job opens a session, takes a shared lock on the incarnation's directory, takes both notes back, and
//! only then shortens the file. The agent makes `pending` before it looks for that lock or for open sessions, and then
//! at the file. So it sees the one or the other or their result, or it fails to rename its note.

use crate::codec::{decode, encode};
use crate::disk::{self, entries, make_directory, read_or_zeros, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::notes::{Note, Run, Stamp};
use crate::past::Past;
use crate::receipts::checksum::CELL_BYTES;
use cutline_private::Anchor;
use cutline_protocol::{Epoch, Incarnation, SyncFailed};
use rustix::fd::{BorrowedFd, OwnedFd};
use rustix::fs::{FlockOperation, Mode, OFlags, SeekFrom};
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
const FAILURE: &str = "failure";
/// The agent that is syncing may be frozen. A snapshot then fails, so that this node is free for the restore.
const SYNC_TIMEOUT: Duration = Duration::from_secs(30);

/// What a file has had on its disk, and the job cannot take away without taking this note back.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Durable {
    file: FileId,
    epoch: Epoch,
    size_bytes: u64,
    /// Offsets of blocks. No write makes a hole of one, but a truncation and a write further on do.
    blocks: Vec<u64>,
    /// The job's first and last lines in a log.
    runs: Vec<Run>,
}

impl Durable {
    pub(crate) fn is_gone_from(&self, inode: &Inode) -> io::Result<bool> {
        let size_bytes = inode.status()?.size_bytes();
        if size_bytes < self.size_bytes {
            return Ok(true);
        }
        let file = disk::open_unseen(&inode.magic_link())?;
        for block in &self.blocks {
            match rustix::fs::seek(&file, SeekFrom::Data(*block)) {
                Ok(data) if data == *block => {}
                Ok(_) | Err(Errno::NXIO) => return Ok(true),
                Err(errno) => return Err(errno.into()),
            }
        }
        crate::rollback::lacks_a_run(&file, &Vec::from_iter(&self.runs), size_bytes)
    }

    fn read(journal: &Journal, path: &Path) -> io::Result<Option<Self>> {
        let target = unless_absent(crate::link::read(path))?;
        Ok(target.and_then(|it| {
            decode(&journal.key, "synced", &cobs::decode_vec(it.as_os_str().as_bytes()).ok()?).ok()
        }))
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

/// Why the sync has not ended whose mark is in `directory`.
fn failure(directory: &Path) -> io::Error {
    const UNKNOWN: &str =
        "a node of this machine has died or failed in the middle of a sync, whose outcome is not known";
    let number = crate::link::read(directory.join(FAILURE)).ok().and_then(|it| it.to_str()?.parse().ok());
    number.map_or_else(|| io::Error::other(UNKNOWN), io::Error::from_raw_os_error)
}

/// Comes after a commit's own syncs, and waits for the one in the background that may have been told of their error.
pub fn check_failures(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let current = || unless_absent(crate::link::read(directory(journal, incarnation).join(SYNCING)));
    let (first, began) = (current()?, Instant::now());
    while first.is_some() && current()? == first {
        if has_failed(journal, incarnation)? {
            return Err(SyncFailed(failure(&directory(journal, incarnation))).into());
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

/// No open file gets a note while this is kept.
pub struct Erasing(#[expect(dead_code, reason = "it holds the lock")] OwnedFd);

impl Erasing {
    pub(crate) fn begin(journal: &Journal, incarnation: Incarnation) -> io::Result<Self> {
        Self::lock(journal, incarnation, FlockOperation::LockShared)
    }

    fn lock(journal: &Journal, incarnation: Incarnation, how: FlockOperation) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        let fd = rustix::fs::open(journal.incarnation_directory(incarnation), flags, Mode::empty())?;
        rustix::io::retry_on_intr(|| rustix::fs::flock(&fd, how))?;
        Ok(Self(fd))
    }
}

/// Whether the file is shorter than its note says. The job itself may be shortening it just now.
pub(crate) fn is_short(
    journal: &Journal,
    incarnation: Incarnation,
    (file, fd): (FileId, BorrowedFd),
) -> io::Result<bool> {
    let note = Durable::read(journal, &directory(journal, incarnation).join(format!("{file}.done")))?;
    note.map_or(Ok(false), |it| Ok(Status::of(fd)?.size_bytes() < it.size_bytes))
}

/// Comes under [`Erasing`], before a call that would hide another program's truncation. If a process of the job has shortened the
/// file meanwhile, it has taken the note first.
pub(crate) fn keep_if_short(
    journal: &Journal,
    incarnation: Incarnation,
    (file, fd): (FileId, BorrowedFd),
) -> io::Result<()> {
    let directory = directory(journal, incarnation);
    let [done, gone] = ["done", "gone"].map(|it| directory.join(format!("{file}.{it}")));
    if is_short(journal, incarnation, (file, fd))?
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

/// What each file of the lost work is known to have had on its disk.
pub(crate) fn notes(journal: &Journal, past: &Past) -> io::Result<BTreeMap<FileId, Durable>> {
    let mut notes = BTreeMap::new();
    for incarnation in BTreeSet::from_iter(past.epochs.iter().map(|it| it.incarnation)) {
        let is_lost = |epoch| past.epochs.iter().any(|it| (it.incarnation, it.epoch) == (incarnation, epoch));
        for entry in entries(&directory(journal, incarnation))? {
            let Some(note) = Durable::read(journal, &entry.path)?.filter(|it| is_lost(it.epoch)) else {
                continue;
            };
            if entry.name().ends_with(".gone") {
                notes.insert(note.file, Durable { size_bytes: u64::MAX, ..note });
            } else if entry.name().ends_with(".done") {
                notes.entry(note.file).or_insert(note);
            }
        }
    }
    Ok(notes)
}

/// A file that the job has written.
#[derive(Default)]
struct Written {
    epoch: Epoch,
    /// As each process has left it in that epoch, and what they have appended then.
    left: Vec<Stamp>,
    runs: Vec<Run>,
    paths: BTreeSet<PathBuf>,
    is_overwritten: bool,
    is_open: bool,
}

impl Written {
    fn all(journal: &Journal, incarnation: Incarnation) -> io::Result<BTreeMap<FileId, Self>> {
        let (mut files, mut last_sessions) = (BTreeMap::<_, Self>::new(), BTreeMap::new());
        let mut paths = BTreeMap::<_, BTreeSet<_>>::new();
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
        files.iter_mut().for_each(|(id, it)| it.paths = paths.remove(id).unwrap_or_default());
        Ok(files)
    }

    /// None unless it is on a local disk, and open or as the job has left it.
    fn find(&self, file: FileId) -> Option<(Inode, Status)> {
        let inode = self.paths.iter().find_map(|path| Inode::open(path).ok()?.filter(|it| it.id == file))?;
        let now = inode.status().ok().filter(|it| it.is_regular() && it.size_bytes() > 0)?;
        let is_the_jobs = match self.is_open {
            true => self.is_overwritten || !self.runs.is_empty(),
            false => self.left.iter().any(|it| it.matches(now.into())),
        };
        (is_the_jobs && !inode.file_system.is_remote()).then_some((inode, now))
    }

    /// What a sync would make durable.
    fn describe(&self, inode: &Inode, size_bytes: u64) -> io::Result<Durable> {
        // Another job's rollback takes its own lines out of a log.
        let mut note = Durable {
            file: inode.id,
            epoch: self.epoch,
            size_bytes: 1,
            blocks: Vec::new(),
            runs: Vec::new(),
        };
        let file = disk::open_unseen(&inode.magic_link())?;
        if !self.is_overwritten {
            let first = self.runs.iter().min_by_key(|it| it.range.start);
            let last = self.runs.iter().max_by_key(|it| it.range.start);
            note.runs.extend(first.into_iter().chain(last).cloned());
            note.runs.dedup_by(|later, earlier| later.range.start < earlier.range.end);
            note.runs.iter_mut().for_each(|it| it.pending_bytes = 0);
            // Processes that share a descriptor can note wrong runs.
            if note.is_gone_from(inode)? {
                note.runs.clear();
            }
            return Ok(note);
        }
        note.size_bytes = size_bytes;
        let last = (size_bytes / CELL_BYTES).saturating_sub(1) * CELL_BYTES;
        // Zeros that have only been read can pass for data.
        for block in BTreeSet::from([0, last]).into_iter().filter(|_| inode.file_system.stores_zeros()) {
            let mut start = [0; 512];
            read_or_zeros(&file, &mut start, block)?;
            note.blocks.extend((start != [0; 512]).then_some(block));
        }
        Ok(note)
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
        return Err(failure(&directory));
    }
    let anchor = |file: FileId, kind| Anchor::private(&directory.join(format!("{file}.{kind}")));
    let (floor, mut noted) = (journal.floor()?, BTreeMap::new());
    for entry in entries(&directory)? {
        let note = Durable::read(journal, &entry.path)?;
        match note.filter(|it| it.epoch >= floor) {
            Some(note) if entry.name().ends_with(".done") => _ = noted.insert(note.file, note),
            Some(_) if entry.name().ends_with(".gone") => {}
            _ => remove(&entry.path, &lock)?,
        }
    }
    let mut pending = Vec::new();
    for (file, it) in &written {
        let Some((inode, now)) = it.find(*file) else { continue };
        let old = noted.get(file).filter(|old| old.epoch == it.epoch);
        if old
            .is_some_and(|old| it.is_overwritten && old.runs.is_empty() && old.size_bytes == now.size_bytes())
        {
            continue;
        }
        // The job may have made it unreadable.
        let Ok(note) = it.describe(&inode, now.size_bytes()) else { continue };
        let target = note.encode(journal);
        let is_same = old.is_some_and(|old| old.encode(journal) == target);
        // A note that no longer holds is the evidence.
        if !is_same && noted.get(file).is_none_or(|old| matches!(old.is_gone_from(&inode), Ok(false))) {
            permit()?;
            crate::link::make(OsStr::from_bytes(&target), &*anchor(*file, "pending")?)?;
            pending.push(note);
        }
    }
    if pending.is_empty() {
        return Ok(());
    }
    let is_quiet = Erasing::lock(journal, incarnation, FlockOperation::NonBlockingLockExclusive).is_ok();
    let written = Written::all(journal, incarnation)?;
    let open = |note: &Durable| {
        let it = written.get(&note.file).filter(|it| is_quiet || !it.is_open)?;
        let (inode, _) = it.find(note.file).filter(|_| note.runs.is_empty() || !it.is_overwritten)?;
        matches!(note.is_gone_from(&inode), Ok(false)).then_some(inode)
    };
    // Then one commit of the file system serves them all.
    pending.iter().filter_map(open).for_each(|it| crate::receipts::log::start_writing(&it.magic_link()));
    for inode in pending.iter().filter_map(open) {
        let Ok(opened) = disk::open_unseen(&inode.magic_link()) else { continue };
        permit()?;
        sync_marked(&directory, inode.id, || opened.sync_data())?;
        unless_absent(fs::rename(&*anchor(inode.id, "pending")?, &*anchor(inode.id, "done")?))?;
    }
    disk::sync(&directory).and_then(|()| disk::sync(disk::parent(&directory)))
}

/// The mark comes first, since a disk that has failed may take none.
fn sync_marked(directory: &Path, file: FileId, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let mark = Anchor::private(&directory.join(SYNCING))?;
    crate::link::make(file.to_string(), &*mark)?;
    sync().and_then(|()| fs::remove_file(&*mark)).inspect_err(|error| {
        let _ =
            error.raw_os_error().map(|it| crate::link::make(it.to_string(), mark.with_file_name(FAILURE)));
    })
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
    fn a_commit_names_the_error_of_a_sync_and_invents_none_for_a_node_that_has_died() {
        for (has_died, words) in [(false, "No space left"), (true, "has died")] {
            let place = tempfile::tempdir().unwrap();
            let journal = Journal::at(&place.path().join("journal"), cutline_protocol::Secret([1; 32]));
            let directory = directory(&journal, Incarnation(1));
            journal.begin(Incarnation(1)).and_then(|()| make_directory(&directory)).unwrap();
            match has_died {
                true => std::os::unix::fs::symlink("1", directory.join(SYNCING)).unwrap(),
                false => drop(sync_marked(&directory, FileId(1), || Err(Errno::NOSPC.into()))),
            }
            let error = check_failures(&journal, Incarnation(1)).unwrap_err();
            assert!(cutline_protocol::is_io_failure(&error) && error.to_string().contains(words), "{error}");
        }
    }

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
