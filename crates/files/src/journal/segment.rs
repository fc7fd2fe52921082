//! One file of the log: records one after another, each in a frame.
//!
//! `record length: u32 | payload length: u32 | payload checksum: u64 | checksum of those and the record: u64
//! | record | payload`, little-endian. A payload is read, and checked, only by whoever needs its bytes.
//!
//! Before them lies the *mark*, `synced length: u64 | checksum: u64`, which is rewritten after each sync. A power
//! cut may leave holes anywhere beyond it. Nothing has relied on those records yet, so there a flaw is only the end.
//! On a network file system the mark stays blank. Each record there is synced before the next can be written, and
//! clients that write to one file at once stall each other, or overwrite whole pages.
//! Positions count from the first record.

use super::record::{COPY_BYTES_MAX, Change, Record};
use super::{Life, unless_absent};
use crate::identity::{Medium, Status};
use cutline_protocol::Epoch;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MARK_BYTES: u64 = 16;
const FRAME_BYTES: usize = 24;
const RECORD_BYTES_MAX: u64 = 1 << 17;
/// Also the checksums' seed, so that a log of another version is never misread.
const FORMAT_VERSION: u64 = 3;

/// A record, and where it lies.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub record: Record,
    pub start: u64,
    payload: Range<u64>,
    payload_checksum: u64,
}

impl Entry {
    pub(crate) fn end(&self) -> u64 {
        self.payload.end
    }
}

pub(crate) struct Segment(File);

impl Segment {
    /// Opens it if it exists. A new one's name is durable on return.
    pub(crate) fn create(life: &Life, epoch: Epoch) -> io::Result<Self> {
        if let Some(segment) = Self::open(life, epoch)?
            && (Status::of(&segment.0)?.size_bytes() >= MARK_BYTES || !segment.is_attached()?)
        {
            return Ok(segment);
        }
        let segment = Self(super::create_private(&life.segment_path(epoch))?);
        super::sync(&life.folder)?;
        // A full disk can still begin a log. The mark is then tried again before the first record.
        if segment.is_attached()? && segment.mark(0).is_ok() {
            segment.0.sync_data()?;
            life.witness(epoch)?;
        }
        Ok(segment)
    }

    /// One that is gone is needed no longer.
    pub(crate) fn sync_at(life: &Life, epoch: Epoch) -> io::Result<()> {
        Self::open(life, epoch)?.map_or(Ok(()), |segment| segment.sync())
    }

    pub(crate) fn open(life: &Life, epoch: Epoch) -> io::Result<Option<Self>> {
        let opened = File::options().read(true).write(true).open(life.segment_path(epoch));
        Ok(unless_absent(opened)?.map(Self))
    }

    /// The whole records from `start` on. A writer that died may have left part of one more.
    pub(crate) fn entries(&self, mut start: u64) -> io::Result<Vec<Entry>> {
        let (mut reader, mut entries) = (BufReader::new(&self.0), Vec::new());
        let len_bytes = self.len_bytes()?;
        reader.seek(SeekFrom::Start(MARK_BYTES + start))?;
        while let Some(entry) = read_entry(&mut reader, start)?.filter(|entry| entry.end() <= len_bytes) {
            reader.seek_relative((entry.payload.end - entry.payload.start) as i64)?;
            start = entry.end();
            entries.push(entry);
        }
        Ok(entries)
    }

    /// The records that have outlived their writers, and perhaps the power. `None` if a synced one is damaged.
    pub(crate) fn surviving_entries(&self) -> io::Result<Option<Vec<Entry>>> {
        let (mut entries, synced_bytes) = (self.entries(0)?, self.synced_bytes()?);
        let next = self.next_record_after(entries.last().map_or(0, Entry::end))?;
        if next.is_some_and(|start| start <= synced_bytes) {
            return Ok(None);
        }
        for index in entries.partition_point(|entry| entry.end() <= synced_bytes)..entries.len() {
            if self.intact_payload(&entries[index])?.is_none() {
                entries.truncate(index);
                break;
            }
        }
        Ok(Some(entries))
    }

    /// Whether a record can be found after `end`, where reading stopped. Then more than a tail was lost.
    pub(crate) fn goes_on_after(&self, end: u64) -> io::Result<bool> {
        Ok(self.next_record_after(end)?.is_some())
    }

    fn next_record_after(&self, end: u64) -> io::Result<Option<u64>> {
        let mut rest = vec![0; (self.len_bytes()? - end).min(16 << 20) as usize];
        self.0.read_exact_at(&mut rest, MARK_BYTES + end)?;
        let skip = (1..rest.len()).find(|&skip| matches!(read_entry(&mut &rest[skip..], 0), Ok(Some(_))));
        Ok(skip.map(|skip| end + skip as u64))
    }

