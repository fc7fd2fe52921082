//! Stops redone work that has a file open or mapped which somebody edits in place.
//!
//! A script that has seen the lost work get past a record may overwrite that record at any time after the restore. Reads
//! and loads are not numbered, so nothing shows when the redone work is past that record too. A file that the lost work
//! had open is therefore watched until it is closed and unmapped. Its stamp is compared after each read. If it may
//! have been read unseen, through a mapping, by a child or by a copy in the kernel, then also at `close` and `munmap`,
//! before each commit, and at the exit.

use super::super::kernel::{borrow, open_descriptors};
use super::super::known::{self, Subject};
use super::super::operation::{self, Stall};
use super::super::process::{Part, hooks, is_rank, owns_memory, page, settings};
use super::super::readers::{self, Reason};
use super::super::views::MAPPED;
use super::owners::is_only_named;
use super::{HASHED_BYTES_MAX, Stamp, is_input, stamp, stop};
use crate::agent::{has_handled, is_any_output};
use cutline_guest::stack::with_room;
use cutline_guest::{CriticalSection, fd_owner};
use cutline_protocol::Epoch;
use cutline_undo::Journal;
use cutline_undo::identity::{FileId, Inode, RawPath, Status, identify, kernel_name, magic_link};
use cutline_undo::reads::{Change, Own, Read, Version, is_code};
use rustix::fd::{AsFd, BorrowedFd, RawFd};
use rustix::fs::{Mode, OFlags};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Spares most calls the lock.
static IS_WATCHING: AtomicBool = AtomicBool::new(false);
/// It is never held across a disk operation.
pub(in super::super) static WATCH: Part<Watch> = Part::new(Watch::new());

pub(in super::super) struct Watch {
    /// Since the restore.
    hashed_bytes: u64,
    /// Each with the last stamp at which it still had those bytes.
    files: BTreeMap<FileId, (Read, Stamp)>,
    /// Those that are known not to have them any more.
    edited: BTreeSet<FileId>,
    /// Those for which the notes of [`super::ends`] may be lost, each with the size that it must keep.
    fixed_bytes: BTreeMap<FileId, u64>,
    /// The size of each at the cut, or at the open that was redone. Nothing can hide more than that from a mapping.
    first_bytes: BTreeMap<FileId, u64>,
    /// Of the files that were mapped at the last cut.
    mapped_bytes: BTreeMap<FileId, u64>,
    pub(super) proofs: BTreeMap<FileId, super::spans::Proof>,
}

impl Watch {
    pub(super) const fn new() -> Self {
        Self {
            hashed_bytes: 0,
            files: BTreeMap::new(),
            edited: BTreeSet::new(),
            fixed_bytes: BTreeMap::new(),
            first_bytes: BTreeMap::new(),
            mapped_bytes: BTreeMap::new(),
            proofs: BTreeMap::new(),
        }
    }

    pub(super) fn handle_restore(&mut self) {
        *self = Self {
            fixed_bytes: std::mem::take(&mut self.fixed_bytes),
            first_bytes: std::mem::take(&mut self.mapped_bytes),
            proofs: std::mem::take(&mut self.proofs),
            ..Self::new()
        };
    }
}

/// In the pause, with the size of each file that is mapped.
pub(in super::super) fn note_mapped(sizes: BTreeMap<FileId, u64>) {
    WATCH.lock().mapped_bytes = sizes;
}

/// Comes before `sendfile` and the like.
pub(in super::super) fn handle_kernel_copy() {
    let _shield = CriticalSection::raise();
    page().reads.may_read_unseen.store(true, SeqCst);
}

fn may_read_unseen() -> bool {
    let _shield = CriticalSection::raise();
    page().reads.may_read_unseen.load(SeqCst)
        || page().unguarded_end_ns.load(SeqCst) != 0
        || page().unguarded.iter().any(|it| it.load(SeqCst) != 0)
}

