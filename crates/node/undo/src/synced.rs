//! Notes which closed files of uncommitted work have reached a local disk. No power cut can shorten those, so one that
//! is short afterwards has been emptied by another program.
//!
//! ```text
//! incarnation.3/synced/FILE.pending   the agent is syncing the file
//! incarnation.3/synced/FILE.done      so many of its bytes are durable
//! incarnation.3/synced/FILE.void      a process is taking that back
//! ```
//!
//! A process of the job opens a session, takes both notes back, and only then shortens the file. The agent makes
//! `pending` before it looks for open sessions. So it either sees the session, or fails to rename its note.

use crate::codec::{decode, encode};
use crate::disk::{self, entries, make_directory, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::notes::{Note, Stamp};
use crate::past::Past;
use cutline_private::Anchor;
use cutline_protocol::{Epoch, Incarnation, SyncFailed};
use rustix::fs::FlockOperation;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

/// The kernel reports a failed write to one sync alone, and the next commit has to know. By each incarnation's directory.
static FAILURES: Mutex<BTreeMap<PathBuf, i32>> = Mutex::new(BTreeMap::new());

fn directory(journal: &Journal, incarnation: Incarnation) -> PathBuf {
    journal.incarnation_directory(incarnation).join("synced")
}

/// Comes after a commit's own syncs.
pub fn check_failures(journal: &Journal, incarnation: Incarnation) -> io::Result<()> {
    let failures = FAILURES.lock().unwrap_or_else(PoisonError::into_inner);
    let failure = failures.get(&directory(journal, incarnation));
    failure.map_or(Ok(()), |it| Err(SyncFailed(io::Error::from_raw_os_error(*it)).into()))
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

fn read_note(journal: &Journal, note: &disk::Entry) -> Option<(FileId, Epoch, u64)> {
    let target = fs::read_link(&note.path).ok()?;
    decode(&journal.key, "synced", &cobs::decode_vec(target.as_os_str().as_bytes()).ok()?).ok()
}

/// The size that each file of the lost work is known to have had on its disk.
pub(crate) fn sizes(journal: &Journal, past: &Past) -> io::Result<BTreeMap<FileId, u64>> {
    let mut sizes = BTreeMap::new();
    for incarnation in BTreeSet::from_iter(past.epochs.iter().map(|it| it.incarnation)) {
        let notes = entries(&directory(journal, incarnation))?;
        let notes =
            notes.iter().filter(|it| it.name().ends_with(".done")).filter_map(|it| read_note(journal, it));
        let is_lost = |epoch| past.epochs.iter().any(|it| (it.incarnation, it.epoch) == (incarnation, epoch));
        sizes.extend(notes.filter(|it| is_lost(it.1)).map(|(file, _, size_bytes)| (file, size_bytes)));
    }
    Ok(sizes)
}

/// A file that the job has written, and that none of its processes has open.
struct Closed {
    epoch: Epoch,
    /// As each process has left it in that epoch.
    left: Vec<Stamp>,
    paths: BTreeSet<PathBuf>,
    is_log: bool,
}

impl Closed {
    fn all(journal: &Journal, incarnation: Incarnation) -> io::Result<BTreeMap<FileId, Self>> {
        let (mut files, mut is_open) = (BTreeMap::<_, Self>::new(), BTreeMap::new());
        let mut paths = BTreeMap::<_, BTreeSet<_>>::new();
        for records in
            journal.epochs_from(journal.floor()?)?.iter().filter(|it| it.incarnation == incarnation)
        {
            for (writer, notes) in records.notes(None)? {
                for note in notes {
                    match note {
                        Note::Session(it) => {
                            is_open.insert((it.file, writer), it.left.is_none());
                            let Some(left) = it.left.filter(|_| !it.is_unwritten) else { continue };
                            let new = || Self {
                                epoch: records.epoch,
                                left: Vec::new(),
                                paths: BTreeSet::new(),
                                is_log: true,
                            };
                            let file = files.entry(it.file).or_insert_with(new);
                            if file.epoch < records.epoch {
                                *file = new();
                            }
                            file.left.push(left);
                            file.is_log &= it.only_appends;
                        }
                        Note::Touched { path, file: Some(file), .. } => {
                            paths.entry(file).or_default().insert(path.to_path_buf());
                        }
                        _ => {}
                    }
                }
            }
        }
        is_open.iter().filter(|it| *it.1).for_each(|((file, _), _)| drop(files.remove(file)));
        files.iter_mut().for_each(|(id, it)| it.paths = paths.remove(id).unwrap_or_default());
        Ok(files)
    }

    /// With the size that it has to keep. None unless it is on a local disk, as the job has left it.
    fn find(&self, file: FileId) -> Option<(Inode, u64)> {
        let inode = self.paths.iter().find_map(|path| Inode::open(path).ok()?.filter(|it| it.id == file))?;
        let now = inode.status().ok().filter(|it| it.is_regular() && it.size_bytes() > 0)?;
        let is_due = !inode.file_system.is_remote() && self.left.iter().any(|it| it.matches(now.into()));
        // Another job's rollback takes its own lines out of a log.
        is_due.then(|| (inode, if self.is_log { 1 } else { now.size_bytes() }))
    }
}

/// Syncs and notes the files that have been closed since the last call. `permit` is asked before each.
pub fn note_closed(
    journal: &Journal,
    incarnation: Incarnation,
    permit: &dyn Fn() -> io::Result<()>,
) -> io::Result<()> {
    let directory = directory(journal, incarnation);
    let closed = if journal.is_remote()? { return Ok(()) } else { Closed::all(journal, incarnation)? };
    if !closed.is_empty() {
        permit().and_then(|()| make_directory(&directory))?;
    }
    // Several nodes of one machine share a journal.
    let Some(lock) = unless_absent(File::open(&directory))? else { return Ok(()) };
    rustix::fs::flock(&lock, FlockOperation::NonBlockingLockExclusive)?;
    let anchor = |file: FileId, kind| Anchor::private(&directory.join(format!("{file}.{kind}")));
    let (floor, mut noted) = (journal.floor()?, BTreeSet::new());
    for entry in entries(&directory)? {
        match read_note(journal, &entry).filter(|it| entry.name().ends_with(".done") && it.1 >= floor) {
            Some(note) => _ = noted.insert(note),
            None => remove(&entry.path, &lock)?,
        }
    }
    let mut pending = BTreeMap::new();
    for (file, it) in &closed {
        let note = it.find(*file).map(|(_, size_bytes)| (*file, it.epoch, size_bytes));
        if let Some(note) = note.filter(|it| !noted.contains(it)) {
            let target = cobs::encode_vec(&encode(&journal.key, "synced", &note));
            permit().and_then(|()| {
                Ok(rustix::fs::symlink(OsStr::from_bytes(&target), &*anchor(*file, "pending")?)?)
            })?;
            pending.insert(*file, note.2);
        }
    }
    if pending.is_empty() {
        return Ok(());
    }
    let closed = Closed::all(journal, incarnation)?;
    let open = |(file, size_bytes): (&FileId, &u64)| {
        let (inode, _) = closed.get(file)?.find(*file).filter(|it| it.1 == *size_bytes)?;
        Some((*file, inode))
    };
    // Then one commit of the file system serves them all.
    pending.iter().filter_map(open).for_each(|(_, it)| crate::receipts::log::start_writing(&it.magic_link()));
    for (file, inode) in pending.iter().filter_map(open) {
        let Ok(opened) = File::open(inode.magic_link()) else { continue };
        permit()?;
        let mut failures = FAILURES.lock().unwrap_or_else(PoisonError::into_inner);
        if let Err(error) = opened.sync_data() {
            failures.insert(directory, error.raw_os_error().unwrap_or(libc::EIO));
            return Err(error);
        }
        unless_absent(fs::rename(&*anchor(file, "pending")?, &*anchor(file, "done")?))?;
    }
    disk::sync(&directory).and_then(|()| disk::sync(disk::parent(&directory)))
}

/// A `void` stays until the rename that has made it is durable.
fn remove(note: &Path, directory: &File) -> io::Result<()> {
    if note.extension().is_some_and(|it| it == "void") {
        directory.sync_all()?;
    }
    unless_absent(fs::remove_file(&*Anchor::private(note)?)).map(drop)
}
