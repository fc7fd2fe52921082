//! Reads from a member's own write-ahead log how far it has got, when it has no quorum and so answers no client.
//!
//! A log is a series of frames: eight bytes of length, a record in Protocol Buffers, and padding. Each of its files begins
//! with the member's state, which has the index up to which the log is committed.

use std::io::{BufReader, Read};
use std::path::Path;

/// The numbers of a record's fields, and of a state's.
const KIND: u64 = 1;
const DATA: u64 = 3;
const COMMITTED: u64 = 3;
const KIND_OF_STATE: u64 = 3;

/// Never more than the truth: the reading ends at whatever is not understood.
pub(super) fn committed_index(data: &Path) -> Option<u64> {
    let files = std::fs::read_dir(data.join("member/wal")).ok()?.flatten().map(|entry| entry.path());
    let newest = files.filter(|path| path.extension().is_some_and(|it| it == "wal")).max()?;
    let mut log = BufReader::new(std::fs::File::open(newest).ok()?);
    let records = std::iter::from_fn(|| next_record(&mut log));
    let states = records.filter(|it| matches!(field(it, KIND), Some((KIND_OF_STATE, _))));
    states.filter_map(|it| Some(field(field(&it, DATA)?.1, COMMITTED)?.0)).last()
}

/// The rest of a file is filled with zeros.
fn next_record(log: &mut impl Read) -> Option<Vec<u8>> {
    let (mut length, mut record) = ([0; 8], Vec::new());
    log.read_exact(&mut length).ok()?;
    // The top byte counts the padding.
    let (record_bytes, padding_bytes) = (u64::from_le_bytes(length) << 8 >> 8, usize::from(length[7] & 7));
    let is_whole = log.by_ref().take(record_bytes).read_to_end(&mut record).ok()? as u64 == record_bytes;
    log.read_exact(&mut [0; 8][..padding_bytes]).ok()?;
    (is_whole && record_bytes > 0).then_some(record)
}

/// A number, or bytes with their count.
fn field(mut message: &[u8], wanted: u64) -> Option<(u64, &[u8])> {
    loop {
        let (key, value) = (number(&mut message)?, number(&mut message)?);
        let bytes = match key & 7 {
            0 => &[],
            2 => message.split_off(..value as usize)?,
            _ => return None,
        };
        if key >> 3 == wanted {
            return Some((value, bytes));
        }
    }
}

fn number(message: &mut &[u8]) -> Option<u64> {
    let last = message.iter().take(10).position(|byte| *byte < 0x80)?;
    Some(message.split_off(..=last)?.iter().rev().fold(0, |high, byte| high << 7 | u64::from(byte & 0x7f)))
}
