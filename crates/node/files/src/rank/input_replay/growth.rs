//! Stops redone work at the end of a copy that stands in for a replaced file, if the original may have grown.

use super::super::process::{page, settings};
use cutline_undo::identity::Status;
use cutline_undo::reads::{Entry, Read};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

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
