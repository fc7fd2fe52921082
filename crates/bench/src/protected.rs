//! The load under `cutline run`, steered through the public commands and events.

use crate::meter::{Meter, Span};
use crate::stock::Finished;
use crate::traffic::Traffic;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

#[derive(Deserialize)]
struct Event {
    time: f64,
    event: String,
    node: Option<String>,
    pid: Option<i32>,
    reason: Option<String>,
}

pub(crate) struct Run {
    command: Interruptible,
    cutline: PathBuf,
    ranks: usize,
    /// Holds the job's `--dir`, events and output.
    records: TempDir,
    folder: TempDir,
}

/// Ends a command if the benchmark gives up on it.
struct Interruptible(Child);

impl Run {
    pub(crate) fn start(cutline: &Path, options: &[&str], traffic: &Traffic) -> Result<Self> {
        let (records, folder) = (traffic.new_folder()?, traffic.new_folder()?);
        let record = |name| records.path().join(name);
        let mut command = Command::new(cutline);
        command.args(["run", "--local-nodes", &traffic.nodes.to_string(), "--spares", "1"]).args(options);
        command.arg("--dir").arg(record("state")).arg("--events").arg(record("events"));
        command.stdin(Stdio::null()).stdout(File::create(record("stdout"))?);
        traffic.append_to(command.stderr(File::create(record("stderr"))?), folder.path());
        let command = Interruptible(command.spawn()?);
        Ok(Self { command, cutline: cutline.into(), ranks: traffic.ranks, records, folder })
    }

    /// Lets the load print this many more steps.
    pub(crate) fn steps(&mut self, count: usize) -> Result<Span> {
        let printed = |run: &Self| run.read("stdout").lines().count();
        let (from, goal) = (now(), printed(self) + count);
        self.wait_for(|run| (printed(run) >= goal).then_some(()))?;
        Ok(Span { from, to: now() })
    }

    /// Takes a snapshot, and returns the span from its start to its commit.
    pub(crate) fn snapshot(&mut self) -> Result<Span> {
        let (asked, state) = (now(), self.records.path().join("state"));
        let mut command = Command::new(&self.cutline);
        command.args(["snapshot", "--dir"]).arg(state).stdout(Stdio::null());
        let _request = Interruptible(command.spawn()?);
        // The job would try again and again, which on a full disk means for ever.
        let ended = |run: &Self, kind| run.events(kind).pop().filter(|event| event.time >= asked);
        let end = self.wait_for(|run| ended(run, "snapshot_aborted").or(ended(run, "snapshot_committed")))?;
        if let Some(reason) = end.reason {
            bail!("a snapshot aborted: {reason}");
        }
        Ok(Span { from: self.event("snapshot_started", asked)?, to: end.time })
    }

    /// Waits for the first event of this kind after the given time, and returns its own.
    pub(crate) fn event(&mut self, kind: &str, after: f64) -> Result<f64> {
        self.wait_for(|run| run.events(kind).into_iter().map(|event| event.time).find(|&time| time >= after))
    }

    /// The process of a rank on a node other than the coordinator's, and that node's process group.
    pub(crate) fn victim(&self) -> Option<(Pid, Pid)> {
        let coordinator = self.events("coordinator_elected").pop()?.node;
        let rank = self.events("rank_started").into_iter().rfind(|rank| rank.node != coordinator)?;
        let node = self.events("node_up").into_iter().rfind(|node| node.node == rank.node)?;
        Some((Pid::from_raw(rank.pid?)?, Pid::from_raw(node.pid?)?))
    }

    fn events(&self, kind: &str) -> Vec<Event> {
        let text = self.read("events");
        let events = text.lines().filter_map(|line| serde_json::from_str::<Event>(line).ok());
        events.filter(|event| event.event == kind).collect()
    }

    pub(crate) fn touch(&self, name: &str) -> Result<()> {
        Ok(fs::write(self.folder.path().join(name), "")?)
    }

    pub(crate) fn finish(mut self) -> Result<Finished> {
        ensure!(self.command.0.wait()?.success(), "the protected run failed:\n{}", self.read("stderr"));
        let meter = Meter::read(self.folder.path(), self.ranks)?;
        Ok(Finished { stdout: self.read("stdout"), meter, folder: self.folder })
    }

    fn wait_for<T>(&mut self, probe: impl Fn(&Self) -> Option<T>) -> Result<T> {
        loop {
            let has_ended = self.command.0.try_wait()?.is_some();
            match probe(self) {
                None if !has_ended => sleep(Duration::from_millis(10)),
                answer => {
                    return answer.with_context(|| format!("the run ended early:\n{}", self.read("stderr")));
                }
            }
        }
    }

    fn read(&self, record: &str) -> String {
        fs::read_to_string(self.records.path().join(record)).unwrap_or_default()
    }
}

impl Drop for Interruptible {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            _ = kill_process(Pid::from_child(&self.0), Signal::INT);
            _ = self.0.wait();
        }
    }
}

pub(crate) fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