    fn intact_payload(&self, entry: &Entry) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = vec![0; (entry.payload.end - entry.payload.start) as usize];
        self.0.read_exact_at(&mut bytes, MARK_BYTES + entry.payload.start)?;
        Ok((xxh3_64(&bytes) == entry.payload_checksum).then_some(bytes))
    }

    /// The old bytes of an `Overwritten`. Empty for any other record.
    pub(crate) fn payload(&self, entry: &Entry) -> io::Result<Vec<u8>> {
        let damage = || io::Error::new(io::ErrorKind::InvalidData, "an undo record is damaged");
        let mut bytes = self.intact_payload(entry)?.ok_or_else(damage)?;
        if let Change::Overwritten { len_bytes, .. } = entry.record.change {
            bytes.resize(len_bytes as usize, 0);
        }
        Ok(bytes)
    }

    /// Returns where the record ends.
    pub(crate) fn write(&self, start: u64, record: &Record, payload: &[u8]) -> io::Result<u64> {
        let record = postcard::to_stdvec(record).map_err(io::Error::other)?;
        let lengths = [record.len() as u32, payload.len() as u32].map(u32::to_le_bytes);
        let fields = [lengths.as_flattened(), &xxh3_64(payload).to_le_bytes()].concat();
        let frame = [&fields[..], &checksum(&fields, &record).to_le_bytes(), &record].concat();
        self.0.write_all_at(&frame, MARK_BYTES + start)?;
        self.0.write_all_at(payload, MARK_BYTES + start + frame.len() as u64)?;
        Ok(start + (frame.len() + payload.len()) as u64)
    }

    pub(crate) fn len_bytes(&self) -> io::Result<u64> {
        Ok(Status::of(&self.0)?.size_bytes().saturating_sub(MARK_BYTES))
    }

    pub(crate) fn cut_off(&self, end: u64) -> io::Result<()> {
        if self.len_bytes()? <= end {
            return Ok(());
        }
        if self.is_marked_beyond(end)? {
            self.mark(end).and_then(|()| self.0.sync_data())?;
        }
        self.0.set_len(MARK_BYTES + end)?;
        if self.synced_bytes()? > end { self.sync() } else { Ok(()) }
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        let len_bytes = self.len_bytes()?;
        self.0.sync_data()?;
        // A mark that stays behind, for want of room or of a sync of its own, is still true.
        if self.synced_bytes()? != u64::MAX {
            let _ = self.mark(len_bytes);
            // Whoever holds the log may have taken a record back meanwhile.
            if let Some(now) = Some(self.len_bytes()?).filter(|now| *now < len_bytes) {
                self.mark(now)?;
            }
        }
        Ok(())
    }

    /// Whether bytes that were synced are no longer there. For a segment that has a [witness](Life::witness).
    pub(crate) fn is_cut_short(&self) -> io::Result<bool> {
        Ok(Status::of(&self.0)?.size_bytes() < MARK_BYTES || self.is_marked_beyond(self.len_bytes()?)?)
    }

    fn is_marked_beyond(&self, end: u64) -> io::Result<bool> {
        Ok((end + 1..u64::MAX).contains(&self.synced_bytes()?))
    }

    fn is_attached(&self) -> io::Result<bool> {
        Ok(Medium::of(&self.0)? == Medium::Attached)
    }

    fn mark(&self, synced_bytes: u64) -> io::Result<()> {
        let length = synced_bytes.to_le_bytes();
        self.0.write_all_at([length, checksum(&length, &[]).to_le_bytes()].as_flattened(), 0)
    }

    /// A mark that is blank or damaged excuses nothing.
    fn synced_bytes(&self) -> io::Result<u64> {
        let mut mark = [[0; 8]; 2];
        super::read_or_zeros(&self.0, mark.as_flattened_mut(), 0)?;
        let [length, expected] = mark.map(u64::from_le_bytes);
        Ok(if checksum(&mark[0], &[]) == expected { length } else { u64::MAX })
    }
}

fn checksum(fields: &[u8], record: &[u8]) -> u64 {
    xxh3_64_with_seed(record, xxh3_64_with_seed(fields, FORMAT_VERSION))
}

fn read_entry(reader: &mut impl Read, start: u64) -> io::Result<Option<Entry>> {
    let mut frame = [[0; 8]; FRAME_BYTES / 8];
    if !read_whole(reader, frame.as_flattened_mut())? {
        return Ok(None);
    }
    let [lengths, payload_checksum, expected] = frame.map(u64::from_le_bytes);
    let (record_bytes, payload_bytes) = (lengths & 0xffff_ffff, lengths >> 32);
    if record_bytes == 0 || record_bytes > RECORD_BYTES_MAX {
        return Ok(None);
    }
    let mut record = vec![0; record_bytes as usize];
    if !read_whole(reader, &mut record)? || checksum(frame[..2].as_flattened(), &record) != expected {
        return Ok(None);
    }
    let record: Record = postcard::from_bytes(&record).map_err(io::Error::other)?;
    if let Change::Overwritten { offset, len_bytes, .. } = record.change
        && (len_bytes > COPY_BYTES_MAX || i64::try_from(offset).is_err())
    {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "an undo record is of an impossible size"));
    }
    let payload_start = start + FRAME_BYTES as u64 + record_bytes;
    Ok(Some(Entry { record, start, payload: payload_start..payload_start + payload_bytes, payload_checksum }))
}

