//! How far back a restore goes: by what cutline says, and by what the ranks remember.

use crate::Verdict;
use crate::record::Record;
use crate::record::diary::seconds;
use crate::record::events::Kind;
use std::collections::HashMap;

pub(super) fn newest(record: &Record, verdict: &mut Verdict) {
    let mut newest = None;
    for event in &record.timeline.events {
        match event.kind {
            Kind::SnapshotCommitted { snapshot, .. } => newest = newest.max(Some(snapshot)),
            Kind::RestoreStarted { snapshot } => {
                // A coordinator that was frozen in mid-sentence announces late, and a lost one not at all.
                let is_commit = snapshot.is_none_or(|it| record.timeline.committed.contains_key(&it));
                verdict.expect(snapshot >= newest && (is_commit || record.has_gaps), || {
                    format!(
                        "a restore from {snapshot:?} at {:.3}, after the commit of {newest:?}",
                        event.time
                    )
                });
                newest = newest.max(snapshot);
            }
            _ => {}
        }
    }
}

/// At a fork in a diary, the rank kept one entry and lost the next. Its cut lay between the two, so the snapshot
/// of some restore must have been open then.
pub(super) fn extent(record: &Record, verdict: &mut Verdict) {
    let (timeline, skew_s) = (&record.timeline, record.skew_s);
    let restores: Vec<_> = timeline.restores().collect();
    for (rank, diary) in &record.diaries.0 {
        let mut children = HashMap::new();
        for (&stamp, entry) in diary {
            let Some(sibling) = children.insert(entry.parent, stamp) else { continue };
            let [kept, lost, again] = [entry.parent, sibling, stamp].map(seconds);
            let earlier = || restores.iter().filter(|(time, _)| *time <= again + skew_s);
            if record.has_gaps && !earlier().any(|(time, _)| *time >= lost) {
                continue;
            }
            let was_open = |snapshot: u64| {
                timeline.started.get(&snapshot).is_none_or(|&started| started <= lost + skew_s)
                    && timeline.committed.get(&snapshot).is_none_or(|&committed| kept <= committed + skew_s)
            };
            verdict.expect(earlier().any(|(_, from)| from.map_or(entry.parent == 0, was_open)), || {
                format!("at {again:.3}, rank {rank} went back to between {kept:.3} and {lost:.3}")
            });
        }
    }
}
