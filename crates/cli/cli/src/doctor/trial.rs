//! The real thing in small: an MPI job is saved, loses a node, and must end with the right files.

use super::Finding;
use crate::site_mpi;
use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);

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
            Ok(()) => Finding::new(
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

    fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    fn lose_a_node(&self, work: &Path) -> anyhow::Result<()> {
        let mut run = Command::new(std::env::current_exe()?);
        run.env(crate::handover::HANDED_OVER_BY, crate::handover::installed_command());
        run.args("run --allow-memory-store --local-nodes 2 --spares 1 --interval 200ms -n 2".split(' '));
        run.arg("--dir")
            .arg(self.path("state"))
            .arg("--events")
            .arg(self.path("events"))
            .arg(self.path("trial"));
        run.current_dir(work).stdin(Stdio::null()).stdout(Stdio::null());
        let mut job = Running(run.stderr(fs::File::create(self.path("complaints"))?).spawn()?);
        let complaints = || fs::read_to_string(self.path("complaints")).unwrap_or_default().trim().to_owned();
        let events = |kind: &str| {
            let text = fs::read_to_string(self.path("events")).unwrap_or_default();
            let all = text.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
            Vec::from_iter(all.filter(|event| event["event"] == kind))
        };
        let deadline = Instant::now() + PATIENCE;
        let mut wait_for = |what: &str, has_happened: &dyn Fn() -> bool| loop {
            let has_ended = job.0.try_wait()?.is_some();
            if has_happened() {
                return Ok(());
            }
            ensure!(!has_ended && Instant::now() < deadline, "there was no {what}: {}", complaints());
            std::thread::sleep(Duration::from_millis(20));
        };
        // There must be files from before the snapshot to keep, and from after it to take back.
        let logged_bytes = || work.join("log.0").metadata().map_or(0, |it| it.len());
        wait_for("output", &|| logged_bytes() > 0)?;
        let begun = events("snapshot_started").len();
        wait_for("commit", &|| events("snapshot_committed").len() > begun)?;
        let committed_bytes = logged_bytes();
        wait_for("output after a commit", &|| logged_bytes() > committed_bytes)?;

        let host = events("rank_started").pop().context("no rank has started")?;
        let node = events("node_up").into_iter().find(|node| node["node"] == host["node"]);
        let group = node.and_then(|node| Pid::from_raw(node["pid"].as_i64()?.try_into().ok()?));
        kill_process_group(group.context("the rank's node has no process")?, Signal::KILL)?;
        wait_for("restore", &|| !events("restore_finished").is_empty())?;
        fs::write(work.join("end"), "")?;
        wait_for("end", &|| !events("job_finished").is_empty())?;
        ensure!(
            job.0.wait()?.success(),
            "it ended wrong, so do not rely on cutline on this file system: {}",
            complaints()
        );
        Ok(())
    }
}

fn private_folder_in(folder: &Path) -> anyhow::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix("cutline-doctor-").permissions(fs::Permissions::from_mode(0o700));
    builder
        .tempdir_in(folder)
        .with_context(|| format!("cannot write in {}; choose another folder", folder.display()))
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
