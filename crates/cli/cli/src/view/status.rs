//! `cutline status`: is my run safe, and how much would I lose right now?

use super::goodput::TimeSpent;
use super::hosts::HostNames;
use crate::answer::answer;
use crate::arguments::About;
use crate::job::Job;
use crate::units;
use cutline_agent::is_visibly_in_memory;
use cutline_protocol::{Ending, Epoch, Member, Rank, SlowCause, SlowState, SnapshotTask, Stage};
use serde::Serialize;
use std::fmt;
use std::time::Duration;

/// Of the nodes that are slow, or that a snapshot waits for.
const NAMED_MAX: usize = 3;

#[derive(Serialize)]
pub(super) struct Status<'a> {
    pub(super) state: &'static str,
    /// What a waiting job is waiting for, or why a stopped one could not go on.
    reason: Option<String>,
    pub(super) exit_code: Option<i32>,
    pub(super) command: &'a str,
    ranks: u32,
    pub(super) coordinator: Option<&'a str>,
    /// The newest commit.
    snapshot: Option<Epoch>,
    /// The newest in the archive, if the job has one; 0 while it is empty.
    archived: Option<Epoch>,
    /// Earlier commits that `--from` can name, oldest first.
    older: Vec<Epoch>,
    /// How much more work the newest commit holds than the oldest of those.
    pub(super) reach_seconds: f64,
    /// Since that snapshot's cut, or since the ranks last started.
    pub(super) unsaved_seconds: f64,
    /// Of the piece that has the fewest, on live nodes.
    pub(super) copies: Option<usize>,
    /// `nodes` or `archive`, as given to `--store`.
    store: &'static str,
    /// Some of the stores are in memory, so a power cut may lose all that is not archived.
    in_memory: bool,
    open_snapshot: Option<Epoch>,
    /// What holds up the open snapshot.
    snapshot_waiting: Option<SnapshotWaiting<'a>>,
    /// How many runs of a chain the next three figures and the times cover.
    segments: usize,
    commits: u64,
    aborts: u64,
    restores: u64,
    /// The ranks are deadlocked just now, or have only polled in vain for the stall timeout.
    pub(super) stalled: bool,
    stalls: u32,
    last_stall: Option<LastStall<'a>>,
    /// Why the last `cutline run` that has ended did so, unless the job has succeeded.
    last_stop: Option<LastStop<'a>>,
    pub(super) progress: Option<Progress<'a>>,
    pub(super) slow_nodes: Vec<Slow<'a>>,
    /// The share of work in the time for which the job has held its machines.
    pub(super) goodput: f64,
    pub(super) time_spent: TimeSpent,
    pub(super) nodes: Vec<NodeStatus<'a>>,
    #[serde(skip)]
    pub(super) host_names: HostNames<'a>,
}

/// Of the open snapshot.
#[derive(Serialize)]
pub(super) struct Progress<'a> {
    pub(super) snapshot: Epoch,
    pub(super) seconds: f64,
    /// The nodes that have yet to finish its present step, those that are furthest behind first.
    pub(super) pending: Vec<Pending<'a>>,
}

#[derive(Serialize)]
pub(super) struct Pending<'a> {
    pub(super) node: &'a str,
    pub(super) host: &'a str,
    pub(super) task: SnapshotTask,
}

#[derive(Serialize)]
pub(super) struct Slow<'a> {
    pub(super) node: &'a str,
    pub(super) host: &'a str,
    pub(super) cause: SlowCause,
    pub(super) reason: &'a str,
    pub(super) since: f64,
    #[serde(skip)]
    age: Duration,
    /// Its ranks have been moved away.
    pub(super) replaced: bool,
}

#[derive(Serialize)]
struct LastStop<'a> {
    time: f64,
    reason: &'a str,
}

#[derive(Serialize)]
struct LastStall<'a> {
    seconds_ago: f64,
    /// It was a deadlock for sure.
    proved: bool,
    waits: &'a str,
}

#[derive(Serialize)]
struct SnapshotWaiting<'a> {
    snapshot: Epoch,
    node: &'a str,
    rank: Rank,
    reason: &'a str,
}

