//! Receipts: checksums of what the job has written, which prove whose the bytes of a file are.
//!
//! Before each write, a process logs a checksum of the part that falls into each 4 KiB cell of the file. No clock is
//! used, and no order between processes. A rollback destroys only bytes that a receipt proves (`rollback::tails`), so a
//! lost receipt costs a needless copy and never data. Receipts are synced with each snapshot, and only those are ever
//! held against a file.
//!
//! - `checksum` is the hash.
//! - `log` stores receipts, and syncs and trims them.
//! - `account` compares a file's receipts with its bytes.
//! - `account::lines` does that for a log.
//! - `made_again` does that for the files that the job makes again after a rollback, starting from a `baseline`.

mod account;
pub(crate) mod baseline;
pub(crate) mod checksum;
pub(crate) mod log;
pub(crate) mod made_again;

use crate::identity::FileId;
pub(crate) use account::{Account, Bytes, Rule};
use checksum::Checksum;
pub use log::sync;
pub use made_again::{check_at_cut, check_at_end};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub file: FileId,
    pub change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// For the share of `range` in each cell: the checksum of the new bytes, and of those that they replace, if known.
    Write { range: Range<u64>, cells: Vec<(Checksum, Option<Checksum>)>, how: How },
    /// A truncation or a hole. If it `is_summed`, a write of zeros before it has accounted for all that it erases.
    Erase { range: Range<u64>, is_summed: bool, is_alone: bool },
    /// These bytes may become anything, as in a call that has failed. It proves nothing.
    Unknown(Range<u64>),
    /// The write of these bytes has returned.
    Made(Range<u64>),
    /// The file is new and empty.
    Created,
    /// The process has closed the file, so others may edit what it has written.
    Closed,
    /// The writes before this one describe the whole file, as a rollback has left it or as a check has found it.
    Baseline { is_by_rollback: bool },
    /// The append of the receipt before this one was not made there.
    Withdrawn,
    /// A log's cell at `start`, just before the job overwrites or erases a part of it. The rest is compared with this.
    Found { start: u64, bytes: Vec<u8> },
    /// These bytes may become anything by a store, which never lengthens a file.
    Mapped(Range<u64>),
    /// The file no longer reaches as far as the process has written in this epoch.
    FoundShorter,
    /// A promise: until the next such receipt, the file server gets the receipt of each change that begins below `offset`
    /// before that change is made. So it knows all that the process has done to those bytes, even if the machine is lost.
    SentBelow { offset: u64, is_first_in_log: bool },
    /// On a file server, for a file that the process has mapped: its write has returned, but may be in a cache alone.
    Returned,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct How {
    pub is_append: bool,
    /// The process may still have the file open at a cut, and counts on these bytes until it closes it.
    pub is_relied_on: bool,
    /// No other process of the job was writing the file when this one began to.
    pub is_alone: bool,
    /// Another thread may have changed the old bytes before this write came.
    pub may_race: bool,
    /// It is no write of the job's, but a part of a baseline.
    pub is_baseline: bool,
}
