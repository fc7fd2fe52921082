//! Keeps a job from ending well without a delivery that the rollback has taken away with its directory.
//!
//! If the lost work had polled the name, the script may well deliver again, so the redone work is left to look for it.
//! Nothing commits until it has come.

use super::super::process::{page, settings, spoil};
use crate::read_counts::{Counts, name_in_key};
use cutline_guest::CriticalSection;
use cutline_guest::stack::with_room;
use cutline_protocol::Epoch;
use cutline_undo::disk::parent;
use cutline_undo::reads::Entry;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

// The keys of counters, which are part of the rank's image.
const OWED: &str = "\0owed";
/// How many: in a directory, and in all.
const OWED_BELOW: &str = "\0owed below";

fn keys(name: &Path) -> [PathBuf; 3] {
    [name.join(OWED), parent(name).join(OWED_BELOW), OWED_BELOW.into()]
}

fn is_any(key: &Path) -> bool {
    page().reads.has_counter(key) && page().reads.count(key) > 0
}

/// The redone work has missed such a delivery at `name`. False if the table is full.
pub(super) fn note(name: &Path) -> bool {
    let counters = keys(name).map(|it| page().reads.counter(&it));
    let has_room = counters.iter().all(|it| it.is_own());
    if has_room && counters[0].count.swap(1, SeqCst) == 0 {
        counters[1..].iter().for_each(|it| _ = it.count.fetch_add(1, SeqCst));
    }
    has_room
}

pub(super) fn handle_found(name: &Path) {
    if is_any(OWED_BELOW.as_ref()) && is_any(&name.join(OWED)) {
        let counters = keys(name).map(|it| page().reads.counter(&it));
        if counters[0].count.swap(0, SeqCst) == 1 {
            counters[1..].iter().for_each(|it| _ = it.count.fetch_sub(1, SeqCst));
        }
    }
}

/// The last commit has to stay for as long as the work may be going on without such a delivery.
pub(super) fn check_cut(counts: &Counts, epoch: Epoch) {
    let key = Path::new(OWED_BELOW);
    if settings().stops_if_taken && page().reads.has_counter(key) && counts.count(key) > 0 {
        spoil(epoch, &format!("is still without {}, which has to be delivered again", describe(None)));
    }
}

/// Comes before the job removes or renames `directory`, or else before the rank exits.
pub(super) fn check(directory: Option<&Path>) {
    let _shield = CriticalSection::raise();
    if settings().stops_if_taken
        && is_any(OWED_BELOW.as_ref())
        && directory.is_none_or(|it| is_any(&it.join(OWED_BELOW)))
    {
        super::stop_for_outsider(&format!(
            "has gone on without {}, which lost work had found in a directory of its own, and which has not been delivered \
             again; run the same command again and deliver it once that directory is there, or add --if-taken redo if the job \
             does not need it, or start anew with --fresh",
            with_room(|| describe(directory))
        ));
    }
}

/// One such delivery, in `directory` or anywhere. Only the logs of the lost work have its name.
fn describe(directory: Option<&Path>) -> String {
    let is_it = |it: &Entry| {
        let name = name_in_key(&it.read.path);
        is_any(&name.join(OWED)) && directory.is_none_or(|it| parent(name) == it)
    };
    let mut all =
        settings().layout.journals().flat_map(|it| it.1.lost_reads(settings().rank, is_it)).flatten();
    all.next().map_or("a file".into(), |it| name_in_key(&it.entry.read.path).display().to_string())
}
