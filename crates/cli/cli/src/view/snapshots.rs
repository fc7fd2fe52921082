//! `cutline snapshots`: the recent attempts, and where the copies of the newest commit are.

use crate::answer::answer;
use crate::arguments::About;
use crate::job::Job;
use crate::units;
use cutline_agent::Archive;
use cutline_protocol::{Attempt, Commit, Epoch, Record, SnapshotStats};
use serde_json::{Value, json};
use std::time::Duration;

pub(crate) fn list(about: &About) -> anyhow::Result<()> {
    let job = Job::find(about)?;
    let attempts = attempts(&job.record);
    if about.json {
        answer!("{}", Value::from_iter(attempts.iter().map(|attempt| describe(&job, attempt))));
        return Ok(());
    }
    answer!("{}", heading(true));
    attempts.iter().for_each(|attempt| answer!("{}", row(&job, attempt, true)));
    Ok(())
}

/// Oldest first, with the kept commits that the history no longer has. How long those took is not known.
pub(super) fn attempts(record: &Record) -> Vec<Attempt> {
    let recent = &record.history.attempts;
    let is_forgotten = |commit: &&Commit| recent.front().is_none_or(|first| commit.snapshot < first.snapshot);
    let recall = |commit: &Commit| Attempt {
        snapshot: commit.snapshot,
        started_unix_ms: commit.figures.cuts_unix_us.map_or(0, |(first, _)| first / 1000),
        duration_ms: 0,
        outcome: Ok(commit.figures),
        slowest_node: None,
    };
    record.all_kept().filter(is_forgotten).map(recall).chain(recent.iter().cloned()).collect()
}

pub(super) fn heading(is_wide: bool) -> String {
    columns(
        is_wide,
        ' ',
        ["snapshot", "age", "took", "pause", "of rank", "skew", "state", "in flight", "copies", "outcome"]
            .map(String::from),
    )
}

pub(super) fn row(job: &Job, attempt: &Attempt, is_wide: bool) -> String {
    let record = &job.record;
    let Attempt { snapshot, started_unix_ms, duration_ms, outcome, .. } = attempt;
    let figure = |show: fn(&SnapshotStats) -> String| outcome.as_ref().map_or("-".into(), show);
    let copies =
        record.kept(*snapshot).and_then(|commit| commit.pieces.iter().map(|piece| piece.holders.len()).min());
    let cells = [
        snapshot.to_string(),
        units::span(job.age(*started_unix_ms)),
        if *duration_ms == 0 { "-".into() } else { units::span(Duration::from_millis(*duration_ms)) },
        figure(|figures| format!("{:.1} ms", figures.pause_ms())),
        figure(|figures| figures.slowest_rank.to_string()),
        figure(|figures| format!("{:.1} ms", figures.skew_ms())),
        figure(|figures| units::bytes(figures.state_bytes)),
        figure(|figures| units::bytes(figures.channel_bytes)),
        copies.filter(|&copies| copies > 0).map_or("-".into(), |copies| copies.to_string()),
        self::outcome(record, attempt),
    ];
    columns(is_wide, if *snapshot == record.saved_point() { '*' } else { ' ' }, cells)
}

/// A narrow table does without the slowest rank and the skew.
fn columns(is_wide: bool, star: char, cells: [String; 10]) -> String {
    let cells = cells
        .iter()
        .zip([8, 9, 8, 8, 7, 8, 9, 9, 6, 0])
        .enumerate()
        .filter(|(index, _)| is_wide || ![4, 5].contains(index))
        .map(|(_, (cell, width))| format!(" {cell:>width$}"));
    format!("{star}{}", String::from_iter(cells))
}

pub(super) fn outcome(record: &Record, attempt: &Attempt) -> String {
    let snapshot = match &attempt.outcome {
        Ok(_) => attempt.snapshot,
        Err(reason) => return format!("aborted: {reason}"),
    };
    let fate = match record.kept(snapshot) {
        _ if record.exit_code == Some(0) => return "committed; no longer needed".into(),
        _ if snapshot > record.saved_point() && record.is_commit_unnoted() => {
            return "written; waiting for the archive's note".into();
        }
        _ if snapshot == record.saved_point() => "committed; a restore would use this",
        Some(_) if snapshot < record.stalls.vouched => "committed, but later output has been settled",
        Some(_) => "committed, and kept",
        None => "committed, since replaced",
    };
    format!("{fate}{}", if is_archived(record, snapshot) { "; archived" } else { "" })
}

fn is_archived(record: &Record, snapshot: Epoch) -> bool {
    record.archive.as_ref().is_some_and(|archive| archive.holds(snapshot))
}

fn describe(job: &Job, attempt: &Attempt) -> Value {
    let commit = job.record.kept(attempt.snapshot);
    let figures = attempt.outcome.as_ref().ok();
    let archive = match job.is_from_archive {
        _ if commit.is_none() || !job.stores_in_archive() => None,
        true => Some(Archive(job.layout.0.clone())),
        false => job.layout.read_config().ok().and_then(|it| it.archive),
    };
    let pieces = commit.iter().flat_map(|commit| job.record.shape.all_blocks().zip(&commit.pieces)).map(|(block, piece)| {
        let store = |node: &str| {
            let member = job.live.iter().flat_map(|desired_state| desired_state.roster.iter()).find(|member| member.name == node);
            let here = Some(job.layout.node(node)).filter(|folder| folder.exists());
            member.map(|member| member.store.clone().into()).or(here)
        };
        let in_archive = archive.as_ref().map(|archive| json!({ "node": null, "store": archive.0 }));
        json!({
            "block": block,
            "ranks": Vec::from_iter(job.record.shape.rank_range(block)),
            "digest": piece.digest.to_string(),
            "copies": Vec::from_iter(piece.holders.iter().map(|node| json!({ "node": node, "store": store(node) })).chain(in_archive)),
        })
    });
    json!({
        "snapshot": attempt.snapshot,
        "status": match figures {
            None => "aborted",
            Some(_) if attempt.snapshot > job.record.saved_point() && job.record.is_commit_unnoted() => "written",
            Some(_) => "committed",
        },
        "restore_point": attempt.snapshot == job.record.saved_point(),
        "kept": commit.is_some() && attempt.snapshot >= job.record.stalls.vouched,
        "archived": is_archived(&job.record, attempt.snapshot),
        "time": attempt.started_unix_ms as f64 / 1e3,
        "duration_ms": attempt.duration_ms,
        "pause_ms_max": figures.map(|figures| figures.pause_ms()),
        "slowest_rank": figures.map(|figures| figures.slowest_rank),
        "slowest_node": attempt.slowest_node,
        "skew_ms": figures.map(|figures| figures.skew_ms()),
        "state_bytes": figures.map(|figures| figures.state_bytes),
        "channel_bytes": figures.map(|figures| figures.channel_bytes),
        "reason": attempt.outcome.as_ref().err(),
        "pieces": Vec::from_iter(pieces),
    })
}
