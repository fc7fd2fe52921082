//! The real thing in small: an MPI job is saved, loses a node, and must end with the right files.

use super::Finding;
use crate::run::every_node::EveryNode;
use crate::site_mpi;
use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
/// An argument that marks the rank which is to die.
const VICTIM: &str = "victim";

/// A small program, built with the site's MPI.
pub(super) struct Trial {
    scratch: TempDir,
}

impl Trial {
    /// `folder` is to hold the snapshots. Also returns what there is to say of the MPI.
    pub(super) fn build(folder: &Path) -> (Finding, Option<Self>) {
        if which::which("mpicc").is_err() {
            let cure =
                "load your MPI's module, so that `mpicc` can build a small job, or name a program to check";
            return (Finding::new("MPI", "no mpicc on PATH").warns_if(true, cure), None);
        }
        let attempt = || {
            let trial = Self { scratch: private_folder_in(&cutline_private::place_for_programs(folder))? };
            fs::write(trial.path("trial.c"), include_str!("trial.c"))?;
            let built = Command::new("mpicc")
                .args(["-o", "trial", "trial.c"])
                .current_dir(&trial.scratch)
                .output()?;
            let complaint = String::from_utf8_lossy(&built.stderr);
            ensure!(
                built.status.success(),
                "mpicc does not work; load your MPI's module: {}",
                complaint.trim()
            );
            let mpi = site_mpi::inspect(&trial.path("trial"), &[], trial.scratch.path(), &[])?;
            Ok((mpi.map_or("mpicc's".into(), |it| site_mpi::describe(&it)), trial))
        };
        match attempt() {
            Ok((mpi, trial)) => (Finding::new("MPI", mpi), Some(trial)),
            Err::<_, anyhow::Error>(error) => (
                Finding::new("MPI", "what mpicc builds cannot be run").fails_if(true, format!("{error:#}")),
                None,
            ),
        }
    }

    /// The job writes its files in a new folder inside `work`, or else beside its snapshots.
    pub(super) fn check(&self, work: Option<&Path>) -> Finding {
        let work = work.unwrap_or(self.scratch.path());
        match private_folder_in(work).and_then(|folder| self.lose_a_node(folder.path())) {
            Ok(_) => Finding::new(
                "trial",
                format!(
                    "an MPI job lost a node, was rolled back, and ended with the right files in {}",
                    work.display()
                ),
            ),
            Err(error) => Finding::new("trial", "a small MPI job could not be protected")
                .fails_if(true, format!("{error:#}")),
        }
    }

