//! Stops redone work that reads on in a file which somebody edits in place under its descriptor.
//!
//! A script that has seen the lost work get past a record may overwrite that record just after the restore. Reads are
//! not numbered, so the watch goes by the clock: it lasts twice as long as the lost work can have.

use super::super::kernel::borrow;
use super::super::known::Subject;
use super::super::process::{owns_memory, settings};
use super::{REREADING, SAMPLED_BYTES, is_input, stop};
use crate::page::now_ns;
use cutline_protocol::Epoch;
use cutline_undo::Journal;
use cutline_undo::identity::{FileId, Status, identify, kernel_name};
use cutline_undo::reads::{self, Kept, Own, Read};
use rustix::fd::{BorrowedFd, RawFd};
use rustix::fs::OFlags;
use rustix::time::ClockId;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// For one file, and for all that are watched after one restore.
const HASHED_BYTES_MAX: [u64; 2] = [16 << 20, 128 << 20];

/// Spares most reads the lock.
static IS_WATCHING: AtomicBool = AtomicBool::new(false);

pub(super) struct Watch {
    end_ns: u64,
    hashed_bytes: u64,
    files: BTreeMap<FileId, Read>,
}

impl Watch {
    pub(super) const fn new() -> Self {
        Self { end_ns: 0, hashed_bytes: 0, files: BTreeMap::new() }
    }

    pub(super) fn after_restore(cut_ns: u64) -> Self {
        let lost_ns = settings().last_alive_ns.saturating_sub(cut_ns) + Journal::HEARTBEAT.as_nanos() as u64;
        Self { end_ns: now_ns(ClockId::Boottime).saturating_add(lost_ns.saturating_mul(2)), ..Self::new() }
    }

    /// `redone` is its name if the lost work has made this open too. Any other is meant to find what is there.
    pub(super) fn handle_open(&mut self, fd: BorrowedFd, status: Status, redone: Option<&Path>) {
        let Some(file) = (now_ns(ClockId::Boottime) < self.end_ns).then(|| identify(fd).ok()).flatten()
        else {
            return;
        };
        let (size_bytes, modified_ns) = (status.size_bytes(), status.modified_ns());
        let known = self
            .files
            .remove(&file)
            .filter(|it| (it.size_bytes, it.modified_ns) == (size_bytes, modified_ns));
        let is_readable = rustix::fs::fcntl_getfl(fd)
            .is_ok_and(|it| !it.intersects(OFlags::WRONLY | OFlags::PATH | OFlags::DIRECT));
        let describe = |name: &Path| {
            let fits =
                size_bytes <= HASHED_BYTES_MAX[0] && self.hashed_bytes + size_bytes <= HASHED_BYTES_MAX[1];
            let hashed_bytes = if fits { size_bytes } else { size_bytes.min(SAMPLED_BYTES) };
            self.hashed_bytes += hashed_bytes;
            let (hash, plain) = (
                reads::hash(fd, size_bytes, hashed_bytes).ok()?,
                Read::without_file(name, name, 0, Kept::No, &[]),
            );
            Some(Read { file, size_bytes, modified_ns, hashed_bytes, hash, ..plain })
        };
        if let Some(read) = known.or_else(|| redone.filter(|_| is_readable).and_then(describe)) {
            self.files.insert(file, read);
            IS_WATCHING.store(true, SeqCst);
        }
    }
}

/// For a descriptor that a restored rank has got back, and that it was not writing through.
pub(in super::super) fn watch_restored(fd: BorrowedFd, path: &Path) {
    if let Some(status) = Status::cached(fd).ok().filter(|it| it.is_regular() && is_input(path)) {
        REREADING.lock().edits.handle_open(fd, status, Some(path));
    }
}

/// Comes after a read, and before the program learns its result.
pub(in super::super) fn check_read(fd: RawFd, subject: Subject) -> io::Result<()> {
    if !IS_WATCHING.load(SeqCst) || !owns_memory() {
        return Ok(());
    }
    let (watch, fd) = (&mut REREADING.lock().edits, borrow(fd));
    if now_ns(ClockId::Boottime) > watch.end_ns || watch.files.is_empty() {
        *watch = Watch { end_ns: watch.end_ns, ..Watch::new() };
        IS_WATCHING.store(false, SeqCst);
    }
    let Some(mut read) = watch.files.remove(&subject.file) else { return Ok(()) };
    let (now, journal) = (Status::cached(fd)?, settings().layout.nearest(subject.domain).1);
    let has_old_bytes = || {
        io::Result::Ok(match now.size_bytes() > read.size_bytes {
            true => read.is_start_of(fd)?,
            false => {
                now.size_bytes() == read.size_bytes
                    && reads::hash(fd, read.size_bytes, read.hashed_bytes)? == read.hash
            }
        })
    };
    if now.modified_ns() == read.modified_ns {
        watch.files.insert(subject.file, read);
    } else if !journal.recorded_from(Epoch(0), &[subject.file].into())?.is_empty() {
        // The job is writing it.
    } else if has_old_bytes().unwrap_or(true) {
        read.modified_ns = now.modified_ns();
        watch.files.insert(subject.file, read);
    } else if Own::so_far(&journal, settings().incarnation)?.has_written(subject.file) {
        // A file that the job has made has no record.
    } else if !crate::agent::outputs_in(&journal)?.contains(&*kernel_name(fd)?) {
        stop(&read.path, "that file has just been edited in place");
    }
    Ok(())
}