pub(super) fn is_watching() -> bool {
    IS_WATCHING.load(SeqCst) && owns_memory()
}

/// `read` describes the file if the lost work may have made this open too. Any other open is meant to find what is there.
pub(super) fn handle_open(fd: BorrowedFd, status: Status, read: Option<&Read>) -> io::Result<()> {
    match read {
        Some(read) if owns_memory() => {
            let (file, mut watch) = (identify(fd)?, WATCH.lock());
            watch.edited.remove(&file);
            watch.first_bytes.entry(file).or_insert(read.size_bytes);
            watch.files.insert(file, (read.clone(), stamp(status)));
            IS_WATCHING.store(true, SeqCst);
        }
        None if is_watching() => forget(identify(fd)?),
        _ => {}
    }
    Ok(())
}

fn forget(file: FileId) {
    let Watch { files, fixed_bytes, first_bytes, .. } = &mut *WATCH.lock();
    first_bytes.remove(&file);
    files.remove(&file);
    fixed_bytes.remove(&file);
    IS_WATCHING.store(!files.is_empty(), SeqCst);
}

/// Comes after [`handle_open`]. From now on the file counts as edited if it is longer than this.
pub(super) fn forbid_growth(file: FileId, size_bytes: u64) {
    if owns_memory() {
        WATCH.lock().fixed_bytes.insert(file, size_bytes);
    }
}

/// Comes before this process writes to `file`. Its size is the job's own doing from now on, also after a restore (B2744).
pub(in super::super) fn allow_growth(file: FileId) {
    if settings().incarnation.0 > 1 && owns_memory() {
        WATCH.lock().fixed_bytes.remove(&file);
    }
}

/// For a descriptor that a restored rank has got back, and that it was not writing through. `at_cut` has its file then, if
/// that is known, and the size.
pub(in super::super) fn watch_restored(
    fd: BorrowedFd,
    path: &Path,
    at_cut: Option<(Option<FileId>, u64)>,
) -> io::Result<()> {
    let (status, flags) = (Status::cached(fd)?, rustix::fs::fcntl_getfl(fd)?);
    if !status.is_regular() || !is_input(path) || flags.intersects(OFlags::WRONLY | OFlags::PATH) {
        return Ok(());
    }
    let mut read = Read::of_file(path, path, identify(fd)?, status);
    let fits = {
        let used = &mut WATCH.lock().hashed_bytes;
        let fits = read.size_bytes <= HASHED_BYTES_MAX[0] && *used + read.size_bytes <= HASHED_BYTES_MAX[1];
        *used += if fits { read.size_bytes } else { 0 };
        fits
    };
    // Only a hash tells further growth from an edit, or the new link that a package manager gives a library.
    let is_library = !fits && read.size_bytes <= HASHED_BYTES_MAX[0] && is_code(&Inode::new(fd)?);
    if (fits || is_library || settings().grown.contains(&read.file)) && !flags.contains(OFlags::DIRECT) {
        read.take_hash(fd)?;
    }
    at_cut.map(|at_cut| super::with(|it| it.check_restored(fd, at_cut))).transpose()?;
    let cut_bytes = at_cut.map(|(_, size_bytes)| size_bytes);
    cut_bytes.map(|it| WATCH.lock().first_bytes.insert(read.file, it));
    if let Some(cut_bytes) = cut_bytes.filter(|_| super::gaps::is_new()) {
        WATCH.lock().fixed_bytes.entry(read.file).or_insert(cut_bytes);
    }
    handle_open(fd, status, Some(&read))
}

/// Likewise for all that it has mapped.
pub(in super::super) fn watch_restored_mappings() -> io::Result<()> {
    let files = Vec::from_iter(MAPPED.lock().keys().copied());
    files.into_iter().filter_map(readers::kept).try_for_each(|fd| watch_restored(fd, &kernel_name(fd)?, None))
}

