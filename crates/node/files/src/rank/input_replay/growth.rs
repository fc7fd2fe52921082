//! Stops redone work at the end of a copy that stands in for a replaced file, if the original may have grown.

use super::super::process::{page, settings};
use crate::places::Domain;
use cutline_undo::disk;
use cutline_undo::identity::Status;
use cutline_undo::reads::{Entry, Read};
use rustix::fd::BorrowedFd;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, UNIX_EPOCH};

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

/// Why the work stops at the end of this `copy`. The user may have no other, so it is laid where they can take it.
pub(super) fn describe(copy: BorrowedFd) -> String {
    let lay_out = || {
        let (status, journal) = (Status::cached(copy)?, settings().layout.nearest(Domain::Shared).1);
        let place =
            journal.incarnation_directory(settings().incarnation).join(format!("read.{}", settings().rank));
        let mut bytes = vec![0; status.size_bytes() as usize];
        disk::read_or_zeros(copy, &mut bytes, 0)?;
        let mut file = File::from(disk::open_or_create(&place)?);
        file.set_len(0).and_then(|()| file.write_all(&bytes))?;
        file.set_modified(UNIX_EPOCH + Duration::from_nanos(status.modified_ns()))?;
        io::Result::Ok(format!(" (the version that it had opened is in {})", place.display()))
    };
    format!("may have found more in it before it was replaced or removed{}", lay_out().unwrap_or_default())
}
