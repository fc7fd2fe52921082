//! The first slot of a log of reads, which says how many entries must follow.
//!
//! Each number is written only after it has become true, so no loss can leave one too high. Processes that race leave one too low.
//!
//! ```text
//! written: [`Count`] | its checksum | synced: [`Count`] | its checksum
//! ```

use crate::disk::{read_or_zeros, write_all_at};
use rustix::fd::AsFd;
use std::io;
use xxhash_rust::xxh3::xxh3_64;

const WRITTEN: usize = 0;
const SYNCED: usize = 24;

/// At least so many entries begin at or before that offset.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Count {
    pub entries: u64,
    last_offset: u64,
}

impl Count {
    fn encode(self) -> Vec<u8> {
        let numbers = [self.entries, self.last_offset].map(u64::to_le_bytes).concat();
        [&numbers[..], &xxh3_64(&numbers).to_le_bytes()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let number = |at: usize| Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
        Some(Self { entries: number(0)?, last_offset: number(8)? })
            .filter(|it| bytes.starts_with(&it.encode()))
    }

    /// For the `offsets` of the entries that are whole.
    pub(super) fn is_met_by(self, offsets: &[u64]) -> bool {
        offsets.partition_point(|it| *it <= self.last_offset) as u64 >= self.entries
    }
}

/// A count is None if it is missing or damaged.
pub(super) struct Tally {
    pub written: Option<Count>,
    pub synced: Option<Count>,
}

impl Tally {
    pub(super) fn in_log(log: &[u8]) -> Self {
        let [written, synced] = [WRITTEN, SYNCED].map(|at| Count::decode(log.get(at..)?));
        Self { written, synced }
    }

    pub(super) fn read(log: impl AsFd) -> io::Result<Self> {
        let mut start = [0; super::SLOT_BYTES];
        read_or_zeros(log, &mut start, 0).map(|()| Self::in_log(&start))
    }

    pub(super) fn begin(log: impl AsFd) -> io::Result<()> {
        write_all_at(log, &Count::default().encode().repeat(2), 0)
    }

    pub(super) fn set_synced(log: impl AsFd, count: Count) -> io::Result<()> {
        write_all_at(log, &count.encode(), SYNCED as u64)
    }
}

/// Comes after the entry at `offset` has been written for good.
pub fn count_entry(log: impl AsFd, offset: u64) -> io::Result<()> {
    let Some(Count { entries, last_offset }) = Tally::read(&log)?.written else { return Ok(()) };
    write_all_at(
        log,
        &Count { entries: entries + 1, last_offset: last_offset.max(offset) }.encode(),
        WRITTEN as u64,
    )
}

#[cfg(test)]
mod tests {
    use super::super::{Kept, Limit, RankLogs, Read, SLOT_BYTES, write_count, write_entry};
    use super::*;
    use crate::journal::Journal;
    use cutline_protocol::{Epoch, Incarnation, Rank, Secret};

    /// B1613. The log has three entries, of which two have been synced.
    #[test]
    fn a_log_may_lack_only_what_a_power_cut_can_take() {
        type Damage = fn(&mut Vec<u8>, [usize; 3]);
        let table: [(Damage, [bool; 2]); 8] = [
            (|_, _| (), [true, true]),
            (|log, starts| log.truncate(starts[2]), [false, true]),
            (|log, starts| log[starts[2]..].fill(0), [false, true]),
            (|log, starts| log.truncate(starts[1]), [false, false]),
            (|log, starts| log[starts[0]..starts[1]].fill(0), [false, false]),
            (|log, starts| log[starts[0]] ^= 1, [false, false]),
            (|log, starts| log[starts[0] + 40] ^= 1, [false, false]),
            (|log, _| log.clear(), [false, false]),
        ];
        for (row, (damage, passes)) in table.into_iter().enumerate() {
            let (top, incarnation, rank) = (tempfile::tempdir().unwrap(), Incarnation(1), Rank(0));
            let journal = Journal::at(&top.path().join("journal"), Secret([1; 32]));
            journal.begin(incarnation).unwrap();
            let records = journal.records(incarnation, Epoch(0));
            let read = Read::without_file("a".as_ref(), "a".as_ref(), 0, Kept::Absence, &[]);
            let entry = records.read_entry(&read, (1, true, Limit::default()), &[]);
            for number in 0..3 {
                let offset = number * entry.len() as u64;
                let log = records.open_reads(rank, |log| write_entry(log, offset, &entry)).unwrap();
                count_entry(&log, offset)
                    .and_then(|()| write_count(&log, offset, 3, Limit::default()))
                    .unwrap();
                if number == 1 {
                    RankLogs { journal: journal.clone(), incarnation, rank }
                        .sync((Epoch(0), Epoch(0)), true)
                        .unwrap();
                }
            }
            let mut log = std::fs::read(records.reads_path(rank)).unwrap();
            damage(&mut log, [0, 1, 2].map(|it| SLOT_BYTES + it * entry.len()));
            std::fs::write(records.reads_path(rank), log).unwrap();
            assert_eq!(records.check_logs(&journal).is_ok(), passes[0], "row {row}");
            std::fs::remove_file(journal.incarnation_directory(incarnation).join("cache")).unwrap();
            assert_eq!(records.check_logs(&journal).is_ok(), passes[1], "row {row}, after a power cut");
        }
    }
}