/// Comes after a read, and before the program learns its result.
pub(in super::super) fn check_read(fd: RawFd, subject: Subject) -> io::Result<()> {
    if is_watching() { check(subject.file, borrow(fd), Status::cached) } else { Ok(()) }
}

/// Comes before a descriptor is closed. A child or the kernel may have read through it.
pub(in super::super) fn check_closed(fd: RawFd) {
    let is_watched = || {
        let _shield = CriticalSection::raise();
        with_room(|| identify(borrow(fd))).ok().filter(|it| WATCH.lock().files.contains_key(it))
    };
    if let Some(file) =
        (is_watching() && may_read_unseen() && known::may_be_file(fd)).then(is_watched).flatten()
    {
        operation::change(&[], || Ok::<_, Stall>(check(file, borrow(fd), Status::of).map(|()| 0)?));
    }
}

/// Comes when the last mapping of `file` has gone. Call it behind a shield.
pub(in super::super) fn check_unmapped(file: FileId) {
    if let Some(fd) = is_watching().then(|| readers::kept(file)).flatten()
        && let Err(error) = with_room(|| check(file, fd, Status::of))
    {
        (hooks().fail)(&format!("could not check a file that it had mapped: {error}"));
    }
}

/// Before a commit, and at the exit. A commit drops the records that show which files the job has itself written, so
/// the watch on those ends here.
pub(in super::super) fn check_all() -> io::Result<()> {
    let mut unseen = BTreeSet::from_iter(WATCH.lock().files.keys().copied());
    // The notes are read once for all files. One that the job first writes meanwhile has its record in the next epoch.
    let mut notes = BTreeMap::new();
    // Our own descriptors lead to the mapped files.
    for fd in if unseen.is_empty() { Vec::new() } else { open_descriptors()? } {
        fd_owner::give_way(|| ());
        // The program may close its descriptor at any moment. Closing this kind leaves its locks alone.
        let Ok(fd) = rustix::fs::open(magic_link(fd), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
            continue;
        };
        let file = Status::glance(&fd)?.is_regular().then(|| Inode::new(fd)).transpose()?;
        if let Some(file) = file.filter(|it| unseen.remove(&it.id)) {
            match journal_of(&file)? {
                Some(journal) if !is_written_by(&mut notes, &journal, file.id)? => {
                    if may_read_unseen() || readers::is_kept(file.id, Reason::Mapped) {
                        check(file.id, file.fd.as_fd(), Status::of)?;
                    } else if !WATCH.lock().edited.contains(&file.id) {
                        // The next read stops the run, if one comes.
                        let edited = find_edit(file.id, file.fd.as_fd(), Status::of)?;
                        WATCH.lock().edited.extend(edited.map(|_| file.id));
                    }
                }
                _ => forget(file.id),
            }
        }
    }
    unseen.into_iter().for_each(forget);
    Ok(())
}

/// None if the file is excluded.
pub(super) fn journal_of(file: &Inode<impl AsFd>) -> io::Result<Option<Journal>> {
    let domain = known::domain_of(&kernel_name(file.fd.as_fd())?, file.file_system.medium());
    Ok(domain.map(|it| settings().layout.nearest(it).1))
}

/// A rename makes a record too, so the notes decide. Those of another client of a file server may not have arrived.
pub(super) fn is_being_written(journal: &Journal, file: FileId) -> io::Result<bool> {
    is_written_by(&mut BTreeMap::new(), journal, file)
}

/// Likewise. `notes` keeps those that have been read, by their journals.
fn is_written_by(notes: &mut BTreeMap<PathBuf, Own>, journal: &Journal, file: FileId) -> io::Result<bool> {
    if journal.recorded_from(Epoch(0), &[file].into())?.is_empty() {
        return Ok(false);
    }
    Ok(journal.is_remote()?
        || match notes.entry(journal.directory.clone()) {
            Entry::Occupied(known) => known.get().has_written(file),
            Entry::Vacant(place) => {
                place.insert(Own::so_far(journal, settings().incarnation)?).has_written(file)
            }
        })
}

