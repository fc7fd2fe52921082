//! `cutline top`: the job, live, on one screen. Each node is one character, so a thousand still fit.

use super::snapshots;
use super::status::{NodeStatus, Status};
use crate::arguments::About;
use crate::job::Job;
use ratatui::Frame;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::Stylize;
use ratatui::text::{Line, Span, Text};
use ratatui::widgets::{Block, Borders, Paragraph, Wrap};
use std::io::IsTerminal;
use std::time::Duration;

const REFRESH: Duration = Duration::from_millis(500);
const OUTAGES_SHOWN: usize = 3;

pub(crate) fn run(about: &About) -> anyhow::Result<()> {
    let mut job = Job::find(about)?;
    if about.json || !std::io::stdout().is_terminal() {
        return super::status::show(about).map(drop);
    }
    ratatui::run(|terminal| {
        loop {
            terminal.draw(|frame| draw(frame, &job))?;
            let key = if event::poll(REFRESH)? { event::read()?.as_key_press_event() } else { None };
            if key.is_some_and(|key| {
                matches!(key.code, KeyCode::Char('q') | KeyCode::Esc)
                    || key.modifiers == KeyModifiers::CONTROL
            }) {
                return Ok(());
            }
            job = Job::find(about).unwrap_or(job);
        }
    })
}

fn draw(frame: &mut Frame, job: &Job) {
    let (status, history) = (Status::of(job), &job.record.history);
    let summary = Text::from(status.to_string());
    let slowest = history.newest_commit().and_then(|(attempt, _)| attempt.slowest_node.as_deref());
    let lost = job
        .record
        .hosts
        .iter()
        .filter(|host| job.live.is_some() && status.nodes.iter().all(|node| node.node != host.name));
    let glyphs = lost
        .map(|_| "x".red().bold())
        .chain(status.nodes.iter().map(|node| glyph(node, status.coordinator, slowest)));
    let nodes = Line::from_iter(glyphs);
    let outages =
        Text::from_iter(history.outages.iter().rev().take(OUTAGES_SHOWN).map(super::status::describe_outage));
    let rows = history.attempts.iter().rev().map(|attempt| {
        let row = Line::from(snapshots::row(&job.record, attempt));
        if attempt.outcome.is_ok() { row } else { row.yellow() }
    });

    let node_lines = nodes.width().div_ceil(frame.area().width.max(1).into());
    let heights = [summary.height(), node_lines + 1, outages.height() + 1]
        .map(|lines| Constraint::Length(lines as u16));
    let areas = Layout::vertical(heights.into_iter().chain([Constraint::Fill(1)])).split(frame.area());
    let section = |title| Block::new().borders(Borders::TOP).title(title);
    let legend = "nodes: # working  . spare  d drained  C coordinator  s slowest  x lost ";
    frame.render_widget(if status.is_safe() { summary } else { summary.yellow() }, areas[0]);
    frame.render_widget(Paragraph::new(nodes).wrap(Wrap { trim: false }).block(section(legend)), areas[1]);
    frame.render_widget(Paragraph::new(outages).block(section("outages ")), areas[2]);
    let table = Text::from_iter([Line::from(snapshots::heading()).bold()].into_iter().chain(rows));
    frame.render_widget(Paragraph::new(table).block(section("snapshots (q quits) ")), areas[3]);
}

fn glyph(node: &NodeStatus, coordinator: Option<&str>, slowest: Option<&str>) -> Span<'static> {
    match Some(node.node) {
        name if name == coordinator => "C".cyan().bold(),
        _ if node.drained => "d".into(),
        _ if node.ranks.is_empty() => ".".into(),
        name if name == slowest => "s".yellow(),
        _ => "#".green(),
    }
}
