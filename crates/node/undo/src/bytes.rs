//! Reads the old bytes of a file back, and lays them over what it holds now.

use crate::codec::damaged;
use crate::disk::{read_or_zeros, unless_absent};
use crate::identity::FileId;
use crate::record::{BLOCK_BYTES, Extent, Key, Record};
use crate::records::Records;
use rangemap::RangeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

impl Records {
    /// The extents of one block, from number `first` on. They are numbered without gaps.
    pub(crate) fn extents(&self, file: FileId, block: u64, first: u64) -> io::Result<Vec<Extent>> {
        let key = |count: usize| Key::of_bytes(file, block, first + count as u64);
        let mut extents = Vec::new();
        self.refresh(&key(0))?;
        while let Some(Record::Bytes { extent, .. }) = self.read(&key(extents.len()))? {
            extents.push(extent);
        }
        Ok(extents)
    }

    pub(crate) fn old_bytes(&self, extent: &Extent) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (extent.range.end - extent.range.start) as usize];
        let Some(data) = extent.data else { return Ok(bytes) };
        let path = self.data_path(data.writer);
        unless_absent(File::open(&path))?
            .map_or(Ok(()), |file| read_or_zeros(file, &mut bytes, data.offset))?;
        if xxh3_64(&bytes) == data.checksum { Ok(bytes) } else { Err(damaged(path.display())) }
    }
}

/// Hands `put` each byte of `missing` that the extent has, with its offset, and takes it out of `missing`.
/// Given the extents earliest first, each byte comes from the earliest. One that has nothing to add is not read: it
/// may not have been synced.
pub(crate) fn take_from(
    (records, extent): (&Records, &Extent),
    missing: &mut RangeSet<u64>,
    mut put: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let Range { start, end } = extent.range;
    let parts =
        Vec::from_iter(missing.overlapping(start..end).map(|it| it.start.max(start)..it.end.min(end)));
    if !parts.is_empty() {
        let bytes = records.old_bytes(extent)?;
        for part in parts {
            put(part.start, &bytes[(part.start - start) as usize..(part.end - start) as usize])?;
        }
        missing.remove(start..end);
    }
    Ok(())
}

/// Corrects `buffer`, which has just been read from the file at `offset`, by what `epochs` have saved, oldest first.
/// Bytes are saved before they change, so whatever had changed by the time of the reading is put right.
pub(crate) fn correct(epochs: &[Records], file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let end = offset + buffer.len() as u64;
    let mut missing = ranges(offset..end);
    for records in epochs {
        for block in offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) {
            for extent in records.extents(file, block, 0)? {
                take_from((records, &extent), &mut missing, |at, bytes| {
                    buffer[(at - offset) as usize..][..bytes.len()].copy_from_slice(bytes);
                    Ok(())
                })?;
            }
        }
    }
    Ok(())
}

/// A set of one range, which may be empty.
pub(crate) fn ranges(range: Range<u64>) -> RangeSet<u64> {
    RangeSet::from_iter(Some(range).filter(|range| !range.is_empty()))
}
