//! `cutline top`: the job, live, on one screen, however many nodes it has and however old it is.

use super::goodput::{self, MEASURES, Measure, span};
use super::snapshots;
use super::status::{NodeStatus, Status};
use crate::arguments::About;
use crate::job::Job;
use crate::slurm_jobs::resolved;
use crate::units;
use cutline_protocol::{Outage, Period};
use ratatui::Frame;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};
use ratatui::style::Stylize;
use ratatui::text::{Line, Span, Text};
use std::collections::HashSet;
use std::io::IsTerminal;
use std::sync::mpsc;
use std::time::{Duration, Instant};

const REFRESH: Duration = Duration::from_millis(500);
/// A look at a large job is a long answer, so the job is left alone this many times as long as one takes.
const REST_FACTOR: u32 = 10;
const REST_MAX: Duration = Duration::from_secs(3);
/// The width of a label in the summary.
const INDENT: usize = 10;
/// From this width on, the table of snapshots has all its columns.
const WIDE: usize = 120;
const BARS: [&str; 8] = ["▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"];

/// What one character of the map says. Of several nodes, the first in this order is shown.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Lost,
    Slow,
    Saving,
    Coordinator,
    Drained,
    Working,
    Spare,
}

pub(crate) fn run(about: &About) -> anyhow::Result<()> {
    if about.json || !std::io::stdout().is_terminal() {
        return super::status::show(&resolved(about)?).map(drop);
    }
    let (mut job, mut trouble) = (Job::find_with_progress(&resolved(about)?)?, None);
    // A node that does not answer must not keep a key from being heard.
    let (about, (sender, looks)) = (about.clone(), mpsc::sync_channel(0));
    std::thread::spawn(move || {
        let mut rest = REFRESH;
        loop {
            std::thread::sleep(rest);
            let started = Instant::now();
            let look = resolved(&about).and_then(|about| Job::find_with_progress(&about));
            rest = (started.elapsed() * REST_FACTOR).clamp(REFRESH, REST_MAX);
            if sender.send(look).is_err() {
                return;
            }
        }
    });
    ratatui::run(|terminal| {
        loop {
            terminal.draw(|frame| draw(frame, &job, trouble.as_deref()))?;
            let key = if event::poll(REFRESH / 2)? { event::read()?.as_key_press_event() } else { None };
            if key.is_some_and(|key| {
                matches!(key.code, KeyCode::Char('q') | KeyCode::Esc)
                    || key.modifiers == KeyModifiers::CONTROL
            }) {
                return Ok(());
            }
            match looks.try_recv() {
                Ok(Ok(newer)) => (job, trouble) = (newer, None),
                Ok(Err(error)) => trouble = Some(format!("this is out of date: {error:#}")),
                Err(_) => {}
            }
        }
    })
}

pub(super) fn draw(frame: &mut Frame, job: &Job, trouble: Option<&str>) {
    let (width, height) = (usize::from(frame.area().width).max(2 * INDENT), usize::from(frame.area().height));
    let (status, history) = (Status::of(job), &job.record.history);
    let heading = |title: String| Line::from(format!("{:─<width$}", title + " ")).dim();
    let mut lines = Vec::from_iter(trouble.map(|it| Line::from(it).red()));
    lines.extend(summary(&status, width, (height / 16).max(1)));

    let marks = marks(job, &status);
    let each = marks.len().div_ceil(width * (height / 10).max(1)).max(1);
    if !marks.is_empty() {
        let scale = if each > 1 { format!(" by {each}") } else { String::new() };
        lines.push(heading(format!(
            "nodes{scale}: # working * saving s slow x lost . spare d drained C coordinator"
        )));
        let glyphs = Vec::from_iter(marks.chunks(each).filter_map(|it| it.iter().min()).map(glyph));
        lines.extend(glyphs.chunks(width).map(|row| Line::from(row.to_vec())));
    }

    let since = units::format_time(history.founded_unix_ms, "%b %d %H:%M");
    lines.push(heading(format!("snapshots since {since}")));
    let trends = goodput::trends(job);
    lines.extend(MEASURES.iter().map(|measure| sparkline(measure, trends.periods(), width)));

    let outages = history.outages.len().min((height.saturating_sub(lines.len()) / 4).max(1));
    if outages > 0 {
        lines.push(heading("latest outages".into()));
        lines.extend(history.outages.iter().rev().take(outages).map(|it| Line::from(describe_outage(it))));
    }
    lines.push(heading("latest snapshots (q quits)".into()));
    lines.push(Line::from(snapshots::heading(width >= WIDE)).bold());
    lines.extend(snapshots::attempts(&job.record).iter().rev().take(height).map(|attempt| {
        let row = Line::from(snapshots::row(job, attempt, width >= WIDE));
        if attempt.outcome.is_ok() { row } else { row.yellow() }
    }));
    frame.render_widget(Text::from(lines), frame.area());
}

