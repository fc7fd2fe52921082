//! The commands of `--beside`. They follow the ranks of the first block, and are saved and restored as those are.
//!
//! The library puts a parent above each (`preload/src/beside.rs`), so to the agent it looks like a rank that never fails.

use super::SupervisorTask;
use super::process::{Process, preload};
use crate::Config;
use crate::inputs::Input;
use cutline_protocol::Rank;
use cutline_protocol::rank::ToRank;
use std::time::Duration;
use tokio::process::Command;

/// How the variables begin by which an MPI or a script would take itself for a rank. A node may have inherited them.
const RANK_VARIABLES: [&str; 5] = ["PMI_", "PMIX_", "OMPI_COMM_WORLD_", "OMPI_UNIVERSE_SIZE", "MPI_LOCAL"];
/// These describe the node's own task.
const SLURM_TASK_VARIABLES: [&str; 3] = ["SLURM_PROCID", "SLURM_LOCALID", "SLURM_GTIDS"];
/// How long a command may hold the job's end up before the user is told.
const PATIENCE: Duration = Duration::from_secs(30);

pub(super) fn command(config: &Config, line: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.arg0("sh").args(["-c", line]).current_dir(&config.working_folder);
    command.env("LD_PRELOAD", preload(None));
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if RANK_VARIABLES.iter().any(|start| name.starts_with(start))
            || (config.are_ranks_slurm_tasks && SLURM_TASK_VARIABLES.contains(&&*name))
        {
            command.env_remove(name);
        }
    }
    crate::batch_script::leave_step(command.as_std_mut(), std::env::vars_os().map(|(name, _)| name));
    if let Some(ignored) = crate::signals::meant_for_ranks(config) {
        // SAFETY: between `fork` and `exec` this makes only system calls.
        unsafe {
            command.pre_exec(move || {
                Ok(ignored.iter().for_each(|it| _ = libc::signal(it.as_raw(), libc::SIG_IGN)))
            })
        };
    }
    command
}

impl SupervisorTask {
    /// The first of the processes, without the commands of `--beside`.
    pub(super) fn ranks(&self) -> &[Process] {
        let count = self.job_context.site.config.settings.shape.rank_range(self.launch.block).len();
        &self.processes[..count.min(self.processes.len())]
    }

    pub(super) fn is_beside(&self, index: usize) -> bool {
        index >= self.ranks().len()
    }

    pub(super) fn end_beside(&mut self) {
        self.is_beside_ending = true;
        // One that cannot be told is dead, which its exit will report.
        self.unfinished_beside().for_each(|process| _ = process.socket.send(&ToRank::EndBeside, &[]));
        let inbox = self.inbox.clone();
        self.tasks.spawn(async move {
            tokio::time::sleep(PATIENCE).await;
            inbox.send(super::News::BesideIsLate);
        });
    }

    pub(super) fn warn_of_failed_beside(&self, rank: Rank, failure: &str) {
        let site = &self.job_context.site;
        let line = site.config.beside_at(rank).unwrap_or_default();
        site.inputs
            .send(Input::Warning(format!("`{line}` of --beside has {failure}; the job goes on without it")));
    }

    pub(super) fn warn_of_late_beside(&self) {
        let site = &self.job_context.site;
        for line in self.unfinished_beside().filter_map(|process| site.config.beside_at(process.rank)) {
            site.inputs.send(Input::Warning(format!(
                "the ranks have ended, and the job waits for `{line}` of --beside, which has had SIGTERM"
            )));
        }
    }

    fn unfinished_beside(&self) -> impl Iterator<Item = &Process> {
        self.processes[self.ranks().len()..].iter().filter(|process| !process.has_finished)
    }
}
