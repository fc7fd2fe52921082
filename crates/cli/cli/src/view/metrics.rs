//! `cutline metrics`: the job's figures in Prometheus' text format, printed once or served over HTTP.

use super::status::{Status, word};
use crate::arguments::About;
use crate::job::Job;
use crate::slurm_jobs::resolved;
use anyhow::anyhow;
use cutline_agent::runtime::Label;
use cutline_agent::{Archive, Layout, say};
use cutline_protocol::PAUSE_CLASSES_MS;
use std::collections::VecDeque;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

const CALLERS_MAX: usize = 64;
const REQUEST_BYTES_MAX: u64 = 16 << 10;
const PATIENCE: Duration = Duration::from_secs(10);

/// One caller's look at the job at a time, also if that caller has been thrown out.
static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

pub(crate) fn run(about: &About, listen: Option<&str>) -> anyhow::Result<()> {
    let Some(address) = listen else {
        crate::answer::write(render(&Job::find_with_progress(&resolved(about)?)?));
        return Ok(());
    };
    crate::runtime::block_on(serve(about, address))?
}

/// Anybody can call, and what a caller costs is charged to the job's user. So none gets a thread, and the oldest
/// caller makes room for a new one.
async fn serve(about: &About, address: &str) -> anyhow::Result<()> {
    let listener =
        TcpListener::bind(address).await.map_err(|error| anyhow!("cannot listen on {address}: {error}"))?;
    say!("cutline: serving metrics at http://{}/metrics", listener.local_addr()?);
    let (about, mut callers) = (Arc::new(about.clone()), VecDeque::<JoinHandle<_>>::new());
    loop {
        let Ok((caller, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        callers.retain(|it| !it.is_finished());
        if callers.len() == CALLERS_MAX {
            callers.pop_front().inspect(JoinHandle::abort);
        }
        callers.push_back(tokio::spawn(tokio::time::timeout(PATIENCE, answer(about.clone(), caller))));
        tokio::task::yield_now().await;
    }
}

/// A later job in the same place may be another build's, to which the installed command hands over.
fn ask_its_build(about: &About) -> Option<String> {
    let label =
        Label::in_directory(&Layout(about.dir.clone())).or_else(|| Archive(about.dir.clone()).label());
    label.filter(|it| !it.is_own())?;
    let mut command = std::process::Command::new(crate::handover::installed_command());
    let output = command.args(["metrics", "--dir"]).arg(&about.dir).output().ok()?;
    String::from_utf8(output.stdout).ok().filter(|_| output.status.success())
}

/// Whatever the request is.
async fn answer(about: Arc<About>, mut caller: TcpStream) -> std::io::Result<()> {
    let mut lines = BufReader::new((&mut caller).take(REQUEST_BYTES_MAX)).lines();
    let mut next_line =
        async || lines.next_line().await?.ok_or(std::io::Error::other("the request has no end"));
    let is_head = next_line().await?.starts_with("HEAD ");
    while !next_line().await?.is_empty() {}
    let turn = TURN.lock().await;
    let rendering = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        let about = resolved(&about)?;
        Job::find_with_progress(&about)
            .map(|job| render(&job))
            .or_else(|error| ask_its_build(&about).ok_or(error))
    });
    let (status, body) = match rendering.await? {
        Ok(text) => ("200 OK", text),
        Err(error) => ("503 Service Unavailable", error.to_string()),
    };
    let answer = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
        body.len(),
        if is_head { "" } else { &body }
    );
    caller.write_all(answer.as_bytes()).await
}

