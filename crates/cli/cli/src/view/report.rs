//! `cutline report`: one HTML page that needs nothing else, not even a network.

use super::status::Status;
use crate::answer::answer;
use crate::arguments::About;
use crate::job::Job;
use crate::units;
use anyhow::Context;
use cutline_protocol::{Attempt, History, PAUSE_CLASSES_MS};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

const PAUSE_PROMISED_MS: u64 = 100;
const LAGGARDS_SHOWN: usize = 8;

pub(crate) fn write(about: &About, output: &Path) -> anyhow::Result<()> {
    let page = page(&Job::find(about)?).into_string();
    std::fs::write(output, page)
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

fn page(job: &Job) -> Markup {
    let (status, history) = (Status::of(job), &job.record.history);
    let end_ms =
        if job.live.is_some() { units::since_unix_epoch().as_millis() as u64 } else { history.seen_unix_ms };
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
                h1 { "cutline report" }
                pre { (status) }
                (where_the_time_went(history, end_ms))
                (timeline(history, end_ms))
                .columns { (pauses(history)) (laggards(history)) }
                (outages(history))
            }
        }
    }
}

fn span(ms: u64) -> String {
    units::span(Duration::from_millis(ms))
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.2}%", 100.0 * part as f64 / whole.max(1) as f64)
}

fn where_the_time_went(history: &History, end_ms: u64) -> Markup {
    let total_ms = end_ms.saturating_sub(history.founded_unix_ms);
    let paused_ms = history.paused_us / 1000;
    let shares = [
        ("work", "running", total_ms.saturating_sub(history.redone_ms + history.down_ms + paused_ms)),
        ("redone", "done again", history.redone_ms),
        ("down", "down or suspended", history.down_ms),
        ("commit", "paused", paused_ms),
    ];
    html! {
        section {
            h2 { "Where " (span(total_ms)) " went" }
            .bar { @for (class, _, ms) in shares { div class=(class) style={ "width:" (percent(ms, total_ms)) } {} } }
            .legend { @for (class, name, ms) in shares { span { i class=(class) {} (name) " " b { (percent(ms, total_ms)) } " (" (span(ms)) ")" } } }
            p { "Running includes the page faults that follow each snapshot, which " code { "cutline bench" } " measures." }
        }
    }
}

fn timeline(history: &History, end_ms: u64) -> Markup {
    let is_whole = history.attempts.len() as u64 == history.commits + history.aborts;
    let start_ms = history
        .attempts
        .front()
        .filter(|_| !is_whole)
        .map_or(history.founded_unix_ms, |first| first.started_unix_ms);
    let length_ms = end_ms.saturating_sub(start_ms);
    let mark = |class: &str, from_ms: u64, to_ms: u64, note: String| {
        let (left, width) = (from_ms.saturating_sub(start_ms), to_ms.saturating_sub(from_ms.max(start_ms)));
        html! { @if to_ms >= start_ms { div class=(class) title=(note) style={ "left:" (percent(left, length_ms)) ";width:" (percent(width, length_ms)) } {} } }
    };
    let snapshot = |Attempt { snapshot, started_unix_ms, duration_ms, outcome, .. }: &Attempt| {
        let (class, note) = match outcome {
            Ok(figures) => (
                "commit",
                format!("snapshot {snapshot}: {}, pause {:.1} ms", span(*duration_ms), figures.pause_ms()),
            ),
            Err(reason) => ("abort", format!("snapshot {snapshot} aborted: {reason}")),
        };
        mark(class, *started_unix_ms, started_unix_ms + duration_ms, note)
    };
    html! {
        section {
            h2 { "Timeline" @if !is_whole { " of the last " (history.attempts.len()) " snapshots" } }
            .lane.work {
                @for outage in &history.outages {
                    (mark("redone", outage.began_unix_ms.saturating_sub(outage.redone_ms), outage.began_unix_ms, format!("{} done again", span(outage.redone_ms))))
                    (mark("down", outage.began_unix_ms, outage.ended_unix_ms.unwrap_or(end_ms), outage.reason.clone()))
                }
            }
            .lane { @for attempt in &history.attempts { (snapshot(attempt)) } }
            .axis { @for quarter in 0..=4 { span { (span(start_ms.saturating_sub(history.founded_unix_ms) + length_ms * quarter / 4)) } } }
            .legend { span { i.commit {} "snapshot, from start to commit" } span { i.abort {} "aborted" } }
        }
    }
}

fn pauses(history: &History) -> Markup {
    let most = history.pauses.iter().copied().max().unwrap_or(0);
    html! {
        section {
            h2 { "Longest pause of each commit, ms" }
            .histogram {
                @for (class, &count) in history.pauses.iter().enumerate() {
                    @let bound = PAUSE_CLASSES_MS.get(class).copied();
                    div.limit[bound == Some(PAUSE_PROMISED_MS)] {
                        b { @if count > 0 { (count) } }
                        div class=(if bound.is_some_and(|ms| ms <= PAUSE_PROMISED_MS) { "commit" } else { "down" }) style={ "height:" (percent(count * 3, most * 4)) } {}
                        span { @match bound { Some(ms) => { "≤" (ms) } None => "more" } }
                    }
                }
            }
            p { "The dashed line is the " (PAUSE_PROMISED_MS) " ms that is promised." }
        }
    }
}

fn laggards(history: &History) -> Markup {
    let mut delays = BTreeMap::<&str, (u64, u64)>::new();
    for attempt in history.attempts.iter().filter(|attempt| attempt.outcome.is_ok()) {
        if let Some(node) = &attempt.slowest_node {
            let (count, worst_ms) = delays.entry(node).or_default();
            (*count, *worst_ms) = (*count + 1, attempt.duration_ms.max(*worst_ms));
        }
    }
    let mut delays = Vec::from_iter(delays);
    delays.sort_by_key(|&(_, delay)| std::cmp::Reverse(delay));
    html! {
        section {
            h2 { "Machines that commits waited for" }
            table {
                tr { th { "node" } th { "times last" } th { "slowest commit" } }
                @for (node, (count, worst_ms)) in delays.iter().take(LAGGARDS_SHOWN) { tr { td { (node) } td { (count) } td { (span(*worst_ms)) } } }
            }
        }
    }
}

fn outages(history: &History) -> Markup {
    html! {
        section {
            h2 { "Failures and restores" }
            @if history.outages.is_empty() { p { "None." } } @else {
                table {
                    tr { th { "after" } th { "why" } th { "down for" } th { "done again" } }
                    @for outage in &history.outages {
                        tr {
                            td { (span(outage.began_unix_ms.saturating_sub(history.founded_unix_ms))) }
                            td { (outage.reason) }
                            td { (outage.ended_unix_ms.map_or("still".into(), |ended| span(ended.saturating_sub(outage.began_unix_ms)))) }
                            td { (span(outage.redone_ms)) }
                        }
                    }
                }
            }
        }
    }
}
