//! `cutline metrics`: the job's figures in Prometheus' text format, printed once or served over HTTP.

use super::status::Status;
use crate::arguments::About;
use crate::job::Job;
use anstream::{eprintln, print};
use anyhow::anyhow;
use cutline_protocol::PAUSE_CLASSES_MS;
use std::fmt::Write;
use tiny_http::{Header, Response, Server};

pub(crate) fn run(about: &About, listen: Option<&str>) -> anyhow::Result<()> {
    let Some(address) = listen else {
        print!("{}", render(&Job::find(about)?));
        return Ok(());
    };
    let server = Server::http(address).map_err(|error| anyhow!("cannot listen on {address}: {error}"))?;
    eprintln!("cutline: serving metrics at http://{}/metrics", server.server_addr());
    let format = Header::from_bytes("Content-Type", "text/plain; version=0.0.4").expect("it is plain ASCII");
    for request in server.incoming_requests() {
        let _ = request.respond(match Job::find(about) {
            Ok(job) => Response::from_string(render(&job)).with_header(format.clone()),
            Err(error) => Response::from_string(error.to_string()).with_status_code(503),
        });
    }
    Ok(())
}

fn render(job: &Job) -> String {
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
        ("redone_seconds_total", "Work that was done again after restores.", seconds(history.redone_ms)),
        ("down_seconds_total", "Time in which no ranks ran.", seconds(history.down_ms)),
        (
            "commit_duration_seconds",
            "From start to commit, for the newest.",
            seconds(attempt.map_or(0, |newest| newest.duration_ms)),
        ),
        (
            "commit_cost_seconds",
            "The compute that the last commit but one took from the average rank.",
            figures.toll.lost_seconds().unwrap_or(0.0),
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
