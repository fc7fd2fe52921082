//! The report's pictures. They are plain boxes, so the page needs no script.

use super::goodput::{MEASURES, Measure, TimeSpent, span};
use crate::units;
use cutline_protocol::{Attempt, History, PAUSE_CLASSES_MS, Period, Trends};
use maud::{Markup, html};

const PAUSE_PROMISED_MS: u64 = 100;

pub(super) fn percent(part: u64, whole: u64) -> String {
    format!("{:.2}%", 100.0 * part as f64 / whole.max(1) as f64)
}

/// Five times, from `start_ms` to `end_ms`.
fn axis(start_ms: u64, end_ms: u64) -> Markup {
    let length_ms = end_ms.saturating_sub(start_ms);
    let format = if length_ms < 3_600_000 {
        "%H:%M:%S"
    } else if length_ms < 4 * 86_400_000 {
        "%a %H:%M"
    } else {
        "%b %d"
    };
    html! { .axis { @for quarter in 0..=4 { span { (units::format_time(start_ms + length_ms / 4 * quarter, format)) } } } }
}

pub(super) fn where_the_time_went(spent: &TimeSpent) -> Markup {
    let shares = [
        ("work", "work", spent.work_ms),
        ("commit", "snapshots", spent.snapshots_ms),
        ("redone", "done again", spent.redone_ms),
        ("down", "starting, restoring or waiting for machines", spent.down_ms),
    ];
    let held_ms = spent.held_ms();
    html! {
        section {
            h2 { "Where " (span(held_ms)) " on the machines went" }
            .bar { @for (class, _, ms) in shares { div class=(class) style={ "width:" (percent(ms, held_ms)) } {} } }
            .legend { @for (class, name, ms) in shares { span { i class=(class) {} (name) " " b { (percent(ms, held_ms)) } " (" (span(ms)) ")" } } }
            p {
                @if spent.between_runs_ms > 0 { "Apart from that, " b { (span(spent.between_runs_ms)) } " passed between runs, as in the queue. " }
                "Work includes what cutline costs between snapshots, which " code { "cutline bench" } " measures."
            }
        }
    }
}

/// One column for each period. `column` gives its boxes, and what to say of it.
fn chart(history: &History, trends: &Trends, column: impl Fn(&Period) -> (Markup, String)) -> Markup {
    let start_of = |index: usize| {
        history.founded_unix_ms.saturating_add(trends.period_ms().saturating_mul(index as u64))
    };
    html! {
        .chart {
            @for (index, period) in trends.periods().iter().enumerate() {
                @let (boxes, note) = column(period);
                div title={ (units::date(start_of(index))) ": " (note) } { (boxes) }
            }
        }
        (axis(start_of(0), start_of(trends.periods().len())))
    }
}

pub(super) fn whole_run(history: &History, trends: &Trends) -> Markup {
    let period_ms = trends.period_ms();
    let column = |period: &Period| {
        let (queued_ms, down_ms) =
            (period.between_runs_ms, period.down_ms.saturating_sub(period.between_runs_ms));
        let parts = [("redone", period.redone_ms), ("down", down_ms), ("queued", queued_ms)];
        let note = format!(
            "{} done again, {} down, {} between runs",
            span(period.redone_ms),
            span(down_ms),
            span(queued_ms)
        );
        let boxes = html! { .work.rest {} @for (class, ms) in parts { @if ms > 0 { div class=(class) style={ "height:" (percent(ms.min(period_ms), period_ms)) } {} } } };
        (boxes, note)
    };
    html! {
        section {
            h2 { "The whole run, in columns of " (span(period_ms)) }
            (chart(history, trends, column))
            .legend { span { i.work {} "running" } span { i.redone {} "done again" } span { i.down {} "down" } span { i.queued {} "between runs" } }
        }
    }
}

pub(super) fn snapshot_trends(history: &History, trends: &Trends) -> Markup {
    let one = |measure: &Measure| {
        let values = || trends.periods().iter().filter_map(|it| measure.of(it));
        let most = values().max().unwrap_or(0);
        let column = |period: &Period| match measure.of(period) {
            Some(value) => {
                (html! { .commit style={ "height:" (percent(value, most)) } {} }, (measure.show)(value))
            }
            None => (html! {}, "no commit".into()),
        };
        html! {
            section {
                h3 { (measure.title) small { "latest " (values().next_back().map_or("-".into(), measure.show)) ", at most " ((measure.show)(most)) } }
                (chart(history, trends, column))
            }
        }
    };
    html! { h2 { "Snapshots over the whole run" } .columns { @for measure in &MEASURES { (one(measure)) } } }
}

pub(super) fn timeline(history: &History, end_ms: u64) -> Markup {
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
                    @if outage.between_runs_ms > 0 { (mark("queued", outage.began_unix_ms, outage.began_unix_ms + outage.between_runs_ms, outage.reason.clone())) }
                }
            }
            .lane { @for attempt in &history.attempts { (snapshot(attempt)) } }
            (axis(start_ms, end_ms))
            .legend { span { i.commit {} "snapshot, from start to commit" } span { i.abort {} "aborted" } }
        }
    }
}

pub(super) fn pauses(history: &History) -> Markup {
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
