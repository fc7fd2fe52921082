//! `cutline status`: is my run safe, and how much would I lose right now?

use crate::arguments::About;
use crate::job::Job;
use crate::units;
use cutline_protocol::{Ending, Epoch, Member, Stage};
use serde::Serialize;

#[derive(Serialize)]
struct Status<'a> {
    state: &'static str,
    /// What a waiting job is waiting for.
    reason: Option<&'a str>,
    exit_code: Option<i32>,
    command: &'a str,
    ranks: u32,
    coordinator: Option<&'a str>,
    /// The newest commit.
    snapshot: Option<Epoch>,
    /// Since that snapshot's cut, or since the job began.
    unsaved_seconds: f64,
    /// Of the piece that has the fewest, on live nodes.
    copies: Option<usize>,
    open_snapshot: Option<Epoch>,
    commits: u64,
    aborts: u64,
    restores: u64,
    nodes: Vec<NodeStatus<'a>>,
}

#[derive(Serialize)]
struct NodeStatus<'a> {
    node: &'a str,
    pid: u32,
    domain: &'a str,
    ranks: Vec<u32>,
}

/// Returns the exit code that the job has, or that of one which is yet to be resumed.
pub(crate) fn show(about: &About) -> anyhow::Result<i32> {
    let job = Job::find(about)?;
    let status = Status::of(&job);
    if about.json {
        println!("{}", serde_json::to_string(&status)?);
    } else {
        status.print();
    }
    Ok(status.exit_code.unwrap_or(Ending::Suspended.exit_code()))
}

impl<'a> Status<'a> {
    fn of(job: &'a Job) -> Self {
        let (record, live) = (&job.record, job.live.as_ref());
        let roster = live.map_or(&[][..], |bulletin| &bulletin.roster);
        let reason = live.and_then(|bulletin| bulletin.orders.refusal.as_deref());
        let saved = record.history.attempts.iter().rfind(|attempt| attempt.outcome.is_ok());
        let live_copies =
            |holders: &[String]| roster.iter().filter(|member| holders.contains(&member.name)).count();
        let node = |member: &'a Member| {
            let blocks = record.placement().filter(|(_, host)| host.life == member.life);
            let ranks = blocks.flat_map(|(block, _)| record.shape.rank_range(block)).collect();
            NodeStatus { node: &member.name, pid: member.life.pid, domain: &member.domain, ranks }
        };
        Self {
            state: match live.map(|bulletin| bulletin.orders.stage) {
                _ if record.exit_code.is_some() => "finished",
                None if job.layout.is_in_use() => "electing",
                None if job.is_from_archive => "unfinished",
                None => "stopped",
                Some(_) if reason.is_some() => "waiting",
                Some(Stage::Run) => "running",
                Some(_) if record.incarnation.0 == 1 => "starting",
                Some(_) => "restoring",
            },
            reason,
            exit_code: record.exit_code,
            command: &record.shape.command,
            ranks: record.shape.ranks,
            coordinator: live.map(|_| record.coordinator.name.as_str()),
            snapshot: record.commit.as_ref().map(|commit| commit.snapshot),
            unsaved_seconds: units::age(
                saved.map_or(record.history.founded_unix_ms, |saved| saved.started_unix_ms),
            )
            .as_secs_f64(),
            copies: live
                .and(record.commit.as_ref())
                .and_then(|commit| commit.pieces.iter().map(|piece| live_copies(&piece.holders)).min()),
            open_snapshot: live.and_then(|bulletin| Some(bulletin.orders.snapshot?.0)),
            commits: record.history.commits,
            aborts: record.history.aborts,
            restores: record.history.restores,
            nodes: roster.iter().map(node).collect(),
        }
    }

    fn print(&self) {
        let unsaved = units::span(std::time::Duration::from_secs_f64(self.unsaved_seconds));
        println!("job       {}", self.command);
        match (self.exit_code, self.reason) {
            (Some(code), _) => println!("state     finished, with exit code {code}"),
            (_, Some(reason)) => println!("state     waiting: {reason}"),
            _ if self.state == "stopped" => println!("state     stopped; the same `cutline run` resumes it"),
            _ => println!("state     {}", self.state),
        }
        match (self.snapshot, self.copies) {
            (None, _) => println!(
                "saved     nothing yet; a failure now would restart from the beginning, {unsaved} ago"
            ),
            (Some(snapshot), None) => println!("saved     snapshot {snapshot}, cut {unsaved} ago"),
            (Some(snapshot), Some(copies)) => {
                let held =
                    if copies < 2 { format!("ONLY {copies} LIVE COPY") } else { format!("{copies} copies") };
                println!("saved     snapshot {snapshot}, {held}; a failure now would lose {unsaved}");
            }
        }
        println!("history   {} commits, {} aborts, {} restores", self.commits, self.aborts, self.restores);
        if let Some(coordinator) = self.coordinator {
            let spares = self.nodes.iter().filter(|node| node.ranks.is_empty()).count();
            println!(
                "nodes     {} working, {spares} spare; {coordinator} coordinates",
                self.nodes.len() - spares
            );
        }
    }
}
