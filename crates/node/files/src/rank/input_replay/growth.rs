//! Stops redone work if somebody has appended to a file whose former ends [`super::ends`] cannot show it.
//!
//! That is a file which the job writes too, or a copy that stands in for one which has been replaced.

use super::super::process::{hooks, page, settings};
use super::InputReplay;
use crate::places::Domain;
use crate::read_counts::Counts;
use cutline_protocol::Epoch;
use cutline_undo::TakenFiles;
use cutline_undo::identity::Status;
use cutline_undo::reads::{Entry, Read};
use rustix::fd::BorrowedFd;
use std::collections::btree_map;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

/// Before a commit. The agent looks for appends to the job's own files for as long as the logs of lost work are kept,
/// and an open that is still to come needs its spans.
pub(super) fn hold(counts: &Counts, epoch: Epoch) -> io::Result<()> {
    let is_due = |it: &Entry| it.numbers.end > counts.count(&it.read.path);
    let mut journals = settings().layout.journals().filter(|_| settings().incarnation.0 > 1);
    journals.try_for_each(|(_, journal)| journal.hold_uses(settings().rank, epoch, is_due))
}

/// For a file that a restored rank can read without another open. The lost work need not have read it yet.
pub(in super::super) fn check_restored_reader(fd: BorrowedFd, path: &Path, cut_bytes: u64) -> io::Result<()> {
    for (_, journal) in settings().layout.journals().filter(|_| !settings().layout.excludes(path)) {
        if journal.refuses_reader(settings().incarnation, path)? {
            (hooks().doubt)(&format!(
                "cannot redo its lost work, since {}",
                TakenFiles([path.into()].into())
            ));
        }
    }
    let epoch = Epoch(page().reads.restored_epoch.load(SeqCst));
    super::with(|it| super::spans::check(it, fd, epoch, (cut_bytes, None))).map(drop)
}

impl InputReplay {
    /// Stops a read of a file from which a rollback has taken another program's edit.
    pub(super) fn check_corrected(&mut self, domain: Domain, read: &Read) -> io::Result<()> {
        if !read.is_reading() || !settings().stops_if_taken || settings().incarnation.0 <= 1 {
            return Ok(());
        }
        let journal = settings().layout.nearest(domain).1;
        let paths = match self.corrected.entry(domain) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(new) => new.insert(journal.lost_corrections(settings().incarnation)?),
        };
        if paths.contains(&read.real) {
            journal.note_taken(&read.real)?;
            (hooks().doubt)(&format!("cannot go on, since {}", TakenFiles([read.real.to_path_buf()].into())));
        }
        Ok(())
    }
}

/// Of a counter: one more than the number of times for which the end of such a copy may still be seen.
fn copy_key(size_bytes: u64, modified_ns: u64) -> PathBuf {
    format!("\0ends of copy {size_bytes} {modified_ns}").into()
}

/// The program has been given a copy of `read`, whose end the lost work has seen so many `times`. False if the table is full.
pub(super) fn allow_ends_of_copy(read: &Read, times: u64) -> bool {
    let (reads, key) = (&page().reads, copy_key(read.size_bytes, read.modified_ns));
    let left = &reads.counter(&key).count;
    reads.has_counter(&key) && left.fetch_update(SeqCst, SeqCst, |it| Some(it.max(1) + times)).is_ok()
}

/// For a file that is no input. False if it is such a copy, and the lost work may have found more in the original.
pub(super) fn may_see_end(file: Status) -> bool {
    let (reads, key) = (&page().reads, copy_key(file.size_bytes(), file.modified_ns()));
    !reads.has_counter(&key)
        || reads.counter(&key).count.fetch_update(SeqCst, SeqCst, |it| (it > 1).then(|| it - 1)).is_ok()
}

/// For the message. None if the log of the lost work has gone.
pub(super) fn original_of(copy: Status) -> io::Result<Option<PathBuf>> {
    let is_it =
        |it: &Entry| (it.read.size_bytes, it.read.modified_ns) == (copy.size_bytes(), copy.modified_ns());
    for (_, journal) in settings().layout.journals() {
        if let Some(lost) = journal.lost_reads(settings().rank, is_it)?.first() {
            return Ok(Some(lost.entry.read.real.to_path_buf()));
        }
    }
    Ok(None)
}
