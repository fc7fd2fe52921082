//! What cutline did about the faults.

use crate::Verdict;
use crate::record::Record;
use crate::record::events::Kind;

const COMMIT_GAP_MAX_S: f64 = 600.0;

pub(super) fn durable(record: &Record, verdict: &mut Verdict) {
    let timeline = &record.timeline;
    for outage in record.outages.iter().filter(|outage| outage.lost_disk) {
        let before = timeline.committed.iter().filter(|&(_, &time)| time < outage.from);
        let saved = before.map(|(&snapshot, _)| snapshot).max();
        let mut later = timeline.events.iter().filter(|event| event.time > outage.from);
        let goes_on = later.find_map(|event| match event.kind {
            Kind::RestoreFinished { snapshot } => Some(snapshot >= saved),
            Kind::JobFinished { .. } => Some(true),
            _ => None,
        });
        verdict.expect(goes_on == Some(true), || {
            format!("snapshot {saved:?} did not outlive the disk of {} at {:.3}", outage.node, outage.from)
        });
    }
}

pub(super) fn absent(record: &Record, verdict: &mut Verdict) {
    let (timeline, skew_s) = (&record.timeline, record.skew_s);
    for outage in &record.outages {
        let is_during = |time: f64| outage.from + skew_s < time && time < outage.until - skew_s;
        let mut commits = timeline.committed.iter().filter(|&(_, &time)| is_during(time));
        let without_it = commits.find(|&(snapshot, _)| {
            let started = timeline.started.get(snapshot).filter(|&&time| is_during(time));
            started.is_some_and(|&time| timeline.hosts_at(time).contains(&outage.node.as_str()))
        });
        verdict.expect(without_it.is_none(), || format!("{without_it:?} committed without {}", outage.node));
    }
}

/// The ranks are announced along with the end of a restore, so they are counted when the next snapshot starts.
pub(super) fn enough(record: &Record, verdict: &mut Verdict) {
    let (mut full, mut restored) = (None, None);
    let mut began = 0.0;
    for event in &record.timeline.events {
        match event.kind {
            Kind::RestoreStarted { .. } => began = event.time,
            Kind::RestoreFinished { .. } => restored = Some(event.time),
            Kind::CoordinatorElected { .. } => restored = None,
            Kind::SnapshotStarted { .. } => {
                let Some(finished) = restored.take() else { continue };
                let hosts = record.timeline.hosts_at(event.time);
                let away = record.outages.iter().find(|outage| {
                    hosts.contains(&outage.node.as_str())
                        && outage.from + record.skew_s < began
                        && finished < outage.until - record.skew_s
                });
                verdict.expect(hosts.len() == *full.get_or_insert(hosts.len()) && away.is_none(), || {
                    format!("the restore that finished at {finished:.3} ran on {hosts:?}")
                });
            }
            _ => {}
        }
    }
}

pub(super) fn regular(record: &Record, verdict: &mut Verdict) {
    let commits: Vec<_> = record.timeline.committed.iter().collect();
    // With a number missing in between, something was wrong, or the events are lost.
    for pair in commits.windows(2).filter(|pair| pair[0].0 + 1 == *pair[1].0) {
        let [(_, &earlier), (snapshot, &later)] = [pair[0], pair[1]];
        let was_restored = || record.timeline.restores().any(|(time, _)| earlier < time && time < later);
        verdict.expect(later - earlier <= COMMIT_GAP_MAX_S || was_restored(), || {
            format!("snapshot {snapshot} committed {:.0} s after the one before", later - earlier)
        });
    }
}

/// Either the old commit is copied again, or a new one takes its place.
pub(super) fn copies(record: &Record, verdict: &mut Verdict) {
    let events = &record.timeline.events;
    for (index, loss) in events.iter().enumerate() {
        let Kind::NodeLost { node } = &loss.kind else { continue };
        let is_safe =
            |kind: &Kind| matches!(kind, Kind::RedundancyRestored { .. } | Kind::SnapshotCommitted { .. });
        let safe = events[index..].iter().find(|event| is_safe(&event.kind));
        let exposed_s = safe.or(events.last()).unwrap_or(loss).time - loss.time;
        verdict.expect(exposed_s <= COMMIT_GAP_MAX_S || record.has_gaps, || {
            format!("the copies lost with {node} at {:.3} were missing for {exposed_s:.0} s", loss.time)
        });
    }
}