pub(super) fn render(job: &Job) -> String {
    let (status, history) = (Status::of(job), &job.record.history);
    let (attempt, figures) = history.newest_commit().unzip();
    let figures = figures.unwrap_or_default();
    let seconds = |ms: u64| ms as f64 / 1e3;
    let [_, spares, _] = status.count_nodes();
    let families = [
        ("running", "Whether the ranks are running.", f64::from(status.state == "running")),
        ("finished", "Whether the job has ended.", f64::from(status.exit_code.is_some())),
        ("unsaved_seconds", "The work that a failure now would lose.", status.unsaved_seconds),
        (
            "copies",
            "Live copies of the newest commit's least copied piece.",
            status.copies.unwrap_or(0) as f64,
        ),
        ("nodes", "Live nodes, spares included.", status.nodes.len() as f64),
        ("spare_nodes", "Live nodes that run no ranks, and were not drained.", spares as f64),
        ("commits_total", "Snapshots that committed.", history.commits as f64),
        ("aborts_total", "Snapshots that aborted.", history.aborts as f64),
        ("restores_total", "Restores that finished.", history.restores as f64),
        ("stalled", "Whether every rank waits for a message that does not come.", f64::from(status.stalled)),
        ("stalls_total", "Stalls that outlasted --stall-timeout.", job.record.stalls.count.into()),
        (
            "slow_nodes",
            "Nodes that hold the others up, and still run ranks.",
            status.slow_nodes.iter().filter(|it| !it.replaced).count() as f64,
        ),
        (
            "open_snapshot_seconds",
            "For how long the open snapshot has been under way.",
            status.progress.as_ref().map_or(0.0, |it| it.seconds),
        ),
        (
            "goodput_ratio",
            "The share of work in the time for which the job has held its machines.",
            status.goodput,
        ),
        (
            "reach_seconds",
            "How much work lies between the oldest snapshot on offer and the newest.",
            status.reach_seconds,
        ),
        (
            "between_runs_seconds_total",
            "That part of the time without ranks in which the job was queued or stopped.",
            seconds(history.between_runs_ms),
        ),
        ("redone_seconds_total", "Work that was done again after restores.", seconds(history.redone_ms)),
        ("down_seconds_total", "Time in which no ranks ran.", seconds(history.down_ms)),
        (
            "commit_duration_seconds",
            "From start to commit, for the newest.",
            seconds(attempt.map_or(0, |newest| newest.duration_ms)),
        ),
        (
            "commit_cost_seconds",
            "The compute that the newest commit took from the average rank.",
            figures.cost_ms(job.record.shape.ranks) / 1e3,
        ),
        (
            "commit_written_bytes",
            "The most that a host wrote for the newest.",
            figures.toll.written_bytes_max as f64,
        ),
        ("state_bytes", "The size of the newest commit's images.", figures.state_bytes as f64),
        ("channel_bytes", "The messages that the newest commit recorded.", figures.channel_bytes as f64),
    ];
    let mut text = String::new();
    for (name, help, value) in families {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(
            text,
            "# HELP cutline_{name} {help}\n# TYPE cutline_{name} {kind}\ncutline_{name} {value}"
        );
    }
    text += "# HELP cutline_node_slow A node that holds the others up, or has been replaced for that.\n# TYPE cutline_node_slow gauge\n";
    for slow in &status.slow_nodes {
        let (node, host, cause, replaced) = (slow.node, slow.host, word(slow.cause), slow.replaced);
        text += &format!(
            "cutline_node_slow{{node={node:?},host={host:?},cause={cause:?},replaced=\"{replaced}\"}} 1\n"
        );
    }
    text += "# HELP cutline_pause_seconds The longest pause of any rank, for each commit.\n# TYPE cutline_pause_seconds histogram\n";
    let bounds = PAUSE_CLASSES_MS.map(|ms| seconds(ms).to_string()).into_iter().chain(["+Inf".into()]);
    for (class, bound) in bounds.enumerate() {
        let _ = writeln!(
            text,
            "cutline_pause_seconds_bucket{{le=\"{bound}\"}} {}",
            history.pauses[..=class].iter().sum::<u64>()
        );
    }
    text + &format!(
        "cutline_pause_seconds_sum {}\ncutline_pause_seconds_count {}\n",
        history.paused_us as f64 / 1e6,
        history.commits
    )
}