    /// With a rank on each node of the allocation but a spare. `dir` is the user's `--dir`, if any.
    pub(super) fn check_on(&self, nodes: &EveryNode, dir: Option<&Path>, work: &Path) -> Finding {
        // The survivor of two would have no majority.
        let loses_node = nodes.count() > 2;
        let (spares, ranks) = (u32::from(loses_node), nodes.count() - u32::from(loses_node));
        let attempt = || {
            // A launcher passes the events on sooner than a file server would.
            let (folder, mut run) = (private_folder_in(work)?, self.command("/dev/stdout".as_ref())?);
            run.stdout(fs::File::options().create(true).append(true).open(self.path("events"))?);
            run.args(format!("--interval 1s --spares {spares} --archive").split(' '))
                .arg(self.path("archive"));
            run.args(dir.iter().flat_map(|dir| ["--dir".as_ref(), dir.as_os_str()]));
            run.args(["-n", &(ranks - 1).to_string()]).arg(self.path("trial"));
            run.args([":", "-n", "1"]).arg(self.path("trial")).arg(VICTIM);
            self.survive(run, folder.path(), ranks - 1, &|rank, node| {
                let words = format!("doctor-node strike {rank} {}", if loses_node { node } else { 0 });
                nodes.ask(&words, self.scratch.path(), super::allocation::PATIENCE).map(drop)
            })
        };
        let (count, lost) = (nodes.count(), if loses_node { "a node" } else { "a rank" });
        match attempt() {
            Ok(times) => Finding::new(
                "trial",
                format!(
                    "{ranks} ranks on {count} nodes lost {lost}, and ended with the right files; {times}"
                ),
            )
            .warns_if(!loses_node, "to try the loss of a node, ask for three or more"),
            Err(error) => {
                Finding::new("trial", format!("a small MPI job on {count} nodes could not be protected"))
                    .fails_if(true, format!("{error:#}"))
            }
        }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    fn command(&self, events: &Path) -> anyhow::Result<Command> {
        let mut run = Command::new(std::env::current_exe()?);
        run.env(crate::handover::HANDED_OVER_BY, crate::handover::installed_command());
        run.args(["run", "--allow-memory-store", "--events"]).arg(events);
        run.stdin(Stdio::null()).stdout(Stdio::null());
        run.stderr(fs::File::create(self.path("complaints"))?);
        Ok(run)
    }

    fn lose_a_node(&self, work: &Path) -> anyhow::Result<String> {
        let mut run = self.command(&self.path("events"))?;
        run.args("--local-nodes 2 --spares 1 --interval 200ms -n 2 --dir".split(' '));
        run.arg(self.path("state")).arg(self.path("trial"));
        self.survive(run, work, 1, &|_, node| kill_node(node))
    }

    /// `strike` is given the process ids of the rank `victim` and of its node. Returns how long things took.
    fn survive(
        &self,
        mut run: Command,
        work: &Path,
        victim: u32,
        strike: &dyn Fn(i64, i64) -> anyhow::Result<()>,
    ) -> anyhow::Result<String> {
        let mut job = Running(run.current_dir(work).spawn()?);
        let complaints = || fs::read_to_string(self.path("complaints")).unwrap_or_default().trim().to_owned();
        let events = |kind: &str| {
            let text = fs::read_to_string(self.path("events")).unwrap_or_default();
            let all = text.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
            Vec::from_iter(all.filter(|event| event["event"] == kind))
        };
        let mut wait_for = |what: &str, has_happened: &dyn Fn() -> bool| {
            let deadline = Instant::now() + PATIENCE;
            loop {
                let has_ended = job.0.try_wait()?.is_some();
                if has_happened() {
                    return Ok(());
                }
                ensure!(!has_ended && Instant::now() < deadline, "there was no {what}: {}", complaints());
                std::thread::sleep(Duration::from_millis(20));
            }
        };
        // There must be files from before the snapshot to keep, and from after it to take back. Only opening a file
        // makes a client ask its server.
        let logged_bytes =
            || fs::File::open(work.join("log.0")).and_then(|it| it.metadata()).map_or(0, |it| it.len());
        wait_for("output", &|| logged_bytes() > 0)?;
        let begun = events("snapshot_started").len();
        wait_for("commit", &|| events("snapshot_committed").len() > begun)?;
        let committed_bytes = logged_bytes();
        wait_for("output after a commit", &|| logged_bytes() > committed_bytes)?;

        let rank = events("rank_started").into_iter().rfind(|it| it["rank"] == victim);
        let rank = rank.context("the last rank has not started")?;
        let node = events("node_up").into_iter().rfind(|node| node["node"] == rank["node"]);
        let pids = rank["pid"].as_i64().zip(node.and_then(|node| node["pid"].as_i64()));
        let ((rank, node), struck) = (pids.context("the rank's node has no process")?, Instant::now());
        let pause = events("snapshot_committed")
            .iter()
            .filter_map(|it| it["pause_ms_max"].as_f64())
            .fold(0.0, f64::max);
        strike(rank, node)?;
        wait_for("restore", &|| !events("restore_finished").is_empty())?;
        let recovery = crate::units::span(struck.elapsed());
        fs::write(work.join("end"), "")?;
        wait_for("end", &|| !events("job_finished").is_empty())?;
        ensure!(
            job.0.wait()?.success(),
            "it ended wrong, so do not rely on cutline on this file system: {}",
            complaints()
        );
        Ok(format!("the longest pause was {pause:.0} ms, and the recovery took {recovery}"))
    }
}

/// Kills the rank, or its whole node unless `node` is 0, if it is the victim of the trial that was built in `scratch`.
/// On every other machine that process id is somebody else's.
pub(super) fn strike(rank: i32, node: i32, scratch: &Path) -> anyhow::Result<()> {
    let victim =
        [scratch.join("trial").as_os_str().as_encoded_bytes(), b"\0", VICTIM.as_bytes(), b"\0"].concat();
    match Pid::from_raw(rank)
        .filter(|_| fs::read(format!("/proc/{rank}/cmdline")).is_ok_and(|it| it == victim))
    {
        Some(_) if node > 0 => kill_node(node.into()),
        Some(rank) => Ok(kill_process(rank, Signal::KILL)?),
        None => Ok(()),
    }
}

fn kill_node(leader: i64) -> anyhow::Result<()> {
    let group = leader.try_into().ok().and_then(Pid::from_raw).context("the rank's node has no process")?;
    Ok(kill_process_group(group, Signal::KILL)?)
}

pub(super) fn private_folder_in(folder: &Path) -> anyhow::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix("cutline-doctor-").permissions(fs::Permissions::from_mode(0o700));
    builder
        .tempdir_in(folder)
        .with_context(|| format!("cannot write in {}; choose another folder", folder.display()))
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        // The command passes this on to other nodes, which it could not do once it is killed.
        if let (Ok(None), Some(pid)) = (self.0.try_wait(), Pid::from_raw(self.0.id() as i32)) {
            let (_, asked) = (kill_process(pid, Signal::INT), Instant::now());
            while matches!(self.0.try_wait(), Ok(None)) && asked.elapsed() < Duration::from_secs(10) {
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