/// Each line of `status` may take `rows_max` rows, and the state three more.
fn summary(status: &Status, width: usize, rows_max: usize) -> Vec<Line<'static>> {
    let mut lines = Vec::new();
    for line in status.to_string().lines() {
        let is_alarming = line.starts_with("slow")
            || line.starts_with("waiting")
            || (!status.is_safe() && (line.starts_with("state") || line.starts_with("saved")));
        let letters = Vec::from_iter(line.chars());
        let (label, text) = letters.split_at(INDENT.min(letters.len()));
        let rows_max = rows_max + if line.starts_with("state") { 3 } else { 0 };
        let mut text = text.to_vec();
        if text.len() > rows_max * (width - INDENT) {
            text.truncate(rows_max * (width - INDENT) - 1);
            text.push('…');
        }
        for (row, text) in text.chunks(width - INDENT).enumerate() {
            let label = if row == 0 { String::from_iter(label) } else { " ".repeat(INDENT) };
            let line = Line::from(label + &String::from_iter(text));
            lines.push(if is_alarming { line.yellow() } else { line });
        }
    }
    lines
}

/// The hosts in the order of their ranks, so that each keeps its place, and then the idle nodes.
fn marks(job: &Job, status: &Status) -> Vec<Mark> {
    let slow = HashSet::<&str>::from_iter(status.slow_nodes.iter().map(|it| it.node));
    let saving =
        HashSet::<&str>::from_iter(status.progress.iter().flat_map(|it| &it.pending).map(|it| it.node));
    let live = HashSet::<&str>::from_iter(status.nodes.iter().map(|it| it.node));
    let mark = |node: &NodeStatus| match node.node {
        name if slow.contains(name) => Mark::Slow,
        name if saving.contains(name) => Mark::Saving,
        name if Some(name) == status.coordinator => Mark::Coordinator,
        _ if node.drained => Mark::Drained,
        _ if node.ranks.is_empty() => Mark::Spare,
        _ => Mark::Working,
    };
    let hosts = job.record.shape.all_blocks().zip(&job.record.hosts);
    let lost = hosts.filter(|(_, host)| !live.is_empty() && !live.contains(&*host.name));
    let lost = lost.map(|(block, _)| (job.record.shape.rank_range(block).start, Mark::Lost));
    let present =
        status.nodes.iter().map(|node| (node.ranks.first().copied().unwrap_or(u32::MAX), mark(node)));
    let mut marks = Vec::from_iter(lost.chain(present));
    marks.sort();
    marks.into_iter().map(|(_, mark)| mark).collect()
}

fn glyph(mark: &Mark) -> Span<'static> {
    match mark {
        Mark::Lost => "x".red().bold(),
        Mark::Slow => "s".yellow().bold(),
        Mark::Saving => "*".magenta(),
        Mark::Coordinator => "C".cyan().bold(),
        Mark::Drained => "d".into(),
        Mark::Working => "#".green(),
        Mark::Spare => ".".into(),
    }
}

fn sparkline(measure: &Measure, periods: &[Period], width: usize) -> Line<'static> {
    const FIGURES_WIDTH: usize = 30;
    let columns = width.saturating_sub(INDENT + FIGURES_WIDTH).max(1);
    let merged =
        periods.chunks(periods.len().div_ceil(columns).max(1)).map(|it| measure.of(&Period::sum(it)));
    let values = Vec::from_iter(merged);
    let (latest, most) =
        (periods.iter().rev().find_map(|it| measure.of(it)), values.iter().flatten().copied().max());
    let bar = |value: &Option<u64>| match value.zip(most) {
        Some((value, most)) => BARS[(value as f64 / most.max(1) as f64 * 7.0).round() as usize],
        None => " ",
    };
    let [latest, most] = [latest, most].map(|it| it.map_or("-".into(), measure.show));
    let figures =
        format!("{:<INDENT$}{:<FIGURES_WIDTH$}", measure.name, format!("{latest:>9}, at most {most}"));
    Line::from(vec![figures.into(), String::from_iter(values.iter().map(bar)).blue()])
}

fn describe_outage(outage: &Outage) -> String {
    let (began, redone) = (units::format_time(outage.began_unix_ms, "%b %d %H:%M"), span(outage.redone_ms));
    let down =
        |ended: u64| span(ended.saturating_sub(outage.began_unix_ms).saturating_sub(outage.between_runs_ms));
    let down = outage.ended_unix_ms.map_or("still down".into(), |ended| format!("down {}", down(ended)));
    let queued = if outage.between_runs_ms > 0 {
        format!(", queued {}", span(outage.between_runs_ms))
    } else {
        String::new()
    };
    format!("{began}  {down}{queued}, {redone} redone: {}", outage.reason)
}
