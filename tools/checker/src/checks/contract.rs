//! What the interface says of events and exit codes.

use crate::Verdict;
use crate::record::Record;
use crate::record::events::Kind;

const SUSPENDED: i32 = 75;

pub(super) fn events(record: &Record, verdict: &mut Verdict) {
    let timeline = &record.timeline;
    timeline.malformed.iter().for_each(|line| verdict.expect(false, || line.clone()));
    let (mut last_started, mut last_committed, mut restoring) = (0, 0, None);
    // A restore that an earlier term began. Its end may be announced now, or have been lost with its coordinator.
    let mut inherited = None;
    for event in &timeline.events {
        let holds = match event.kind {
            Kind::CoordinatorElected { .. } => {
                inherited = restoring.take().or(inherited);
                true
            }
            Kind::SnapshotStarted { snapshot } => {
                inherited = None;
                std::mem::replace(&mut last_started, snapshot) < snapshot && restoring.is_none()
            }
            Kind::SnapshotCommitted { snapshot, .. } => {
                let was_started = timeline.started.contains_key(&snapshot) || record.has_gaps;
                std::mem::replace(&mut last_committed, snapshot) <= snapshot && was_started
            }
            Kind::SnapshotAborted { snapshot, .. } => !timeline.committed.contains_key(&snapshot),
            Kind::RestoreStarted { snapshot } => {
                (restoring, inherited) = (Some(snapshot), None);
                true
            }
            Kind::RestoreFinished { snapshot } => restoring.take().or(inherited.take()) == Some(snapshot),
            Kind::RedundancyRestored { snapshot } => snapshot >= last_committed,
            _ => true,
        };
        verdict.expect(holds, || format!("out of place: {event:?}"));
    }
}

pub(super) fn ending(record: &Record, verdict: &mut Verdict) {
    for machine in &record.machines {
        let Some(code) = machine.exit else { continue };
        verdict.expect([0, SUSPENDED].contains(&code), || {
            format!("{} returned {code}: {}", machine.name, machine.stderr.lines().last().unwrap_or_default())
        });
    }
    verdict.expect(record.survivors().next().is_some(), || "no machine returned 0".into());

    let mut has_finished = false;
    for event in &record.timeline.events {
        match event.kind {
            Kind::JobFinished { exit_code } => {
                has_finished = true;
                verdict.expect(exit_code == 0, || format!("the job finished with {exit_code}"));
            }
            Kind::RankStarted { .. } | Kind::SnapshotStarted { .. } if has_finished => {
                verdict.expect(false, || format!("after the end: {event:?}"));
            }
            _ => {}
        }
    }
    verdict.expect(has_finished || record.has_gaps, || "the end was never announced".into());
}
