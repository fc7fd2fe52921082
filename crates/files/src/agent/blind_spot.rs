//! The time between a job's founding and the beginning of a journal, of which that journal knows nothing.
//!
//! A disk with no journal is taken for a new one. But it may have lost its journal, and every note of it, and kept
//! what the job wrote after the snapshot. The repeated work then comes to change a file that no snapshot has, and
//! that was last written in that time. The time comes from the ledger, so no loss on this machine hides it.

use crate::journal::{Journal, create_private, numbered, sync};
use crate::page::now_ns;
use rustix::time::ClockId;
use std::io;
use std::ops::RangeInclusive;

/// For a journal under which no block has run yet, although ranks may have run without it.
pub(super) fn mark(journal: &Journal, founded_unix_ms: u64) -> io::Result<()> {
    let (from_ns, to_ns) = (founded_unix_ms.saturating_mul(1_000_000), now_ns(ClockId::Realtime));
    create_private(&journal.folder.join(format!("blind.{from_ns}.{to_ns}")))?;
    sync(&journal.folder)
}

/// In nanoseconds since 1970. None also if the user has said to go on with the files as they are.
pub(super) fn of(journal: &Journal) -> io::Result<Option<RangeInclusive<u64>>> {
    let marks = numbered(&journal.folder, "blind")?.into_iter();
    let spans = marks.filter_map(|(from_ns, mark)| Some(from_ns..=mark.extension()?.to_str()?.parse().ok()?));
    let is_waived = !numbered(&journal.folder, "as-is")?.is_empty();
    Ok(spans.max_by_key(|span| *span.end()).filter(|_| !is_waived))
}
