//! `cutline report`: one HTML page that needs nothing else, not even a network.

use super::goodput::{self, span};
use super::status::{Status, word};
use super::{charts, snapshots};
use crate::answer::answer;
use crate::arguments::About;
use crate::job::Job;
use crate::units;
use anyhow::Context;
use cutline_protocol::{Attempt, History, Outage, Record, SnapshotStats};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

/// A table's further rows are folded away.
const ROWS_SHOWN: usize = 8;

pub(crate) fn write(about: &About, output: &Path) -> anyhow::Result<()> {
    let page = page(&Job::find_with_progress(about)?.with_chain(about)).into_string();
    cutline_private::open_output(output, cutline_private::OFlags::TRUNC)
        .and_then(|mut file| file.write_all(page.as_bytes()))
        .with_context(|| format!("cannot write {}; choose another --output", output.display()))?;
    answer!(
        "{}",
        if about.json {
            serde_json::json!({ "output": output }).to_string()
        } else {
            format!("wrote {}", output.display())
        }
    );
    Ok(())
}

pub(super) fn page(job: &Job) -> Markup {
    let (status, history) = (Status::of(job), &job.record.history);
    let (end_ms, trends) = (job.end_unix_ms(), goodput::trends(job));
    let tiles = [
        (if status.stalled { "stalled" } else { status.state }.into(), "state"),
        (format!("{:.1}%", 100.0 * status.goodput), "goodput so far"),
        (history.commits.to_string(), "commits"),
        (history.restores.to_string(), "restores"),
        (span(status.time_spent.between_runs_ms), "between runs"),
    ];
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                title { "cutline: " (status.command) }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { "cutline report" small { (units::date(history.founded_unix_ms)) " to " (units::date(end_ms)) } }
                .tiles { @for (figure, name) in tiles { div { b { (figure) } (name) } } }
                pre { @for line in status.to_string().lines() { span { (line) } } }
                (open_snapshot(&status))
                (charts::where_the_time_went(&status.time_spent))
                (charts::whole_run(history, &trends))
                (charts::snapshot_trends(history, &trends))
                (charts::timeline(history, end_ms))
                .columns { (charts::pauses(history)) (laggards(&status, history)) }
                (slow_machines(&status))
                (outages(history))
                (snapshot_table(&status, &job.record))
            }
        }
    }
}

fn table<const N: usize>(
    title: &str,
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Markup {
    let rows = Vec::from_iter(rows);
    let (first, rest) = rows.split_at(rows.len().min(ROWS_SHOWN));
    let part = |rows: &[[String; N]]| {
        html! { .scroll { table { tr { @for heading in headings { th { (heading) } } } @for row in rows { tr { @for cell in row { td { (cell) } } } } } } }
    };
    html! {
        section {
            h2 { (title) }
            @if rows.is_empty() { p { "None." } } @else { (part(first)) }
            @if !rest.is_empty() { details { summary { (rest.len()) " more" } (part(rest)) } }
        }
    }
}

fn open_snapshot(status: &Status) -> Markup {
    let Some(progress) = status.progress.as_ref().filter(|it| !it.pending.is_empty()) else {
        return html! {};
    };
    let ranks = BTreeMap::from_iter(status.nodes.iter().map(|it| (it.node, &it.ranks)));
    let rows = progress.pending.iter().map(|it| {
        [
            it.host.into(),
            ranks.get(it.node).map_or(String::new(), |it| units::ranges(it).join(", ")),
            word(it.task),
        ]
    });
    table(&format!("Yet to finish snapshot {}", progress.snapshot), ["host", "ranks", "doing"], rows)
}

fn laggards(status: &Status, history: &History) -> Markup {
    let mut delays = BTreeMap::<&str, (u64, u64)>::new();
    for attempt in history.attempts.iter().filter(|attempt| attempt.outcome.is_ok()) {
        if let Some(node) = &attempt.slowest_node {
            let (count, worst_ms) = delays.entry(status.host_names.name(node)).or_default();
            (*count, *worst_ms) = (*count + 1, attempt.duration_ms.max(*worst_ms));
        }
    }
    let mut delays = Vec::from_iter(delays);
    delays.sort_by_key(|&(_, delay)| std::cmp::Reverse(delay));
    let rows =
        delays.into_iter().map(|(host, (count, worst_ms))| [host.into(), count.to_string(), span(worst_ms)]);
    table("Machines that recent commits waited for", ["host", "times last", "slowest commit"], rows)
}

fn slow_machines(status: &Status) -> Markup {
    let rows = status.slow_nodes.iter().map(|it| {
        let fate = if it.replaced { "replaced" } else { "still at work" };
        [units::date((it.since * 1e3) as u64), it.host.into(), word(it.cause), it.reason.into(), fate.into()]
    });
    table("Slow machines", ["since", "host", "cause", "evidence", "now"], rows)
}

fn outages(history: &History) -> Markup {
    let row = |it: &Outage| {
        let down =
            |ended: u64| span(ended.saturating_sub(it.began_unix_ms).saturating_sub(it.between_runs_ms));
        let queued = if it.between_runs_ms > 0 { span(it.between_runs_ms) } else { "-".into() };
        [
            units::date(it.began_unix_ms),
            it.reason.clone(),
            it.ended_unix_ms.map_or("still".into(), down),
            queued,
            span(it.redone_ms),
        ]
    };
    let headings = ["when", "why", "down for", "between runs", "done again"];
    table("Failures and restores, newest first", headings, history.outages.iter().rev().map(row))
}

/// Those that are kept come first.
fn snapshot_table(status: &Status, record: &Record) -> Markup {
    let mut attempts = snapshots::attempts(record);
    attempts.sort_by_key(|it| std::cmp::Reverse((record.kept(it.snapshot).is_some(), it.snapshot)));
    let row = |it: &Attempt| {
        let figure = |show: fn(&SnapshotStats) -> String| it.outcome.as_ref().map_or("-".into(), show);
        [
            it.snapshot.to_string(),
            units::date(it.started_unix_ms),
            if it.duration_ms > 0 { span(it.duration_ms) } else { "-".into() },
            figure(|it| format!("{:.1} ms", it.pause_ms())),
            figure(|it| units::bytes(it.state_bytes)),
            it.slowest_node.as_ref().map_or("-", |node| status.host_names.name(node)).into(),
            snapshots::outcome(record, it),
        ]
    };
    table(
        "Kept and recent snapshots",
        ["snapshot", "begun", "took", "pause", "size", "last host", "outcome"],
        attempts.iter().map(row),
    )
}