#[derive(Serialize)]
pub(super) struct NodeStatus<'a> {
    pub(super) node: &'a str,
    pub(super) host: &'a str,
    pid: u32,
    domain: &'a str,
    pub(super) ranks: Vec<u32>,
    /// Idle, yet no spare.
    pub(super) drained: bool,
}

/// Returns the exit code that the job has, or that of one which is yet to be resumed.
pub(crate) fn show(about: &About) -> anyhow::Result<i32> {
    let job = Job::find_with_progress(about)?.with_chain(about);
    let status = Status::of(&job);
    if about.json {
        answer!("{}", serde_json::to_string(&status)?);
    } else {
        crate::answer::write(&status);
    }
    Ok(status.exit_code.unwrap_or(Ending::Suspended.exit_code()))
}

impl<'a> Status<'a> {
    pub(super) fn of(job: &'a Job) -> Self {
        let (record, live) = (&job.record, job.live.as_ref());
        let roster = live.map_or(&[][..], |desired_state| &desired_state.roster);
        let reason = live.and_then(|desired_state| desired_state.orders.refusal.as_deref());
        let stores_in_archive = job.stores_in_archive();
        let live_copies =
            |holders: &[String]| roster.iter().filter(|member| holders.contains(&member.name)).count();
        let node = |member: &'a Member| {
            let blocks = record.placement().filter(|(_, host)| host.life == member.life);
            let ranks: Vec<_> = blocks.flat_map(|(block, _)| record.shape.rank_range(block)).collect();
            let drained = ranks.is_empty() && live.is_some_and(|it| it.orders.drained.contains(&member.life));
            NodeStatus {
                node: &member.name,
                host: &member.host_name,
                pid: member.life.pid,
                domain: &member.domain,
                ranks,
                drained,
            }
        };
        let (obstacle, history) = (job.find_obstacle(), &record.history);
        let has_command = job.has_command() || obstacle.is_some();
        let older = Vec::from_iter(
            record
                .all_offered()
                .filter(|it| it.snapshot < record.restore_point() && record.exit_code != Some(0)),
        );
        let (host_names, time_spent) = (HostNames::of(job), TimeSpent::of(job));
        let progress = job.progress.as_ref().map(|progress| {
            let pending = progress.pending.iter().map(|(node, task)| Pending {
                node,
                host: host_names.name(node),
                task: *task,
            });
            let mut pending = Vec::from_iter(pending);
            pending.sort_by_key(|it| (it.task, it.host.len(), it.host));
            Progress { snapshot: progress.snapshot, seconds: progress.elapsed.as_secs_f64(), pending }
        });
        let mut slow_nodes = Vec::from_iter(record.slow_nodes.iter().map(|it| Slow {
            node: &it.node,
            host: host_names.name(&it.node),
            cause: it.cause,
            reason: &it.reason,
            since: it.since_unix_ms as f64 / 1e3,
            age: job.age(it.since_unix_ms),
            replaced: matches!(it.state, SlowState::Replaced(_)),
        }));
        slow_nodes.sort_by_key(|it| (it.replaced, it.cause));
        let last_stop = match &history.last_stop {
            _ if record.exit_code == Some(0) => None,
            Some(stop) if has_command || !stop.is_resumed => Some((stop.unix_ms, &*stop.reason)),
            _ if has_command || record.exit_code.is_some() => None,
            _ => Some((history.seen_unix_ms, cutline_protocol::Stop::UNHEARD)),
        };
        Self {
            last_stop: last_stop.map(|(unix_ms, reason)| LastStop { time: unix_ms as f64 / 1e3, reason }),
            state: match live.map(|desired_state| desired_state.orders.stage) {
                _ if record.exit_code.is_some() => "finished",
                None if obstacle.is_some() => "unreachable",
                None if has_command => "electing",
                None if job.is_from_archive => "unfinished",
                None => "stopped",
                Some(_) if reason.is_some() => "waiting",
                Some(Stage::Run) => "running",
                Some(_) if record.incarnation.0 == 1 => "starting",
                Some(_) => "restoring",
            },
            reason: reason.map(String::from).or(obstacle).or(job.doubt.clone()),
            exit_code: record.exit_code,
            command: &record.shape.command,
            ranks: record.shape.ranks,
            coordinator: live.map(|_| record.coordinator.name.as_str()),
            snapshot: Some(record.saved_point()).filter(|it| *it > Epoch(0)),
            archived: record.archive.as_ref().map(|it| {
                (if job.is_from_archive && job.live.is_none() { it.snapshot() } else { it.noted })
                    .min(record.saved_point())
            }),
            reach_seconds: older
                .first()
                .zip(record.commit.as_ref())
                .map_or(0.0, |(oldest, newest)| newest.work_ms.saturating_sub(oldest.work_ms) as f64 / 1e3),
            older: older.iter().map(|commit| commit.snapshot).collect(),
            unsaved_seconds: if record.may_be_running() {
                job.age(history.unsaved_since_unix_ms).as_secs_f64()
            } else {
                0.0
            },
            copies: live
                .and(record.commit.as_ref().filter(|_| !stores_in_archive))
                .and_then(|commit| commit.pieces.iter().map(|piece| live_copies(&piece.holders)).min()),
            store: if stores_in_archive { "archive" } else { "nodes" },
            in_memory: !stores_in_archive
                && (roster.iter().any(|member| member.is_store_in_memory)
                    || is_visibly_in_memory(&job.layout.0)),
            open_snapshot: live.and_then(|desired_state| Some(desired_state.orders.snapshot?.0)),
            snapshot_waiting: live.and_then(|it| it.orders.waiting.as_ref()).map(|(node, it)| {
                SnapshotWaiting { snapshot: it.snapshot, node, rank: it.rank, reason: &it.reason }
            }),
            segments: job.segments,
            commits: record.history.commits,
            aborts: record.history.aborts,
            restores: record.history.restores,
            stalled: live.is_some_and(|it| it.orders.is_stalled),
            stalls: record.stalls.count,
            last_stall: record.stalls.last.as_ref().map(|it| LastStall {
                seconds_ago: job.age(it.unix_ms).as_secs_f64(),
                proved: it.is_proved,
                waits: &it.waits,
            }),
            nodes: roster.iter().map(node).collect(),
            progress,
            slow_nodes,
            goodput: time_spent.share(time_spent.work_ms),
            time_spent,
            host_names,
        }
    }

    /// The working, the spare and the drained.
    pub(super) fn count_nodes(&self) -> [usize; 3] {
        let idle = self.nodes.iter().filter(|node| node.ranks.is_empty()).count();
        let drained = self.nodes.iter().filter(|node| node.drained).count();
        [self.nodes.len() - idle, idle - drained, drained]
    }

    pub(super) fn is_safe(&self) -> bool {
        let is_saved = self.copies.map_or(self.store == "archive" && self.snapshot.is_some(), |it| it >= 2);
        self.exit_code.is_some() || (self.state == "running" && !self.stalled && is_saved)
    }
}