fn read_whole(reader: &mut impl Read, buffer: &mut [u8]) -> io::Result<bool> {
    match reader.read_exact(buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::Block;

    fn segment_of_three(folder: &tempfile::TempDir) -> (Segment, Vec<u64>) {
        let segment = Segment::create(&Life::begun_in(folder.path()), Epoch(1)).unwrap();
        let record =
            Record { epoch: Epoch(1), block: Block(0), change: Change::Created { path: "/a".into() } };
        let mut ends = vec![0];
        for index in 0..3 {
            ends.push(segment.write(ends[index], &record, b"old bytes").unwrap());
        }
        (segment, ends)
    }

    #[test]
    fn a_torn_tail_costs_only_the_record_that_was_being_written() {
        let folder = tempfile::tempdir().unwrap();
        let (segment, ends) = segment_of_three(&folder);
        for end in (ends[2]..ends[3]).rev() {
            segment.cut_off(end).unwrap();
            assert_eq!(segment.entries(0).unwrap().len(), 2);
            assert!(!segment.goes_on_after(ends[2]).unwrap());
        }
    }

    #[test]
    fn damage_in_the_middle_is_not_taken_for_the_end() {
        for at in 0..segment_of_three(&tempfile::tempdir().unwrap()).1[1] {
            let folder = tempfile::tempdir().unwrap();
            let (segment, ends) = segment_of_three(&folder);
            let mut byte = [0];
            segment.0.read_exact_at(&mut byte, MARK_BYTES + ends[1] + at).unwrap();
            segment.0.write_all_at(&[byte[0] ^ 4], MARK_BYTES + ends[1] + at).unwrap();
            match &segment.entries(0).unwrap()[..] {
                [only] => assert!(segment.goes_on_after(only.end()).unwrap()),
                entries => assert!(segment.payload(&entries[1]).is_err()),
            }
        }
    }

    /// What survives when these bytes of the second record never reached the disk, or were lost from it.
    fn survivors_of_a_hole(hole: impl Fn(u64) -> Range<u64>, is_synced: bool) -> Option<Vec<bool>> {
        let folder = tempfile::tempdir().unwrap();
        let (segment, ends) = segment_of_three(&folder);
        if is_synced { segment.sync() } else { segment.mark(ends[1] + 1) }.unwrap();
        for at in hole(ends[1]) {
            segment.0.write_all_at(&[0], MARK_BYTES + ends[1] + at).unwrap();
        }
        let entries = segment.surviving_entries().unwrap()?;
        Some(entries.iter().map(|entry| segment.payload(entry).is_ok()).collect())
    }

    #[test]
    fn a_hole_is_the_end_if_it_was_never_synced_and_damage_if_it_was() {
        let (frame, payload) = (|_| 0..FRAME_BYTES as u64, |len_bytes| len_bytes - 4..len_bytes);
        assert_eq!(survivors_of_a_hole(frame, false), Some(vec![true]));
        assert_eq!(survivors_of_a_hole(payload, false), Some(vec![true]));
        assert_eq!(survivors_of_a_hole(frame, true), None);
        assert_eq!(survivors_of_a_hole(payload, true), Some(vec![true, false, true]));
    }

    #[test]
    fn a_hole_that_takes_the_mark_along_is_damage() {
        let folder = tempfile::tempdir().unwrap();
        let (segment, _) = segment_of_three(&folder);
        segment.0.write_all_at(&[0; 40], 0).unwrap();
        assert!(segment.surviving_entries().unwrap().is_none());
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use crate::identity::FileId;
    use cutline_protocol::Block;

    /// The bytes are a log, or else a record, which is then given a frame whose checksum is right.
    #[test]
    fn files_journal() {
        let folder = cutline_fuzz::scratch_folder();
        let life = Life::begun_in(folder.path());
        let segment = Segment::create(&life, Epoch(1)).unwrap();
        let change =
            Change::Overwritten { file: FileId(1), path: Some("/a".into()), offset: 5, len_bytes: 3 };
        let record = Record { epoch: Epoch(1), block: Block(0), change };
        segment.write(segment.write(0, &record, b"old").unwrap(), &record, b"").unwrap();

        let seeds =
            [std::fs::read(life.segment_path(Epoch(1))).unwrap(), postcard::to_stdvec(&record).unwrap()];
        cutline_fuzz::check("files_journal", &seeds, |bytes| {
            segment.cut_off(0).and(segment.0.write_all_at(bytes, 0)).unwrap();
            if let Ok(record) = postcard::from_bytes(bytes) {
                segment.cut_off(segment.write(0, &record, b"").unwrap()).unwrap();
            }
            let Ok(entries) = segment.entries(0) else { return false };
            let is_damaged = segment.surviving_entries().unwrap().is_none();
            entries.iter().all(|entry| segment.payload(entry).is_ok()) && !entries.is_empty() && !is_damaged
        });
    }
}
