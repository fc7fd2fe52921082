//! The real thing in small: an MPI job is saved, moved to another node, and must end right.

use super::Finding;
use anyhow::{Context, ensure};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(120);

pub(super) fn check(folder: &Path) -> Finding {
    if which::which("mpicc").is_err() {
        return Finding::new("trial", "not made")
            .warns_if(true, "load your MPI's module, so that `mpicc` can build a small job");
    }
    match attempt(folder) {
        Ok(()) => Finding::new("trial", "an MPI job was saved, restored on another node, and ended right"),
        Err(error) => Finding::new("trial", "a small MPI job could not be protected")
            .fails_if(true, format!("{error:#}")),
    }
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn attempt(folder: &Path) -> anyhow::Result<()> {
    let folder = &cutline_private::place_for_programs(folder);
    let scratch = tempfile::Builder::new()
        .prefix("cutline-doctor-")
        .permissions(fs::Permissions::from_mode(0o700))
        .tempdir_in(folder)
        .with_context(|| format!("cannot write in {}; choose another --dir", folder.display()))?;
    let (path, cutline) = (|name| scratch.path().join(name), std::env::current_exe()?);
    let command = |program: &Path, words: &str| {
        let mut command = Command::new(program);
        command.args(words.split(' ')).current_dir(&scratch).stdin(Stdio::null()).stdout(Stdio::null());
        command
    };
    fs::write(path("trial.c"), include_str!("trial.c"))?;
    ensure!(
        command("mpicc".as_ref(), "-o trial trial.c").status()?.success(),
        "mpicc does not work; load your MPI's module"
    );

    let mut run = command(
        &cutline,
        "run --allow-memory-store --local-nodes 2 --spares 1 --interval 200ms --events events -n 2 ./trial",
    );
    let mut job = Running(run.stderr(fs::File::create(path("complaints"))?).spawn()?);
    let complaints = || fs::read_to_string(path("complaints")).unwrap_or_default().trim().to_owned();
    let deadline = Instant::now() + PATIENCE;
    let mut await_event = |kind: &str| loop {
        let has_ended = job.0.try_wait()?.is_some();
        let events = fs::read_to_string(path("events")).unwrap_or_default();
        if let Some(event) = events
            .lines()
            .find(|line| line.contains(kind))
            .and_then(|line| serde_json::from_str::<serde_json::Value>(line).ok())
        {
            return Ok(event);
        }
        ensure!(!has_ended && Instant::now() < deadline, "there was no {kind}: {}", complaints());
        std::thread::sleep(Duration::from_millis(20));
    };
    await_event("snapshot_committed")?;
    let host = await_event("rank_started")?["node"].as_str().unwrap_or_default().to_owned();
    let _draining = Running(command(&cutline, &format!("drain {host}")).stderr(Stdio::null()).spawn()?);
    await_event("restore_finished")?;
    fs::write(path("end"), "")?;
    ensure!(
        await_event("job_finished")?["exit_code"] == 0,
        "it gave a wrong answer, which is a bug in cutline: {}",
        complaints()
    );
    Ok(job.0.wait().map(drop)?)
}
