//! Reads from a member's own write-ahead log how far it has got, when it has no quorum and so answers no client.
//!
//! A log is a series of frames: eight bytes of length, a record in Protocol Buffers, and padding. Each of its files begins
//! with the member's state, which has the index up to which the log is committed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

/// The numbers of a record's fields, and of a state's.
const KIND: u64 = 1;
const DATA: u64 = 3;
const COMMITTED: u64 = 3;
const KIND_OF_STATE: u64 = 3;
/// Those of an entry's, whose data may be a change of members.
const KIND_OF_ENTRY: u64 = 2;
const INDEX: u64 = 3;
const ENTRY_DATA: u64 = 4;
const KIND_OF_CHANGE: u64 = 1;
const CHANGE: u64 = 2;
const GIVES_A_VOTE: u64 = 0;

/// Never more than the truth: the reading ends at whatever is not understood.
pub(super) fn committed_index(data: &Path) -> Option<u64> {
    let states = records(files(data).last()?, KIND_OF_STATE);
    states.filter_map(|it| Some(field(&it, COMMITTED)?.0)).last()
}

/// The index of the last committed change of members, if that made a voter.
pub(super) fn last_vote_given(data: &Path) -> Option<u64> {
    let committed = committed_index(data)?;
    let mut changes = BTreeMap::new();
    for entry in files(data).iter().flat_map(|file| records(file, KIND_OF_ENTRY)) {
        let index = field(&entry, INDEX)?.0;
        // An entry replaces whatever an earlier leader had put there, and all that followed.
        changes.split_off(&index);
        if field(&entry, KIND)?.0 == KIND_OF_CHANGE {
            changes.insert(index, field(field(&entry, ENTRY_DATA)?.1, CHANGE)?.0);
        }
    }
    let (index, change) = changes.range(..=committed).next_back()?;
    (*change == GIVES_A_VOTE).then_some(*index)
}

/// Oldest first.
fn files(data: &Path) -> BTreeSet<PathBuf> {
    let entries = std::fs::read_dir(data.join("member/wal")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|path| path.extension().is_some_and(|it| it == "wal")).collect()
}

/// The data of the records of one kind.
fn records(file: &Path, kind: u64) -> impl Iterator<Item = Vec<u8>> + use<> {
    let mut log = std::fs::File::open(file).ok().map(BufReader::new);
    std::iter::from_fn(move || next_record(log.as_mut()?))
        .filter(move |it| field(it, KIND).is_some_and(|(found, _)| found == kind))
        .filter_map(|it| Some(field(&it, DATA)?.1.to_vec()))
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
