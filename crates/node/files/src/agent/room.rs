//! Room on the job's disk for what a snapshot has to note there.
//!
//! The journal keeps deleted files until the next commit. If they fill the disk, only that commit can free them, so it
//! must need no new block. Freeing a reserve would not do, since the ranks that are waiting would take it. So the files
//! that a snapshot writes are filled with zeros beforehand, and are then overwritten in place.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// For some five hundred paths more than twice those that are listed already.
const SPARE_BYTES: u64 = 64 << 10;

/// Lengthens a file whose contents take `used_bytes`, as far as there is room.
pub(super) fn keep_room(file: &File, used_bytes: u64) {
    let _ = extend(file, used_bytes);
}

/// With written zeros, because a file server may not know `fallocate`. They are synced, because it allots blocks only then.
pub(super) fn extend(file: &File, used_bytes: u64) -> io::Result<()> {
    let end = file.metadata()?.len();
    let missing_bytes = (2 * used_bytes + SPARE_BYTES).saturating_sub(end);
    // In large steps, so that few snapshots pay for it.
    if missing_bytes < SPARE_BYTES / 4 {
        return Ok(());
    }
    file.write_all_at(&vec![0; missing_bytes as usize], end).and_then(|()| file.sync_data())
}
