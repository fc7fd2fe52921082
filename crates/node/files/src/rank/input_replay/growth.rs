//! Stops redone work if somebody has appended to a file whose former ends [`super::ends`] cannot show it.
//!
//! That is a file which the job writes too, or a copy that stands in for one which has been replaced.

use super::super::process::{hooks, page, settings};
use super::is_to_come;
use crate::read_counts::Counts;
use cutline_protocol::{Epoch, Incarnation};
use cutline_undo::identity::Status;
use cutline_undo::reads::{Entry, Growth, Read};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

const SIZE_BITS: u32 = 48;

/// Before the commit of a cut, which had those counts, or at the exit.
pub(super) fn check_outputs(cut: Option<(Epoch, &Counts)>) -> io::Result<()> {
    let (reads, incarnation) = (&page().reads, settings().incarnation);
    let number = reads.growth_checks.fetch_add(1, SeqCst) as u16;
    let is_due =
        |it: &Entry| cut.map_or_else(|| is_to_come(it), |cut| it.numbers.end > cut.1.count(&it.read.path));
    // Machines may share a disk that each takes for its own. No one journal has all the receipts then.
    for (_, journal) in
        settings().layout.journals().filter(|it| incarnation > Incarnation(1) && !it.0.travels())
    {
        let (mut all, mut names) = (Vec::new(), Vec::new());
        for (path, seen) in journal.seen_ends(settings().rank, cut.map_or(Epoch(0), |it| it.0), is_due)? {
            if settings().layout.excludes(&path) {
                continue;
            }
            seen.had_grown.then(|| stop(&path));
            let Some(growth) = Growth::at(&path)? else { continue };
            // The number of its last check, and its size then. Commits remove receipts, so no older check is of use.
            let key = PathBuf::from(format!("\0checked {incarnation} {}", growth.file.id));
            let last = Some(&key).filter(|it| reads.has_counter(it)).map(|it| reads.count(it));
            let from_bytes = if let Some(last) = last.filter(|it| it >> SIZE_BITS == u64::from(number)) {
                Some(last % (1 << SIZE_BITS))
            } else if seen.epoch.0 == reads.restored_epoch.load(SeqCst)
                && reads.newest_committed.load(SeqCst) <= seen.epoch.0
                && growth.file.id == seen.file
            {
                Some(seen.size_bytes)
            } else {
                journal.size_before(incarnation, growth.file.id)?
            };
            all.push(Growth { from_bytes, ..growth });
            names.push((path, key, seen.is_written));
        }
        let grown = journal.grown_by_others(&all)?;
        for (growth, (path, key, is_written)) in all.iter().zip(names) {
            grown.contains(&growth.file.id).then(|| stop(&path));
            // An input that has not grown needs no counter.
            if is_written || growth.from_bytes.is_some_and(|it| it != growth.size_bytes) {
                let checked = &reads.counter(&key).count;
                reads.has_counter(&key).then(|| {
                    checked.store(u64::from(number.wrapping_add(1)) << SIZE_BITS | growth.size_bytes, SeqCst)
                });
            }
        }
    }
    Ok(())
}

fn stop(path: &Path) {
    (hooks().doubt)(&format!(
        "is redoing lost work that had seen the end of {0}, which the job writes and another program has appended to; have \
         that program use a file of its own and start anew with --fresh, or add --exclude {0} to have the job use what is there",
        path.display()
    ));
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