impl fmt::Display for Status<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = match (self.exit_code, &self.reason) {
            (Some(code), _) => format!("finished, with exit code {code}"),
            (_, Some(reason)) => format!("{}: {reason}", self.state),
            _ if matches!(self.state, "stopped" | "unfinished") => {
                format!("{}; the same `cutline run` resumes it", self.state)
            }
            _ if self.stalled => {
                format!("{}, BUT STALLED: every rank waits, and no message is in flight", self.state)
            }
            _ => self.state.into(),
        };
        let saved = match (self.snapshot, self.copies) {
            _ if self.exit_code == Some(0) => "nothing; the snapshots are no longer needed".into(),
            (None, _) => "nothing yet".into(),
            (Some(snapshot), None) if self.store == "archive" => {
                format!("snapshot {snapshot}, in the archive alone, as safe as its file system")
            }
            (Some(snapshot), None) => format!("snapshot {snapshot}"),
            (Some(snapshot), Some(copies @ 0..2)) => {
                format!("snapshot {snapshot}, BUT ONLY {copies} LIVE COPY")
            }
            (Some(snapshot), Some(copies)) => format!("snapshot {snapshot}, {copies} copies"),
        };
        let at_risk = format!(
            "; a failure now would lose {}",
            units::span(Duration::from_secs_f64(self.unsaved_seconds))
        );
        writeln!(f, "job       {}\nstate     {state}", self.command)?;
        writeln!(f, "saved     {saved}{}", if self.state == "running" { &at_risk } else { "" })?;
        if self.in_memory && self.exit_code != Some(0) {
            writeln!(f, "          in memory: a commit survives the loss of a machine, but NOT A POWER CUT")?;
        }
        if let Some(Progress { snapshot, seconds, pending }) = &self.progress {
            let ([working, ..], elapsed) =
                (self.count_nodes(), units::span(Duration::from_secs_f64(*seconds)));
            let describe = |same: &[Pending]| {
                let hosts = Vec::from_iter(same.iter().map(|it| it.host));
                format!("; {}: {}", word(same[0].task), units::some_of(&hosts, NAMED_MAX))
            };
            let tasks = String::from_iter(pending.chunk_by(|a, b| a.task == b.task).map(describe));
            writeln!(
                f,
                "saving    snapshot {snapshot} for {elapsed}, {} of {working} nodes to go{tasks}",
                pending.len()
            )?;
        }
        for Slow { host, reason, age, replaced, .. } in self.slow_nodes.iter().take(NAMED_MAX) {
            let (age, verdict) = (
                units::span(*age),
                if *replaced { "was a slow machine, and is replaced" } else { "holds the others up" },
            );
            writeln!(f, "slow      {host} {verdict}: {reason} (named {age} ago)")?;
        }
        if let more @ 1.. = self.slow_nodes.len().saturating_sub(NAMED_MAX) {
            writeln!(f, "          and {more} more, which --json and `cutline report` list")?;
        }
        if let Some(SnapshotWaiting { snapshot, node, rank, reason }) = &self.snapshot_waiting {
            writeln!(f, "waiting   snapshot {snapshot} is waiting for rank {rank} on {node}: {reason}")?;
        }
        if let Some(LastStall { seconds_ago, proved, waits }) = &self.last_stall {
            let ago = units::span(Duration::from_secs_f64(*seconds_ago));
            let what = if *proved { "a deadlock" } else { "perhaps a deadlock" };
            writeln!(f, "stalls    {}; the last was {ago} ago, {what}: {waits}", self.stalls)?;
        }
        if let Some(LastStop { time, reason }) = &self.last_stop {
            writeln!(f, "last stop {}: {reason}", units::date((time * 1e3) as u64))?;
        }
        match self.archived {
            Some(Epoch(0)) => writeln!(f, "archive   nothing yet")?,
            Some(snapshot) => writeln!(f, "archive   snapshot {snapshot}")?,
            None => {}
        }
        if !self.older.is_empty() {
            let older = Vec::from_iter(self.older.iter().map(Epoch::to_string));
            let reach = units::span(Duration::from_secs_f64(self.reach_seconds));
            writeln!(
                f,
                "older     --from can be {}, which is up to {reach} of work earlier",
                units::some_of(&older, 8)
            )?;
        }
        let chain =
            if self.segments > 1 { format!(", in {} segments", self.segments) } else { String::new() };
        writeln!(
            f,
            "history   {} commits, {} aborts, {} restores{chain}",
            self.commits, self.aborts, self.restores
        )?;
        writeln!(f, "goodput   {}", self.time_spent)?;
        let Some(coordinator) = self.coordinator.map(|it| self.host_names.name(it)) else { return Ok(()) };
        let [working, spares, drained] = self.count_nodes();
        let drained = if drained == 0 { String::new() } else { format!(", {drained} drained") };
        writeln!(f, "nodes     {working} working, {spares} spare{drained}; {coordinator} coordinates")
    }
}

/// As it is spelt in JSON.
pub(super) fn word(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|it| it.as_str().map(String::from)).unwrap_or_default()
}