fn check<'a>(
    file: FileId,
    fd: BorrowedFd<'a>,
    look: fn(BorrowedFd<'a>) -> io::Result<Status>,
) -> io::Result<()> {
    if let Some(name) = find_edit(file, fd, look)? {
        let why = match WATCH.lock().fixed_bytes.contains_key(&file) {
            true => {
                "that file has just been edited in place, or has grown where a failure may have taken the notes of its size"
            }
            false => "that file has just been edited in place, or has grown while it is mapped",
        };
        stop(&name, why);
    }
    Ok(())
}

/// Returns the file's name if somebody else has edited it.
fn find_edit<'a>(
    file: FileId,
    fd: BorrowedFd<'a>,
    look: fn(BorrowedFd<'a>) -> io::Result<Status>,
) -> io::Result<Option<RawPath>> {
    let Some(then) = WATCH.lock().files.get(&file).map(|it| it.1) else { return Ok(None) };
    let now = match look(fd) {
        // Another client of the file server has removed it, and the program's own reads say so.
        Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => return Ok(None),
        now => now?,
    };
    let is_longer = |sizes: &BTreeMap<_, u64>| sizes.get(&file).is_some_and(|it| now.size_bytes() > *it);
    let is_mapped = readers::is_kept(file, Reason::Mapped);
    let is_too_long = {
        let watch = WATCH.lock();
        is_longer(&watch.fixed_bytes) || (is_mapped && is_longer(&watch.first_bytes))
    };
    let changed =
        (stamp(now) != then || is_too_long).then(|| WATCH.lock().files.get(&file).cloned()).flatten();
    let Some((read, _)) = changed else { return Ok(None) };
    let journal = match journal_of(&Inode::new(fd)?)? {
        Some(journal) if !is_being_written(&journal, file)? => journal,
        _ => {
            forget(file);
            return Ok(None);
        }
    };
    let has_old_bytes = readers::with(file, fd, |reader| match now.size_bytes() > read.size_bytes {
        true => read.is_start_of(reader, &journal),
        false => read.is_same_as(reader, &journal, &|| is_any_output(&journal, now)),
    });
    let has_old_bytes = match has_old_bytes {
        // Its mode has been changed, and the program's own descriptor still serves.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            (now.size_bytes(), now.modified_ns()) == (then.1, then.2)
        }
        result => result?,
    };
    // A load may have met other bytes in between.
    let was_written = || {
        let is_handled = || Ok(has_handled(&journal, file)? || is_any_output(&journal, now)?);
        let last =
            Version { file, size_bytes: then.1, modified_ns: then.2, changed_ns: then.3, ..read.version() };
        let change = journal.change_between([last, Version::of(file, now)], &Inode::new(fd)?, &is_handled)?;
        io::Result::Ok(change == Change::Hidden || (change == Change::Written && !is_handled()?))
    };
    let has_old_bytes = has_old_bytes && !(is_mapped && !is_too_long && was_written()?);
    // A rank that had not cut yet may have gone on writing to it.
    if has_old_bytes && (!is_too_long || (is_any_output(&journal, now)? && !is_only_named(&journal, file)?)) {
        WATCH.lock().fixed_bytes.entry(file).and_modify(|it| *it = now.size_bytes());
        is_too_long.then(|| WATCH.lock().first_bytes.insert(file, now.size_bytes()));
        WATCH.lock().files.entry(file).and_modify(|it| {
            (it.0.mode, it.0.links, it.1) = (now.mode(), now.links(), stamp(now));
        });
    // A file that the job has made has no record, and a child hears of no commit.
    } else if Own::so_far(&journal, settings().incarnation)?.has_written(file)
        || (!is_rank() && is_any_output(&journal, now)?)
    {
        forget(file);
    // Unless a commit has come in between.
    } else if WATCH.lock().files.contains_key(&file) {
        return Ok(Some(read.path));
    }
    Ok(None)
}
