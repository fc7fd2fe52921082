//! Finds the files that lost work has both changed and used, for the [watch](crate::watch).

use super::audit::is_observed;
use super::names::Names;
use super::ownership::Ownership;
use crate::reads::observed::{observed, uses};
use crate::reads::{Kept, Read};
use crate::watch::ReadBack;
use std::io;

pub(super) fn list(Names { past, watch, .. }: &Names, ownership: &Ownership) -> io::Result<ReadBack> {
    let mut list = ReadBack::new();
    if !watch.journal.stops_if_taken {
        return Ok(list);
    }
    let (observed, uses) = (observed(past)?, uses(past)?);
    for (file, path, lost) in ownership.outputs().filter(|(.., lost)| lost.size_bytes > 0) {
        if observed.get(&file).is_some_and(|it| is_observed(it, lost.is_log)) {
            let listed = list.entry(path.into()).or_default();
            (listed.is_log, listed.may_lack_uses) = (lost.is_log, ownership.has_lost_power());
            listed.add(uses.get(&file).cloned().unwrap_or_default());
        }
    }
    // The notes of the changes may be gone, but the first of a use was synced, and with it the records.
    for (file, reads) in observed.iter().filter(|_| ownership.has_lost_power()) {
        let is_written = past.epochs.iter().any(|it| it.has_record_of_write(*file));
        let is_own = |it: &&Read| {
            is_written
                || (it.kept == Kept::Attributes && past.originals.contains_key(file))
                || (it.is_own && (it.is_file() || matches!(it.kept, Kept::Presence | Kept::ReadBack)))
        };
        let is_log = ownership.is_log(*file);
        for read in if is_observed(reads, is_log) { &reads[..] } else { &[] }.iter().filter(is_own) {
            let listed = list.entry(read.real.clone()).or_default();
            (listed.is_log, listed.may_lack_uses) = (is_log, true);
        }
    }
    Ok(list)
}
