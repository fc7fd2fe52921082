//! Remembers which of a file's old zeros were holes, so that a rollback can make them holes again.
//!
//! These records change no byte of a file, so one that is missing is no damage.

use crate::disk::read_or_zeros;
use crate::identity::FileId;
use crate::past::Past;
use crate::record::Key;
use crate::records::Records;
use rangemap::RangeSet;
use rustix::fd::BorrowedFd;
use rustix::fs::{FallocateFlags, SeekFrom};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::ops::Range;

const PAGE_BYTES: u64 = 4096;

fn key(file: FileId, extent: &Range<u64>) -> Key {
    Key::of_file(file, format_args!("holes.{}.{}", extent.start, extent.end))
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

/// Records the holes in the pages of `extent`, whose `bytes` have just been read. It moves the offset of `reader`.
pub(crate) fn record(
    records: &Records,
    (file, reader): (FileId, BorrowedFd),
    (extent, bytes): (&Range<u64>, &[u8]),
) -> io::Result<()> {
    let head_bytes = extent.start.next_multiple_of(PAGE_BYTES).min(extent.end) - extent.start;
    let (head, rest) = bytes.split_at(head_bytes as usize);
    if !rest.chunks(PAGE_BYTES as usize).chain([head]).any(|page| !page.is_empty() && is_zero(page)) {
        return Ok(());
    }
    // In a file without holes, each search for one would run to its end.
    let status = rustix::fs::fstat(reader)?;
    if status.st_blocks * 512 >= status.st_size {
        return Ok(());
    }
    let (mut at, end) = (extent.start / PAGE_BYTES * PAGE_BYTES, extent.end.next_multiple_of(PAGE_BYTES));
    let find = |from| match rustix::fs::seek(reader, from) {
        Err(Errno::NXIO) => Ok(end),
        found => found.map(|offset| offset.min(end)),
    };
    let mut holes = Vec::new();
    while at < end {
        let start = find(SeekFrom::Hole(at))?;
        let hole = start..find(SeekFrom::Data(start))?;
        if hole.is_empty() || start < at || start >= status.st_size as u64 {
            break;
        }
        at = hole.end;
        holes.push(hole);
    }
    if holes.is_empty() { Ok(()) } else { records.create(&key(file, extent), &holes).map(drop) }
}

/// The parts of `within` in which `file` may have other bytes than zeros. It moves the offset of `file`.
pub fn data_in(file: &File, within: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let (mut data, mut at) = (Vec::new(), within.start);
    while at < within.end {
        let start = match rustix::fs::seek(file, SeekFrom::Data(at)) {
            Err(Errno::NXIO) => break,
            Ok(start) if start >= within.end => break,
            Ok(start) => start.max(at),
            // Not every file system can tell.
            Err(_) => at,
        };
        let end = rustix::fs::seek(file, SeekFrom::Hole(start)).ok().filter(|it| *it > start);
        at = end.unwrap_or(within.end).min(within.end);
        data.push(start..at);
    }
    Ok(data)
}

/// For a `target` that has its old bytes back. `permit` is asked before each change.
pub(crate) fn punch(
    past: &Past,
    file: FileId,
    target: &File,
    permit: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut earlier = RangeSet::new();
    for (epoch, extent) in past.extents.get(&file).into_iter().flatten() {
        let holes = past.epochs[*epoch].read::<Vec<Range<u64>>>(&key(file, &extent.range));
        for hole in holes.ok().flatten().unwrap_or_default() {
            for part in earlier.gaps(&hole) {
                let mut bytes = vec![0; (part.end - part.start) as usize];
                permit()?;
                read_or_zeros(target, &mut bytes, part.start)?;
                if is_zero(&bytes) {
                    // Not every file system can.
                    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                    let _ = rustix::fs::fallocate(target, flags, part.start, part.end - part.start);
                }
            }
        }
        earlier.insert(extent.range.clone());
    }
    Ok(())
}
